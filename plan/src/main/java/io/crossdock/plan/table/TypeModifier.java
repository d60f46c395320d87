package io.crossdock.plan.table;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;

/**
 * The declared length of a character column, the precision of a time or timestamp column, or the
 * inferred scale of a NUMERIC column. It applies when a value is stored, except for the padded
 * length of a CHAR column, which applies when a value is read.
 *
 * @param typeName PostgreSQL's internal name of the declared type, such as {@code bpchar}
 */
public record TypeModifier(String typeName, int value) {
  private static final String INFERRED_SCALE = "inferred_scale";
  private static final String FIXED_LENGTH = "fixed";
  private static final String PADDED_LENGTH = "padded_length";

  /** Marks a column that is unconstrained in PostgreSQL, so that a write never rounds a value. */
  public static TypeModifier ofInferredScale(int scale) {
    return new TypeModifier(INFERRED_SCALE, scale);
  }

  /** Marks a BYTEA column of a {@link WriteTarget} that has Iceberg's type {@code fixed}. */
  public static TypeModifier ofFixedLength(int byteCount) {
    return new TypeModifier(FIXED_LENGTH, byteCount);
  }

  public boolean isFixedLength() {
    return typeName.equals(FIXED_LENGTH);
  }

  /** Throws 22023 unless a value of {@code byteCount} bytes has the fixed length. */
  public void checkFixedLength(int byteCount) {
    if (byteCount != value) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a value of %d bytes does not fit a column of the Iceberg type fixed[%d]"
              .formatted(byteCount, value));
    }
  }

  public boolean hasInferredScale() {
    return typeName.equals(INFERRED_SCALE);
  }

  public boolean isCharLength() {
    return typeName.equals("bpchar") || isPaddedLength();
  }

  /** Returns true for a CHAR column that 20858241 derived from an expression. It has no limit. */
  public boolean isPaddedLength() {
    return typeName.equals(PADDED_LENGTH);
  }

  /** Throws 22003 if the inferred scale would round {@code number}. */
  public void checkScale(BigDecimal number) {
    if (number.stripTrailingZeros().scale() > value) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "%s has more than the %d fraction digits that CREATE TABLE AS inferred for its column; round the value, or declare the column as numeric"
              .formatted(number.toPlainString(), value));
    }
  }

  /** Parses the result of {@link #toString}. */
  public static TypeModifier parseText(String text) {
    int index = text.indexOf('(');
    return new TypeModifier(
        text.substring(0, index), Integer.parseInt(text, index + 1, text.length() - 1, 10));
  }

  @Override
  public String toString() {
    return typeName + "(" + value + ")";
  }
}
