package io.crossdock.vector;

import java.util.Arrays;

/** The order of {@link DataType#BPCHAR}: that of the unsigned bytes before the trailing spaces. */
public final class BpcharValues {
  private BpcharValues() {}

  /** Returns the byte count of a non-NULL row without its trailing spaces. */
  public static int getTrimmedLength(BytesVector vector, int row) {
    byte[] data = vector.getData();
    int length = vector.lengths[row];
    while (length > 0 && data[vector.starts[row] + length - 1] == ' ') {
      length--;
    }
    return length;
  }

  static int compareRows(BytesVector left, int i, BytesVector right, int j) {
    return Arrays.compareUnsigned(
        left.getData(),
        left.starts[i],
        left.starts[i] + getTrimmedLength(left, i),
        right.getData(),
        right.starts[j],
        right.starts[j] + getTrimmedLength(right, j));
  }

  /** See {@link ValueOrder#computePrefix}. */
  static long computePrefix(BytesVector vector, int row) {
    int length = getTrimmedLength(vector, row);
    long word = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      word =
          (word << Byte.SIZE) | (i < length ? vector.getData()[vector.starts[row] + i] & 0xFF : 0);
    }
    return word ^ Long.MIN_VALUE;
  }
}
