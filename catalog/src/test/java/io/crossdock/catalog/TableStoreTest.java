package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.DistinctSketch;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WriteTarget.PartitionField;
import io.crossdock.plan.table.WriteTarget.SortField;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableStoreTest {
  private static final List<TableColumn> COLUMNS =
      List.of(
          TableColumn.of("id", DataType.BIGINT),
          TableColumn.of("Event Time", DataType.TIMESTAMP),
          TableColumn.of("name", DataType.TEXT));

  @TempDir Path directory;
  private final BlobStore blobStore = BlobStores.create(null);
  private final TableStore store = new TableStore(blobStore);

  private String createTable(Map<String, String> options) {
    return store.createTable(directory.toString(), COLUMNS, options);
  }

  /** Describes a file of the 100 ids from {@code firstId}. */
  private static WrittenFile createFile(String path, long firstId, ScalarValue... partitionValues) {
    DistinctSketch sketch = new DistinctSketch();
    sketch.addHashes(new Random(firstId).longs(100).toArray(), 100);
    var metrics =
        new WrittenFile.ColumnMetrics(
            1,
            800,
            0,
            0,
            new LongValue(firstId),
            new LongValue(firstId + 99),
            sketch.getRegisters());
    return new WrittenFile(
        path, 1000, 100, List.of(partitionValues), List.of(4L, 500L), List.of(metrics));
  }

  private static WrittenDeletionVector createVector(String dataFilePath, String path, int offset) {
    return new WrittenDeletionVector(
        dataFilePath, new DeletionVectorLocation(path, offset, 40, 10), 1000);
  }

  private static List<String> planPaths(
      TableStore tableStore, String location, ComparisonOperator operator, long id) {
    Column column = new Column(0, "id", DataType.BIGINT);
    Expression filter =
        new Expression.Comparison(operator, column, Expression.Literal.ofLong(DataType.BIGINT, id));
    var columns =
        List.of(new ScanColumn(column, tableStore.loadTable(location).getColumns().getFirst()));
    return tableStore
        .planSplits(
            new TableScan(
                0, new ScanSource.IcebergTable("t", location), columns, filter, List.of(), false))
        .stream()
        .map(split -> ((Split.File) split).file().path())
        .toList();
  }

  @Test
  void keepsTypesThatIcebergLacks() {
    DataType nested =
        DataType.ofMap(
            DataType.SMALLINT,
            DataType.ofRow(
                List.of(
                    new DataType.Field("a", DataType.ofArray(DataType.JSON)),
                    new DataType.Field("b", DataType.INTEGER))));
    List<DataType> types =
        List.of(nested, DataType.SMALLINT, DataType.INTERVAL, DataType.ofNumeric(38, 2));
    String location =
        store.createTable(
            directory.toString(),
            types.stream().map(type -> TableColumn.of(type.kind().name(), type)).toList(),
            Map.of());
    assertThat(new TableStore(blobStore).loadTable(location).getColumns())
        .extracting(TableColumn::type)
        .isEqualTo(types);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void checkpointLeavesASlowListingToALaterOne() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    TableStore slowStore =
        new TableStore(
            Reflection.newProxy(
                BlobStore.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("list")) {
                    release.join();
                  }
                  return method.invoke(blobStore, arguments);
                }));
    String firstLocation = createTable(Map.of());
    TableStore.PreparedVersion version =
        new TableStore.PreparedVersion(firstLocation, List.of(), List.of());
    for (int commit = 0; !version.unreferencedFiles().contains(firstLocation); commit++) {
      version =
          slowStore.prepareCommitAndExpire(
              version.metadataLocation(),
              TableChange.ofAppend(List.of(createFile("file-" + commit, 0))),
              1);
      if (commit == 5) {
        release.complete(true);
      }
    }
    assertThat(release).isDone();
  }

  @Test
  void convertsOptionsToWriteTarget() {
    String location =
        createTable(
            Map.of(
                "partitioning",
                "DAY(\"Event Time\"), bucket(8, ID),truncate(name, 2)",
                "sorted_by",
                "id DESC, name nulls first",
                "compression",
                "LZ4"));
    WriteTarget target = store.loadTable(location).createWriteTarget("w1");
    assertThat(target.directory()).isEqualTo(directory + "/data/w1");
    assertThat(target.partitionFields())
        .containsExactly(
            new PartitionField(1, Transform.DAY, 0),
            new PartitionField(0, Transform.BUCKET, 8),
            new PartitionField(2, Transform.TRUNCATE, 2));
    assertThat(target.sortFields())
        .containsExactly(new SortField(0, true, true), new SortField(2, false, true));
    assertThat(target.compression()).isEqualTo(WriteTarget.Compression.LZ4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "partitioning|day(id)|22023",
        "partitioning|week(id)|22023",
        "partitioning|bucket(id)|22023",
        "partitioning|bucket(id, 0)|22023",
        "partitioning|id name|22023",
        "partitioning|missing|42703",
        "sorted_by|id up|22023",
        "compression|rar|22023",
        "colour|red|22023",
        "target_file_size_bytes|-1|22023"
      })
  void rejectsInvalidOption(String name, String value, String expectedState) {
    assertThatThrownBy(() -> createTable(Map.of(name, value)))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState().getCode()).isEqualTo(expectedState));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void prunesFilesAndKeepsStatistics() {
    String first =
        store.prepareCommit(
            createTable(Map.of()),
            TableChange.ofAppend(List.of(createFile("a", 0), createFile("b", 100))));
    String second =
        store.prepareCommit(first, TableChange.ofAppend(List.of(createFile("c", 1000))));
    assertThat(planPaths(store, second, ComparisonOperator.GREATER_OR_EQUAL, 199))
        .containsExactly("b", "b", "c", "c");
    assertThat(planPaths(store, first, ComparisonOperator.GREATER, 199)).isEmpty();
    TableStatistics statistics = store.loadTable(second).getStatistics();
    assertThat(statistics.rowCount()).isEqualTo(300);
    assertThat(statistics.columns().get("id").maximum()).isEqualTo(new LongValue(1099));
    assertThat(statistics.columns().get("id").distinctCount()).isBetween(250L, 300L);

    String overwritten =
        store.prepareCommit(second, TableChange.ofOverwrite(List.of(createFile("d", 5))));
    assertThat(store.loadTable(overwritten).listDataFiles())
        .extracting(DataFileInfo::path)
        .containsExactly("d");
    assertThat(
            store
                .loadTable(store.prepareCommit(overwritten, TableChange.ofOverwrite(List.of())))
                .getStatistics()
                .rowCount())
        .isZero();
  }

  @Test
  void prunesByBucket() {
    // The Iceberg specification gives 2017239379 as the hash of 34, which is in bucket 3 of 4.
    var files = List.of(createFile("a", 0, new LongValue(0)), createFile("b", 0, new LongValue(3)));
    String location =
        store.prepareCommit(
            createTable(Map.of("partitioning", "bucket(id, 4)")), TableChange.ofAppend(files));
    assertThat(planPaths(store, location, ComparisonOperator.EQUAL, 34)).containsOnly("b");
  }

  @Test
  void readsOnlyNewMetadata() {
    List<Object> requests = new CopyOnWriteArrayList<>();
    TableStore reader =
        new TableStore(
            (BlobStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {BlobStore.class},
                    (_, method, arguments) -> {
                      requests.add(arguments[0]);
                      return method.invoke(blobStore, arguments);
                    }));
    String first =
        store.prepareCommit(
            createTable(Map.of()), TableChange.ofAppend(List.of(createFile("a", 0))));
    TableStore.PreparedVersion prepared =
        store.prepareCommitAndExpire(first, TableChange.ofAppend(List.of(createFile("b", 0))), 1);
    String second = prepared.metadataLocation();
    assertThat(planPaths(reader, first, ComparisonOperator.EQUAL, 1)).hasSize(2);
    requests.clear();
    assertThat(planPaths(reader, first, ComparisonOperator.EQUAL, 2)).hasSize(2);
    assertThat(requests).isEmpty();
    assertThat(planPaths(reader, second, ComparisonOperator.EQUAL, 2)).hasSize(4);
    assertThat(requests).hasSize(3).containsExactlyInAnyOrderElementsOf(prepared.writtenFiles());
  }

  @Test
  void keepsOneSnapshotAndTwoVersionsWithoutRetention() throws IOException {
    String location = createTable(Map.of("snapshot_retention", "0"));
    List<String> deletedDataFiles = new ArrayList<>();
    for (int commit = 0; commit <= 40; commit++) {
      TableChange change =
          new TableChange(
              List.of(createFile(directory + "/data-" + commit, commit)),
              List.of(),
              List.of(),
              commit == 39);
      TableStore.PreparedVersion expiry =
          store.prepareEdit(location, new TableEdit.WriteFiles(change), true);
      location = expiry.metadataLocation();
      for (String path : expiry.unreferencedFiles()) {
        if (path.startsWith(directory + "/data-")) {
          deletedDataFiles.add(path);
        } else {
          blobStore.delete(path);
        }
      }
      assertThat(new TableStore(blobStore).loadTable(location).listDataFiles())
          .hasSize(commit % 39 + 1);
    }
    assertThat(deletedDataFiles)
        .hasSize(39)
        .doesNotContain(directory + "/data-39", directory + "/data-40");
    // Two versions, one manifest list and two manifests.
    assertThat(blobStore.list(directory + "/metadata")).hasSize(5);
  }

  @Test
  void rejectsChangeOfMissingFile() {
    String location =
        store.prepareCommit(
            createTable(Map.of()), TableChange.ofAppend(List.of(createFile("a", 0))));
    assertThatThrownBy(() ->
            store.prepareCommit(
                location, new TableChange(List.of(), List.of("b"), List.of(), false)))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
  }

  /** Imitates a view: each commit adds files, removes files and replaces deletion vectors. */
  @Test
  void followsModelThroughRowDeltasAndExpiry() throws IOException {
    Random random = new Random(1);
    String location = createTable(Map.of("partitioning", "bucket(id, 4)"));
    Map<String, DeletionVectorLocation> expectedFiles = new HashMap<>();
    Set<String> undeletedFiles = new HashSet<>();
    for (int commit = 0; commit < 120; commit++) {
      List<String> removedPaths = new ArrayList<>();
      List<WrittenDeletionVector> vectors = new ArrayList<>();
      for (String path : List.copyOf(expectedFiles.keySet())) {
        if (random.nextInt(30) == 0) {
          removedPaths.add(path);
          expectedFiles.remove(path);
        } else if (random.nextInt(15) == 0) {
          vectors.add(
              createVector(path, directory + "/vectors-" + commit, 4 + 40 * vectors.size()));
          expectedFiles.put(path, vectors.getLast().location());
          undeletedFiles.add(directory + "/vectors-" + commit);
        }
      }
      List<WrittenFile> addedFiles = new ArrayList<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        addedFiles.add(
            createFile(directory + "/data-" + commit + "-" + i, commit, new LongValue(i)));
        expectedFiles.put(addedFiles.getLast().path(), null);
        undeletedFiles.add(addedFiles.getLast().path());
      }
      TableChange change = new TableChange(addedFiles, removedPaths, vectors, false);
      if (commit % 10 != 9) {
        location = store.prepareCommit(location, change);
      } else {
        TableStore.PreparedVersion expiry =
            commit % 20 == 9
                ? store.prepareCommitAndExpire(location, change, 3)
                : store.prepareCommitAndExpire(
                    store.prepareCommit(location, change),
                    TableChange.ofAppend(List.of()),
                    commit == 119 ? 1 : 3);
        location = expiry.metadataLocation();
        for (String path : expiry.unreferencedFiles()) {
          if (!undeletedFiles.remove(path)) {
            assertThat(path).startsWith(directory + "/metadata/");
            blobStore.delete(path);
          }
        }
      }
      Map<String, DeletionVectorLocation> actualFiles = new HashMap<>();
      new TableStore(blobStore)
          .loadTable(location)
          .listDataFiles()
          .forEach(
              file -> assertThat(actualFiles.put(file.path(), file.deletionVector())).isNull());
      assertThat(actualFiles).isEqualTo(expectedFiles);
    }
    Set<String> liveFiles = new HashSet<>(expectedFiles.keySet());
    expectedFiles.values().stream()
        .filter(vector -> vector != null)
        .forEach(vector -> liveFiles.add(vector.path()));
    assertThat(undeletedFiles).isEqualTo(liveFiles);
    assertThat(
            blobStore.list(directory + "/metadata").stream()
                .map(BlobInfo::location)
                .collect(Collectors.toSet()))
        .hasSizeLessThan(45);
  }

  @Test
  void sizesSplitsByTheTableAndNotByTheScan() {
    String small =
        store.prepareCommit(
            createTable(Map.of()), TableChange.ofAppend(List.of(createFile("a", 0))));
    WrittenFile largeFile =
        new WrittenFile(
            "b", 1000, 1L << 36, List.of(), List.of(4L), createFile("b", 100).columns());
    String large = store.prepareCommit(small, TableChange.ofAppend(List.of(largeFile)));

    assertThat(planPaths(store, small, ComparisonOperator.EQUAL, 1)).containsExactly("a", "a");
    assertThat(planPaths(store, large, ComparisonOperator.EQUAL, 1)).containsExactly("a");
    assertThat(store.loadTable(large).createWriteTarget("w").rowGroupsPerSplit()).isEqualTo(8);
  }

  @Test
  void recordsCompactionAsSeparateReplaceSnapshot() {
    String base =
        store.prepareCommit(
            createTable(Map.of()), TableChange.ofAppend(List.of(createFile("a", 0))));
    TableChange compaction =
        new TableChange(List.of(createFile("compacted", 0)), List.of("a"), List.of(), false);
    IcebergTable table =
        store.loadTable(
            store
                .prepareCompaction(
                    base, TableChange.ofAppend(List.of(createFile("b", 100))), compaction, 5)
                .metadataLocation());

    assertThat(table.getMetadata().snapshots())
        .extracting(Snapshot::operation)
        .containsExactly("append", "append", "replace");
    assertThat(table.listDataFiles())
        .extracting(DataFileInfo::path)
        .containsExactlyInAnyOrder("b", "compacted");
  }
}
