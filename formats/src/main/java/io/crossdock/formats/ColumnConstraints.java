package io.crossdock.formats;

import com.google.common.base.CharMatcher;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;

/**
 * Checks that a column can store a value while the value's line is still known. Not thread-safe.
 */
public final class ColumnConstraints {
  private final FlatVector storedNumber = FlatVector.create(StoredNumerics.DECIMAL_TYPE);

  public void checkValue(TableColumn column, ColumnVector vector, int row) {
    DataType type = column.type();
    TypeModifier modifier = column.modifier();
    if (vector.isNull(row)) {
      if (!column.nullable()) {
        throw new QueryException(
            SqlState.NOT_NULL_VIOLATION, "null value violates not-null constraint");
      }
    } else if (type.isUnconstrainedNumeric()) {
      BigDecimal number = Decimals.toBigDecimal(vector.getBase(), vector.getBaseIndex(row));
      if (modifier != null && modifier.hasInferredScale()) {
        modifier.checkScale(number);
      } else {
        storedNumber.clear();
        Decimals.appendBigDecimal(storedNumber, number);
      }
    } else if (modifier != null && !modifier.isPaddedLength() && type.kind() == TypeKind.TEXT) {
      String text =
          CharMatcher.is(' ').trimTrailingFrom(ScalarValue.readRow(vector, row).toString());
      if (text.codePointCount(0, text.length()) > modifier.value()) {
        throw new QueryException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + modifier);
      }
    }
  }
}
