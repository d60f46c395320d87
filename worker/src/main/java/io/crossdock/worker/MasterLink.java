package io.crossdock.worker;

import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage.Register;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this worker registered with one master: it registers again whenever the connection closes.
 */
final class MasterLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MasterLink.class);
  private static final long RECONNECT_DELAY_MILLIS = 100;

  private final Transport transport;
  private final NodeAddress address;
  private final WorkerInfo worker;
  private final ScheduledExecutorService timer;
  private final Consumer<Connection> closeListener;
  private @Nullable Connection connection;
  private boolean isAccepted;
  private boolean isClosed;

  MasterLink(
      Transport transport,
      NodeAddress address,
      WorkerInfo worker,
      ScheduledExecutorService timer,
      Consumer<Connection> closeListener) {
    this.transport = transport;
    this.address = address;
    this.worker = worker;
    this.timer = timer;
    this.closeListener = closeListener;
  }

  void connect() {
    Connection opened;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      opened = transport.getConnection(address);
      opened.send(Lane.CONTROL, new Register(worker));
      connection = opened;
      isAccepted = false;
    }
    opened
        .getCloseFuture()
        .thenRun(() -> {
          try {
            closeListener.accept(opened);
          } catch (RuntimeException e) {
            LOG.warn("The release of the jobs of master {} failed", address, e);
          } finally {
            timer.schedule(this::connect, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
          }
        });
  }

  /**
   * Records that the master has accepted the registration, if {@code source} is this link's
   * connection.
   */
  synchronized void markAccepted(Connection source) {
    isAccepted |= source == connection;
  }

  /** Returns the connection if the master has accepted this worker on it, and otherwise null. */
  synchronized @Nullable Connection getAcceptedConnection() {
    return isAccepted && connection != null && !connection.isClosed() ? connection : null;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }
}
