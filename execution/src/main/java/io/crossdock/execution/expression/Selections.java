package io.crossdock.execution.expression;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operations on selection vectors. */
final class Selections {
  private static final int[] IDENTITY = IntStream.range(0, RowBatch.MAX_ROW_COUNT).toArray();

  private static final int[] ZEROS = new int[RowBatch.MAX_ROW_COUNT];

  private Selections() {}

  /** Returns a selection that repeats row 0 at least {@code count} times. Read-only. */
  static int[] getZeros(int count) {
    return count <= ZEROS.length ? ZEROS : new int[count];
  }

  /** Returns {@code rows}, or the first {@code count} row indexes if it is null. Read-only. */
  static int[] getRowsOrIdentity(int @Nullable [] rows, int count) {
    if (rows != null) {
      return rows;
    }
    return count <= IDENTITY.length ? IDENTITY : IntStream.range(0, count).toArray();
  }

  /** Returns {@code array} if it has {@code length} entries, and otherwise a new array. */
  static int[] ensureLength(int[] array, int length) {
    return array.length >= length ? array : new int[Math.max(length, array.length * 2)];
  }

  /** Keeps {@code rows[i]} if row {@code i} of {@code flags} is true and not NULL. */
  static int selectTrue(FlatVector flags, int[] rows, int count, int[] output) {
    boolean[] values = ((BooleanVector) flags).getValues();
    boolean[] nulls = flags.getNulls();
    return RangeKernels.selectTrue(values, nulls, rows, count, output);
  }
}
