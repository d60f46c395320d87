package io.crossdock.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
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
    List<List<Object>> keys = TestRows.readRows(table.getKeys());
    assertThat(keys).as("seed %d", seed).hasSize(expectedIds.size());
    assertThat(keys.stream().mapToInt(expectedIds::get).toArray())
        .isEqualTo(IntStream.range(0, keys.size()).toArray());
  }
}
