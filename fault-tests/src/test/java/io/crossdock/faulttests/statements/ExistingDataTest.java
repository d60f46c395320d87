package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.EmptyTables;
import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** system.register_table and system.add_files, on files that DuckDB and Iceberg's library wrote. */
class ExistingDataTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster("--workers=1");

  @TempDir Path directory;

  private Path writeParquet(String name, String query) throws SQLException {
    Path file = directory.resolve(name);
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      executeSql(duckDb, "COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, file));
    }
    return file;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.sorted().toList();
    }
  }

  /** Creates a table with the ids 0 to 19, in two snapshots. */
  private Table createForeignTable(int formatVersion) throws Exception {
    Table table =
        new BaseTable(
            new LocalTableOperations(
                directory,
                new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
                formatVersion),
            "foreign");
    for (int start = 0; start < 20; start += 10) {
      Path file =
          writeParquet(
              start + ".parquet",
              "SELECT range AS id FROM range(%d, %d)".formatted(start, start + 10));
      table
          .newAppend()
          .appendFile(
              DataFiles.builder(PartitionSpec.unpartitioned())
                  .withPath(file.toString())
                  .withFileSizeInBytes(Files.size(file))
                  .withRecordCount(10)
                  .build())
          .commit();
    }
    return table;
  }

  private static void dropAndWaitForDeletion(Connection connection, String table) throws Exception {
    Path metadata =
        Path.of(
            queryRows(
                    connection,
                    "SELECT metadata_location FROM system.tables WHERE name = '%s'"
                        .formatted(table))
                .getFirst());
    executeSql(connection, "DROP TABLE " + table);
    TestCluster.waitUntil("the table's own files are deleted", () -> !Files.exists(metadata));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void registeredTableChangesNoForeignFile(int formatVersion) throws Exception {
    createForeignTable(formatVersion);
    List<Path> foreignFiles = listFiles();
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection, "CALL system.register_table('public', 'events', '%s')".formatted(directory));
      assertThat(queryRows(connection, "SELECT count(*), sum(id) FROM events"))
          .containsExactly("20|190");
      executeSql(connection, "INSERT INTO events VALUES (100)");
      executeSql(connection, "DELETE FROM events WHERE id < 5");
      assertThat(queryRows(connection, "SELECT count(*), sum(id) FROM events"))
          .containsExactly("16|280");
      executeSql(connection, "INSERT OVERWRITE events VALUES (7)");
      executeSql(connection, "CALL system.expire_snapshots('events')");
      dropAndWaitForDeletion(connection, "events");
    }
    assertThat(listFiles()).isEqualTo(foreignFiles);
  }

  /** A registration rewrites the manifests, from which these columns take their values. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void registrationKeepsPartitionValues(int formatVersion) throws Exception {
    Table table = createForeignTable(formatVersion);
    table
        .updateSchema()
        .addColumn("tenant", Types.UUIDType.get())
        .addColumn("price", Types.DecimalType.of(9, 2))
        .addColumn("code", Types.FixedType.ofLength(2))
        .addColumn("hub", Types.StringType.get())
        .commit();
    table
        .updateSpec()
        .addField("tenant")
        .addField("price")
        .addField("code")
        .addField("hub")
        .commit();
    String tenant = "079c3e09-677c-4bbd-a479-3f349cb785e7";
    Path file = writeParquet("partitioned.parquet", "SELECT 20::bigint AS id");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .withPartitionValues(List.of(tenant, "-1.50", "ab", "Kiel"))
                .build())
        .commit();
    table.updateSpec().removeField("hub").commit();
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection, "CALL system.register_table('public', 'tenants', '%s')".formatted(directory));
      assertThat(
              queryRows(
                  connection,
                  "SELECT id, price, encode(code, 'escape'), hub FROM tenants WHERE tenant = '%s'"
                      .formatted(tenant)))
          .containsExactly("20|-1.50|ab|Kiel");
      assertThat(queryRows(connection, "SELECT count(*) FROM tenants")).containsExactly("21");
      executeSql(connection, "DROP TABLE tenants");
    }
  }

  /** The manifest has no column bounds, and the table has no name mapping. */
  @ParameterizedTest
  @CsvSource({
    "id, 77, 100",
    "id, 77, __HIVE_DEFAULT_PARTITION__",
    "due_year, 56, 50",
    "code, warehouse-north-1, warehouse-north-2",
    "id_bucket, 0, 1"
  })
  void refusesAFileThatContradictsItsPartition(
      String fieldName, String correctValue, String wrongValue) throws Exception {
    Table table = createForeignTable(2);
    table
        .updateSchema()
        .addColumn("due", Types.DateType.get())
        .addColumn("code", Types.StringType.get())
        .commit();
    table
        .updateSpec()
        .addField(
            fieldName,
            switch (fieldName) {
              case "due_year" -> Expressions.year("due");
              case "id_bucket" -> Expressions.bucket("id", 1);
              default -> Expressions.ref(fieldName);
            })
        .commit();
    String registration =
        "CALL system.register_table('public', 'registered', '%s')".formatted(directory);
    try (Connection connection = CLUSTER.connectAdmin()) {
      appendToPartition(table, "correct.parquet", fieldName + "=" + correctValue);
      executeSql(connection, registration);
      assertThat(queryRows(connection, "SELECT id FROM registered WHERE id = 77"))
          .containsExactly("77");
      executeSql(connection, "DROP TABLE registered");

      appendToPartition(table, "wrong.parquet", fieldName + "=" + wrongValue);
      assertThatThrownBy(() -> executeSql(connection, registration))
          .hasMessageContainingAll("wrong.parquet", "partition")
          .hasFieldOrPropertyWithValue("SQLState", "XX001");
    }
  }

  /** Of two buckets, 1 and 4 are in the first and 3 is in the second, so the bounds are right. */
  @Test
  void refusesAFileWithFieldIdsThatContradictsItsBucket() throws Exception {
    Table table = createForeignTable(2);
    table.updateSpec().addField("id_bucket", Expressions.bucket("id", 2)).commit();
    Path file = directory.resolve("mixed.parquet");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      executeSql(
          duckDb,
          "COPY (SELECT unnest([1, 3, 4])::bigint AS id) TO '%s' (FORMAT parquet, FIELD_IDS {id: 1})"
              .formatted(file));
    }
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withPartitionPath("id_bucket=0")
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(3)
                .build())
        .commit();
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertThatThrownBy(() ->
              executeSql(
                  connection,
                  "CALL system.register_table('public', 'mixed', '%s')".formatted(directory)))
          .hasMessageContainingAll("mixed.parquet", "partition")
          .hasFieldOrPropertyWithValue("SQLState", "XX001");
    }
  }

  private void appendToPartition(Table table, String fileName, String partitionPath)
      throws Exception {
    Path file =
        writeParquet(
            fileName,
            "SELECT 77::bigint AS id, DATE '2026-03-01' AS due, 'warehouse-north-1' AS code");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withPartitionPath(partitionPath)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
  }

  @ParameterizedTest
  @CsvSource({"infinity, >, Europe/Berlin", "-infinity, <, America/New_York"})
  void keepsInfiniteDatesAndTimestamps(String value, String operator, String zone)
      throws Exception {
    String columns = "SELECT v::date AS d, v::timestamp AS ts, v::timestamptz AS tz";
    String rows = " FROM (VALUES ('%s'), ('2026-03-01'), (NULL)) t(v)".formatted(value);
    Path file = writeParquet("micros.parquet", columns + rows);
    Path nanosFile =
        writeParquet("nanos.parquet", columns.replace("timestamp ", "timestamp_ns ") + rows);
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "SET TIME ZONE '%s'".formatted(zone));
      executeSql(
          connection,
          "CREATE TABLE terms AS SELECT * FROM read_parquet('%s')".formatted(nanosFile));
      executeSql(connection, "CALL system.add_files('terms', '%s')".formatted(file));
      executeSql(
          connection,
          "CREATE TABLE daily_terms WITH (partitioning = 'day(ts)') AS SELECT * FROM terms");

      for (String table : List.of("terms", "daily_terms")) {
        for (String column : List.of("d", "ts", "tz")) {
          assertThat(
                  queryRows(
                      connection,
                      "SELECT %1$s, %1$s::date, %1$s::timestamp, %1$s::timestamptz, isfinite(%1$s)::text FROM %2$s WHERE %1$s::date %3$s '2027-01-01' AND %1$s %3$s '2025-01-01'"
                          .formatted(column, table, operator)))
              .hasSize(2)
              .containsOnly((value + "|").repeat(4) + "false");
          assertThat(
                  queryRows(
                      connection,
                      "SELECT extract(year FROM %1$s) FROM %2$s WHERE isfinite(%1$s)"
                          .formatted(column, table)))
              .containsExactly("2026", "2026");
          for (String expression :
              List.of(
                  "%s - INTERVAL '1 year'",
                  "30 + date(%s)", "date_trunc('year', %s)", "%s AT TIME ZONE 'Asia/Tokyo'")) {
            assertThat(
                    queryRows(
                        connection,
                        "SELECT %1$s FROM %2$s WHERE %1$s NOT BETWEEN '2020-01-01' AND '2030-01-01'"
                            .formatted(expression.formatted(column), table)))
                .containsExactly(value, value);
          }
          for (String expression :
              List.of(
                  "extract(year FROM %s)",
                  "%1$s - %1$s", "to_char(%s, 'YYYY')", "%s::timestamp::time")) {
            assertThatThrownBy(() ->
                    queryRows(
                        connection,
                        "SELECT %s FROM %s".formatted(expression.formatted(column), table)))
                .hasMessageContaining("infinite date or timestamp");
          }
        }
        executeSql(connection, "DROP TABLE " + table);
      }
    }
  }

  @Test
  void equalityDeletesAreRefused() throws Exception {
    Table table = createForeignTable(2);
    Path deletes = writeParquet("deletes.parquet", "SELECT 3::bigint AS id");
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withFormat(FileFormat.PARQUET)
                .withPath(deletes.toString())
                .withFileSizeInBytes(Files.size(deletes))
                .withRecordCount(1)
                .build())
        .commit();
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertSqlState(
              connection,
              "CALL system.register_table('public', 'deleted', '%s')".formatted(directory),
              "0A000")
          .hasMessageContaining("equality deletes");
      assertSqlState(connection, "SELECT * FROM deleted", "42P01");
    }
  }

  @Test
  void addedFilesAreReadInPlaceAndNeverDeleted(@TempDir Path linkDirectory) throws Exception {
    for (int start : List.of(0, 10)) {
      writeParquet(
          start + ".parquet",
          "SELECT DATE '2026-03-01' + range::int AS due, range::int AS id, 'hub' || range AS hub FROM range(%d, %d)"
              .formatted(start, start + 10));
    }
    Path incomplete = writeParquet("_incomplete", "SELECT 1 AS id");
    Path nullId =
        writeParquet("_null-id", "SELECT NULL::int AS id, DATE '2026-03-01' AS due, '' AS hub");
    List<Path> foreignFiles = listFiles();
    String call = "CALL system.add_files('public.history', '%s')";
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE history (id bigint NOT NULL, due date, hub text) WITH (partitioning = 'day(due), bucket(id, 4)'); INSERT INTO history VALUES (100, '2026-03-13', 'own')");
      executeSql(connection, call.formatted(directory));
      assertThat(
              queryRows(
                  connection,
                  "SELECT hub FROM history WHERE due = '2026-03-13' AND id IN (12, 100)"))
          .containsExactlyInAnyOrder("hub12", "own");
      assertSqlState(connection, call.formatted(directory), "42710");
      assertSqlState(connection, call.formatted(incomplete), "42804");
      assertSqlState(connection, call.formatted(nullId), "42804");
      String metadata =
          queryRows(
                  connection, "SELECT metadata_location FROM system.tables WHERE name = 'history'")
              .getFirst();
      assertSqlState(
          connection, call.formatted(metadata.replaceFirst("metadata/[^/]*$", "data")), "22023");
      assertThat(executeSql(connection, "UPDATE history SET id = -id WHERE hub = 'hub3'"))
          .isEqualTo(1);
      assertThat(queryRows(connection, "SELECT count(*), sum(id) FROM history"))
          .containsExactly("21|284");
      assertSqlState(connection, call.formatted(directory.resolve("0.parquet")), "42710");
      Path fileLink =
          Files.createSymbolicLink(linkDirectory.resolve("file"), directory.resolve("10.parquet"));
      assertSqlState(connection, call.formatted(fileLink), "42710");
      Path warehouseLink =
          Files.createSymbolicLink(
              linkDirectory.resolve("table"),
              Path.of(metadata.replaceFirst("^file:", "")).getParent().getParent());
      assertSqlState(connection, call.formatted(warehouseLink.resolve("data")), "22023");
      assertSqlState(
          connection, "COPY history TO '%s/new/rows.csv'".formatted(warehouseLink), "22023");
      assertSqlState(
          connection,
          "CALL system.register_table('public', 'linked', '%s')".formatted(warehouseLink),
          "22023");
      executeSql(connection, "TRUNCATE history");
      executeSql(connection, "CALL system.expire_snapshots('history')");
      executeSql(connection, call.formatted(directory));
      assertThat(queryRows(connection, "SELECT count(*) FROM history")).containsExactly("20");
      dropAndWaitForDeletion(connection, "history");
    }
    assertThat(listFiles()).isEqualTo(foreignFiles);
  }

  @Test
  void addedFilesFollowRenamedAndDroppedColumns() throws Exception {
    writeParquet("a.parquet", "SELECT 1 AS id, 'north' AS hub, 2 AS size");
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE evolved (id int, hub text, size int) WITH (partitioning = 'hub')");
      executeSql(connection, "CALL system.add_files('evolved', '%s')".formatted(directory));
      executeSql(
          connection,
          "ALTER TABLE evolved RENAME id TO key; ALTER TABLE evolved RENAME hub TO region; ALTER TABLE evolved DROP size");
      assertSqlState(connection, "ALTER TABLE evolved ADD size int", "42701");
      assertSqlState(connection, "ALTER TABLE evolved RENAME key TO size", "42701");
      executeSql(
          connection,
          "CALL system.add_files('evolved', '%s')"
              .formatted(writeParquet("b.parquet", "SELECT 3 AS key, 'south' AS region")));
      assertThat(queryRows(connection, "SELECT * FROM evolved WHERE key > 0"))
          .containsExactlyInAnyOrder("1|north", "3|south");
    }
  }

  private String formatRegistration(String tableName) {
    return "CALL system.register_table('public', '%s', '%s')".formatted(tableName, directory);
  }

  @Test
  void missingColumnsTakePartitionValuesAndInitialDefaults() throws Exception {
    Table table = createForeignTable(3);
    table
        .updateSchema()
        .addColumn("region", Types.StringType.get())
        .addColumn("country", Types.StringType.get(), Literal.of("DE"))
        .commit();
    table.updateSpec().addField("region").commit();
    Path file = writeParquet("north.parquet", "SELECT range AS id FROM range(20, 22)");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withPartitionPath("region=north")
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(2)
                .build())
        .commit();
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, formatRegistration("projected"));
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM projected WHERE region = 'north' OR id = 0 ORDER BY id"))
          .containsExactly("0|null|DE", "20|north|DE", "21|north|DE");
      assertSqlState(connection, "INSERT INTO projected (id) VALUES (2)", "0A000")
          .hasMessageContaining("write default");
    }
  }

  @Test
  void renamedColumnOfFileWithoutIdsRequiresNameMapping() throws Exception {
    Table table = createForeignTable(2);
    table.updateSchema().renameColumn("id", "code").commit();
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertSqlState(connection, formatRegistration("renamed"), "0A000")
          .hasMessageContaining("no field ids");
      table
          .updateProperties()
          .set(TableProperties.DEFAULT_NAME_MAPPING, "[{\"field-id\": 1, \"names\": [\"id\"]}]")
          .commit();
      executeSql(connection, formatRegistration("renamed"));
      executeSql(
          connection,
          "CALL system.add_files('renamed', '%s')"
              .formatted(writeParquet("new.parquet", "SELECT 100 AS CODE")));
      executeSql(connection, "DELETE FROM renamed WHERE code = 5");
      assertThat(queryRows(connection, "SELECT count(code), sum(code) FROM renamed"))
          .containsExactly("20|285");
      assertSqlState(connection, "ALTER TABLE renamed ADD COLUMN id bigint", "42701");
    }
  }

  @Test
  void directoryWithMetadataOfTwoTablesIsRefused() throws Exception {
    Table dropped = createForeignTable(2);
    Files.writeString(
        directory.resolve("metadata/00000-new.metadata.json"),
        TableMetadataParser.toJson(
            new LocalTableOperations(directory, dropped.schema(), 2).current()));
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertSqlState(connection, formatRegistration("recreated"), "22023")
          .hasMessageContaining("two tables");
    }
  }

  @Test
  void icebergLibraryPrunesNoFileWithMatchingUuid() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE uuids AS SELECT md5(i::text)::uuid AS x FROM generate_series(1, 20) g(i)");
      String location =
          queryRows(connection, "SELECT metadata_location FROM system.tables WHERE name = 'uuids'")
              .getFirst();
      assertThat(
              IcebergPruning.findPrunedUuids(
                  location, "x", queryRows(connection, "SELECT x FROM uuids")))
          .isEmpty();
    }
  }

  @Test
  void positionDeletesBecomeDeletionVectors() throws Exception {
    Table table = createForeignTable(2);
    Path deletes =
        writeParquet(
            "deletes.parquet",
            "SELECT * FROM (VALUES ('%1$s/0.parquet', 3), ('%1$s/10.parquet', 1), ('%1$s/rewritten.parquet', 0)) t(file_path, pos)"
                .formatted(directory));
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withPath(deletes.toString())
                .withFileSizeInBytes(Files.size(deletes))
                .withRecordCount(3)
                .build())
        .commit();
    List<Path> foreignFiles = listFiles();
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, formatRegistration("merged"));
      assertThat(queryRows(connection, "SELECT count(*), sum(id) FROM merged"))
          .containsExactly("18|176");
      executeSql(connection, "DELETE FROM merged WHERE id = 12");
      assertThat(queryRows(connection, "SELECT count(*), sum(id) FROM merged"))
          .containsExactly("17|164");
      dropAndWaitForDeletion(connection, "merged");
    }
    assertThat(listFiles()).isEqualTo(foreignFiles);
  }

  @Test
  void parameterizedInsertFailsAtOnceForNullInARequiredElement(@TempDir Path tableDirectory)
      throws Exception {
    Schema schema =
        new Schema(
            Types.NestedField.optional(
                1, "stops", Types.ListType.ofRequired(2, Types.IntegerType.get())));
    EmptyTables.registerTable(
        CLUSTER.getCluster(),
        "required_stops",
        PartitionSpec.builderFor(schema).build(),
        tableDirectory);
    try (Connection connection = DriverManager.getConnection(CLUSTER.getCluster().getJdbcUrl());
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO required_stops VALUES (?::int[])")) {
      connection.setAutoCommit(false);
      insert.setString(1, "{1,2}");
      assertThat(insert.executeUpdate()).isOne();
      insert.setString(1, "{1,NULL}");
      assertThatThrownBy(insert::executeUpdate).hasMessageContaining("not-null constraint");
    }
  }
}
