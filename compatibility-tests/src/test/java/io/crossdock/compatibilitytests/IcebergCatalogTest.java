package io.crossdock.compatibilitytests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.testing.EmptyTables;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.StreamFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark and PyIceberg read tables and a running view through the REST catalog. */
class IcebergCatalogTest {
  private static final List<String> TABLE_NAMES =
      List.of("parcels", "per hub+minute", "archive", "imported", "changed");

  private static final String WRITE_FILES_SCRIPT =
      """
      import datetime, sys
      import pyarrow as pa, pyarrow.parquet as pq
      for index, unit in enumerate(["us", "ms", "ns", "int96"]):
          time = pa.array([datetime.datetime(2026, 1, 1 + index, 10, 0, 1)], pa.timestamp(unit.replace("int96", "ns")))
          table = pa.table({"unit": [unit], "ts": time})
          pq.write_table(table, f"{sys.argv[1]}/{unit}.parquet", use_deprecated_int96_timestamps=unit == "int96")
      """;

  @TempDir static Path importDirectory;

  private static final String OPEN_CATALOG_SCRIPT =
      """
      import os, sys
      from pyiceberg.catalog.rest import RestCatalog
      login = {"username": os.environ["PGUSER"], "password": os.environ["PGPASSWORD"]}
      catalog = RestCatalog("c", uri=os.environ["CROSSDOCK_HTTP_URL"] + "/iceberg", auth={"type": "basic", "basic": login})
      """;
  private static StreamFixture fixture;

  @BeforeAll
  static void createTables() throws Exception {
    fixture = new StreamFixture("iceberg-catalog", "--masters=1");
    fixture.createSource("scans", 1, "hub_id INTEGER");
    fixture.executeSql(
        "CREATE SCHEMA lake",
        """
        CREATE TABLE lake.parcels WITH (partitioning = 'day(scanned_at), bucket(volume, 2)', update_mode = 'merge-on-read') AS
        SELECT i::bigint AS id, (i % 7)::smallint AS priority, 'code-' || i * 7919 AS code, nullif('hub ' || i % 5, 'hub 0') AS hub,
               (i / 100.0)::numeric(12, 2) AS charge, (i * 1e20)::numeric(30, 1) AS volume, i + 0.5::float8 AS weight,
               DATE '2026-03-01' + i % 40 AS due, TIMESTAMP '2026-03-15' + i * INTERVAL '10 s' AS scanned_at, ARRAY[i, i + 1] AS stops
        FROM generate_series(1, 20000) t(i)
        """,
        "DELETE FROM lake.parcels WHERE id % 10 = 0",
        "ALTER TABLE lake.parcels ADD COLUMN note text",
        "UPDATE lake.parcels SET note = 'late' WHERE id < 100",
        "ALTER TABLE lake.parcels ADD COLUMN size int, ADD COLUMN ratio real",
        "UPDATE lake.parcels SET size = id, ratio = 0.5 WHERE id < 100",
        "INSERT OVERWRITE lake.parcels SELECT * FROM lake.parcels",
        "ALTER TABLE lake.parcels ALTER size TYPE bigint, ALTER ratio TYPE float8, ALTER charge TYPE numeric(30, 2)",
        "ALTER TABLE lake.parcels RENAME scanned_at TO seen_at",
        "ALTER TABLE lake.parcels ADD COLUMN extra int",
        "UPDATE lake.parcels SET extra = 1 WHERE id > 19990",
        "ALTER TABLE lake.parcels DROP COLUMN extra, ADD COLUMN extra text",
        """
        CREATE MATERIALIZED VIEW lake."per hub+minute" AS SELECT window_start, hub_id, count(*) AS scan_count
        FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, hub_id
        """,
        "CREATE TABLE lake.archive (ts timestamp, hub_id integer)",
        "CREATE SINK archiver INTO lake.archive AS SELECT ts, hub_id FROM scans",
        "ALTER TABLE lake.archive RENAME hub_id TO hub",
        "CREATE VIEW lake.plain_view AS SELECT 1 AS one",
        "CREATE USER reader PASSWORD 'reader password'",
        "GRANT USAGE ON SCHEMA lake TO reader",
        "GRANT SELECT ON ALL TABLES IN SCHEMA lake TO reader",
        "CREATE TABLE lake.restricted (id int)");
    importTimestamps();
    createChangedTable();
    // The second round updates a few of the view's rows, which gives it a deletion vector.
    sendScans(500);
    sendScans(3);
  }

  /** Gives files vectors of workers, of several statements, and one that a master has merged. */
  private static void createChangedTable() throws SQLException {
    fixture.executeSql(
        "CREATE TABLE lake.changed WITH (partitioning = 'hub', update_mode = 'merge-on-read') AS SELECT i AS id, i % 3 AS hub, 'new' AS note FROM generate_series(1, 1000) t(i)",
        "DELETE FROM lake.changed WHERE id % 10 = 0",
        "UPDATE lake.changed SET note = 'late' WHERE id < 20; DELETE FROM lake.changed WHERE id = 1",
        "GRANT SELECT ON lake.changed TO reader");
    try (Connection connection = fixture.getCluster().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; DELETE FROM lake.changed WHERE id = 501");
      fixture.executeSql("DELETE FROM lake.changed WHERE id = 504");
      statement.execute("COMMIT");
    }
  }

  private static void importTimestamps() throws SQLException {
    Prerequisites.requireProgram(
        "test -x \"$CROSSDOCK_PYICEBERG_PYTHON\"", "pyiceberg as .ci/run does");
    CommandResult result =
        fixture
            .getCluster()
            .runClient(
                WRITE_FILES_SCRIPT,
                System.getenv("CROSSDOCK_PYICEBERG_PYTHON"),
                "-",
                importDirectory.toString());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    fixture.executeSql(
        "CREATE TABLE lake.imported (unit text, ts timestamp) WITH (partitioning = 'day(ts)')",
        "INSERT INTO lake.imported VALUES ('inserted', '2025-12-31 10:00:01')",
        "CALL system.add_files('lake.imported', '%s')".formatted(importDirectory),
        "GRANT SELECT ON lake.imported TO reader");
  }

  @Test
  void addsTimestampsOfEveryUnitOnceAndInOneSnapshot() throws SQLException {
    assertThat(fixture.queryRows("SELECT unit, ts::date FROM lake.imported ORDER BY ts"))
        .containsExactly(
            "inserted|2025-12-31",
            "us|2026-01-01",
            "ms|2026-01-02",
            "ns|2026-01-03",
            "int96|2026-01-04");
    assertThat(
            fixture.queryRows(
                "SELECT row_count FROM lake.\"imported$snapshots\" ORDER BY valid_from"))
        .containsExactly("1", "5");
    assertThatThrownBy(() ->
            fixture.executeSql(
                "CALL system.add_files('lake.imported', '%s/ms.parquet')"
                    .formatted(importDirectory)))
        .hasMessageContaining("already in the table");
  }

  private static void sendScans(int hubCount) throws Exception {
    fixture.sendEvents(
        "scans",
        0,
        IntStream.range(0, hubCount)
            .mapToObj("{'ts': '2026-03-15 10:00:01', 'hub_id': %d}"::formatted)
            .toArray(String[]::new));
    fixture.waitUntilCommitted("per hub+minute", "archiver");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void pyIcebergReadsEqualRowsWithinItsGrants() throws Exception {
    assertEqualRows("CROSSDOCK_PYICEBERG_PYTHON", "pyiceberg");
  }

  @Test
  void sparkReadsEqualRows() throws Exception {
    assertEqualRows("CROSSDOCK_SPARK_PYTHON", "spark");
  }

  private static void assertEqualRows(String pythonVariable, String clientName)
      throws SQLException {
    Prerequisites.requireProgram(
        "test -x \"$%s\"".formatted(pythonVariable), clientName + " as .ci/run does");
    CommandResult result =
        fixture
            .getCluster()
            .runClient(
                SqlResources.readText("clients/%s_client.py".formatted(clientName)),
                Stream.concat(Stream.of(System.getenv(pythonVariable), "-"), TABLE_NAMES.stream())
                    .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    List<String> expectedRows = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      expectedRows.addAll(fixture.queryRows("SELECT '%1$s', * FROM lake.\"%1$s\"".formatted(name)));
    }
    assertThat(result.output().lines().sorted().toList())
        .hasSize(18_000 + 500 + 503 + 5 + 897)
        .isEqualTo(expectedRows.stream().sorted().toList());
  }

  @Test
  void loadedVersionStaysReadableAfterItsFilesAreReplaced() throws Exception {
    Prerequisites.requireProgram(
        "test -x \"$CROSSDOCK_PYICEBERG_PYTHON\"", "pyiceberg as .ci/run does");
    fixture.executeSql(
        "CREATE TABLE leased WITH (snapshot_retention = '0') AS SELECT 1 AS version");
    String script =
        OPEN_CATALOG_SCRIPT
            + """
            import subprocess, time
            old_table = catalog.load_table("public.leased")
            subprocess.run(["psql", "-Xqc", "INSERT OVERWRITE leased SELECT 2"], check=True)
            time.sleep(3)  # Three rounds of the garbage collector.
            for table in old_table, catalog.load_table("public.leased"):
                print(table.scan().to_arrow()["version"][0])
            """;
    CommandResult result =
        fixture.getCluster().runClient(script, System.getenv("CROSSDOCK_PYICEBERG_PYTHON"), "-");
    assertThat(result.output().lines()).as(result.errorOutput()).containsExactly("1", "2");
  }

  /** Returns the values of {@code value} in the rows that PyIceberg finds for {@code rowFilter}. */
  private static List<String> readWithPyIceberg(String tableName, String rowFilter) {
    return readWithPyIceberg(tableName, rowFilter, "*");
  }

  /** Returns the values of {@code selectedField}, or those of {@code value} if it is "*". */
  private static List<String> readWithPyIceberg(
      String tableName, String rowFilter, String selectedField) {
    Prerequisites.requireProgram(
        "test -x \"$CROSSDOCK_PYICEBERG_PYTHON\"", "pyiceberg as .ci/run does");
    String script =
        OPEN_CATALOG_SCRIPT
            + """
            scan = catalog.load_table(sys.argv[1]).scan(row_filter=sys.argv[2], selected_fields=(sys.argv[3],))
            for value in scan.to_arrow()[sys.argv[3].replace("*", "value")]:
                print(value.as_py())
            """;
    CommandResult result =
        fixture
            .getCluster()
            .runClient(
                script,
                System.getenv("CROSSDOCK_PYICEBERG_PYTHON"),
                "-",
                tableName,
                rowFilter,
                selectedField);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output().lines().toList();
  }

  @Test
  void pyIcebergFindsTheRowOfAUuidPartition() throws SQLException {
    String value = "f79c3e09-677c-4bbd-a479-3f349cb785e7";
    fixture.executeSql(
        "CREATE TABLE tenants WITH (partitioning = 'value') AS SELECT '%s'::uuid AS value"
            .formatted(value),
        "CREATE OR REPLACE TABLE tenants AS SELECT * FROM tenants");
    assertThat(readWithPyIceberg("public.tenants", "value = '%s'".formatted(value)))
        .containsExactly(value);
  }

  @Test
  void pyIcebergReadsTheDirectoryValueZero(@TempDir Path directory) throws Exception {
    createTableWithDirectoryValue("hours", 0, directory);
    assertThat(readWithPyIceberg("public.hours", "true")).containsExactly("0");
  }

  @Test
  @ExpectedFailure("Expecting actual:\\s+\\[]")
  void pyIcebergFiltersOnAnUnselectedDirectoryValue(@TempDir Path directory) throws Exception {
    createTableWithDirectoryValue("minutes", 1, directory);
    assertThat(readWithPyIceberg("public.minutes", "value = 1", "id")).containsExactly("5");
  }

  @Test
  void pyIcebergFindsTheBucketOfANegativeNumeric() throws SQLException {
    fixture.executeSql(
        "CREATE TABLE refunds WITH (partitioning = 'bucket(value, 1000)') AS SELECT (-1.28)::numeric(9, 2) AS value");
    assertThat(readWithPyIceberg("public.refunds", "value = -1.28")).containsExactly("-1.28");
  }

  private static void createTableWithDirectoryValue(String tableName, int value, Path directory)
      throws Exception {
    fixture.executeSql("CREATE TABLE %s (id int, value int)".formatted(tableName));
    addFileWithDirectoryValue(tableName, Integer.toString(value), directory);
  }

  private static void addFileWithDirectoryValue(String tableName, String value, Path directory)
      throws Exception {
    Path file = Files.createDirectories(directory.resolve("value=" + value)).resolve("a.parquet");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute("COPY (SELECT 5 AS id) TO '%s'".formatted(file));
    }
    fixture.executeSql("CALL system.add_files('%s', '%s')".formatted(tableName, directory));
  }

  @Test
  void pyIcebergFindsTheRowOfAnExistingIdentityPartitionOfUuids(@TempDir Path directory)
      throws Exception {
    String value = "079c3e09-677c-4bbd-a479-3f349cb785e7";
    Schema schema = new Schema(Types.NestedField.optional(1, "value", Types.UUIDType.get()));
    EmptyTables.registerTable(
        fixture.getCluster(),
        "old_tenants",
        PartitionSpec.builderFor(schema).identity("value").build(),
        directory);
    fixture.executeSql("INSERT INTO old_tenants VALUES ('%s')".formatted(value));
    assertThat(readWithPyIceberg("public.old_tenants", "value = '%s'".formatted(value)))
        .containsExactly(value);
  }

  @Test
  @ExpectedFailure("Expecting actual:\\s+\\[]")
  void pyIcebergFindsTheAddedRowOfAnExistingIdentityPartitionOfUuids(@TempDir Path directory)
      throws Exception {
    String value = "079c3e09-677c-4bbd-a479-3f349cb785e7";
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "value", Types.UUIDType.get()));
    EmptyTables.registerTable(
        fixture.getCluster(),
        "added_tenants",
        PartitionSpec.builderFor(schema).identity("value").build(),
        Files.createDirectory(directory.resolve("table")));
    addFileWithDirectoryValue("added_tenants", value, directory.resolve("files"));
    assertThat(readWithPyIceberg("public.added_tenants", "value = '%s'".formatted(value)))
        .containsExactly(value);
  }
}
