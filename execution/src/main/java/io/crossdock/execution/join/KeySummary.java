package io.crossdock.execution.join;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.ValueRange;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VectorHasher;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the non-NULL values of one build key column: a bitmap if they are integers in a
 * narrow range, and otherwise a Bloom filter with three bits in one word. Read-only once its build
 * is finished.
 */
public final class KeySummary {
  private static final int MAX_LISTED_VALUE_COUNT = 64;
  private static final long MIN_BITMAP_LIMIT_BITS = 1 << 22;
  private static final int BITMAP_LIMIT_BITS_PER_ROW = 64;
  private static final int BLOOM_BITS_PER_ROW = 12;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ValueRange range;
  private final boolean isBitmap;
  private final long[] words;
  private final int wordShift;
  private final Set<ScalarValue> listedValues = new LinkedHashSet<>();

  /** {@code range} covers all values of an integer column, and is empty for other types. */
  KeySummary(ValueRange range, int rowCount) {
    this.range = range;
    isBitmap =
        !range.isEmpty()
            && range.getSize()
                <= Math.max(MIN_BITMAP_LIMIT_BITS, (long) rowCount * BITMAP_LIMIT_BITS_PER_ROW);
    int bloomWordCount =
        Integer.highestOneBit((int) ((long) rowCount * BLOOM_BITS_PER_ROW / Long.SIZE) | 32) * 2;
    // A bitmap has one more bit than the range, which stays clear and stands for all other values.
    words = new long[isBitmap ? (int) (range.getSize() >>> 6) + 1 : bloomWordCount];
    wordShift = Long.SIZE - Integer.numberOfTrailingZeros(bloomWordCount);
  }

  /** Adds the first {@code count} rows. {@code scratch} has at least that length. */
  void addValues(FlatVector values, int count, long[] scratch) {
    for (int row = 0; row < count && listedValues.size() <= MAX_LISTED_VALUE_COUNT; row++) {
      if (!values.isNull(row)) {
        listedValues.add(ScalarValue.readRow(values, row));
      }
    }
    long[] valueWords = scratch;
    int wordCount = 0;
    if (range.isEmpty() || values.mayHaveNulls()) {
      for (int row = 0; row < count; row++) {
        if (!values.isNull(row)) {
          scratch[wordCount++] = readWord(values, row);
        }
      }
    } else {
      valueWords = IntegerColumns.readValues(values, count, scratch);
      wordCount = count;
    }
    long[] bits = words;
    if (isBitmap) {
      long min = range.getMin();
      for (int i = 0; i < wordCount; i++) {
        bits[(int) ((valueWords[i] - min) >>> 6)] |= 1L << (valueWords[i] - min);
      }
    } else {
      for (int i = 0; i < wordCount; i++) {
        long hash = mixWord(valueWords[i]);
        bits[(int) (hash >>> wordShift)] |= getBloomBits(hash);
      }
    }
  }

  long getRetainedBytes() {
    return (long) words.length * Long.BYTES;
  }

  Expression createPredicate(Column column) {
    if (listedValues.isEmpty()) {
      return Expression.Literal.ofBoolean(false);
    }
    if (listedValues.size() <= MAX_LISTED_VALUE_COUNT) {
      return new Expression.InList(column, List.copyOf(listedValues));
    }
    if (range.isEmpty()) {
      return new Expression.Not(new Expression.IsNull(column));
    }
    return new Expression.And(
        List.of(
            new Expression.Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                column,
                Expression.Literal.ofLong(column.type(), range.getMin())),
            new Expression.Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                column,
                Expression.Literal.ofLong(column.type(), range.getMax()))));
  }

  int selectRows(ColumnVector vector, int @Nullable [] rows, int count, int[] selectedRows) {
    FlatVector base = vector.getBase();
    if (base.mayHaveNulls() || vector instanceof ConstantVector) {
      return selectAnyRows(vector, rows, count, selectedRows);
    }
    int[] indexes = vector instanceof DictionaryVector dictionary ? dictionary.getIndexes() : null;
    return switch (base) {
      case IntVector ints -> selectInts(ints.getValues(), indexes, rows, count, selectedRows);
      case LongVector longs -> selectLongs(longs.getValues(), indexes, rows, count, selectedRows);
      default -> selectAnyRows(vector, rows, count, selectedRows);
    };
  }

  private int selectInts(
      int[] values,
      int @Nullable [] indexes,
      int @Nullable [] rows,
      int count,
      int[] selectedRows) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      selectedRows[selectedCount] = row;
      selectedCount += testWord(values[indexes == null ? row : indexes[row]]);
    }
    return selectedCount;
  }

  private int selectLongs(
      long[] values,
      int @Nullable [] indexes,
      int @Nullable [] rows,
      int count,
      int[] selectedRows) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      selectedRows[selectedCount] = row;
      selectedCount += testWord(values[indexes == null ? row : indexes[row]]);
    }
    return selectedCount;
  }

  private int selectAnyRows(
      ColumnVector vector, int @Nullable [] rows, int count, int[] selectedRows) {
    FlatVector base = vector.getBase();
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      int index = vector.getBaseIndex(row);
      selectedRows[selectedCount] = row;
      selectedCount += base.isNull(index) ? 0 : testWord(readWord(base, index));
    }
    return selectedCount;
  }

  /**
   * Returns 1 if the set may contain the value, and otherwise 0, without a data-dependent branch.
   */
  private int testWord(long word) {
    if (isBitmap) {
      long bit = word - range.getMin();
      long lastBit = ((long) words.length << 6) - 1;
      long outsideMask = (bit | (lastBit - bit)) >> 63;
      bit = (bit & ~outsideMask) | (lastBit & outsideMask);
      return (int) (words[(int) (bit >>> 6)] >>> bit) & 1;
    }
    long hash = mixWord(word);
    long missingBits = getBloomBits(hash) & ~words[(int) (hash >>> wordShift)];
    return (int) (~(missingBits | -missingBits) >>> 63);
  }

  private static long readWord(FlatVector values, int row) {
    return values instanceof LongVector longs
        ? longs.getLong(row)
        : values instanceof IntVector ints
            ? ints.getInt(row)
            : VectorHasher.computeWord(values, row);
  }

  private static long mixWord(long word) {
    long hash = word * MULTIPLIER;
    return (hash ^ (hash >>> 32)) * MULTIPLIER;
  }

  private static long getBloomBits(long hash) {
    return (1L << (hash >>> 16)) | (1L << (hash >>> 22)) | (1L << (hash >>> 28));
  }
}
