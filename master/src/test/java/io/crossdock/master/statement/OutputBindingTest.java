package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A materialized view equals its query when a name gets another meaning, or it fails. */
@Timeout(180)
class OutputBindingTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    session = cluster.openSession("master-1", "admin");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  @Test
  void viewFailsIfARenameMakesItReadItsOwnResult() throws InterruptedException {
    runSql(
        session,
        """
        CREATE TABLE seeds AS SELECT 1 AS v;
        CREATE MATERIALIZED VIEW successors AS SELECT v + 1 AS v FROM seeds;
        CREATE MATERIALIZED VIEW copied AS TABLE successors
        """);
    waitForRow("TABLE copied", "2");
    runSql(
        session,
        "ALTER TABLE seeds RENAME TO old_seeds; ALTER MATERIALIZED VIEW copied RENAME TO seeds");
    waitForFailure("successors", "a result of this query");

    runSql(
        session,
        "ALTER MATERIALIZED VIEW seeds RENAME TO copied; RESUME JOB successors; UPDATE old_seeds SET v = 5");
    waitForRow("TABLE copied", "6");
  }

  @Test
  void viewNeverRunsWithAReplacedFunction() throws InterruptedException {
    String create = "CREATE OR REPLACE FUNCTION add_fee(v INTEGER) RETURNS INTEGER RETURN v + ";
    runSql(session, create + 1);
    runSql(
        session,
        """
        CREATE TABLE prices (v INTEGER);
        CREATE FUNCTION get_total(v INTEGER) RETURNS INTEGER RETURN add_fee(v);
        CREATE VIEW priced AS SELECT get_total(v) AS total FROM prices;
        CREATE MATERIALIZED VIEW invoices AS TABLE priced
        """);
    runSql(session, create + 1);
    assertSqlState(session, create + 2, "2BP01");
    runSql(session, "PAUSE JOB invoices; " + create + "2; RESUME JOB invoices");
    waitForFailure("invoices", "add_fee was replaced");

    runSql(session, create + "1; RESUME JOB invoices; INSERT INTO prices VALUES (5)");
    waitForRow("TABLE invoices", "6");
  }

  @Test
  void viewReadsTheViewThatHasTheNameInItsTransaction() {
    runSql(
        session,
        """
        CREATE TABLE weights AS SELECT 5 AS v;
        CREATE MATERIALIZED VIEW totals AS SELECT -v AS v FROM weights;
        CREATE MATERIALIZED VIEW totals_next AS SELECT v FROM weights
        """);
    runSql(
        session,
        """
        ALTER MATERIALIZED VIEW totals SWAP WITH totals_next;
        CREATE MATERIALIZED VIEW grand_total AS SELECT sum(v) FROM totals
        """);
    assertThat(readRefreshed(session, "grand_total")).containsExactly("5");

    runSql(
        session,
        """
        DROP MATERIALIZED VIEW totals_next; CREATE MATERIALIZED VIEW totals_next AS TABLE weights;
        CREATE MATERIALIZED VIEW next_total AS SELECT sum(v) FROM totals_next
        """);
    assertSqlState(session, "DROP MATERIALIZED VIEW totals_next", "2BP01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "exchanged | CREATE TABLE $t_new AS SELECT 2 AS v; ALTER TABLE $t RENAME TO $t_old; ALTER TABLE $t_new RENAME TO $t",
        "replaced | CREATE OR REPLACE TABLE $t AS SELECT 2 AS v"
      })
  void viewFollowsTheTableThatLastHadTheName(String tableName, String replacement)
      throws InterruptedException {
    String viewName = tableName + "_max";
    runSql(
        session,
        "CREATE TABLE $t AS SELECT 1 AS v; CREATE MATERIALIZED VIEW $t_max AS SELECT max(v) FROM $t"
            .replace("$t", tableName));
    runSql(session, replacement.replace("$t", tableName));
    runSql(
        session,
        "ALTER TABLE $t RENAME TO $t_a; ALTER TABLE $t_a RENAME TO $t_b; INSERT INTO $t_b VALUES (3)"
            .replace("$t", tableName));
    assertThat(readRefreshed(session, viewName)).containsExactly("3");
    assertSqlState(session, "ALTER TABLE %s_b RENAME v TO w".formatted(tableName), "2BP01");
    assertSqlState(session, "DROP TABLE %s_b RESTRICT".formatted(tableName), "2BP01");

    runSql(session, "DROP TABLE %s_b".formatted(tableName));
    waitForFailure(viewName, tableName + " was dropped");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "by_table | SELECT v FROM rates | search_path = by_table_green",
        "by_function | SELECT get_rate() AS v | search_path = by_function_green",
        "by_zone | SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int AS v | timezone = 'Asia/Tokyo'"
      })
  void viewNeverRunsWithAPlainViewOfAnotherMeaning(String name, String query, String setting)
      throws InterruptedException {
    String create = "CREATE OR REPLACE VIEW public.%s AS %s".formatted(name, query);
    try (Session first = cluster.openSession("master-1");
        Session second = cluster.openSession("master-1")) {
      for (String suffix : List.of("green", "blue")) {
        runSql(
            first,
            """
            CREATE SCHEMA %1$s_%2$s; SET search_path = %1$s_%2$s; CREATE TABLE rates AS SELECT 0 AS v;
            CREATE FUNCTION get_rate() RETURNS int RETURN %3$d
            """
                .formatted(name, suffix, suffix.equals("blue") ? 0 : 1));
      }
      runSql(second, "SET search_path = %s_blue; SET %s".formatted(name, setting));
      runSql(first, create);
      runSql(
          first,
          "CREATE MATERIALIZED VIEW public.%1$s_copy AS SELECT p.v FROM public.%1$s p, rates"
              .formatted(name));
      runSql(first, create);
      assertSqlState(second, create, "2BP01");
      runSql(
          second,
          "PAUSE JOB public.%1$s_copy; %2$s; RESUME JOB public.%1$s_copy".formatted(name, create));
      waitForFailure(name + "_copy", name + " was dropped or replaced");

      runSql(first, create + "; RESUME JOB public.%s_copy".formatted(name));
      assertThat(readRefreshed(session, name + "_copy")).containsExactly("0");
    }
  }

  @Test
  void plainViewWithoutTimeLiteralCanBeReplacedInAnotherZone() {
    String create = "CREATE OR REPLACE VIEW open_hubs AS SELECT v FROM hubs WHERE v > '0'";
    runSql(session, "CREATE TABLE hubs AS SELECT 1 AS v; " + create);
    runSql(session, "CREATE MATERIALIZED VIEW hub_count AS SELECT count(*) FROM open_hubs");
    runSql(session, "BEGIN; SET LOCAL timezone = 'Asia/Tokyo'; " + create + "; COMMIT");
    runSql(session, "INSERT INTO hubs VALUES (2)");
    assertThat(readRefreshed(session, "hub_count")).containsExactly("2");
    runSql(session, "CREATE ROLE hub_owner SUPERUSER");
    assertSqlState(session, "ALTER VIEW open_hubs OWNER TO hub_owner", "2BP01");
  }

  @Test
  void viewDoesNotRegainThePrivilegesOfADroppedView() throws InterruptedException {
    runSql(
        session,
        """
        CREATE USER ana PASSWORD 'x'; CREATE SCHEMA ana AUTHORIZATION ana; GRANT CREATE ON SCHEMA public TO ana;
        CREATE TABLE charges AS SELECT 1 AS v; CREATE VIEW feed AS TABLE charges; GRANT SELECT ON feed TO ana
        """);
    try (Session ana = cluster.openSession("master-1", "ana")) {
      runSql(ana, "CREATE MATERIALIZED VIEW feed_copy AS TABLE feed");
      runSql(session, "DROP VIEW feed");
      waitForFailure("feed_copy", "feed was dropped");
      runSql(
          ana,
          "CREATE TABLE charges (v int); CREATE VIEW public.feed AS TABLE charges; RESUME JOB feed_copy");
      assertSqlState(ana, "REFRESH MATERIALIZED VIEW feed_copy", "55000");

      runSql(session, "GRANT SELECT ON charges TO ana");
      runSql(
          ana,
          "DROP TABLE charges; CREATE OR REPLACE VIEW public.feed AS TABLE charges; RESUME JOB feed_copy");
      assertThat(readRefreshed(ana, "feed_copy")).containsExactly("1");
      runSql(session, "REVOKE SELECT ON charges FROM ana");
      waitForFailure("feed_copy", "permission denied for relation \"charges\"");
    }
  }

  @Test
  void ownerOfViewWhoseFunctionCallsCurrentUserCannotChange() {
    runSql(
        session,
        """
        CREATE ROLE successor SUPERUSER; CREATE TABLE notes (reader text);
        CREATE FUNCTION is_reader(reader text) RETURNS boolean RETURN reader = current_user;
        CREATE MATERIALIZED VIEW own_notes AS SELECT * FROM notes WHERE is_reader(reader)
        """);
    assertSqlState(session, "ALTER MATERIALIZED VIEW own_notes OWNER TO successor", "0A000");
  }

  @Test
  void viewNeedsUsageOnTheSchemaOfEachFunctionThatItCalls() throws InterruptedException {
    runSql(
        session,
        """
        CREATE USER bob PASSWORD 'x'; CREATE ROLE carl; CREATE SCHEMA bob AUTHORIZATION bob; CREATE SCHEMA tariffs;
        CREATE FUNCTION tariffs.get_fee(v int) RETURNS int RETURN v + 1; GRANT USAGE ON SCHEMA tariffs TO bob;
        CREATE FUNCTION get_price(v int) RETURNS int RETURN tariffs.get_fee(v);
        CREATE TABLE parcels AS SELECT 1 AS v; CREATE VIEW fees AS SELECT get_price(v) FROM parcels;
        GRANT SELECT ON parcels, fees TO PUBLIC
        """);
    try (Session bob = cluster.openSession("master-1", "bob")) {
      runSql(
          bob,
          """
          CREATE MATERIALIZED VIEW direct_fees AS SELECT get_price(v) FROM parcels;
          CREATE MATERIALIZED VIEW granted_fees AS TABLE fees
          """);
      assertSqlState(session, "ALTER MATERIALIZED VIEW bob.direct_fees OWNER TO carl", "42501");
      runSql(session, "REVOKE USAGE ON SCHEMA tariffs FROM bob; UPDATE parcels SET v = 2");
      waitForFailure("direct_fees", "schema \"tariffs\"");
      assertThat(readRefreshed(bob, "granted_fees")).containsExactly("3");
    }
  }

  @Test
  void aliasWithColumnListIsNoCallOfAFunction() {
    runSql(
        session,
        """
        CREATE USER dora PASSWORD 'x'; CREATE SCHEMA dora AUTHORIZATION dora; CREATE SCHEMA masks;
        CREATE FUNCTION masks.mask(v text) RETURNS text RETURN left(v, 1);
        CREATE TABLE people AS SELECT 'Zoe' AS name; CREATE VIEW initials AS SELECT masks.mask(name) FROM people;
        GRANT SELECT ON initials TO dora
        """);
    try (Session dora = cluster.openSession("master-1", "dora")) {
      runSql(
          dora,
          """
          CREATE VIEW aliased AS SELECT * FROM initials AS mask(letter);
          CREATE MATERIALIZED VIEW letters AS WITH mask(letter) AS (TABLE aliased) SELECT * FROM mask
          """);
      assertThat(readRefreshed(dora, "letters")).containsExactly("Z");
    }
  }

  private static List<String> readRefreshed(Session reader, String viewName) {
    runSql(reader, "REFRESH MATERIALIZED VIEW " + viewName);
    return runSql(reader, "TABLE " + viewName);
  }

  private static void waitForFailure(String viewName, String expectedPart)
      throws InterruptedException {
    waitForRow(
        "SELECT name FROM system.streams WHERE state = 'failed' AND error ~ '%s'"
            .formatted(expectedPart),
        viewName);
  }

  /** The test's timeout ends the wait. */
  private static void waitForRow(String sql, String expectedRow) throws InterruptedException {
    while (!runSql(session, sql).equals(List.of(expectedRow))) {
      Thread.sleep(100);
    }
  }
}
