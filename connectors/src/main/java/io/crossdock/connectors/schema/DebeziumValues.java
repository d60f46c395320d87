package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.crossdock.plan.SourceEncoding;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects the {@linkplain MessageJson message values} of Debezium that a column would misread. */
final class DebeziumValues {
  private static final String UNAVAILABLE_TEXT = "__debezium_unavailable_value";
  private static final byte[] UNAVAILABLE_BYTES = UNAVAILABLE_TEXT.getBytes(UTF_8);

  /** The placeholders for text, for the element of a {@code uuid[]}, and for an {@code hstore}. */
  private static final List<String> UNAVAILABLE_STRINGS =
      List.of(
          UNAVAILABLE_TEXT,
          UUID.nameUUIDFromBytes(UNAVAILABLE_BYTES).toString(),
          "{\"%1$s\":\"%1$s\"}".formatted(UNAVAILABLE_TEXT));

  /** The characters of the strings that are both Base64 and a number, such as 12e3 and 0x1F. */
  private static final Pattern BASE64_NUMBER = Pattern.compile("[0-9+][0-9A-Za-z+]*");

  /** Debezium writes lower-case digits. */
  private static final Pattern HEXADECIMAL_DIGITS = Pattern.compile("[0-9a-f]+");

  private DebeziumValues() {}

  /** Returns true for the placeholder of a TOAST value that an update has not changed. */
  static boolean isUnavailable(@Nullable Object value) {
    return switch (value) {
      case String text -> UNAVAILABLE_STRINGS.contains(text);
      case MessageJson.JsonText(String text) -> UNAVAILABLE_STRINGS.contains(text);
      case byte[] bytes -> Arrays.equals(bytes, UNAVAILABLE_BYTES);
      case List<?> elements ->
          elements.size() == UNAVAILABLE_BYTES.length
              && IntStream.range(0, elements.size())
                  .allMatch(i -> equalsInteger(elements.get(i), UNAVAILABLE_BYTES[i]));
      case null, default -> false;
    };
  }

  static boolean containsPlaceholderText(byte[] message) {
    return Bytes.indexOf(message, UNAVAILABLE_BYTES) >= 0;
  }

  static void checkAvailable(@Nullable Object value) {
    if (isUnavailable(value)) {
      throw new UnsupportedChangeException(
          "the change lacks an unchanged large value (%s); set REPLICA IDENTITY FULL on the table"
              .formatted(UNAVAILABLE_TEXT));
    }
  }

  /** Rejects the {@code text} of a number column if it can be the Base64 of an unscaled decimal. */
  static void checkNotBase64(String text) {
    if (text.length() % 4 != 0 || !BASE64_NUMBER.matcher(text).matches()) {
      return;
    }
    String reason =
        "a number in a string without a schema can be a decimal in Base64; set decimal.handling.mode=string in Debezium, and %s = 'string' on the source"
            .formatted(SourceEncoding.DECIMAL_HANDLING_MODE);
    // Debezium's text has no plus sign, exponent or radix.
    throw text.chars().allMatch(Character::isDigit)
        ? new UnsupportedChangeException(reason)
        : MessageJson.createInvalid(reason);
  }

  /**
   * Decodes the {@code text} of a BYTEA column. Without a {@code mode}, it must not be ambiguous.
   */
  static byte[] decodeBinary(String text, SourceEncoding.@Nullable BinaryMode mode) {
    boolean isHexadecimal = text.length() % 2 == 0 && HEXADECIMAL_DIGITS.matcher(text).matches();
    if (mode == SourceEncoding.BinaryMode.HEX) {
      if (!isHexadecimal && !text.isEmpty()) {
        throw MessageJson.createInvalid("a binary value is not hexadecimal");
      }
      return HexFormat.of().parseHex(text);
    }
    if (mode == null && isHexadecimal) {
      throw new UnsupportedChangeException(
          "a binary value in a string can be hexadecimal or Base64; set %s on the source to 'hex' if Debezium has binary.handling.mode=hex, and otherwise to 'base64'"
              .formatted(SourceEncoding.BINARY_HANDLING_MODE));
    }
    // The mode base64-url-safe differs in two characters.
    return ConnectJson.decodeBase64(text.replace('-', '+').replace('_', '/'));
  }

  private static boolean equalsInteger(@Nullable Object element, int expected) {
    return element instanceof TemporalValue time
        ? time.count() == expected
        : String.valueOf(element).matches(expected + "(\\.0+)?");
  }
}
