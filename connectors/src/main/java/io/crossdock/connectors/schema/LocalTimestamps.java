package io.crossdock.connectors.schema;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.EventFormat.ColumnUnit;
import io.crossdock.vector.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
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
  private final ZoneId zone;

  /** Null for a column whose numbers need no conversion. */
  private final @Nullable ColumnUnit[] units;

  private final boolean hasLocalColumn;

  public LocalTimestamps(List<DataType.Field> columns, EventFormat format) {
    names = new FieldNames(columns);
    zone = format.numericZone();
    units = new ColumnUnit[columns.size()];
    boolean hasUnit = false;
    for (int i = 0; i < units.length; i++) {
      if (!zone.equals(ZoneOffset.UTC) && format.hasLocalNumbers(columns.get(i))) {
        units[i] = format.resolveUnit(columns.get(i));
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

  private @Nullable Object convertValue(@Nullable Object value, ColumnUnit unit) {
    return switch (value) {
      case Number count -> {
        long localMicros = unit.convertToMicros(new BigDecimal(count.toString()));
        // As in SQL, a time that occurs twice is the later one.
        Instant time =
            Instant.EPOCH
                .plus(localMicros, ChronoUnit.MICROS)
                .atZone(ZoneOffset.UTC)
                .toLocalDateTime()
                .atZone(zone)
                .withLaterOffsetAtOverlap()
                .toInstant();
        yield new TemporalValue(
            TemporalValue.Kind.TIMESTAMP,
            ChronoUnit.MICROS.between(Instant.EPOCH, time),
            ChronoUnit.MICROS);
      }
      case List<?> elements ->
          elements.stream().map(element -> convertValue(element, unit)).toList();
      case null, default -> value;
    };
  }
}
