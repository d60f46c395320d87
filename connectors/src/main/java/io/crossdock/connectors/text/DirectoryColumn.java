package io.crossdock.connectors.text;

import io.crossdock.formats.TextInput;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneId;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Gives the value of a directory such as {@code day=1} to a file's objects that lack that key. */
final class DirectoryColumn {
  private final TableColumn column;
  private final BitSet rowsWithKey = new BitSet();
  private ScalarValue value = ScalarValue.ofNull();
  private @Nullable QueryException conversionFailure;
  private boolean isKeyInFile;

  DirectoryColumn(TableColumn column, String text, ZoneId zone) {
    this.column = column;
    try {
      value = ValueText.parse(column.type(), text, zone);
    } catch (QueryException failure) {
      conversionFailure = failure;
    }
  }

  /** Records that the object at {@code row} of the next batch has {@code key}. */
  void recordKey(String key, int row) {
    if (key.equalsIgnoreCase(column.name())) {
      rowsWithKey.set(row);
      isKeyInFile = true;
    }
  }

  /** Returns the column of the current batch, and starts the next batch. */
  ColumnVector fillMissingValues(ColumnVector values, int rowCount) {
    ColumnVector constant = ConstantVector.of(column.type(), value, rowCount);
    FlatVector filled = FlatVector.create(column.type());
    for (int row = 0; row < rowCount; row++) {
      filled.appendRow(values.isNull(row) && !rowsWithKey.get(row) ? constant : values, row);
    }
    rowsWithKey.clear();
    return filled;
  }

  /** At the end of the file, fails if an invalid directory value was the column's only source. */
  void checkConversion(TextInput input) {
    if (conversionFailure != null && !isKeyInFile) {
      throw input.createValueError(1, column.name(), conversionFailure);
    }
  }
}
