package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Has PyIceberg read a table. The environment variable names a Python with pyiceberg and pyarrow.
 */
@EnabledIfEnvironmentVariable(named = PyIcebergTest.PYTHON_VARIABLE, matches = ".+")
class PyIcebergTest {
  static final String PYTHON_VARIABLE = "CROSSDOCK_PYICEBERG_PYTHON";

  private static final String EXPORT_SCRIPT =
      """
      import sys, pyarrow.parquet
      from pyiceberg.table import StaticTable
      scan = StaticTable.from_metadata(sys.argv[1]).scan(row_filter=sys.argv[3])
      pyarrow.parquet.write_table(scan.to_arrow(), sys.argv[2])
      """;

  @TempDir Path directory;

  @Test
  void readsPartitionedTableWithDeletionVectors() throws Exception {
    Random random = new Random(1);
    List<DataType> types = new ArrayList<>(RandomTable.FLAT_TYPES);
    // PyIceberg turns a NULL list of structs into an empty one, so the list holds numbers.
    types.add(
        DataType.ofRow(
            List.of(
                new DataType.Field("a", DataType.ofMap(DataType.INTEGER, DataType.TEXT)),
                new DataType.Field("b", DataType.ofArray(DataType.BIGINT)))));
    RandomTable table = RandomTable.create(random, types, 30_000);
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      String location =
          fixture.tableStore.createTable(
              directory.resolve("table").toString(),
              table.columns(),
              Map.of("partitioning", "c0, bucket(c3, 2)"));
      List<WrittenFile> files =
          fixture.writeBatches(
              fixture.tableStore.loadTable(location).createWriteTarget("w"), table.batches());
      location = fixture.tableStore.prepareCommit(location, TableChange.ofAppend(files));
      for (int round = 1; round <= 2; round++) {
        Map<String, RoaringBitmap> deletedRows = new HashMap<>();
        files.stream()
            .skip(round)
            .forEach(file ->
                deletedRows.put(
                    file.path(),
                    RoaringBitmap.bitmapOf(random.ints(100, 0, (int) file.rowCount()).toArray())));
        var vectors =
            DeletionVectors.writeVectors(
                fixture.blobStore,
                BlobCache.DISABLED,
                directory.resolve("table/data").toString(),
                deletedRows);
        location =
            fixture.tableStore.prepareCommit(
                location,
                new TableChange(List.of(), List.of(files.get(round - 1).path()), vectors, false));
      }
      location =
          fixture
              .tableStore
              .prepareCommitAndExpire(location, TableChange.ofAppend(List.of()), 1)
              .metadataLocation();

      Path exported = exportTable(location);

      List<TableColumn> columns = fixture.tableStore.loadTable(location).getColumns();
      var expectedRows =
          countRows(
              fixture.readRows(
                  ParquetFixture.createScan(new ScanSource.IcebergTable("t", location), columns)));
      var actualRows =
          countRows(
              fixture.readRows(
                  ParquetFixture.createScan(
                      new ScanSource.ParquetFiles(exported.toString()), table.columns())));
      assertThat(actualRows.size()).isPositive().isEqualTo(expectedRows.size());
      actualRows.forEach((row, count) ->
          assertThat(count).as("occurrences of %s", row).isEqualTo(expectedRows.get(row)));
    }
  }

  private static Map<List<ScalarValue>, Long> countRows(List<List<ScalarValue>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  @Test
  void readsAddedFilesWithOtherLetterCaseAndPartitionDirectories() throws Exception {
    Path files = directory.resolve("files");
    try (ParquetFixture fixture = new ParquetFixture(false);
        DuckDb duckDb = new DuckDb()) {
      duckDb.executeStatement(
          "COPY (SELECT i AS HubId, 'r' || i AS region FROM range(2) t(i)) TO '%s' (FORMAT parquet, PARTITION_BY region)"
              .formatted(files));
      TableStore store = fixture.tableStore;
      String empty =
          store.createTable(
              directory.resolve("table").toString(),
              List.of(
                  TableColumn.of("hubid", DataType.BIGINT),
                  TableColumn.of("region", DataType.TEXT)),
              Map.of("partitioning", "bucket(hubid, 2)"));
      String location =
          store
              .prepareEdit(
                  empty, new TableEdit.AddFiles(store.openParquetFiles(files.toString())), true)
              .metadataLocation();
      assertThat(fixture.readTextRows(fixture.createFileScan(exportTable(location))))
          .containsExactly("0|r0", "1|r1")
          .isEqualTo(
              fixture.readTextRows(
                  ParquetFixture.createScan(
                      new ScanSource.IcebergTable("t", location),
                      store.loadTable(location).getColumns())));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "bucket(id, 1)"})
  void filtersWidenedColumns(String partitioning) throws Exception {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      EditedTable table =
          new EditedTable(
              fixture,
              partitioning,
              TableColumn.of("id", DataType.INTEGER),
              TableColumn.of("weight", DataType.REAL));
      table.insertRows("-5|1.5", "7|2.5");
      table.applyEdit(new TableEdit.WidenColumn(TableColumn.of("id", DataType.BIGINT)));
      table.applyEdit(new TableEdit.WidenColumn(TableColumn.of("weight", DataType.DOUBLE)));
      table.insertRows("-5|0.5");
      String filter = "id = -5 and weight < 2.0";
      assertThat(table.readRows(filter)).containsExactlyInAnyOrder("-5|1.5", "-5|0.5");

      table.applyEdit(
          new TableEdit.RollBack(
              fixture.tableStore.loadTable(table.location).getHistory().listVersions().getFirst(),
              false));
      assertThat(table.readRows(filter)).containsExactly("-5|1.5");
    }
  }

  @Test
  void readsColumnsWithTheDefaultNamesOfPartitionFields() throws Exception {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      EditedTable table =
          new EditedTable(
              fixture,
              "day(event), bucket(id, 2), hub",
              TableColumn.of("id", DataType.INTEGER),
              TableColumn.of("event", DataType.DATE),
              TableColumn.of("hub", DataType.INTEGER),
              TableColumn.of("id_bucket", DataType.INTEGER));
      table.insertRows("1|2026-03-15|3|5");
      table.applyEdit(new TableEdit.AddColumn(TableColumn.of("event_day", DataType.INTEGER)));
      table.applyEdit(new TableEdit.RenameColumn("hub", "depot"));
      table.applyEdit(new TableEdit.RenameColumn("id_bucket", "hub"));
      table.insertRows("2|2026-03-15|3|5|7", "3|2026-03-16|3|5|8");
      assertThat(table.readRows("event = '2026-03-15' and depot = 3 and hub = 5"))
          .containsExactlyInAnyOrder("1|2026-03-15|3|5|null", "2|2026-03-15|3|5|7");
    }
  }

  /** A table whose rows are given as text, with | between the values. */
  private final class EditedTable {
    private final ParquetFixture fixture;
    private String location;

    EditedTable(ParquetFixture fixture, String partitioning, TableColumn... columns) {
      this.fixture = fixture;
      location =
          fixture.tableStore.createTable(
              directory.resolve("table").toString(),
              List.of(columns),
              Map.of("partitioning", partitioning));
    }

    void applyEdit(TableEdit edit) {
      location = fixture.tableStore.prepareEdit(location, edit, true).metadataLocation();
    }

    void insertRows(String... rows) {
      IcebergTable table = fixture.tableStore.loadTable(location);
      List<ColumnVector> vectors = new ArrayList<>();
      for (TableColumn column : table.getColumns()) {
        FlatVector vector = FlatVector.create(column.type());
        for (String row : rows) {
          String text = row.split("\\|", -1)[vectors.size()];
          ValueText.parse(column.type(), text, ZoneOffset.UTC).appendTo(vector);
        }
        vectors.add(vector);
      }
      List<WrittenFile> files =
          fixture.writeBatches(
              table.createWriteTarget(UUID.randomUUID().toString()),
              List.of(new RowBatch(vectors, rows.length)));
      applyEdit(new TableEdit.WriteFiles(TableChange.ofAppend(files)));
    }

    /** Returns the rows that PyIceberg finds for {@code rowFilter}. */
    List<String> readRows(String rowFilter) throws Exception {
      return fixture.readTextRows(fixture.createFileScan(exportRows(location, rowFilter)));
    }
  }

  private Path exportTable(String location) throws Exception {
    return exportRows(location, "true");
  }

  private Path exportRows(String location, String rowFilter) throws Exception {
    Path exported = directory.resolve(UUID.randomUUID() + ".parquet");
    Process python =
        new ProcessBuilder(
                System.getenv(PYTHON_VARIABLE),
                "-c",
                EXPORT_SCRIPT,
                location,
                exported.toString(),
                rowFilter)
            .redirectErrorStream(true)
            .start();
    String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(python.waitFor()).as(output).isZero();
    return exported;
  }
}
