package io.crossdock.bench.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crossdock.bench.runtime.BenchmarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A cluster on this machine, managed with {@code bin/crossdock cluster}. Thread-safe. */
public final class LocalCluster {
  private static final Pattern EXPORT_PATTERN = Pattern.compile("(?m)^export (\\w+)='?(.*?)'?$");
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

  private final Path directory;
  private final List<String> launchCommand;

  public LocalCluster(Path directory) {
    this(directory, null);
  }

  /** Runs the code of {@code checkoutDirectory}, or this program's own if that is null. */
  LocalCluster(Path directory, @Nullable Path checkoutDirectory) {
    this.directory = directory.toAbsolutePath();
    // The launcher has exported CROSSDOCK_LIB, which would select this checkout's build.
    launchCommand =
        checkoutDirectory == null
            ? List.of(getLauncher())
            : List.of(
                "env",
                "-u",
                "CROSSDOCK_LIB",
                checkoutDirectory.resolve("bin/crossdock").toString());
  }

  /** Returns the path of {@code bin/crossdock}, which that script passes as a system property. */
  public static String getLauncher() {
    return requireNonNull(
        System.getProperty("crossdock.launcher"),
        "the system property crossdock.launcher is not set");
  }

  public Path getDirectory() {
    return directory;
  }

  /**
   * Runs {@code cluster start} with {@code options}; an existing cluster restarts with its data.
   */
  public void startCluster(List<String> options) {
    runSubcommand("start", options);
  }

  public void stopCluster() {
    runSubcommand("stop", List.of());
  }

  /** Starts stopped nodes together and returns when they are ready. */
  public void startNodes(String... names) {
    runSubcommand("start-node", List.of(names));
  }

  /** Returns the variables of {@code cluster env}. */
  public Map<String, String> readEnvironment() {
    return EXPORT_PATTERN
        .matcher(runSubcommand("env", List.of()))
        .results()
        .collect(Collectors.toMap(match -> match.group(1), match -> match.group(2)));
  }

  public List<ClusterNode> listNodes() {
    return List.of(JSON.readValue(runSubcommand("status", List.of("--json")), ClusterNode[].class));
  }

  public List<ClusterNode> listNodes(String role) {
    return listNodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  public ClusterNode getNode(String name) {
    return listNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + name));
  }

  /** Sends SIGKILL and waits until the process has no more threads that could write. */
  public static void killNode(ClusterNode node) throws InterruptedException {
    ProcessHandle process =
        node.findProcess()
            .orElseThrow(() -> new BenchmarkException(node.name() + " is not running"));
    process.destroyForcibly();
    // Unlike isAlive, the command is also absent for a zombie that no parent collects.
    while (process.info().command().isPresent()) {
      Thread.sleep(EXIT_POLL_INTERVAL);
    }
  }

  /** Sends {@code signal}, such as STOP, CONT or TERM, to a running node. */
  public static void signalNode(ClusterNode node, String signal) {
    CommandResult.readOutput(
        List.of("sh", "-c", "kill -s \"$0\" \"$1\"", signal, String.valueOf(node.pid())));
  }

  /** Deletes the data directory of a node whose process has ended. */
  public static void deleteNodeData(ClusterNode node) throws IOException {
    deleteDirectory(Path.of(node.dataDirectory()));
  }

  /** Deletes the data and the secrets of a stopped cluster, and keeps only its logs. */
  public void deleteClusterData() throws IOException {
    for (Path path : MoreFiles.listFiles(directory)) {
      if (!path.endsWith("logs")) {
        deleteDirectory(path);
      }
    }
  }

  public static void deleteDirectory(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private String runSubcommand(String subcommand, List<String> arguments) {
    List<String> command = new ArrayList<>(launchCommand);
    command.addAll(List.of("cluster", subcommand, "--directory", directory.toString()));
    command.addAll(arguments);
    return CommandResult.readOutput(command);
  }
}
