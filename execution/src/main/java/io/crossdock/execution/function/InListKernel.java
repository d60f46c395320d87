package io.crossdock.execution.function;

import static io.crossdock.execution.function.Kernels.getLow;
import static io.crossdock.execution.function.Kernels.resetBooleans;

import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.VectorHasher;
import java.util.List;

/** Tests membership in a list of constants with an open-addressing hash set. */
final class InListKernel implements Kernel {
  private final FlatVector values;
  private final boolean hasNull;
  // A slot holds an index into values plus 1, or 0 if it is empty.
  private final int[] slots;
  private final long[] slotWords;
  private final boolean isWordExact;

  InListKernel(DataType type, List<ScalarValue> list) {
    values = FlatVector.create(type);
    list.stream()
        .filter(value -> !value.isNull())
        .distinct()
        .forEach(value -> value.appendTo(values));
    hasNull = list.stream().anyMatch(ScalarValue::isNull);
    isWordExact = values instanceof IntVector || values instanceof LongVector;
    // A sparse table makes the first probe of an absent value predictable.
    slots = new int[Math.max(256, Integer.highestOneBit(values.getSize()) * 4)];
    slotWords = new long[slots.length];
    for (int i = 0; i < values.getSize(); i++) {
      long word = computeWord(values, i);
      int slot = findSlot(word, values, i);
      slots[slot] = i + 1;
      slotWords[slot] = word;
    }
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    FlatVector input = arguments[0];
    boolean[] output = resetBooleans(result, rowCount);
    for (int i = 0; i < rowCount; i++) {
      output[i] = slots[findSlot(computeWord(input, i), input, i)] != 0;
    }
    if (hasNull) {
      boolean[] nulls = result.getMutableNulls();
      for (int i = 0; i < rowCount; i++) {
        nulls[i] = !output[i];
      }
    }
  }

  private long computeWord(FlatVector vector, int row) {
    return isWordExact ? getLow(vector, row) : VectorHasher.computeWord(vector, row);
  }

  private int findSlot(long word, FlatVector vector, int row) {
    int mask = slots.length - 1;
    int slot = (int) (VectorHasher.hashLong(word) >>> 32) & mask;
    while (slots[slot] != 0
        && (slotWords[slot] != word
            || (!isWordExact
                && ValueOrder.compareRows(values, slots[slot] - 1, vector, row) != 0))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
