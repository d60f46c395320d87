package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A swap of materialized views neither discloses a row nor takes a privilege from a name. */
@Timeout(300)
class SwapPrivilegeTest {
  private static final String SWAP = "ALTER MATERIALIZED VIEW deployed SWAP WITH candidate";
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static StubKafkaBroker broker;
  private static int userCount;
  private String userName;
  private Session admin;
  private Session user;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    broker = new StubKafkaBroker();
    broker.appendEvents(5);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    broker.close();
  }

  @BeforeEach
  void createSchema() {
    userName = "user_" + ++userCount;
    admin = cluster.openSession("master-1");
    runAsAdmin(
        "CREATE USER $user PASSWORD 'x'; CREATE SCHEMA $user; GRANT ALL ON SCHEMA $user TO $user; SET search_path = $user");
    runAsAdmin(
        "CREATE SOURCE events (id int) WITH (%s, checkpoint_interval = '100 milliseconds'); GRANT SELECT ON events TO $user"
            .formatted(broker.formatSourceOptions()));
    user = cluster.openSession("master-1", userName);
    runSql(user, "SET search_path = " + userName);
  }

  @AfterEach
  void dropSource() {
    user.close();
    runAsAdmin("ROLLBACK; DROP SOURCE events CASCADE");
    admin.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "DROP MATERIALIZED VIEW candidate",
        "ALTER MATERIALIZED VIEW deployed RENAME TO renamed",
        "CREATE MATERIALIZED VIEW third AS TABLE events; ALTER MATERIALIZED VIEW third SWAP WITH deployed",
        SWAP
      })
  void repeatableReadKeepsItsSnapshot(String laterSql) {
    createGrantedViews();
    runSql(user, BEGIN);
    runAsAdmin(SWAP);
    runAsAdmin(laterSql);
    assertThat(runSql(user, "TABLE deployed")).containsExactly("5");
    assertSqlState(user, "TABLE candidate", "42501");
  }

  @Test
  void revocationAfterSwapAppliesAtOnce() {
    createGrantedViews();
    runAsAdmin(SWAP);
    runSql(user, BEGIN);
    runAsAdmin(SWAP);
    assertThat(runSql(user, "TABLE deployed; TABLE deployed_errors")).containsExactly("10");
    runAsAdmin("REVOKE SELECT ON deployed FROM $user");
    assertSqlState(user, "TABLE deployed", "42501");
  }

  /** The grant can be meant for the rows that the name has after the swap only. */
  @Test
  void grantAfterSnapshotIsSerializationFailure() {
    createGrantedViews();
    runSql(user, BEGIN);
    runAsAdmin(SWAP + "; GRANT SELECT ON candidate TO $user");
    assertSqlState(user, "TABLE candidate", "40001");
  }

  @Test
  void swapsJoinedViewAndItsReaderInOneTransaction() {
    createGrantedViews();
    String create = "CREATE MATERIALIZED VIEW %s AS SELECT id FROM events JOIN deployed USING (id)";
    runSql(user, create.formatted("report"));
    runAsAdmin(create.formatted("next_report"));
    runAsAdmin(
        "BEGIN; %s; ALTER MATERIALIZED VIEW report SWAP WITH next_report; COMMIT".formatted(SWAP));
    assertThat(runSql(user, "TABLE deployed")).containsExactly("10");
  }

  @Test
  void swapsWithViewThatJoinsTheOther() {
    runSql(user, "CREATE MATERIALIZED VIEW deployed AS TABLE events");
    runAsAdmin(
        "CREATE MATERIALIZED VIEW candidate AS SELECT 2 * id AS id FROM events LEFT JOIN deployed USING (id)");
    waitUntil(() -> !runAsAdmin("TABLE candidate").isEmpty());
    runAsAdmin(SWAP);
    assertThat(runSql(user, "TABLE deployed")).containsExactly("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newOwnerSeesErrorOnlyWithSelectOnJoinedTable(boolean canSelect) {
    runAsAdmin(
        """
        CREATE TABLE codes AS SELECT * FROM (VALUES (1, '5', true), (2, 'secret-77', false)) t(id, code, is_public);
        CREATE VIEW public_codes AS SELECT max(code::int) AS code FROM codes HAVING bool_and(is_public);
        GRANT SELECT ON codes, public_codes TO $user\
        """);
    runAsAdmin(
        "CREATE MATERIALIZED VIEW candidate AS SELECT id FROM events JOIN public_codes ON code = id");
    runSql(user, "CREATE MATERIALIZED VIEW deployed AS TABLE events");
    String errorQuery =
        "SELECT error LIKE '%secret-77%' FROM (SELECT error FROM system.streams WHERE state = 'failed' UNION ALL SELECT error FROM system.jobs WHERE state = 'failed' AND name IN ('deployed', 'candidate')) e";
    waitUntil(() -> runAsAdmin(errorQuery).equals(List.of("t", "t")));
    runAsAdmin((canSelect ? "" : "REVOKE SELECT ON codes FROM $user; ") + SWAP);
    assertThat(runSql(user, errorQuery)).hasSize(2).containsOnly(canSelect ? "t" : "f");
  }

  @Test
  void newOwnerSeesErrorOfAnOmittedRowOnlyWithSelectOnJoinedTable() {
    runAsAdmin(
        """
        CREATE TABLE codes AS SELECT * FROM (VALUES (1, '5', true), (2, 'secret-77', false)) t(id, code, is_public);
        CREATE VIEW public_codes AS SELECT max(code::int) AS code FROM codes GROUP BY id HAVING bool_and(is_public);
        GRANT SELECT ON public_codes TO $user\
        """);
    runAsAdmin(
        "CREATE MATERIALIZED VIEW candidate AS SELECT id FROM events JOIN public_codes ON code = id");
    runSql(user, "CREATE MATERIALIZED VIEW deployed AS TABLE events");
    String errorQuery = "SELECT DISTINCT reason LIKE 'invalid input syntax%%' FROM %s_errors";
    waitUntil(() -> runAsAdmin(errorQuery.formatted("candidate")).equals(List.of("t")));
    runAsAdmin(SWAP);
    assertSqlState(user, errorQuery.formatted("deployed"), "42501");
    runAsAdmin("GRANT SELECT ON codes TO $user");
    assertThat(runSql(user, errorQuery.formatted("deployed"))).containsExactly("t");
  }

  private void createGrantedViews() {
    runAsAdmin(
        """
        CREATE MATERIALIZED VIEW deployed AS TABLE events;
        CREATE MATERIALIZED VIEW candidate AS SELECT 2 * id AS id FROM events;
        GRANT SELECT ON deployed, deployed_errors TO $user\
        """);
    waitUntil(() -> runAsAdmin("SELECT * FROM deployed, candidate").equals(List.of("5|10")));
  }

  private List<String> runAsAdmin(String sql) {
    return runSql(admin, sql.replace("$user", userName));
  }
}
