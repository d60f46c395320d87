package io.crossdock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The failures of {@code cluster start} that precede the first process. */
class ClusterStartTest {
  @TempDir Path directory;

  @Test
  void keepsTheStoredOptionsAfterAFailedStart() throws IOException {
    startWithoutBuild(directory, "--worker-cores=1");
    Path specFile = directory.resolve("cluster.json");
    String storedSpec = Files.readString(specFile);
    startWithoutBuild(directory, "--jvm-option=-XX:Invalid");
    assertThat(specFile).hasContent(storedSpec);
  }

  @Test
  void keepsTheAddedWorkersAfterAFailedStart() throws IOException {
    startWithoutBuild(directory, "--workers=1");
    startWithoutBuild(directory, "--workers=4");
    assertThat(Files.readString(directory.resolve("cluster.json")))
        .containsPattern("(?i)\"worker_?count\" *: *4");
  }

  @Test
  void discardsTheNodeOptionsOfAFailedStartThatAddsWorkers() throws IOException {
    startWithoutBuild(directory, "--workers=1");
    startWithoutBuild(directory, "--workers=4", "--jvm-option=-XX:Invalid");
    assertThat(Files.readString(directory.resolve("cluster.json")))
        .containsPattern("(?i)\"worker_?count\" *: *4")
        .doesNotContain("-XX:Invalid");
  }

  @Test
  void refusesADirectoryThatCannotBeInAClassPath() {
    assertThat(startWithoutBuild(directory.resolve("12:00"), "--workers=1"))
        .contains("must not contain ':'");
  }

  /** Returns the error output. */
  private String startWithoutBuild(Path clusterDirectory, String... options) {
    StringWriter errorOutput = new StringWriter();
    assertThat(
            Main.createCommandLine()
                .setErr(new PrintWriter(errorOutput))
                .execute(
                    Stream.concat(
                            Stream.of(
                                "cluster",
                                "start",
                                "--directory=" + clusterDirectory,
                                "--base-port=11000",
                                "--build=" + directory.resolve("missing-build")),
                            Stream.of(options))
                        .toArray(String[]::new)))
        .isNotZero();
    return errorOutput.toString();
  }
}
