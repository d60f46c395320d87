package io.crossdock.connectors.schema;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.EventFormat.ColumnUnit;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restores the logical type of the numbers that TIMESTAMPTZ columns read from a Debezium row
 * without a schema. Debezium writes a time with a zone as a string, and one without as a number,
 * which never counts seconds. Immutable.
 */
public final class LocalTimestamps {
  private final FieldNames names;

  /** Null for a column whose numbers need no conversion. */
  private final @Nullable ColumnUnit[] units;

  private final boolean hasLocalColumn;

  public LocalTimestamps(List<DataType.Field> columns, EventFormat format) {
    names = new FieldNames(columns);
    units = new ColumnUnit[columns.size()];
    boolean hasUnit = false;
    for (int i = 0; i < units.length; i++) {
      DataType type = columns.get(i).type();
      ColumnUnit unit = format.resolveUnit(columns.get(i));
      if ((type.kind() == TypeKind.ARRAY ? type.getElementType() : type).kind()
              == TypeKind.TIMESTAMPTZ
          && !format.zone().equals(ZoneOffset.UTC)
          && unit.epochUnit() != null
          && unit.epochUnit() != EventFormat.EpochUnit.SECONDS) {
        units[i] = unit;
        hasUnit = true;
      }
    }
    hasLocalColumn = hasUnit;
  }

  boolean hasLocalColumn() {
    return hasLocalColumn;
  }

  boolean isLocalColumn(int columnIndex) {
    return units[columnIndex] != null;
  }

  /** {@code row} and the result are {@linkplain MessageJson message values}. */
  public Map<?, ?> convertRow(Map<?, ?> row) {
    if (!hasLocalColumn) {
      return row;
    }
    Map<Object, @Nullable Object> converted = new LinkedHashMap<>(row);
    converted.replaceAll((name, value) -> {
      int index = names.findField(String.valueOf(name));
      ColumnUnit unit = index < 0 ? null : units[index];
      return unit == null ? value : convertValue(value, unit);
    });
    return converted;
  }

  private static @Nullable Object convertValue(@Nullable Object value, ColumnUnit unit) {
    return switch (value) {
      case Number count ->
          new TemporalValue(
              TemporalValue.Kind.LOCAL_TIMESTAMP,
              unit.convertToMicros(new BigDecimal(count.toString())),
              ChronoUnit.MICROS);
      case List<?> elements ->
          elements.stream().map(element -> convertValue(element, unit)).toList();
      case null, default -> value;
    };
  }
}
