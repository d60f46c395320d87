package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.exchange.Replication;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentOptions;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CommitList;
import io.crossdock.protocol.MasterMessage.AddCommits;
import io.crossdock.protocol.MasterMessage.AdoptJob;
import io.crossdock.protocol.MasterMessage.CancelTask;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.protocol.MasterMessage.ListTasks;
import io.crossdock.protocol.MasterMessage.ReleaseJob;
import io.crossdock.protocol.MasterMessage.RunningTasks;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.InputLost;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.Counter;
import io.crossdock.vector.DataType;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WorkerServerTest {
  private static final String JOB_ID = "job";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PARTITION_COUNT = 4;
  private static final Column NUMBER = new Column(0, "n", DataType.BIGINT);
  private static final Stage PRODUCER =
      new Stage(
          0,
          PlanNode.TableScan.of(
              0,
              new ScanSource.Series(0, 1, Long.MAX_VALUE),
              List.of(new PlanNode.ScanColumn(NUMBER, TableColumn.of("n", DataType.BIGINT)))),
          List.of(NUMBER),
          PARTITION_COUNT,
          false);
  private static final Stage CONSUMER =
      new Stage(1, new PlanNode.ExchangeRead(0, List.of(NUMBER), false), List.of(), 1, false);

  private record TestWorker(WorkerServer server, Connection connection) {
    Set<String> listStoredJobs() {
      return server.getContext().segmentStore().listJobs();
    }
  }

  @TempDir Path directory;
  private long memoryBytes = 64 << 20;
  private FakeMaster master;
  private final List<WorkerServer> servers = new ArrayList<>();

  @BeforeEach
  void startMaster() throws IOException {
    master = new FakeMaster();
    master.liveJobs.add(JOB_ID);
  }

  @AfterEach
  void stopNodes() {
    servers.forEach(WorkerServer::close);
    master.close();
  }

  private WorkerConfig createConfig(String name, long diskLimitBytes) {
    return new WorkerConfig(
        name,
        new NodeAddress("127.0.0.1", 0),
        List.of(master.transport.getLocalAddress()),
        directory.resolve(name),
        FakeMaster.SECRET,
        1,
        memoryBytes,
        diskLimitBytes,
        name,
        null,
        true);
  }

  private TestWorker startWorker(long diskLimitBytes) throws Exception {
    servers.add(
        WorkerServer.start(
            createConfig("worker-" + servers.size(), diskLimitBytes), Duration.ZERO));
    return new TestWorker(servers.getLast(), master.takeRegistration());
  }

  private TestWorker startWorker() throws Exception {
    return startWorker(1L << 30);
  }

  private static AttemptId startTask(
      Connection worker,
      long epoch,
      Stage stage,
      long seriesCount,
      List<SegmentRef> inputs,
      Replication replication) {
    AttemptId attempt = new AttemptId(JOB_ID, epoch, stage.id(), 0, 0);
    deployStage(worker, epoch, stage, inputs, replication);
    worker.send(
        Lane.CONTROL,
        new StartTasks(
            List.of(
                new TaskAssignment(
                    attempt,
                    Map.of(0, List.of(new Split.Series(0, seriesCount))),
                    0,
                    PARTITION_COUNT,
                    Map.of()))));
    return attempt;
  }

  private static void deployStage(
      Connection worker,
      long epoch,
      Stage stage,
      List<SegmentRef> inputs,
      Replication replication) {
    worker.send(
        Lane.CONTROL,
        new StartStage(
            JOB_ID,
            CpuShare.DEFAULT,
            epoch,
            epoch > 0,
            WorkloadClass.INTERACTIVE,
            stage,
            new EvaluationContext(0, 0, "UTC", "user"),
            Map.of(),
            Map.of(0, CommitList.of(inputs)),
            false,
            replication,
            0,
            Map.of(),
            Map.of()));
  }

  private TaskFinished runProducer(TestWorker worker, long epoch, Replication replication)
      throws InterruptedException {
    startTask(worker.connection(), epoch, PRODUCER, 500_000, List.of(), replication);
    return master.takeReport(TaskFinished.class);
  }

  /** Returns after the worker has handled all earlier messages. */
  private static RunningTasks listTasks(Connection worker) {
    return worker
        .request(Lane.CONTROL, new ListTasks(), RunningTasks.class, TIMEOUT)
        .join()
        .message();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @Test
  void consumerReadsReplicaAfterDrainOfProducer() throws Exception {
    TestWorker producer = startWorker();
    TestWorker consumer = startWorker();
    TaskFinished produced = runProducer(producer, 0, Replication.BACKGROUND);
    assertThat(produced.sizes().rangeBytes()).hasSize(PARTITION_COUNT).doesNotContain(0);
    producer.server().drain();
    assertThat(master.takeReport(SegmentReplicated.class))
        .isEqualTo(
            new SegmentReplicated(produced.attempt(), consumer.connection().getRemoteAddress()));
    producer.server().close();

    startTask(consumer.connection(), 0, CONSUMER, 0, List.of(produced.output()), Replication.NONE);
    assertThat(master.takeReport(TaskFinished.class).metrics().outputRowCount()).isEqualTo(500_000);
    consumer.connection().send(Lane.CONTROL, new ReleaseJob(JOB_ID, 0));
    listTasks(consumer.connection());
    assertThat(consumer.listStoredJobs()).isEmpty();
    waitUntil(() -> consumer.server().getContext().memoryPool().getUsedBytes() == 0);
  }

  /** The further holders are replicas, so only the producer gets requests. */
  @ParameterizedTest
  @CsvSource({
    "64, 1, 4, 4",
    "64, 200, 4, 1",
    "1024, 1, 4, 1",
    "1024, 1, 12, 3",
    "1024, 200, 12, 1"
  })
  void consumerOfManyHoldersSendsOneRequestToEach(
      long memoryMegabytes, int holderCount, long inputMegabytes, long expectedRequestCount)
      throws Exception {
    memoryBytes = memoryMegabytes << 20;
    startTask(startWorker().connection(), 0, PRODUCER, 10_000, List.of(), Replication.NONE);
    SegmentRef output = master.takeReport(TaskFinished.class).output();
    List<NodeAddress> holders = new ArrayList<>(output.holders());
    while (holders.size() < holderCount) {
      holders.add(new NodeAddress("replica.invalid", holders.size()));
    }
    Connection consumer = startWorker().connection();
    long previousCount = Counter.readValues().getOrDefault("query_shuffle_requests", 0L);

    deployStage(consumer, 0, CONSUMER, List.of(output.withHolders(holders)), Replication.NONE);
    TaskAssignment task =
        new TaskAssignment(
            new AttemptId(JOB_ID, 0, CONSUMER.id(), 0, 0),
            Map.of(),
            0,
            PARTITION_COUNT,
            Map.of(),
            false,
            1,
            inputMegabytes << 20,
            List.of(),
            Map.of(),
            null);
    consumer.send(Lane.CONTROL, new StartTasks(List.of(task)));

    assertThat(master.takeReport(TaskFinished.class).metrics().outputRowCount()).isEqualTo(10_000);
    assertThat(Counter.readValues().get("query_shuffle_requests") - previousCount)
        .isEqualTo(expectedRequestCount);
  }

  @Test
  void reportsLostInputAndContinuesWithItsReplacement() throws Exception {
    TestWorker producer = startWorker();
    TaskFinished produced = runProducer(producer, 0, Replication.NONE);
    producer.server().close();
    TestWorker consumer = startWorker();
    AttemptId reader =
        startTask(
            consumer.connection(), 1, CONSUMER, 0, List.of(produced.output()), Replication.NONE);
    assertThat(master.takeReport(InputLost.class).segment()).isEqualTo(produced.output());

    TaskCommit replacement = new TaskCommit(0, runProducer(consumer, 1, Replication.NONE).output());
    consumer
        .connection()
        .send(
            Lane.CONTROL,
            new AddCommits(
                JOB_ID, 1, CONSUMER.id(), PRODUCER.id(), 1, List.of(replacement, replacement)));
    TaskFinished finished = master.takeReport(TaskFinished.class);
    assertThat(finished.attempt()).isEqualTo(reader);
    assertThat(finished.metrics().outputRowCount()).isEqualTo(500_000);
  }

  @Test
  void distinguishesUserErrorFromFullDisk() throws Exception {
    TestWorker worker = startWorker(100_000);
    Expression quotient = FunctionRegistry.createCall("/", List.of(NUMBER, NUMBER));
    PlanNode division =
        new PlanNode.Project(
            PRODUCER.root(),
            List.of(new PlanNode.Assignment(new Column(1, "q", DataType.BIGINT), quotient)));
    startTask(
        worker.connection(),
        0,
        new Stage(2, division, List.of(), 1, false),
        10,
        List.of(),
        Replication.NONE);
    assertThat(master.takeReport(TaskFailed.class))
        .extracting(TaskFailed::kind, TaskFailed::sqlState)
        .containsExactly(FailureKind.USER_ERROR, SqlState.DIVISION_BY_ZERO);

    startTask(worker.connection(), 0, PRODUCER, 100_000_000, List.of(), Replication.BACKGROUND);
    assertThat(master.takeReport(TaskFailed.class))
        .extracting(TaskFailed::kind, TaskFailed::sqlState)
        .containsExactly(FailureKind.WORKER_ERROR, SqlState.DISK_FULL);
    waitUntil(() -> worker.listStoredJobs().isEmpty());
  }

  @Test
  void cancellationFreesMemoryAndOutput() throws Exception {
    TestWorker worker = startWorker();
    AttemptId attempt =
        startTask(worker.connection(), 0, PRODUCER, Long.MAX_VALUE, List.of(), Replication.NONE);
    waitUntil(() -> !worker.listStoredJobs().isEmpty());
    worker.connection().send(Lane.CONTROL, new CancelTask(attempt));
    assertThat(listTasks(worker.connection()).tasks()).isEmpty();
    waitUntil(() ->
        worker.listStoredJobs().isEmpty()
            && worker.server().getContext().memoryPool().getUsedBytes() == 0);
  }

  @Test
  void closedConnectionReleasesQuery() throws Exception {
    TestWorker worker = startWorker();
    runProducer(worker, 0, Replication.NONE);
    worker.connection().close();
    master.takeRegistration();
    assertThat(worker.listStoredJobs()).isEmpty();
  }

  @Test
  void workerThatLostItsMasterKeepsTheReplicasOnItsPeers() throws Exception {
    TestWorker producer = startWorker();
    TestWorker peer = startWorker();
    TaskFinished produced = runProducer(producer, 0, Replication.AWAITED);
    producer.connection().close();
    TestWorker rejoined = new TestWorker(producer.server(), master.takeRegistration());
    // This replica follows any request for a deletion on the connection to the peer.
    runProducer(rejoined, 1, Replication.AWAITED);

    assertThat(peer.server().getContext().segmentStore().listSegments(JOB_ID))
        .contains(produced.output().id());
  }

  @Test
  void adoptionKeepsOutputAndFencesOlderEpoch() throws Exception {
    TestWorker worker = startWorker();
    TaskFinished produced = runProducer(worker, 1, Replication.NONE);
    worker.connection().close();
    Connection connection = master.takeRegistration();
    JobInventory inventory =
        connection
            .request(Lane.CONTROL, new AdoptJob(JOB_ID, 2), JobInventory.class, TIMEOUT)
            .join()
            .message();
    assertThat(inventory.finishedTasks())
        .extracting(TaskFinished::attempt)
        .containsExactly(produced.attempt());

    connection.send(Lane.CONTROL, new ReleaseJob(JOB_ID, 1));
    startTask(connection, 1, CONSUMER, 0, List.of(), Replication.NONE);
    assertThat(master.takeReport(TaskFailed.class).message())
        .contains("epoch is no longer current");
    assertThat(worker.server().getContext().segmentStore().listSegments(JOB_ID))
        .isEqualTo(inventory.segments())
        .containsExactly(produced.output().id());
  }

  @Test
  void releasesReplicaOfLostPeerOnlyAfterJobHasEnded() throws Exception {
    TestWorker producer = startWorker();
    TestWorker peer = startWorker();
    runProducer(producer, 0, Replication.AWAITED);
    producer.server().close();
    peer.server().collectEndedJobs().join();
    assertThat(peer.listStoredJobs()).containsExactly(JOB_ID);
    master.liveJobs.clear();
    peer.server().collectEndedJobs().join();
    assertThat(peer.listStoredJobs()).isEmpty();
  }

  @Test
  void releasesSnapshotsOnlyAfterStreamHasEnded() throws Exception {
    WorkerServer server = startWorker().server();
    SegmentStore store = server.getContext().segmentStore();
    SegmentId id = new SegmentId(JOB_ID, "state");
    SegmentOptions options = SegmentOptions.forSnapshot(directory.resolve("state").toString());
    store.createWriter(id, List.of(DataType.BIGINT), 1, options).seal().completion().join();
    server.collectEndedJobs().join();
    assertThat(store.hasSegment(id)).isTrue();
    master.liveJobs.clear();
    // A collection does nothing until the worker has the reply to its registration.
    waitUntil(() -> {
      server.collectEndedJobs().join();
      return !store.hasSegment(id);
    });
  }

  @Test
  void refusesDirectoryOfRunningWorker() throws Exception {
    startWorker();
    assertThatThrownBy(() -> WorkerServer.start(createConfig("worker-0", 1), Duration.ZERO))
        .hasMessageContaining("another worker uses");
  }
}
