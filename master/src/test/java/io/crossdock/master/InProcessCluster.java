package io.crossdock.master;

import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import io.crossdock.worker.WorkerServer;
import io.crossdock.worker.context.WorkerConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real masters and workers on loopback sockets, inside the test's process. */
public final class InProcessCluster implements AutoCloseable {
  private final Path directory;
  private final Map<String, NodeAddress> masterAddresses;
  private final int workerCount;
  private final MasterOptions options;
  private final MasterConfig.AdmissionLimits limits;
  private final Map<String, MasterServer> masters = new TreeMap<>();
  private final Map<String, WorkerServer> workers = new TreeMap<>();
  private long diskLimitBytes = 4L << 30;

  public InProcessCluster(Path directory, int masterCount, int workerCount) throws IOException {
    this(directory, masterCount, workerCount, MasterConfig.AdmissionLimits.DEFAULT);
  }

  public InProcessCluster(
      Path directory, int masterCount, int workerCount, MasterConfig.AdmissionLimits limits)
      throws IOException {
    this(directory, masterCount, workerCount, limits, MasterOptions.DEFAULT);
  }

  public InProcessCluster(
      Path directory,
      int masterCount,
      int workerCount,
      MasterConfig.AdmissionLimits limits,
      MasterOptions options)
      throws IOException {
    this.options = options;
    this.limits = limits;
    this.directory = directory;
    this.workerCount = workerCount;
    masterAddresses =
        TestConfigs.allocateAddresses(
            IntStream.rangeClosed(1, masterCount).mapToObj(i -> "master-" + i).toList());
    startNodes(StartupMode.CREATE_CLUSTER);
  }

  private void startNodes(StartupMode mode) throws IOException {
    for (String name : masterAddresses.keySet()) {
      masters.put(
          name,
          MasterServer.start(
              TestConfigs.buildConfig(name, masterAddresses, directory, mode, limits), options));
    }
    for (int i = 1; i <= workerCount; i++) {
      startWorker("worker-" + i);
    }
    waitUntil(() ->
        masters.values().stream()
            .allMatch(master -> master.isReady() && master.getLiveWorkerCount() == workerCount));
  }

  /** Applies to the workers that start afterwards. */
  public void setDiskLimitBytes(long limitBytes) {
    diskLimitBytes = limitBytes;
  }

  public void startWorker(String name) throws IOException {
    startWorker(name, List.copyOf(masterAddresses.keySet()));
  }

  /** Starts a worker that connects only to {@code masterNames}. */
  public void startWorker(String name, List<String> masterNames) throws IOException {
    workers.put(name, createWorker(name, masterNames, directory.resolve(name)));
  }

  /** Starts a worker that the caller must close. */
  public WorkerServer createWorker(String name, List<String> masterNames, Path dataDirectory)
      throws IOException {
    WorkerConfig config =
        new WorkerConfig(
            name,
            new NodeAddress("127.0.0.1", 0),
            masterNames.stream().map(masterAddresses::get).toList(),
            dataDirectory,
            "test-secret",
            2,
            256 << 20,
            diskLimitBytes,
            name,
            null,
            true,
            1L << 30,
            0,
            null,
            CpuScheduler.DEFAULT_BATCH_SHARE);
    return WorkerServer.start(config, Duration.ZERO);
  }

  public Map<String, NodeAddress> getMasterAddresses() {
    return Map.copyOf(masterAddresses);
  }

  public MasterServer getMaster(String name) {
    return masters.get(name);
  }

  public MetadataLog getLog(String masterName) {
    return masters.get(masterName).getLog();
  }

  public WorkerServer getWorker(String name) {
    return workers.get(name);
  }

  public void restartNodes() throws IOException {
    close();
    startNodes(StartupMode.JOIN);
  }

  /** Starts a master for ALTER CLUSTER ADD MASTER, and returns its address. */
  public NodeAddress startNewMaster(String name) throws IOException {
    NodeAddress address = allocateMasterAddress(name);
    startMaster(name);
    return address;
  }

  public NodeAddress allocateMasterAddress(String name) {
    masterAddresses.putAll(TestConfigs.allocateAddresses(List.of(name)));
    return masterAddresses.get(name);
  }

  /** Starts a master that has an address, and does not wait until it is ready. */
  public void startMaster(String name) throws IOException {
    masters.put(
        name,
        MasterServer.start(
            TestConfigs.buildConfig(name, masterAddresses, directory, StartupMode.JOIN, limits),
            options));
  }

  /** Stops a master, and omits it from later starts. */
  public void removeMaster(String name) {
    stopMaster(name);
    masterAddresses.remove(name);
  }

  public void stopMaster(String name) {
    masters.remove(name).close();
  }

  public void stopWorker(String name) {
    workers.remove(name).close();
  }

  /**
   * Occupies every I/O thread of a worker, as a hung disk does, until the returned future
   * completes.
   */
  public CompletableFuture<Boolean> blockWorkerIo(String name) {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    IoScheduler scheduler = workers.get(name).getContext().ioScheduler();
    for (IoClass ioClass : IoClass.values()) {
      while (!scheduler.hasQueuedOperations(ioClass)) {
        scheduler.run(ioClass, release::join);
      }
    }
    return release;
  }

  public Session openSession(String masterName) {
    return openSession(masterName, "admin");
  }

  public Session openSession(String masterName, String userName) {
    SessionFactory factory = masters.get(masterName).getSessionFactory();
    return factory.openSession(
        userName, factory.findScramVerifier(userName).orElseThrow(), Map.of());
  }

  /** Returns the number of Parquet files in the warehouse. */
  public long countDataFiles() {
    while (true) {
      try (Stream<Path> paths = Files.walk(directory.resolve("warehouse"))) {
        return paths.filter(path -> path.toString().endsWith(".parquet")).count();
      } catch (UncheckedIOException e) {
        // The walk starts again if a file or directory was deleted during it.
        if (!(e.getCause() instanceof NoSuchFileException)) {
          throw e;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * Runs {@code sql} as a simple query. Returns its rows with values joined by "|", or its tags.
   */
  public static List<String> runSql(Session session, String sql) {
    List<String> lines = new ArrayList<>();
    for (ParsedStatement statement : session.parse(sql)) {
      try (StatementResult result = session.execute(statement)) {
        lines.addAll(
            result.getColumns() == null ? List.of(result.getCommandTag()) : readRows(result));
      }
    }
    session.sync();
    return lines;
  }

  public static List<String> readRows(StatementResult result) {
    List<String> lines = new ArrayList<>();
    for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
      for (int i = 0; i < batch.rowCount(); i++) {
        int row = i;
        lines.add(
            batch.columns().stream()
                .map(column ->
                    ScalarValue.readRow(column, row).isNull()
                        ? "NULL"
                        : ValueText.format(column, row, ZoneOffset.UTC))
                .collect(Collectors.joining("|")));
      }
    }
    return lines;
  }

  public static void assertSqlState(Session session, String sql, String expectedCode) {
    assertThatThrownBy(() -> runSql(session, sql))
        .as(sql)
        .isInstanceOfSatisfying(
            QueryException.class,
            e -> assertThat(e.getSqlState().getCode()).as(e.getMessage()).isEqualTo(expectedCode));
  }

  @Override
  public void close() {
    List.copyOf(masters.keySet()).forEach(this::stopMaster);
    List.copyOf(workers.keySet()).forEach(this::stopWorker);
  }
}
