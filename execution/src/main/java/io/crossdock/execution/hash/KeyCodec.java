package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reversible mapping of keys to non-zero words, with one bit field per column. Strings are
 * interned. Unlike a {@link KeyPacking} it never changes: a sample determines the fields, which
 * share the spare bits, and a key outside them never has a code. Not thread-safe.
 */
public final class KeyCodec {
  private static final int MAX_SAMPLE_STRING_COUNT = 512;
  private static final int MAX_STRING_COUNT = 1 << 14;
  private static final int MAX_STRING_BYTES = 1 << 20;

  // No field is 0.
  private static final long NULL_DIGIT = 1;
  private static final long FIRST_VALUE_DIGIT = 2;

  private static final class Field {
    final @Nullable ValueInterner interner;
    final FlatVector flatOutput;
    final DictionaryVector dictionaryOutput;

    /** An immutable copy of the interned values so far. */
    FlatVector dictionary;

    long minimum;
    long maximum;
    int bitCount;
    int shift;

    Field(DataType type) {
      interner = type.hasByteOrder() ? new ValueInterner(type) : null;
      flatOutput = FlatVector.create(type);
      dictionaryOutput = new DictionaryVector(type);
      dictionary = flatOutput;
    }

    long getMask() {
      return -1L >>> -bitCount;
    }

    /** Widens the range to all digits, equally on both sides as far as a long allows. */
    void widenRange() {
      long spareCount = getMask() - FIRST_VALUE_DIGIT - (maximum - minimum);
      // The id of an absent string, -1, stays outside the range.
      long lowCount =
          interner != null ? 0 : minUnsigned(spareCount >>> 1, minimum - Long.MIN_VALUE);
      minimum -= lowCount;
      maximum += minUnsigned(spareCount - lowCount, Long.MAX_VALUE - maximum);
    }
  }

  private final List<Field> fields = new ArrayList<>();
  private final ValueRange range = new ValueRange();
  private final long[] valueScratch = new long[RowBatch.MAX_ROW_COUNT];
  private final boolean[] nullScratch = new boolean[RowBatch.MAX_ROW_COUNT];
  private long[] values = valueScratch;
  private boolean @Nullable [] nulls;
  private int sampleBitCount;

  private KeyCodec() {}

  public static boolean isSupported(DataType type) {
    return type.hasByteOrder() || (IntegerColumns.isSupported(type) && type.hasExactEquality());
  }

  /** Returns null if the keys of {@code sample} need more than one word, or have many strings. */
  public static @Nullable KeyCodec tryCreate(RowBatch sample) {
    KeyCodec codec = new KeyCodec();
    for (ColumnVector column : sample.columns()) {
      if (!codec.tryAddField(column, sample.rowCount())) {
        return null;
      }
    }
    int shift = 0;
    for (Field field : codec.fields) {
      field.bitCount += (Long.SIZE - codec.sampleBitCount) / codec.fields.size();
      field.shift = shift;
      field.widenRange();
      shift += field.bitCount;
    }
    return codec;
  }

  private boolean tryAddField(ColumnVector column, int rowCount) {
    Field field = new Field(column.getType());
    readColumn(field, column, rowCount);
    field.minimum = range.isEmpty() ? 0 : range.getMin();
    field.maximum = range.isEmpty() ? 0 : range.getMax();
    long lastDigit = field.maximum - field.minimum + FIRST_VALUE_DIGIT;
    field.bitCount = Long.SIZE - Long.numberOfLeadingZeros(lastDigit);
    sampleBitCount += field.bitCount;
    fields.add(field);
    return Long.compareUnsigned(lastDigit, FIRST_VALUE_DIGIT) >= 0
        && sampleBitCount <= Long.SIZE
        && (field.interner == null
            || field.maximum < Math.min(MAX_SAMPLE_STRING_COUNT, rowCount * 3 / 4));
  }

  private static long minUnsigned(long first, long second) {
    return Long.compareUnsigned(first, second) < 0 ? first : second;
  }

  /** Returns the bits that the keys of the sample need. */
  public int getSampleBitCount() {
    return sampleBitCount;
  }

  /** Sets {@link #values}, {@link #nulls} and {@link #range}. */
  private void readColumn(Field field, ColumnVector column, int rowCount) {
    ValueInterner interner = field.interner;
    ColumnVector integers =
        interner == null
            ? column
            : interner.internValues(
                column, rowCount, !interner.exceedsSize(MAX_STRING_COUNT, MAX_STRING_BYTES));
    values = IntegerColumns.readValues(integers, rowCount, valueScratch);
    nulls = IntegerColumns.readNulls(integers, rowCount, nullScratch);
    range.clear();
    range.addValues(values, nulls, rowCount);
  }

  /** Writes the code of each row, or 0 if it has none. Returns true if all rows have a code. */
  public boolean encodeRows(RowBatch keys, long[] codes) {
    int rowCount = keys.rowCount();
    Arrays.fill(codes, 0, rowCount, 0);
    boolean isComplete = true;
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      readColumn(field, keys.getColumn(i), rowCount);
      boolean isInRange = range.getMin() >= field.minimum && range.getMax() <= field.maximum;
      if (isInRange && nulls == null) {
        addDigits(values, FIRST_VALUE_DIGIT - field.minimum, field.shift, rowCount, codes);
      } else {
        addCheckedDigits(field, rowCount, codes);
      }
      isComplete &= isInRange;
    }
    for (int i = 0; !isComplete && i < fields.size(); i++) {
      long fieldMask = fields.get(i).getMask() << fields.get(i).shift;
      for (int row = 0; row < rowCount; row++) {
        codes[row] = (codes[row] & fieldMask) == 0 ? 0 : codes[row];
      }
    }
    return isComplete;
  }

  private static void addDigits(long[] values, long bias, int shift, int rowCount, long[] codes) {
    for (int row = 0; row < rowCount; row++) {
      codes[row] |= (values[row] + bias) << shift;
    }
  }

  /** Leaves the field 0 for a value outside its range. */
  private void addCheckedDigits(Field field, int rowCount, long[] codes) {
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        codes[row] |= NULL_DIGIT << field.shift;
      } else if (values[row] >= field.minimum && values[row] <= field.maximum) {
        codes[row] |= (values[row] - field.minimum + FIRST_VALUE_DIGIT) << field.shift;
      }
    }
  }

  /** Returns the keys of the first {@code count} of {@code codes}, valid until the next call. */
  public RowBatch decodeRows(long[] codes, int count) {
    List<ColumnVector> columns = new ArrayList<>();
    for (Field field : fields) {
      long bias = field.minimum - FIRST_VALUE_DIGIT;
      boolean mayHaveNulls =
          extractValues(codes, field.shift, field.getMask(), bias, count, valueScratch);
      if (field.interner == null) {
        IntegerColumns.writeValues(valueScratch, count, field.flatOutput);
        for (int row = 0; mayHaveNulls && row < count; row++) {
          if (valueScratch[row] - bias == NULL_DIGIT) {
            field.flatOutput.setNull(row);
          }
        }
        columns.add(field.flatOutput);
      } else {
        if (field.dictionary.getSize() != field.interner.getValues().getSize()) {
          field.dictionary = field.interner.getValues().copy();
        }
        IntegerColumns.narrowValues(
            valueScratch, count, field.dictionaryOutput.reset(field.dictionary, count));
        columns.add(field.dictionaryOutput);
      }
    }
    return new RowBatch(columns, count);
  }

  /** Returns false only if no digit stands for NULL. */
  private static boolean extractValues(
      long[] codes, int shift, long mask, long bias, int count, long[] output) {
    long sign = 0;
    for (int row = 0; row < count; row++) {
      long digit = (codes[row] >>> shift) & mask;
      output[row] = digit + bias;
      sign |= digit - FIRST_VALUE_DIGIT;
    }
    return sign < 0;
  }

  public long getRetainedBytes() {
    long byteCount = (long) valueScratch.length * Long.BYTES;
    for (Field field : fields) {
      byteCount += field.dictionary.getRetainedBytes();
      byteCount += field.interner == null ? 0 : field.interner.getRetainedBytes();
    }
    return byteCount;
  }
}
