package io.crossdock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void createsDataDirectoryForItsOwnerOnly() throws IOException {
    Path dataDirectory = directory.resolve("data");
    assertThat(runMaster("name=m1", "--data-directory=" + dataDirectory))
        .contains("missing-secret");
    assertThat(Files.getPosixFilePermissions(dataDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesAnUnknownSetting() throws IOException {
    assertThat(runMaster("name=m1\nsql_port=1")).contains("unknown setting 'sql_port'");
  }

  @ParameterizedTest
  @CsvSource({
    "max-running-queries, 1",
    "max-running-batch-jobs, 1",
    "max-connections, 1",
    "max-queued-jobs, 0",
    "iceberg-reader-lease-seconds, 0"
  })
  void refusesALimitBelowItsMinimum(String name, int minimum) throws IOException {
    assertThat(runMaster("name=m1\n%s=%d".formatted(name, minimum - 1)))
        .contains("--%s is %d, but must be at least %d".formatted(name, minimum - 1, minimum));
    assertThat(runMaster("name=m1\n%s=%d".formatted(name, minimum))).contains("missing-secret");
  }

  @Test
  void refusesPlaintextBeyondLoopbackByDefault() throws IOException {
    assertThat(runMaster("name=m1\nlisten-host=0.0.0.0")).contains("--allow-plaintext");
    assertThat(runMaster("name=m1\nlisten-host=0.0.0.0\nallow-plaintext=true"))
        .contains("missing-secret");
  }

  @Test
  void keepsASettingThatAFlagRepeats() throws IOException {
    assertThat(runMaster("name=m1\nlisten-host=0.0.0.0\nallow-plaintext=true", "--allow-plaintext"))
        .contains("missing-secret");
    assertThat(
            runMaster(
                "name=m1\ns3-default-credentials=true\ns3-access-key-id-file=key",
                "--s3-default-credentials"))
        .contains("--s3-default-credentials excludes");
  }

  @ParameterizedTest
  @CsvSource({
    "-5d, CertificateExpiredException",
    "+5d, CertificateNotYetValidException",
    "-1d, missing-secret"
  })
  void refusesACertificateOutsideItsValidityPeriod(String startDate, String expectedError)
      throws Exception {
    runKeytool("-genkeypair -keyalg EC -dname CN=authority -keystore authority.p12");
    runKeytool("-exportcert -rfc -keystore authority.p12 -file authority.pem");
    runKeytool(
        "-genkeypair -keyalg EC -dname CN=m1 -keystore keys.p12 -validity 3 -startdate "
            + startDate);
    assertThat(runMasterWithTls("authority.pem")).as("self-signed").contains("missing-secret");

    runKeytool("-certreq -keystore keys.p12 -file node.csr");
    runKeytool(
        "-gencert -rfc -keystore authority.p12 -infile node.csr -outfile node.pem -validity 3 -startdate "
            + startDate);
    Files.writeString(
        directory.resolve("chain.pem"),
        Files.readString(directory.resolve("node.pem"))
            + Files.readString(directory.resolve("authority.pem")));
    runKeytool("-importcert -noprompt -keystore keys.p12 -file chain.pem");
    assertThat(runMasterWithTls("authority.pem")).contains(expectedError);
    assertThat(runMasterWithTls("node.pem")).as("directly trusted").contains("missing-secret");
  }

  private void runKeytool(String arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of((arguments + " -storepass password").split(" ", -1)));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private String runMasterWithTls(String authorityFileName) throws IOException {
    return runMaster(
        "name=m1",
        "--tls-keystore-file=" + directory.resolve("keys.p12"),
        "--tls-ca-file=" + directory.resolve(authorityFileName),
        "--tls-password-file=" + Files.writeString(directory.resolve("password"), "password"));
  }

  /** The secret file is read after the measurement, and before the worker starts. */
  @Test
  void deletesOldSegmentsBeforeMeasuringFreeSpace() throws IOException {
    Path segment =
        Files.createFile(Files.createDirectory(directory.resolve("segments")).resolve("old"));
    StringWriter errorOutput = new StringWriter();
    Main.createCommandLine()
        .setErr(new PrintWriter(errorOutput))
        .execute(
            "worker",
            "--name=w1",
            "--masters=m1=127.0.0.1:1",
            "--data-directory=" + directory,
            "--node-secret-file=" + directory.resolve("missing-secret"));
    assertThat(errorOutput.toString()).contains("missing-secret");
    assertThat(segment).doesNotExist();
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
