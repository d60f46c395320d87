package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.INTS;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.VariableWidthVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the columns that a {@link ColumnEncoder} of the same type wrote. Not thread-safe. Decoded
 * strings borrow the encoded bytes, which must not change while the vector is in use.
 */
public final class ColumnDecoder {
  private final FlatVector flatOutput;
  private final List<ColumnDecoder> childDecoders;
  private @Nullable DictionaryVector dictionaryOutput;
  private long[] words = new long[0];
  private int[] indexes = new int[0];

  public ColumnDecoder(DataType type) {
    flatOutput = FlatVector.create(type);
    childDecoders = type.fields().stream().map(field -> new ColumnDecoder(field.type())).toList();
  }

  /** Returns the size of the column that starts at {@code offset}. */
  public static int getByteLength(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static int getRowCount(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset + Integer.BYTES);
  }

  public static boolean isDictionary(byte[] bytes, int offset) {
    return hasFlag(bytes, offset, ColumnEncoder.DICTIONARY_FLAG);
  }

  private static boolean hasFlag(byte[] bytes, int offset, int flag) {
    return (bytes[offset + ColumnEncoder.HEADER_BYTES - 1] & flag) != 0;
  }

  /** Returns a flat or dictionary vector that is valid until the next call. */
  public ColumnVector decode(byte[] bytes, int offset) {
    if (!hasFlag(bytes, offset, ColumnEncoder.DICTIONARY_FLAG)) {
      decodeFlat(bytes, offset, flatOutput);
      return flatOutput;
    }
    int rowCount = getRowCount(bytes, offset);
    int body = offset + ColumnEncoder.HEADER_BYTES;
    decodeFlat(bytes, PackedIntegers.getEnd(bytes, body, rowCount), flatOutput);
    if (dictionaryOutput == null) {
      dictionaryOutput = new DictionaryVector(flatOutput.getType());
    }
    // A consumer may retain a dictionary, so each column gets its own copy.
    PackedIntegers.readInts(
        bytes, body, null, rowCount, dictionaryOutput.reset(flatOutput.copy(), rowCount));
    return dictionaryOutput;
  }

  /** Replaces the contents of {@code output} with all rows. */
  public void decodeFlat(byte[] bytes, int offset, FlatVector output) {
    decodeRows(bytes, offset, null, getRowCount(bytes, offset), output);
  }

  /**
   * Replaces the contents of {@code output} with the first {@code count} of {@code rows}, or with
   * the first {@code count} rows if {@code rows} is null.
   */
  public void decodeRows(
      byte[] bytes, int offset, int @Nullable [] rows, int count, FlatVector output) {
    int rowCount = getRowCount(bytes, offset);
    int body = offset + ColumnEncoder.HEADER_BYTES;
    if (hasFlag(bytes, offset, ColumnEncoder.DICTIONARY_FLAG)) {
      if (indexes.length < count) {
        indexes = new int[Math.max(count, 2 * indexes.length)];
      }
      PackedIntegers.readInts(bytes, body, rows, count, indexes);
      decodeRows(bytes, PackedIntegers.getEnd(bytes, body, rowCount), indexes, count, output);
      return;
    }
    output.reset(count);
    if (hasFlag(bytes, offset, ColumnEncoder.NULLS_FLAG)) {
      Bitmaps.read(bytes, body, rows, count, output.getMutableNulls());
      body += Bitmaps.getByteCount(rowCount);
    }
    switch (output) {
      case BooleanVector booleans -> Bitmaps.read(bytes, body, rows, count, booleans.getValues());
      case IntVector ints -> PackedIntegers.readInts(bytes, body, rows, count, ints.getValues());
      case LongVector longs ->
          PackedIntegers.readLongs(bytes, body, rows, count, longs.getValues());
      case DoubleVector doubles -> decodeDoubles(bytes, body, rows, count, doubles.getValues());
      case Int128Vector wide -> {
        PackedIntegers.readLongs(bytes, body, rows, count, wide.getHighs());
        PackedIntegers.readLongs(
            bytes, PackedIntegers.getEnd(bytes, body, rowCount), rows, count, wide.getLows());
      }
      case BytesVector strings -> {
        decodeRanges(
            bytes, body, rows, count, PackedIntegers.getEnd(bytes, body, rowCount + 1), strings);
        strings.borrowData(bytes);
      }
      case ArrayVector arrays -> {
        decodeRanges(bytes, body, rows, count, 0, arrays);
        childDecoders
            .getFirst()
            .decodeFlat(
                bytes, PackedIntegers.getEnd(bytes, body, rowCount + 1), arrays.getElements());
      }
      case RowVector structs -> {
        for (int field = 0; field < childDecoders.size(); field++) {
          childDecoders
              .get(field)
              .decodeRows(bytes, body, rows, count, structs.getFields().get(field));
          body += getByteLength(bytes, body);
        }
      }
    }
  }

  private void decodeDoubles(
      byte[] bytes, int offset, int @Nullable [] rows, int count, double[] output) {
    if (words.length < count) {
      words = new long[Math.max(count, 2 * words.length)];
    }
    long[] bits = words;
    PackedIntegers.readLongs(bytes, offset, rows, count, bits);
    for (int i = 0; i < count; i++) {
      output[i] = Double.longBitsToDouble(bits[i]);
    }
  }

  private static void decodeRanges(
      byte[] bytes,
      int offset,
      int @Nullable [] rows,
      int count,
      int dataStart,
      VariableWidthVector output) {
    int[] starts = output.getStarts();
    int[] lengths = output.getLengths();
    PackedIntegers.readInts(bytes, offset, rows, count, starts);
    if (rows != null) {
      for (int i = 0; i < count; i++) {
        lengths[i] = rows[i] + 1;
      }
      PackedIntegers.readInts(bytes, offset, lengths, count, lengths);
    } else if (count > 0) {
      System.arraycopy(starts, 1, lengths, 0, count - 1);
      lengths[count - 1] = (int) PackedIntegers.readValue(bytes, offset, count);
    }
    for (int i = 0; i < count; i++) {
      lengths[i] -= starts[i];
      starts[i] += dataStart;
    }
  }
}
