package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.session.Session;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.Keyspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade cannot compare a stored plan with a query that no longer plans. */
@Timeout(300)
class InvalidStoredQueryTest {
  private static final String FAILED_VIEWS =
      "SELECT name FROM system.streams WHERE state = 'failed' AND error LIKE '%cannot be checked%'";

  @Test
  void stopsSuchAViewOnceAndOnlyBeforeTheFinalization(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
      runScript(
          cluster,
          """
          CREATE TABLE hubs (hub_id int, city text); CREATE TABLE scans (hub_id int, note text);
          CREATE FUNCTION twice(x int) RETURNS int RETURN x * 2;
          CREATE FUNCTION thrice(x int) RETURNS int RETURN x * 3;
          CREATE MATERIALIZED VIEW ambiguous AS SELECT note FROM scans JOIN hubs USING (hub_id);
          CREATE MATERIALIZED VIEW doubled AS SELECT twice(hub_id) FROM hubs;
          CREATE MATERIALIZED VIEW tripled AS SELECT thrice(hub_id) FROM hubs;
          ALTER TABLE hubs ADD COLUMN note text; DROP FUNCTION twice;
          CREATE SCHEMA dev_a; CREATE TABLE dev_a.a (i int); CREATE SCHEMA dev_b; CREATE TABLE dev_b.b (i int);
          CREATE SCHEMA prod_a; CREATE TABLE prod_a.a (i int); CREATE SCHEMA prod_b; CREATE TABLE prod_b.b (i int);
          SET search_path = prod_a, prod_b;
          CREATE MATERIALIZED VIEW two_schemas AS SELECT i FROM a JOIN b USING (i)
          """);
      cluster
          .getLog("master-1")
          .update(transaction -> {
            transaction.put(
                new Keyspace<>("cluster_version", ClusterVersion.class),
                "version",
                new ClusterVersion(4));
            transaction.remove(new Keyspace<>("stream_plan_checks", Record.class), "complete");
          });

      cluster.restartNodes();
      assertThat(runScript(cluster, FAILED_VIEWS))
          .containsExactlyInAnyOrder("ambiguous", "doubled");

      for (String sql :
          List.of(
              "RESUME JOB doubled",
              "RESUME JOB doubled SKIP MISSING OFFSETS",
              "PAUSE JOB doubled; COMMIT; RESUME JOB doubled")) {
        assertThatThrownBy(() -> runScript(cluster, sql))
            .hasMessageContainingAll(
                "the plan of an earlier release", "RESUME JOB public.doubled FORCE");
      }
      runScript(cluster, "RESUME JOB doubled FORCE; PAUSE JOB doubled; RESUME JOB doubled");
      cluster.restartNodes();
      assertThat(runScript(cluster, FAILED_VIEWS)).containsExactly("ambiguous");

      cluster.getLog("master-1").update(ClusterVersion::raiseVersion);
      runScript(cluster, "DROP FUNCTION thrice");
      cluster.restartNodes();
      assertThat(runScript(cluster, FAILED_VIEWS)).containsExactly("ambiguous");
    }
  }

  private static List<String> runScript(InProcessCluster cluster, String sql) {
    try (Session session = cluster.openSession("master-1")) {
      return runSql(session, sql);
    }
  }
}
