package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.migration.CatalogUpgrade;
import io.crossdock.master.session.Session;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.ViewBinding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view keeps its meaning when it or one of its relations changes, or it fails. */
@Timeout(300)
class ViewBindingTest {
  private static final String OPEN_HUBS = "SELECT id FROM hubs WHERE id IN (SELECT id FROM gates)";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    session = cluster.openSession("master-1", "admin");
    runSql(
        session,
        """
        CREATE SCHEMA schema_%1$d; SET search_path = schema_%1$d;
        CREATE TABLE hubs AS SELECT unnest(ARRAY['1', '2']) AS id;
        CREATE TABLE gates AS SELECT '1' AS id, '100' AS width, 200 AS height\
        """
            .formatted(++schemaCount));
  }

  @AfterEach
  void closeSession() {
    session.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v (a, b, c) AS SELECT * FROM gates",
        "v AS SELECT '' AS a, '' AS b, 0 AS c WHERE false UNION ALL SELECT * FROM gates",
        "v AS SELECT * FROM gates AS g (a, b, c)",
        "v (a, b, c) AS SELECT * FROM inner_view",
        "v (a, b, c) AS SELECT * FROM gates FOR TIMESTAMP AS OF now()"
      })
  void keepsColumnOrderOfReplacedRelation(String definition) {
    runSql(session, "CREATE VIEW inner_view AS TABLE gates; CREATE VIEW " + definition);
    runSql(session, "CREATE OR REPLACE TABLE gates AS SELECT 7 AS x, height, id, width FROM gates");
    runSql(session, "CREATE OR REPLACE VIEW inner_view AS TABLE gates");
    assertThat(runSql(session, "SELECT concat_ws(' ', a, b, c) FROM v"))
        .containsExactly("1 100 200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OPEN_HUBS,
        "WITH RECURSIVE r (id) AS (" + OPEN_HUBS + " UNION SELECT id FROM r) TABLE r",
        "SELECT id FROM hubs ORDER BY id LIMIT (SELECT count(*) FROM (" + OPEN_HUBS + ") o)",
        "SELECT id FROM hubs WHERE id IN (SELECT id FROM gates FOR TIMESTAMP AS OF now())",
        "WITH RECURSIVE r (n) AS (SELECT '0' UNION SELECT id FROM r, hubs WHERE id IN (SELECT id FROM gates)) TABLE r",
        "SELECT hubs.id FROM hubs NATURAL JOIN gates",
        "SELECT b FROM gates AS g (a, b)"
      })
  void neverReadsAnotherColumnInsteadOfRemovedOne(String query) {
    runSql(session, "CREATE VIEW v AS " + query);
    List<String> expectedRows = runSql(session, "SELECT * FROM v ORDER BY 1");
    assertSqlState(session, "ALTER TABLE gates DROP COLUMN id", "2BP01");
    assertSqlState(session, "ALTER TABLE gates RENAME id TO hub_id", "2BP01");
    assertSqlState(session, "DROP TABLE gates RESTRICT", "2BP01");
    runSql(session, "ALTER TABLE gates DROP COLUMN height");
    assertThat(runSql(session, "SELECT * FROM v ORDER BY 1")).isEqualTo(expectedRows);

    runSql(
        session,
        "CREATE OR REPLACE TABLE gates AS SELECT '1' AS hub_id, '2' AS width, 3 AS height");
    assertSqlState(session, "TABLE v", "42703");
  }

  @Test
  void failsOnlyIfReplacedInnerViewLacksUsedColumn() {
    runSql(
        session,
        """
        CREATE VIEW inner_view AS TABLE gates;
        CREATE VIEW v AS SELECT id FROM hubs WHERE id IN (SELECT id FROM inner_view);
        CREATE VIEW outer_view AS TABLE v;
        CREATE OR REPLACE VIEW inner_view AS SELECT id FROM gates\
        """);
    assertThat(runSql(session, "TABLE outer_view")).containsExactly("1");
    runSql(session, "CREATE OR REPLACE VIEW inner_view AS SELECT width FROM gates");
    assertSqlState(session, "TABLE outer_view", "42703");
  }

  @Test
  void dependsOnTableOfSnapshotListing() {
    runSql(session, "CREATE VIEW v AS TABLE \"gates$snapshots\"");
    assertSqlState(session, "DROP TABLE gates RESTRICT", "2BP01");
  }

  @Test
  void upgradeBindsTableThatViewReadsWithAsOf() {
    runSql(session, "CREATE VIEW v AS SELECT * FROM gates FOR TIMESTAMP AS OF now()");
    storeBindingOfFormat2();
    new CatalogUpgrade(getServices()).upgradeCatalog();
    assertSqlState(session, "DROP TABLE gates RESTRICT", "2BP01");
  }

  @Test
  void upgradeSkipsViewThatOverflowsTheStack() {
    String creation =
        "CREATE VIEW v AS SELECT 'Isle of Man' WHERE true" + " AND EXISTS (SELECT 0)".repeat(5000);
    CompletableFuture.runAsync(
            () -> runSql(session, creation), action -> MasterThreads.startThread("session", action))
        .join();
    storeBindingOfFormat2();
    CompletableFuture.runAsync(
            new CatalogUpgrade(getServices())::upgradeCatalog,
            action -> Thread.ofPlatform().stackSize(1 << 20).start(action))
        .join();
    assertThat(runSql(session, "DROP VIEW v")).containsExactly("DROP VIEW");
  }

  /**
   * The plan is built in a loop, so only the recursions over the finished plan overflow. With 3 MB
   * of stack, that depends on the JIT.
   */
  @Test
  void viewThatOverflowsTheStackDoesNotFailColumnChanges() {
    String creation =
        "CREATE VIEW v AS SELECT id FROM gates WHERE true" + " AND EXISTS (SELECT 0)".repeat(8000);
    CompletableFuture.runAsync(
            () -> runSql(session, creation), action -> MasterThreads.startThread("session", action))
        .join();

    List<String> tags =
        CompletableFuture.supplyAsync(
                () -> runSql(session, "ALTER TABLE gates DROP COLUMN width; DROP VIEW v"),
                action -> Thread.ofPlatform().stackSize(1 << 20).start(action))
            .join();

    assertThat(tags).containsExactly("ALTER TABLE", "DROP VIEW");
  }

  private StatementServices getServices() {
    return FieldSupport.EXTRACTION.fieldValue("services", StatementServices.class, session);
  }

  private void storeBindingOfFormat2() {
    getServices()
        .context()
        .log()
        .update(transaction ->
            transaction.put(
                ViewBinding.KEYSPACE,
                Relations.getRelation(transaction, "schema_" + schemaCount, "v").id(),
                new ViewBinding("UTC", List.of(), List.of(), false, List.of(), null)));
  }

  @Test
  void cascadeOfARenamedTableKeepsTheViewOfAnotherOwner() {
    runSql(
        session,
        """
        CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW own AS TABLE t; CREATE VIEW other AS TABLE t;
        CREATE ROLE view_owner SUPERUSER; ALTER VIEW other OWNER TO view_owner;
        ALTER TABLE t RENAME TO previous; CREATE TABLE t AS SELECT 2 AS id; DROP TABLE previous CASCADE
        """);

    assertThat(runSql(session, "TABLE other")).containsExactly("2");
    assertSqlState(session, "TABLE own", "42P01");
  }

  @Test
  void replacedViewKeepsOwnerAndGrants() {
    runSql(
        session,
        """
        CREATE USER etl PASSWORD 'x'; CREATE USER ana PASSWORD 'x';
        CREATE USER developer PASSWORD 'x' IN ROLE etl; CREATE SCHEMA mart AUTHORIZATION etl\
        """);
    try (Session owner = cluster.openSession("master-1", "etl");
        Session reader = cluster.openSession("master-1", "ana");
        Session member = cluster.openSession("master-1", "developer")) {
      runSql(owner, "CREATE VIEW mart.v AS SELECT 1 AS id");
      runSql(owner, "GRANT USAGE ON SCHEMA mart TO PUBLIC; GRANT SELECT ON mart.v TO ana");
      runSql(member, "CREATE OR REPLACE VIEW mart.v AS SELECT 2 AS id");
      runSql(session, "REVOKE etl FROM developer");
      assertThat(runSql(owner, "TABLE mart.v")).containsExactly("2");
      assertThat(runSql(reader, "TABLE mart.v")).containsExactly("2");
      assertSqlState(member, "DROP VIEW mart.v", "42501");

      runSql(session, "CREATE OR REPLACE VIEW mart.v AS TABLE hubs");
      assertSqlState(reader, "TABLE mart.v", "42501");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"get_net(100)", "\"get_net\" (100)", "pg_catalog.abs(GET_NET(100))"})
  void keepsTheSchemaOfItsFunction(String call) {
    runSql(
        session,
        """
        CREATE SCHEMA first_%1$d; CREATE FUNCTION get_net(n int) RETURNS int RETURN n - 19;
        SET search_path = first_%1$d, schema_%1$d, last_%1$d; CREATE VIEW v AS SELECT %2$s AS n;
        CREATE FUNCTION get_net(n int) RETURNS int RETURN 0\
        """
            .formatted(schemaCount, call));
    assertThat(runSql(session, "TABLE v")).containsExactly("81");
    runSql(session, "DROP FUNCTION schema_%d.get_net".formatted(schemaCount));
    assertSqlState(session, "TABLE v", "42883");
    runSql(
        session,
        "CREATE FUNCTION schema_%d.get_net(n int) RETURNS int RETURN 5".formatted(schemaCount));
    assertThat(runSql(session, "TABLE v")).containsExactly("5");
  }

  @Test
  void keepsItsFunctionAfterOwnerChange() {
    runSql(
        session,
        """
        CREATE ROLE loader SUPERUSER; CREATE ROLE finance SUPERUSER; CREATE SCHEMA loader; CREATE SCHEMA finance;
        CREATE FUNCTION loader.get_rate() RETURNS int RETURN 19;
        CREATE FUNCTION finance.get_rate() RETURNS int RETURN 7;
        COMMIT; RESET search_path; SET ROLE loader; CREATE VIEW v AS SELECT get_rate() AS rate; RESET ROLE;
        ALTER VIEW loader.v OWNER TO finance\
        """);
    assertThat(runSql(session, "TABLE loader.v")).containsExactly("19");
  }

  @Test
  void cascadeDropsOnlyTheViewsThatReadTheSwappedView() {
    runSql(
        session,
        """
        CREATE MATERIALIZED VIEW totals AS TABLE hubs; CREATE MATERIALIZED VIEW totals_next AS TABLE gates;
        CREATE VIEW dashboard AS SELECT id FROM totals; CREATE VIEW preview AS SELECT id FROM totals_next;
        ALTER MATERIALIZED VIEW totals SWAP WITH totals_next;
        DROP MATERIALIZED VIEW totals_next CASCADE\
        """);
    runSql(session, "REFRESH MATERIALIZED VIEW totals");
    assertThat(runSql(session, "TABLE dashboard")).containsExactly("1");
    assertSqlState(session, "DROP VIEW preview", "42P01");
  }

  @Test
  void finalizationBindsTheFunctionsOfEarlierViews() {
    runSql(
        session,
        """
        CREATE SCHEMA first_%1$d; CREATE FUNCTION get_rate() RETURNS int RETURN 19;
        SET search_path = first_%1$d, schema_%1$d; CREATE VIEW schema_%1$d.v AS SELECT get_rate()\
        """
            .formatted(schemaCount));
    storeBindingOfFormat2();
    runSql(session, "ALTER CLUSTER FINALIZE UPGRADE");
    runSql(session, "CREATE FUNCTION get_rate() RETURNS int RETURN 7");
    assertThat(runSql(session, "TABLE v")).containsExactly("19");
  }

  @Test
  void findsAFunctionThatWasMissingAtTheFinalization() {
    runSql(
        session,
        """
        CREATE FUNCTION get_rate() RETURNS int RETURN 19; CREATE FUNCTION get_fee() RETURNS int RETURN 1;
        CREATE VIEW v AS SELECT get_rate() + get_fee(); DROP FUNCTION get_fee\
        """);
    storeBindingOfFormat2();
    runSql(session, "ALTER CLUSTER FINALIZE UPGRADE");
    assertSqlState(session, "TABLE v", "42883");
    runSql(session, "CREATE FUNCTION get_fee() RETURNS int RETURN 2");
    assertThat(runSql(session, "TABLE v")).containsExactly("21");
  }

  @Test
  void searchPathSkipsASchemaWithoutUsage() {
    runSql(
        session,
        """
        CREATE FUNCTION get_rate() RETURNS int RETURN 19;
        CREATE USER clerk PASSWORD 'x'; CREATE SCHEMA office AUTHORIZATION clerk\
        """);
    try (Session clerk = cluster.openSession("master-1", "clerk")) {
      runSql(
          clerk,
          """
          SET search_path = schema_%d, office;
          CREATE TABLE gates AS SELECT 5 AS id; CREATE FUNCTION get_rate() RETURNS int RETURN 7;
          CREATE VIEW v AS SELECT id * get_rate() FROM gates\
          """
              .formatted(schemaCount));
      assertThat(runSql(clerk, "SELECT current_schema()")).containsExactly("office");
      assertThat(runSql(clerk, "SELECT id * get_rate() FROM gates")).containsExactly("35");
      assertSqlState(clerk, "TABLE hubs", "42P01");
      assertSqlState(clerk, "TABLE schema_%d.hubs".formatted(schemaCount), "42501");
      runSql(session, "GRANT USAGE ON SCHEMA schema_%d TO clerk".formatted(schemaCount));
      assertThat(runSql(clerk, "SELECT get_rate()")).containsExactly("19");
      assertThat(runSql(clerk, "SELECT current_schemas(true)"))
          .containsExactly("{pg_catalog,schema_%d,office}".formatted(schemaCount));
      assertThat(runSql(clerk, "TABLE v")).containsExactly("35");
    }
  }

  @Test
  void searchPathWithoutASchemaFindsNoRelation() {
    runSql(session, "CREATE TABLE public.depots AS SELECT 1 AS id; SET search_path = misspelled");
    assertSqlState(session, "TABLE depots", "42P01");
    assertSqlState(session, "DROP TABLE depots", "42P01");
    assertSqlState(session, "CREATE MATERIALIZED VIEW v AS TABLE public.depots", "3F000");
  }

  @Test
  void replacementGivesAFunctionOfAnEarlierReleaseItsCharacterTypes() {
    String create =
        "CREATE OR REPLACE FUNCTION is_kiel(code char(4)) RETURNS boolean RETURN code = 'KI  '";
    runSql(session, create);
    String key = StoredFunction.buildKey("schema_" + schemaCount, "is_kiel");
    getServices()
        .context()
        .log()
        .update(transaction -> {
          StoredFunction function = transaction.get(StoredFunction.KEYSPACE, key).orElseThrow();
          transaction.put(
              StoredFunction.KEYSPACE,
              key,
              new StoredFunction(
                  function.id(),
                  function.schemaName(),
                  function.name(),
                  function.ownerName(),
                  function.definition().eraseCharacterTypes()));
        });
    assertThat(runSql(session, "SELECT is_kiel('KI')::text")).containsExactly("false");
    runSql(session, create);
    assertThat(runSql(session, "SELECT is_kiel('KI')::text")).containsExactly("true");
  }
}
