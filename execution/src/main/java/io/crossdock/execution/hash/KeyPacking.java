package io.crossdock.execution.hash;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An injective mapping of keys to codes from 0: the key's columns are the digits of a mixed-radix
 * number. An integer column's digit is its offset in a range, with one more value for NULL. Other
 * columns are first interned to integers. Immutable.
 */
final class KeyPacking {
  private static final long MAX_CODE_COUNT = 1L << 60;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] minimums;
  private final long[] valueCounts;
  private final long codeCount;

  private KeyPacking(long[] minimums, long[] valueCounts, long codeCount) {
    this.minimums = minimums;
    this.valueCounts = valueCounts;
    this.codeCount = codeCount;
  }

  /**
   * Returns a packing that covers {@code ranges}, or null if its codes would not fit in 60 bits.
   *
   * @param isPadded true to leave room for growth, most of all where a range has outgrown {@code
   *     previous}
   */
  static @Nullable KeyPacking create(
      List<ValueRange> ranges, boolean isPadded, @Nullable KeyPacking previous) {
    long[] minimums = new long[ranges.size()];
    long[] valueCounts = new long[ranges.size()];
    long codeCount = 1;
    for (int i = 0; i < minimums.length; i++) {
      ValueRange range = ranges.get(i);
      long size = range.getSize();
      if (size > MAX_CODE_COUNT) {
        return null;
      }
      long lowPadding = 0;
      long highPadding = 0;
      if (isPadded) {
        boolean grewDown = previous != null && range.getMin() < previous.minimums[i];
        boolean grewUp =
            previous != null && range.getMax() >= previous.minimums[i] + previous.valueCounts[i];
        lowPadding = grewDown ? size : size / 8;
        highPadding = grewUp ? size : size / 8;
      }
      minimums[i] = range.getMin() - lowPadding;
      valueCounts[i] = size + lowPadding + highPadding;
      if (valueCounts[i] + 1 > MAX_CODE_COUNT / codeCount) {
        return null;
      }
      codeCount *= valueCounts[i] + 1;
    }
    return new KeyPacking(minimums, valueCounts, codeCount);
  }

  long getCodeCount() {
    return codeCount;
  }

  int getCodeBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(codeCount);
  }

  /**
   * Appends the digit of {@code column} to each code. A value outside the range makes the code -1
   * for good.
   */
  void packColumn(int column, long[] values, boolean @Nullable [] nulls, int count, long[] codes) {
    long minimum = minimums[column];
    long lastDigit = valueCounts[column] - 1;
    long radix = valueCounts[column] + 1;
    if (nulls != null) {
      for (int i = 0; i < count; i++) {
        long code = column == 0 ? 0 : codes[i];
        long digit = values[i] - minimum;
        long outside = nulls[i] ? 0 : digit | (lastDigit - digit);
        codes[i] = (code * radix + (nulls[i] ? radix - 1 : digit)) | ((outside | code) >> 63);
      }
    } else if (column == 0) {
      for (int i = 0; i < count; i++) {
        long digit = values[i] - minimum;
        codes[i] = digit | ((digit | (lastDigit - digit)) >> 63);
      }
    } else {
      for (int i = 0; i < count; i++) {
        long digit = values[i] - minimum;
        codes[i] = (codes[i] * radix + digit) | ((digit | (lastDigit - digit) | codes[i]) >> 63);
      }
    }
  }

  /** Permutes the codes and moves them to the high bits, so that a hash identifies its key. */
  void hashCodes(long[] codes, int count, long[] hashes) {
    int bits = getCodeBits();
    int shift = Long.SIZE - bits;
    long multiplier = ((MULTIPLIER >>> shift) | 1) << shift;
    int foldShift = (bits + 1) / 2;
    for (int i = 0; i < count; i++) {
      long mixed = (codes[i] * multiplier) >>> shift;
      hashes[i] = (mixed ^ (mixed >>> foldShift)) * multiplier;
    }
  }
}
