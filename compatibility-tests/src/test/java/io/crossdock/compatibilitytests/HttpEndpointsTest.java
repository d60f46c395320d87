package io.crossdock.compatibilitytests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Health, metrics, the API and the web UI of a real master. The tests with faults run last. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpEndpointsTest {
  private static TestCluster cluster;
  private static String baseUrl;
  private static String adminCredentials;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start("http", "--masters=3", "--workers=1", "--brokers=1");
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
  void jobPageDescribesAllRunsOfScheduledJob() throws Exception {
    int previousFailureCount = readJobPage("").get("recent_failure_count").asInt();
    cluster.executeSql(
        "CREATE TABLE divisors AS SELECT 0 AS divisor",
        "CREATE JOB quotients SCHEDULE '0 0 29 2 *' AS SELECT sum(1 / divisor) FROM divisors");
    try {
      for (int i = 0; i < 2; i++) {
        assertThatThrownBy(
                () -> cluster.executeSql("EXECUTE JOB quotients", "WAIT FOR JOB quotients"))
            .hasMessageContaining("division by zero");
      }
      cluster.executeSql(
          "UPDATE divisors SET divisor = 1", "EXECUTE JOB quotients", "WAIT FOR JOB quotients");
      JsonNode page = readJobPage("state=queued&search=quotients");
      assertThat(page.get("jobs").findValuesAsText("state")).containsExactly("succeeded");
      assertThat(page.get("recent_failure_count").asInt()).isEqualTo(previousFailureCount + 2);
      assertThat(page.get("run_numbers").get(page.at("/jobs/0/job_id").asText()).asInt())
          .isEqualTo(3);
    } finally {
      cluster.executeSql("DROP JOB quotients");
    }
  }

  private static JsonNode readJobPage(String parameters) throws IOException, InterruptedException {
    return new ObjectMapper()
        .readTree(
            sendRequest(createRequest("/api/job_page?" + parameters, adminCredentials)).body());
  }

  @Test
  void refusesToCancelAJobThatIsNotDue() throws Exception {
    cluster.executeSql("CREATE JOB leap_day SCHEDULE '0 0 29 2 *' AS SELECT 1");
    HttpResponse<String> response =
        sendRequest(
            createRequest("/api/cancel", adminCredentials)
                .header("X-Requested-With", "test")
                .POST(HttpRequest.BodyPublishers.ofString("leap_day")));
    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body()).contains("no queued or running run");
  }

  @ParameterizedTest
  @ValueSource(strings = {"client_min_messages = warning", "default_transaction_read_only = on"})
  void cancelStatusIgnoresRoleSettings(String setting) throws Exception {
    cluster.executeSql(
        "CREATE USER configured SUPERUSER PASSWORD 'secret'",
        "ALTER ROLE configured SET " + setting,
        "CREATE JOB idle SCHEDULE '0 0 29 2 *' AS SELECT 1");
    HttpResponse<String> response =
        sendRequest(
            createRequest("/api/cancel", "configured:secret")
                .header("X-Requested-With", "test")
                .POST(HttpRequest.BodyPublishers.ofString("idle")));
    cluster.executeSql("DROP JOB idle", "DROP ROLE configured");
    assertThat(response.statusCode()).isEqualTo(409);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "x", "99999999999"})
  void refusesAnInvalidPage(String page) throws Exception {
    assertThat(
            sendRequest(createRequest("/api/job_page?page=" + page, adminCredentials)).statusCode())
        .isEqualTo(400);
  }

  @Test
  void hidesTheStagesOfOtherRolesAndOfViewInputs() throws Exception {
    cluster.executeSql(
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
        "CREATE TABLE salaries AS SELECT x FROM generate_series(1, 9) g(x)",
        "CREATE TABLE depots AS SELECT x AS x, 'private text' AS y FROM salaries",
        "CREATE VIEW low_salaries AS SELECT x FROM salaries WHERE x < 3",
        "GRANT SELECT ON depots, low_salaries TO analyst",
        "SELECT sum(x) FROM depots");
    CommandResult result =
        cluster.runClient(
            "SELECT sum(x) FROM depots; SELECT sum(x) FROM low_salaries; SELECT user_name, table_names FROM system.finished_stages WHERE table_names <> '';",
            "env",
            "PGUSER=analyst",
            "PGPASSWORD=secret",
            "psql",
            "-AtX");
    assertThat(result.output().lines())
        .as(result.errorOutput())
        .containsExactly("45", "3", "analyst|public.depots");
    String searchPath = "/api/job_page?search=PRIVATE+text";
    assertThat(sendRequest(createRequest(searchPath, adminCredentials)).body())
        .contains("private text");
    assertThat(sendRequest(createRequest(searchPath, "analyst:secret")).body())
        .contains("\"jobs\":[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "check_finished_jobs",
        "check_statement_rows",
        "check_recursive_queries",
        "check_scheduled_script",
        "check_view_of_table",
        "check_projections",
        "check_many_workers",
        "check_running_job",
        "check_other_role",
        "check_time_breakdown"
      })
  void showsJobsInABrowser(String functionName) {
    runBrowserCheck(functionName);
  }

  @Test
  void showsTheBacklogsOfPausedViewsAndKafkaSinksInABrowser() throws Exception {
    StreamFixture fixture = new StreamFixture(cluster);
    fixture.createSource("arrivals", 1, "v INTEGER");
    fixture.createTopic("departures", 1);
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW arrival_count AS SELECT count(*) FROM arrivals",
        "PAUSE JOB arrival_count",
        "CREATE SINK departures WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'departures') AS SELECT v FROM arrivals"
            .formatted(cluster.getBootstrapServers()));
    try {
      fixture.getAdmin().deleteTopics(List.of("departures")).all().get();
      fixture.sendValues("arrivals", 1, 2, 3);
      runBrowserCheck("check_backlogs");
    } finally {
      fixture.createTopic("departures", 1);
      cluster.executeSql("DROP SOURCE arrivals CASCADE");
      fixture.closeClients();
    }
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void showsFaultsInABrowser() {
    CommandResult result =
        cluster.runClient(
            "{\"hub_id\": 1}\n{\"hub_id\": \"x\"}\nnot JSON\n",
            LocalCluster.getLauncher(),
            "cluster",
            "send-events",
            "scans",
            "--directory=" + cluster.getCommands().getDirectory());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    runBrowserCheck("check_faults", "master-1", "worker-1", "broker-1");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void listsAnInterruptedQueryAndALostWorkerAfterAMasterRestart() throws Exception {
    Future<?> query =
        Tasks.startTask(
            "query",
            () ->
                cluster.queryRows(
                    "SELECT sum(x % 7) AS interrupted_sum FROM generate_series(1, 1000000000000) g(x)"));
    TestCluster.waitUntil(
        "master-1 has reported the query several times",
        () ->
            !cluster
                .queryRows(
                    "SELECT 1 FROM system.jobs WHERE kind = 'query' AND state = 'running' AND elapsed_ms > 6000")
                .isEmpty());
    cluster.killNode("master-1");
    assertThatThrownBy(query::get).hasMessageContaining("I/O error");
    cluster.killNode("worker-1");
    cluster.startNodes("master-1");
    TestCluster.waitUntil(
        "master-1 lists worker-1 as lost",
        () ->
            sendRequest(createRequest("/api/nodes", adminCredentials))
                .body()
                .contains("\"name\":\"worker-1\",\"role\":\"worker\",\"state\":\"lost\""));
    cluster.startNodes("worker-1");
    runBrowserCheck("check_interrupted_query");
  }

  /** Calls a function of the browser client with the process ids of {@code nodeNames}. */
  private static void runBrowserCheck(String functionName, String... nodeNames) {
    Prerequisites.requireProgram("chromedriver --version", "chromium-driver");
    Prerequisites.requireProgram(
        "/usr/bin/python3 -c 'import selenium, psycopg'", "python3-selenium and python3-psycopg");
    List<String> command = new ArrayList<>(List.of("/usr/bin/python3", "-", functionName));
    for (String nodeName : nodeNames) {
      command.add(String.valueOf(cluster.getCommands().getNode(nodeName).pid()));
    }
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/browser_client.py"), command.toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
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
