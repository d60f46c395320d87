package io.crossdock.faulttests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.Tasks;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Health, metrics, the API and the web UI of a real master. */
@Timeout(300)
class HttpEndpointsTest {
  private static TestCluster cluster;
  private static String baseUrl;
  private static String adminCredentials;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start("http", "--masters=1", "--workers=1");
    baseUrl = cluster.getEnvironment().get("CROSSDOCK_HTTP_URL");
    adminCredentials = "admin:" + cluster.getEnvironment().get("PGPASSWORD");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void requiresALoginForEverythingButHealth() throws Exception {
    assertThat(sendRequest(createRequest("/health", "")).body())
        .contains("\"status\":\"ready\"", "\"worker_count\":1");
    for (String path : List.of("/", "/app.js", "/metrics", "/api/jobs", "/missing")) {
      for (String credentials :
          List.of("", "admin", "admin:", adminCredentials + "x", "nobody:x")) {
        assertThat(sendRequest(createRequest(path, credentials)).statusCode())
            .as(path)
            .isEqualTo(401);
      }
      assertThat(sendRequest(createRequest(path, adminCredentials)).statusCode())
          .isEqualTo(path.equals("/missing") ? 404 : 200);
    }
  }

  @Test
  void exportsPrometheusMetrics() throws Exception {
    String metrics = sendRequest(createRequest("/metrics", adminCredentials)).body();
    assertThat(metrics.lines())
        .contains(
            "crossdock_node_up{name=\"worker-1\",role=\"worker\"} 1",
            "# TYPE crossdock_worker_cpu_seconds_total counter",
            "crossdock_worker_class_memory_bytes{name=\"worker-1\",class=\"stream\"} 0",
            "crossdock_worker_class_disk_bytes{name=\"worker-1\",class=\"checkpoint\"} 0")
        .allMatch(line -> line.matches("# (HELP|TYPE) \\w+ .+|\\w+\\{\\w+=\".*\"} [0-9.E-]+"));
  }

  @Test
  void cancelsAJob() throws Exception {
    Future<?> query =
        Tasks.startTask(
            "query",
            () ->
                cluster.queryRows("SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x)"));
    String runningJobs = "SELECT job_id FROM system.jobs WHERE state = 'running'";
    TestCluster.waitUntil("the query runs", () -> !cluster.queryRows(runningJobs).isEmpty());
    HttpRequest.Builder request =
        createRequest("/api/cancel", adminCredentials)
            .POST(HttpRequest.BodyPublishers.ofString(cluster.queryRows(runningJobs).getFirst()));
    assertThat(sendRequest(request).statusCode()).isEqualTo(403);
    assertThat(sendRequest(request.header("X-Requested-With", "test")).statusCode()).isEqualTo(200);
    assertThatThrownBy(query::get).hasMessageContaining("canceling statement");
    assertThat(
            sendRequest(request.POST(HttpRequest.BodyPublishers.ofString("a\"; SELECT \"b")))
                .statusCode())
        .isEqualTo(404);
  }

  @Test
  void rendersStatementsAsTextInABrowser(@TempDir Path profileDirectory) throws SQLException {
    Prerequisites.requireProgram("chromium --version", "chromium");
    cluster.queryRows("SELECT '<img src=x>', count(*) FROM generate_series(1, 3) g(x)");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--user-data-dir=" + profileDirectory,
                "--virtual-time-budget=3000",
                "--dump-dom",
                baseUrl.replace("//", "//" + adminCredentials + "@")));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    String page = cluster.runClient("", command.toArray(String[]::new)).output();
    assertThat(page)
        .contains("master-1 (leader)", "worker-1", "&lt;img src=x&gt;")
        .doesNotContain("<img");
  }

  private static HttpRequest.Builder createRequest(String path, String credentials) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path));
    return credentials.isEmpty()
        ? request
        : request.header(
            "Authorization",
            "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
