package io.crossdock.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the escapes of {@code E'...'} and {@code U&'...'} constants. */
final class StringEscapes {
  private static final Pattern BACKSLASH_ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|(?<unicode>u[dD][89abAB]\\p{XDigit}{2}\\\\u\\p{XDigit}{4}|u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);
  private static final Pattern UNICODE_ESCAPE =
      Pattern.compile("\\\\(\\\\|\\p{XDigit}{4}|\\+\\p{XDigit}{6}|)");

  private StringEscapes() {}

  /** Octal and hexadecimal escapes are bytes, which together must be valid UTF-8. */
  static String decodeBackslashEscapes(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = BACKSLASH_ESCAPE.matcher(text);
    int offset = 0;
    for (; escape.find(); offset = escape.end()) {
      bytes.writeBytes(text.substring(offset, escape.start()).getBytes(UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else if (escape.group("unicode") != null) {
        StringBuilder characters = new StringBuilder();
        for (String part : escape.group("unicode").split("\\\\")) {
          characters.append(decodeCodePoint(part.substring(1)));
        }
        bytes.writeBytes(validateText(characters.toString()).getBytes(UTF_8));
      } else {
        bytes.writeBytes(decodeCharacterEscape(escape.group("other")).getBytes(UTF_8));
      }
    }
    bytes.writeBytes(text.substring(offset).getBytes(UTF_8));
    if (!Utf8.isWellFormed(bytes.toByteArray())) {
      throw createEncodingError();
    }
    return validateText(bytes.toString(UTF_8));
  }

  static String decodeUnicodeEscapes(String text) {
    return validateText(
        UNICODE_ESCAPE
            .matcher(text)
            .replaceAll(escape -> Matcher.quoteReplacement(decodeUnicodeEscape(escape))));
  }

  static QueryException createEncodingError() {
    return new QueryException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
  }

  private static String decodeUnicodeEscape(MatchResult escape) {
    return switch (escape.group(1)) {
      case "" -> throw createEscapeError();
      case "\\" -> "\\";
      default -> decodeCodePoint(escape.group(1));
    };
  }

  private static String decodeCharacterEscape(String character) {
    return switch (character) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" -> throw createEscapeError();
      default -> character;
    };
  }

  private static String decodeCodePoint(String hexDigits) {
    long codePoint = Long.parseLong(hexDigits, 16);
    if (codePoint > Character.MAX_CODE_POINT) {
      throw createEscapeError();
    }
    return Character.toString((int) codePoint);
  }

  private static String validateText(String text) {
    if (text.codePoints()
        .anyMatch(
            codePoint -> codePoint == 0 || Character.getType(codePoint) == Character.SURROGATE)) {
      throw createEncodingError();
    }
    return text;
  }

  private static QueryException createEscapeError() {
    return new QueryException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
  }
}
