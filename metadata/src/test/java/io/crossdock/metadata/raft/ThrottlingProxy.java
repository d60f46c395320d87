package io.crossdock.metadata.raft;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Forwards loopback connections to another port, with a limit on their total rate. */
final class ThrottlingProxy implements AutoCloseable {
  private final ServerSocket serverSocket;
  private final RateLimiter rateLimiter;

  ThrottlingProxy(int port, int targetPort, int bytesPerSecond) throws IOException {
    serverSocket = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    rateLimiter = RateLimiter.create(bytesPerSecond);
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = serverSocket.accept();
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(() -> forwardBytes(client, target));
        Thread.startVirtualThread(() -> forwardBytes(target, client));
      }
    } catch (IOException _) {
      // The proxy or its target is closed.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[16_384];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        rateLimiter.acquire(length);
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }
}
