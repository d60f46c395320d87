package io.crossdock.master.catalog;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commits of other engines, beside SQL statements and on metadata that can mislead them. */
@Timeout(120)
class ExternalCommitTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static ExternalCatalog catalog;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("cluster"), 1, 1);
    catalog =
        cluster.getMaster("master-1").getSessionFactory().openExternalCatalog(Duration.ofHours(1));
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    catalog.close();
    cluster.close();
  }

  private static IcebergClient loadTable(String tableName) {
    return new IcebergClient(catalog, session, tableName);
  }

  private static Path exportRows(String query) {
    Path file = directory.resolve(UUID.randomUUID() + ".parquet");
    runSql(session, "COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, file));
    return file;
  }

  private static void addFile(String tableName, String query) {
    runSql(session, "CALL system.add_files('%s', '%s')".formatted(tableName, exportRows(query)));
  }

  private static void deleteSmallWeights(String tableName) {
    loadTable(tableName)
        .getTable()
        .newDelete()
        .deleteFromRowFilter(Expressions.lessThan("weight", 10))
        .commit();
  }

  @Test
  void filterDoesNotSelectAnAddedFileWithNullsAsAWhole() {
    runSql(session, "CREATE TABLE added_nulls (weight int)");
    addFile("added_nulls", "SELECT * FROM (VALUES (1), (NULL), (2)) t(weight)");

    assertThatThrownBy(() -> deleteSmallWeights("added_nulls"))
        .isInstanceOf(ValidationException.class)
        .hasMessageContaining("some, but not all, rows match");
    assertThat(runSql(session, "SELECT count(*) FROM added_nulls")).containsExactly("3");
  }

  @Test
  void completesTheNullCountsOfExistingManifestsBeforeItRemovesAFile() throws IOException {
    runSql(session, "CREATE TABLE uncounted (mass int)");
    addFile("uncounted", "SELECT * FROM (VALUES (1), (NULL), (NULL)) t(mass)");
    runSql(session, "ALTER TABLE uncounted RENAME COLUMN mass TO weight");
    registerWithoutNullCounts("uncounted", "old_import");

    assertThatThrownBy(() -> deleteSmallWeights("old_import"))
        .hasMessageContaining("repeat the statement");
    assertThatThrownBy(() -> deleteSmallWeights("old_import"))
        .isInstanceOf(ValidationException.class);
    assertThat(runSql(session, "SELECT count(*) FROM old_import")).containsExactly("3");
    DataFile file = getOnlyFile(loadTable("old_import").getTable());
    assertThat(file.nullValueCounts()).isEqualTo(Map.of(1, 2L));
    assertThat(file.lowerBounds()).containsKey(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteIsNotRetriedWithFilesThatItSelectedBeforeARepair(boolean isRepairedInRetry)
      throws IOException {
    String name = "retried_" + isRepairedInRetry;
    runSql(session, "CREATE TABLE %s_source (weight int)".formatted(name));
    addFile(name + "_source", "SELECT * FROM (VALUES (1), (NULL)) t(weight)");
    registerWithoutNullCounts(name + "_source", name);
    Runnable repair = () -> assertThatThrownBy(() -> deleteSmallWeights(name));
    IcebergClient client = loadTable(name);
    if (isRepairedInRetry) {
      client.addRequestHooks(
          () -> runSql(session, "INSERT INTO %s VALUES (50)".formatted(name)), repair);
    } else {
      client.addRequestHooks(repair);
    }

    assertThatThrownBy(
            client.getTable().newDelete().deleteFromRowFilter(Expressions.lessThan("weight", 10))
                ::commit)
        .hasMessageContaining("repeat the statement");
    assertThat(runSql(session, "SELECT count(*) FROM %s WHERE weight IS NULL".formatted(name)))
        .containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "'INSERT INTO depots VALUES (1), (1)', 2, true",
    "'INSERT INTO depots VALUES (2)', 2, false",
    "'UPDATE depots SET hub = 3 WHERE hub = 2', 2, false",
    "'CALL system.rewrite_data_files(''depots'', true)', 3, false",
    "'DELETE FROM depots WHERE hub = 1', 2, true",
    "'DELETE FROM depots WHERE hub = 2', 3, true"
  })
  void overwriteDiscardsNoChangeThatItsClientHasNotLoaded(
      String sql, int hubLimit, boolean isConflict) throws IOException {
    runSql(
        session,
        "CREATE OR REPLACE TABLE depots WITH (partitioning = 'hub') AS SELECT i::int AS hub FROM generate_series(1, 2) t(i)");
    IcebergClient client = loadTable("depots");
    DataFile file = client.writeFile("SELECT 1 AS hub", 1);
    runSql(session, sql);
    List<String> rows = runSql(session, "SELECT hub FROM depots ORDER BY 1");
    Runnable overwrite =
        client
                .getTable()
                .newOverwrite()
                .overwriteByRowFilter(Expressions.lessThan("hub", hubLimit))
                .addFile(file)
            ::commit;

    if (isConflict) {
      assertThatThrownBy(overwrite::run).isInstanceOf(CommitFailedException.class);
    } else {
      overwrite.run();
    }
    assertThat(runSql(session, "SELECT hub FROM depots ORDER BY 1"))
        .isEqualTo(hubLimit == 3 && !isConflict ? List.of("1") : rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwriteWithoutPartitionsOrResultFailsAfterAChangeOfWhatItRead(boolean hasResult)
      throws IOException {
    runSql(session, "CREATE OR REPLACE TABLE queue AS SELECT 1 AS id");
    runSql(session, "INSERT INTO queue VALUES (2); INSERT INTO queue SELECT generate_series(9, 9)");
    IcebergClient client = loadTable("queue");
    client.reportScan(client.current().currentSnapshot().snapshotId(), 2);
    Expression filter = Expressions.lessThan("id", 5);
    OverwriteFiles overwrite = client.getTable().newOverwrite().overwriteByRowFilter(filter);
    if (hasResult) {
      overwrite.addFile(client.writeFile("SELECT 2 AS id"));
    }
    runSql(session, hasResult ? "DELETE FROM queue WHERE id = 2" : "INSERT INTO queue VALUES (3)");

    assertThatThrownBy(overwrite::commit).hasMessageContaining("since the client's query read");
    client.getTable().newDelete().deleteFromRowFilter(filter).commit();
    assertThat(runSql(session, "TABLE queue")).containsExactly("9");
  }

  @Test
  void overwriteDoesNotMoveTheRowsOfADeletedPartition() throws IOException {
    runSql(
        session,
        "CREATE TABLE moved WITH (partitioning = 'hub') AS SELECT i::int AS hub FROM generate_series(1, 3) t(i)");
    IcebergClient client = loadTable("moved");
    client.reportScan(client.current().currentSnapshot().snapshotId(), 2);
    OverwriteFiles overwrite =
        client.getTable().newOverwrite().overwriteByRowFilter(Expressions.lessThan("hub", 3));
    for (int i = 0; i < 2; i++) {
      overwrite.addFile(client.writeFile("SELECT 1 AS hub", 1));
    }
    runSql(session, "DELETE FROM moved WHERE hub = 2");

    assertThatThrownBy(overwrite::commit).isInstanceOf(CommitFailedException.class);
  }

  private static DataFile findFile(Table table, Expression filter) throws IOException {
    try (CloseableIterable<FileScanTask> tasks = table.newScan().filter(filter).planFiles()) {
      return Iterables.getOnlyElement(tasks).file();
    }
  }

  @Test
  void overwriteOfThePartitionThatItReadCommitsBesideTheDeletionOfAnother() throws IOException {
    runSql(
        session,
        "CREATE TABLE kept WITH (partitioning = 'hub') AS SELECT least(i, 2)::int AS hub FROM generate_series(1, 1000) t(i)");
    IcebergClient client = loadTable("kept");
    Expression filter = Expressions.equal("hub", 1);
    client.reportScan(
        new ExternalCatalog.ScanReport(
            client.current().currentSnapshot().snapshotId(),
            1,
            findFile(client.getTable(), filter).fileSizeInBytes(),
            false));
    DataFile file = client.writeFile("SELECT 1 AS hub", 1);
    runSql(session, "DELETE FROM kept WHERE hub = 2");

    client.getTable().newOverwrite().overwriteByRowFilter(filter).addFile(file).commit();
    assertThat(runSql(session, "TABLE kept")).containsExactly("1");
  }

  /** An overwrite that has read the other partition sends the same requests. */
  @Test
  void overwriteDoesNotMoveADeletedPartitionOfTheSizeOfTheOverwrittenOne() throws IOException {
    runSql(
        session,
        "CREATE TABLE equal WITH (partitioning = 'hub') AS SELECT i::int AS hub FROM generate_series(1, 2) t(i)");
    IcebergClient client = loadTable("equal");
    Table table = client.getTable();
    long sizeBytes = findFile(table, Expressions.equal("hub", 2)).fileSizeInBytes();
    client.reportScan(
        new ExternalCatalog.ScanReport(table.currentSnapshot().snapshotId(), 1, sizeBytes, false));
    DataFile file = client.writeFile("SELECT 1 AS hub", 1);
    runSql(session, "DELETE FROM equal WHERE hub = 2");

    assertThatThrownBy(
            table.newOverwrite().overwriteByRowFilter(Expressions.lessThan("hub", 3)).addFile(file)
                ::commit)
        .isInstanceOf(CommitFailedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowChangeCommitsBesideTheDeletionOfAnotherFile(boolean isMerge) throws IOException {
    runSql(session, "CREATE OR REPLACE TABLE merged AS SELECT 1 AS id");
    runSql(session, "INSERT INTO merged SELECT generate_series(2, 2)");
    IcebergClient client = loadTable("merged");
    OverwriteFiles change =
        client
            .getTable()
            .newOverwrite()
            .deleteFile(findFile(client.getTable(), Expressions.equal("id", 1)))
            .addFile(client.writeFile("SELECT 5 AS id"));
    if (isMerge) {
      change.set("spark.merge-into.num-target-rows-copied", "0");
    }
    for (int i = 0; i < 2; i++) {
      client.reportScan(
          new ExternalCatalog.ScanReport(
              client.current().currentSnapshot().snapshotId(), 2, 0, !isMerge));
    }
    runSql(session, "DELETE FROM merged WHERE id = 2");

    change.commit();
    assertThat(runSql(session, "TABLE merged")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", snapshot_retention = '1 day'"})
  void compactionOfAPartitionCommitsInSteps(String options) throws IOException {
    runSql(session, "DROP TABLE IF EXISTS stepped");
    runSql(
        session,
        "CREATE TABLE stepped WITH (partitioning = 'hub'%s) AS SELECT 1 AS hub".formatted(options));
    runSql(session, "INSERT INTO stepped VALUES (1)");
    IcebergClient client = loadTable("stepped");
    Table table = client.getTable();
    Map<DataFile, DataFile> replacements = new HashMap<>();
    try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        replacements.put(task.file(), client.writeFile("SELECT 1 AS hub", 1));
      }
    }

    long startId = table.currentSnapshot().snapshotId();
    replacements.forEach((old, copy) ->
        table.newRewrite().validateFromSnapshot(startId).deleteFile(old).addFile(copy).commit());
    assertThat(runSql(session, "TABLE stepped")).containsExactly("1", "1");
  }

  @Test
  void refusesATokenWithoutCredentialsOfARoleWithoutAPassword() {
    runSql(session, "CREATE USER directory_user; CREATE USER local_user PASSWORD 'secret'");
    AccessTokens tokens = catalog.getAccessTokens();
    Instant now = Instant.now();

    assertThat(
            Stream.of("directory_user", "local_user")
                .map(name -> tokens.issueToken(new AccessTokens.Claims(name, null), now))
                .flatMap(token -> tokens.findClaims(token.orElseThrow(), now).stream()))
        .extracting(AccessTokens.Claims::userName)
        .containsExactly("local_user");
  }

  private static DataFile getOnlyFile(Table table) throws IOException {
    try (CloseableIterable<FileScanTask> tasks = table.newScan().includeColumnStats().planFiles()) {
      return Iterables.getOnlyElement(tasks).file();
    }
  }

  /** The new table has the manifest entry that add_files of an earlier release wrote. */
  private static void registerWithoutNullCounts(String sourceName, String tableName)
      throws IOException {
    IcebergClient client = loadTable(sourceName);
    Table source = client.getTable();
    DataFile file = getOnlyFile(source);
    String mappingName = TableProperties.DEFAULT_NAME_MAPPING;
    Transaction creation =
        Transactions.replaceTableTransaction(
            tableName,
            client,
            TableMetadata.newTableMetadata(
                source.schema(),
                source.spec(),
                directory.resolve(tableName).toString(),
                Map.of(mappingName, source.properties().get(mappingName))));
    Metrics bounds =
        new Metrics(
            file.recordCount(), null, null, Map.of(), null, file.lowerBounds(), file.upperBounds());
    creation
        .newAppend()
        .appendFile(DataFiles.builder(source.spec()).copy(file).withMetrics(bounds).build())
        .commit();
    Path metadataFile =
        Files.writeString(
            directory.resolve(tableName + ".metadata.json"),
            TableMetadataParser.toJson(((BaseTransaction) creation).currentMetadata()));
    runSql(
        session,
        "CALL system.register_table('public', '%s', '%s')".formatted(tableName, metadataFile));
  }

  @Test
  void writesAFixedColumnOfARegisteredTableWithItsType() throws IOException {
    Path metadataFile =
        Files.writeString(
            directory.resolve("codes.metadata.json"),
            TableMetadataParser.toJson(
                TableMetadata.newTableMetadata(
                    new Schema(
                        NestedField.optional(1, "code", Types.FixedType.ofLength(4)),
                        NestedField.optional(
                            2, "parts", Types.ListType.ofOptional(3, Types.FixedType.ofLength(2)))),
                    PartitionSpec.unpartitioned(),
                    directory.resolve("codes").toString(),
                    Map.of())));
    runSql(session, "CALL system.register_table('public', 'codes', '%s')".formatted(metadataFile));
    runSql(
        session,
        "INSERT INTO codes VALUES ('abcd', ARRAY['xy'::bytea, NULL]), (NULL, NULL), ('efgh', NULL)");
    runSql(session, "DELETE FROM codes WHERE code = 'efgh'");
    assertSqlState(session, "INSERT INTO codes VALUES ('abc', NULL)", "22023");
    assertSqlState(session, "UPDATE codes SET parts = ARRAY['xyz'::bytea]", "22023");
    assertThat(
            runSql(
                session,
                "SELECT encode(code || parts[1], 'escape') FROM codes WHERE code = 'abcd'"))
        .containsExactly("abcdxy");

    DataFile file = getOnlyFile(loadTable("codes").getTable());
    ParquetFooter footer =
        ParquetFooter.readFooter(BlobStores.create(null), file.location(), file.fileSizeInBytes());
    assertThat(footer.fields().stream().limit(2).flatMap(field -> field.getLeaves().stream()))
        .extracting(leaf -> leaf.storageType() + " " + leaf.typeLength())
        .containsExactly("FIXED_LEN_BYTE_ARRAY 4", "FIXED_LEN_BYTE_ARRAY 2");
  }

  private static Schema createTextSchema(String... columnNames) {
    return new Schema(
        Streams.mapWithIndex(
                List.of(columnNames).stream(),
                (name, index) ->
                    NestedField.optional((int) index + 1, name, Types.StringType.get()))
            .toList());
  }

  @Test
  void writesFailAfterAnotherClientHasReplacedTheirTable() throws IOException {
    runSql(session, "CREATE TABLE routes AS SELECT 'Kiel' AS origin, 'Ulm' AS destination");
    IcebergClient appender = loadTable("routes");
    IcebergClient alterer = loadTable("routes");
    DataFile file = appender.writeFile("SELECT 'Bonn' AS origin, 'Jena' AS destination");
    loadTable("routes")
        .startReplacement(createTextSchema("destination", "origin"))
        .commitTransaction();

    assertThatThrownBy(appender.getTable().newAppend().appendFile(file)::commit)
        .isInstanceOf(CommitFailedException.class)
        .hasMessageContaining("replaced");
    assertThatThrownBy(alterer.getTable().updateSchema().deleteColumn("origin")::commit)
        .isInstanceOf(CommitFailedException.class);
    assertThat(runSql(session, "SELECT origin, destination FROM routes")).isEmpty();
  }

  private static Transaction stageReplacement(String tableName) throws IOException {
    return stageReplacement(loadTable(tableName));
  }

  private static Transaction stageReplacement(IcebergClient client) throws IOException {
    Transaction replacement = client.startReplacement(createTextSchema("hub"));
    replacement.newAppend().appendFile(client.writeFile("SELECT 'ab' AS hub")).commit();
    return replacement;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO hubs VALUES ('Bonn')",
        "DELETE FROM hubs",
        "ALTER TABLE hubs RENAME COLUMN hub TO city"
      })
  void replacementFailsAfterAConcurrentChange(String sql) throws IOException {
    runSql(session, "CREATE OR REPLACE TABLE hubs AS SELECT 'Kiel' AS hub");
    Transaction replacement = stageReplacement("hubs");
    runSql(session, sql);
    List<String> rows = runSql(session, "TABLE hubs");

    assertThatThrownBy(replacement::commitTransaction).isInstanceOf(CommitFailedException.class);
    assertThat(runSql(session, "TABLE hubs")).isEqualTo(rows);
  }

  @Test
  void replacementCommitsAfterAChangeOfOptions() throws IOException {
    runSql(session, "CREATE TABLE tuned AS SELECT 'Kiel' AS hub");
    Transaction replacement = stageReplacement("tuned");
    runSql(session, "ALTER TABLE tuned SET (compression = 'lz4')");
    replacement.commitTransaction();

    assertThat(runSql(session, "TABLE tuned")).containsExactly("ab");
  }

  @Test
  void replacementOfATableWithoutASnapshotGetsItsOwnTypes() throws IOException {
    runSql(session, "CREATE TABLE unused (hub char(4))");
    stageReplacement("unused").commitTransaction();

    assertThat(runSql(session, "TABLE unused")).containsExactly("ab");
  }

  @Test
  void replacementDoesNotRoundNumericValues() throws IOException {
    runSql(session, "CREATE TABLE rates (hub text, rate numeric)");
    runSql(session, "INSERT INTO rates VALUES ('Kiel', 1e-25)");

    assertThatThrownBy(stageReplacement("rates")::commitTransaction)
        .hasMessageContaining("NUMERIC without a scale");
  }

  @Test
  void appendFailsIfItHasValuesOfADroppedColumn() throws IOException {
    runSql(session, "CREATE TABLE pallets (id int, weight int)");
    IcebergClient client = loadTable("pallets");
    DataFile withValue = client.writeFile("SELECT 1 AS id, 7 AS weight");
    DataFile withNull = client.writeFile("SELECT 2 AS id, NULL::int AS weight");
    runSql(session, "ALTER TABLE pallets DROP COLUMN weight");
    runSql(session, "ALTER TABLE pallets ADD COLUMN weight bigint");

    assertThatThrownBy(client.getTable().newAppend().appendFile(withValue)::commit)
        .isInstanceOf(CommitFailedException.class)
        .hasMessageContaining("dropped column \"weight\"");
    client.getTable().newAppend().appendFile(withNull).commit();
    assertThat(runSql(session, "SELECT id FROM pallets")).containsExactly("2");
  }

  @Test
  void appendDoesNotFailAConcurrentUpdate() throws IOException {
    runSql(session, "CREATE TABLE parcels AS SELECT 5 AS weight");
    try (Session updater = cluster.openSession("master-1")) {
      runSql(updater, "BEGIN; UPDATE parcels SET weight = 5000");
      IcebergClient client = loadTable("parcels");
      client.getTable().newAppend().appendFile(client.writeFile("SELECT 7 AS weight")).commit();
      runSql(updater, "COMMIT");
    }
    assertThat(runSql(session, "TABLE parcels")).containsExactlyInAnyOrder("5000", "7");
  }

  @Test
  void addsAndRenamesColumnsOfATableWithAddedFiles() {
    runSql(session, "CREATE TABLE imported (id int)");
    addFile("imported", "SELECT 1 AS id");
    Table table = loadTable("imported").getTable();
    table.updateSchema().renameColumn("id", "code").commit();
    table.updateSchema().addColumn("weight", Types.LongType.get()).commit();

    assertThat(runSql(session, "SELECT code FROM imported WHERE weight IS NULL"))
        .containsExactly("1");
    assertThatThrownBy(
            table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, "[]")::commit)
        .hasMessageContaining("changing the table property");
  }

  @Test
  void refusesToEnableWriteAuditPublish() {
    runSql(session, "CREATE TABLE audited (id int)");
    Table table = loadTable("audited").getTable();

    assertThatThrownBy(
            table.updateProperties().set(TableProperties.WRITE_AUDIT_PUBLISH_ENABLED, "true")
                ::commit)
        .hasMessageContaining("write-audit-publish");
  }

  @Test
  void appendsJsonWithinNestedColumns() throws IOException {
    String type = "row(\"a b\" %s, price numeric(5, 2), seen timestamptz, tags map(text, %<s))";
    runSql(session, "CREATE TABLE documents (details %s)".formatted(type.formatted("jsonb")));
    IcebergClient client = loadTable("documents");
    DataFile file =
        client.writeFile(
            "SELECT ROW('{\"z\":1,\"a\":2}', 1.5, NULL, NULL)::%s AS details"
                .formatted(type.formatted("text")));
    client.getTable().newAppend().appendFile(file).commit();

    assertThat(runSql(session, "SELECT (details).\"a b\"::text || (details).price FROM documents"))
        .containsExactly("{\"a\": 2, \"z\": 1}1.50");
  }

  private static void overwritePartition(String tableName, String query, Object... partitionValues)
      throws IOException {
    IcebergClient client = loadTable(tableName);
    DataFile file = client.writeFile(query, partitionValues);
    client.getTable().newReplacePartitions().addFile(file).commit();
  }

  @Test
  void refusesToOverwriteAPartitionWhoseTransformIsHidden() {
    runSql(
        session,
        "CREATE TABLE invoices WITH (partitioning = 'hub, bucket(account, 4)') AS SELECT 1 AS hub, 1::numeric(10, 0) AS account");

    assertThatThrownBy(() -> overwritePartition("invoices", "TABLE invoices", 1, null))
        .hasMessageContaining("dynamic partition overwrite");
  }

  @Test
  void overwritesAPartitionOnlyIfNoFileOfAnotherSpecHasItsRows() throws IOException {
    runSql(session, "CREATE TABLE loads (hub int, revision int) WITH (partitioning = 'hub')");
    addFile("loads", "SELECT i::int AS hub, 0 AS revision FROM generate_series(1, 2) t(i)");
    runSql(session, "INSERT INTO loads VALUES (3, 0)");

    assertThatThrownBy(() -> overwritePartition("loads", "SELECT 2 AS hub, 1 AS revision", 2))
        .hasMessageContaining("rewrite_data_files");
    overwritePartition("loads", "SELECT 3 AS hub, 1 AS revision", 3);
    runSql(session, "CALL system.rewrite_data_files('loads')");
    overwritePartition("loads", "SELECT 2 AS hub, 1 AS revision", 2);
    assertThat(runSql(session, "SELECT revision FROM loads ORDER BY hub"))
        .containsExactly("0", "1", "1");
  }

  @Test
  void overwritesAUuidPartitionOnlyIfItHasOneValue() throws IOException {
    UUID tenant = UUID.fromString("8cfb8251-133b-4bab-8b2d-b754d26faa2a");
    String collidingTenant = "625d4d6e-70ab-436d-b671-865d6c2fb58f";
    int bucket = Transforms.bucket(1 << 30).bind(Types.UUIDType.get()).apply(tenant);
    String query = "SELECT '%s'::uuid AS tenant".formatted(tenant);
    runSql(session, "CREATE TABLE tenants WITH (partitioning = 'tenant') AS " + query);
    overwritePartition("tenants", query, bucket);
    runSql(session, "INSERT INTO tenants VALUES ('%s')".formatted(collidingTenant));

    assertThatThrownBy(() -> overwritePartition("tenants", query, bucket))
        .hasMessageContaining("several values");
    assertThat(runSql(session, "TABLE tenants"))
        .containsExactlyInAnyOrder(tenant.toString(), collidingTenant);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incrementalReadHasTheRowsThatAClientAppendsAfterItsDeletion(boolean rewritesFile)
      throws IOException {
    runSql(session, "DROP TABLE IF EXISTS upserted");
    runSql(session, "CREATE TABLE upserted WITH (snapshot_retention = '1 day') AS SELECT 1 AS id");
    IcebergClient client = loadTable("upserted");
    Table table = client.getTable();
    long startId = table.currentSnapshot().snapshotId();
    Transaction upsert = table.newTransaction();
    OverwriteFiles deletion = upsert.newOverwrite().deleteFile(getOnlyFile(table));
    if (rewritesFile) {
      deletion.addFile(client.writeFile("SELECT 2 AS id"));
    }
    deletion.commit();
    upsert.newAppend().appendFile(client.writeFile("SELECT 3 AS id")).commit();
    upsert.newAppend().appendFile(client.writeFile("SELECT 4 AS id")).commit();
    upsert.commitTransaction();

    try (CloseableIterable<FileScanTask> tasks =
        table.newIncrementalAppendScan().fromSnapshotExclusive(startId).planFiles()) {
      assertThat(Streams.stream(tasks).mapToLong(task -> task.file().recordCount()).sum())
          .isEqualTo(2);
    }
    assertThat(runSql(session, "SELECT sum(id) FROM upserted"))
        .containsExactly(rewritesFile ? "9" : "7");
    assertThat(runSql(session, "SELECT count(*) FROM \"upserted$snapshots\"")).containsExactly("2");
  }

  @Test
  void transactionAddsOneSnapshotForIncrementalReaders() throws IOException {
    runSql(session, "CREATE TABLE scans (id int) WITH (snapshot_retention = '1 day')");
    runSql(session, "INSERT INTO scans VALUES (1)");
    runSql(
        session,
        """
        BEGIN;
        INSERT INTO scans VALUES (2);
        CALL system.add_files('scans', '%s');
        INSERT INTO scans VALUES (4);
        DELETE FROM scans WHERE id = 4;
        COMMIT\
        """
            .formatted(exportRows("SELECT 3 AS id")));
    runSql(session, "BEGIN; ALTER TABLE scans ADD note text; INSERT INTO scans VALUES (5); COMMIT");
    IcebergClient client = loadTable("scans");
    Table table = client.getTable();
    try (CloseableIterable<FileScanTask> tasks = table.newIncrementalAppendScan().planFiles()) {
      assertThat(tasks).hasSize(4);
    }
    table
        .newOverwrite()
        .overwriteByRowFilter(Expressions.equal("id", 2))
        .addFile(client.writeFile("SELECT 6 AS id"))
        .commit();

    assertThat(SnapshotUtil.currentAncestors(table))
        .extracting(Snapshot::operation)
        .containsExactly("overwrite", "append", "append", "append");
    assertThat(table.snapshots()).hasSize(4);
    assertThat(runSql(session, "SELECT id FROM scans ORDER BY id"))
        .containsExactly("1", "3", "5", "6");
  }
}
