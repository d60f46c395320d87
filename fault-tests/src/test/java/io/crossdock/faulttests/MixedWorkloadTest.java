package io.crossdock.faulttests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A short run of the main job, with the worker kill and all of its checks. */
@Timeout(900)
class MixedWorkloadTest {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");

  @Test
  void passesEveryCheckFromTheUnpackedDistribution(@TempDir Path installDirectory)
      throws IOException {
    Path packageScript =
        Path.of(LocalCluster.getLauncher()).resolveSibling("../scripts/package.sh");
    String archive = CommandResult.readOutput(List.of(packageScript.toString())).strip();
    CommandResult.readOutput(List.of("tar", "-xzf", archive, "-C", installDirectory.toString()));
    assertThat(listLinkedFiles(installDirectory))
        .isNotEmpty()
        .allSatisfy(file -> assertThat(file).exists());
    Path outputDirectory =
        Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "demo-");
    List<String> command =
        new ArrayList<>(
            List.of(
                installDirectory.resolve("crossdock/bin/crossdock").toString(),
                "demo",
                "--json",
                "--seed=7",
                "--scale=0.01",
                "--warmup-seconds=5",
                "--measured-seconds=20",
                "--jit-rounds=0",
                "--idle-queries=3",
                "--data-directory=target/data",
                "--output-directory=" + outputDirectory));
    command.add("--base-port=" + TestPorts.takeBasePort());
    CommandResult result = CommandResult.runCommand(new ProcessBuilder(command), "");

    assertThat(result.exitCode()).as("%s%n%s", result.errorOutput(), result.output()).isZero();
    JsonNode streams = new JsonMapper().readTree(result.output()).path("results").path("streams");
    assertThat(streams.path("event_count").asLong()).isEqualTo(50_000);
    assertThat(streams.path("checked_state_count").asLong()).isPositive();
    assertThat(streams.path("resume_seconds").asDouble()).isPositive();
  }

  private static List<Path> listLinkedFiles(Path directory) throws IOException {
    List<Path> linkedFiles = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        if (!directory.relativize(page).startsWith("crossdock/journal")) {
          RELATIVE_LINK
              .matcher(Files.readString(page))
              .results()
              .forEach(link -> linkedFiles.add(page.resolveSibling(link.group(1))));
        }
      }
    }
    return linkedFiles;
  }
}
