package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ResourceGroupTest {
  private static final String ENDLESS_QUERY =
      "SELECT max(md5(i::text)) FROM generate_series(1, 100000000000) t(i)";
  private static final String SHORT_QUERY =
      "SELECT count(md5(i::text)) FROM generate_series(1, 200000) t(i)";

  @Test
  void limitsTheMembersOfARoleAndNoOthers(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session admin = cluster.openSession("master-1")) {
      runSql(
          admin,
          "CREATE ROLE team; CREATE USER ana PASSWORD 'x' IN ROLE team; CREATE USER bo PASSWORD 'x' IN ROLE team;"
              + "CREATE RESOURCE GROUP finance WITH (cpu_weight = 2, max_running_queries = 1); ALTER ROLE team RESOURCE GROUP finance");
      assertThat(runSql(admin, "TABLE system.resource_groups"))
          .containsExactly("default|1|0|0|admin", "finance|2|1|0|ana, bo, team");
      assertSqlState(admin, "DROP RESOURCE GROUP finance", "2BP01");
      assertSqlState(admin, "DROP RESOURCE GROUP default", "2BP01");
      assertSqlState(admin, "CREATE RESOURCE GROUP finance", "42710");
      assertSqlState(admin, "ALTER ROLE ana RESOURCE GROUP missing", "42704");
      for (String option :
          List.of("cpu_weight = 0", "max_statement_timeout = 'soon'", "memory = 1")) {
        assertSqlState(admin, "ALTER RESOURCE GROUP finance SET (%s)".formatted(option), "22023");
      }

      try (Session ana = cluster.openSession("master-1", "ana");
          Session bo = cluster.openSession("master-1", "bo")) {
        assertSqlState(ana, "ALTER ROLE ana RESOURCE GROUP default", "42501");
        CompletableFuture<Void> endless =
            CompletableFuture.runAsync(
                () -> assertSqlState(ana, ENDLESS_QUERY, "57014"), Thread::startVirtualThread);
        waitUntil(() ->
            runSql(admin, "SELECT user_name, state FROM system.jobs").contains("ana|running"));
        runSql(bo, "SET workload_class = 'batch'");
        CompletableFuture<List<String>> queued =
            CompletableFuture.supplyAsync(
                () -> runSql(bo, SHORT_QUERY), Thread::startVirtualThread);
        waitUntil(() ->
            runSql(admin, "SELECT queue_reason FROM system.jobs")
                .contains("resource group finance runs its max_running_queries"));
        assertThat(runSql(admin, SHORT_QUERY)).containsExactly("200000");
        ana.cancel();
        endless.get();
        assertThat(queued.get()).containsExactly("200000");

        runSql(admin, "GRANT CREATE ON SCHEMA public TO team");
        runSql(ana, "CREATE JOB first AS " + ENDLESS_QUERY);
        waitUntil(() -> !runSql(admin, "TABLE system.tasks").isEmpty());
        runSql(bo, "CREATE JOB second AS " + SHORT_QUERY);
        waitUntil(() ->
            runSql(admin, "SELECT name, queue_reason FROM system.jobs")
                .contains("second|resource group finance runs its max_running_queries"));
        runSql(admin, "CANCEL JOB first; WAIT FOR JOB second; DROP JOB first, second");

        runSql(admin, "ALTER RESOURCE GROUP finance SET (max_statement_timeout = '3s')");
        runSql(ana, "SET statement_timeout = 0");
        assertSqlState(ana, ENDLESS_QUERY, "57014");
        runSql(admin, "GRANT CREATE ON SCHEMA public TO ana");
        runSql(ana, "CREATE JOB endless AS " + ENDLESS_QUERY);
        assertSqlState(admin, "WAIT FOR JOB endless", "57014");
      }
      runSql(
          admin,
          "DROP ROLE team; DROP RESOURCE GROUP finance; DROP RESOURCE GROUP IF EXISTS finance");
    }
  }
}
