package io.crossdock.master.system;

import com.google.common.base.CaseFormat;
import io.crossdock.metastore.system.InternalColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the records of a {@link SystemTable} to columns and values. */
final class RecordColumns {
  /** {@link Class#getRecordComponents} creates new objects on each call. */
  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> rowType) {
          List<Method> accessors =
              Stream.of(rowType.getRecordComponents()).map(RecordComponent::getAccessor).toList();
          accessors.forEach(accessor -> accessor.setAccessible(true));
          return accessors;
        }
      };

  private RecordColumns() {}

  static List<DataType.Field> getColumns(Class<?> rowType, boolean includesInternal) {
    List<DataType.Field> columns = new ArrayList<>();
    for (RecordComponent component : rowType.getRecordComponents()) {
      if (component.getType().isRecord()) {
        columns.addAll(getColumns(component.getType(), includesInternal));
      } else if (includesInternal || !component.isAnnotationPresent(InternalColumn.class)) {
        String name = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
        columns.add(new DataType.Field(name, getDataType(component.getType())));
      }
    }
    return columns;
  }

  static List<ScalarValue> getValues(Record row) {
    List<ScalarValue> values = new ArrayList<>();
    for (Method accessor : ACCESSORS.get(row.getClass())) {
      switch (readComponent(row, accessor)) {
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

  private static @Nullable Object readComponent(Record row, Method accessor) {
    try {
      return accessor.invoke(row);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + accessor, e);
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
