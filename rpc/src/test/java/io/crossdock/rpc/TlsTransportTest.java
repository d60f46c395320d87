package io.crossdock.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Random;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TlsTransportTest {
  private static final String PASSWORD = "password";

  record Echo() {}

  @TempDir static Path directory;
  private static SSLContext trustedContext;

  @BeforeAll
  static void createTrustedContext() throws Exception {
    trustedContext = createContext("trusted", "127.0.0.1");
  }

  @Test
  void carriesALargePayload() throws IOException {
    byte[] payload = new byte[5_000_001];
    new Random(1).nextBytes(payload);
    assertThat(requestEcho(trustedContext, trustedContext, "secret", payload)).isEqualTo(payload);
  }

  @Test
  void refusesAnUnverifiedPeer() throws Exception {
    SSLContext otherHostContext = createContext("other-host", "127.0.0.2");
    assertRefused(otherHostContext, otherHostContext, "secret");
    assertRefused(trustedContext, createContext("untrusted", "127.0.0.1"), "secret");
    assertRefused(trustedContext, trustedContext, "other secret");
    assertRefused(null, trustedContext, "secret");
    assertRefused(trustedContext, null, "secret");
  }

  private static void assertRefused(
      SSLContext clientContext, SSLContext serverContext, String clientSecret) {
    assertThatThrownBy(() -> requestEcho(clientContext, serverContext, clientSecret, new byte[1]))
        .hasCauseInstanceOf(RpcException.class);
  }

  private static byte[] requestEcho(
      SSLContext clientContext, SSLContext serverContext, String clientSecret, byte[] payload)
      throws IOException {
    NodeAddress anyPort = new NodeAddress("127.0.0.1", 0);
    try (NettyTransport server =
            NettyTransport.bind(new TransportConfig(anyPort, "secret", 1, serverContext));
        NettyTransport client =
            NettyTransport.bind(new TransportConfig(anyPort, clientSecret, 1, clientContext))) {
      server.registerHandler(
          Echo.class,
          (echo, context) -> context.reply(echo, ByteBuffer.wrap(context.getPayload())));
      server.startAccepting();
      byte[] reply = requestEcho(client.getConnection(server.getLocalAddress()), payload);
      return requestEcho(client.getReservedConnection(server.getLocalAddress()), reply);
    }
  }

  private static byte[] requestEcho(Connection connection, byte[] payload) {
    return connection
        .request(
            Lane.QUERY, new Echo(), Echo.class, Duration.ofSeconds(30), ByteBuffer.wrap(payload))
        .join()
        .payload();
  }

  /** Returns a context that presents, and trusts only, a new certificate for {@code host}. */
  private static SSLContext createContext(String name, String host) throws Exception {
    Path keyStoreFile = directory.resolve(name + ".p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=" + name,
                "-ext",
                "san=ip:" + host,
                "-keystore",
                keyStoreFile.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keyManagers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keyStore, PASSWORD.toCharArray());
    TrustManagerFactory trustManagers =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(keyStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }
}
