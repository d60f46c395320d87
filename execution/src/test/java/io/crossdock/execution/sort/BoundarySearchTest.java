package io.crossdock.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundarySearchTest {
  /** Texts get a shared prefix, which for some exceeds the words that the search compares. */
  private static Object generateValue(RandomColumn column, int prefixLength, Random random) {
    Object value = column.generateValue(random);
    return value instanceof String text ? "p".repeat(prefixLength) + text : value;
  }

  @Test
  void agreesWithRowComparisons() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<RandomColumn> generators =
          Stream.generate(() -> RandomColumn.create(random, 1 << random.nextInt(7)))
              .limit(random.nextInt(1, 5))
              .toList();
      List<DataType> types = generators.stream().map(RandomColumn::type).toList();
      List<Column> columns =
          IntStream.range(0, types.size()).mapToObj(i -> new Column(i, "c", types.get(i))).toList();
      List<SortKey> keys =
          columns.stream()
              .limit(random.nextInt(1, 5))
              .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
              .toList();
      RowOrder order = RowOrder.of(columns, keys, random.nextBoolean());
      int prefixLength = random.nextInt(1 << random.nextInt(10));
      List<List<Object>> rows =
          Stream.generate(() ->
                  generators.stream()
                      .map(column -> generateValue(column, prefixLength, random))
                      .toList())
              .limit(500)
              .toList();
      List<RowBatch> batches = TestRows.createBatches(types, rows, random);

      RowBuffer sample = new RowBuffer(types);
      batches.forEach(sample::appendBatch);
      RowBatch unsorted =
          new RowSelector(types).selectRange(sample.getBatch(), 0, 1 << random.nextInt(7));
      RowBuffer boundaries = new RowBuffer(types);
      boundaries.appendRows(
          unsorted,
          new BatchSorter(order).sortRows(unsorted, Long.MAX_VALUE),
          0,
          unsorted.rowCount());
      int first = random.nextInt(boundaries.getRowCount());
      BoundarySearch search = new BoundarySearch(order);
      search.setBoundaries(boundaries.getBatch(), first, boundaries.getRowCount() - first);

      for (RowBatch batch : batches) {
        int[] expected = new int[batch.rowCount()];
        Arrays.setAll(
            expected,
            row ->
                (int)
                    IntStream.range(first, boundaries.getRowCount())
                        .filter(index ->
                            order.compareRows(boundaries.getBatch(), index, batch, row, 0) <= 0)
                        .count());
        assertThat(Arrays.copyOf(search.countBoundaries(batch), expected.length))
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
    }
  }
}
