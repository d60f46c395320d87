package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.vector.SqlState;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The startup exchange and the size limits, which need no session. */
@Timeout(60)
class PostgresServerTest {
  private static final int PROTOCOL_3_0 = 3 << 16;

  private final AtomicBoolean isReady = new AtomicBoolean(true);
  private PostgresServer server;
  private Socket socket;
  private DataOutputStream output;

  @BeforeEach
  void startServer() throws IOException {
    SessionFactory sessionFactory =
        new SessionFactory() {
          @Override
          public void recordLogin(
              AuditEvent.Kind kind, String userName, String clientAddress, SqlState failure) {}

          @Override
          public Optional<ScramVerifier> findScramVerifier(String userName) {
            return Optional.of(ScramVerifier.fromPassword("right"));
          }

          @Override
          public Session openSession(
              String userName, ScramVerifier verifier, Map<String, String> startupParameters) {
            throw new AssertionError("no session is permitted");
          }

          @Override
          public ExternalCatalog openExternalCatalog(Duration leaseDuration) {
            throw new AssertionError("the PostgreSQL protocol uses no external catalog");
          }
        };
    server =
        PostgresServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            sessionFactory,
            isReady::get,
            0);
    socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    output = new DataOutputStream(socket.getOutputStream());
  }

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    server.close();
  }

  @Test
  void checksThePasswordBeforeTheConnectionLimit() {
    assertThat(readLoginError("wrong")).isEqualTo("28P01");
    assertThat(readLoginError("right")).isEqualTo("53300");
    isReady.set(false);
    assertThat(readLoginError("right")).isEqualTo("57P03");
  }

  @Test
  void refusesAnOversizedMessageFromItsHeader() throws IOException {
    output.writeInt(Integer.MAX_VALUE);
    assertThat(readReply()).contains("FATAL", "54000");
  }

  @Test
  void refusesAQueryBeforeAuthentication() throws IOException {
    sendStartupMessage(PROTOCOL_3_0, "user\0admin\0\0");
    output.write(new byte[] {'Q', 0, 0, 0, 5, 0});
    assertThat(readReply()).contains("SCRAM-SHA-256", "08P01");
  }

  @Test
  void negotiatesANewerMinorVersionDown() throws IOException {
    isReady.set(false);
    sendStartupMessage(PROTOCOL_3_0 + 2, "user\0admin\0_pq_.option\0on\0\0");
    assertThat(readReply()).startsWith("v").contains("_pq_.option");
  }

  @Test
  void refusesATruncatedStartupMessage() throws IOException {
    sendStartupMessage(PROTOCOL_3_0, "user\0adm");
    assertThat(readReply()).contains("08P01");
  }

  private void sendStartupMessage(int version, String parameters) throws IOException {
    output.writeInt(2 * Integer.BYTES + parameters.length());
    output.writeInt(version);
    output.writeBytes(parameters);
  }

  private String readReply() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private String readLoginError(String password) {
    String url = "jdbc:postgresql://localhost:" + server.getPort() + "/crossdock";
    return Assertions.assertThrows(
            SQLException.class, () -> DriverManager.getConnection(url, "admin", password))
        .getSQLState();
  }
}
