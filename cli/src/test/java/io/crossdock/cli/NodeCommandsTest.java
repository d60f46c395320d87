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

/** The errors of {@code master} and {@code worker} that precede any listening. */
class NodeCommandsTest {
  @TempDir Path directory;

  @Test
  void prefersAFlagToTheConfigurationFile() throws IOException {
    assertThat(runMaster("name=from-file")).contains("no entry for --name from-file");
    assertThat(runMaster("name=from-file", "--name=from-flag"))
        .contains("no entry for --name from-flag");
  }

  @Test
  void refusesAnUnknownSetting() throws IOException {
    assertThat(runMaster("name=m1\nsql_port=1")).contains("unknown setting 'sql_port'");
  }

  @Test
  void refusesPlaintextBeyondLoopbackByDefault() throws IOException {
    assertThat(runMaster("name=m1\nlisten-host=0.0.0.0")).contains("--allow-plaintext");
    assertThat(runMaster("name=m1\nlisten-host=0.0.0.0\nallow-plaintext=true"))
        .contains("missing-secret");
  }

  /** Returns the error output. The secret file is missing, so the master never starts. */
  private String runMaster(String settings, String... flags) throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve("master.properties"),
            "masters=m1=127.0.0.1:1\ndata-directory=%1$s\nwarehouse=%1$s\nnode-secret-file=%2$s\nadmin-password-file=%2$s\n%3$s"
                .formatted(directory, directory.resolve("missing-secret"), settings));
    StringWriter errorOutput = new StringWriter();
    String[] arguments =
        Stream.concat(Stream.of("master", "--config=" + configFile), Stream.of(flags))
            .toArray(String[]::new);
    assertThat(Main.createCommandLine().setErr(new PrintWriter(errorOutput)).execute(arguments))
        .isNotZero();
    return errorOutput.toString();
  }
}
