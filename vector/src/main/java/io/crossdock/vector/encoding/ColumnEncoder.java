package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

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
 * Encodes columns of one type. Not thread-safe. Every encoding permits random access to a row.
 *
 * <p>A column is {@code byteLength:int rowCount:int flags:byte [NULL bitmap] body}. The body is a
 * bitmap (BOOLEAN), one or two {@link PackedIntegers} runs (numbers), {@code rowCount + 1} packed
 * offsets and the data or element column (BYTES, ARRAY), the field columns (ROW), or packed indexes
 * and a dictionary column (BYTES with {@link #DICTIONARY_FLAG}).
 */
public final class ColumnEncoder {
  static final int HEADER_BYTES = 9;
  static final int NULLS_FLAG = 1;
  static final int DICTIONARY_FLAG = 2;

  private final FlatVector gathered;
  private final List<ColumnEncoder> childEncoders;
  private long[] words = new long[0];
  private @Nullable StringDictionaryBuilder dictionaryBuilder;
  private final FlatVector dictionary;
  private final @Nullable SectionListener listener;

  public ColumnEncoder(DataType type) {
    this(type, null);
  }

  ColumnEncoder(DataType type, @Nullable SectionListener listener) {
    this.listener = listener;
    gathered = FlatVector.create(type);
    dictionary = FlatVector.create(type);
    childEncoders =
        type.fields().stream().map(field -> new ColumnEncoder(field.type(), listener)).toList();
  }

  /** Appends the encoding of {@code count} consecutive rows to {@code sink}. */
  public void encodeRange(ColumnVector vector, int offset, int count, ByteSink sink) {
    if (vector instanceof FlatVector flat && !(flat instanceof ArrayVector)) {
      encodeFlat(flat, offset, count, true, sink);
    } else if (!tryKeepDictionary(vector, null, offset, count, sink)) {
      // The copy also makes the elements of arrays contiguous.
      gathered.clear();
      gathered.appendRange(vector, offset, count);
      encodeFlat(gathered, 0, count, true, sink);
    }
  }

  /** Appends the encoding of the rows {@code rows[offset]} to {@code rows[offset + count - 1]}. */
  public void encodeRows(ColumnVector vector, int[] rows, int offset, int count, ByteSink sink) {
    if (!tryKeepDictionary(vector, rows, offset, count, sink)) {
      gathered.clear();
      gathered.appendRows(vector, rows, offset, count);
      encodeFlat(gathered, 0, count, true, sink);
    }
  }

  /** Encodes strings with the used entries of their own dictionary, if those are few. */
  private boolean tryKeepDictionary(
      ColumnVector vector, int @Nullable [] rows, int offset, int count, ByteSink sink) {
    if (!(vector instanceof DictionaryVector encoded
        && encoded.getBase() instanceof BytesVector entries
        && count >= StringDictionaryBuilder.MIN_ROW_COUNT)) {
      return false;
    }
    ensureCapacity(count);
    int entryCount = getDictionaryBuilder().renumberEntries(encoded, rows, offset, count, words);
    if (entryCount < 0) {
      return false;
    }
    int start = startColumn(count, sink);
    writeDictionary(entries, entryCount, count, sink);
    sink.setInt(start, sink.getSize() - start);
    return true;
  }

  private void ensureCapacity(int count) {
    if (words.length <= count) {
      words = new long[Math.max(count + 1, 2 * words.length)];
    }
  }

  /** Returns the offset of the column's byte length, which the caller sets. */
  private static int startColumn(int count, ByteSink sink) {
    int start = sink.allocate(Integer.BYTES);
    sink.writeInt(count);
    return start;
  }

  private void encodeFlat(
      FlatVector vector, int offset, int count, boolean allowsDictionary, ByteSink sink) {
    ensureCapacity(count);
    int start = startColumn(count, sink);
    if (!(allowsDictionary
        && vector instanceof BytesVector strings
        && tryEncodeDictionary(strings, offset, count, sink))) {
      boolean[] nulls = findNulls(vector, offset, count);
      sink.write(nulls == null ? 0 : NULLS_FLAG);
      if (nulls != null) {
        Bitmaps.write(nulls, offset, count, sink);
      }
      encodeValues(vector, nulls, offset, count, sink);
    }
    sink.setInt(start, sink.getSize() - start);
  }

  private static boolean @Nullable [] findNulls(FlatVector vector, int offset, int count) {
    boolean[] nulls = vector.getNulls();
    for (int i = 0; nulls != null && i < count; i++) {
      if (nulls[offset + i]) {
        return nulls;
      }
    }
    return null;
  }

  private void encodeValues(
      FlatVector vector, boolean @Nullable [] nulls, int offset, int count, ByteSink sink) {
    long[] scratch = words;
    switch (vector) {
      case BooleanVector booleans -> Bitmaps.write(booleans.getValues(), offset, count, sink);
      case IntVector ints -> {
        int[] values = ints.getValues();
        for (int i = 0; i < count; i++) {
          scratch[i] = values[offset + i];
        }
        encodeWords(scratch, 0, nulls, offset, count, sink);
      }
      case LongVector longs -> encodeWords(longs.getValues(), offset, nulls, offset, count, sink);
      case DoubleVector doubles -> {
        double[] values = doubles.getValues();
        for (int i = 0; i < count; i++) {
          scratch[i] = Double.doubleToRawLongBits(values[offset + i]);
        }
        encodeWords(scratch, 0, nulls, offset, count, sink);
      }
      case Int128Vector wide -> {
        encodeWords(wide.getHighs(), offset, nulls, offset, count, sink);
        encodeWords(wide.getLows(), offset, nulls, offset, count, sink);
      }
      case BytesVector strings -> encodeStrings(strings, offset, count, sink);
      case ArrayVector arrays -> {
        int elementCount = (int) encodeOffsets(arrays, offset, count, sink);
        childEncoders.getFirst().encodeRange(arrays.getElements(), 0, elementCount, sink);
      }
      case RowVector rows -> {
        for (int field = 0; field < childEncoders.size(); field++) {
          childEncoders.get(field).encodeRange(rows.getFields().get(field), offset, count, sink);
        }
      }
    }
  }

  /**
   * Packs integers. The arbitrary value of a NULL row is replaced, so that it cannot widen the
   * range.
   */
  private void encodeWords(
      long[] values,
      int valueOffset,
      boolean @Nullable [] nulls,
      int nullOffset,
      int count,
      ByteSink sink) {
    if (nulls == null) {
      writeIntegers(values, valueOffset, count, sink);
      return;
    }
    int firstNonNull = 0;
    while (firstNonNull < count && nulls[nullOffset + firstNonNull]) {
      firstNonNull++;
    }
    long filler = firstNonNull < count ? values[valueOffset + firstNonNull] : 0;
    long[] scratch = words;
    for (int i = 0; i < count; i++) {
      scratch[i] = nulls[nullOffset + i] ? filler : values[valueOffset + i];
    }
    writeIntegers(scratch, 0, count, sink);
  }

  private void writeIntegers(long[] values, int offset, int count, ByteSink sink) {
    int start = sink.getSize();
    PackedIntegers.write(values, offset, count, sink);
    if (listener != null) {
      listener.addIntegers(sink.getBytes(), start, count);
    }
  }

  /** Writes the prefix sums of the lengths and returns their total. */
  private long encodeOffsets(VariableWidthVector vector, int offset, int count, ByteSink sink) {
    int[] lengths = vector.getLengths();
    long[] offsets = words;
    long total = 0;
    for (int i = 0; i < count; i++) {
      offsets[i] = total;
      total += lengths[offset + i];
    }
    offsets[count] = total;
    writeIntegers(offsets, 0, count + 1, sink);
    return total;
  }

  private void encodeStrings(BytesVector strings, int offset, int count, ByteSink sink) {
    int start = sink.allocate(encodeOffsets(strings, offset, count, sink));
    int position = start;
    byte[] output = sink.getBytes();
    byte[] data = strings.getData();
    int[] starts = strings.getStarts();
    int[] lengths = strings.getLengths();
    // Adjacent values are copied as one run.
    for (int row = offset; row < offset + count; ) {
      int runStart = starts[row];
      int runLength = lengths[row++];
      while (row < offset + count && starts[row] == runStart + runLength) {
        runLength += lengths[row++];
      }
      if (runLength <= Long.BYTES && runStart <= data.length - Long.BYTES) {
        LONGS.set(output, position, (long) LONGS.get(data, runStart));
      } else if (runLength > 0) {
        System.arraycopy(data, runStart, output, position, runLength);
      }
      position += runLength;
    }
    if (listener != null) {
      listener.addStrings(output, start, position, count);
    }
  }

  private boolean tryEncodeDictionary(BytesVector strings, int offset, int count, ByteSink sink) {
    if (count < StringDictionaryBuilder.MIN_ROW_COUNT) {
      return false;
    }
    int entryCount = getDictionaryBuilder().build(strings, offset, count, words);
    if (entryCount < 0) {
      return false;
    }
    writeDictionary(strings, entryCount, count, sink);
    return true;
  }

  /** Writes the indexes in {@link #words}, and the rows of {@code strings} that are entries. */
  private void writeDictionary(BytesVector strings, int entryCount, int count, ByteSink sink) {
    sink.write(DICTIONARY_FLAG);
    writeIntegers(words, 0, count, sink);
    dictionary.clear();
    dictionary.appendRows(strings, getDictionaryBuilder().getEntryRows(), 0, entryCount);
    encodeFlat(dictionary, 0, entryCount, false, sink);
  }

  private StringDictionaryBuilder getDictionaryBuilder() {
    if (dictionaryBuilder == null) {
      dictionaryBuilder = new StringDictionaryBuilder();
    }
    return dictionaryBuilder;
  }
}
