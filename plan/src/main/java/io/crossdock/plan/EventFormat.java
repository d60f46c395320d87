package io.crossdock.plan;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of a source that decide how its dates and timestamps are read. Null is unset. */
public record EventFormat(TextFormat.@Nullable DateOrder dateOrder, @Nullable EpochUnit epochUnit) {
  public static final String DATE_ORDER = "date_order";
  public static final String TIMESTAMP_UNIT = "timestamp_unit";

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

  /** Validates and reads the options of a source. */
  public static EventFormat parseOptions(Map<String, String> options) {
    return new EventFormat(
        options.containsKey(DATE_ORDER)
            ? TextFormat.parseChoice(options, DATE_ORDER, TextFormat.DateOrder.DMY)
            : null,
        options.containsKey(TIMESTAMP_UNIT)
            ? TextFormat.parseChoice(options, TIMESTAMP_UNIT, EpochUnit.SECONDS)
            : null);
  }
}
