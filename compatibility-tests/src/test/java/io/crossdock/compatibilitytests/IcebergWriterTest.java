package io.crossdock.compatibilitytests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Spark and PyIceberg log in with OAuth 2, and write through the REST catalog. */
class IcebergWriterTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("iceberg-writer", "--masters=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  private static List<String> runScript(String clientName, String... arguments) {
    String variable = "CROSSDOCK_%s_PYTHON".formatted(clientName.toUpperCase(Locale.ROOT));
    Prerequisites.requireProgram(
        "test -x \"$%s\"".formatted(variable), clientName + " as .ci/run does");
    CommandResult result =
        fixture
            .getCluster()
            .runClient(
                SqlResources.readText("clients/%s_writer.py".formatted(clientName)),
                Stream.concat(Stream.of(System.getenv(variable), "-"), Stream.of(arguments))
                    .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output().lines().toList();
  }

  @Test
  void pyIcebergWritesWithinItsGrantsAndTheColumnTypes() throws SQLException {
    fixture.executeSql(
        "CREATE USER writer PASSWORD 'writer+password'",
        "CREATE SCHEMA work",
        "CREATE SCHEMA closed",
        "GRANT USAGE, CREATE ON SCHEMA work TO writer");

    assertThat(runScript("pyiceberg")).isEmpty();
    assertThat(fixture.queryRows("SELECT tableowner FROM pg_tables WHERE tablename = 'scans'"))
        .containsExactly("writer");
  }

  @Test
  void sparkCreatesChangesAndReplacesTables() throws SQLException {
    List<String> sparkRows =
        runScript(
            "spark",
            "CREATE NAMESPACE lake",
            "CREATE TABLE lake.parcels USING iceberg PARTITIONED BY (bucket(2, id)) AS SELECT id, id * 10 AS weight, named_struct('stops', array(id, 7)) AS route FROM range(100)",
            "INSERT INTO lake.parcels VALUES (100, 1000, NULL)",
            "DELETE FROM lake.parcels WHERE id BETWEEN 3 AND 99",
            "ALTER TABLE lake.parcels ADD COLUMN note string",
            "MERGE INTO lake.parcels p USING (VALUES (2), (200) AS s(id)) ON p.id = s.id WHEN MATCHED THEN UPDATE SET note = 'matched' WHEN NOT MATCHED THEN INSERT (id, weight, route, note) VALUES (s.id, 0, NULL, 'new')",
            "CREATE TABLE lake.totals USING iceberg AS SELECT 'old' AS label",
            "CREATE OR REPLACE TABLE lake.totals USING iceberg AS SELECT sum(weight) AS weight FROM lake.parcels",
            "INSERT OVERWRITE lake.totals SELECT weight + 1 FROM lake.totals",
            "SELECT id, coalesce(route.stops[1], 0), coalesce(note, '') FROM lake.parcels ORDER BY id");

    assertThat(
            fixture.queryRows(
                "SELECT id, coalesce((route).stops[2], 0), coalesce(note, '') FROM lake.parcels ORDER BY id"))
        .containsExactly("0|7|", "1|7|", "2|7|matched", "100|0|", "200|0|new")
        .isEqualTo(sparkRows);
    assertThat(fixture.queryRows("SELECT * FROM lake.totals")).containsExactly("1031");
  }

  @Test
  void sparkChangesFilesThatHaveDeletionVectors() throws SQLException {
    fixture.executeSql(
        "CREATE TABLE marked WITH (partitioning = 'hub', update_mode = 'merge-on-read') AS SELECT i AS id, i % 2 AS hub FROM generate_series(1, 40) t(i)",
        "DELETE FROM marked WHERE id <= 2");
    runScript(
        "spark",
        "UPDATE public.marked SET id = 103 WHERE id = 3",
        "INSERT INTO public.marked VALUES (200, 0)");

    assertThat(fixture.queryRows("SELECT count(*), sum(id) FROM marked"))
        .containsExactly("39|1117");
  }

  @Test
  void sparkReadsTheRowsThatASinkAppendedAfterAnOldSnapshot() throws Exception {
    fixture.createSource("scans", 1, "hub_id INTEGER");
    fixture.executeSql(
        "CREATE TABLE archive (hub_id integer) WITH (snapshot_retention = '1 hour')",
        "INSERT INTO archive VALUES (-1)");
    String snapshotId =
        fixture.queryRows("SELECT snapshot_id FROM \"archive$snapshots\"").getFirst();
    fixture.executeSql("CREATE SINK archiver INTO archive AS SELECT hub_id FROM scans");
    for (int hubId = 1; hubId <= 8; hubId++) {
      fixture.sendEvents(
          "scans", 0, "{'ts': '2026-03-15 10:00:01', 'hub_id': %d}".formatted(hubId));
      fixture.waitUntilCommitted("archiver");
    }

    assertThat(
            runScript(
                "spark",
                "SELECT count(*), sum(hub_id) FROM public.archive WITH ('start-snapshot-id' = '%s')"
                    .formatted(snapshotId)))
        .containsExactly("8|36");
  }

  /** A second cluster logs in with OAuth 2, and reads and writes beside Spark. */
  @Test
  void anotherClusterFollowsAndAppendsToATable() throws Exception {
    Map<String, String> owner = fixture.getCluster().getEnvironment();
    fixture.executeSql(
        "CREATE TABLE invoices WITH (partitioning = 'bucket(id, 2)', update_mode = 'merge-on-read') AS SELECT i::bigint AS id FROM generate_series(1, 10) t(i)");
    try (TestCluster cluster =
            TestCluster.start("iceberg-reader", "--masters=1", "--workers=1", "--brokers=0");
        Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE SECRET login AS '%s:%s'".formatted(owner.get("PGUSER"), owner.get("PGPASSWORD")));
      statement.execute(
          "CREATE CATALOG lake USING iceberg WITH (type = 'rest', uri = '%s/iceberg', credential = SECRET login)"
              .formatted(owner.get("CROSSDOCK_HTTP_URL")));
      String totals = "SELECT count(*), sum(id) FROM lake.public.invoices";
      assertThat(queryRow(statement, totals)).isEqualTo("10|55");
      statement.execute("INSERT INTO lake.public.invoices VALUES (100), (200)");
      fixture.executeSql("DELETE FROM invoices WHERE id IN (1, 100)");
      assertThat(
              runScript(
                  "spark",
                  "INSERT INTO public.invoices VALUES (1000)",
                  "SELECT count(*), sum(id) FROM public.invoices"))
          .containsExactly("11|1254");
      assertThat(queryRow(statement, totals)).isEqualTo("11|1254");
      assertThat(
              queryRow(
                  statement,
                  "SELECT count(*) FROM lake.information_schema.tables WHERE table_name = 'invoices'"))
          .isEqualTo("1");
    }
  }

  private static String queryRow(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return TestCluster.formatRow(rows);
    }
  }

  private static HttpResponse<String> sendRequest(
      String path, UnaryOperator<HttpRequest.Builder> editor) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri =
          URI.create(
              fixture.getCluster().getEnvironment().get("CROSSDOCK_HTTP_URL")
                  + "/iceberg/v1/"
                  + path);
      return client.send(
          editor.apply(HttpRequest.newBuilder(uri)).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static int getStatus(String token) throws Exception {
    return sendRequest("namespaces", request -> request.header("Authorization", "Bearer " + token))
        .statusCode();
  }

  @Test
  void tokenIsValidOnlyUnchangedAndUntilThePasswordChanges() throws Exception {
    fixture.executeSql("CREATE USER service PASSWORD 'first'");
    String reply =
        sendRequest(
                "oauth/tokens",
                request ->
                    request.POST(
                        HttpRequest.BodyPublishers.ofString(
                            "grant_type=client_credentials&client_id=service&client_secret=first")))
            .body();
    String token = reply.replaceFirst(".*\"access_token\":\"([^\"]+)\".*", "$1");

    assertThat(getStatus(token)).isEqualTo(200);
    assertThat(getStatus(token.replaceFirst("\\.", ".9"))).isEqualTo(401);
    fixture.executeSql("ALTER USER service PASSWORD 'second'");
    assertThat(getStatus(token)).isEqualTo(401);
  }
}
