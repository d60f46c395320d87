package io.crossdock.faulttests.promises;

import com.google.common.util.concurrent.Futures;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventTopic;
import io.crossdock.faulttests.promises.Operation.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent clients that query, write, create jobs, send events and read stream outputs. They
 * record every response and continue after any failure.
 */
final class Workload implements AutoCloseable {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration READ_DELAY = Duration.ofMillis(200);
  private static final Duration WRITE_DELAY = Duration.ofMillis(300);

  /** Exceeds the checkpoint interval, so that a compaction can commit between two rewrites. */
  private static final Duration SLOW_WRITE_DELAY = Duration.ofMillis(800);

  /**
   * Limits the load, and leaves time without a REPEATABLE READ snapshot, in which replaced files
   * are deleted.
   */
  private static final Duration LONG_DELAY = Duration.ofSeconds(2);

  /** The outputs with the most suspicious first, and the latest checkpoints of their jobs. */
  private static final List<String> DIAGNOSTIC_QUERIES =
      List.of(
          """
          SELECT s.name || ' is ' || s.state || ', lag ' || coalesce(o.lag::text, 'unknown')
            || coalesce(', unpublished ' || s.unpublished_checkpoints, '') || coalesce(', error: ' || coalesce(s.error, j.error), '')
          FROM system.streams s LEFT JOIN system.jobs j ON j.job_id = s.job_id AND j.name = s.name
          LEFT JOIN (SELECT view_name, sum(end_offset - committed_offset) AS lag FROM system.source_offsets GROUP BY 1) o
            ON o.view_name = s.name
          ORDER BY coalesce(s.error, j.error) IS NULL, coalesce(s.unpublished_checkpoints, 0) DESC, o.lag DESC\
          """,
          """
          SELECT job_id || ' ' || state || ' checkpoint ' || checkpoint_id || ' in ' || duration_ms || ' ms'
            || coalesce(', ' || round(extract(epoch FROM now() - completed_at)) || ' s ago', '') || coalesce(': ' || error, '')
          FROM (SELECT DISTINCT ON (job_id, state) * FROM system.checkpoints ORDER BY job_id, state, checkpoint_id DESC) c
          ORDER BY state DESC, job_id\
          """);

  interface Action {
    void runAction() throws Exception;
  }

  /** One iteration of a client's loop. Returns whether it succeeded. */
  private interface Step {
    boolean runStep(RecordingClient client, long iteration)
        throws InterruptedException, ExecutionException;
  }

  private final class ClientLoop {
    final String name;
    final Future<?> task;
    volatile long lastSuccessStartNanos = -1;

    ClientLoop(String name, Duration delay, Step step) {
      this.name = name;
      task =
          Tasks.startTask(
              name,
              () -> {
                try (RecordingClient client = createClient()) {
                  for (long iteration = 0; !isStopping; iteration++) {
                    long startNanos = history.readNanos();
                    if (step.runStep(client, iteration)) {
                      lastSuccessStartNanos = startNanos;
                    }
                    Thread.sleep(delay);
                  }
                }
                return name;
              });
    }
  }

  /** Runs one {@link CatalogStep} per iteration, and starts with new objects after a failed one. */
  private final class CatalogChanger implements Step {
    private @Nullable CatalogClient catalog;
    private int stepIndex;

    @Override
    public boolean runStep(RecordingClient client, long iteration) {
      CatalogClient current = catalog == null ? createCatalogClient(client) : catalog;
      CatalogStep step = CatalogStep.values()[stepIndex++];
      boolean isChanged = current.runStep(client, step);
      boolean isProbed = (isChanged || step != CatalogStep.CREATE) && current.runProbes();
      catalog = current;
      if (!isChanged || step == CatalogStep.DROP) {
        current.close();
        catalog = null;
        stepIndex = 0;
      }
      return isChanged && isProbed;
    }
  }

  private final String jdbcUrl;
  private final String bootstrapServers;
  private final LedgerImports imports;
  private final History history;
  private final String namePrefix = "check" + System.currentTimeMillis() + "_";
  private final String passwordSuffix = UUID.randomUUID().toString();
  private final AtomicLong lastObjectId = new AtomicLong();
  private final EventTopic topic;
  private final EventTopic sinkTopic;
  private final EventSender sender;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final AtomicLong lastWriteId = new AtomicLong();
  private final Queue<Long> acknowledgedJobIds = new ConcurrentLinkedQueue<>();
  private final Map<StreamOutput, Long> visibleEventCounts = new ConcurrentHashMap<>();
  private volatile boolean isStopping;

  Workload(String jdbcUrl, String bootstrapServers, LedgerImports imports, History history)
      throws InterruptedException {
    this.imports = imports;
    this.jdbcUrl = jdbcUrl;
    this.bootstrapServers = bootstrapServers;
    this.history = history;
    topic =
        EventTopic.create(
            bootstrapServers,
            namePrefix + "events",
            Event.PARTITION_COUNT,
            Map.of("flush.messages", "1"));
    sinkTopic =
        EventTopic.create(
            bootstrapServers, namePrefix + "published", 1, Map.of("flush.messages", "1"));
    sender = new EventSender(bootstrapServers, topic.getName(), history);
  }

  String getTopicName() {
    return topic.getName();
  }

  /** Creates the tables and streams, and starts the clients. No fault may precede its return. */
  void startClients(Function<StreamOutput, String> createSqlFormatter)
      throws InterruptedException, TimeoutException {
    try (RecordingClient client = createClient()) {
      Stream.of(
              BatchStatements.SETUP_STATEMENTS.stream(),
              IsolationStatements.SETUP_STATEMENTS.stream(),
              Stream.of("CREATE USER $reader PASSWORD '" + passwordSuffix + "'"),
              StreamOutput.listSetupStatements(bootstrapServers, topic.getName()).stream(),
              Stream.of(SinkConsumer.formatCreateSql(bootstrapServers, sinkTopic.getName())),
              Stream.of(StreamOutput.values()).map(createSqlFormatter))
          .flatMap(statements -> statements)
          .forEach(sql -> requireSuccess(client.executeSql(Kind.SETUP, "", sql)));
      requireSuccess(client.executeSql(Kind.REWRITE, 0, RewriteStatements.formatInsert(0)));
      for (int index = 0; index < BatchStatements.QUERIES.size(); index++) {
        requireSuccess(client.executeSql(Kind.BASELINE, index, BatchStatements.QUERIES.get(index)));
      }
    }
    startLoop(
        "producer",
        EventSender.SEND_DELAY,
        (_, _) -> {
          sender.sendEvents();
          return true;
        });
    for (int index = 0; index < 2; index++) {
      int offset = BatchStatements.QUERIES.size() / 2 * index;
      startLoop("query-" + index, READ_DELAY, (client, count) -> runQuery(client, count + offset));
      startLoop("job-" + index, WRITE_DELAY, (client, _) -> runJob(client));
    }
    startLoop("append", WRITE_DELAY, this::appendRows);
    startWriteLoop("overwrite", WRITE_DELAY, Kind.OVERWRITE, BatchStatements::formatOverwrite);
    startWriteLoop(
        "unpadded-append", LONG_DELAY, Kind.APPEND, BatchStatements::formatUnpaddedAppend);
    startIsolationLoops();
    startLoop("catalog", WRITE_DELAY, new CatalogChanger());
    startLoop("rewrite", SLOW_WRITE_DELAY, this::rewriteRows);
    startLoop(
        "import",
        SLOW_WRITE_DELAY,
        (client, iteration) ->
            imports.importRows(client, lastWriteId.incrementAndGet(), iteration).isSuccessful());
    startLoop("table-reader", READ_DELAY, (client, _) -> readTables(client));
    for (StreamOutput output : StreamOutput.values()) {
      startLoop(output.name(), READ_DELAY, (client, _) -> readOutput(client, output));
    }
    waitForProgress();
  }

  /** Waits until every client has succeeded again and every output shows new events. */
  void waitForProgress() throws InterruptedException, TimeoutException {
    long startNanos = history.readNanos();
    long eventCount = sender.getAcknowledgedCount() + 1;
    waitUntilEmpty(
        "outputs with fewer than " + eventCount + " events per partition",
        () -> listLaggingOutputs(eventCount));
    waitUntilEmpty(
        "clients without a success",
        () ->
            loops.stream()
                .filter(loop -> loop.lastSuccessStartNanos < startNanos)
                .map(loop -> loop.name)
                .toList());
  }

  /**
   * Waits until the masters other than {@code lostAddresses} run a job and show new events in every
   * output. Uses its own client, because the others may be blocked on a lost master.
   */
  void waitForService(Set<String> lostAddresses) throws InterruptedException, TimeoutException {
    try (RecordingClient client =
        new RecordingClient(jdbcUrl, lostAddresses, namePrefix, history)) {
      waitForEvents(client, sender.getAcknowledgedCount() + 1);
      runJob(client);
      readTables(client);
    }
  }

  /**
   * Runs {@code loss}, which must end with {@link #waitForService}. Then revokes a privilege and
   * changes a password on the other masters, and sends reads and logins to the master at {@code
   * lostAddress} just before {@code repair}, so that it receives them while its state is stale.
   */
  void probeLostMaster(String lostAddress, Action loss, Action repair) throws Exception {
    try (RecordingClient client = createClient();
        RecordingClient lostClient = client.createMasterClient(lostAddress);
        RecordingClient survivorClient =
            new RecordingClient(jdbcUrl, Set.of(lostAddress), namePrefix, history);
        CatalogClient catalog = createCatalogClient(client)) {
      boolean isGranted =
          catalog.runStep(lostClient, CatalogStep.CREATE)
              && catalog.runStep(lostClient, CatalogStep.GRANT_SELECT)
              && catalog.runProbes();
      loss.runAction();
      if (isGranted && catalog.runStep(survivorClient, CatalogStep.REVOKE_SELECT)) {
        catalog.runStep(survivorClient, CatalogStep.CHANGE_PASSWORD);
      }
      List<Future<Boolean>> reads = new ArrayList<>();
      reads.add(Tasks.startTask("stale-read", () -> readLedger(lostClient).isSuccessful()));
      for (CatalogClient.ProbeSession session : catalog.listSessions(lostAddress)) {
        reads.add(Tasks.startTask("stale-probe", session::runProbe));
      }
      Thread.sleep(READ_DELAY);
      repair.runAction();
      reads.forEach(Futures::getUnchecked);
    }
  }

  /** Runs {@link BatchStatements#LARGE_SHUFFLE_QUERY} as a baseline or as a checked query. */
  Future<Operation> startLargeShuffle(Kind kind) {
    return Tasks.startTask(
        "large-shuffle",
        () -> {
          try (RecordingClient client = createClient()) {
            return client.executeSql(kind, "large-shuffle", BatchStatements.LARGE_SHUFFLE_QUERY);
          }
        });
  }

  /** Stops the clients, and reads the final state of every job, table and stream output. */
  void finishClients() throws InterruptedException, TimeoutException {
    isStopping = true;
    waitUntilEmpty(
        "running clients",
        () -> loops.stream().filter(loop -> !loop.task.isDone()).map(loop -> loop.name).toList());
    sender.recordFinalCount();
    try (RecordingClient client = createClient()) {
      waitForEvents(client, sender.getAcknowledgedCount());
      try (SinkConsumer consumer = new SinkConsumer(bootstrapServers, sinkTopic.getName())) {
        waitUntilEmpty(
            "partitions with unpublished events",
            () -> consumer.listLaggingPartitions(sender.getAcknowledgedCount()));
      }
      waitUntilEmpty(
          "unread jobs",
          () -> {
            acknowledgedJobIds.removeIf(writeId -> readJobRuns(client, writeId).isSuccessful());
            return List.copyOf(acknowledgedJobIds);
          });
      waitUntilEmpty(
          "unread tables",
          () -> readTables(client) && readIsolationTables(client) ? List.of() : List.of("all"));
    }
  }

  /** Returns one line for each of {@link #DIAGNOSTIC_QUERIES}. */
  List<String> describeStreams() {
    List<String> lines = new ArrayList<>();
    try (RecordingClient client = createClient()) {
      for (String sql : DIAGNOSTIC_QUERIES) {
        Operation read = client.executeSql(Kind.SETUP, "", sql);
        lines.add(
            (read.isSuccessful() ? String.join("; ", read.rows()) : read.formatSummary())
                .replace(namePrefix, ""));
      }
    }
    return lines;
  }

  /** Drops the streams, the schedule and the topic, which would otherwise keep running. */
  void dropStreams() {
    try (RecordingClient client = createClient()) {
      client.executeSql(Kind.SETUP, "", "DROP JOB $scheduled");
      for (StreamOutput output : StreamOutput.values()) {
        client.executeSql(Kind.SETUP, "", output.formatDropSql());
      }
      client.executeSql(Kind.SETUP, "", "DROP MATERIALIZED VIEW $event_counts");
      client.executeSql(Kind.SETUP, "", "DROP SINK $publish");
    }
    topic.close();
    sinkTopic.close();
  }

  /** Drops the roles, including those that a failed {@link CatalogStep} has left. */
  void dropRoles() {
    try (RecordingClient client = createClient()) {
      client.executeSql(Kind.SETUP, "", "DROP ROLE $reader");
      for (long id = 1; id <= lastObjectId.get(); id++) {
        client.executeSql(Kind.SETUP, "", "DROP ROLE IF EXISTS $user_" + id + ", $group_" + id);
      }
    }
  }

  @Override
  public void close() {
    isStopping = true;
    loops.forEach(loop -> loop.task.cancel(true));
    sender.close();
  }

  private RecordingClient createClient() {
    return new RecordingClient(jdbcUrl, Set.of(), namePrefix, history);
  }

  private void startLoop(String name, Duration delay, Step step) {
    loops.add(new ClientLoop(name, delay, step));
  }

  /** A write that competes with another client makes progress also if that client wins. */
  private void startWriteLoop(
      String name, Duration delay, Kind kind, LongFunction<String> formatter) {
    boolean isContended = kind != Kind.APPEND && kind != Kind.OVERWRITE;
    startLoop(
        name,
        delay,
        (client, _) -> {
          long writeId = lastWriteId.incrementAndGet();
          Operation write = client.executeSql(kind, writeId, formatter.apply(writeId));
          return write.isSuccessful()
              || (isContended && write.hasSqlState(HistoryChecker.SERIALIZATION_FAILURE));
        });
  }

  private void startIsolationLoops() {
    startWriteLoop("update", LONG_DELAY, Kind.INCREMENT, IsolationStatements::formatJoinedUpdate);
    startWriteLoop("merge", LONG_DELAY, Kind.INCREMENT, IsolationStatements::formatMerge);
    startWriteLoop(
        "replace", LONG_DELAY, Kind.REPLACE_TABLE, _ -> IsolationStatements.REPLACE_STATEMENT);
    startWriteLoop(
        "replaced-append",
        LONG_DELAY,
        Kind.APPEND_REPLACED,
        writeId -> IsolationStatements.formatInsert("replaced", writeId));
    startLoop("isolation-reader", LONG_DELAY, (client, _) -> readIsolationTables(client));
    startLoop(
        "snapshot-reader",
        LONG_DELAY,
        (client, _) ->
            client.readSnapshot(IsolationStatements.SNAPSHOT_QUERIES, WRITE_DELAY).isSuccessful());
  }

  private CatalogClient createCatalogClient(RecordingClient admin) {
    return new CatalogClient(admin, lastObjectId.incrementAndGet(), passwordSuffix);
  }

  private static boolean runQuery(RecordingClient client, long iteration) {
    int index = (int) (iteration % BatchStatements.QUERIES.size());
    return client.executeSql(Kind.QUERY, index, BatchStatements.QUERIES.get(index)).isSuccessful();
  }

  private boolean appendRows(RecordingClient client, long iteration) {
    long writeId = lastWriteId.incrementAndGet();
    Operation write =
        switch ((int) (iteration % 5)) {
          case 1, 3 ->
              client.executeSql(
                  Kind.APPEND, writeId, BatchStatements.formatTransaction(writeId, "COMMIT"));
          case 4 ->
              client.executeSql(
                  Kind.ROLLBACK, writeId, BatchStatements.formatTransaction(writeId, "ROLLBACK"));
          default -> client.executeSql(Kind.APPEND, writeId, BatchStatements.formatAppend(writeId));
        };
    return write.isSuccessful();
  }

  private boolean rewriteRows(RecordingClient client, long iteration) {
    long writeId = lastWriteId.incrementAndGet();
    return client
        .executeSql(Kind.REWRITE, writeId, RewriteStatements.formatRewrite(writeId, iteration))
        .isSuccessful();
  }

  /** Creates a job, with retries, and follows it until its run has ended or has disappeared. */
  private boolean runJob(RecordingClient client) throws InterruptedException {
    long writeId = lastWriteId.incrementAndGet();
    String sql = "CREATE JOB $job_" + writeId + " AS " + BatchStatements.formatAppend(writeId);
    while (!HistoryChecker.isJobAcknowledged(client.executeSql(Kind.CREATE_JOB, writeId, sql))) {
      Thread.sleep(RETRY_DELAY);
    }
    acknowledgedJobIds.add(writeId);
    while (true) {
      client.executeSql(Kind.WAIT_FOR_JOB, writeId, "WAIT FOR JOB $job_" + writeId);
      Operation read = readJobRuns(client, writeId);
      if (read.isSuccessful()
          && !HistoryChecker.hasRunState(read, "queued")
          && !HistoryChecker.hasRunState(read, "running")) {
        return HistoryChecker.hasRunState(read, "succeeded");
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static Operation readJobRuns(RecordingClient client, long writeId) {
    return client.executeSql(
        Kind.READ_JOB_RUNS,
        writeId,
        "SELECT state, error FROM system.job_runs WHERE job_name = '$job_" + writeId + "'");
  }

  private static Operation readLedger(RecordingClient client) {
    return client.executeSql(Kind.READ_LEDGER, "", BatchStatements.formatTableRead("ledger"));
  }

  private static boolean readTables(RecordingClient client) {
    return Stream.of(
            readLedger(client),
            client.executeSql(Kind.READ_REGISTER, "", BatchStatements.formatTableRead("register")),
            client.executeSql(Kind.READ_REWRITTEN, "", RewriteStatements.READ_QUERY),
            client.executeSql(Kind.READ_SCHEDULED_RUNS, "", BatchStatements.SCHEDULED_RUNS_QUERY),
            client.executeSql(
                Kind.READ_SCHEDULED_OUTPUT, "", BatchStatements.SCHEDULED_OUTPUT_QUERY))
        .allMatch(Operation::isSuccessful);
  }

  private static boolean readIsolationTables(RecordingClient client) {
    return Stream.of(
            client.executeSql(Kind.READ_REPLACED, "", BatchStatements.formatTableRead("replaced")),
            client.executeSql(
                Kind.READ_INCREMENTS, "", BatchStatements.formatTableRead("increments")),
            client.executeSql(Kind.READ_COUNTERS, "", IsolationStatements.COUNTERS_QUERY))
        .allMatch(Operation::isSuccessful);
  }

  private boolean readOutput(RecordingClient client, StreamOutput output) {
    Operation read = client.executeSql(Kind.READ_OUTPUT, output, output.formatStateQuery());
    client.executeSql(Kind.READ_OFFSETS, output, output.formatOffsetQuery());
    if (read.isSuccessful()) {
      visibleEventCounts.put(output, StreamChecker.computeShortestPrefixLength(read));
    }
    return read.isSuccessful();
  }

  private void waitForEvents(RecordingClient client, long eventCount)
      throws InterruptedException, TimeoutException {
    waitUntilEmpty(
        "outputs with fewer than " + eventCount + " events per partition",
        () -> {
          Stream.of(StreamOutput.values()).forEach(output -> readOutput(client, output));
          return listLaggingOutputs(eventCount);
        });
  }

  private List<StreamOutput> listLaggingOutputs(long eventCount) {
    return Stream.of(StreamOutput.values())
        .filter(output -> visibleEventCounts.getOrDefault(output, 0L) < eventCount)
        .toList();
  }

  private static void requireSuccess(Operation operation) {
    if (!operation.isSuccessful()) {
      throw new IllegalStateException(operation.formatSummary() + " in: " + operation.sql());
    }
  }

  private void waitUntilEmpty(String description, Supplier<List<?>> pendingItems)
      throws InterruptedException, TimeoutException {
    Instant deadline = Instant.now().plus(PROGRESS_TIMEOUT);
    while (true) {
      List<?> items = pendingItems.get();
      for (ClientLoop loop : loops) {
        if (loop.task.isDone()) {
          Tasks.awaitTask(loop.task);
        }
      }
      if (items.isEmpty()) {
        return;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new TimeoutException(
            "%s after %d s: %s".formatted(description, PROGRESS_TIMEOUT.toSeconds(), items));
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
