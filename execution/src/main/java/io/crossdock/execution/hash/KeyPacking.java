package io.crossdock.execution.hash;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An injective mapping of integer keys to one or more words. The columns of a word are the digits
 * of a mixed-radix number from 0, its code. A digit is the value's offset in a range, with one more
 * digit for NULL. Immutable.
 */
final class KeyPacking {
  private static final long MAX_CODE_COUNT = 1L << 60;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] minimums;
  private final long[] valueCounts;
  private final int[] wordIndexes;
  private final long lastCodeCount;

  private KeyPacking(long[] minimums, long[] valueCounts, int[] wordIndexes, long lastCodeCount) {
    this.minimums = minimums;
    this.valueCounts = valueCounts;
    this.wordIndexes = wordIndexes;
    this.lastCodeCount = lastCodeCount;
  }

  /**
   * Returns a packing that covers {@code ranges}, or null if one of them is too wide for a word.
   *
   * @param isPadded true to leave room for growth, most of all where a range has outgrown {@code
   *     previous}
   */
  static @Nullable KeyPacking create(
      List<ValueRange> ranges, boolean isPadded, @Nullable KeyPacking previous) {
    long[] minimums = new long[ranges.size()];
    long[] valueCounts = new long[ranges.size()];
    int[] wordIndexes = new int[ranges.size()];
    int wordIndex = 0;
    long codeCount = 1;
    for (int i = 0; i < minimums.length; i++) {
      ValueRange range = ranges.get(i);
      long size = range.getSize();
      if (size > MAX_CODE_COUNT / 4) {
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
      if (previous != null && !range.isEmpty() && previous.containsRange(i, range)) {
        // Keeping the old padding stops several growing columns from each causing the others'
        // rebuilds.
        minimums[i] = previous.minimums[i];
        valueCounts[i] = previous.valueCounts[i];
      }
      if (valueCounts[i] + 1 > MAX_CODE_COUNT / codeCount) {
        wordIndex++;
        codeCount = 1;
      }
      wordIndexes[i] = wordIndex;
      codeCount *= valueCounts[i] + 1;
    }
    return new KeyPacking(minimums, valueCounts, wordIndexes, codeCount);
  }

  private boolean containsRange(int column, ValueRange range) {
    return range.getMin() >= minimums[column]
        && range.getMax() < minimums[column] + valueCounts[column];
  }

  int getWordCount() {
    return wordIndexes.length == 0 ? 1 : wordIndexes[wordIndexes.length - 1] + 1;
  }

  int getWordIndex(int column) {
    return wordIndexes[column];
  }

  /** Returns the number of codes of a one-word packing, and otherwise {@link Long#MAX_VALUE}. */
  long getCodeCount() {
    return getWordCount() == 1 ? lastCodeCount : Long.MAX_VALUE;
  }

  int getCodeBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(getCodeCount());
  }

  /**
   * Appends the digit of {@code column} to the codes of its word. A value outside the range makes
   * the code -1, and it stays -1.
   */
  void packColumn(int column, long[] values, boolean @Nullable [] nulls, int count, long[] codes) {
    long minimum = minimums[column];
    long lastDigit = valueCounts[column] - 1;
    long radix = valueCounts[column] + 1;
    boolean isFirst = startsWord(column);
    if (nulls != null) {
      for (int i = 0; i < count; i++) {
        long code = isFirst ? 0 : codes[i];
        long digit = values[i] - minimum;
        long outside = nulls[i] ? 0 : digit | (lastDigit - digit);
        codes[i] = (code * radix + (nulls[i] ? radix - 1 : digit)) | ((outside | code) >> 63);
      }
    } else if (isFirst) {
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

  /** Returns true if the column's only digit is that of NULL, which leaves a code unchanged. */
  boolean hasOnlyNull(int column) {
    return valueCounts[column] == 0;
  }

  boolean startsWord(int column) {
    return column == 0 || wordIndexes[column - 1] != wordIndexes[column];
  }

  /** Writes the digit of each value, or -1. Requires that the codes fit an {@code int}. */
  void computeDigits(int column, long[] values, int count, int[] digits) {
    IntegerColumns.computeOffsets(
        values, minimums[column], (int) valueCounts[column], count, digits);
  }

  /** Like {@link #computeDigits}. Returns false if the column's range exceeds {@code int}. */
  boolean tryComputeDigits(int column, int[] values, int count, int[] digits) {
    long minimum = minimums[column];
    if (minimum != (int) minimum || minimum + valueCounts[column] > Integer.MAX_VALUE) {
      return false;
    }
    IntegerColumns.computeOffsets(values, (int) minimum, (int) valueCounts[column], count, digits);
    return true;
  }

  /** Like {@link #packColumn}. For the first column, {@code digits} must be {@code codes}. */
  void appendDigits(int column, int[] digits, boolean @Nullable [] nulls, int count, int[] codes) {
    int radix = (int) valueCounts[column] + 1;
    for (int i = 0; nulls != null && i < count; i++) {
      digits[i] = nulls[i] ? radix - 1 : digits[i];
    }
    if (column > 0) {
      for (int i = 0; i < count; i++) {
        codes[i] = (codes[i] * radix + digits[i]) | ((digits[i] | codes[i]) >> 31);
      }
    }
  }

  /**
   * Permutes the codes of a one-word packing and moves them to the high bits, so that a hash
   * identifies its key.
   */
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
