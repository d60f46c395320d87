package io.crossdock.faulttests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.TestPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A master and a worker with TLS, started by the {@code master} and {@code worker} commands. */
@Timeout(300)
class ForegroundNodesTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killNodes() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void servesClientsOnlyOverTls() throws Exception {
    Files.writeString(directory.resolve("secret"), SECRET + "\n");
    runKeytool(
        "-genkeypair",
        "-keyalg",
        "EC",
        "-dname",
        "CN=localhost",
        "-ext",
        "san=dns:localhost,ip:127.0.0.1");
    runKeytool("-exportcert", "-rfc", "-file", directory.resolve("certificate.pem").toString());
    int basePort = TestPorts.takeBasePort();
    String masters = "m1=127.0.0.1:" + basePort;
    startNode(
        masters,
        "master",
        "--name=m1",
        "--data-directory=m1",
        "--sql-port=" + (basePort + 1),
        "--http-port=" + (basePort + 2),
        "--warehouse=tables",
        "--admin-password-file=secret",
        "--startup-mode=create_cluster");
    Process worker =
        startNode(
            masters,
            "worker",
            "--name=w1",
            "--data-directory=w1",
            "--cores=1",
            "--port=" + (basePort + 3));
    try (HttpClient client =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(createTrustContext())
            .build()) {
      TestCluster.waitUntil(
          "the worker has registered", () -> isWorkerRegistered(client, basePort + 2));
    }

    String url =
        "jdbc:postgresql://localhost:%d/crossdock?user=admin&password=%s&sslmode="
            .formatted(basePort + 1, SECRET);
    assertThatThrownBy(() -> DriverManager.getConnection(url + "disable").close())
        .hasMessageContaining("requires TLS");
    try (SqlClient client =
        new SqlClient(() ->
            DriverManager.getConnection(
                url + "verify-full&sslrootcert=" + directory.resolve("certificate.pem")))) {
      // This runs long enough for the server to probe the socket, and ends with a cancel request.
      assertThatThrownBy(() ->
              client.executeSql("SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x)", 3))
          .hasMessageContaining("canceling statement");
      client.executeSql("CREATE TABLE numbers AS SELECT x FROM generate_series(1, 50000) g(x)");
      assertThat(client.executeSql("SELECT * FROM numbers").rows()).hasSize(50_000);
    }
    assertThat(directory.resolve("tables")).isNotEmptyDirectory();
    CommandResult verified =
        runShell(basePort + 1, "verify-full", directory.resolve("certificate.pem"));
    assertThat(verified.exitCode()).as(verified.errorOutput()).isZero();
    assertThat(
            runShell(basePort + 1, "verify-full", directory.resolve("missing.pem")).errorOutput())
        .contains("missing.pem");

    worker.destroy();
    worker.waitFor();
    assertThat(directory.resolve("worker.log")).content().contains("draining");

    Files.delete(directory.resolve("keys.p12"));
    runKeytool(
        "-genkeypair", "-keyalg", "EC", "-dname", "CN=untrusted", "-ext", "san=ip:127.0.0.1");
    runKeytool("-exportcert", "-rfc", "-file", directory.resolve("other.pem").toString());
    assertThat(runShell(basePort + 1, "require", directory.resolve("other.pem")).errorOutput())
        .contains("PKIX");
    startNode(
        masters,
        "worker",
        "--name=w2",
        "--data-directory=w2",
        "--cores=1",
        "--port=" + (basePort + 4));
    Path masterLog = directory.resolve("master.log");
    TestCluster.waitUntil(
        "the untrusted worker has connected",
        () -> Files.readString(masterLog).contains("Worker w2"));
    assertThat(masterLog)
        .content()
        .contains("Worker w2 is refused")
        .doesNotContain("Worker w2 joined");
    assertClosesWithoutCancellationAlert(basePort + 1);
  }

  /** Python's asyncio, and thus asyncpg, reports the alert user_canceled as an error. */
  private static void assertClosesWithoutCancellationAlert(int port) {
    Prerequisites.requireProgram("openssl version", "openssl");
    ProcessBuilder client =
        new ProcessBuilder(
            "openssl",
            "s_client",
            "-starttls",
            "postgres",
            "-msg",
            "-quiet",
            "-connect",
            "127.0.0.1:" + port);
    assertThat(CommandResult.runCommand(client, "invalid startup message").output())
        .contains("close_notify")
        .doesNotContain("user_canceled");
  }

  private static CommandResult runShell(int port, String sslMode, Path rootCertificateFile) {
    ProcessBuilder builder = new ProcessBuilder(LocalCluster.getLauncher(), "sql");
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "localhost",
                "PGPORT",
                Integer.toString(port),
                "PGDATABASE",
                "crossdock",
                "PGUSER",
                "admin",
                "PGPASSWORD",
                SECRET,
                "PGSSLMODE",
                sslMode,
                "PGSSLROOTCERT",
                rootCertificateFile.toString()));
    return CommandResult.runCommand(builder, "SELECT 1");
  }

  /** The two nodes have different working directories, and share settings through variables. */
  private Process startNode(String masters, String role, String... options) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(LocalCluster.getLauncher(), role), Stream.of(options))
                .toList());
    builder.directory(
        (role.equals("master") ? directory : Files.createDirectories(directory.resolve(role)))
            .toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "CROSSDOCK_MASTERS",
                masters,
                "CROSSDOCK_NODE_SECRET_FILE",
                directory.resolve("secret").toString(),
                "CROSSDOCK_TLS_KEYSTORE_FILE",
                directory.resolve("keys.p12").toString(),
                "CROSSDOCK_TLS_PASSWORD_FILE",
                directory.resolve("secret").toString(),
                "CROSSDOCK_TLS_CA_FILE",
                directory.resolve("certificate.pem").toString(),
                "CROSSDOCK_JAVA_OPTS",
                "-Xmx512m"));
    processes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(role + ".log").toFile())
            .start());
    return processes.getLast();
  }

  private void runKeytool(String... arguments) {
    Stream<String> commonArguments =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            "-keystore",
            directory.resolve("keys.p12").toString(),
            "-storepass",
            SECRET);
    CommandResult.readOutput(Stream.concat(commonArguments, Stream.of(arguments)).toList());
  }

  private SSLContext createTrustContext() throws Exception {
    TrustManagerFactory trustManagers =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(
        KeyStore.getInstance(directory.resolve("keys.p12").toFile(), SECRET.toCharArray()));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context;
  }

  private boolean isWorkerRegistered(HttpClient client, int httpPort) throws InterruptedException {
    assertThat(processes).allMatch(Process::isAlive);
    try {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("https://localhost:" + httpPort + "/health")).build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 && response.body().contains("\"worker_count\":1");
    } catch (IOException exception) {
      return false;
    }
  }
}
