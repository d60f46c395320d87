package io.crossdock.cli.shell;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Creates sockets that fail about a minute after their peer has lost power, instead of the two
 * hours of the operating system's defaults. Public, because pgjdbc instantiates it by name.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
  private static final int PROBE_INTERVAL_SECONDS = 10;
  private static final int PROBE_COUNT = 5;

  @Override
  public Socket createSocket() throws IOException {
    return configureSocket(new Socket());
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return configureSocket(new Socket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return configureSocket(new Socket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return configureSocket(new Socket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return configureSocket(new Socket(host, port, localHost, localPort));
  }

  private static Socket configureSocket(Socket socket) throws IOException {
    if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_INTERVAL_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_INTERVAL_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
    }
    return socket;
  }
}
