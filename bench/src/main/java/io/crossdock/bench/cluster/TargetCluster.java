package io.crossdock.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The cluster under test. One that the benchmark started is stopped on close and on a signal. */
public final class TargetCluster implements AutoCloseable {
  /** On a cluster with other users, the benchmark creates and drops objects only in this schema. */
  private static final String SHARED_CLUSTER_SCHEMA = "crossdock_bench";

  private record CleanupHook(Runnable action, Thread thread) {
    CleanupHook(Runnable action) {
      this(action, new Thread(action));
    }
  }

  private final String jdbcUrl;
  private final String bootstrapServers;
  private final @Nullable LocalCluster localCluster;
  private final CpuAssignment cpus;
  private final boolean isShared;
  private final int maxResubmissionCount;
  private final @Nullable CleanupHook cleanupHook;

  private TargetCluster(
      Map<String, String> environment,
      @Nullable LocalCluster localCluster,
      CpuAssignment cpus,
      boolean isShared,
      int maxResubmissionCount,
      @Nullable CleanupHook cleanupHook) {
    this.jdbcUrl = requireNonNull(environment.get("CROSSDOCK_JDBC_URL"));
    this.bootstrapServers = environment.getOrDefault("KAFKA_BOOTSTRAP_SERVERS", "");
    this.localCluster = localCluster;
    this.cpus = cpus;
    this.isShared = isShared;
    this.maxResubmissionCount = maxResubmissionCount;
    this.cleanupHook = cleanupHook;
  }

  /**
   * Connects to the cluster that {@code options} name, or starts one below {@code outputDirectory}.
   */
  public static TargetCluster open(
      ClusterOptions options, Path outputDirectory, boolean needsBrokers)
      throws IOException, SQLException {
    if (!options.namesExistingCluster()) {
      Path directory =
          requireNonNullElse(options.tableDirectory, outputDirectory.resolve("cluster"));
      return startCluster(options, directory, needsBrokers, null);
    }
    if (options.tableDirectory != null
        || (options.jdbcUrl != null && options.clusterDirectory != null)) {
      throw new BenchmarkException(
          "--url, --cluster-directory and --table-directory exclude each other");
    }
    LocalCluster localCluster =
        options.clusterDirectory == null ? null : new LocalCluster(options.clusterDirectory);
    Map<String, String> environment =
        localCluster != null
            ? localCluster.readEnvironment()
            : Map.of(
                "CROSSDOCK_JDBC_URL",
                requireNonNull(options.jdbcUrl),
                "KAFKA_BOOTSTRAP_SERVERS",
                requireNonNullElse(options.bootstrapServers, ""));
    TargetCluster cluster =
        new TargetCluster(
            environment,
            localCluster,
            CpuAssignment.UNPINNED,
            true,
            options.maxResubmissionCount,
            null);
    if (needsBrokers && cluster.bootstrapServers.isEmpty()) {
      throw new BenchmarkException(
          "this benchmark needs Kafka: pass --bootstrap-servers, or use a cluster with brokers");
    }
    try (SqlClient client = cluster.createClient()) {
      client.executeSql("CREATE SCHEMA IF NOT EXISTS " + SHARED_CLUSTER_SCHEMA);
    }
    return cluster;
  }

  /**
   * Starts a further cluster without brokers on free ports, to compare with the first.
   *
   * @param checkoutDirectory the code to run; null for this program's own
   */
  public static TargetCluster startVariant(
      ClusterOptions options,
      Path directory,
      boolean hasColumnCache,
      @Nullable Path checkoutDirectory)
      throws IOException {
    if (options.namesExistingCluster()) {
      throw new BenchmarkException(
          "--uncached and --baseline exclude --url and --cluster-directory");
    }
    return startCluster(options.createVariant(hasColumnCache), directory, false, checkoutDirectory);
  }

  private static TargetCluster startCluster(
      ClusterOptions options,
      Path directory,
      boolean needsBrokers,
      @Nullable Path checkoutDirectory)
      throws IOException {
    CpuAssignment cpus =
        options.pinning == ClusterOptions.Pinning.AUTO
            ? CpuAssignment.divideCpus(
                options.workerCount * options.workerCores, options.masterCores)
            : CpuAssignment.UNPINNED;
    Progress.printStep(
        "Starting a cluster in %s (workers: %d, each with %d cores and %s)",
        directory, options.workerCount, options.workerCores, options.workerMemory);
    LocalCluster localCluster = new LocalCluster(directory, checkoutDirectory);
    CleanupHook cleanupHook =
        options.keepsCluster
            ? null
            : new CleanupHook(() -> removeCluster(localCluster, options.tableDirectory != null));
    if (cleanupHook != null) {
      Runtime.getRuntime().addShutdownHook(cleanupHook.thread());
    }
    localCluster.startCluster(options.buildStartOptions(cpus, needsBrokers));
    return new TargetCluster(
        localCluster.readEnvironment(), localCluster, cpus, false, 0, cleanupHook);
  }

  private static void removeCluster(LocalCluster localCluster, boolean keepsTables) {
    try {
      if (Files.exists(localCluster.getDirectory().resolve("cluster.json"))) {
        localCluster.stopCluster();
        if (keepsTables) {
          for (ClusterNode worker : localCluster.listNodes("worker")) {
            LocalCluster.deleteNodeData(worker);
          }
        } else {
          localCluster.deleteClusterData();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a client that connects on first use, and again after it has lost its connection. */
  public SqlClient createClient() {
    return createClient(jdbcUrl);
  }

  /** Like {@link #createClient()}, as another user. */
  public SqlClient createClient(String userName, String password) {
    // Of two parameters with one name, pgjdbc takes the last.
    return createClient(
        "%s%suser=%s&password=%s"
            .formatted(
                jdbcUrl,
                jdbcUrl.contains("?") ? "&" : "?",
                URLEncoder.encode(userName, UTF_8),
                URLEncoder.encode(password, UTF_8)));
  }

  private SqlClient createClient(String url) {
    // Another engine rejects the connection properties of pgjdbc.
    if (!url.startsWith("jdbc:postgresql:")) {
      return new SqlClient(() -> DriverManager.getConnection(url));
    }
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "crossdock bench");
    Optional.ofNullable(System.getenv("PGPASSWORD"))
        .ifPresent(password -> properties.setProperty("password", password));
    if (isShared) {
      properties.setProperty("currentSchema", SHARED_CLUSTER_SCHEMA);
    }
    return new SqlClient(() -> DriverManager.getConnection(url, properties), maxResubmissionCount);
  }

  public String getBootstrapServers() {
    return bootstrapServers;
  }

  public LocalCluster getLocalCluster() {
    return findLocalCluster()
        .orElseThrow(
            () -> new BenchmarkException("this benchmark needs a local cluster, not --url"));
  }

  public Optional<LocalCluster> findLocalCluster() {
    return Optional.ofNullable(localCluster);
  }

  /** Returns the file that names the loaded dataset, if the benchmark started this cluster. */
  public Optional<Path> findDatasetMarker() {
    return findLocalCluster()
        .filter(_ -> !isShared)
        .map(cluster -> cluster.getDirectory().resolve("loaded-dataset"));
  }

  /** Returns whether the benchmark started this cluster and leaves it running. */
  public boolean isKept() {
    return !isShared && cleanupHook == null;
  }

  public CpuAssignment getCpus() {
    return cpus;
  }

  @Override
  public void close() {
    if (cleanupHook != null && Runtime.getRuntime().removeShutdownHook(cleanupHook.thread())) {
      Progress.printStep("Stopping the cluster");
      cleanupHook.action().run();
    }
  }
}
