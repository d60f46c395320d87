package io.crossdock.vector;

import io.crossdock.vector.memory.HeapGuard;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One immutable value in its physical representation, for literals, parameters and statistics. Its
 * {@link DataType} is held beside it.
 */
public sealed interface ScalarValue {
  /** About the heap size of a value without its data, and of a reference to it. */
  int OBJECT_BYTES = 48;

  /** The NULL of any type. */
  record NullValue() implements ScalarValue {}

  /** A value of physical type BOOLEAN. */
  record BooleanValue(boolean value) implements ScalarValue {}

  /** A value of physical type INT or LONG. */
  record LongValue(long value) implements ScalarValue {}

  /** A value of physical type DOUBLE. */
  record DoubleValue(double value) implements ScalarValue {}

  /** A value of physical type INT128. */
  record Int128Value(long high, long low) implements ScalarValue {
    public BigInteger toBigInteger() {
      return BigInteger.valueOf(high + (low >>> 63))
          .shiftLeft(Long.SIZE)
          .add(BigInteger.valueOf(low));
    }
  }

  /** A value of physical type BYTES. The array is never modified. */
  record BytesValue(byte[] value) implements ScalarValue {
    @Override
    public boolean equals(Object other) {
      return other instanceof BytesValue bytes && Arrays.equals(value, bytes.value);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(value);
    }

    /** Returns the bytes decoded as UTF-8. */
    @Override
    public String toString() {
      return new String(value, StandardCharsets.UTF_8);
    }
  }

  /** The elements of an ARRAY, the entries of a MAP or the fields of a ROW. */
  record ListValue(List<ScalarValue> values) implements ScalarValue {}

  static ScalarValue ofNull() {
    return new NullValue();
  }

  static ScalarValue ofText(String text) {

    return new BytesValue(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns {@code number}, which must fit {@code type} without rounding, as a value of that
   * NUMERIC type.
   */
  static ScalarValue ofNumeric(DataType type, BigDecimal number) {
    if (type.isUnconstrainedNumeric()) {
      BytesVector vector = new BytesVector(type);
      Decimals.appendBigDecimal(vector, number);
      return readRow(vector, 0);
    }
    BigInteger unscaled = number.setScale(type.scale()).unscaledValue();
    return type.getPhysicalType() == PhysicalType.LONG
        ? new LongValue(unscaled.longValueExact())
        : new Int128Value(unscaled.shiftRight(Long.SIZE).longValueExact(), unscaled.longValue());
  }

  static ScalarValue readRow(ColumnVector vector, int row) {
    HeapGuard.checkAllocation(OBJECT_BYTES);
    int index = vector.getBaseIndex(row);
    if (vector.getBase().isNull(index)) {
      return ofNull();
    }
    return switch (vector.getBase()) {
      case BooleanVector booleans -> new BooleanValue(booleans.getBoolean(index));
      case IntVector ints -> new LongValue(ints.getInt(index));
      case LongVector longs -> new LongValue(longs.getLong(index));
      case DoubleVector doubles -> new DoubleValue(doubles.getDouble(index));
      case Int128Vector wide -> new Int128Value(wide.getHighs()[index], wide.getLows()[index]);
      case BytesVector bytes -> new BytesValue(bytes.getBytes(index));
      case ArrayVector arrays -> {
        HeapGuard.checkAllocation((long) OBJECT_BYTES * arrays.getLengths()[index]);
        List<ScalarValue> elements = new ArrayList<>();
        for (int i = 0; i < arrays.getLengths()[index]; i++) {
          elements.add(readRow(arrays.getElements(), arrays.getStarts()[index] + i));
        }
        yield new ListValue(List.copyOf(elements));
      }
      case RowVector rows ->
          new ListValue(rows.getFields().stream().map(field -> readRow(field, index)).toList());
    };
  }

  default boolean isNull() {
    return this instanceof NullValue;
  }

  /** Returns this non-NULL value of an integer or NUMERIC type as a number. */
  default BigDecimal toBigDecimal(DataType type) {
    if (this instanceof BytesValue(byte[] bytes)) {
      return ScaledDecimals.decodeValue(bytes, 0, bytes.length);
    }
    return this instanceof Int128Value wide
        ? new BigDecimal(wide.toBigInteger(), type.scale())
        : BigDecimal.valueOf(((LongValue) this).value(), type.scale());
  }

  default void appendTo(FlatVector vector) {
    switch (this) {
      case NullValue() -> vector.appendNull();
      case BooleanValue(boolean value) -> ((BooleanVector) vector).appendBoolean(value);
      case LongValue(long value) when vector instanceof IntVector ints ->
          ints.appendInt(Math.toIntExact(value));
      case LongValue(long value) -> ((LongVector) vector).appendLong(value);
      case DoubleValue(double value) -> ((DoubleVector) vector).appendDouble(value);
      case Int128Value(long high, long low) -> ((Int128Vector) vector).appendInt128(high, low);
      case BytesValue(byte[] value) -> ((BytesVector) vector).appendBytes(value);
      case ListValue(List<ScalarValue> values) when vector instanceof ArrayVector arrays -> {
        int start = arrays.getElements().getSize();
        values.forEach(value -> value.appendTo(arrays.getElements()));
        arrays.appendView(start, values.size());
      }
      case ListValue(List<ScalarValue> values) -> {
        List<FlatVector> fields = ((RowVector) vector).getFields();
        for (int i = 0; i < fields.size(); i++) {
          values.get(i).appendTo(fields.get(i));
        }
        vector.resize(vector.getSize() + 1);
      }
    }
  }
}
