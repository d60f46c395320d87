package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue.LongValue;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metadata that planning and commits read does not grow with the table. */
class LargeTableTest {
  private static final int DAY_COUNT = 200;
  private static final int FILE_COUNT = 20_000;

  @TempDir Path directory;
  private final BlobStore blobStore = BlobStores.create(null);
  private final TableStore store = new TableStore(blobStore);
  private final AtomicInteger manifestReadCount = new AtomicInteger();

  /** Returns a store with empty caches that counts the manifests that it reads. */
  private TableStore openColdStore(long cacheBytes) {
    manifestReadCount.set(0);
    return new TableStore(
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("readAll")
                      && arguments[0].toString().matches(".*-m\\d+\\.avro")) {
                    manifestReadCount.incrementAndGet();
                  }
                  return method.invoke(blobStore, arguments);
                }),
        cacheBytes);
  }

  /** Its manifests end at the first size check, after 250 files. */
  private String createTable() {
    StagedTable staged =
        new StagedTable(
            new MetadataFiles(blobStore, new ManifestCache(0), _ -> {}),
            TableOptions.createMetadata(
                directory.toString(),
                List.of(
                    TableColumn.of("ts", DataType.TIMESTAMP),
                    TableColumn.of("id", DataType.BIGINT)),
                Map.of("partitioning", "day(ts)")));
    staged.setProperties(Map.of(TableProperties.MANIFEST_TARGET_SIZE_BYTES, "5000"));
    return staged.writeMetadata();
  }

  /** Consecutive files are in different partitions. */
  private List<WrittenFile> createFiles(int firstId, int count) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id ->
            new WrittenFile(
                directory + "/data/" + id,
                1000,
                10,
                List.of(new LongValue(id % DAY_COUNT)),
                List.of(4L),
                List.of(
                    createMetrics(1, id % DAY_COUNT * Intervals.MICROS_PER_DAY),
                    createMetrics(2, id))))
        .toList();
  }

  private static WrittenFile.ColumnMetrics createMetrics(int fieldId, long value) {
    return new WrittenFile.ColumnMetrics(
        fieldId, 80, 1, 0, new LongValue(value), new LongValue(value), new byte[0]);
  }

  private String createLargeTable() {
    return store.prepareCommit(createTable(), TableChange.ofAppend(createFiles(0, FILE_COUNT)));
  }

  private static int countMatchingFiles(
      TableStore reader, String location, int columnIndex, long value) {
    TableColumn source = reader.loadTable(location).getColumns().get(columnIndex);
    Column column = new Column(0, source.name(), source.type());
    Expression filter =
        new Expression.Comparison(
            ComparisonOperator.EQUAL, column, Expression.Literal.ofLong(source.type(), value));
    return reader
        .planSplits(
            new TableScan(
                0,
                new ScanSource.IcebergTable("t", location),
                List.of(new ScanColumn(column, source)),
                filter,
                List.of(),
                false))
        .size();
  }

  @Test
  void plansOnePartitionFromItsManifestsAndStatisticsFromNone() {
    String location = createLargeTable();
    TableStore reader = openColdStore(1 << 30);
    TableStatistics statistics = reader.loadTable(location).getStatistics();
    assertThat(statistics.rowCount()).isEqualTo(10L * FILE_COUNT);
    assertThat(statistics.columns().get("id"))
        .isEqualTo(
            new TableStatistics.ColumnStatistics(
                0, FILE_COUNT, new LongValue(0), new LongValue(FILE_COUNT - 1)));
    assertThat(manifestReadCount).hasValue(0);
    assertThat(countMatchingFiles(reader, location, 0, 77 * Intervals.MICROS_PER_DAY))
        .isEqualTo(FILE_COUNT / DAY_COUNT);
    assertThat(manifestReadCount).hasValueBetween(1, 2);
  }

  @Test
  void commitsAndExpiresWithoutReadingUntouchedManifests() {
    String location = createLargeTable();
    TableStore writer = openColdStore(1 << 30);
    assertThat(countMatchingFiles(writer, location, 0, 0)).isPositive();
    String removed = directory + "/data/0";
    TableStore.PreparedVersion version =
        writer.prepareCommitAndExpire(
            location,
            new TableChange(createFiles(FILE_COUNT, 1), List.of(removed), List.of(), false),
            1);
    assertThat(version.unreferencedFiles())
        .filteredOn(path -> path.contains("/data/"))
        .containsExactly(removed);
    assertThat(manifestReadCount).hasValue(1);

    writer.prepareCommit(version.metadataLocation(), TableChange.ofOverwrite(createFiles(0, 1)));
    assertThat(manifestReadCount).hasValue(1);
  }

  @Test
  void plansATableThatExceedsTheCacheAndKeepsItsSummaries() {
    String location = createLargeTable();
    long cacheBytes = 1 << 20;
    TableStore reader = openColdStore(cacheBytes);
    assertThat(countMatchingFiles(reader, location, 1, 12_345)).isEqualTo(1);
    IcebergTable table = reader.loadTable(location);
    long cachedBytes = 0;
    for (Manifest manifest : table.getDataManifests()) {
      assertThat(manifest.getKnownBounds(table.getMetadata().schema().findField("id")).min())
          .isInstanceOf(LongValue.class);
      ManifestEntries entries = manifest.findCachedEntries(List.of());
      cachedBytes += entries == null ? 0 : entries.estimateHeapBytes();
    }
    assertThat(cachedBytes).isBetween(1L, cacheBytes);
  }

  @Test
  void clustersManifestsThatEachSpanAllPartitions() {
    String location = createTable();
    Map<String, Long> firstRowIds = new HashMap<>();
    int commitCount = 3 * ManifestClustering.MAX_OVERLAP_COUNT;
    for (int commit = 0; commit < commitCount; commit++) {
      TableStore.PreparedVersion version =
          store.prepareCommitAndExpire(
              location, TableChange.ofAppend(createFiles(commit * DAY_COUNT, DAY_COUNT)), 2);
      assertThat(version.unreferencedFiles()).noneMatch(path -> path.contains("/data/"));
      location = version.metadataLocation();
      assertThat(store.loadTable(location).listDataFiles())
          .allMatch(file ->
              firstRowIds
                  .computeIfAbsent(file.path(), _ -> file.firstRowId())
                  .equals(file.firstRowId()));
    }
    TableStore reader = openColdStore(1 << 30);
    assertThat(countMatchingFiles(reader, location, 0, 77 * Intervals.MICROS_PER_DAY))
        .isEqualTo(commitCount);
    assertThat(manifestReadCount).hasValueLessThan(commitCount / 2);
    assertThat(firstRowIds).hasSize(commitCount * DAY_COUNT);
  }

  @Test
  void narrowsBoundsOnceManyRowsAreRemoved() {
    String location = store.prepareCommit(createTable(), TableChange.ofAppend(createFiles(0, 10)));
    List<String> removed = createFiles(0, 3).stream().map(WrittenFile::path).toList();
    location = store.prepareCommit(location, new TableChange(List.of(), removed, List.of(), false));
    assertThat(store.loadTable(location).getStatistics().columns().get("id"))
        .isEqualTo(new TableStatistics.ColumnStatistics(0, 7, new LongValue(3), new LongValue(9)));
  }
}
