package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.crossdock.connectors.bucket.BucketLoader;
import io.crossdock.connectors.bucket.BucketScanner;
import io.crossdock.connectors.bucket.BucketStore;
import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.connectors.bucket.BucketWriter;
import io.crossdock.connectors.cache.RangeRead;
import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes buckets of a copy, and scans them. */
final class BucketFileTest implements BucketStore {
  private final ParquetFixture fixture = new ParquetFixture(false);
  private final Map<BucketId, byte[]> bytesById = new HashMap<>();
  private final List<BucketId> discardedIds = new ArrayList<>();

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 70, 20_000})
  void returnsTheRowsOfEveryType(int rowCount) {
    Random random = new Random(rowCount);
    for (int round = 0; round < 3; round++) {
      List<DataType> types = new ArrayList<>(RandomTable.FLAT_TYPES);
      Collections.shuffle(types, random);
      types.add(RandomTable.createNestedType(random, 2));
      RandomTable table = RandomTable.create(random, types, rowCount);
      TableColumn runColumn =
          round == 0 ? null : table.columns().get(types.indexOf(DataType.BOOLEAN));
      BucketScanner.Bucket file =
          writeBucket(table.columns(), runColumn, table.batches(), Long.MAX_VALUE);
      assertThat(scanBucket(file, createScan(table.columns())))
          .isEqualTo(HashMultiset.create(table.getRows()));
    }
  }

  @Test
  void integersKeepTheirValuesInEveryEncoding() {
    Random random = new Random(1);
    List<LongUnaryOperator> generators =
        List.of(
            row -> 100_000 + row / 3,
            row -> row % 5000 == 0 ? 1 : 60_000_000L * random.nextInt(),
            _ -> -7L * random.nextInt(1000),
            _ -> (long) random.nextInt(4) << 61,
            _ -> random.nextLong(),
            row -> Long.MIN_VALUE + row * row * row * 500,
            _ -> random.nextBoolean() ? Integer.MIN_VALUE : Integer.MAX_VALUE);
    for (DataType type : List.of(DataType.BIGINT, DataType.INTEGER)) {
      List<TableColumn> columns =
          IntStream.range(0, generators.size())
              .mapToObj(i -> TableColumn.of("c" + i, type))
              .toList();
      List<List<ScalarValue>> rows =
          LongStream.range(0, 300_000)
              .mapToObj(row ->
                  generators.stream()
                      .mapToLong(generator -> generator.applyAsLong(row))
                      .<ScalarValue>mapToObj(value ->
                          new ScalarValue.LongValue(
                              type.equals(DataType.INTEGER) ? (int) value : value))
                      .toList())
              .toList();
      BucketScanner.Bucket file =
          writeBucket(columns, null, createBatches(columns, rows), Long.MAX_VALUE);
      assertThat(scanBucket(file, createScan(columns)).equals(HashMultiset.create(rows))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 40})
  void aFilterOnTheRunColumnSkipsOtherRuns(int valueCount) {
    List<TableColumn> columns =
        List.of(TableColumn.of("code", DataType.TEXT), TableColumn.of("status", DataType.TEXT));
    List<List<ScalarValue>> rows =
        IntStream.range(0, 200_000)
            .mapToObj(row ->
                List.of(
                    ScalarValue.ofText("P%09d".formatted(row)),
                    row % valueCount == 0
                        ? ScalarValue.ofNull()
                        : ScalarValue.ofText("s" + row % valueCount)))
            .toList();
    BucketScanner.Bucket file =
        writeBucket(columns, columns.getLast(), createBatches(columns, rows), Long.MAX_VALUE);
    PlanNode.TableScan scan = createScan(columns);
    for (int status : List.of(3, valueCount - 1)) {
      ScalarValue value = ScalarValue.ofText("s" + status);
      Expression filter =
          new Expression.Comparison(
              ComparisonOperator.EQUAL,
              scan.outputs().getLast(),
              new Expression.Literal(DataType.TEXT, value));
      assertThat(scanBucket(file, ParquetFixture.withFilter(scan, filter)))
          .isEqualTo(
              HashMultiset.create(
                  rows.stream().filter(row -> row.getLast().equals(value)).toList()));
      if (status == 3) {
        assertThat(fixture.getMetric("scan_read_bytes"))
            .isLessThan(bytesById.get(file.id()).length / 4);
      }
    }
    assertThatThrownBy(() -> writeBucket(columns, null, createBatches(columns, rows), 1 << 20))
        .hasMessageContaining("1048576 bytes of memory");
  }

  @Test
  void damagedByteFailsTheScanAndDiscardsTheBucket() {
    RandomTable table = RandomTable.create(new Random(1), List.of(DataType.BIGINT), 1000);
    int sizeBytes =
        bytesById.get(writeBucket(table.columns(), null, table.batches(), Long.MAX_VALUE).id())
            .length;
    for (int offset : List.of(0, 3, 5, 20, sizeBytes / 2, sizeBytes - 1)) {
      BucketScanner.Bucket bucket =
          writeBucket(table.columns(), null, table.batches(), Long.MAX_VALUE);
      bytesById.get(bucket.id())[offset] ^= 0x10;
      assertThatThrownBy(() -> scanBucket(bucket, createScan(table.columns())))
          .isInstanceOf(IllegalStateException.class);
      assertThat(discardedIds).contains(bucket.id());
    }
  }

  @Test
  void cachedIndexIsNotAppliedToAnotherBuildOfItsBucket() {
    List<TableColumn> columns = List.of(TableColumn.of("code", DataType.TEXT));
    List<RowBatch> batches =
        createBatches(
            columns,
            IntStream.range(0, 20_000)
                .mapToObj(row -> List.of(ScalarValue.ofText("P" + row)))
                .toList());
    PlanNode.TableScan scan = createScan(columns);
    BucketScanner.Bucket bucket = writeBucket(columns, null, batches, Long.MAX_VALUE);
    Multiset<List<ScalarValue>> rows = scanBucket(bucket, scan);
    BucketId rebuiltId = writeBucket(columns, null, batches.reversed(), Long.MAX_VALUE).id();
    bytesById.put(bucket.id(), bytesById.get(rebuiltId));
    assertThatThrownBy(() -> scanBucket(bucket, scan)).isInstanceOf(IllegalStateException.class);
    assertThat(scanBucket(bucket, scan)).isEqualTo(rows);
  }

  private static PlanNode.TableScan createScan(List<TableColumn> columns) {
    return ParquetFixture.createScan(new ScanSource.IcebergTable("parcels", "metadata"), columns);
  }

  private static List<RowBatch> createBatches(
      List<TableColumn> columns, List<List<ScalarValue>> rows) {
    return Lists.partition(rows, RowBatch.MAX_ROW_COUNT).stream()
        .map(batchRows -> {
          RowBuffer buffer = new RowBuffer(columns.stream().map(TableColumn::type).toList());
          batchRows.forEach(buffer::appendValues);
          return buffer.getBatch();
        })
        .toList();
  }

  /** The first column is the key. */
  private BucketScanner.Bucket writeBucket(
      List<TableColumn> columns,
      @Nullable TableColumn runColumn,
      List<RowBatch> batches,
      long maxMemoryBytes) {
    ProjectionPart part =
        new ProjectionPart(
            "part-" + bytesById.size(),
            0,
            "table",
            columns.subList(0, 1),
            columns,
            runColumn,
            1,
            List.of(),
            0);
    StageProjection.Build build = new StageProjection.Build(part, ShardSet.ALL, Long.MAX_VALUE);
    assertThat(
            readRows(
                new Pipeline(
                    new BatchSource(batches.iterator()),
                    new BucketWriter(build, 0, maxMemoryBytes, this, fixture))))
        .isEmpty();
    return new BucketScanner.Bucket(new BucketId(part.id(), 0, 1), columns, runColumn);
  }

  /** The small read-ahead gives a large bucket several loads. */
  private Multiset<List<ScalarValue>> scanBucket(
      BucketScanner.Bucket bucket, PlanNode.TableScan scan) {
    return readRows(
        new BucketScanner(
                scan, new BucketLoader(this, fixture.connector, fixture), 1 << 20, fixture)
            .openBuckets(List.of(bucket), (_, cause) -> new IllegalStateException(cause)));
  }

  private static Multiset<List<ScalarValue>> readRows(SourceOperator source) {
    Multiset<List<ScalarValue>> rows = HashMultiset.create();
    ParquetFixture.drainSource(source, batch -> rows.addAll(ParquetFixture.toRows(batch)));
    return rows;
  }

  @Override
  public CompletableFuture<?> storeBucket(BucketId id, byte[] bytes, IoClass ioClass) {
    return CompletableFuture.completedFuture(bytesById.put(id, bytes));
  }

  @Override
  public CompletableFuture<?> readRanges(
      BucketId id, List<RangeRead> reads, IoClass ioClass, String jobId) {
    byte[] bytes = bytesById.get(id);
    return CompletableFuture.runAsync(() ->
        reads.forEach(read -> {
          int start = (int) Math.min(read.offset(), bytes.length);
          System.arraycopy(
              bytes, start, read.destination(), 0, Math.min(read.length(), bytes.length - start));
        }));
  }

  @Override
  public void discardBucket(BucketId id) {
    discardedIds.add(id);
  }
}
