package io.crossdock.vector;

import io.crossdock.vector.text.JsonValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes 64-bit hashes of rows. Rows that {@link ValueOrder} finds equal have equal hashes, in
 * any encoding and process. All bits are mixed.
 *
 * <p>Except for {@link #createTransient}, the function is part of the stored formats, because it
 * assigns keys to key groups and fills distinct-count sketches. Changing it requires a migration.
 */
public final class VectorHasher {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long MIX_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final long NULL_WORD = 0x5851F42D4C957F2DL;

  private final boolean isTransient;
  private long[] words = new long[0];
  private DictionaryWords[] dictionaryWords = new DictionaryWords[0];

  /** The words of one column's current dictionary, computed once enough rows have used it. */
  private static final class DictionaryWords {
    @Nullable FlatVector dictionary;
    long[] words = new long[0];
    long rowCount;
    boolean isComputed;
  }

  public VectorHasher() {
    this(false);
  }

  private VectorHasher(boolean isTransient) {
    this.isTransient = isTransient;
  }

  /**
   * Returns a hasher that is faster on long strings. Its hashes differ from those of the static
   * methods and can change in any release, so they must not leave the process.
   */
  public static VectorHasher createTransient() {
    return new VectorHasher(true);
  }

  /** Returns the hash of a one-column row that holds the INT or LONG {@code value}. */
  public static long hashLong(long value) {
    return combineHash(0, value);
  }

  /**
   * Returns the hash of a row that has {@code hash} so far and one more column with {@code word}.
   */
  public static long combineHash(long hash, long word) {
    long mixed = hash * MULTIPLIER + word + MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 32)) * MIX_MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 32)) * MIX_MULTIPLIER;
    return mixed ^ (mixed >>> 32);
  }

  /**
   * Maps a hash to {@code [0, partitionCount)} by its high bits, so that hash tables can use the
   * low bits.
   */
  public static int getPartition(long hash, int partitionCount) {
    return (int) (((hash >>> 32) * partitionCount) >>> 32);
  }

  /** Writes the hash of each of {@code rowCount} rows of {@code columns} to {@code hashes}. */
  public void hashRows(List<? extends ColumnVector> columns, int rowCount, long[] hashes) {
    if (words.length < rowCount) {
      words = new long[FlatVector.getGrownCapacity(words.length, rowCount)];
    }
    if (dictionaryWords.length < columns.size()) {
      dictionaryWords = new DictionaryWords[columns.size()];
      Arrays.setAll(dictionaryWords, _ -> new DictionaryWords());
    }
    Arrays.fill(hashes, 0, rowCount, 0);
    for (int column = 0; column < columns.size(); column++) {
      switch (columns.get(column)) {
        case IntVector ints when !ints.mayHaveNulls() ->
            combineInts(ints.getValues(), rowCount, hashes);
        case LongVector longs when !longs.mayHaveNulls() ->
            combineWords(longs.getValues(), rowCount, hashes);
        case FlatVector flat -> {
          computeWords(flat, rowCount, words);
          combineWords(words, rowCount, hashes);
        }
        case ConstantVector constant -> {
          Arrays.fill(words, 0, rowCount, computeOwnWord(constant.getBase(), 0));
          combineWords(words, rowCount, hashes);
        }
        case DictionaryVector dictionary -> {
          gatherWords(dictionary, rowCount, dictionaryWords[column]);
          combineWords(words, rowCount, hashes);
        }
      }
    }
  }

  private static void combineInts(int[] values, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combineHash(hashes[row], values[row]);
    }
  }

  private static void combineWords(long[] values, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combineHash(hashes[row], values[row]);
    }
  }

  /** Returns the hash that {@link #hashRows} computes for {@code row}. */
  public static long hashRow(List<? extends ColumnVector> columns, int row) {
    long hash = 0;
    for (int i = 0; i < columns.size(); i++) {
      ColumnVector column = columns.get(i);
      hash = combineHash(hash, computeWord(column.getBase(), column.getBaseIndex(row)));
    }
    return hash;
  }

  /** Like {@link #hashRow}, but distinguishes equal values such as 1.0 and 1.00. Never stored. */
  public static long hashRowRepresentation(List<? extends ColumnVector> columns, int row) {
    long hash = 0;
    for (ColumnVector column : columns) {
      hash =
          combineHash(hash, computeRepresentationWord(column.getBase(), column.getBaseIndex(row)));
    }
    return hash;
  }

  private static long computeRepresentationWord(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return NULL_WORD;
    }
    return switch (vector) {
      case LongVector _, IntVector _, BooleanVector _ -> computeWord(vector, row);
      case BytesVector bytes ->
          computeBytesWord(bytes.getData(), bytes.starts[row], bytes.lengths[row]);
      case DoubleVector doubles -> Double.doubleToLongBits(doubles.getDouble(row));
      case Int128Vector wide -> combineHash(hashLong(wide.getHighs()[row]), wide.getLows()[row]);
      case ArrayVector arrays -> {
        long word = hashLong(arrays.lengths[row]);
        for (int i = 0; i < arrays.lengths[row]; i++) {
          word =
              combineHash(
                  word, computeRepresentationWord(arrays.getElements(), arrays.starts[row] + i));
        }
        yield word;
      }
      case RowVector rows -> hashRowRepresentation(rows.getFields(), row);
    };
  }

  private void gatherWords(DictionaryVector vector, int rowCount, DictionaryWords cache) {
    FlatVector dictionary = vector.getBase();
    if (cache.dictionary != dictionary) {
      cache.dictionary = dictionary;
      cache.rowCount = 0;
      cache.isComputed = false;
    }
    cache.rowCount += rowCount;
    if (!cache.isComputed && cache.rowCount >= dictionary.getSize()) {
      if (cache.words.length < dictionary.getSize()) {
        cache.words = new long[dictionary.getSize()];
      }
      computeWords(dictionary, dictionary.getSize(), cache.words);
      cache.isComputed = true;
    }
    int[] indexes = vector.getIndexes();
    if (cache.isComputed) {
      long[] entryWords = cache.words;
      for (int row = 0; row < rowCount; row++) {
        words[row] = entryWords[indexes[row]];
      }
    } else {
      if (dictionary instanceof BytesVector strings) {
        strings.prefetchValues(indexes, 0, rowCount);
      }
      for (int row = 0; row < rowCount; row++) {
        words[row] = computeOwnWord(dictionary, indexes[row]);
      }
    }
  }

  private long computeOwnWord(FlatVector vector, int row) {
    return isTransient
            && vector instanceof BytesVector bytes
            && bytes.getType().hasByteOrder()
            && !bytes.isNull(row)
        ? computeTransientWord(bytes.getData(), bytes.starts[row], bytes.lengths[row])
        : computeWord(vector, row);
  }

  private void computeWords(FlatVector vector, int rowCount, long[] output) {
    switch (vector) {
      case LongVector longs -> System.arraycopy(longs.getValues(), 0, output, 0, rowCount);
      case IntVector ints -> {
        int[] values = ints.getValues();
        for (int row = 0; row < rowCount; row++) {
          output[row] = values[row];
        }
      }
      case BytesVector bytes when isTransient && bytes.getType().hasByteOrder() -> {
        for (int row = 0; row < rowCount; row++) {
          output[row] =
              computeTransientWord(bytes.getData(), bytes.starts[row], bytes.lengths[row]);
        }
      }
      case BytesVector bytes when bytes.getType().hasByteOrder() -> {
        for (int row = 0; row < rowCount; row++) {
          output[row] = computeBytesWord(bytes.getData(), bytes.starts[row], bytes.lengths[row]);
        }
      }
      default -> {
        for (int row = 0; row < rowCount; row++) {
          output[row] = computeWord(vector, row);
        }
      }
    }
    boolean[] nulls = vector.getNulls();
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = nulls[row] ? NULL_WORD : output[row];
      }
    }
  }

  /** Reduces one value to the 64 bits that {@link #combineHash} takes. */
  public static long computeWord(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return NULL_WORD;
    }
    return switch (vector) {
      case LongVector longs -> longs.getLong(row);
      case IntVector ints -> ints.getInt(row);
      case BytesVector numbers when numbers.getType().isUnconstrainedNumeric() ->
          computeDecimalWord(Decimals.toBigDecimal(numbers, row));
      case BytesVector padded when padded.getType().isBpchar() ->
          computeBytesWord(
              padded.getData(), padded.starts[row], BpcharValues.getTrimmedLength(padded, row));
      case BytesVector json when json.getType().isJson() ->
          JsonOrder.computeHash(JsonValue.readRow(json, row));
      case BytesVector bytes ->
          computeBytesWord(bytes.getData(), bytes.starts[row], bytes.lengths[row]);
      case DoubleVector doubles -> Double.doubleToLongBits(doubles.getDouble(row) + 0.0);
      case BooleanVector booleans -> booleans.getBoolean(row) ? 1 : 0;
      case Int128Vector wide -> {
        long high = wide.getHighs()[row];
        long low = wide.getLows()[row];
        yield wide.getType().kind() == TypeKind.INTERVAL
            ? combineHash(
                Intervals.getNormalizedDays(high, low), Intervals.getNormalizedMicros(low))
            : combineHash(high, low);
      }
      case ArrayVector arrays -> {
        long word = arrays.lengths[row];
        for (int i = 0; i < arrays.lengths[row]; i++) {
          word = combineHash(word, computeWord(arrays.getElements(), arrays.starts[row] + i));
        }
        yield word;
      }
      case RowVector rows -> {
        long word = 0;
        for (FlatVector field : rows.getFields()) {
          word = combineHash(word, computeWord(field, row));
        }
        yield word;
      }
    };
  }

  /** Reduces a byte string to the 64 bits that {@link #combineHash} takes. */
  public static long computeBytesWord(byte[] data, int start, int length) {
    int end = start + length;
    if (length < Long.BYTES) {
      long word = 0;
      if (start <= data.length - Long.BYTES) {
        word = (long) LONGS.get(data, start) & ((1L << (length * Byte.SIZE)) - 1);
      } else {
        for (int position = end - 1; position >= start; position--) {
          word = (word << Byte.SIZE) | Byte.toUnsignedLong(data[position]);
        }
      }
      return word | ((long) length << (Long.SIZE - Byte.SIZE));
    }
    long word = length * MULTIPLIER;
    for (int position = start; position < end - Long.BYTES; position += Long.BYTES) {
      word = foldProduct(word ^ (long) LONGS.get(data, position));
    }
    return foldProduct(word ^ (long) LONGS.get(data, end - Long.BYTES));
  }

  /**
   * Like {@link #computeBytesWord}, with 32 bytes per step in two independent products. The loads
   * of the last step overlap, so that the lengths from 8 to 32 take the same branches.
   */
  public static long computeTransientWord(byte[] data, int start, int length) {
    if (length < Long.BYTES) {
      return computeBytesWord(data, start, length);
    }
    int last = start + length - Long.BYTES;
    long word = length * MULTIPLIER;
    int position = start;
    for (; position < last - 3 * Long.BYTES; position += 4 * Long.BYTES) {
      word =
          mixWords(
              word,
              data,
              position,
              position + Long.BYTES,
              position + 2 * Long.BYTES,
              position + 3 * Long.BYTES);
    }
    int span = Math.min(last - start, 3 * Long.BYTES);
    int step = (span + 1) / 3;
    return mixWords(word, data, last - span, last - span + step, last - step, last);
  }

  /** Each word is also added, because a product is 0 if one of its factors is. */
  private static long mixWords(
      long seed, byte[] data, int first, int second, int third, int fourth) {
    return mixPair(
            (long) LONGS.get(data, first) ^ seed, (long) LONGS.get(data, second) ^ MIX_MULTIPLIER)
        + mixPair(
            (long) LONGS.get(data, third) ^ NULL_WORD, (long) LONGS.get(data, fourth) ^ ~seed);
  }

  private static long mixPair(long left, long right) {
    return ((left * right) ^ Math.multiplyHigh(left, right)) + left - right;
  }

  /** Reduces a number to a word that does not depend on its scale. */
  static long computeDecimalWord(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    return combineHash(stripped.scale(), stripped.unscaledValue().longValue());
  }

  private static long foldProduct(long value) {
    return (value * MIX_MULTIPLIER) ^ Math.multiplyHigh(value, MIX_MULTIPLIER);
  }
}
