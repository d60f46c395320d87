package io.crossdock.connectors.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.catalog.ParquetExport;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of other programs that a scan could misread. */
class ImportedFileTest {
  @TempDir Path directory;
  @AutoClose final ParquetFixture fixture = new ParquetFixture(true);
  @AutoClose final DuckDb duckDb = new DuckDb();
  private final TableStore store = fixture.tableStore;

  ImportedFileTest() throws SQLException {}

  private Path writeFile(String name, String query) throws SQLException {
    Path file = directory.resolve(name);
    duckDb.executeStatement(
        "COPY (%s) TO '%s' (FORMAT parquet, COMPRESSION uncompressed)".formatted(query, file));
    return file;
  }

  private String createRootDirectory() {
    return directory.resolve(UUID.randomUUID().toString()).toString();
  }

  private String createTable(String columnName) {
    return store.createTable(
        createRootDirectory(), List.of(TableColumn.of(columnName, DataType.INTEGER)), Map.of());
  }

  private String addFiles(String location, Path pattern) {
    return store
        .prepareEdit(
            location, new TableEdit.AddFiles(store.openParquetFiles(pattern.toString())), true)
        .metadataLocation();
  }

  private List<List<ScalarValue>> readTable(String location) {
    return fixture.readRows(
        ParquetFixture.createScan(
            new ScanSource.IcebergTable("t", location), store.loadTable(location).getColumns()));
  }

  @Test
  void refusesFileWithColumnThatAddColumnWouldExpose() throws SQLException {
    Path file = writeFile("a.parquet", "SELECT 1 AS id, 2 AS salary");
    assertThatThrownBy(() -> addFiles(createTable("id"), file))
        .hasMessageContaining("\"salary\"")
        .hasMessageContaining("is not in the table");
  }

  @Test
  void refusesNewColumnThatWouldReadColumnOfAddedFile() throws SQLException {
    String location = addFiles(createTable("id"), writeFile("a.parquet", "SELECT 1 AS id"));
    assertThatThrownBy(() ->
            store
                .prepareEdit(
                    location, new TableEdit.AddColumn(TableColumn.of("ID", DataType.INTEGER)), true)
                .metadataLocation())
        .hasMessageContaining("letter case");
    assertThat(
            readTable(
                store
                    .prepareEdit(
                        location,
                        new TableEdit.AddColumn(TableColumn.of("other", DataType.INTEGER)),
                        true)
                    .metadataLocation()))
        .containsExactly(List.of(new LongValue(1), ScalarValue.ofNull()));
  }

  @Test
  void refusesFileColumnThatMatchesTwoColumns() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS code");
    replaceBytes(writeFile("b.parquet", "SELECT 2 AS code, 3 AS xxxx"), "xxxx", "CODE");
    assertThatThrownBy(() -> fixture.createFileScan(directory))
        .hasMessageContaining(file.toString())
        .hasMessageContaining("letter case");
    String location =
        store
            .prepareEdit(
                createTable("code"),
                new TableEdit.AddColumn(TableColumn.of("CODE", DataType.INTEGER)),
                true)
            .metadataLocation();
    assertThatThrownBy(() -> addFiles(location, file)).hasMessageContaining("letter case");
  }

  @Test
  void detectsDuplicateFileWithDifferentPathSpelling() throws SQLException {
    String location = addFiles(createTable("id"), writeFile("a.parquet", "SELECT 1 AS id"));
    assertThatThrownBy(() -> addFiles(location, directory.resolve("./a.parquet")))
        .hasMessageContaining("already in the table");
  }

  @Test
  void doesNotServeReplacedAddedFileFromCache() throws SQLException {
    for (int id = 1; id <= 2; id++) {
      Path file = writeFile("a.parquet", "SELECT %d AS id".formatted(id));
      assertThat(readTable(addFiles(createTable("id"), file)))
          .containsExactly(List.of(new LongValue(id)));
    }
  }

  @Test
  void doesNotServeRolledBackImportFromCache() throws SQLException {
    String committedLocation = createTable("id");
    for (int id = 1; id <= 2; id++) {
      Path file = writeFile("a.parquet", "SELECT %d AS id".formatted(id));
      assertThat(readTable(addFiles(committedLocation, file)))
          .containsExactly(List.of(new LongValue(id)));
    }
  }

  /** Iceberg puts this time into the previous hour, day, month or year. */
  @ParameterizedTest
  @CsvSource({"hour", "day", "month", "year"})
  void findsRowInTheFirstSecondOfAPartitionBefore1970(String transform) throws SQLException {
    String location =
        addFiles(
            store.createTable(
                createRootDirectory(),
                List.of(TableColumn.of("ts", DataType.TIMESTAMP)),
                Map.of("partitioning", transform + "(ts)")),
            writeFile("a.parquet", "SELECT TIMESTAMP '1969-01-01 00:00:00.999999' AS ts"));
    Column column = new Column(0, "ts", DataType.TIMESTAMP);
    Expression filter =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            column,
            Expression.Literal.ofLong(DataType.TIMESTAMP, TimeUnit.DAYS.toMicros(-365) + 999_999));
    var columns =
        List.of(new PlanNode.ScanColumn(column, store.loadTable(location).getColumns().getFirst()));
    assertThat(
            store.planSplits(
                new PlanNode.TableScan(
                    0,
                    new ScanSource.IcebergTable("t", location),
                    columns,
                    filter,
                    List.of(),
                    false)))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 2 AS id", "SELECT unnest([2, 3]) AS id"})
  void refusesOverwrittenAddedFileUntilItIsRestored(String query) throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS id");
    Path backup = Files.copy(file, directory.resolve("backup"));
    // Later imports merge the manifests.
    String location = addFiles(createTable("id"), file);
    for (int i = 0; i < 16; i++) {
      location = addFiles(location, Files.copy(backup, directory.resolve(i + ".parquet")));
    }
    String lastLocation = location;
    assertThat(readTable(lastLocation)).hasSize(17);

    writeFile("a.parquet", query);
    assertThatThrownBy(() -> readTable(lastLocation))
        .hasMessageContainingAll(file.toString(), "has changed");
    Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(readTable(lastLocation)).hasSize(17).containsOnly(List.of(new LongValue(1)));
  }

  private String editTable(String location, TableEdit edit) {
    return store.prepareEdit(location, edit, true).metadataLocation();
  }

  /** Registers a table with the column net_price, whose file also has the column price. */
  private String registerTableWithUnusedFileColumn(String nameMapping) throws Exception {
    Path file = writeFile("a.parquet", "SELECT 119 AS price, 100 AS net_price");
    return registerFile(file, List.of(), nameMapping);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[{'field-id': 1, 'names': ['net_price']}]"})
  void refusesOverwrittenFileWithoutChecksumThatExceedsItsBounds(String nameMapping)
      throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS net_price");
    long sizeBytes = Files.size(file);
    LongValue bound = new LongValue(1);
    String location =
        registerFile(
            file,
            List.of(new WrittenFile.ColumnMetrics(1, 4, 0, 0, bound, bound, new byte[0])),
            nameMapping);
    assertThat(readTable(location)).containsExactly(List.of(bound));

    assertThat(writeFile("a.parquet", "SELECT 2 AS net_price")).hasSize(sizeBytes);
    assertThatThrownBy(() -> readTable(location)).hasMessageContaining("has changed");
  }

  @Test
  void refusesRegisteredFileThatChangedWithinItsBoundsUntilItIsRestored() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS net_price");
    byte[] content = Files.readAllBytes(file);
    String location = registerFile(file, List.of(), "");

    assertThat(writeFile("a.parquet", "SELECT 2 AS net_price")).hasSize(content.length);
    assertThatThrownBy(() -> readTable(location)).hasMessageContaining("has changed");
    Files.write(file, content);
    assertThat(readTable(location)).containsExactly(List.of(new LongValue(1)));
  }

  /** Of two buckets, the ids 1 and 4 belong to the first, and 3 to the second. */
  @Test
  void verifiesBucketsOfAllFilesOfALargeTable() throws Exception {
    List<WrittenFile> files = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      Path file = directory.resolve("%02d.parquet".formatted(index));
      try (OutputStream output = Files.newOutputStream(file)) {
        ParquetExport export =
            new ParquetExport(List.of(TableColumn.of("id", DataType.BIGINT)), output);
        FlatVector ids = FlatVector.create(DataType.BIGINT);
        LongStream.of(1, index < 19 ? 1 : 3, 4).forEach(((LongVector) ids)::appendLong);
        export.writeBatch(new RowBatch(List.of(ids), 3));
        export.finishFile();
      }
      // Registration takes the number of values from the manifest.
      files.add(
          new WrittenFile(
              file.toString(),
              Files.size(file),
              100_000_000,
              List.of(new LongValue(0)),
              List.of(),
              List.of()));
    }
    String foreign =
        store.prepareCommit(
            store.createTable(
                createRootDirectory(),
                List.of(TableColumn.of("id", DataType.BIGINT)),
                Map.of("partitioning", "bucket(id, 2)")),
            TableChange.ofAppend(files));
    Path metadataFile = Files.copy(Path.of(foreign), directory.resolve("v1.metadata.json"));
    assertThatThrownBy(() -> store.registerTable(createRootDirectory(), metadataFile.toString()))
        .hasMessageContainingAll("19.parquet", "partition");
  }

  private String registerFile(
      Path file, List<WrittenFile.ColumnMetrics> metrics, String nameMapping) throws Exception {
    return registerFile(
        createTable("net_price"),
        new WrittenFile(file.toString(), Files.size(file), 1, List.of(), List.of(), metrics),
        nameMapping);
  }

  private String registerFile(String emptyLocation, WrittenFile file, String nameMapping)
      throws Exception {
    String foreign = store.prepareCommit(emptyLocation, TableChange.ofAppend(List.of(file)));
    TableMetadata metadata =
        TableMetadata.buildFrom(TableMetadataParser.fromJson(Files.readString(Path.of(foreign))))
            .setProperties(
                nameMapping.isEmpty()
                    ? Map.of()
                    : Map.of(TableProperties.DEFAULT_NAME_MAPPING, nameMapping.replace('\'', '"')))
            .build();
    Path metadataFile =
        Files.writeString(
            directory.resolve("v1.metadata.json"), TableMetadataParser.toJson(metadata));
    return store.registerTable(createRootDirectory(), metadataFile.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[{'field-id': 1, 'names': ['net_price']}]"})
  void columnChangesDoNotExposeAnUnusedColumnOfARegisteredFile(String nameMapping)
      throws Exception {
    String location = registerTableWithUnusedFileColumn(nameMapping);
    String renamed = editTable(location, new TableEdit.RenameColumn("net_price", "price"));
    assertThat(readTable(renamed)).containsExactly(List.of(new LongValue(100)));
    assertThat(
            readTable(
                editTable(
                    renamed, new TableEdit.WidenColumn(TableColumn.of("price", DataType.BIGINT)))))
        .containsExactly(List.of(new LongValue(100)));
    String extended =
        editTable(location, new TableEdit.AddColumn(TableColumn.of("price", DataType.INTEGER)));
    assertThat(readTable(extended))
        .containsExactly(List.of(new LongValue(100), ScalarValue.ofNull()));

    assertThatThrownBy(
            () -> addFiles(extended, writeFile("b.parquet", "SELECT 1 AS net_price, 2 AS price")))
        .hasMessageContainingAll("a.parquet", "name mapping");
  }

  @Test
  void refusesFileWithTwoColumnsThatMapToOneField() throws Exception {
    String location =
        registerTableWithUnusedFileColumn("[{'field-id': 1, 'names': ['net_price', 'price']}]");
    assertThatThrownBy(() -> readTable(location)).hasMessageContaining("both store");
  }

  @Test
  void doesNotRegisterReplacedMetadataFileFromCache() throws Exception {
    Path metadataFile = directory.resolve("v1.metadata.json");
    for (String columnName : List.of("old", "new")) {
      Files.copy(
          Path.of(createTable(columnName)), metadataFile, StandardCopyOption.REPLACE_EXISTING);
      String location = store.registerTable(createRootDirectory(), metadataFile.toString());
      assertThat(store.loadTable(location).getColumns())
          .extracting(TableColumn::name)
          .containsExactly(columnName);
    }
  }

  @Test
  void listsFilesWithUpperCaseSuffix() throws SQLException {
    writeFile("a.parquet", "SELECT 1 AS id");
    writeFile("B.PARQUET", "SELECT 2 AS id");
    assertThat(fixture.readRows(fixture.createFileScan(directory))).hasSize(2);
  }

  @Test
  void skipsUncommittedFilesInHiddenDirectories() throws Exception {
    for (String subdirectory : List.of("day=1", "_day=2", "_temporary/0", "day=1/.staging")) {
      Files.createDirectories(directory.resolve(subdirectory));
      writeFile(subdirectory + "/a.parquet", "SELECT 1 AS id");
    }
    assertThat(fixture.readRows(fixture.createFileScan(directory))).hasSize(2);
  }

  @Test
  void readsDataFilesWithAnySuffixAndNoHiddenFile() throws Exception {
    Path file = writeFile("part-0.parquet", "SELECT 1 AS id");
    Files.createDirectories(directory.resolve("_temporary/0"));
    for (String name :
        List.of(
            "000000_0",
            "x.parq",
            "y.parquet.gzip",
            ".a.parquet",
            "_b.parquet",
            "_temporary/0/c.parquet")) {
      Files.copy(file, directory.resolve(name));
    }
    for (String name : List.of("_SUCCESS", ".part-0.parquet.crc", "README.md", "manifest.json")) {
      Files.writeString(directory.resolve(name), "{}");
    }
    Files.createFile(directory.resolve("000001_0"));
    Map.of("", 4, "**/*.parquet", 1, "*{t,S,c}", 1, "_temporary", 1, "_*/*/*", 1, ".*.parquet", 1)
        .forEach((pattern, expectedCount) ->
            assertThat(fixture.readRows(fixture.createFileScan(directory.resolve(pattern))))
                .as(pattern)
                .hasSize(expectedCount));
    Path otherFormat = Files.writeString(directory.resolve("000002_0"), "rows in another format");
    assertThatThrownBy(() -> fixture.createFileScan(directory))
        .hasMessageContaining(otherFormat.toString());
  }

  /** The second replacement is well-formed only if two adjacent values are concatenated. */
  @ParameterizedTest
  @CsvSource({"V1,1,qzq,qéq", "V1,1000,qzq,qéq", "V2,1,qzq,qéq", "V2,1,qzqwz,qzÃ©z"})
  void refusesInvalidUtf8(String version, int repeatCount, String original, String replacement)
      throws Exception {
    Path file = directory.resolve("a.parquet");
    duckDb.executeStatement(
        """
        COPY (SELECT unnest(['a', 'qzq', 'wzw', 'ö']) AS name FROM range(%d))
        TO '%s' (COMPRESSION uncompressed, PARQUET_VERSION %s)
        """
            .formatted(repeatCount, file, version));
    assertThat(fixture.readRows(fixture.createFileScan(file))).hasSize(4 * repeatCount);
    Path invalidFile = Files.copy(file, directory.resolve("invalid.parquet"));
    replaceBytes(invalidFile, original, replacement);
    assertThatThrownBy(() -> fixture.readRows(fixture.createFileScan(invalidFile)))
        .hasMessageContaining("invalid byte sequence")
        .hasMessageContaining(invalidFile.toString());
  }

  private static void replaceBytes(Path file, String original, String replacement)
      throws Exception {
    String content = Files.readString(file, ISO_8859_1);
    assertThat(content).contains(original);
    Files.writeString(file, content.replace(original, replacement), ISO_8859_1);
  }

  private String registerInPartition(
      Path file, long partitionValue, WrittenFile.ColumnMetrics... metrics) throws Exception {
    return registerFile(
        store.createTable(
            createRootDirectory(),
            List.of(TableColumn.of("day", DataType.INTEGER)),
            Map.of("partitioning", "day")),
        new WrittenFile(
            file.toString(),
            Files.size(file),
            1,
            List.of(new LongValue(partitionValue)),
            List.of(),
            List.of(metrics)),
        "[{'field-id': 1, 'names': ['day']}]");
  }

  @Test
  void refusesFileWhoseValuesContradictItsPartition() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 7 AS day");
    assertThat(readTable(registerInPartition(file, 7))).containsExactly(List.of(new LongValue(7)));
    assertThatThrownBy(() -> registerInPartition(file, 1))
        .hasMessageContainingAll(file.toString(), "\"day\"", "partition");
  }

  @Test
  void readsTheRowsIfTheFooterCannotConfirmAPartition() throws Exception {
    Path file =
        writeFile("a.parquet", "SELECT 'distribution-centre-' || i AS hub FROM range(9) t(i)");
    assertThat(readTable(registerHubs(file, "bucket(hub, 1)", new LongValue(0)))).hasSize(9);
    assertThatThrownBy(() -> registerHubs(file, "bucket(hub, 16)", new LongValue(0)))
        .hasMessageContainingAll(file.toString(), "partition");
    assertThatThrownBy(() -> registerHubs(file, "hub", ScalarValue.ofText("distribution-centre-0")))
        .hasMessageContainingAll(file.toString(), "partition");
  }

  private String registerHubs(Path file, String partitioning, ScalarValue partitionValue)
      throws Exception {
    return registerFile(
        store.createTable(
            createRootDirectory(),
            List.of(TableColumn.of("hub", DataType.TEXT)),
            Map.of("partitioning", partitioning)),
        new WrittenFile(
            file.toString(), Files.size(file), 9, List.of(partitionValue), List.of(), List.of()),
        "[{'field-id': 1, 'names': ['hub']}]");
  }

  /** Earlier releases registered such a table without reading its footers. */
  @Test
  void doesNotPruneAnUnverifiedFileThatContradictsItsPartition() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 7 AS day");
    String location =
        store.prepareCommit(
            store.createTable(
                createRootDirectory(),
                List.of(TableColumn.of("day", DataType.INTEGER)),
                Map.of("partitioning", "day")),
            TableChange.ofAppend(
                List.of(
                    new WrittenFile(
                        file.toString(),
                        Files.size(file),
                        1,
                        List.of(new LongValue(1)),
                        List.of(),
                        List.of()))));
    assertFilterReportsPartition(
        addFiles(location, writeFile("b.parquet", "SELECT 2 AS day")), file);
  }

  @Test
  void verifiesEarlierRegistrationWithoutNameMapping() throws Exception {
    String location = registerInPartition(writeFile("a.parquet", "SELECT 1 AS day"), 1);
    Path file = writeFile("a.parquet", "SELECT 7 AS day");
    TableMetadata registered = TableMetadataParser.fromJson(Files.readString(Path.of(location)));
    // An earlier release kept the original's manifests, which the first snapshot has.
    TableMetadata metadata =
        TableMetadata.buildFrom(registered)
            .setBranchSnapshot(registered.currentSnapshot().parentId(), SnapshotRef.MAIN_BRANCH)
            .removeProperties(
                Set.of(TableProperties.DEFAULT_NAME_MAPPING, "crossdock.partitions-verified"))
            .build();
    Path metadataFile =
        Files.writeString(
            directory.resolve("v2.metadata.json"), TableMetadataParser.toJson(metadata));
    assertFilterReportsPartition(metadataFile.toString(), file);
  }

  private void assertFilterReportsPartition(String location, Path file) {
    PlanNode.TableScan scan =
        ParquetFixture.createScan(
            new ScanSource.IcebergTable("t", location), store.loadTable(location).getColumns());
    Expression filter =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            scan.columns().getFirst().column(),
            Expression.Literal.ofLong(DataType.INTEGER, 7));

    assertThatThrownBy(() ->
            store.planSplits(
                new PlanNode.TableScan(
                    scan.scanId(), scan.source(), scan.columns(), filter, scan.outputs(), false)))
        .hasMessageContainingAll(file.toString(), "partition");
  }

  @Test
  void refusesRegistrationIfRecordedBoundsContradictAPartition() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 7 AS day");
    LongValue bound = new LongValue(7);
    var metrics = new WrittenFile.ColumnMetrics(1, 4, 0, 0, bound, bound, new byte[0]);
    assertThat(readTable(registerInPartition(file, 7, metrics))).containsExactly(List.of(bound));
    assertThatThrownBy(() -> registerInPartition(file, 1, metrics))
        .hasMessageContainingAll(file.toString(), "partition");
  }

  @Test
  void matchesWholeNamesAfterARepeatedSlash() throws SQLException {
    writeFile("a1.parquet", "SELECT 1 AS id");
    writeFile("xa.parquet", "SELECT 2 AS id");
    assertThat(store.openParquetFiles(directory + "//a*.parquet").listLocations())
        .containsExactly(directory + "//a1.parquet");
  }
}
