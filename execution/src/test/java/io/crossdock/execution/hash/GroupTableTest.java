package io.crossdock.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  @Test
  void agreesWithHashMapOnRandomKeys() {
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(seed);
      List<RandomColumn> columns =
          Stream.generate(() -> RandomColumn.create(random, 1 << random.nextInt(18)))
              .limit(random.nextInt(4))
              .toList();
      List<DataType> types = columns.stream().map(RandomColumn::type).toList();
      GroupTable table = new GroupTable(types);
      for (int round = 0; round < 2; round++) {
        int rowCount = seed % 10 == 0 ? 90_000 : random.nextInt(8000);
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
          // Ascending keys outgrow their range repeatedly.
          int ascendingIndex = seed % 3 == 0 ? row / 2 : -1;
          rows.add(
              columns.stream()
                  .map(column ->
                      ascendingIndex >= 0
                          ? column.getValue(ascendingIndex)
                          : column.generateValue(random))
                  .toList());
        }
        checkTable(table, TestRows.createBatches(types, rows, random), seed);
        table.clear();
      }
    }
  }

  @Test
  void sealedIndexFindsKeysInRunsAndInTheirGaps() {
    // Two runs in descending order, with one missing key.
    int[] codes =
        IntStream.concat(IntStream.range(70_001, 200_000), IntStream.range(0, 69_000))
            .filter(code -> code != 1234)
            .toArray();
    CodeArray array = new CodeArray();
    array.reset(200_000);
    array.addCodes(codes, codes.length, new int[codes.length], new int[codes.length], 0);
    int[] probes = IntStream.range(-1, 200_000).toArray();
    int[] expectedIds = new int[probes.length];
    array.findCodes(probes, probes.length, expectedIds);
    long previousBytes = array.getRetainedBytes();

    array.findRuns();
    int[] ids = new int[probes.length];
    array.findCodes(probes, probes.length, ids);

    assertThat(array.getRetainedBytes()).isGreaterThan(previousBytes);
    assertThat(ids).isEqualTo(expectedIds);
  }

  @Test
  void narrowIdsWidenForALargerId() {
    NarrowIds ids = new NarrowIds();
    ids.appendIds(new int[] {0, 255, 128}, 3, 256);
    ids.ensureCapacity(100);
    ids.appendIds(new int[] {256, 4095, 7}, 3, 4096);
    assertThat(ids.copyRange(1, 5)).containsExactly(255, 128, 256, 4095, 7);
  }

  @Test
  void retainedBytesIncludeTheCopiesOfInternedStrings() {
    String filePath = "x".repeat(200);
    List<DataType> types = List.of(DataType.TEXT, DataType.BIGINT);
    List<List<Object>> rows =
        LongStream.range(0, 100_000)
            .mapToObj(position -> TestRows.createRow(filePath, position))
            .toList();
    GroupTable table = new GroupTable(types);
    for (RowBatch batch : TestRows.createBatches(types, rows, new Random(1))) {
      table.addRows(batch.columns(), batch.rowCount(), new int[batch.rowCount()]);
    }
    long reportedBytes = table.getRetainedBytes();

    assertThat(table.getKeyColumn(0).getRetainedBytes()).isLessThan(reportedBytes);
    assertThat(table.getRetainedBytes()).isBetween(reportedBytes, reportedBytes * 11 / 10);
  }

  @Test
  void groupsRunsOfEqualKeys() {
    Random random = new Random(4);
    List<List<Object>> rows = new ArrayList<>();
    for (long run = 0; run < 20_000; run++) {
      // Adjacent runs can differ in either column alone, and each key has a second run later.
      List<Object> row =
          TestRows.createRow(run == 15_000 ? null : run % 10_000 / 2, (run % 10_000 + 1) / 2);
      rows.addAll(Collections.nCopies(random.nextInt(1, 16), row));
    }
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    GroupTable table = new GroupTable(types);
    checkTable(table, TestRows.createBatches(types, rows, random), 4);
    assertThat(table.hasSeenRuns()).isTrue();
  }

  @Test
  void separatesKeysWithEqualHashes() {
    // The two-column hash is a function of hash(first) * multiplier + second, so these keys all
    // collide.
    List<List<Object>> rows = new ArrayList<>();
    for (long first = 0; first < 600; first++) {
      rows.add(
          TestRows.createRow(
              first % 200, -VectorHasher.hashLong(first % 200) * 0x9E3779B97F4A7C15L));
    }
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    checkTable(new GroupTable(types), TestRows.createBatches(types, rows, new Random(1)), 1);
  }

  @Test
  void handlesKeysAtTheEndsOfTheLongRange() {
    for (long first : new long[] {Long.MAX_VALUE - 40, Long.MIN_VALUE}) {
      List<List<Object>> rows =
          LongStream.range(0, 160).mapToObj(i -> TestRows.createRow(first + i % 80)).toList();
      checkTable(
          new GroupTable(List.of(DataType.BIGINT)),
          TestRows.createBatches(List.of(DataType.BIGINT), rows, new Random(2)),
          2);
    }
  }

  @Test
  void followsKeysThatChangeBetweenDenseAndSparse() {
    Random random = new Random(3);
    List<DataType> types = List.of(DataType.BIGINT);
    GroupTable table = new GroupTable(types);
    List<List<Object>> rows = new ArrayList<>();
    for (long runStart : new long[] {-30_000, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE - 50_000}) {
      for (int row = 0; row < 40_000; row++) {
        rows.add(TestRows.createRow(row % 997 == 0 ? null : runStart + row + random.nextInt(5000)));
      }
    }
    checkTable(table, TestRows.createBatches(types, rows, random), 3);
    assertThat(table.isIndexedDirectly()).isTrue();

    table.clear();
    random.longs(60_000).forEach(key -> rows.add(TestRows.createRow(key)));
    checkTable(table, TestRows.createBatches(types, rows, random), 3);
    assertThat(table.isIndexedDirectly()).isFalse();
  }

  @Test
  void reservesPagesOnlyForDenseKeys() {
    for (long stride : new long[] {1, 1000}) {
      LongVector keys = new LongVector(DataType.BIGINT);
      LongStream.range(0, 4000).forEach(i -> keys.appendLong(((i / 1000) << 40) + i * stride));
      List<ValueRange> ranges = List.of(new ValueRange());
      ranges.getFirst().addValues(keys.getValues(), null, 4000);
      GroupTable table = new GroupTable(List.of(DataType.BIGINT));
      assertThat(table.prefersPages(4000, ranges)).isTrue();
      assertThat(table.reservePages(keys, 4000, 4000)).isEqualTo(stride == 1);
      table.reserveGroups(4000, ranges);
      int[] ids = new int[4000];
      table.addRows(List.of(keys), 4000, ids);

      // An absent key in a page, an absent page and NULL.
      keys.getValues()[0] = 1001;
      keys.getValues()[1] = -1;
      keys.setNull(2);
      table.createLookup().findRows(List.of(keys), 4000, ids);
      assertThat(ids).isEqualTo(IntStream.range(0, 4000).map(i -> i < 3 ? -1 : i).toArray());
    }
  }

  private static void checkTable(GroupTable table, List<RowBatch> batches, int seed) {
    Map<List<Object>, Integer> expectedIds = new HashMap<>();
    KeyLookup lookup = table.createLookup();
    int[] ids = new int[RowBatch.MAX_ROW_COUNT];
    for (RowBatch batch : batches) {
      List<List<Object>> rows = TestRows.readRows(batch);
      lookup.findRows(batch.columns(), batch.rowCount(), ids);
      assertThat(Arrays.copyOf(ids, rows.size()))
          .as("seed %d", seed)
          .isEqualTo(rows.stream().mapToInt(row -> expectedIds.getOrDefault(row, -1)).toArray());
      table.addRows(batch.columns(), batch.rowCount(), ids);
      for (int row = 0; row < rows.size(); row++) {
        expectedIds.putIfAbsent(rows.get(row), ids[row]);
      }
      assertThat(Arrays.copyOf(ids, rows.size()))
          .as("seed %d", seed)
          .isEqualTo(rows.stream().mapToInt(expectedIds::get).toArray());
    }
    List<ColumnVector> ranges = new ArrayList<>();
    for (int i = 0; !batches.isEmpty() && i < batches.getFirst().getColumnCount(); i++) {
      DataType type = batches.getFirst().getColumn(i).getType();
      ranges.add(
          table.readKeys(
              i, 0, table.getGroupCount(), FlatVector.create(type), new DictionaryVector(type)));
    }
    List<List<Object>> keys = TestRows.readRows(table.getKeys());
    assertThat(TestRows.readRows(new RowBatch(ranges, keys.size()))).isEqualTo(keys);
    assertThat(keys).as("seed %d", seed).hasSize(expectedIds.size());
    assertThat(keys.stream().mapToInt(expectedIds::get).toArray())
        .isEqualTo(IntStream.range(0, keys.size()).toArray());
  }
}
