package io.crossdock.bench.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.cluster.ThreadTimes;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Controls the process of {@code bench/flink}, in which Flink writes views to Iceberg tables. */
final class FlinkPeer implements AutoCloseable {
  private static final Pattern QUERY_PATTERN = Pattern.compile("(?s)(?:-- key: ([^\n]*))?(.*)");

  private final Process process;
  private final Path dataDirectory;
  private final Path logFile;
  private final String bootstrapServers;
  private final Map<String, String> settings =
      new HashMap<>(SqlResources.readProperties("nexmark/flink.properties"));

  /** {@code cpus} is empty if nothing is pinned. */
  FlinkPeer(
      Path buildDirectory,
      Path outputDirectory,
      List<Integer> cpus,
      String bootstrapServers,
      Map<String, String> extraSettings)
      throws IOException {
    if (!Files.isDirectory(buildDirectory.resolve("dependency"))) {
      throw new BenchmarkException(
          "--flink %s has no jars: run ./mvnw -f bench/flink compile, and pass bench/flink/target"
              .formatted(buildDirectory));
    }
    this.bootstrapServers = bootstrapServers;
    dataDirectory = outputDirectory.resolve("flink");
    logFile = outputDirectory.resolve("flink.log");
    settings.put(
        "execution.checkpointing.dir", dataDirectory.resolve("checkpoints").toUri().toString());
    settings.putAll(extraSettings);
    List<String> command =
        new ArrayList<>(
            cpus.isEmpty() ? List.of() : List.of("taskset", "-c", CpuAssignment.formatCpus(cpus)));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms8g",
            "-Xmx8g",
            "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseCompactObjectHeaders",
            ThreadTimes.FIXED_COMPILER_THREADS,
            "-Duser.timezone=UTC",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "-cp",
            "%1$s/classes:%1$s/dependency/*".formatted(buildDirectory),
            "io.crossdock.flink.FlinkRunner"));
    process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
  }

  /**
   * Runs one job to the end of its topics. The time excludes planning and the start of the cluster.
   */
  Measurement measureViews(Map<String, String> queriesByView) throws IOException {
    LocalCluster.deleteDirectory(dataDirectory);
    sendCommand("reset");
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      sendCommand("set", setting.getKey(), setting.getValue());
    }
    Map<String, ?> parameters =
        Map.of(
            "bootstrap_servers",
            bootstrapServers,
            "warehouse",
            dataDirectory.resolve("tables").toUri());
    for (String statement : SqlResources.readStatements("nexmark/flink-setup.sql")) {
      sendCommand("sql", SqlResources.substituteParameters(statement, parameters));
    }
    for (Map.Entry<String, String> view : queriesByView.entrySet()) {
      MatchResult query =
          QUERY_PATTERN.matcher(view.getValue()).results().findFirst().orElseThrow();
      sendCommand("view", view.getKey(), requireNonNullElse(query.group(1), ""), query.group(2));
    }
    sendCommand("start");
    RunClock clock = new RunClock();
    double startCpuSeconds = ThreadTimes.readCpuSecondsWithoutCompiler(process.toHandle());
    sendCommand("await");
    return new Measurement(
        ThreadTimes.readCpuSecondsWithoutCompiler(process.toHandle()) - startCpuSeconds,
        clock.getSeconds());
  }

  /** Reads a table of the latest job. */
  long countRows(String viewName) throws IOException {
    return Long.parseLong(
        sendCommand("count", dataDirectory.resolve("tables/results/" + viewName).toString()));
  }

  private String sendCommand(String... fields) throws IOException {
    process
        .outputWriter(UTF_8)
        .append(String.join("\t", fields).replace('\n', ' '))
        .append('\n')
        .flush();
    String reply = process.inputReader(UTF_8).readLine();
    if (reply == null) {
      throw new BenchmarkException("Flink has failed; see " + logFile);
    }
    return reply;
  }

  @Override
  public void close() throws IOException {
    process.destroy();
    process.onExit().join();
    LocalCluster.deleteDirectory(dataDirectory);
  }
}
