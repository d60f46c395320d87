package io.crossdock.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Column;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSorterTest {
  private static final int ROW_COUNT = 2_400_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 1000, Long.MAX_VALUE})
  void sortsManySelectedRowsInSteps(long keyBound) {
    Random random = new Random(keyBound);
    long[] keys = random.longs(ROW_COUNT, 0, keyBound).toArray();
    long[] values = random.longs(ROW_COUNT).toArray();
    int[] rows = IntStream.range(0, ROW_COUNT).filter(row -> row % 2 == 1).toArray();
    int[] expectedRows =
        IntStream.of(rows)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(row -> keys[row])
                    .thenComparingLong(row -> values[row]))
            .mapToInt(row -> row)
            .toArray();

    BatchSorter sorter =
        new BatchSorter(
            List.of(new Column(0, "key", DataType.BIGINT), new Column(1, "value", DataType.BIGINT)),
            List.of());
    sorter.startSort(
        RowBatch.of(ROW_COUNT, createVector(keys), createVector(values)), rows, rows.length);
    int stepCount = 0;
    for (; !sorter.isFinished(); stepCount++) {
      sorter.runStep();
    }
    assertThat(stepCount).isGreaterThan(3);
    assertThat(rows).isEqualTo(expectedRows);
  }

  @Test
  void sortsArrayKeysInSteps() {
    int rowCount = 300_001;
    long[] keys = new Random(1).longs(rowCount, 0, 1000).toArray();
    DataType type = DataType.ofArray(DataType.BIGINT);
    ArrayVector arrays = (ArrayVector) FlatVector.create(type);
    for (int row = 0; row < rowCount; row++) {
      ((LongVector) arrays.getElements()).appendLong(keys[row]);
      arrays.appendView(row, 1);
    }
    int[] rows = IntStream.range(0, rowCount).toArray();

    BatchSorter sorter = new BatchSorter(List.of(new Column(0, "key", type)), List.of());
    sorter.startSort(RowBatch.of(rowCount, arrays), rows, rowCount);
    int stepCount = 0;
    for (; !sorter.isFinished(); stepCount++) {
      sorter.runStep();
    }

    assertThat(stepCount).isGreaterThan(10);
    assertThat(IntStream.of(rows).distinct().boxed().toList())
        .hasSize(rowCount)
        .isSortedAccordingTo(
            Comparator.<Integer>comparingLong(row -> keys[row]).thenComparingInt(row -> row));
  }

  private static LongVector createVector(long[] values) {
    LongVector vector = new LongVector(DataType.BIGINT);
    for (long value : values) {
      vector.appendLong(value);
    }
    return vector;
  }
}
