package io.crossdock.master.system;

import io.crossdock.master.result.ClientHandle;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.system.InternalColumn;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client sessions of this master: the rows of {@code system.sessions}, and the targets of
 * signals.
 */
public final class SessionDirectory {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
  private static final ScopedValue<Integer> CURRENT_ID = ScopedValue.newInstance();

  /** Cancels the statement of the session {@code sessionId}, or ends the session. */
  public record SignalSession(int sessionId, boolean isTermination, String senderName) {}

  /** The reply to {@link SignalSession}. */
  public record SignalReply(boolean isFound, boolean isAllowed) {}

  record SessionRow(
      int pid,
      String userName,
      @InternalColumn @Nullable String roleId,
      String masterName,
      String applicationName,
      String clientAddress,
      Instant connectedAt,
      String state,
      @Nullable Instant transactionStartedAt,
      @Nullable Instant statementStartedAt,
      String sql) {}

  /** One session. Its thread writes the fields. */
  public final class Entry implements AutoCloseable {
    private final ClientHandle client;
    private final Role user;
    private final Instant connectedAt = Instant.now();
    private volatile String applicationName = "";
    private volatile String idleState = "idle";
    private volatile @Nullable Instant transactionStartedAt;
    private volatile @Nullable Instant statementStartedAt;
    private volatile String sql = "";

    private Entry(ClientHandle client, Role user) {
      this.client = client;
      this.user = user;
    }

    /** {@code text} must contain no credentials. */
    public void startStatement(String text) {
      statementStartedAt = Instant.now();
      sql = text;
    }

    public void updateState(
        String applicationName, String idleState, @Nullable Instant transactionStartedAt) {
      this.applicationName = applicationName;
      this.idleState = idleState;
      this.transactionStartedAt = transactionStartedAt;
    }

    /** Runs {@code action} with this session as that of {@link #findCurrentId}. */
    public <T extends @Nullable Object> T runAsCurrent(Supplier<T> action) {
      return ScopedValue.where(CURRENT_ID, client.getId()).call(action::get);
    }

    @Override
    public void close() {
      entriesById.remove(client.getId(), this);
    }
  }

  private final Map<Integer, Entry> entriesById = new ConcurrentHashMap<>();
  private final MasterGroup masters;
  private final MetadataLog log;

  public SessionDirectory(
      Transport transport, MasterGroup masters, MetadataLog log, SystemCatalog catalog) {
    this.masters = masters;
    this.log = log;
    transport.registerHandler(
        SignalSession.class,
        (signal, context) -> Thread.startVirtualThread(() -> context.reply(deliverSignal(signal))));
    catalog.addTable(new SystemTable<>("sessions", SessionRow.class, true, this::listRows));
  }

  public static Optional<Integer> findCurrentId() {
    return CURRENT_ID.isBound() ? Optional.of(CURRENT_ID.get()) : Optional.empty();
  }

  public Entry addSession(ClientHandle client, Role user) {
    Entry entry = new Entry(client, user);
    entriesById.put(client.getId(), entry);
    return entry;
  }

  /** Returns false if no reachable master has the session. Blocks. */
  public boolean sendSignal(SignalSession signal) {
    SignalReply reply = deliverSignal(signal);
    for (Connection peer : masters.getPeerConnections()) {
      if (!reply.isFound()) {
        reply =
            peer.request(Lane.CONTROL, signal, SignalReply.class, PEER_TIMEOUT)
                .thenApply(Response::message)
                .exceptionally(_ -> new SignalReply(false, false))
                .join();
      }
    }
    if (reply.isFound() && !reply.isAllowed()) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to signal session %d: the privileges of its role are required"
              .formatted(signal.sessionId()));
    }
    return reply.isFound();
  }

  private SignalReply deliverSignal(SignalSession signal) {
    Entry entry = entriesById.get(signal.sessionId());
    if (entry == null) {
      return new SignalReply(false, false);
    }
    MetadataView metadata = log.getLocalSnapshot();
    String userName = entry.user.name();
    boolean needsSuperuser =
        new AccessControl(metadata, userName).canActAs(null)
            || !Objects.equals(Role.findId(metadata, userName), entry.user.id());
    if (!new AccessControl(metadata, signal.senderName())
        .canActAs(needsSuperuser ? null : userName)) {
      return new SignalReply(true, false);
    } else if (signal.isTermination()) {
      entry.client.terminateSession();
    } else {
      entry.client.cancelStatement();
    }
    return new SignalReply(true, true);
  }

  private List<SessionRow> listRows() {
    return entriesById.values().stream()
        .map(entry ->
            new SessionRow(
                entry.client.getId(),
                entry.user.name(),
                entry.user.id(),
                masters.getLocalName(),
                entry.applicationName,
                entry.client.getAddress(),
                entry.connectedAt,
                entry.client.isIdle() ? entry.idleState : "active",
                entry.transactionStartedAt,
                entry.statementStartedAt,
                entry.sql))
        .toList();
  }
}
