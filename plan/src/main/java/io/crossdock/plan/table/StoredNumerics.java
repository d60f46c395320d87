package io.crossdock.plan.table;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How tables store NUMERIC without a precision, which Iceberg lacks. The column is a decimal, which
 * other engines read, and from which statistics and partitions derive. A data file also has the
 * exact values as text, in a field that the table's schema omits. See journal/numeric-scale.md.
 */
public final class StoredNumerics {
  public static final DataType DECIMAL_TYPE = DataType.ofNumeric(DataType.MAX_PRECISION, 20);

  /** Marks the field ids of an exact copy. Iceberg reserves only the last 200 ids. */
  private static final int EXACT_FIELD_BIT = 1 << 30;

  private StoredNumerics() {}

  public static boolean needsExactCopy(DataType type) {
    return type.containsType(DataType::isUnconstrainedNumeric);
  }

  /** Returns the type that the table's schema has for {@code type}. */
  public static DataType getStoredType(DataType type) {
    return convertType(type, DECIMAL_TYPE);
  }

  public static int getExactFieldId(int fieldId) {
    return fieldId | EXACT_FIELD_BIT;
  }

  public static boolean isExactFieldId(int fieldId) {
    return fieldId > 0 && (fieldId & EXACT_FIELD_BIT) != 0;
  }

  /** Returns whether {@link #DECIMAL_TYPE} would round a value of {@code batch}. */
  public static boolean hasRoundedValue(RowBatch batch) {
    return batch.columns().stream()
        .filter(column -> needsExactCopy(column.getType()))
        .anyMatch(column ->
            IntStream.range(0, batch.rowCount())
                .anyMatch(row -> isRounded(column.getBase(), column.getBaseIndex(row))));
  }

  private static boolean isRounded(FlatVector values, int row) {
    if (values.isNull(row)) {
      return false;
    } else if (values instanceof ArrayVector arrays) {
      return IntStream.range(0, arrays.getLengths()[row])
          .anyMatch(i -> isRounded(arrays.getElements(), arrays.getStarts()[row] + i));
    } else if (values instanceof RowVector rows) {
      return rows.getFields().stream().anyMatch(field -> isRounded(field, row));
    }
    return values.getType().isUnconstrainedNumeric()
        && Decimals.toBigDecimal(values, row).stripTrailingZeros().scale() > DECIMAL_TYPE.scale();
  }

  /** Returns the fields of a data file: the table's columns, and then the exact copies. */
  public static List<TableColumn> listFileColumns(List<TableColumn> columns) {
    return Stream.concat(
            columns.stream().map(column -> convertColumn(column, column.name(), DECIMAL_TYPE)),
            columns.stream()
                .filter(column -> needsExactCopy(column.type()))
                .map(column ->
                    convertColumn(
                        column, "_exact_" + column.fieldId() + "_" + column.name(), DataType.TEXT)))
        .toList();
  }

  /** Returns the values of {@link #listFileColumns} for a batch of the table's columns. */
  public static RowBatch convertBatch(RowBatch batch) {
    List<ColumnVector> vectors = new ArrayList<>(batch.columns());
    for (int i = 0; i < batch.getColumnCount(); i++) {
      ColumnVector column = batch.getColumn(i);
      if (needsExactCopy(column.getType())) {
        vectors.set(i, convertToDecimals(column, batch.rowCount()));
        vectors.add(convertVector(column, batch.rowCount(), DataType.TEXT));
      }
    }
    return new RowBatch(vectors, batch.rowCount());
  }

  /** Rounds to {@link #DECIMAL_TYPE}, or fails with 22003. */
  public static FlatVector convertToDecimals(ColumnVector input, int rowCount) {
    return convertVector(input, rowCount, DECIMAL_TYPE);
  }

  private static TableColumn convertColumn(TableColumn column, String name, DataType numberType) {
    return new TableColumn(
        numberType.equals(DataType.TEXT) ? getExactFieldId(column.fieldId()) : column.fieldId(),
        name,
        convertType(column.type(), numberType),
        column.nullable(),
        column.children().stream()
            .map(child -> convertColumn(child, child.name(), numberType))
            .toList(),
        column.modifier());
  }

  private static DataType convertType(DataType type, DataType numberType) {
    return type.replaceType(DataType.NUMERIC, numberType);
  }

  private static FlatVector convertVector(ColumnVector input, int rowCount, DataType numberType) {
    FlatVector output = FlatVector.create(convertType(input.getType(), numberType));
    for (int row = 0; row < rowCount; row++) {
      appendValue(input.getBase(), input.getBaseIndex(row), output);
    }
    return output;
  }

  private static void appendValue(FlatVector input, int row, FlatVector output) {
    if (input.isNull(row)) {
      output.appendNull();
    } else if (input instanceof ArrayVector source && output instanceof ArrayVector target) {
      target.appendView(target.getElements().getSize(), source.getLengths()[row]);
      for (int i = 0; i < source.getLengths()[row]; i++) {
        appendValue(source.getElements(), source.getStarts()[row] + i, target.getElements());
      }
    } else if (input instanceof RowVector source && output instanceof RowVector target) {
      for (int i = 0; i < source.getFields().size(); i++) {
        appendValue(source.getFields().get(i), row, target.getFields().get(i));
      }
      target.resize(target.getSize() + 1);
    } else if (!input.getType().isUnconstrainedNumeric()) {
      output.appendRow(input, row);
    } else if (output instanceof BytesVector text) {
      text.appendString(Decimals.toBigDecimal(input, row).toPlainString());
    } else {
      Decimals.appendBigDecimal(output, Decimals.toBigDecimal(input, row));
    }
  }
}
