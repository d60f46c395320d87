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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A short run of the main job, with the worker kill and all of its checks. */
@Timeout(900)
class MixedWorkloadTest {
  @Test
  void passesEveryCheckFromTheUnpackedDistribution(@TempDir Path installDirectory)
      throws IOException {
    Path packageScript =
        Path.of(LocalCluster.getLauncher()).resolveSibling("../scripts/package.sh");
    String archive = CommandResult.readOutput(List.of(packageScript.toString())).strip();
    CommandResult.readOutput(List.of("tar", "-xzf", archive, "-C", installDirectory.toString()));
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
}
