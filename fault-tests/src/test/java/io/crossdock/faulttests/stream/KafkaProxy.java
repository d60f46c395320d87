package io.crossdock.faulttests.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.RateLimiter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.RequestHeader;

/** A proxy for one loopback broker that can discard requests and limit the rate of replies. */
final class KafkaProxy implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int WRITE_BYTES = 32 << 10;

  private final ServerSocket serverSocket =
      new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final RateLimiter replyLimiter = RateLimiter.create(1e12);
  private final Map<Socket, String> clientIds = new ConcurrentHashMap<>();
  private final int brokerPort;
  private volatile Predicate<RequestHeader> isDiscarded = _ -> false;

  KafkaProxy(String brokerAddress) throws IOException {
    brokerPort = Integer.parseInt(brokerAddress.substring(brokerAddress.indexOf(':') + 1));
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getAddress() {
    return HOST + ":" + serverSocket.getLocalPort();
  }

  /** Returns the {@code client.id} of each open connection. */
  Set<String> listClientIds() {
    return Set.copyOf(clientIds.values());
  }

  /** Discards each matching request, and all later ones of its connection. */
  void discardRequests(Predicate<RequestHeader> filter) {
    isDiscarded = filter;
  }

  void limitReplyRate(int bytesPerSecond) {
    replyLimiter.setRate(bytesPerSecond);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = serverSocket.accept();
        Thread.startVirtualThread(() -> forwardRequests(client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardRequests(Socket client) {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      Thread.startVirtualThread(() -> forwardReplies(broker, client));
      boolean isStalled = false;
      while (true) {
        byte[] request = readFrame(client);
        RequestHeader header =
            RequestHeader.parse(ByteBuffer.wrap(request).position(Integer.BYTES));
        clientIds.put(client, header.clientId());
        // A broker answers in order, so a client would take a later reply for the missing one.
        isStalled |= isDiscarded.test(header);
        if (!isStalled) {
          broker.getOutputStream().write(request);
        }
      }
    } catch (IOException _) {
      // One side has closed its connection.
    } finally {
      clientIds.remove(client);
    }
  }

  /** Replaces the broker's advertised address, so that clients stay with the proxy. */
  private void forwardReplies(Socket broker, Socket client) {
    try (client) {
      while (true) {
        byte[] reply =
            new String(readFrame(broker), ISO_8859_1)
                .replace(encodeAddress(brokerPort), encodeAddress(serverSocket.getLocalPort()))
                .getBytes(ISO_8859_1);
        for (int offset = 0; offset < reply.length; offset += WRITE_BYTES) {
          int length = Math.min(WRITE_BYTES, reply.length - offset);
          replyLimiter.acquire(length);
          client.getOutputStream().write(reply, offset, length);
        }
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }

  private static String encodeAddress(int port) {
    return HOST + new String(Ints.toByteArray(port), ISO_8859_1);
  }

  /** Returns a message with its length prefix. */
  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] message = new byte[input.readInt()];
    input.readFully(message);
    return Bytes.concat(Ints.toByteArray(message.length), message);
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }
}
