package io.crossdock.execution.state;

import io.crossdock.execution.stream.Step;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns weighted rows into ordinary ones, by repeating each. Not thread-safe. */
final class WeightExpander {
  private final int[] valueIndexes;
  private final int weightIndex;
  private final RowSelector selector;
  private final int[] selectedRows = new int[RowBatch.MAX_ROW_COUNT];
  private int nextRow;
  private long copyCount;

  /** The output has the columns of {@code types} other than {@code weightIndex}. */
  WeightExpander(List<DataType> types, int weightIndex) {
    this.weightIndex = weightIndex;
    valueIndexes = IntStream.range(0, types.size()).filter(index -> index != weightIndex).toArray();
    selector = new RowSelector(Arrays.stream(valueIndexes).mapToObj(types::get).toList());
  }

  /**
   * Returns a step that passes on the rows with a positive weight. It must finish before the next
   * call.
   */
  Step createStep(RowBatch changes, Consumer<RowBatch> consumer) {
    RowBatch values = changes.selectColumns(valueIndexes);
    long[] weights = ((LongVector) changes.getColumn(weightIndex)).getValues();
    long otherBits = 0;
    for (int row = 0; row < changes.rowCount(); row++) {
      otherBits |= weights[row] ^ 1;
    }
    if (otherBits == 0) {
      return Step.ofAction(() -> consumer.accept(values));
    }
    nextRow = 0;
    copyCount = 0;
    int maxCount =
        Math.clamp(RowBatch.MAX_BYTES / changes.getMaxRowBytes(), 1, selectedRows.length);
    return () -> {
      int count = 0;
      while (nextRow < changes.rowCount() && count < maxCount) {
        if (copyCount++ < weights[nextRow]) {
          selectedRows[count++] = nextRow;
        } else {
          nextRow++;
          copyCount = 0;
        }
      }
      if (count > 0) {
        consumer.accept(selector.selectRows(values, selectedRows, count));
      }
      return nextRow == changes.rowCount();
    };
  }
}
