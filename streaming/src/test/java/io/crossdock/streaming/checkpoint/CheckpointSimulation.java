package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointUndo;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.checkpoint.CheckpointCoordinator.Event;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs real coordinators and their log entries against simulated workers, under a seeded schedule
 * of faults: worker crashes, freezes, stalls and drains, task failures, full disks, failed and
 * ambiguous commits, duplicate reports, publishers that hang or fail, concurrent table writes,
 * outputs that pause, lag or fail alone, and failovers after which the old master keeps running for
 * a while. A job with staged checkpoints also suffers outages of the blob store, and the loss of
 * any number of workers' disks.
 */
final class CheckpointSimulation {
  static final String JOB_ID = "job";
  private static final long FAULT_PHASE_MILLIS = 60_000;
  private static final long END_MILLIS = FAULT_PHASE_MILLIS + 300_000;
  private static final List<String> OUTPUT_IDS = List.of("sink", "view");
  private static final String KAFKA_SINK_ID = "topic";

  private record Action(long timeMillis, long sequence, Runnable body) {}

  private final Random random;
  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::timeMillis).thenComparingLong(Action::sequence));
  private final InMemoryMetadataLog store = new InMemoryMetadataLog();
  private final SimulatedTables tables = new SimulatedTables(this::injectTableFault);
  private final SimulatedWorkers workers = new SimulatedWorkers(tables, this::getLogEndOffset);
  private final SimulatedTopic topic = new SimulatedTopic(tables);
  private final List<NodeAddress> addresses =
      IntStream.range(0, 4).mapToObj(i -> new NodeAddress("worker", i)).toList();
  private final Set<NodeAddress> liveWorkers = new LinkedHashSet<>(addresses);
  private final Set<NodeAddress> drainingWorkers = new HashSet<>();
  private final Map<NodeAddress, Long> frozenUntilMillis = new HashMap<>();
  private final Map<String, JobHistory> histories = new HashMap<>();
  private final List<Runner> runners = new ArrayList<>();
  private final List<Garbage> garbage = new ArrayList<>();
  private final Map<String, Integer> committedCounts = new HashMap<>();
  private long nowMillis;
  private long sequence;
  private long verifiedIndex;
  private long viewLagEndMillis;
  private int viewFailureCount;
  private int publicationFailureCount;

  private final boolean stagesFiles;
  private final SimulatedHolders holders = new SimulatedHolders(tables, this::isStoreAvailable);

  /** By worker, that of its current epoch. */
  private final Map<NodeAddress, SimulatedHolders.Stager> stagers = new HashMap<>();

  private final Map<NodeAddress, Long> stagerEpochs = new HashMap<>();
  private long outageEndMillis;

  /** The batches that a worker uploads at once, every 1.5 s on average. */
  private int maxUploadCount = Integer.MAX_VALUE;

  private boolean hasReplayed;

  CheckpointSimulation(long seed, boolean stagesFiles) {
    this.stagesFiles = stagesFiles;
    random = new Random(seed);
  }

  boolean hasReplayed() {
    return hasReplayed;
  }

  void run() {
    store.update(CheckpointSimulation::createJob);
    if (stagesFiles) {
      store.update(transaction -> enableStaging(transaction, "2 seconds"));
      // A replay then takes several checkpoints.
      workers.setMaxRecordCount(3);
      for (long time = 0; time < FAULT_PHASE_MILLIS; time += 5000 + random.nextInt(30_000)) {
        schedule(time + random.nextInt(10_000), this::injectStoreOutage);
      }
    } else {
      store.update(CheckpointSimulation::createKafkaSink);
    }
    for (long time = 0; time < FAULT_PHASE_MILLIS; time += 200 + random.nextInt(8000)) {
      schedule(time, this::injectFault);
    }
    long settledMillis = END_MILLIS;
    while (nowMillis < settledMillis) {
      runNextAction();
      if (settledMillis == END_MILLIS && nowMillis > FAULT_PHASE_MILLIS && isFullyCommitted()) {
        // Longer than any freeze, so that every superseded task has ended.
        settledMillis = nowMillis + 45_000;
      }
    }
    assertThat(isFullyCommitted()).as("every event is committed after the faults end").isTrue();
    assertThat(topic.getEventIds()).as("the topic").doesNotHaveDuplicates();
    verifyNoFileLeaked();
  }

  /**
   * Runs without faults for 3 minutes, with checkpoints that are faster than the uploads. Returns
   * how long a statement then waits.
   */
  Duration measureStatementOnSlowStore() {
    store.update(CheckpointSimulation::createJob);
    store.update(transaction -> enableStaging(transaction, "100 milliseconds"));
    maxUploadCount = 3;
    nowMillis = FAULT_PHASE_MILLIS;
    long startMillis = nowMillis + 180_000;
    schedule(startMillis - nowMillis, () -> setStatus("view", StreamOutput.Status.PAUSED));
    while (store.readSnapshot().get(StreamCatalog.OUTPUTS, "view").orElseThrow().isRunning()) {
      runNextAction();
    }
    assertThat(runners).as("the epochs").hasSize(1);
    return Duration.ofMillis(nowMillis - startMillis);
  }

  private void runNextAction() {
    followLease();
    Action action = actions.remove();
    nowMillis = action.timeMillis();
    action.body().run();
    verifyInvariants();
  }

  private long getLogEndOffset() {
    return Math.min(nowMillis, FAULT_PHASE_MILLIS) / 1500;
  }

  private boolean isFullyCommitted() {
    long eventCount = getLogEndOffset() * SimulatedWorkers.PARTITION_COUNT;
    return (stagesFiles || topic.getEventIds().size() == eventCount)
        && store.readSnapshot().list(Replay.KEYSPACE).isEmpty()
        && isStoreAvailable()
        && OUTPUT_IDS.stream().allMatch(id -> committedCounts.getOrDefault(id, 0) == eventCount);
  }

  private static void enableStaging(MetadataTransaction transaction, String interval) {
    transaction.put(
        StreamCatalog.SOURCES,
        JOB_ID,
        transaction
            .get(StreamCatalog.SOURCES, JOB_ID)
            .orElseThrow()
            .withOptions(
                Map.of(
                    StreamOptions.CHECKPOINT_STORAGE,
                    "workers",
                    StreamOptions.CHECKPOINT_INTERVAL,
                    interval)));
  }

  private boolean isStoreAvailable() {
    return nowMillis >= outageEndMillis;
  }

  /** Some workers lose their disks at its end. */
  private void injectStoreOutage() {
    int durationMillis = random.nextInt(20_000);
    outageEndMillis = Math.max(outageEndMillis, nowMillis + durationMillis);
    int lossPercent = random.nextInt(150);
    for (NodeAddress worker : addresses) {
      if (random.nextInt(100) < lossPercent) {
        schedule(
            durationMillis - 1L,
            () -> {
              holders.eraseDisk(worker);
              crashWorker(worker);
            });
      }
    }
  }

  private void crashWorker(NodeAddress worker) {
    workers.crashWorker(worker);
    stagers.remove(worker);
    stagerEpochs.remove(worker);
    schedule(random.nextInt(300), () -> loseWorker(worker));
  }

  /** Commits {@code change} as a statement would. Returns false if it must be repeated. */
  private boolean tryCommitStatement(Consumer<MetadataTransaction> change) {
    MetadataTransaction transaction = new MetadataTransaction(store.readSnapshot());
    change.accept(transaction);
    Set<String> blockingIds;
    try {
      blockingIds = UploadGuard.findBlockingJobs(transaction);
    } catch (QueryException _) {
      return false;
    }
    if (blockingIds.isEmpty()) {
      return !transaction.hasWrites() || store.commit(transaction);
    }
    store.update(hold -> hold.put(UploadGuard.HOLDS, JOB_ID, new UploadGuard.Marker()));
    return false;
  }

  private static void createKafkaSink(MetadataTransaction transaction) {
    StreamOutput output =
        createOutput(
            KAFKA_SINK_ID,
            transaction.get(StreamCatalog.OUTPUTS, "sink").orElseThrow().spec().plan(),
            Map.of(),
            List.of());
    SourceDefinition connection = transaction.get(StreamCatalog.SOURCES, JOB_ID).orElseThrow();
    TopicTarget target = new TopicTarget(connection, "progress", "id", false, 1, List.of());
    transaction.put(
        StreamCatalog.OUTPUTS, KAFKA_SINK_ID, output.withSpec(output.spec().withTopic(target)));
    putTable(transaction, KAFKA_SINK_ID);
  }

  static void createJob(MetadataTransaction transaction) {
    SourceDefinition source = new SourceDefinition("source", List.of(), null, 0, Map.of());
    transaction.put(StreamCatalog.SOURCES, JOB_ID, source);
    transaction.put(StreamCatalog.PROGRESS, JOB_ID, JobProgress.INITIAL);
    transaction.put(
        JobLease.KEYSPACE, JOB_ID, new JobLease(JOB_ID, JobKind.STREAM, "master-0", 1, 1));
    PlanNode scan = PlanNode.TableScan.of(0, new ScanSource.Kafka(source), List.of());
    List<Column> keys = List.of(new Column(0, "id", DataType.BIGINT));
    AggregationPlan aggregation =
        new AggregationPlan(null, keys, List.of(), new PlanNode.Values(keys, List.of()));
    for (String id : OUTPUT_IDS) {
      StreamPlan plan =
          StreamPlan.ofChain(
              scan,
              id.equals("view") ? aggregation : null,
              new EvaluationContext(0, 0, "UTC", "test"));
      transaction.put(StreamCatalog.OUTPUTS, id, createOutput(id, plan, Map.of(), List.of()));
      putTable(transaction, id);
    }
  }

  private static void putTable(MetadataTransaction transaction, String id) {
    Relations.putRelation(
        transaction,
        new Relation(
            id,
            "public",
            id,
            Relation.Kind.TABLE,
            "test",
            id,
            SimulatedTables.EMPTY_LOCATION,
            null,
            null));
  }

  static StreamOutput createOutput(
      String id,
      StreamPlan plan,
      Map<String, String> joinedTableIds,
      List<Dependency> dependencies) {
    OutputSpec spec =
        new OutputSpec(
            id,
            JOB_ID,
            List.of(JOB_ID),
            plan,
            WriteTarget.of(id + "_data", List.of()),
            WriteTarget.of(id + "_errors", List.of()),
            id + "_state",
            id.equals("view") ? 3 : 0,
            0,
            false);
    return new StreamOutput(
        spec,
        null,
        id,
        id + "_errors",
        joinedTableIds,
        dependencies,
        List.of(),
        "test",
        "",
        0,
        StreamOutput.Status.RUNNING,
        null);
  }

  private void injectFault() {
    NodeAddress worker = addresses.get(random.nextInt(addresses.size()));
    switch (random.nextInt(13)) {
      case 9, 10 -> {
        String outputId = OUTPUT_IDS.get(random.nextInt(OUTPUT_IDS.size()));
        setStatus(outputId, StreamOutput.Status.PAUSED);
      }
      case 11 -> viewLagEndMillis = nowMillis + random.nextInt(15_000);
      case 12 -> {
        // The fifth would stop the view.
        if (viewFailureCount++ < 4) {
          workers.failTask(worker, SqlState.OUT_OF_MEMORY);
        }
      }
      case 8 -> {
        drainingWorkers.add(worker);
        List.copyOf(runners)
            .forEach(
                runner -> runner.deliverEvent(new CheckpointCoordinator.WorkerDraining(worker)));
        schedule(random.nextInt(10_000), () -> drainingWorkers.remove(worker));
      }
      case 0 -> crashWorker(worker);
      case 1 -> {
        frozenUntilMillis.merge(worker, nowMillis + random.nextInt(15_000), Math::max);
        schedule(5000, () -> loseWorker(worker));
      }
      // The worker stalls, but its heartbeats continue.
      case 2 -> frozenUntilMillis.merge(worker, nowMillis + random.nextInt(30_000), Math::max);
      case 3 -> workers.failTask(worker, SqlState.IO_ERROR);
      case 4 -> rewriteSinkFile();
      case 5 -> {
        for (int attempt = 0; attempt < 8; attempt++) {
          schedule(attempt * 700L, () -> workers.failTask(worker, SqlState.DISK_FULL));
        }
      }
      default ->
          store.update(transaction -> {
            JobLease lease = transaction.get(JobLease.KEYSPACE, JOB_ID).orElseThrow();
            transaction.put(
                JobLease.KEYSPACE,
                JOB_ID,
                new JobLease(
                    JOB_ID, JobKind.STREAM, "master-" + random.nextInt(3), 1, lease.epoch() + 1));
          });
    }
  }

  /** The coordinators learn of the statement after a delay. A resume follows each pause. */
  private void setStatus(String outputId, StreamOutput.Status status) {
    boolean isCommitted =
        tryCommitStatement(transaction ->
            transaction.put(
                StreamCatalog.OUTPUTS,
                outputId,
                transaction
                    .get(StreamCatalog.OUTPUTS, outputId)
                    .orElseThrow()
                    .withStatus(status, null)));
    if (!isCommitted) {
      schedule(2000, () -> setStatus(outputId, status));
    } else if (status == StreamOutput.Status.PAUSED) {
      schedule(
          random.nextInt(1 << random.nextInt(14)),
          () -> setStatus(outputId, StreamOutput.Status.RUNNING));
    }
    schedule(
        random.nextInt(1000),
        () ->
            List.copyOf(runners)
                .forEach(
                    runner -> runner.deliverEvent(new CheckpointCoordinator.OutputsChanged())));
  }

  private void loseWorker(NodeAddress worker) {
    liveWorkers.remove(worker);
    List.copyOf(runners)
        .forEach(runner -> runner.deliverEvent(new CheckpointCoordinator.WorkerLost(worker)));
    schedule(random.nextInt(10_000), () -> liveWorkers.add(worker));
  }

  /** A statement replaces one file of the sink's table by another with the same rows. */
  private void rewriteSinkFile() {
    Set<String> previousFiles = Set.copyOf(tables.listStoredFiles());
    boolean isCommitted =
        tryCommitStatement(transaction -> {
          Relation table = Relations.getRelation(transaction, "public", "sink");
          String location = requireNonNull(table.metadataLocation());
          tables.listFiles(location).stream()
              .findFirst()
              .filter(previousFiles::contains)
              .ifPresent(path -> {
                FileChanges changes =
                    new FileChanges(
                        List.of(
                            tables.writeFile("statement", requireNonNull(tables.readFile(path)))),
                        List.of(path),
                        List.of());
                Relations.putRelation(
                    transaction,
                    table.withMetadataLocation(
                        tables.prepareSnapshot(location, changes).metadataLocation()));
                Garbage.addFiles(transaction, List.of(path));
              });
        });
    if (!isCommitted) {
      tables.listStoredFiles().retainAll(previousFiles);
    }
  }

  private void injectTableFault() {
    if (drawFault(0.02)) {
      throw new QueryException(SqlState.IO_ERROR, "injected");
    }
    if (drawFault(0.05)) {
      rewriteSinkFile();
    }
  }

  private boolean drawFault(double probability) {
    return nowMillis < FAULT_PHASE_MILLIS && random.nextDouble() < probability;
  }

  private void followLease() {
    JobLease lease = store.readSnapshot().get(JobLease.KEYSPACE, JOB_ID).orElseThrow();
    if (runners.isEmpty() || !runners.getLast().lease.equals(lease)) {
      if (!runners.isEmpty()) {
        Runner previous = runners.getLast();
        schedule(
            random.nextInt(6000),
            () -> previous.deliverEvent(new CheckpointCoordinator.LeaseLost()));
      }
      runners.add(new Runner(lease));
      runners.getLast().scheduleTimer();
    }
  }

  private void schedule(long delayMillis, Runnable body) {
    actions.add(new Action(nowMillis + delayMillis, sequence++, body));
  }

  /**
   * Deletes all garbage at once, and checks that each table and the state hold exactly the
   * committed prefixes.
   */
  private void verifyInvariants() {
    MetadataSnapshot snapshot = store.readSnapshot();
    if (snapshot.getIndex() == verifiedIndex) {
      return;
    }
    snapshot.list(Garbage.KEYSPACE).values().forEach(tables::deleteGarbage);
    garbage.addAll(snapshot.list(Garbage.KEYSPACE).values());
    store.update(transaction ->
        snapshot
            .list(Garbage.KEYSPACE)
            .keySet()
            .forEach(key -> transaction.remove(Garbage.KEYSPACE, key)));
    verifiedIndex = store.readSnapshot().getIndex();
    holders.dropBatches(id -> !PendingUploads.needsEpoch(snapshot, id.job()));
    hasReplayed |= !snapshot.list(Replay.KEYSPACE).isEmpty();
    for (String outputId : OUTPUT_IDS) {
      SourceInput input =
          snapshot.get(StreamCatalog.OUTPUTS, outputId).orElseThrow().getInput(JOB_ID);
      List<Long> expectedIds = listEventIds(StreamCatalog.getOffsets(snapshot, input));
      boolean isPending = snapshot.get(PendingUploads.KEYSPACE, JOB_ID).isPresent();
      Replay.Position position =
          snapshot
              .get(Replay.KEYSPACE, JOB_ID)
              .map(replay -> replay.positions().get(outputId))
              .orElse(null);
      verifyFiles(listDataFiles(snapshot, outputId), expectedIds, isPending || position != null);
      List<Long> restoredIds = listEventIds(Replay.getStartOffsets(snapshot, JOB_ID, input));
      if (position != null) {
        verifyFiles(
            tables.listFiles(requireNonNull(position.metadataLocations().get(outputId))),
            restoredIds,
            false);
      }
      if (outputId.equals("view")) {
        verifyFiles(listSegments(snapshot), restoredIds, isPending);
      }
      assertThat(expectedIds.size())
          .isGreaterThanOrEqualTo(committedCounts.getOrDefault(outputId, 0));
      committedCounts.put(outputId, expectedIds.size());
    }
    snapshot
        .list(StreamCatalog.OUTPUTS)
        .values()
        .forEach(output -> assertThat(output.error()).isNull());
  }

  private static List<Long> listEventIds(SourceOffsets offsets) {
    return offsets.positions().entrySet().stream()
        .flatMap(entry ->
            LongStream.range(0, entry.getValue().nextOffset())
                .mapToObj(offset -> offset * SimulatedWorkers.PARTITION_COUNT + entry.getKey()))
        .sorted()
        .toList();
  }

  /** {@code canBeLost} is whether a replay can replace the files, which then need no upload. */
  private void verifyFiles(Collection<String> paths, List<Long> expectedIds, boolean canBeLost) {
    assertThat(canBeLost || holders.areUploaded(paths)).as("%s are uploaded", paths).isTrue();
    if (!canBeLost || tables.listStoredFiles().containsAll(paths)) {
      assertThat(readEventIds(paths)).as("the events in %s", paths).isEqualTo(expectedIds);
    }
  }

  private void verifyNoFileLeaked() {
    store.update(transaction -> {
      transaction.get(JobLease.KEYSPACE, JOB_ID).orElseThrow().advanceEpoch(transaction);
      transaction
          .get(PendingUploads.KEYSPACE, JOB_ID)
          .ifPresent(pending ->
              addresses.forEach(worker ->
                  holders.uploadBatches(
                      worker,
                      new UploadBatches(new JobEpoch(JOB_ID, pending.epoch()), pending.ranges()))));
      CheckpointUndo.retireAll(transaction, JOB_ID);
      StreamCatalog.listOutputs(transaction, JOB_ID)
          .forEach(output ->
              StreamCatalog.discardUncommittedFiles(
                  transaction,
                  output.spec(),
                  transaction.get(StreamCatalog.PROGRESS, JOB_ID).orElseThrow()));
    });
    verifyInvariants();
    // The collector deletes each directory a second time, for the files of tasks that were slow to
    // stop.
    garbage.forEach(tables::deleteGarbage);
    MetadataSnapshot snapshot = store.readSnapshot();
    Set<String> referencedFiles = new HashSet<>(listSegments(snapshot));
    Outbox.streamFiles(snapshot).forEach(referencedFiles::add);
    OUTPUT_IDS.forEach(outputId -> referencedFiles.addAll(listDataFiles(snapshot, outputId)));
    assertThat(tables.listStoredFiles()).isEqualTo(referencedFiles);
  }

  private Set<String> listDataFiles(MetadataSnapshot snapshot, String tableName) {
    return tables.listFiles(
        requireNonNull(Relations.getRelation(snapshot, "public", tableName).metadataLocation()));
  }

  private static List<String> listSegments(MetadataSnapshot snapshot) {
    return StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, "view").values().stream()
        .map(file -> file.segment().blobLocation())
        .toList();
  }

  private List<Long> readEventIds(Collection<String> paths) {
    return paths.stream()
        .flatMap(path ->
            requireNonNull(
                tables.readFile(path), () -> "the referenced file %s was deleted".formatted(path))
                .stream())
        .sorted()
        .toList();
  }

  /** One coordinator, with its view of the clock, the network and the log. */
  private final class Runner implements CheckpointCoordinator.Environment, MetadataLog {
    private final JobLease lease;
    private final CheckpointCoordinator coordinator;
    private final Map<NodeAddress, Long> lastDeliveryMillis = new HashMap<>();
    private long timerMillis = -1;

    Runner(JobLease lease) {
      this.lease = lease;
      coordinator =
          new CheckpointCoordinator(
              lease,
              this,
              this,
              tables,
              Runnable::run,
              histories.computeIfAbsent(lease.masterName(), _ -> new JobHistory()),
              holders);
    }

    void deliverEvent(Event event) {
      coordinator.handleEvent(event);
      scheduleTimer();
    }

    void scheduleTimer() {
      long deadlineMillis = coordinator.getDeadlineMillis();
      if (deadlineMillis != Long.MAX_VALUE && deadlineMillis != timerMillis) {
        timerMillis = deadlineMillis;
        schedule(
            Math.max(0, deadlineMillis - nowMillis),
            () -> {
              timerMillis = timerMillis == deadlineMillis ? -1 : timerMillis;
              deliverEvent(new CheckpointCoordinator.TimerFired());
            });
      }
    }

    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getEpochMillis() {
      return nowMillis;
    }

    @Override
    public OptionalLong getConfirmedMillis() {
      return OptionalLong.of(nowMillis);
    }

    @Override
    public OptionalLong getLatestMillis() {
      return getConfirmedMillis();
    }

    @Override
    public OptionalInt readPartitionCount(SourceDefinition source) {
      return OptionalInt.of(SimulatedWorkers.PARTITION_COUNT);
    }

    @Override
    public List<NodeAddress> getLiveWorkers() {
      return List.copyOf(liveWorkers);
    }

    @Override
    public boolean isDraining(NodeAddress worker) {
      return drainingWorkers.contains(worker);
    }

    /** A connection keeps its order, and a frozen worker handles its commands when it continues. */
    @Override
    public void sendCommand(NodeAddress worker, StreamCommand command) {
      if (liveWorkers.contains(worker)) {
        long deliveryMillis =
            lastDeliveryMillis.merge(
                worker,
                Math.max(
                    nowMillis + random.nextInt(100), frozenUntilMillis.getOrDefault(worker, 0L)),
                Math::max);
        schedule(deliveryMillis - nowMillis, () -> deliverCommand(worker, command));
      }
    }

    private void deliverCommand(NodeAddress worker, StreamCommand command) {
      if (stagesFiles) {
        deliverStagingCommand(worker, command);
      } else if (!(command instanceof StreamCommand.PublishMessages publication)) {
        workers.handleCommand(worker, command, this::receiveReport);
      } else if (drawFault(0.05)) {
        // The publisher hangs, and can continue after its timeout.
        if (random.nextBoolean()) {
          schedule(
              random.nextInt(45_000),
              () -> topic.publishMessages(publication, this::receiveReport));
        }
      } else if (drawFault(0.05) && publicationFailureCount++ < 4) {
        // The fifth would stop the sink.
        receiveReport(SimulatedTopic.createFailure(publication, SqlState.INTERNAL_ERROR));
      } else {
        topic.publishMessages(publication, this::receiveReport);
      }
    }

    private void deliverStagingCommand(NodeAddress worker, StreamCommand command) {
      long epoch = command.job().epoch();
      long currentEpoch = stagerEpochs.getOrDefault(worker, 0L);
      if (command instanceof StreamCommand.StartDeployments start && epoch > currentEpoch) {
        NodeAddress peer = addresses.get((addresses.indexOf(worker) + 1) % addresses.size());
        stagerEpochs.put(worker, epoch);
        SimulatedHolders.Stager stager =
            holders
            .new Stager(
                command.job(),
                start.deployments().getFirst().workerIndex(),
                List.of(worker, peer),
                progress -> deliverEvent(new CheckpointCoordinator.UploadProgressed(progress)));
        stagers.put(worker, stager);
        repeatUploads(worker, stager);
      }
      SimulatedHolders.Stager stager =
          stagerEpochs.getOrDefault(worker, 0L) == epoch ? stagers.get(worker) : null;
      if (command instanceof StreamCommand.ReleaseBatches release && stager != null) {
        stager.releaseBatches(release.count());
      }
      workers.handleCommand(
          worker,
          command,
          report -> {
            if (stager != null && report instanceof StreamReport.Acknowledgement acknowledgement) {
              stager.stageFiles(listPaths(acknowledgement));
            }
            receiveReport(report);
          });
    }

    private void repeatUploads(NodeAddress worker, SimulatedHolders.Stager stager) {
      schedule(
          random.nextInt(3000),
          () -> {
            if (stager.equals(stagers.get(worker))) {
              stager.uploadBatches(maxUploadCount);
              repeatUploads(worker, stager);
            }
          });
    }

    private static List<String> listPaths(StreamReport.Acknowledgement acknowledgement) {
      List<String> paths = new ArrayList<>();
      acknowledgement
          .appends()
          .forEach(files -> files.dataFiles().forEach(file -> paths.add(file.path())));
      if (acknowledgement instanceof StreamReport.KeyGroupCheckpointed keyed) {
        keyed.changes().updatedFiles().forEach(file -> paths.add(file.segment().blobLocation()));
        keyed.changes().dataChanges().addedFiles().forEach(file -> paths.add(file.path()));
      }
      return paths;
    }

    private void receiveReport(StreamReport report) {
      long lagMillis =
          report instanceof StreamReport.KeyGroupCheckpointed
              ? Math.max(0, viewLagEndMillis - nowMillis)
              : 0;
      do {
        schedule(
            lagMillis + random.nextInt(400),
            () -> deliverEvent(new CheckpointCoordinator.ReportReceived(report)));
      } while (drawFault(0.05));
    }

    @Override
    public boolean commit(MetadataTransaction transaction) {
      if (drawFault(0.06)) {
        // The entry commits now, later or never, and the coordinator does not learn which.
        switch (random.nextInt(3)) {
          case 0 -> store.commit(transaction);
          case 1 -> schedule(random.nextInt(1000), () -> store.commit(transaction));
          default -> {}
        }
        throw new QueryException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "injected");
      }
      return store.commit(transaction);
    }

    @Override
    public MetadataSnapshot getLocalSnapshot() {
      return store.getLocalSnapshot();
    }

    @Override
    public MetadataSnapshot readSnapshot() {
      return store.readSnapshot();
    }

    @Override
    public CompletableFuture<Boolean> watchChange(long index) {
      return store.watchChange(index);
    }

    @Override
    public boolean isLeader() {
      return true;
    }

    @Override
    public void addListener(Consumer<MetadataSnapshot> listener) {
      store.addListener(listener);
    }
  }
}
