package io.crossdock.execution.join;

import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.ValueRange;
import io.crossdock.execution.operator.ValueSet;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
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
public final class KeySummary implements ValueSet {
  private static final int MAX_LISTED_VALUE_COUNT = 64;
  private static final long MIN_BITMAP_LIMIT_BITS = 1 << 23;
  private static final int BITMAP_LIMIT_BITS_PER_ROW = 128;
  private static final int BLOOM_BITS_PER_ROW = 12;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final class Scratch {
    final long[] words;

    /** Negative for a row that may match. */
    final int[] matches;

    Scratch(int rowCount) {
      words = new long[rowCount];
      matches = new int[rowCount];
    }
  }

  // Scans of many threads share a summary.
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(() -> new Scratch(RowBatch.MAX_ROW_COUNT));

  private final ValueRange range;
  private final @Nullable KeyBitmap bitmap;

  /** The Bloom filter; empty if there is a bitmap. */
  private final long[] words;

  private final int wordShift;
  private final Set<ScalarValue> listedValues = new LinkedHashSet<>();

  /** {@code range} covers all values of an integer column, and is empty for other types. */
  KeySummary(ValueRange range, int rowCount) {
    this.range = range;
    boolean isBitmap = hasBitmap(range, rowCount);
    bitmap = isBitmap ? new KeyBitmap(range) : null;
    int bloomWordCount =
        Integer.highestOneBit((int) ((long) rowCount * BLOOM_BITS_PER_ROW / Long.SIZE) | 32) * 2;
    words = new long[isBitmap ? 0 : bloomWordCount];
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
    if (bitmap != null) {
      bitmap.addValues(valueWords, wordCount);
    } else {
      for (int i = 0; i < wordCount; i++) {
        long hash = mixWord(valueWords[i]);
        bits[(int) (hash >>> wordShift)] |= getBloomBits(hash);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    return bitmap != null ? bitmap.getRetainedBytes() : (long) words.length * Long.BYTES;
  }

  @Override
  public Expression createPredicate(Column column) {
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

  /**
   * Writes those of the first {@code count} of {@code rows} that may match to {@code selectedRows},
   * which can be the same array, and returns their count.
   *
   * @param rows row indexes of {@code vector}, or null for the rows from 0
   */
  public int selectRows(ColumnVector vector, int @Nullable [] rows, int count, int[] selectedRows) {
    Scratch scratch = count <= RowBatch.MAX_ROW_COUNT ? SCRATCH.get() : new Scratch(count);
    int[] matches = scratch.matches;
    if (bitmap != null && rows == null && vector instanceof IntVector ints) {
      bitmap.testInts(ints.getValues(), count, matches);
    } else if (bitmap != null) {
      bitmap.testLongs(readWords(vector, rows, count, scratch.words), count, matches);
    } else {
      mixWords(readWords(vector, rows, count, scratch.words), count, scratch.words);
      testBloomFilter(scratch.words, count, matches);
    }
    int selectedCount =
        IdSelection.selectNegativeRows(matches, count, rows == null ? selectedRows : matches);
    for (int i = 0; rows != null && i < selectedCount; i++) {
      selectedRows[i] = rows[matches[i]];
    }
    return vector.mayHaveNulls() ? removeNulls(vector, selectedRows, selectedCount) : selectedCount;
  }

  /** Returns true if the summary of these values is exact. */
  static boolean hasBitmap(ValueRange range, int rowCount) {
    return !range.isEmpty()
        && range.getSize()
            <= Math.clamp(
                (long) rowCount * BITMAP_LIMIT_BITS_PER_ROW,
                MIN_BITMAP_LIMIT_BITS,
                KeyBitmap.MAX_RANGE_SIZE);
  }

  private static int removeNulls(ColumnVector vector, int[] rows, int count) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[keptCount] = row;
      keptCount += vector.isNull(row) ? 0 : 1;
    }
    return keptCount;
  }

  private static void mixWords(long[] values, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = mixWord(values[i]);
    }
  }

  /** Returns the word of each row, which is arbitrary for NULL. */
  private static long[] readWords(
      ColumnVector vector, int @Nullable [] rows, int count, long[] scratch) {
    if (rows == null && IntegerColumns.isSupported(vector.getType())) {
      return IntegerColumns.readValues(vector, count, scratch);
    } else if (rows != null && vector instanceof LongVector longs) {
      for (int i = 0; i < count; i++) {
        scratch[i] = longs.getValues()[rows[i]];
      }
    } else if (rows != null && vector instanceof IntVector ints) {
      for (int i = 0; i < count; i++) {
        scratch[i] = ints.getValues()[rows[i]];
      }
    } else {
      FlatVector base = vector.getBase();
      int[] indexes =
          vector instanceof DictionaryVector dictionary ? dictionary.getIndexes() : null;
      for (int i = 0; i < count; i++) {
        int row = rows == null ? i : rows[i];
        scratch[i] = readWord(base, indexes == null ? vector.getBaseIndex(row) : indexes[row]);
      }
    }
    return scratch;
  }

  private void testBloomFilter(long[] hashes, int count, int[] matches) {
    long[] bits = words;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      long word = bits[(int) (hash >>> wordShift)];
      matches[i] =
          (int) ((word >>> (hash >>> 16)) & (word >>> (hash >>> 22)) & (word >>> (hash >>> 28)))
              << 31;
    }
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
