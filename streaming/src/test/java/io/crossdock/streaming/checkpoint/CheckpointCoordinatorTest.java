package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.Watermark;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.ClusterClock;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the job of {@link CheckpointSimulation} on one worker, in simulated time. */
class CheckpointCoordinatorTest {
  private static final String JOB_ID = CheckpointSimulation.JOB_ID;
  private static final NodeAddress WORKER = new NodeAddress("worker", 0);
  private static final long START_MILLIS = Duration.ofDays(20_000).toMillis();

  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private final SimulatedTables tables = new SimulatedTables(this::injectTableFault);
  private final SimulatedWorkers workers = new SimulatedWorkers(tables, () -> 1);
  private final Queue<StreamReport> reports = new ArrayDeque<>();
  private final List<Long> restoredViewClocks = new ArrayList<>();
  private JobHistory history = new JobHistory();
  private ClusterClock clusterClock = new ClusterClock();
  private OptionalInt partitionCount = OptionalInt.empty();
  private long nowMillis;
  private Duration clockOffset = Duration.ZERO;
  private Duration workerClockOffset = Duration.ZERO;
  private Duration kafkaClockOffset = Duration.ZERO;
  private boolean hasBrokenSinkTable;
  private boolean refusesStateFiles;
  private boolean overflowsNextCommand;
  private boolean hidesStateFiles;

  private boolean stallsSourceTask;

  /** The time of the tasks' writes, of their restore, and of a commit's table metadata. */
  private long storeLatencyMillis;

  private long timerStartMillis;

  /** By the time of their arrival. */
  private final NavigableMap<Long, List<StreamReport>> delayedReports = new TreeMap<>();

  private final Map<DeploymentId, Long> restoreEndMillis = new HashMap<>();

  /** Runs after each timer, before the reports are delivered. */
  private Runnable timerAction = () -> {};

  private final List<CpuShare> viewShares = new ArrayList<>();

  /** The time after each start of the view at which it fails. */
  private long failurePeriodMillis = Long.MAX_VALUE;

  private long viewStartMillis;

  private SqlState failureState = SqlState.OUT_OF_MEMORY;

  @BeforeEach
  void createJob() {
    log.update(CheckpointSimulation::createJob);
  }

  @Test
  void detachesOutputWhoseTableCannotCommit() {
    hasBrokenSinkTable = true;
    runFor(Duration.ofMinutes(1));
    assertThat(getOutput("sink").error()).contains("the manifest cannot be written");
    assertThat(
            StreamCatalog.getOffsets(log.readSnapshot(), getOutput("view").getInput(JOB_ID))
                .getNextOffset(0))
        .isEqualTo(1);
  }

  @Test
  void restartsAfterAStackOverflow() {
    overflowsNextCommand = true;
    runFor(Duration.ofMinutes(1));
    assertThat(
            StreamCatalog.getOffsets(log.readSnapshot(), getOutput("view").getInput(JOB_ID))
                .getNextOffset(0))
        .isEqualTo(1);
  }

  @Test
  void detachesViewWhoseStateExceedsALogEntry() {
    refusesStateFiles = true;
    runFor(Duration.ofMinutes(1));
    assertThat(getOutput("view").error()).contains("the entry is too large");
    assertThat(
            StreamCatalog.getOffsets(log.readSnapshot(), getOutput("sink").getInput(JOB_ID))
                .getNextOffset(0))
        .isEqualTo(1);
  }

  @Test
  void commitsNoCheckpointWithAStateFileThatTheMasterDoesNotSee() {
    hidesStateFiles = true;
    runFor(Duration.ofMinutes(1));
    assertThat(log.readSnapshot().list(StreamCatalog.STATE_FILES)).isEmpty();

    hidesStateFiles = false;
    runFor(Duration.ofMinutes(5));
    assertThat(
            StreamCatalog.getOffsets(log.readSnapshot(), getOutput("view").getInput(JOB_ID))
                .getNextOffset(0))
        .isEqualTo(1);
  }

  @Test
  void countsMemoryErrorsAcrossCheckpointsWithoutProgress() {
    for (Duration period : List.of(Duration.ofMinutes(1), Duration.ofSeconds(2))) {
      assertThat(getOutput("view").isRunning()).isTrue();
      failurePeriodMillis = period.toMillis();
      runFor(period.multipliedBy(20));
    }
    assertThat(getOutput("view").error()).isEqualTo("injected");
  }

  @Test
  void countsMissingFilesOnlyWhileTheWarehouseIsMounted() {
    failureState = SqlState.UNDEFINED_FILE;
    failurePeriodMillis = 0;
    tables.setWarehouseMounted(false);
    runFor(Duration.ofMinutes(1));
    assertThat(getOutput("view").isRunning()).isTrue();

    tables.setWarehouseMounted(true);
    runFor(Duration.ofSeconds(30));
    assertThat(getOutput("view").error()).isEqualTo("injected");
  }

  @Test
  void abortsStalledCheckpointDespiteProgressOfATaskThatHasAcknowledged() {
    stallsSourceTask = true;
    runFor(Duration.ofSeconds(30));
    assertThat(history.getLastError()).contains("did not acknowledge");
  }

  @Test
  void sinkWaitsForAnAttachedViewOnlyOnce() {
    runFor(Duration.ofSeconds(10));
    long startMillis = START_MILLIS + nowMillis;
    stallView();
    runFor(Duration.ofSeconds(19));
    List<Long> commitMillis = listCommitMillisAfter(startMillis);
    assertThat(commitMillis.getFirst())
        .isBetween(Attachment.MAX_BUDGET_MILLIS, Attachment.MAX_BUDGET_MILLIS + 2000);
    assertThat(commitMillis)
        .as("one commit in each later interval of 2 s")
        .hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void sinkWaitsOnlyBrieflyForANewView() {
    stallView();
    runFor(Duration.ofSeconds(6));
    assertThat(listCommitMillisAfter(START_MILLIS))
        .containsExactly(1000 + CheckpointSchedule.WAIT_MILLIS, 3000L, 5000L);
  }

  /** The periods give the statements every phase of the sink's checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {5_100, 13_700, 29_300})
  void statementsOnAViewDelayASlowSinkByAtMostOneSecond(int periodMillis) {
    storeLatencyMillis = 4000;
    Map<Long, Long> commitMillisById = new TreeMap<>();
    AtomicInteger statementCount = new AtomicInteger();
    timerAction =
        () -> {
          if (nowMillis < 60_000) {
            return;
          }
          log.readSnapshot()
              .get(OutputCounters.KEYSPACE, "sink")
              .ifPresent(
                  counters -> commitMillisById.putIfAbsent(counters.nextCheckpointId(), nowMillis));
          if (nowMillis - 60_000 >= (long) periodMillis * statementCount.get()) {
            StreamOutput.Status status =
                statementCount.getAndIncrement() % 2 == 0
                    ? StreamOutput.Status.PAUSED
                    : StreamOutput.Status.RUNNING;
            log.update(transaction ->
                transaction.put(
                    StreamCatalog.OUTPUTS, "view", getOutput("view").withStatus(status, null)));
          }
        };
    runFor(Duration.ofMinutes(10));
    List<Long> commitMillis = List.copyOf(commitMillisById.values());
    assertThat(commitMillis).hasSizeGreaterThan(55);
    for (int index = 1; index < commitMillis.size(); index++) {
      assertThat(commitMillis.get(index) - commitMillis.get(index - 1))
          .as("the time before the sink's commit %d", index)
          .isLessThanOrEqualTo(2 * storeLatencyMillis + 1000);
    }
  }

  @Test
  void viewFollowsTheResourceGroupOfItsOwner() {
    timerAction =
        () -> {
          if (nowMillis > 3000 && log.readSnapshot().list(ResourceGroup.KEYSPACE).isEmpty()) {
            log.update(transaction -> {
              transaction.put(
                  ResourceGroup.KEYSPACE, "finance", new ResourceGroup("finance", 3, 0, 0));
              transaction.put(
                  ResourceGroup.ASSIGNMENTS, "test", new ResourceGroup.Assignment("finance"));
            });
          }
        };
    runFor(Duration.ofSeconds(10));
    assertThat(viewShares).containsExactly(CpuShare.DEFAULT, new CpuShare("finance", 3));
  }

  private void stallView() {
    timerAction = () -> reports.removeIf(StreamReport.KeyGroupCheckpointed.class::isInstance);
  }

  private List<Long> listCommitMillisAfter(long startMillis) {
    return history.getCheckpoints().stream()
        .map(checkpoint -> checkpoint.summary().endMillis() - startMillis)
        .filter(millis -> millis > 0)
        .toList();
  }

  @Test
  void retentionIgnoresShortClockStep() {
    runFor(Duration.ofMinutes(1));
    for (Duration offset : List.of(Duration.ofDays(30), Duration.ofDays(-30), Duration.ZERO)) {
      clockOffset = offset;
      runFor(Duration.ofMinutes(1));
      assertRetentionClockOffset(Duration.ZERO);
      // Another master takes the job.
      history = new JobHistory();
      runFor(Duration.ofMinutes(1));
      assertRetentionClockOffset(Duration.ZERO);
    }
  }

  @Test
  void retentionFollowsLastingClockStep() {
    for (Duration offset : List.of(Duration.ZERO, Duration.ofDays(30), Duration.ZERO)) {
      clockOffset = offset;
      kafkaClockOffset = offset;
      runFor(Duration.ofMinutes(6));
      assertRetentionClockOffset(offset);
    }
  }

  @Test
  void retentionIgnoresLastingClockStepThatNoRecordConfirms() {
    runFor(Duration.ofMinutes(1));
    clockOffset = Duration.ofDays(30);
    for (int masterIndex = 0; masterIndex < 2; masterIndex++) {
      runFor(Duration.ofMinutes(11));
      assertRetentionClockOffset(Duration.ZERO);
      history = new JobHistory();
    }
  }

  @Test
  void retentionIncludesDowntime() {
    kafkaClockOffset = Duration.ofDays(-1);
    runFor(Duration.ofMinutes(1));
    restartMasterAfter(Duration.ofHours(12));
    runFor(Duration.ofSeconds(10));
    assertRetentionClockOffset(Duration.ZERO);
  }

  @Test
  void onlyOutputWithoutRetentionAdoptsLongDowntimeAtOnce() {
    runFor(Duration.ofMinutes(1));
    restartMasterAfter(Duration.ofDays(30));
    long restartMicros = (START_MILLIS + nowMillis) * 1000;
    runFor(Duration.ofSeconds(10));
    assertThat(restoredViewClocks.getLast()).isEqualTo(restartMicros);
    assertRetentionClockOffset(Duration.ofDays(-30));
    runFor(Duration.ofMinutes(6));
    assertRetentionClockOffset(Duration.ZERO);
  }

  @Test
  void newJobIgnoresMasterClockThatWorkersContradict() {
    clockOffset = Duration.ofDays(30);
    runFor(Duration.ofSeconds(10));
    assertRetentionClockOffset(Duration.ZERO);
    assertThat(restoredViewClocks).containsExactly(START_MILLIS * 1000);
  }

  private void restartMasterAfter(Duration downtime) {
    nowMillis += downtime.toMillis();
    history = new JobHistory();
    clusterClock = new ClusterClock();
  }

  @Test
  void clockOfTimeFilterNeverGoesBack() {
    addTimeFilter();
    runFor(Duration.ofMinutes(1));

    clockOffset = Duration.ofDays(-1);
    for (int masterIndex = 0; masterIndex < 2; masterIndex++) {
      runFor(Duration.ofMinutes(6));
      assertRetentionClockOffset(clockOffset);
      history = new JobHistory();
    }

    assertThat(restoredViewClocks).hasSizeGreaterThan(3).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeFilterStopsWhileItsClockIsInTheFuture(boolean restartsMaster) {
    addTimeFilter();
    clockOffset = Duration.ofHours(1);
    workerClockOffset = clockOffset;
    runFor(Duration.ofMinutes(1));

    clockOffset = Duration.ZERO;
    workerClockOffset = clockOffset;
    if (restartsMaster) {
      restartMasterAfter(Duration.ZERO);
    } else {
      runFor(Duration.ofMinutes(4));
      assertThat(getOutput("view").isRunning()).isTrue();
    }
    runFor(Duration.ofMinutes(2));
    assertThat(getOutput("view").error()).contains("now()", "SWAP");
    assertThat(getOutput("sink").isRunning()).isTrue();
    assertRetentionClockOffset(Duration.ZERO);

    restartMasterAfter(Duration.ofHours(1));
    runFor(Duration.ofMinutes(1));
    assertThat(getOutput("view").isRunning()).isTrue();
  }

  @Test
  void watermarkWaitsUntilTheWorkersKnowAllPartitions() {
    StreamPlan plan = getOutput("view").spec().plan();
    StreamStage keyed = plan.getStage(1);
    SourceDefinition source = new SourceDefinition("source", List.of(), "time", 0, Map.of());
    StreamStage events =
        plan.getStage(0)
            .withTransform(PlanNode.TableScan.of(0, new ScanSource.Kafka(source), List.of()));
    StageHead head =
        new StageHead.Keyed(
            List.of(keyed.getInputs().getFirst().withBound(new TimeBound(0, false, 0, null))),
            ((StageHead.Keyed) keyed.head()).function());
    replaceViewPlan(
        new StreamPlan(
            List.of(events, new StreamStage(1, head, keyed.transform(), keyed.weight())),
            plan.context()));
    workers.setWatermarkMicros(7);
    runFor(Duration.ofSeconds(10));
    partitionCount = OptionalInt.of(SimulatedWorkers.PARTITION_COUNT + 1);
    runFor(Duration.ofSeconds(10));
    assertThat(log.readSnapshot().get(StreamCatalog.WATERMARKS, "view")).isEmpty();
    partitionCount = OptionalInt.of(SimulatedWorkers.PARTITION_COUNT);
    runFor(Duration.ofSeconds(10));
    assertThat(log.readSnapshot().get(StreamCatalog.WATERMARKS, "view")).hasValue(new Watermark(7));
  }

  private void addTimeFilter() {
    Column time = new Column(0, "time", DataType.TIMESTAMPTZ);
    KeyedFunction filter =
        new KeyedFunction.TimeFilter(
            List.of(time), time, ComparisonOperator.GREATER, KeyedFunction.TimeFilter.CLOCK, false);
    StreamPlan plan = getOutput("view").spec().plan();
    StreamStage keyed = plan.getStage(1);
    StreamPlan filtered =
        new StreamPlan(
            List.of(
                plan.getStage(0),
                new StreamStage(
                    1,
                    new StageHead.Keyed(keyed.getInputs(), filter),
                    keyed.transform(),
                    keyed.weight())),
            plan.context());
    replaceViewPlan(filtered);
  }

  private void replaceViewPlan(StreamPlan plan) {
    log.update(transaction ->
        transaction.put(
            StreamCatalog.OUTPUTS,
            "view",
            CheckpointSimulation.createOutput("view", plan, Map.of(), List.of())));
  }

  private void assertRetentionClockOffset(Duration expected) {
    long micros = log.readSnapshot().get(StreamCatalog.PROGRESS, JOB_ID).orElseThrow().nowMicros();
    assertThat(Duration.ofMillis(micros / 1000 - START_MILLIS - nowMillis))
        .isCloseTo(expected, Duration.ofSeconds(10));
  }

  /** The sink's table is prepared first. */
  private void injectTableFault() {
    // The tables of a commit are written concurrently.
    nowMillis = Math.max(nowMillis, timerStartMillis + storeLatencyMillis);
    if (hasBrokenSinkTable && getOutput("sink").isRunning()) {
      throw new IllegalArgumentException("the manifest cannot be written");
    }
  }

  private MetadataLog createLimitedLog() {
    return Reflection.newProxy(
        MetadataLog.class,
        (proxy, method, arguments) -> {
          if (refusesStateFiles
              && method.getName().equals("commit")
              && !((MetadataTransaction) arguments[0])
                  .listWrittenKeys(StreamCatalog.STATE_FILES)
                  .isEmpty()) {
            throw new QueryException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the entry is too large");
          }
          return method.isDefault()
              ? InvocationHandler.invokeDefault(proxy, method, arguments)
              : method.invoke(log, arguments);
        });
  }

  private StreamOutput getOutput(String outputId) {
    return log.readSnapshot().get(StreamCatalog.OUTPUTS, outputId).orElseThrow();
  }

  private void runFor(Duration duration) {
    long endMillis = nowMillis + duration.toMillis();
    while (nowMillis < endMillis) {
      log.update(transaction ->
          transaction.get(JobLease.KEYSPACE, JOB_ID).orElseThrow().advanceEpoch(transaction));
      JobLease lease = log.readSnapshot().get(JobLease.KEYSPACE, JOB_ID).orElseThrow();
      CheckpointCoordinator coordinator =
          new CheckpointCoordinator(
              lease,
              new SimulatedEnvironment(),
              createLimitedLog(),
              tables,
              Runnable::run,
              history,
              new SimulatedHolders(tables, () -> true));

      while (coordinator.getState() != CheckpointCoordinator.State.STOPPED
          && nowMillis < endMillis) {
        long reportMillis = delayedReports.isEmpty() ? endMillis : delayedReports.firstKey();
        nowMillis =
            Math.max(
                nowMillis, Longs.min(endMillis, reportMillis, coordinator.getDeadlineMillis()));
        timerStartMillis = nowMillis;
        workers.setRecordMillis(START_MILLIS + nowMillis + kafkaClockOffset.toMillis());
        coordinator.handleEvent(new CheckpointCoordinator.TimerFired());
        timerAction.run();
        if (nowMillis - viewStartMillis >= failurePeriodMillis) {
          workers.failTask(WORKER, failureState);
        }
        if (hidesStateFiles) {
          String stateDirectory = getOutput("view").spec().stateDirectory();
          tables.listStoredFiles().removeIf(path -> path.startsWith(stateDirectory));
        }
        if (stallsSourceTask
            && reports.removeIf(StreamReport.SourceCheckpointed.class::isInstance)) {
          nowMillis += 15_000;
          reports.add(
              new StreamReport.CheckpointProgressed(
                  reports.element().deployment(), new KeyGroupId("view", 1, 0)));
        }
        while (!delayedReports.isEmpty() && delayedReports.firstKey() <= nowMillis) {
          reports.addAll(delayedReports.pollFirstEntry().getValue());
        }
        while (!reports.isEmpty()) {
          coordinator.handleEvent(new CheckpointCoordinator.ReportReceived(reports.remove()));
        }
      }
    }
  }

  private final class SimulatedEnvironment implements CheckpointCoordinator.Environment {
    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getEpochMillis() {
      return START_MILLIS + nowMillis + clockOffset.toMillis();
    }

    @Override
    public OptionalLong getConfirmedMillis() {
      return clusterClock.getConfirmedMillis(getEpochMillis(), nowMillis, listWorkerClocks());
    }

    @Override
    public OptionalLong getLatestMillis() {
      return clusterClock.getLatestMillis(getEpochMillis(), nowMillis, listWorkerClocks());
    }

    private List<Long> listWorkerClocks() {
      return List.of(START_MILLIS + nowMillis + workerClockOffset.toMillis());
    }

    @Override
    public OptionalInt readPartitionCount(SourceDefinition source) {
      return partitionCount;
    }

    @Override
    public List<NodeAddress> getLiveWorkers() {
      return List.of(WORKER);
    }

    @Override
    public boolean isDraining(NodeAddress worker) {
      return false;
    }

    @Override
    public void sendCommand(NodeAddress worker, StreamCommand command) {
      if (overflowsNextCommand) {
        overflowsNextCommand = false;
        throw new StackOverflowError();
      }
      if (command instanceof StreamCommand.StartDeployments start) {
        start.deployments().stream()
            .filter(deploy -> deploy.outputs().getFirst().spec().outputId().equals("view"))
            .forEach(deploy -> {
              viewStartMillis = nowMillis;
              restoreEndMillis.put(deploy.id(), nowMillis + storeLatencyMillis);
              viewShares.add(deploy.outputs().getFirst().cpuShare());
              restoredViewClocks.add(deploy.interval().getNowMicros("view"));
            });
      }
      workers.handleCommand(worker, command, this::receiveReport);
    }

    private void receiveReport(StreamReport report) {
      if (storeLatencyMillis == 0) {
        reports.add(report);
        return;
      }
      long startMillis =
          Math.max(nowMillis, restoreEndMillis.getOrDefault(report.deployment(), 0L));
      delayedReports
          .computeIfAbsent(startMillis + storeLatencyMillis, _ -> new ArrayList<>())
          .add(report);
    }
  }
}
