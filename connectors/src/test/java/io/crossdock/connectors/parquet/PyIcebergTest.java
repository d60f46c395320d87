package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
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
      pyarrow.parquet.write_table(StaticTable.from_metadata(sys.argv[1]).scan().to_arrow(), sys.argv[2])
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

  private Path exportTable(String location) throws Exception {
    Path exported = directory.resolve("exported.parquet");
    Process python =
        new ProcessBuilder(
                System.getenv(PYTHON_VARIABLE), "-c", EXPORT_SCRIPT, location, exported.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(python.waitFor()).as(output).isZero();
    return exported;
  }
}
