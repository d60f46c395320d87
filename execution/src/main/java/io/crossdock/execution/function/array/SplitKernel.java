package io.crossdock.execution.function.array;

import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.string.ByteSearch;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;

/** {@code string_to_array}, which copies each field straight into the element vector. */
final class SplitKernel implements Kernel {
  private final Arguments row;

  SplitKernel(CallSite site) {
    row = new Arguments(site);
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    ArrayVector arrays = (ArrayVector) result;
    BytesVector elements = (BytesVector) arrays.getElements();
    for (int i = 0; i < rowCount; i++) {
      if (row.moveTo(arguments, i).isNull(0)) {
        arrays.appendNull();
      } else {
        int firstElement = elements.getSize();
        appendFields(elements);
        arrays.appendView(firstElement, elements.getSize() - firstElement);
      }
    }
  }

  /** A NULL delimiter separates all characters, and an empty one none. */
  private void appendFields(BytesVector elements) {
    int start = row.getStart(0);
    int end = row.getEnd(0);
    int delimiterLength = row.isNull(1) ? 0 : row.getLength(1);
    for (int fieldEnd = start; fieldEnd < end; start = fieldEnd + delimiterLength) {
      fieldEnd = findFieldEnd(start, end);
      if (equalsNullText(start, fieldEnd)) {
        elements.appendNull();
      } else {
        elements.appendBytes(row.getData(0), start, fieldEnd - start);
      }
    }
  }

  private int findFieldEnd(int start, int end) {
    if (row.isNull(1)) {
      return Utf8.skipCodePoints(row.getData(0), start, end, 1);
    }
    int position =
        row.getLength(1) == 0
            ? -1
            : ByteSearch.findBytes(
                row.getData(0), start, end, row.getData(1), row.getStart(1), row.getLength(1));
    return position < 0 ? end : position;
  }

  private boolean equalsNullText(int start, int end) {
    return row.getCount() == 3
        && !row.isNull(2)
        && Arrays.equals(
            row.getData(0), start, end, row.getData(2), row.getStart(2), row.getEnd(2));
  }
}
