package io.crossdock.testing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real local cluster for tests, started with {@code bin/crossdock}. Closing it stops it and
 * deletes its data; the logs stay in {@code target/clusters}.
 */
public final class TestCluster implements SqlEndpoint, AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final List<String> DEFAULT_OPTIONS =
      List.of(
          "--workers=2", "--worker-cores=2", "--worker-memory=768MB", "--masters=3", "--brokers=0");

  /**
   * A test's node exits before full inlining has repaid its compilation time, and uses only a part
   * of its heap; see journal/ci-cpu-time.md.
   */
  public static final List<String> SHORT_RUN_JVM_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=50",
          "-XX:MaxInlineLevel=6",
          "-XX:InlineSmallCode=1000",
          "-XX:-AlwaysPreTouch");

  /** The output of {@code scripts/create-class-archives.sh} for the current build. */
  private static final @Nullable String CLASS_ARCHIVE_DIRECTORY =
      System.getenv("CROSSDOCK_TEST_CLASS_ARCHIVES");

  private final LocalCluster cluster;
  private final Thread cleanupHook = new Thread(this::removeCluster);
  private Map<String, String> environment = Map.of();

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Starts 3 masters and 2 workers of 2 cores and 768 MB, without brokers.
   *
   * @param options options of {@code cluster start} in the form {@code --name=value}, which replace
   *     those defaults
   */
  public static TestCluster start(String name, String... options) throws IOException {
    Map<String, String> optionsByName = new LinkedHashMap<>();
    optionsByName.put("--base-port", "--base-port=" + TestPorts.takeBasePort());
    Stream.concat(DEFAULT_OPTIONS.stream(), Stream.of(options))
        .forEach(option -> optionsByName.put(option.split("=")[0], option));
    Path parent = Files.createDirectories(Path.of("target", "clusters"));
    return startIn(
        Files.createTempDirectory(parent, name + "-"), List.copyOf(optionsByName.values()));
  }

  /**
   * Runs {@code cluster start} with {@code options} and those that save CPU time in a short run, on
   * a new or existing directory.
   */
  public static TestCluster startIn(Path directory, List<String> options) {
    TestCluster testCluster = new TestCluster(new LocalCluster(directory));
    Runtime.getRuntime().addShutdownHook(testCluster.cleanupHook);
    testCluster.cluster.startCluster(
        Stream.concat(listShortRunOptions().stream(), options.stream()).toList());
    testCluster.environment = testCluster.cluster.readEnvironment();
    return testCluster;
  }

  private static List<String> listShortRunOptions() {
    List<String> jvmOptions = new ArrayList<>(SHORT_RUN_JVM_OPTIONS);
    jvmOptions.add("broker:-XX:TieredStopAtLevel=1");
    jvmOptions.add("broker:-XX:ActiveProcessorCount=2");
    if (CLASS_ARCHIVE_DIRECTORY != null) {
      jvmOptions.add("-XX:SharedArchiveFile=" + CLASS_ARCHIVE_DIRECTORY + "/cli.jsa");
      jvmOptions.add("broker:-XX:SharedArchiveFile=" + CLASS_ARCHIVE_DIRECTORY + "/broker.jsa");
    }
    List<String> options = new ArrayList<>(listBuildOptions());
    jvmOptions.forEach(option -> options.add("--jvm-option=" + option));
    options.add("--master-setting=planner-warm-up=false");
    return options;
  }

  private static List<String> listBuildOptions() {
    return CLASS_ARCHIVE_DIRECTORY == null
        ? List.of()
        : List.of("--build=" + CLASS_ARCHIVE_DIRECTORY + "/build");
  }

  /** Returns the commands {@code start}, {@code stop}, {@code start-node} and {@code status}. */
  public LocalCluster getCommands() {
    return cluster;
  }

  /** Returns the variables of {@code cluster env}. */
  public Map<String, String> getEnvironment() {
    return environment;
  }

  public String getJdbcUrl() {
    return requireNonNull(environment.get("CROSSDOCK_JDBC_URL"));
  }

  public String getBootstrapServers() {
    return requireNonNull(environment.get("KAFKA_BOOTSTRAP_SERVERS"));
  }

  /** Connects as the admin to the first master that is ready. */
  @Override
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  public static String formatRow(ResultSet row) throws SQLException {
    StringJoiner text = new StringJoiner("|");
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      text.add(row.getString(column));
    }
    return text.toString();
  }

  /** Sends SIGKILL to a node, such as worker-1, and waits for its exit. */
  public void killNode(String name) throws InterruptedException {
    LocalCluster.killNode(cluster.getNode(name));
  }

  /** Kills a node and deletes its data directory. */
  public void destroyNode(String name) throws IOException, InterruptedException {
    ClusterNode node = cluster.getNode(name);
    LocalCluster.killNode(node);
    LocalCluster.deleteNodeData(node);
  }

  /** Sends a signal such as STOP, CONT or TERM. */
  public void signalNode(String name, String signal) {
    LocalCluster.signalNode(cluster.getNode(name), signal);
  }

  /** Polls the process, because each {@code cluster status} costs over a second of CPU time. */
  public void waitUntilStopped(String name) throws Exception {
    Optional<ProcessHandle> process = cluster.getNode(name).findProcess();
    waitUntil(
        name + " has exited", () -> process.flatMap(handle -> handle.info().command()).isEmpty());
  }

  public Path getDataDirectory(String nodeName) {
    return cluster.getDirectory().resolve("nodes").resolve(nodeName);
  }

  public void startNodes(String... names) {
    cluster.startNodes(names);
  }

  /** Stops every process and starts it again with its data. */
  public void restartCluster() {
    cluster.stopCluster();
    cluster.startCluster(listBuildOptions());
  }

  /** Runs a client program with the variables of {@code cluster env}. */
  public CommandResult runClient(String input, String... command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return CommandResult.runCommand(builder, input);
  }

  /** Polls {@code condition}, and fails the test if it is still false after two minutes. */
  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    waitUntil(description, DEFAULT_TIMEOUT, condition);
  }

  /** A short {@code timeout} is reliable only in a test that is an {@link ExpectedFailure}. */
  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
      throws Exception {
    Instant deadline = Instant.now().plus(timeout);
    while (!condition.call()) {
      assertThat(Instant.now()).as("timeout waiting until %s", description).isBefore(deadline);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(cleanupHook)) {
      removeCluster();
    }
  }

  private void removeCluster() {
    cluster.stopCluster();
    try {
      cluster.deleteClusterData();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
