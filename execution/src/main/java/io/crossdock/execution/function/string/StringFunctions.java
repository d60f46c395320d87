package io.crossdock.execution.function.string;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The common string functions, which work on UTF-8 bytes and allocate nothing per row. */
public final class StringFunctions {
  /** Selects a part of the first argument. */
  @FunctionalInterface
  private interface Slicer {
    /** Returns the result of {@link #packRange}. */
    long findRange(Arguments row);
  }

  private static final byte[] SPACE = {' '};

  private StringFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    KernelFactory concatenation = writeRows((row, output) -> appendAll(row, 0, null, true, output));
    table
        .define("||", "Concatenation. One operand may have any type but an array.")
        .add("text, text -> text", concatenation)
        .add("bytea, bytea -> bytea", concatenation)
        .add("text, anynonarray -> text", concatenation)
        .add("anynonarray, text -> text", concatenation);
    table
        .define("concat", "Concatenates the text of the arguments that are not NULL.")
        .add(
            "any... -> text",
            writeRows((row, output) -> appendAll(row, 0, null, false, output)),
            ACCEPTS_NULL);
    table
        .define("concat_ws", "Like `concat`, with the first argument as a separator.")
        .addRowFunction(
            "text, any... -> text", StringFunctions::concatenateWithSeparator, ACCEPTS_NULL);
    table
        .define(
            "length, char_length, character_length",
            "Number of characters, or of bytes in a `bytea`.")
        .add("text -> integer", mapToInteger(StringFunctions::countCharacters), DENSE, INFALLIBLE)
        .add("bytea -> integer", mapToInteger(row -> row.getLength(0)), DENSE, INFALLIBLE);
    for (String type : List.of("text", "bytea")) {
      table
          .define("octet_length", "Number of bytes.")
          .add(type + " -> integer", mapToInteger(row -> row.getLength(0)), INFALLIBLE);
      table
          .define("bit_length", "Number of bits.")
          .add(type + " -> integer", mapToInteger(row -> 8L * row.getLength(0)));
      table
          .define(
              "substring, substr",
              "The part from a position, counted from 1, of an optional length.")
          .add(type + ", bigint, bigint? -> " + type, sliceRows(StringFunctions::findSubstring));
      table
          .define(
              "strpos",
              "Position of the second argument in the first, or 0; also `position(a IN b)`.")
          .add(
              type + ", " + type + " -> integer",
              mapToInteger(StringFunctions::findPosition),
              INFALLIBLE);
    }
    table
        .define("upper", "Converts to upper case.")
        .add("text -> text", createCaseFactory(true), INFALLIBLE);
    table
        .define("lower", "Converts to lower case.")
        .add("text -> text", createCaseFactory(false), INFALLIBLE);
    table
        .define("left", "The first n characters, or all but the last -n.")
        .add(
            "text, bigint -> text",
            sliceRows(row -> {
              long count = row.getLong(1);
              return packRange(
                  row.getStart(0),
                  skipCharacters(
                      row, row.getStart(0), count < 0 ? countCharacters(row) + count : count));
            }),
            INFALLIBLE);
    table
        .define(
            "check_length",
            "The text; 22001 if it has more than n characters before its trailing spaces.")
        .add("text, bigint -> text", sliceRows(StringFunctions::checkLength));
    table
        .define("right", "The last n characters, or all but the first -n.")
        .add(
            "text, bigint -> text",
            sliceRows(row -> {
              long count = Math.max(row.getLong(1), -Long.MAX_VALUE);
              return packRange(
                  count < 0
                      ? skipCharacters(row, row.getStart(0), -count)
                      : Utf8.findLastCodePoints(
                          row.getData(0), row.getStart(0), row.getEnd(0), count),
                  row.getEnd(0));
            }),
            INFALLIBLE);
    String trimming = "text, text? -> text";
    table
        .define(
            "btrim",
            "Removes the given characters, by default spaces, from both ends; also `trim`.")
        .add(trimming, sliceRows(row -> findTrimmed(row, true, true)), INFALLIBLE);
    table
        .define("ltrim", "Like `btrim`, at the start only.")
        .add(trimming, sliceRows(row -> findTrimmed(row, true, false)), INFALLIBLE);
    table
        .define("rtrim", "Like `btrim`, at the end only.")
        .add(trimming, sliceRows(row -> findTrimmed(row, false, true)), INFALLIBLE);
    table
        .define("starts_with, ^@", "True if the first argument starts with the second.")
        .addRowFunction("text, text -> boolean", StringFunctions::testPrefix, INFALLIBLE);
    table
        .define("replace", "Replaces each occurrence of the second argument with the third.")
        .add("text, text, text -> text", writeRows(StringFunctions::appendReplaced));
    table
        .define("split_part", "The nth field between delimiters; a negative n counts from the end.")
        .add("text, text, bigint -> text", sliceRows(StringFunctions::findField));
  }

  /** Maps each character by itself, as PostgreSQL does in a libc UTF-8 locale. */
  static String convertCase(String text, boolean toUpper) {
    StringBuilder output = new StringBuilder();
    text.codePoints()
        .forEach(c ->
            output.appendCodePoint(toUpper ? Character.toUpperCase(c) : Character.toLowerCase(c)));
    return output.toString();
  }

  static void convertCase(BytesVector input, int rowCount, boolean toUpper, BytesVector output) {
    for (int i = 0; i < rowCount; i++) {
      int start = input.getStarts()[i];
      int length = input.getLengths()[i];
      int target = output.allocateData(length);
      if (CaseConverter.tryConvert(
          input.getData(), start, length, toUpper, output.getData(), target)) {
        output.appendView(target, length);
      } else {
        output.releaseData(length);
        output.appendString(convertCase(input.getString(i), toUpper));
      }
    }
  }

  /** Returns a kernel whose rows are the bytes that {@code writer} appends. */
  static KernelFactory writeRows(BiConsumer<Arguments, TextBuffer> writer) {
    return site -> {
      Arguments row = new Arguments(site);
      TextBuffer buffer = new TextBuffer();
      return (arguments, rowCount, result) -> {
        for (int i = 0; i < rowCount; i++) {

          buffer.clear();
          writer.accept(row.moveTo(arguments, i), buffer);
          ((BytesVector) result).appendBytes(buffer.getData(), 0, buffer.getSize());
        }
      };
    };
  }

  private static KernelFactory createCaseFactory(boolean toUpper) {
    return _ ->
        (arguments, rowCount, result) ->
            convertCase((BytesVector) arguments[0], rowCount, toUpper, (BytesVector) result);
  }

  /** Returns a kernel whose rows are views of its first argument. */
  private static KernelFactory sliceRows(Slicer slicer) {
    return site -> {
      Arguments row = new Arguments(site);
      return (arguments, rowCount, result) -> {
        BytesVector views = (BytesVector) result;
        views.borrowData(((BytesVector) arguments[0]).getData());
        for (int i = 0; i < rowCount; i++) {
          long range = slicer.findRange(row.moveTo(arguments, i));
          views.appendView((int) (range >> 32), (int) range);
        }
      };
    };
  }

  private static long packRange(int start, int end) {
    return ((long) start << 32) | (end - start);
  }

  private static boolean isBinary(Arguments row) {
    return row.getVector(0).getType().kind() == TypeKind.BYTEA;
  }

  private static long checkLength(Arguments row) {
    for (int i = skipCharacters(row, row.getStart(0), row.getLong(1)); i < row.getEnd(0); i++) {
      if (row.getData(0)[i] != ' ') {
        throw createLengthError(row.getLong(1));
      }
    }
    return packRange(row.getStart(0), row.getEnd(0));
  }

  static QueryException createLengthError(long maxLength) {
    return new QueryException(
        SqlState.STRING_DATA_RIGHT_TRUNCATION,
        "value too long for a character type of length " + maxLength);
  }

  private static int countCharacters(Arguments row) {
    return Utf8.countCodePoints(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static int skipCharacters(Arguments row, int position, long count) {
    return isBinary(row)
        ? position + Math.clamp(count, 0, row.getEnd(0) - position)
        : Utf8.skipCodePoints(row.getData(0), position, row.getEnd(0), count);
  }

  private static long findSubstring(Arguments row) {
    long first = Math.max(row.getLong(1), -Long.MAX_VALUE) - 1;
    int start = skipCharacters(row, row.getStart(0), first);
    if (row.getCount() == 2) {
      return packRange(start, row.getEnd(0));
    }
    if (row.getLong(2) < 0) {
      throw new QueryException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return packRange(start, skipCharacters(row, start, row.getLong(2) + Math.min(first, 0)));
  }

  /** Returns the first position of the second argument in the first from {@code start}, or -1. */
  private static int findNeedle(Arguments row, int start) {
    return ByteSearch.findBytes(
        row.getData(0), start, row.getEnd(0), row.getData(1), row.getStart(1), row.getLength(1));
  }

  private static long findPosition(Arguments row) {
    int position = findNeedle(row, row.getStart(0));
    if (position < 0) {
      return 0;
    }
    return 1L
        + (isBinary(row)
            ? position - row.getStart(0)
            : Utf8.countCodePoints(row.getData(0), row.getStart(0), position));
  }

  private static boolean testPrefix(Arguments row) {
    int prefixEnd = row.getStart(0) + Math.min(row.getLength(0), row.getLength(1));
    return Arrays.equals(
        row.getData(0), row.getStart(0), prefixEnd, row.getData(1), row.getStart(1), row.getEnd(1));
  }

  private static long findTrimmed(Arguments row, boolean trimsStart, boolean trimsEnd) {
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    int end = row.getEnd(0);
    while (trimsStart && start < end) {
      int next = Utf8.skipCodePoints(data, start, end, 1);
      if (!isTrimmedCharacter(row, start, next)) {
        break;
      }
      start = next;
    }
    while (trimsEnd && start < end) {
      int previous = end - 1;
      while (previous > start && Utf8.isContinuation(data[previous])) {
        previous--;
      }
      if (!isTrimmedCharacter(row, previous, end)) {
        break;
      }
      end = previous;
    }
    return packRange(start, end);
  }

  private static boolean isTrimmedCharacter(Arguments row, int start, int end) {
    if (row.getCount() > 1 && row.getLength(1) >= ByteSearch.LONG_NEEDLE_BYTES) {
      CancellationCheck.throwIfCancelled();
    }
    return (row.getCount() == 1
            ? ByteSearch.findBytes(SPACE, 0, 1, row.getData(0), start, end - start)
            : ByteSearch.findBytes(
                row.getData(1), row.getStart(1), row.getEnd(1), row.getData(0), start, end - start))
        >= 0;
  }

  private static long findField(Arguments row) {
    long field = row.getLong(2);
    if (field == 0) {
      throw createInvalidArgument("field position must not be zero");
    }
    int delimiterLength = row.getLength(1);
    if (field < 0) {
      field += 2;
      for (int position = delimiterLength == 0 ? -1 : findNeedle(row, row.getStart(0));
          position >= 0;
          position = findNeedle(row, position + delimiterLength)) {
        field++;
      }
    }
    int start = row.getStart(0);
    for (long current = 1; current <= field; current++) {
      int delimiter = delimiterLength == 0 ? -1 : findNeedle(row, start);
      if (current == field) {
        return packRange(start, delimiter < 0 ? row.getEnd(0) : delimiter);
      }
      if (delimiter < 0) {
        break;
      }
      start = delimiter + delimiterLength;
    }
    return packRange(start, start);
  }

  private static void appendReplaced(Arguments row, TextBuffer output) {
    int start = row.getStart(0);
    for (int match = row.getLength(1) == 0 ? -1 : findNeedle(row, start);
        match >= 0;
        match = findNeedle(row, start)) {
      output.appendBytes(row.getData(0), start, match - start);
      output.appendBytes(row.getData(2), row.getStart(2), row.getLength(2));
      start = match + row.getLength(1);
    }
    output.appendBytes(row.getData(0), start, row.getEnd(0) - start);
  }

  private static @Nullable String concatenateWithSeparator(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    TextBuffer output = new TextBuffer();
    appendAll(row, 1, row.getString(0), false, output);
    return output.toString();
  }

  /** With {@code usesCasts}, a value is converted as by a cast, not as by its output function. */
  private static void appendAll(
      Arguments row,
      int firstIndex,
      @Nullable String separator,
      boolean usesCasts,
      TextBuffer output) {
    boolean isFirst = true;
    for (int i = firstIndex; i < row.getCount(); i++) {
      if (row.isNull(i)) {
        continue;
      }
      if (separator != null && !isFirst) {
        output.appendString(separator);
      }
      isFirst = false;
      if (row.getSite().resultType().kind() == TypeKind.BYTEA) {
        output.appendBytes(row.getData(i), row.getStart(i), row.getLength(i));
      } else if (usesCasts && row.getVector(i) instanceof BooleanVector) {
        output.appendString(Boolean.toString(row.getBoolean(i)));
      } else {
        ValueText.appendText(row.getVector(i), row.getRow(), row.getZone(), output);
      }
    }
  }
}
