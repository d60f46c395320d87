package io.crossdock.master.system;

import com.google.common.base.CaseFormat;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Maps the records of a {@link SystemTable} to columns and values. */
final class RecordColumns {
  private RecordColumns() {}

  static List<DataType.Field> getColumns(Class<?> rowType) {
    List<DataType.Field> columns = new ArrayList<>();
    for (RecordComponent component : rowType.getRecordComponents()) {
      if (component.getType().isRecord()) {
        columns.addAll(getColumns(component.getType()));
      } else {
        String name = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
        columns.add(new DataType.Field(name, getDataType(component.getType())));
      }
    }
    return columns;
  }

  static List<ScalarValue> getValues(Record row) {
    List<ScalarValue> values = new ArrayList<>();
    for (RecordComponent component : row.getClass().getRecordComponents()) {
      switch (readComponent(row, component)) {
        case null -> values.add(ScalarValue.ofNull());
        case Record nested -> values.addAll(getValues(nested));
        case Boolean value -> values.add(new ScalarValue.BooleanValue(value));
        case Double value -> values.add(new ScalarValue.DoubleValue(value));
        case Number value -> values.add(new ScalarValue.LongValue(value.longValue()));
        case Instant value ->
            values.add(new ScalarValue.LongValue(ChronoUnit.MICROS.between(Instant.EPOCH, value)));
        case Enum<?> value -> values.add(ScalarValue.ofText(value.name().toLowerCase(Locale.ROOT)));
        case Object value -> values.add(ScalarValue.ofText((String) value));
      }
    }
    return values;
  }

  private static @Nullable Object readComponent(Record row, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(row);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }

  private static DataType getDataType(Class<?> type) {
    return switch (type.isEnum() ? "String" : type.getSimpleName()) {
      case "String" -> DataType.TEXT;
      case "boolean", "Boolean" -> DataType.BOOLEAN;
      case "int", "Integer" -> DataType.INTEGER;
      case "long", "Long" -> DataType.BIGINT;
      case "double", "Double" -> DataType.DOUBLE;
      case "Instant" -> DataType.TIMESTAMPTZ;
      default ->
          throw new IllegalArgumentException("a system table cannot have a column of " + type);
    };
  }
}
