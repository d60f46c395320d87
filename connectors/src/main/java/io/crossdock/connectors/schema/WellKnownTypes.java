package io.crossdock.connectors.schema;

import com.google.protobuf.Descriptors.Descriptor;
import java.math.BigDecimal;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The Protobuf messages that stand for a single value. */
final class WellKnownTypes {
  /** Far more than a NUMERIC has. Parsing a number takes more than linear time. */
  private static final int MAX_DECIMAL_LENGTH = 1024;

  interface Converter {
    /** Returns the {@linkplain MessageJson message value} of all fields of a message. */
    @Nullable Object convertFields(Map<String, @Nullable Object> fields);
  }

  private WellKnownTypes() {}

  /** Returns null if the messages of {@code type} stay records. */
  static @Nullable Converter findConverter(Descriptor type, boolean isReadAsRow) {
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      return fields -> fields.get("value");
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" ->
          fields -> convertTime(TemporalValue.Kind.TIMESTAMP, fields);
      case "google.protobuf.Duration" -> fields -> convertTime(TemporalValue.Kind.DURATION, fields);
      case "google.protobuf.Struct", "google.protobuf.ListValue", "google.protobuf.Value" ->
          fields -> {
            fields.remove("null_value");
            return fields.values().stream().filter(Objects::nonNull).findFirst().orElse(null);
          };
      case "google.type.Date" ->
          fields ->
              String.format(
                  Locale.ROOT,
                  "%04d-%02d-%02d",
                  getLong(fields, "year"),
                  getLong(fields, "month"),
                  getLong(fields, "day"));
      case "google.type.TimeOfDay" ->
          fields ->
              String.format(
                  Locale.ROOT,
                  "%02d:%02d:%02d.%09d",
                  getLong(fields, "hours"),
                  getLong(fields, "minutes"),
                  getLong(fields, "seconds"),
                  getLong(fields, "nanos"));
      case "google.type.Decimal" ->
          isReadAsRow ? null : fields -> parseDecimal(String.valueOf(fields.get("value")));
      case "confluent.type.Decimal" ->
          fields -> LogicalTypes.applyType(type.getFullName(), 0, fields);
      default -> null;
    };
  }

  /** The type's specification reads an empty string as 0. */
  private static Object parseDecimal(String text) {
    if (text.length() > MAX_DECIMAL_LENGTH) {
      return new MessageJson.UnreadableValue(
          "a decimal of %d characters is out of range".formatted(text.length()));
    }
    try {
      return text.isEmpty() ? BigDecimal.ZERO : new BigDecimal(text);
    } catch (NumberFormatException _) {
      return new MessageJson.UnreadableValue("a google.type.Decimal is not a number");
    }
  }

  private static Object convertTime(TemporalValue.Kind kind, Map<String, @Nullable Object> fields) {
    long seconds = getLong(fields, "seconds");
    try {
      return new TemporalValue(
          kind,
          Math.addExact(
              Math.multiplyExact(seconds, 1_000_000),
              (long) Math.rint(getLong(fields, "nanos") / 1000.0)),
          ChronoUnit.MICROS);
    } catch (ArithmeticException _) {
      return new MessageJson.UnreadableValue(
          "a time of %d seconds is out of range".formatted(seconds));
    }
  }

  private static long getLong(Map<String, @Nullable Object> fields, String name) {
    return fields.get(name) instanceof Number number ? number.longValue() : 0;
  }
}
