package io.crossdock.master.statement.foreign;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's library changes the tables, as another engine would. */
@Timeout(300)
class ForeignIcebergTest {
  private static final Schema SCHEMA =
      new Schema(
          NestedField.optional(1, "id", Types.IntegerType.get()),
          NestedField.optional(2, "hub", Types.StringType.get()),
          NestedField.optional(3, "weight", Types.IntegerType.get()));
  private static final PartitionSpec BY_HUB =
      PartitionSpec.builderFor(SCHEMA).identity("hub").build();

  @TempDir static Path clusterDirectory;
  @TempDir static Path lakeDirectory;
  private static InProcessCluster cluster;
  private static MockRestCatalog catalog;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(clusterDirectory, 1, 2);
    catalog = new MockRestCatalog(lakeDirectory);
    session = cluster.openSession("master-1");
    runSql(session, "CREATE SECRET lake_token AS '%s'".formatted(MockRestCatalog.TOKEN));
    createCatalog("lake", "lake_token");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
    catalog.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void followsTheRowsAndColumnsOfItsOwner(int formatVersion) throws IOException {
    Table table = catalog.createTable("live", SCHEMA, BY_HUB, formatVersion);
    assertRows("TABLE lake.sales.live");
    assertRows("DESCRIBE lake.sales.live", "id|integer", "hub|text", "weight|integer");
    appendRows(table, "Kiel", "(1, 'Kiel', 10)");
    assertRows("TABLE lake.sales.live", "1|Kiel|10");
    table.updateSchema().renameColumn("weight", "mass").commit();
    table.updateSchema().addColumn("weight", Types.LongType.get()).commit();
    appendRows(table, "Ulm", "(2, 'Ulm', 20)");
    assertRows(
        "SELECT live.mass, sales.live.weight IS NULL FROM lake.sales.live WHERE lake.sales.live.hub = 'Ulm'",
        "20|t");
    assertSqlState(session, "SELECT other.sales.live.id FROM lake.sales.live", "42P01");
    assertSqlState(session, "TABLE lake.sales.missing", "42P01");
    assertSqlState(session, "TABLE missing.sales.live", "0A000");
  }

  @Test
  void allReferencesOfAStatementReadOneSnapshot() throws IOException {
    Table table = catalog.createTable("moving", SCHEMA, PartitionSpec.unpartitioned(), 2);
    runSql(session, "CREATE VIEW moving_view AS SELECT count(*) AS n FROM lake.sales.moving");
    DataFile file = createDataFile(table, null, "(1, 'Kiel', 10)");
    catalog.setLoadListener(() -> table.newAppend().appendFile(file).commit());
    try {
      assertRows("SELECT n = (SELECT count(*) FROM lake.sales.moving) FROM moving_view", "t");
    } finally {
      catalog.setLoadListener(() -> {});
    }
  }

  @Test
  void appliesPositionDeletes() throws IOException {
    Table table = catalog.createTable("positions", SCHEMA, PartitionSpec.unpartitioned(), 2);
    DataFile first = appendRows(table, null, "(1, 'a', 1), (2, 'a', 2), (3, 'a', 3)");
    appendRows(table, null, "(4, 'a', 4), (5, 'a', 5)");
    Path path = lakeDirectory.resolve("positions.parquet");
    runSql(
        session,
        "COPY (SELECT '%s' AS file_path, 1::bigint AS pos) TO '%s' (FORMAT parquet)"
            .formatted(first.location(), path));
    table
        .newRowDelta()
        .addDeletes(describeDeletes(table, null, path).ofPositionDeletes().build())
        .commit();
    assertRows("SELECT id FROM lake.sales.positions", "1", "3", "4", "5");
    assertRows("SELECT count(*) FROM lake.sales.positions", "4");
  }

  @Test
  void equalityDeletesApplyToEarlierFilesOfTheirPartition() throws IOException {
    Table table = catalog.createTable("upserts", SCHEMA, BY_HUB, 2);
    appendRows(table, "Kiel", "(1, 'Kiel', 10), (2, 'Kiel', 20), (NULL, 'Kiel', 30)");
    appendRows(table, "Ulm", "(1, 'Ulm', 40), (3, 'Ulm', 50)");
    Path deleted = writeRows("(1, 'Kiel', 0), (NULL, 'Kiel', 0)");
    table
        .newRowDelta()
        .addDeletes(describeDeletes(table, "Kiel", deleted).ofEqualityDeletes(1).build())
        .addRows(createDataFile(table, "Kiel", "(1, 'Kiel', 11)"))
        .commit();
    assertRows("SELECT weight FROM lake.sales.upserts", "11", "20", "40", "50");
    assertRows("SELECT weight FROM lake.sales.upserts WHERE id = 1 AND hub = 'Kiel'", "11");

    // A delete file without a partition applies to all, also after its column is dropped.
    table.updateSpec().removeField("hub").commit();
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(table, null, writeRows("(0, '', 50), (0, '', 20)"))
                .ofEqualityDeletes(3)
                .build())
        .commit();
    table.updateSchema().deleteColumn("weight").commit();
    assertRows("TABLE lake.sales.upserts", "1|Kiel", "1|Ulm");
  }

  @Test
  void insertCommitsWithItsTransactionOrNotAtAll() {
    Table table = catalog.createTable("scores", SCHEMA, BY_HUB, 2);
    String insert =
        "INSERT INTO lake.sales.scores (id, hub) SELECT i, 'h' || i % 2 FROM generate_series(1, 4) t(i)";
    runSql(session, "CREATE TABLE local_scores (id int)");
    runSql(session, "BEGIN; %s; ROLLBACK".formatted(insert));
    assertSqlState(session, insert + "; INSERT INTO local_scores VALUES (1)", "25001");
    assertSqlState(session, "INSERT INTO local_scores VALUES (1); " + insert, "25001");
    assertSqlState(
        session,
        "INSERT INTO lake.sales.scores (id) SELECT 1 / (i - 2) FROM generate_series(1, 4) t(i)",
        "22012");
    assertThat(table.snapshots()).isEmpty();
    assertRows("TABLE local_scores");

    runSql(session, "BEGIN; %s; SAVEPOINT s; ROLLBACK TO s; COMMIT".formatted(insert));
    runSql(session, insert);
    assertThat(table.snapshots()).hasSize(2);
    assertRows(
        "SELECT hub, count(*), sum(id) FROM lake.sales.scores GROUP BY hub", "h0|4|12", "h1|4|8");
  }

  @Test
  void insertFailsAfterAChangeOfTheColumnsAndCommitsOnceAfterALostReply() {
    Table table = catalog.createTable("racing", SCHEMA, PartitionSpec.unpartitioned(), 2);
    runSql(session, "BEGIN; INSERT INTO lake.sales.racing VALUES (1, 'Kiel', 10)");
    table.updateSchema().deleteColumn("weight").commit();
    assertSqlState(session, "COMMIT", "40001");

    catalog.setCommitStatusCode(504);
    try {
      runSql(session, "INSERT INTO lake.sales.racing VALUES (2, 'Ulm')");
    } finally {
      catalog.setCommitStatusCode(200);
    }
    assertRows("TABLE lake.sales.racing", "2|Ulm");
  }

  @Test
  void aJobNeverRepeatsACommitWhoseOutcomeIsUnknown() {
    Table table = catalog.createTable("nightly", SCHEMA, PartitionSpec.unpartitioned(), 2);
    runSql(
        session,
        "CREATE JOB nightly AS $$ INSERT INTO lake.sales.nightly VALUES (1); INSERT INTO lake.sales.nightly VALUES (2) $$");
    runSql(session, "WAIT FOR JOB nightly");
    assertRows("SELECT id FROM lake.sales.nightly", "1", "2");

    catalog.setDropsCommitReplies(true);
    try {
      runSql(session, "EXECUTE JOB nightly");
      assertSqlState(session, "WAIT FOR JOB nightly", "08007");
    } finally {
      catalog.setDropsCommitReplies(false);
    }
    assertThat(table.snapshots()).hasSize(3);
    assertRows("SELECT id FROM lake.sales.nightly", "1", "2", "1");
  }

  @Test
  void readsAndAppendsThroughGlue() throws IOException {
    Table table = catalog.createTable("glued", SCHEMA, BY_HUB, 2);
    appendRows(table, "Kiel", "(1, 'Kiel', 10)");
    try (MockGlue glue =
        new MockGlue(((BaseTable) table).operations().current().metadataFileLocation())) {
      runSql(session, "CREATE SECRET glue_key AS 'key-0815'");
      runSql(
          session,
          "CREATE CATALOG aws USING iceberg WITH (type = 'glue', region = 'eu-central-1', uri = '%s', access_key_id = 'test', secret_access_key = SECRET glue_key)"
              .formatted(glue.getUrl()));
      assertRows("TABLE aws.sales.parcels", "1|Kiel|10");
      assertRows("TABLE aws.information_schema.tables", "aws|sales|parcels");
      assertSqlState(session, "TABLE aws.sales.hive", "0A000");
      assertSqlState(session, "TABLE aws.sales.missing", "42P01");

      int id = 1;
      for (MockGlue.Fault fault : MockGlue.Fault.values()) {
        glue.setNextFault(fault);
        runSql(session, "INSERT INTO aws.sales.parcels VALUES (%d, 'Ulm', 0)".formatted(++id));
      }
      assertRows("SELECT id FROM aws.sales.parcels", "1", "2", "3", "4", "5");
      assertThat(glue.getTable().path("Description").asString()).isEqualTo("kept");
    }
  }

  @Test
  void aRoleNeedsAGrantOnTheTableOrItsCatalog() {
    catalog.createTable("granted", SCHEMA, BY_HUB, 2);
    catalog.createTable("hidden", SCHEMA, BY_HUB, 2);
    createCatalog("shared", "lake_token");
    runSql(session, "CREATE USER ana PASSWORD 'text'");
    try (Session ana = cluster.openSession("master-1", "ana")) {
      for (String sql :
          List.of(
              "TABLE shared.sales.granted",
              "TABLE shared.sales.missing",
              "TABLE shared.information_schema.tables",
              "DROP CATALOG shared",
              "GRANT SELECT ON CATALOG shared TO ana",
              "CREATE CATALOG own USING iceberg WITH (uri = '%s')".formatted(catalog.getUrl()))) {
        assertSqlState(ana, sql, "42501");
      }
      runSql(session, "GRANT SELECT ON shared.sales.granted TO ana");
      assertThat(runSql(ana, "TABLE shared.sales.granted")).isEmpty();
      assertThat(runSql(ana, "TABLE shared.information_schema.tables"))
          .containsExactly("shared|sales|granted");
      assertSqlState(ana, "TABLE shared.sales.hidden", "42501");
      assertSqlState(ana, "INSERT INTO shared.sales.granted VALUES (1)", "42501");

      runSql(session, "GRANT ALL ON CATALOG shared TO ana");
      runSql(ana, "INSERT INTO shared.sales.hidden VALUES (1)");
      runSql(session, "DROP CATALOG shared");
      createCatalog("shared", "lake_token");
      assertSqlState(ana, "TABLE shared.sales.granted", "42501");
    }
  }

  @Test
  void credentialsAreSecretsThatNoErrorQuotes() {
    catalog.createTable("guarded", SCHEMA, BY_HUB, 2);
    runSql(session, "CREATE SECRET rotated AS 'expired-0815'");
    createCatalog("rotating", "rotated");
    assertThatThrownBy(() -> runSql(session, "TABLE rotating.sales.guarded"))
        .hasMessageContaining("invalid header")
        .hasMessageNotContaining("0815")
        .hasNoCause();
    runSql(session, "ALTER SECRET rotated AS '%s'".formatted(MockRestCatalog.TOKEN));
    assertRows("TABLE rotating.sales.guarded");
    assertSqlState(session, "DROP SECRET rotated", "2BP01");
    for (String options :
        List.of(
            "uri = 'http://127.0.0.1:1', token = 'text'", "uri = 'http://ana:text@127.0.0.1:1'")) {
      assertSqlState(
          session, "CREATE CATALOG plain USING iceberg WITH (%s)".formatted(options), "22023");
    }
    assertRows("SELECT connector FROM system.catalogs WHERE name = 'rotating'", "iceberg");
  }

  @Test
  void refusesTheStatementsThatWouldNotFollowTheTable() {
    catalog.createTable("fixed", SCHEMA, BY_HUB, 2);
    for (String sql :
        List.of(
            "CREATE MATERIALIZED VIEW stale AS TABLE lake.sales.fixed",
            "SELECT * FROM lake.sales.fixed FOR VERSION AS OF 1",
            "DELETE FROM lake.sales.fixed",
            "INSERT OVERWRITE lake.sales.fixed VALUES (1)",
            "DROP TABLE lake.sales.fixed")) {
      assertSqlState(session, sql, "0A000");
    }
  }

  private static void createCatalog(String name, String secretName) {
    runSql(
        session,
        "CREATE CATALOG %s USING iceberg WITH (type = 'rest', uri = '%s', token = SECRET %s)"
            .formatted(name, catalog.getUrl(), secretName));
  }

  private static void assertRows(String query, String... expectedRows) {
    assertThat(runSql(session, query)).as(query).containsExactlyInAnyOrder(expectedRows);
  }

  /** Returns a Parquet file with the field ids of {@link #SCHEMA}. */
  private static Path writeRows(String values) throws IOException {
    runSql(session, "CREATE TABLE staged (id int, hub text, weight int)");
    runSql(session, "INSERT INTO staged VALUES " + values);
    String location = runSql(session, "SELECT file_path FROM \"staged$files\"").getFirst();
    Path copy =
        Files.copy(
            Path.of(location.replaceFirst("^file:", "")),
            lakeDirectory.resolve(UUID.randomUUID() + ".parquet"));
    runSql(session, "DROP TABLE staged");
    return copy;
  }

  private static DataFile appendRows(Table table, @Nullable String hub, String values)
      throws IOException {
    DataFile file = createDataFile(table, hub, values);
    table.newAppend().appendFile(file).commit();
    return file;
  }

  private static DataFile createDataFile(Table table, @Nullable String hub, String values)
      throws IOException {
    Path path = writeRows(values);
    DataFiles.Builder builder =
        DataFiles.builder(table.spec())
            .withPath(path.toString())
            .withFileSizeInBytes(Files.size(path))
            .withRecordCount(countRows(path));
    return (hub == null ? builder : builder.withPartitionPath("hub=" + hub)).build();
  }

  private static FileMetadata.Builder describeDeletes(Table table, @Nullable String hub, Path path)
      throws IOException {
    FileMetadata.Builder builder =
        FileMetadata.deleteFileBuilder(table.spec())
            .withPath(path.toString())
            .withFileSizeInBytes(Files.size(path))
            .withRecordCount(countRows(path));
    return hub == null ? builder : builder.withPartitionPath("hub=" + hub);
  }

  private static long countRows(Path path) {
    return Long.parseLong(
        runSql(session, "SELECT count(*) FROM read_parquet('%s')".formatted(path)).getFirst());
  }
}
