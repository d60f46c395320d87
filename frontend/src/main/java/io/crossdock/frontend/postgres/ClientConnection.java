package io.crossdock.frontend.postgres;

import io.crossdock.master.result.ClientHandle;
import io.crossdock.master.session.Session;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client socket: the startup exchange, then messages until the client leaves. */
final class ClientConnection implements ClientHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROTOCOL_MAJOR_VERSION = 3;
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final int SSL_REQUEST_CODE = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST_CODE = 80_877_104;

  private final PostgresServer server;
  private final Socket socket;
  private final @Nullable SSLContext tlsContext;
  private final int connectionId;
  private final SessionDrain drain = new SessionDrain(System::nanoTime);
  private final int cancelKey = RANDOM.nextInt();
  private final long loginDeadlineNanos = System.nanoTime() + LOGIN_TIMEOUT.toNanos();
  private volatile boolean hasStartedLogin;
  private volatile @Nullable Session session;
  private volatile @Nullable QueryProcessor processor;

  // These are replaced when TLS starts, which is before the session is published.
  private Socket protocolSocket;
  private MessageReader reader;
  private MessageWriter writer;

  ClientConnection(
      PostgresServer server, Socket socket, @Nullable SSLContext tlsContext, int connectionId)
      throws IOException {
    this.server = server;
    this.socket = socket;
    this.tlsContext = tlsContext;
    this.protocolSocket = socket;
    this.connectionId = connectionId;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    this.reader = new MessageReader(socket);
    this.writer = new MessageWriter(socket.getOutputStream());
  }

  void serveClient() {
    try (socket) {
      try {
        Map<String, String> parameters = readStartupParameters();
        if (parameters != null) {
          hasStartedLogin = true;
          runSession(server.logIn(parameters, getAddress(), reader, writer));
        }
      } catch (RuntimeException exception) {
        writer.writeError("FATAL", QueryProcessor.convertFailure(exception));
        writer.flush();
      }
      // Sends TLS's close_notify. Without it, close first sends the alert user_canceled.
      protocolSocket.shutdownOutput();
      protocolSocket.close();
    } catch (IOException exception) {
      LOGGER.debug("Connection {} ended: {}", connectionId, exception.toString());
    }
  }

  private void runSession(Session openedSession) throws IOException {
    session = openedSession;
    try {
      writer.beginMessage('R').putInt(0).endMessage();
      writer.beginMessage('K').putInt(connectionId).putInt(cancelKey).endMessage();
      QueryProcessor openedProcessor = new QueryProcessor(openedSession, reader, writer, drain);
      processor = openedProcessor;
      openedSession.attachClient(this);
      openedProcessor.processMessages();
    } finally {
      server.closeSession(openedSession);
    }
  }

  /** Returns null after a cancel request, which has no reply. */
  private @Nullable Map<String, String> readStartupParameters() throws IOException {
    while (true) {
      Message message = reader.readStartupMessage();
      int code = message.readInt();
      switch (code) {
        case SSL_REQUEST_CODE -> negotiateTls();
        case GSS_ENCRYPTION_REQUEST_CODE -> writer.answerEncryptionRequest(false);
        case CANCEL_REQUEST_CODE -> {
          server.cancelStatement(message.readInt(), message.readInt());
          return null;
        }
        default -> {
          if (tlsContext != null && protocolSocket == socket) {
            throw new QueryException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "this master requires TLS; set sslmode");
          }
          return parseStartupMessage(code >>> 16, code & 0xFFFF, message);
        }
      }
    }
  }

  /** A new reader discards any plaintext that followed the request. */
  private void negotiateTls() throws IOException {
    if (tlsContext == null || protocolSocket != socket) {
      writer.answerEncryptionRequest(false);
      return;
    }
    writer.answerEncryptionRequest(true);
    protocolSocket = tlsContext.getSocketFactory().createSocket(socket, null, true);
    reader = new MessageReader(protocolSocket);
    writer = new MessageWriter(protocolSocket.getOutputStream());
  }

  private Map<String, String> parseStartupMessage(
      int majorVersion, int minorVersion, Message message) {
    if (majorVersion != PROTOCOL_MAJOR_VERSION) {
      throw QueryException.createUnsupported(
          "protocol version " + majorVersion + "." + minorVersion);
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if (minorVersion > 0 || !protocolOptions.isEmpty()) {
      writer.beginMessage('v').putInt(PROTOCOL_MAJOR_VERSION << 16).putInt(protocolOptions.size());
      protocolOptions.forEach(writer::putString);
      writer.endMessage();
    }
    return parameters;
  }

  void cancelStatement(int offeredKey) {
    if (offeredKey == cancelKey) {
      cancelStatement();
    }
  }

  @Override
  public void cancelStatement() {
    QueryProcessor currentProcessor = processor;
    if (currentProcessor != null) {
      currentProcessor.cancelStatement();
    }
  }

  @Override
  public void terminateSession() {
    drain.setReason("terminating connection due to pg_terminate_backend");
    drainSession(true);
  }

  @Override
  public int getId() {
    return connectionId;
  }

  @Override
  public String getAddress() {
    return socket.getInetAddress().getHostAddress();
  }

  @Override
  public boolean isIdle() {
    QueryProcessor currentProcessor = processor;
    return currentProcessor == null || currentProcessor.isIdle();
  }

  /** Ends a login that has timed out, and the statement of a client that has disappeared. */
  void checkClient() {
    if (session == null ? System.nanoTime() - loginDeadlineNanos > 0 : reader.isClientLost()) {
      disconnectClient();
    }
  }

  boolean hasStartedLogin() {
    return hasStartedLogin;
  }

  /**
   * Ends the session with 57P01 once it is idle, or at once if {@code isForced}. Does not block.
   */
  void drainSession(boolean isForced) {
    if (drain.requestEnd(isForced)) {
      // The write blocks if the client does not read.
      Thread.startVirtualThread(this::sendShutdownError);
    } else if (isForced) {
      cancelStatement();
    }
  }

  private void sendShutdownError() {
    try {
      writer.writeError("FATAL", drain.createShutdownError());
      writer.flush();
    } catch (IOException exception) {
      LOGGER.debug("Connection {} ended: {}", connectionId, exception.toString());
    }
    disconnectClient();
  }

  void disconnectClient() {
    try {
      socket.close();
      Session currentSession = session;
      if (currentSession != null) {
        currentSession.cancel();
      }
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("Cannot close connection {}", connectionId, exception);
    }
  }
}
