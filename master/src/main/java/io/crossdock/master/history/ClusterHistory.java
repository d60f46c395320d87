package io.crossdock.master.history;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WarehouseOwnership;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This master's part of {@code system.query_history} and {@code system.audit_log}. Thread-safe. */
public final class ClusterHistory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterHistory.class);
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(20);
  private static final int MAX_SQL_LENGTH = 4000;
  private static final int MAX_USER_NAME_LENGTH = 200;

  /** Asks a master to write its pending rows. It is also the reply. */
  public record FlushHistory() {}

  private final MasterContext context;
  private final Supplier<List<Connection>> peerConnections;
  private final EventLog<JobSummary> queries;
  private final EventLog<AuditEvent> auditEvents;
  private final CommittedAuditEvents committedEvents;
  private final Duration queryRetention;
  private final StoredErrors errors;
  private final HistoryErasure erasure;
  private final PeriodicTask eraser = new PeriodicTask();
  private final PeriodicTask flusher = new PeriodicTask();
  private final PeriodicTask expiry = new PeriodicTask();

  /** Every HTTP request logs in, so a success is recorded once per user, address and period. */
  private final Cache<List<String>, Boolean> recentHttpLogins =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(10))
          .maximumSize(10_000)
          .build();

  public ClusterHistory(
      MasterContext context,
      Supplier<List<Connection>> peerConnections,
      Duration queryRetention,
      Duration auditRetention) {
    this.context = context;
    this.peerConnections = peerConnections;
    queries =
        new EventLog<>(
            JobSummary.class,
            context.blobStore(),
            context.config().resolveInWarehouse("_history/query_history"),
            queryRetention,
            InstantSource.system(),
            context.config().name(),
            this::redactJob);
    this.queryRetention = queryRetention;
    errors = new StoredErrors(context.blobStore(), context.config());
    erasure = new HistoryErasure(context.log(), context.config().name(), queries, errors);
    auditEvents =
        new EventLog<>(
            AuditEvent.class,
            context.blobStore(),
            context.config().resolveInWarehouse("_history/audit_log"),
            auditRetention,
            InstantSource.system(),
            context.config().name(),
            UnaryOperator.identity());
    committedEvents = new CommittedAuditEvents(context.log(), context.config().name(), auditEvents);
    context
        .transport()
        .registerHandler(
            FlushHistory.class,
            (request, origin) -> startFlush().thenRun(() -> origin.reply(request)));
  }

  /** Requires that this master has claimed the warehouse. */
  public void start() {
    flusher.start("history-flusher", FLUSH_INTERVAL, () -> flushLogs(true));
    eraser.start(
        "history-eraser",
        FLUSH_INTERVAL,
        () -> {
          try {
            erasure.applyErasures();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    expiry.start(
        "history-expiry",
        EXPIRY_INTERVAL,
        () -> {
          try {
            Instant now = context.tableStore().getRetentionTime(Instant.now());
            queries.deleteExpiredFiles(now);
            auditEvents.deleteExpiredFiles(now);
            if (context.log().isLeader()) {
              erasure.deleteExpiredEntries(now.minus(queryRetention).minus(Duration.ofDays(1)));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  public List<SystemTable<?>> listSystemTables() {
    return List.of(
        new SystemTable<>("query_history", JobSummary.class, false, () -> readRows(queries)),
        new SystemTable<>("audit_log", AuditEvent.class, false, this::readAuditEvents));
  }

  public StoredErrors getErrors() {
    return errors;
  }

  /** Returns the row of a session's job without the values that an erasure covers. */
  public JobSummary redactJob(JobSummary job) {
    return HistoryErasure.redactJob(context.log().getLocalSnapshot(), job);
  }

  public void recordJob(JobSummary job) {
    queries.addRow(job);
  }

  /**
   * Does not block. {@code sql} must contain no credential, and {@code failure} is null for a
   * success.
   */
  public void recordEvent(
      AuditEvent.Kind kind,
      String userName,
      @Nullable String clientAddress,
      @Nullable String sql,
      @Nullable SqlState failure) {
    if (kind == AuditEvent.Kind.HTTP_LOGIN
        && failure == null
        && recentHttpLogins
                .asMap()
                .putIfAbsent(List.of(userName, String.valueOf(clientAddress)), true)
            != null) {
      return;
    }
    auditEvents.addRow(createEvent(Instant.now(), kind, userName, clientAddress, sql, failure));
  }

  /**
   * Commits {@code transaction}, and records the success of {@code statements} in its log entry, so
   * that no crash separates them. The caller records a failure.
   */
  public void commitStatements(
      SqlTransaction transaction,
      Cancellation cancellation,
      String userName,
      @Nullable String clientAddress,
      List<String> statements) {
    // Equal statements must have different rows, because a recovery skips rows that exist.
    Instant time = Instant.now().truncatedTo(ChronoUnit.MICROS);
    List<AuditEvent> events =
        IntStream.range(0, statements.size())
            .mapToObj(index ->
                createEvent(
                    time.plus(index, ChronoUnit.MICROS),
                    AuditEvent.Kind.STATEMENT,
                    userName,
                    clientAddress,
                    statements.get(index),
                    null))
            .toList();
    AtomicBoolean isLogged = new AtomicBoolean();
    transaction.setCommitExtension(attempt -> {
      isLogged.set(!events.isEmpty() && auditEvents.isEnabled() && attempt.hasWrites());
      if (isLogged.get()) {
        events.forEach(event -> committedEvents.stageEvent(attempt, event));
      }
    });
    transaction.commit(cancellation);
    if (!isLogged.get()) {
      events.forEach(auditEvents::addRow);
    }
  }

  /** Blocks until the earlier rows are durable, but at most for {@link #FLUSH_TIMEOUT}. */
  public void waitForFlush() {
    startFlush()
        .orTimeout(FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  private AuditEvent createEvent(
      Instant time,
      AuditEvent.Kind kind,
      String userName,
      @Nullable String clientAddress,
      @Nullable String sql,
      @Nullable SqlState failure) {
    return new AuditEvent(
        time,
        kind,
        Ascii.truncate(userName, MAX_USER_NAME_LENGTH, "..."),
        clientAddress,
        context.config().name(),
        sql == null ? null : abbreviateSql(sql),
        switch (failure) {
          case null -> AuditEvent.Outcome.SUCCEEDED;
          case STATEMENT_COMPLETION_UNKNOWN -> AuditEvent.Outcome.UNKNOWN;
          default -> AuditEvent.Outcome.FAILED;
        },
        failure == null ? null : failure.getCode());
  }

  /** Keeps the end too, which has the roles of a GRANT and the path of an export. */
  private static String abbreviateSql(String sql) {
    int endLength = MAX_SQL_LENGTH / 4;
    return sql.length() <= MAX_SQL_LENGTH
        ? sql
        : Ascii.truncate(sql, MAX_SQL_LENGTH - endLength, "...")
            + sql.substring(sql.length() - endLength);
  }

  private List<AuditEvent> readAuditEvents() {
    // An event leaves the log only after its write, so the log is read first.
    Collection<AuditEvent> logged =
        context.log().getLocalSnapshot().list(AuditEvent.KEYSPACE).values();
    return Stream.concat(readRows(auditEvents).stream(), logged.stream())
        .distinct()
        .sorted(Comparator.comparing(AuditEvent::occurredAt))
        .toList();
  }

  private <R extends Record> List<R> readRows(EventLog<R> eventLog) {
    CompletableFuture<Void> peerFlushes =
        CompletableFuture.allOf(
            peerConnections.get().stream()
                .map(peer ->
                    peer.request(
                        Lane.CONTROL, new FlushHistory(), FlushHistory.class, FLUSH_TIMEOUT))
                .toArray(CompletableFuture<?>[]::new));
    flushLogs(false);
    peerFlushes.exceptionally(_ -> null).join();
    try {
      return eventLog.readRows();
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not list the history in the warehouse: " + e, e);
    }
  }

  private CompletableFuture<Void> startFlush() {
    return CompletableFuture.runAsync(() -> flushLogs(false), Thread::startVirtualThread);
  }

  /** With {@code updatesLog}, it also needs a quorum. */
  private void flushLogs(boolean updatesLog) {
    try {
      boolean hasCommittedEvents = !committedEvents.listEvents().isEmpty();
      // Without the marker, the warehouse is an empty mount point.
      if ((hasCommittedEvents || auditEvents.hasUnwrittenRows() || queries.hasUnwrittenRows())
          && context
              .blobStore()
              .findInfo(WarehouseOwnership.getMarkerLocation(context.config()))
              .isPresent()) {
        committedEvents.writeEvents();
        queries.flushRows();
        if (updatesLog && hasCommittedEvents) {
          committedEvents.moveEvents();
        }
      }
    } catch (IOException e) {
      LOGGER.warn("The write of the history failed and will be repeated: {}", e.toString());
    }
  }

  @Override
  public void close() {
    flusher.close();
    expiry.close();
    eraser.close();
    startFlush().orTimeout(FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
