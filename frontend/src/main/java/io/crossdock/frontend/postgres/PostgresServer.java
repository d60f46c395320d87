package io.crossdock.frontend.postgres;

import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts PostgreSQL clients. Each connection has one platform thread, which reads a message, runs
 * it and writes the reply, so a statement passes through no queue.
 */
public final class PostgresServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresServer.class);

  /** Sockets beyond the session limit, for logins, refusals and cancel requests. */
  private static final int RESERVED_SOCKET_COUNT = 200;

  private static final int SUPERVISION_INTERVAL_MILLIS = 1_000;

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(2);

  private volatile boolean isDraining;
  private final ServerSocket serverSocket;
  private final @Nullable SSLContext tlsContext;
  private final SessionFactory sessionFactory;
  private final BooleanSupplier readiness;
  private final int maxSessionCount;
  private final Semaphore sessionPermits;
  private final ScramAuthenticator authenticator;
  private final Map<Integer, ClientConnection> connectionsById = new ConcurrentHashMap<>();
  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("postgres-supervisor").daemon().factory());

  private PostgresServer(
      ServerSocket serverSocket,
      @Nullable SSLContext tlsContext,
      SessionFactory sessionFactory,
      BooleanSupplier readiness,
      int maxSessionCount) {
    this.serverSocket = serverSocket;
    this.tlsContext = tlsContext;
    this.sessionFactory = sessionFactory;
    this.readiness = readiness;
    this.maxSessionCount = maxSessionCount;
    this.sessionPermits = new Semaphore(maxSessionCount);
    this.authenticator = new ScramAuthenticator(sessionFactory);
  }

  /**
   * Starts to listen.
   *
   * @param tlsContext if not null, clients must use TLS
   * @param readiness while false, logins fail with 57P03, so that clients try their next host
   */
  public static PostgresServer start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      SessionFactory sessionFactory,
      BooleanSupplier readiness,
      int maxSessionCount)
      throws IOException {
    ServerSocket serverSocket = new ServerSocket();
    serverSocket.setReuseAddress(true);
    serverSocket.bind(address, RESERVED_SOCKET_COUNT);
    PostgresServer server =
        new PostgresServer(serverSocket, tlsContext, sessionFactory, readiness, maxSessionCount);
    server.supervisor.scheduleWithFixedDelay(
        () -> server.connectionsById.values().forEach(ClientConnection::checkClient),
        SUPERVISION_INTERVAL_MILLIS,
        SUPERVISION_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    Thread.ofPlatform().name("postgres-acceptor").daemon().start(server::acceptConnections);
    return server;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  private void acceptConnections() {

    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        if (connectionsById.size() >= maxSessionCount + RESERVED_SOCKET_COUNT) {
          socket.close();
          continue;
        }
        int connectionId;
        do {
          connectionId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
        } while (connectionsById.containsKey(connectionId));
        startConnection(socket, connectionId);
      } catch (IOException exception) {
        if (!serverSocket.isClosed()) {
          LOGGER.warn("Cannot accept a SQL connection", exception);
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
      }
    }
  }

  private void startConnection(Socket socket, int connectionId) throws IOException {
    ClientConnection connection = new ClientConnection(this, socket, tlsContext, connectionId);
    connectionsById.put(connectionId, connection);
    Thread.ofPlatform()
        .name("postgres-" + connectionId)
        .daemon()
        .stackSize(MasterThreads.STACK_BYTES)
        .start(() -> {
          try {
            connection.serveClient();
          } finally {
            connectionsById.remove(connectionId);
          }
        });
  }

  /** Authenticates a client and opens its session, which {@link #closeSession} must end. */
  Session logIn(
      Map<String, String> parameters,
      String clientAddress,
      MessageReader reader,
      MessageWriter writer)
      throws IOException {
    String userName = parameters.getOrDefault("user", "");
    if (userName.isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the startup message has no user name");
    }
    if (isDraining) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "this master is shutting down");
    } else if (!readiness.getAsBoolean()) {
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW, "this master is starting up or has no quorum");
    }
    try {
      Session session = openSession(userName, parameters, reader, writer);
      sessionFactory.recordLogin(AuditEvent.Kind.LOGIN, userName, clientAddress, null);
      return session;
    } catch (QueryException exception) {
      sessionFactory.recordLogin(
          AuditEvent.Kind.LOGIN, userName, clientAddress, exception.getSqlState());
      throw exception;
    }
  }

  private Session openSession(
      String userName, Map<String, String> parameters, MessageReader reader, MessageWriter writer)
      throws IOException {
    ScramVerifier verifier = authenticator.authenticateUser(userName, reader, writer);
    if (!sessionPermits.tryAcquire()) {
      throw new QueryException(
          SqlState.TOO_MANY_CONNECTIONS,
          "this master already has %d connections".formatted(maxSessionCount));
    }
    try {
      return sessionFactory.openSession(userName, verifier, parameters);
    } catch (RuntimeException exception) {
      sessionPermits.release();
      throw exception;
    }
  }

  void closeSession(Session session) {
    sessionPermits.release();
    session.close();
  }

  void cancelStatement(int connectionId, int cancelKey) {
    ClientConnection connection = connectionsById.get(connectionId);
    if (connection != null) {
      connection.cancelStatement(cancelKey);
    }
  }

  public boolean isDraining() {
    return isDraining;
  }

  /**
   * Refuses logins, and blocks until each session has ended with 57P01: after its statement or
   * transaction, or after {@code timeout}.
   */
  public void drainSessions(Duration timeout) {
    isDraining = true;
    endSessions(false, timeout);
    endSessions(true, CANCELLATION_TIMEOUT);
  }

  private void endSessions(boolean isForced, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (connectionsById.values().stream().anyMatch(ClientConnection::hasStartedLogin)
        && System.nanoTime() - deadlineNanos < 0) {
      connectionsById.values().forEach(connection -> connection.drainSession(isForced));
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    try {
      serverSocket.close();
    } catch (IOException exception) {
      LOGGER.warn("Cannot close the SQL port", exception);
    }
    supervisor.shutdownNow();
    connectionsById.values().forEach(ClientConnection::disconnectClient);
  }
}
