package io.crossdock.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The options of a source that decide how its dates and timestamps are read.
 *
 * @param zone the zone of a TIMESTAMPTZ that has no offset
 * @param numericZone the zone in which the numbers of {@link #hasLocalNumbers} columns count
 * @param unitsByOptionName has {@code timestamp_unit} for the source, and names such as {@code
 *     timestamp_unit.column.field} for columns and the fields of rows
 * @param checksUnits whether a timestamp near the epoch with an inherited unit is invalid.
 *     Otherwise the units predate that rule, and such a timestamp stops its readers
 */
public record EventFormat(
    ZoneId zone,
    ZoneId numericZone,
    TextFormat.@Nullable DateOrder dateOrder,
    Map<String, EpochUnit> unitsByOptionName,
    boolean checksUnits) {
  public static final String DATE_ORDER = "date_order";
  public static final String TIMESTAMP_UNIT = "timestamp_unit";
  public static final String NUMERIC_TIME_ZONE = "numeric_time_zone";

  /** An internal option. A stored source can lack it; see {@link #checksUnits}. */
  private static final String UNIT_CHECK = "timestamp_unit_check";

  /** An internal option: the zone of the creating session. A source without it has UTC. */
  public static final String TIME_ZONE = "time_zone";

  /** A unit of time since 1970-01-01 00:00 UTC. */
  public enum EpochUnit {
    SECONDS(6),
    MILLISECONDS(3),
    MICROSECONDS(0),
    NANOSECONDS(-3);

    /** The start of the years 1 and 10000. A value outside them usually has another unit. */
    private static final BigDecimal START_MICROS = BigDecimal.valueOf(-62_135_596_800_000_000L);

    private static final BigDecimal END_MICROS = BigDecimal.valueOf(253_402_300_800_000_000L);

    private final int microsExponent;

    EpochUnit(int microsExponent) {
      this.microsExponent = microsExponent;
    }

    public long convertToMicros(BigDecimal count) {
      if (count.compareTo(START_MICROS.scaleByPowerOfTen(-microsExponent)) < 0
          || count.compareTo(END_MICROS.scaleByPowerOfTen(-microsExponent)) >= 0) {
        throw new QueryException(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "%s %s since 1970 is outside the years 1 to 9999; check the option %s"
                .formatted(count, name().toLowerCase(Locale.ROOT), TIMESTAMP_UNIT));
      }
      // Rescaling a number such as 1e-999999999 would need as many digits.
      return count.scale() > count.precision() + microsExponent
          ? 0
          : count
              .stripTrailingZeros()
              .scaleByPowerOfTen(microsExponent)
              .setScale(0, RoundingMode.HALF_EVEN)
              .longValue();
    }
  }

  /**
   * The unit of the timestamps, times or intervals in a column or field, including its array
   * elements and map values.
   *
   * @param optionName the option that sets the unit of exactly this column or field
   * @param epochUnit null if a number is not a timestamp
   * @param fields the units of the fields, if the values are rows
   */
  public record ColumnUnit(
      String optionName,
      @Nullable EpochUnit epochUnit,
      boolean isInherited,
      boolean checksUnit,
      List<ColumnUnit> fields) {
    /** A unit that is 1,000 times too small maps the years 971 to 2968 into this distance. */
    private static final long NEAR_EPOCH_MICROS = TimeUnit.DAYS.toMicros(365);

    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    public long convertToMicros(BigDecimal count) {
      long micros = requireNonNull(epochUnit).convertToMicros(count);
      if (isInherited && micros != 0 && Math.abs(micros) < NEAR_EPOCH_MICROS) {
        throw new QueryException(
            checksUnit
                ? SqlState.DATETIME_FIELD_OVERFLOW
                : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s %s is a timestamp in 1969 or 1970, which suggests another unit; set the option \"%s\""
                .formatted(count, epochUnit.name().toLowerCase(Locale.ROOT), optionName));
      }
      return micros;
    }

    /** Converts a count since midnight. */
    public long convertTimeToMicros(BigDecimal count) {
      long micros = convertDurationToMicros(count);
      // A unit that is 1,000 times too small maps the day into its first thousandth.
      boolean isNearMidnight = micros > 0 && micros <= DAY_MICROS / 1000;
      if (micros < 0 || micros > DAY_MICROS || (isInherited && isNearMidnight)) {
        throw createUnitError(count, "is outside the day or in its first 87 seconds");
      }
      return micros;
    }

    /** No range reveals a wrong unit, so only that of Debezium's intervals is inherited. */
    public long convertIntervalToMicros(BigDecimal count) {
      if (isInherited && epochUnit != EpochUnit.MICROSECONDS) {
        throw createUnitError(count, "has the unit of timestamps, which an interval may not share");
      }
      return convertDurationToMicros(count);
    }

    private long convertDurationToMicros(BigDecimal count) {
      return requireNonNull(epochUnit).convertToMicros(count);
    }

    private QueryException createUnitError(BigDecimal count, String reason) {
      return new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "%s %s %s; set the option \"%s\""
              .formatted(
                  count,
                  requireNonNull(epochUnit).name().toLowerCase(Locale.ROOT),
                  reason,
                  optionName));
    }
  }

  /** Validates and reads the options of a source. */
  public static EventFormat parseOptions(Map<String, String> options) {
    ZoneId zone =
        options.containsKey(TIME_ZONE) ? ZoneId.of(options.get(TIME_ZONE)) : ZoneOffset.UTC;
    return new EventFormat(
        zone,
        options.containsKey(NUMERIC_TIME_ZONE)
            ? TimeZones.parseZone(options.get(NUMERIC_TIME_ZONE)).normalized()
            : zone,
        options.containsKey(DATE_ORDER)
            ? TextFormat.parseChoice(options, DATE_ORDER, TextFormat.DateOrder.DMY)
            : null,
        Maps.toMap(
            Sets.filter(options.keySet(), EventFormat::isUnitOption),
            name -> TextFormat.parseChoice(options, name, EpochUnit.SECONDS)),
        options.containsKey(UNIT_CHECK));
  }

  /** Returns the options to store for a statement's {@code options}. */
  public static Map<String, String> addUnitCheck(Map<String, String> options) {
    Map<String, String> storedOptions = new TreeMap<>(options);
    if (options.keySet().stream().anyMatch(EventFormat::isUnitOption)) {
      storedOptions.put(UNIT_CHECK, "true");
    }
    return storedOptions;
  }

  /**
   * Returns the definition {@code planned} of an output. If its units predate their check, it has
   * those of the {@code current} one, so that a statement can correct or confirm them.
   */
  public static SourceDefinition adoptCheckedUnits(
      SourceDefinition planned, SourceDefinition current) {
    if (planned.options().containsKey(UNIT_CHECK)
        || !planned.options().containsKey(TIMESTAMP_UNIT)) {
      return planned;
    }
    Map<String, String> options = new TreeMap<>(planned.options());
    options.putAll(
        Maps.filterKeys(current.options(), name -> isUnitOption(name) || name.equals(UNIT_CHECK)));
    return planned.withOptions(options);
  }

  /** Returns the options to store for a source that a session in {@code zone} creates. */
  public static Map<String, String> addTimeZone(Map<String, String> options, ZoneId zone) {
    Map<String, String> storedOptions = new TreeMap<>(options);
    if (!zone.normalized().equals(ZoneOffset.UTC)) {
      storedOptions.put(TIME_ZONE, zone.getId());
    }
    return storedOptions;
  }

  /** Returns the names of the unit options that a source with {@code columns} accepts. */
  public static Set<String> listUnitOptionNames(List<DataType.Field> columns) {
    Set<String> names = listUnitOptionNames(TIMESTAMP_UNIT, columns);
    names.add(TIMESTAMP_UNIT);
    return names;
  }

  private static Set<String> listUnitOptionNames(String prefix, List<DataType.Field> fields) {
    Set<String> names = new HashSet<>();
    for (DataType.Field field : fields) {
      String name = prefix + "." + field.name();
      DataType type = unwrapCollections(field.type());
      if (names.addAll(listUnitOptionNames(name, type.fields()))
          || type.kind() == TypeKind.TIME
          || type.kind() == TypeKind.INTERVAL
          || type.kind() == TypeKind.TIMESTAMP
          || type.kind() == TypeKind.TIMESTAMPTZ) {
        names.add(name);
      }
    }
    return names;
  }

  /**
   * Returns whether a number in {@code column} of a Debezium row without a schema can be a time
   * without a zone. Debezium writes only those as numbers, and never in seconds.
   */
  public boolean hasLocalNumbers(DataType.Field column) {
    DataType type = column.type();
    EpochUnit unit = resolveUnit(column).epochUnit();
    return (type.kind() == TypeKind.ARRAY ? type.getElementType() : type).kind()
            == TypeKind.TIMESTAMPTZ
        && unit != null
        && unit != EpochUnit.SECONDS;
  }

  /** A field without an option inherits the unit of its row, and a column that of the source. */
  public ColumnUnit resolveUnit(DataType.Field column) {
    return resolveUnit(column, TIMESTAMP_UNIT, unitsByOptionName.get(TIMESTAMP_UNIT));
  }

  private ColumnUnit resolveUnit(
      DataType.Field field, String prefix, @Nullable EpochUnit inheritedUnit) {
    String name = prefix + "." + field.name();
    boolean isInherited = !unitsByOptionName.containsKey(name);
    EpochUnit unit = isInherited ? inheritedUnit : unitsByOptionName.get(name);
    return new ColumnUnit(
        name,
        unit,
        isInherited,
        checksUnits,
        unwrapCollections(field.type()).fields().stream()
            .map(child -> resolveUnit(child, name, unit))
            .toList());
  }

  public static boolean isUnitOption(String name) {
    return name.equals(TIMESTAMP_UNIT) || name.startsWith(TIMESTAMP_UNIT + ".");
  }

  private static DataType unwrapCollections(DataType type) {
    return switch (type.kind()) {
      case ARRAY -> unwrapCollections(type.getElementType());
      case MAP -> unwrapCollections(type.getElementType().fields().getLast().type());
      default -> type;
    };
  }
}
