package io.crossdock.execution.function.array;

import com.google.common.primitives.Ints;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.memory.HeapGuard;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/** The indexes of the input elements that the results of one batch consist of. */
final class ElementIndexes {
  private static final int MAX_INSERTION_SORT_LENGTH = 24;

  /** Reorders or removes the indexes of one array, which are initially ascending. */
  @FunctionalInterface
  interface Selector {
    void selectElements(ElementIndexes indexes, FlatVector elements);
  }

  private int[] indexes = new int[0];

  /** The range of the current array in {@code indexes}. */
  private int start;

  private int end;

  /** Returns a kernel whose result consists of elements of its first argument. */
  static Kernel createKernel(Selector selector) {
    ElementIndexes selection = new ElementIndexes();
    return (arguments, rowCount, result) -> {
      ArrayVector input = (ArrayVector) arguments[0];
      ArrayVector output = (ArrayVector) result;
      selection.end = 0;
      for (int row = 0; row < rowCount; row++) {
        selection.startArray(input.getStarts()[row], input.getLengths()[row]);
        selector.selectElements(selection, input.getElements());
        output.appendView(output.getElements().getSize() + selection.start, selection.getCount());
        if (selection.end >= RowBatch.MAX_ROW_COUNT || row == rowCount - 1) {
          output.getElements().appendRows(input.getElements(), selection.indexes, 0, selection.end);
          selection.end = 0;
        }
      }
    };
  }

  private void startArray(int firstIndex, int length) {
    start = end;
    end += length;
    if (end > indexes.length) {
      HeapGuard.checkAllocation((long) Integer.BYTES * end);
      indexes = Arrays.copyOf(indexes, end + RowBatch.MAX_ROW_COUNT);
    }
    for (int i = 0; i < length; i++) {
      indexes[start + i] = firstIndex + i;
    }
  }

  int getCount() {
    return end - start;
  }

  int getIndex(int position) {
    return indexes[start + position];
  }

  void reverseOrder() {
    Ints.reverse(indexes, start, end);
  }

  /** Sorts stably by {@code values}, with NULL last. */
  void sortByValue(FlatVector values) {
    IntBinaryOperator order = createOrder(values);
    if (getCount() > MAX_INSERTION_SORT_LENGTH) {
      HeapGuard.checkCollectionSize(getCount());
      Ints.asList(indexes).subList(start, end).sort(order::applyAsInt);
      return;
    }
    for (int i = start + 1; i < end; i++) {
      int index = indexes[i];
      int target = i;
      for (; target > start && order.applyAsInt(indexes[target - 1], index) > 0; target--) {
        indexes[target] = indexes[target - 1];
      }
      indexes[target] = index;
    }
  }

  /** Keeps the first of the current indexes for each of {@code values}, in ascending order. */
  void removeDuplicates(FlatVector values) {
    sortByValue(values);
    IntBinaryOperator order = createOrder(values);
    int uniqueEnd = Math.min(start + 1, end);
    for (int i = uniqueEnd; i < end; i++) {
      if (order.applyAsInt(indexes[uniqueEnd - 1], indexes[i]) != 0) {
        indexes[uniqueEnd++] = indexes[i];
      }
    }
    end = uniqueEnd;
    Arrays.sort(indexes, start, end);
  }

  private static IntBinaryOperator createOrder(FlatVector values) {
    return switch (values) {
      case IntVector ints when !ints.mayHaveNulls() ->
          (i, j) -> Integer.compare(ints.getValues()[i], ints.getValues()[j]);
      case LongVector longs when !longs.mayHaveNulls() ->
          (i, j) -> Long.compare(longs.getValues()[i], longs.getValues()[j]);
      default -> (i, j) -> ValueOrder.compareRows(values, i, values, j);
    };
  }
}
