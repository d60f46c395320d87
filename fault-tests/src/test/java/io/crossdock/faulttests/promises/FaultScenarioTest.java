package io.crossdock.faulttests.promises;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Ordering;
import com.google.common.io.MoreFiles;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs each {@link FaultScenario} in private Linux namespaces, so that its faults cannot affect
 * anything else. Reports, histories and logs stay in {@code target/fault-scenarios}.
 *
 * <p>The system properties {@code faults.seed} and {@code faults.scenarios} (a regular expression)
 * select the seed and the scenarios.
 */
class FaultScenarioTest {
  private static final String UNSHARE_COMMAND =
      "unshare --user --map-root-user --mount --net --pid --fork --kill-child --mount-proc";
  private static final int PROCESSORS_PER_SCENARIO = 5;
  private static final int TIMEOUT_MINUTES = 20;
  private static final int REPORTED_WARNING_COUNT = 5;

  /** Staged checkpoints are off by default, so their scenario runs only on request. */
  private static final String DEFAULT_SCENARIOS = "(?!STAGED_CHECKPOINTS).*";

  private static final long SEED = Long.getLong("faults.seed", 1);

  @BeforeAll
  static void requireNamespaces() {
    Prerequisites.requireProgram(
        UNSHARE_COMMAND + " ip link add bridge0 type bridge",
        "iproute2 and util-linux, and permit user namespaces");
  }

  @TestFactory
  Stream<DynamicTest> keepsEveryPromise() throws IOException {
    String build = CommandResult.readOutput(List.of(LocalCluster.getLauncher(), "build")).strip();
    String garageExecutable = findGarage();
    ExecutorService executor =
        Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_SCENARIO));
    List<DynamicTest> tests = new ArrayList<>();
    for (FaultScenario scenario : FaultScenario.values()) {
      if (scenario.name().matches(System.getProperty("faults.scenarios", DEFAULT_SCENARIOS))) {
        Future<Path> result = executor.submit(() -> runScenario(scenario, build, garageExecutable));
        tests.add(DynamicTest.dynamicTest(scenario.name(), result::get));
      }
    }
    executor.shutdown();
    return tests.stream();
  }

  /** A local cluster installs Garage if the machine has none. */
  private static String findGarage() throws IOException {
    ProcessBuilder lookup =
        new ProcessBuilder(
            "sh", "-c", "command -v garage || ls ~/.cache/crossdock/garage-*/bin/garage");
    if (CommandResult.runCommand(lookup, "").exitCode() != 0) {
      TestCluster.start("garage", "--blob-store=garage", "--masters=1", "--workers=1").close();
    }
    return CommandResult.readOutput(lookup.command()).lines().toList().getLast();
  }

  /** Asserts that the scenario passes, and returns its output directory. */
  private static Path runScenario(FaultScenario scenario, String build, String garageExecutable)
      throws IOException, InterruptedException {
    Path outputDirectory =
        Path.of("target", "fault-scenarios", scenario + "-" + SEED).toAbsolutePath();
    LocalCluster.deleteDirectory(outputDirectory);
    Path reportFile = Files.createDirectories(outputDirectory).resolve("report.txt");
    List<String> command = new ArrayList<>(List.of(UNSHARE_COMMAND.split(" ", -1)));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-Dcrossdock.launcher=" + LocalCluster.getLauncher(),
            "-cp",
            System.getProperty("java.class.path"),
            FaultScenario.class.getName(),
            scenario.name(),
            Long.toString(SEED),
            outputDirectory.toString(),
            garageExecutable));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(reportFile.toFile())
            .redirectError(outputDirectory.resolve("client.log").toFile());
    builder.environment().put("CROSSDOCK_LIB", build);
    Process process = builder.start();
    try {
      assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && process.exitValue() == 0)
          .withFailMessage(
              "%s with seed %d failed; see %s%n%s%s",
              scenario,
              SEED,
              outputDirectory,
              Files.readString(reportFile),
              readLastWarnings(outputDirectory))
          .isTrue();
    } finally {
      process.destroyForcibly();
    }
    return outputDirectory;
  }

  /** Returns the last warnings of each master and worker, for a run whose files are not kept. */
  private static String readLastWarnings(Path outputDirectory) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path file : Ordering.natural().sortedCopy(MoreFiles.listFiles(outputDirectory))) {
      if (file.getFileName().toString().matches("(master|worker)-\\d+\\.log")) {
        Files.readString(file, ISO_8859_1)
            .lines()
            .filter(line -> line.matches("\\S+ (WARN|ERROR) .*"))
            .toList()
            .reversed()
            .stream()
            .limit(REPORTED_WARNING_COUNT)
            .forEach(line -> text.append(file.getFileName() + ": " + line + "\n"));
      }
    }
    return text.toString();
  }
}
