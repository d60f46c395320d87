package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metadata.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlanningCancellationTest {
  /** Ordering these joins takes many minutes. */
  private static final String SLOW_QUERY =
      IntStream.range(1, 800)
          .mapToObj("JOIN parcels p%1$d ON p%1$d.id = p0.id"::formatted)
          .collect(Collectors.joining(" ", "SELECT count(*) FROM parcels p0 ", ""));

  @TempDir static Path directory;
  @AutoClose private static InProcessCluster cluster;
  @AutoClose private final Session session = cluster.openSession("master-1");

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    try (Session setup = cluster.openSession("master-1")) {
      runSql(setup, "CREATE TABLE parcels AS SELECT i AS id FROM generate_series(1, 10) g(i)");
    }
  }

  @Test
  void statementTimeoutEndsPlanning() {
    runSql(session, "SET statement_timeout = '2s'");
    CompletableFuture.runAsync(
            () -> assertSqlState(session, SLOW_QUERY, "57014"),
            action -> MasterThreads.startThread("session", action))
        .join();
  }

  /** Each call takes many minutes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "('[' || repeat('[1],', 200000) || '[2]]')::jsonb @> ('[' || repeat('[2],', 200000) || '[2]]')::jsonb",
        "repeat('a', 4000000) LIKE '%' || repeat('a_', 200000) || 'b%'",
        "strpos(repeat('a', 12000000), repeat('a', 4000000) || 'ba')",
        "ltrim(repeat('a', 4000000), repeat('b', 4000000) || 'a')",
        "string_to_array(repeat('a', 4000000), repeat('a', 1000000) || 'ba')",
        "regexp_replace(repeat('a', 1000000), 'a*b|a', 'c', 'g')"
      })
  void statementTimeoutEndsConstantCall(String call) {
    runSql(session, "SET statement_timeout = '500ms'");
    assertSqlState(session, "SELECT " + call, "57014");
  }

  @Test
  void exponentialRowTypeIsRefused() {
    assertSqlState(
        session,
        IntStream.range(0, 40)
            .mapToObj(i -> "s%d AS (SELECT row(r, r) AS r FROM s%d)".formatted(i + 1, i))
            .collect(
                Collectors.joining(
                    ", ", "WITH s0 AS (SELECT id AS r FROM parcels), ", " SELECT r FROM s40")),
        "54001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(id)", "(SELECT sum(id) FROM parcels)"})
  void exponentialRepetitionOfABoundArgumentIsRefused(String argument) {
    runSql(
        session,
        "CREATE OR REPLACE FUNCTION add_fee(x bigint) RETURNS bigint RETURN CASE WHEN x < 100 THEN x + 1 ELSE x END");
    IntFunction<String> buildQuery =
        depth ->
            "SELECT %s%s%s FROM parcels LIMIT 1"
                .formatted("add_fee(".repeat(depth), argument, ")".repeat(depth));
    assertThat(runSql(session, buildQuery.apply(7))).containsExactly("62");
    assertSqlState(session, buildQuery.apply(22), "54001");
  }

  @Test
  void cancelledRunStopsPlanningAndLeavesNoPlan() throws IOException {
    runSql(session, "CREATE JOB slow_plan AS INSERT INTO parcels " + SLOW_QUERY);
    waitUntil(PlanningCancellationTest::hasJobThread);
    // An epoch leaves this file if it ends before it has logged the location.
    String jobId = runSql(session, "SELECT job_id FROM system.job_runs").getFirst();
    Path planFile =
        Files.createDirectories(directory.resolve("warehouse/_plans/" + jobId + ".r1"))
            .resolve("epoch-1");
    Files.writeString(planFile, "plan");
    runSql(session, "CANCEL JOB slow_plan");
    waitUntil(() -> !Files.exists(planFile));
    waitUntil(() -> !hasJobThread());
  }

  private static boolean hasJobThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("job-slow_plan"));
  }

  @Test
  void cancelsARecursiveQueryByTheIdOfAnEarlierIteration(@TempDir Path clusterDirectory)
      throws Exception {
    try (InProcessCluster recursionCluster = new InProcessCluster(clusterDirectory, 1, 1);
        Session admin = recursionCluster.openSession("master-1");
        Session client = recursionCluster.openSession("master-1")) {
      CompletableFuture<Void> query =
          CompletableFuture.runAsync(
              () ->
                  InProcessCluster.assertSqlState(
                      client,
                      "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + i FROM r, generate_series(1, 2000000) t(i) WHERE md5((n + i)::text) = md5((n + 1)::text)) SELECT max(n) FROM r",
                      "57014"),
              Thread::startVirtualThread);
      String jobQuery = "SELECT job_id FROM system.jobs WHERE finished_task_count > 0";
      Polling.waitUntil(() -> !InProcessCluster.runSql(admin, jobQuery).isEmpty());
      List<String> earlierIds = InProcessCluster.runSql(admin, jobQuery);
      String iterationQuery = "SELECT job_id FROM system.finished_stages";
      int iterationCount = InProcessCluster.runSql(admin, iterationQuery).size();
      Polling.waitUntil(
          () -> InProcessCluster.runSql(admin, iterationQuery).size() > iterationCount);
      assertThat(InProcessCluster.runSql(admin, jobQuery)).isEqualTo(earlierIds);
      InProcessCluster.runSql(admin, "CANCEL JOB \"%s\"".formatted(earlierIds.getFirst()));
      query.get();
      assertThat(InProcessCluster.runSql(admin, "SELECT state, error FROM system.jobs"))
          .containsExactly("cancelled|canceling statement due to CANCEL JOB by admin");
    }
  }
}
