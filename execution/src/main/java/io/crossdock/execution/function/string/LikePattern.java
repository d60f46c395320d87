package io.crossdock.execution.function.string;

import static io.crossdock.execution.function.kernel.Kernels.resetBooleans;

import com.google.common.primitives.Bytes;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A compiled {@code LIKE} pattern: the segments between {@code %} wildcards, each matched at its
 * earliest position. That needs no backtracking.
 */
public final class LikePattern {
  /** Stands for {@code _} in a segment. The byte does not occur in UTF-8. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  private final byte[][] segments;
  private final boolean hasSingleWildcard;

  private LikePattern(String pattern, String escape) {
    int escapeCharacter = getEscapeCharacter(escape);
    List<byte[]> parts = new ArrayList<>();
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    boolean isEscaped = false;
    boolean foundSingleWildcard = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!isEscaped && character == escapeCharacter) {
        isEscaped = true;
      } else if (!isEscaped && character == '%') {
        parts.add(segment.toByteArray());
        segment.reset();
      } else if (!isEscaped && character == '_') {
        segment.write(ANY_CHARACTER);
        foundSingleWildcard = true;
      } else {
        segment.writeBytes(Character.toString(character).getBytes(StandardCharsets.UTF_8));
        isEscaped = false;
      }
    }
    if (isEscaped) {
      throw new QueryException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    parts.add(segment.toByteArray());
    segments = parts.toArray(byte[][]::new);
    hasSingleWildcard = foundSingleWildcard;
  }

  public static void defineFunctions(FunctionTable table) {
    String signature = "text, text, text? -> boolean";
    table
        .define("like, ~~", "`string LIKE pattern [ESCAPE character]`.")
        .add(signature, site -> createKernel(site, false));
    table
        .define(
            "ilike, ~~*", "`string ILIKE pattern [ESCAPE character]`: `LIKE` that ignores case.")
        .add(signature, site -> createKernel(site, true));
  }

  /** Returns true for a LIKE or ILIKE whose constant pattern cannot end in an incomplete escape. */
  public static boolean hasValidPattern(Expression.Call call) {
    if (call.arguments().size() != 2
        || !Set.of("like", "~~", "ilike", "~~*").contains(call.name())) {
      return false;
    }
    String pattern = CallSite.findConstantText(call.arguments().get(1));
    return pattern != null && !pattern.endsWith("\\");
  }

  /** Returns the code point of an {@code ESCAPE} clause, or -1 if it is empty. */
  public static int getEscapeCharacter(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new QueryException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string: it must be empty or one character");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  private static Kernel createKernel(CallSite site, boolean ignoresCase) {
    boolean isConstant = site.areConstantFrom(1);
    Arguments row = new Arguments(site);
    BytesVector lowerCase = new BytesVector(DataType.TEXT);
    return (arguments, rowCount, result) -> {
      BytesVector input = (BytesVector) arguments[0];
      if (ignoresCase) {
        lowerCase.clear();
        StringFunctions.convertCase(input, rowCount, false, lowerCase);
        input = lowerCase;
      }
      byte[] data = input.getData();
      int[] starts = input.getStarts();
      int[] lengths = input.getLengths();
      boolean[] output = resetBooleans(result, rowCount);
      LikePattern pattern = null;
      for (int i = 0; i < rowCount; i++) {
        if (pattern == null || !isConstant) {
          String text = Arguments.checkPattern(row.moveTo(arguments, i).getString(1));
          String escape = row.getString(2, "\\");
          pattern =
              ignoresCase
                  ? new LikePattern(
                      StringFunctions.convertCase(text, false),
                      StringFunctions.convertCase(escape, false))
                  : new LikePattern(text, escape);
        }
        output[i] = pattern.matches(data, starts[i], starts[i] + lengths[i]);
      }
    };
  }

  private boolean matches(byte[] data, int start, int end) {
    int position = matchSegment(segments[0], data, start, end);
    if (segments.length == 1) {
      return position == end;
    }
    for (int i = 1; i < segments.length - 1 && position >= 0; i++) {
      position = findSegment(segments[i], data, position, end);
    }
    if (position < 0) {
      return false;
    }
    byte[] last = segments[segments.length - 1];
    int suffixStart = end;
    for (int i = last.length - 1; i >= 0; i--) {
      do {
        suffixStart--;
      } while (last[i] == ANY_CHARACTER
          && suffixStart > position
          && Utf8.isContinuation(data[suffixStart]));
      if (suffixStart < position || (last[i] != ANY_CHARACTER && last[i] != data[suffixStart])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the end of the earliest match of {@code segment}, or -1. */
  private int findSegment(byte[] segment, byte[] data, int start, int end) {
    int literalLength = hasSingleWildcard ? Bytes.indexOf(segment, ANY_CHARACTER) : -1;
    if (literalLength < 0) {
      int position = ByteSearch.findBytes(data, start, end, segment, 0, segment.length);
      return position < 0 ? -1 : position + segment.length;
    }
    for (int position = start; position <= end - segment.length; position++) {
      position = ByteSearch.findBytes(data, position, end, segment, 0, literalLength);
      if (position < 0) {
        return -1;
      }
      int matchEnd =
          position < end && Utf8.isContinuation(data[position])
              ? -1
              : matchSegment(segment, data, position, end);
      if (matchEnd >= 0) {
        return matchEnd;
      } else if (segment.length >= ByteSearch.LONG_NEEDLE_BYTES) {
        CancellationCheck.throwIfCancelled();
      }
    }
    return -1;
  }

  /** Returns the end of the match of {@code segment} at {@code start}, or -1. */
  private static int matchSegment(byte[] segment, byte[] data, int start, int end) {
    int position = start;
    for (byte expected : segment) {
      if (position >= end || (expected != ANY_CHARACTER && expected != data[position])) {
        return -1;
      }
      position =
          expected == ANY_CHARACTER ? Utf8.skipCodePoints(data, position, end, 1) : position + 1;
    }
    return position;
  }
}
