package io.crossdock.execution.function.string;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import com.google.common.base.CharMatcher;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The less common string functions, which work on Java strings. */
public final class TextUtilityFunctions {
  private static final Pattern FORMAT_SPECIFIER =
      Pattern.compile("%(?:(\\d{1,9})\\$)?(-)?(\\d{1,9})?(.?)");
  private static final Pattern WORD = Pattern.compile("([\\p{L}\\p{N}])([\\p{L}\\p{N}]*)");
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          ("all and any array as asc between both case cast check column constraint create default desc distinct do else end except false"
                  + " fetch for from full grant group having in inner intersect into is join lateral leading left like limit not null offset on only"
                  + " or order outer primary references right select table then to trailing true union unique user using values when where window with")
              .split(" "));

  private TextUtilityFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define("initcap", "Capitalizes each word.")
        .addRowFunction(
            "text -> text",
            row ->
                WORD.matcher(row.getString(0))
                    .replaceAll(word ->
                        StringFunctions.convertCase(word.group(1), true)
                            + StringFunctions.convertCase(word.group(2), false)));
    table
        .define("lpad", "Pads on the left, by default with spaces, or truncates to a length.")
        .addRowFunction(
            "text, bigint, text? -> text",
            row -> padText(row.getString(0), row.getLong(1), row.getString(2, " "), true));
    table
        .define("rpad", "Like `lpad`, on the right.")
        .addRowFunction(
            "text, bigint, text? -> text",
            row -> padText(row.getString(0), row.getLong(1), row.getString(2, " "), false));
    table
        .define("repeat", "Repeats a string.")
        .addRowFunction(
            "text, bigint -> text",
            row -> {
              int count = Math.clamp(row.getLong(1), 0, Integer.MAX_VALUE);
              checkResultSize((long) count * row.getLength(0));
              return row.getString(0).repeat(count);
            });
    table
        .define(
            "pad_chars",
            "Internal: appends spaces to each text within the value, up to the length that is given for it.")
        .addRowFunction(
            "anyelement, bigint... -> anyelement",
            row -> padChars(row.getValue(0), row.getVector(0).getType(), row, 1));
    table
        .define(
            "fit_chars",
            "Internal: converts each element to `char(n)`; 22001 if that would remove more than spaces.")
        .addRowFunction(
            "anyelement, bigint -> anyelement",
            row -> fitChars(row.getValue(0), row.getVector(0).getType(), row.getLong(1)));
    table
        .define("reverse", "Reverses the characters.")
        .addRowFunction(
            "text -> text",
            row -> new StringBuilder(row.getString(0)).reverse().toString(),
            INFALLIBLE);
    table
        .define(
            "translate",
            "Replaces each character of the second argument with that at its position in the third.")
        .add("text, text, text -> text", TextUtilityFunctions::createTranslationKernel, INFALLIBLE);
    table
        .define("overlay", "`overlay(string PLACING replacement FROM position [FOR length])`.")
        .addRowFunction("text, text, bigint, bigint? -> text", TextUtilityFunctions::overlayText);
    table
        .define("ascii", "Code point of the first character.")
        .add(
            "text -> integer",
            mapToInteger(row ->
                row.getLength(0) == 0
                    ? 0
                    : Utf8.readCodePoint(
                        row.getData(0),
                        row.getStart(0),
                        Utf8.skipCodePoints(row.getData(0), row.getStart(0), row.getEnd(0), 1))),
            INFALLIBLE);
    table
        .define("chr", "The character of a code point.")
        .addRowFunction("bigint -> text", row -> convertCodePoint(row.getLong(0)));
    table
        .define("to_hex", "Hexadecimal digits.")
        .addRowFunction(
            "integer -> text", row -> Integer.toHexString((int) row.getLong(0)), INFALLIBLE)
        .addRowFunction("bigint -> text", row -> Long.toHexString(row.getLong(0)), INFALLIBLE);
    IdentifierFunctions.defineFunctions(table);
    table
        .define("quote_ident", "Quotes an identifier if necessary.")
        .addRowFunction("text -> text", row -> quoteIdentifier(row.getString(0)));
    table
        .define("quote_literal", "Quotes a string literal.")
        .addRowFunction("any -> text", TextUtilityFunctions::quoteArgument);
    table
        .define("quote_nullable", "Like `quote_literal`, with `NULL` for NULL.")
        .addRowFunction(
            "any -> text", row -> row.isNull(0) ? "NULL" : quoteArgument(row), ACCEPTS_NULL);
    table
        .define(
            "format",
            "Formats with `%s`, `%I` (identifier) and `%L` (literal), each with an optional position and width.")
        .addRowFunction(
            "text, any?... -> text", TextUtilityFunctions::formatArguments, ACCEPTS_NULL);
    table
        .define("pg_size_pretty", "A byte count in bytes, kB, MB, GB, TB or PB.")
        .addRowFunction("numeric -> text", row -> formatByteCount(row.getDecimal(0)), INFALLIBLE);
    defineBinaryFunctions(table);
  }

  private static void defineBinaryFunctions(FunctionTable table) {
    Kernels.RowFunction md5 =
        row -> HexFormat.of().formatHex(computeDigest("MD5", row.getBytes(0)));
    table
        .define("md5", "MD5 digest in hexadecimal.")
        .addRowFunction("text -> text", md5, INFALLIBLE)
        .addRowFunction("bytea -> text", md5, INFALLIBLE);
    for (int bits : new int[] {224, 256, 384, 512}) {
      table
          .define("sha" + bits, "SHA-" + bits + " digest.")
          .addRowFunction(
              "bytea -> bytea", row -> computeDigest("SHA-" + bits, row.getBytes(0)), INFALLIBLE);
    }
    table
        .define("encode", "Encodes as `hex`, `base64` or `escape`.")
        .addRowFunction(
            "bytea, text -> text", row -> encodeBytes(row.getBytes(0), row.getString(1)));
    table
        .define("decode", "Decodes `hex`, `base64` or `escape`.")
        .addRowFunction(
            "text, text -> bytea", row -> decodeBytes(row.getString(0), row.getString(1)));
    table
        .define("convert_to", "The bytes of a string in encoding `UTF8`.")
        .addRowFunction("text, text -> bytea", TextUtilityFunctions::readUtf8);
    table
        .define("convert_from", "The string of bytes in encoding `UTF8`.")
        .addRowFunction(
            "bytea, text -> text",
            row -> Utf8.requireNoNul(new String(readUtf8(row), StandardCharsets.UTF_8)));
    table
        .define("get_byte", "The byte at an index from 0.")
        .add(
            "bytea, bigint -> integer",
            mapToInteger(row -> {
              if (row.getLong(1) < 0 || row.getLong(1) >= row.getLength(0)) {
                throw new QueryException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR,
                    "index %d out of valid range, 0..%d"
                        .formatted(row.getLong(1), row.getLength(0) - 1));
              }
              return row.getData(0)[row.getStart(0) + (int) row.getLong(1)] & 0xFF;
            }));
  }

  private static String formatByteCount(BigDecimal byteCount) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    BigDecimal count = byteCount;
    int unit = 0;
    while (unit < units.size() - 1 && Math.abs(count.doubleValue()) >= 10_240) {
      count = byteCount.divide(BigDecimal.valueOf(1024).pow(++unit), 0, RoundingMode.HALF_UP);
    }
    return count.toPlainString() + " " + units.get(unit);
  }

  /**
   * The arguments from {@code lengthIndex} are the lengths of the texts within {@code type}. Only
   * stored plans of 20858241 pass a nested value.
   */
  private static ScalarValue padChars(
      ScalarValue value, DataType type, Arguments row, int lengthIndex) {
    if (value instanceof ScalarValue.ListValue(List<ScalarValue> parts)) {
      List<ScalarValue> padded = new ArrayList<>(parts.size());
      boolean isRow = type.kind() == TypeKind.ROW;
      for (ScalarValue part : parts) {
        DataType partType = type.fields().get(isRow ? padded.size() : 0).type();
        padded.add(padChars(part, partType, row, lengthIndex));
        lengthIndex += isRow ? countTextTypes(partType) : 0;
      }
      return new ScalarValue.ListValue(padded);
    } else if (value.isNull() || type.kind() != TypeKind.TEXT) {
      return value;
    }
    String text = value.toString();
    long length = Math.max(row.getLong(lengthIndex), text.codePointCount(0, text.length()));
    return ScalarValue.ofText(padText(text, length, " ", false));
  }

  private static ScalarValue fitChars(ScalarValue value, DataType type, long length) {
    if (type.kind() == TypeKind.ARRAY
        && value instanceof ScalarValue.ListValue(List<ScalarValue> elements)) {
      DataType elementType = type.fields().getFirst().type();
      return new ScalarValue.ListValue(
          elements.stream().map(element -> fitChars(element, elementType, length)).toList());
    } else if (value.isNull() || type.kind() != TypeKind.TEXT) {
      return value;
    }
    String text = CharMatcher.is(' ').trimTrailingFrom(value.toString());
    if (text.codePointCount(0, text.length()) > length) {
      throw StringFunctions.createLengthError(length);
    }
    return ScalarValue.ofText(padText(text, length, " ", false));
  }

  private static int countTextTypes(DataType type) {
    return type.kind() == TypeKind.TEXT
        ? 1
        : type.fields().stream().mapToInt(field -> countTextTypes(field.type())).sum();
  }

  /** Precedes the construction of a string that can be much larger than the arguments. */
  private static void checkResultSize(long byteCount) {
    TextBuffer.checkValueSize(byteCount);
    HeapGuard.checkAllocation(byteCount);
  }

  private static String padText(String text, long length, String fill, boolean padsLeft) {
    int missingCount =
        Math.clamp(length, 0, Integer.MAX_VALUE) - text.codePointCount(0, text.length());
    if (missingCount <= 0 || fill.isEmpty()) {
      return text.substring(0, text.offsetByCodePoints(text.length(), Math.min(missingCount, 0)));
    }
    int fillLength = fill.codePointCount(0, fill.length());
    checkResultSize(
        text.length()
            + (long) (missingCount / fillLength) * fill.getBytes(StandardCharsets.UTF_8).length);
    String padding =
        fill.repeat(missingCount / fillLength)
            + fill.substring(0, fill.offsetByCodePoints(0, missingCount % fillLength));
    return padsLeft ? padding + text : text + padding;
  }

  private static Kernel createTranslationKernel(CallSite site) {
    LastValueCache<List<String>, Translation> translations =
        new LastValueCache<>(key -> new Translation(key.get(0), key.get(1)));
    boolean isConstant = site.areConstantFrom(1);
    Arguments row = new Arguments(site);
    return (arguments, rowCount, result) -> {
      Translation translation = null;
      for (int i = 0; i < rowCount; i++) {
        row.moveTo(arguments, i);
        if (translation == null || !isConstant) {
          translation = translations.getValue(List.of(row.getString(1), row.getString(2)));
        }
        ((BytesVector) result).appendString(translation.translateText(row.getString(0)));
      }
    };
  }

  /** A mapping of code points, in which a character without a counterpart is removed. */
  private static final class Translation {
    private final Map<Integer, String> replacements = new HashMap<>();
    private final BitSet replaced = new BitSet();

    Translation(String fromText, String toText) {
      int[] from = fromText.codePoints().toArray();
      int[] to = toText.codePoints().toArray();
      for (int i = 0; i < from.length; i++) {
        replacements.putIfAbsent(from[i], i < to.length ? Character.toString(to[i]) : "");
        replaced.set(from[i]);
      }
    }

    String translateText(String text) {
      StringBuilder output = new StringBuilder(text.length());
      int copiedEnd = 0;
      for (int i = 0; i < text.length(); ) {
        int codePoint = text.codePointAt(i);
        int next = i + Character.charCount(codePoint);
        if (replaced.get(codePoint)) {
          output.append(text, copiedEnd, i).append(replacements.get(codePoint));
          copiedEnd = next;
        }
        i = next;
      }
      return copiedEnd == 0 ? text : output.append(text, copiedEnd, text.length()).toString();
    }
  }

  private static String overlayText(Arguments row) {
    if (row.getLong(2) <= 0) {
      throw new QueryException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    int[] characters = row.getString(0).codePoints().toArray();
    long start = Math.min(row.getLong(2) - 1, Integer.MAX_VALUE);
    long length =
        Math.min(row.getLong(3, row.getString(1).codePoints().count()), Integer.MAX_VALUE);
    int end = Math.clamp(start + length, 0, characters.length);
    return new String(characters, 0, (int) Math.min(start, characters.length))
        + row.getString(1)
        + new String(characters, end, characters.length - end);
  }

  private static String convertCodePoint(long codePoint) {
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType((int) codePoint) == Character.SURROGATE) {
      throw new QueryException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character %d is not valid in text".formatted(codePoint));
    }
    return Character.toString((int) codePoint);
  }

  private static String quoteIdentifier(String name) {
    return name.matches("[a-z_][a-z0-9_]*") && !RESERVED_WORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Quotes the argument's cast to text, which for a boolean is not its output form. */
  private static String quoteArgument(Arguments row) {
    return quoteLiteral(
        row.getVector(0).getType().equals(DataType.BOOLEAN)
            ? String.valueOf(row.getBoolean(0))
            : row.formatValue(0));
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static @Nullable String formatArguments(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    StringBuilder output = new StringBuilder();
    Matcher specifier = FORMAT_SPECIFIER.matcher(row.getString(0));
    for (int index = 0; specifier.find(); ) {
      specifier.appendReplacement(output, "");
      if (specifier.group().equals("%%")) {
        output.append('%');
        continue;
      }
      index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
      if (index < 1 || index >= row.getCount()) {
        throw createInvalidArgument("too few arguments for format()");
      }
      String text =
          formatArgument(specifier.group(4), row.isNull(index) ? null : row.formatValue(index));
      long width =
          Math.max(
              text.codePoints().count(),
              specifier.group(3) == null ? 0 : Long.parseLong(specifier.group(3)));
      output.append(padText(text, width, " ", specifier.group(2) == null));
      TextBuffer.checkValueSize(output.length());
    }
    return specifier.appendTail(output).toString();
  }

  private static String formatArgument(String conversion, @Nullable String value) {
    return switch (conversion) {
      case "s" -> value == null ? "" : value;
      case "L" -> value == null ? "NULL" : quoteLiteral(value);
      case "I" -> {
        if (value == null) {
          throw new QueryException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield quoteIdentifier(value);
      }
      case "*" -> throw QueryException.createUnsupported("a width argument in format()");
      default ->
          throw createInvalidArgument(
              "unrecognized format() type specifier \"%s\"".formatted(conversion));
    };
  }

  private static byte[] computeDigest(String algorithm, byte[] input) {
    try {
      return MessageDigest.getInstance(algorithm).digest(input);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String encodeBytes(byte[] bytes, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % 57 == 0 ? "\n" : "");
      case "escape" -> {
        TextBuffer output = new TextBuffer();
        for (byte value : bytes) {
          output.appendString(
              value <= 0
                  ? "\\%03o".formatted(value)
                  : value == '\\' ? "\\\\" : Character.toString(value));
        }
        yield output.toString();
      }
      default -> throw createInvalidArgument("unrecognized encoding: \"%s\"".formatted(format));
    };
  }

  private static Object decodeBytes(String text, String format) {
    try {
      return switch (format.toLowerCase(Locale.ROOT)) {
        case "hex" -> ValueText.parse(DataType.BYTEA, "\\x" + text, ZoneOffset.UTC);
        case "base64" -> Base64.getDecoder().decode(text.replaceAll("\\s", ""));
        case "escape" -> ValueText.parse(DataType.BYTEA, text, ZoneOffset.UTC);
        default -> throw createInvalidArgument("unrecognized encoding: \"%s\"".formatted(format));
      };
    } catch (IllegalArgumentException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid base64: " + e.getMessage(), e);
    }
  }

  private static byte[] readUtf8(Arguments row) {
    if (!row.getString(1).matches("(?i)utf-?8")) {
      throw QueryException.createUnsupported("encoding \"%s\"".formatted(row.getString(1)));
    }
    Utf8.checkEncoding(row.getData(0), row.getStart(0), row.getEnd(0));
    return row.getBytes(0);
  }
}
