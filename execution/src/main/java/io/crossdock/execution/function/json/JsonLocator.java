package io.crossdock.execution.function.json;

import com.google.common.collect.ObjectArrays;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values at several paths of a document, and validates it, in one pass without
 * allocation. It declines an invalid document, and those few valid ones for which JSON and JSONB
 * could differ. Not thread-safe.
 */
public final class JsonLocator {
  private static final int DECLINED = -1;
  private static final int MAX_NUMBER_LENGTH = 100;
  private static final int MAX_EXPONENT_DIGITS = 2;
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.UTF_8);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.UTF_8);
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

  /** Selects the member {@code key} of an object, or the element {@code index} (-1 for none). */
  public record Step(@Nullable String key, int index) {}

  /** A path in the trie of all paths. */
  private static final class PathNode {
    final Step step;
    final byte @Nullable [] key;
    final int id;
    PathNode[] children = new PathNode[0];

    PathNode(Step step, int id) {
      this.step = step;
      this.id = id;
      key = step.key() == null ? null : step.key().getBytes(StandardCharsets.UTF_8);
    }
  }

  private final PathNode root = new PathNode(new Step(null, -1), -1);
  private final PathNode skippedValue = new PathNode(new Step(null, -1), -1);
  private int pathCount;
  private byte[] data = new byte[0];
  private int end;
  private int[] bounds = new int[0];
  private int boundsOffset;
  private boolean hasEscape;

  /** Returns the id of a path of at least one step, or -1 if it overlaps another step's values. */
  public int addPath(List<Step> steps) {
    PathNode node = root;
    for (Step step : steps) {
      PathNode match = null;
      for (PathNode child : node.children) {
        if ((step.key() != null && step.key().equals(child.step.key()))
            || (step.index() >= 0 && step.index() == child.step.index())) {
          match = child;
        }
      }
      if (match == null) {
        match = new PathNode(step, pathCount++);
        node.children = ObjectArrays.concat(node.children, match);
      } else if (!match.step.equals(step)) {
        return -1;
      }
      node = match;
    }
    return node.id;
  }

  /** Returns the number of path ids, those of prefixes included. */
  public int getPathCount() {
    return pathCount;
  }

  /**
   * Writes the start and the end of the value of path {@code i} to {@code output}, from {@code
   * outputOffset + 2 * i}. The start of a missing value is -1. Returns false if it declines.
   */
  public boolean locateValues(
      byte[] document, int start, int length, int[] output, int outputOffset) {
    data = document;
    end = start + length;
    bounds = output;
    boundsOffset = outputOffset;
    for (int id = 0; id < pathCount; id++) {
      output[outputOffset + 2 * id] = -1;
    }
    int position = skipValue(skipSpace(start), root, 0);
    return position != DECLINED && skipSpace(position) == end;
  }

  private int peekByte(int position) {
    return position < end ? data[position] : 0;
  }

  private int skipSpace(int start) {
    int position = start;
    for (int value = peekByte(position);
        value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t'); ) {
      value = peekByte(++position);
    }
    return position;
  }

  /** Like the other skip methods, returns the position after the value or {@link #DECLINED}. */
  private int skipValue(int position, PathNode node, int depth) {
    int first = peekByte(position);
    if (first == '{' || first == '[') {
      return depth == JsonScanner.MAX_DEPTH ? DECLINED : skipContainer(position, node, depth + 1);
    }
    for (PathNode child : node.children) {
      // A JSONB scalar is its own first element.
      if (child.step.index() == 0) {
        return DECLINED;
      }
    }
    if (first == '"') {
      return skipString(position + 1);
    }
    return first <= '9'
        ? skipNumber(position)
        : skipKeyword(position, first == 't' ? TRUE : first == 'f' ? FALSE : NULL);
  }

  private int skipContainer(int start, PathNode node, int depth) {
    boolean isObject = data[start] == '{';
    int closingBracket = isObject ? '}' : ']';
    int position = skipSpace(start + 1);
    if (peekByte(position) == closingBracket) {
      return position + 1;
    }
    for (int index = 0; ; index++) {
      PathNode child;
      if (isObject) {
        hasEscape = false;
        int keyEnd = peekByte(position) == '"' ? skipString(position + 1) : DECLINED;
        if (keyEnd == DECLINED || (hasEscape && node.children.length > 0)) {
          return DECLINED;
        }
        child = findMember(node, position + 1, keyEnd - position - 2);
        position = skipSpace(keyEnd);
        if (peekByte(position) != ':') {
          return DECLINED;
        }
        position = skipSpace(position + 1);
      } else {
        child = findElement(node, index);
      }
      int valueEnd = skipValue(position, child, depth);
      if (valueEnd == DECLINED || (child.id >= 0 && !recordValue(child, position, valueEnd))) {
        return DECLINED;
      }
      position = skipSpace(valueEnd);
      if (peekByte(position) != ',') {
        return peekByte(position) == closingBracket ? position + 1 : DECLINED;
      }
      position = skipSpace(position + 1);
    }
  }

  /** Returns false for a repeated key. */
  private boolean recordValue(PathNode node, int valueStart, int valueEnd) {
    int offset = boundsOffset + 2 * node.id;
    boolean isFirst = bounds[offset] < 0;
    bounds[offset] = valueStart;
    bounds[offset + 1] = valueEnd;
    return isFirst;
  }

  private PathNode findMember(PathNode node, int keyStart, int keyLength) {
    for (PathNode child : node.children) {
      if (child.key != null && child.key.length == keyLength && hasBytes(keyStart, child.key)) {
        return child;
      }
    }
    return skippedValue;
  }

  private PathNode findElement(PathNode node, int index) {
    for (PathNode child : node.children) {
      if (child.step.index() == index) {
        return child;
      }
    }
    return skippedValue;
  }

  private boolean hasBytes(int position, byte[] expected) {
    return Arrays.equals(data, position, position + expected.length, expected, 0, expected.length);
  }

  private int skipKeyword(int position, byte[] keyword) {
    return end - position >= keyword.length && hasBytes(position, keyword)
        ? position + keyword.length
        : DECLINED;
  }

  /** {@code start} follows the opening quote. */
  private int skipString(int start) {
    int position = start;
    while (position >= 0 && position < end) {
      if (position <= data.length - Long.BYTES) {
        long word = Utf8.readWord(data, position);
        // The lowest marked byte is a quote, a backslash, a control character or not ASCII.
        long marks =
            (word
                    | (word - ' ' * Utf8.LOW_BITS)
                    | ((word ^ ('"' * Utf8.LOW_BITS)) - Utf8.LOW_BITS)
                    | ((word ^ ('\\' * Utf8.LOW_BITS)) - Utf8.LOW_BITS))
                & Utf8.HIGH_BITS;
        position += Long.numberOfTrailingZeros(marks) >> 3;
        if (marks == 0) {
          continue;
        }
      }
      if (peekByte(position) == '"') {
        return position + 1;
      }
      position = skipCharacter(position);
    }
    return DECLINED;
  }

  private int skipCharacter(int position) {
    int value = peekByte(position);
    if (value != '\\') {
      return value < 0
          ? Utf8.skipSequence(data, position, end)
          : value < ' ' ? DECLINED : position + 1;
    }
    hasEscape = true;
    if ("\"\\/bfnrt".indexOf(peekByte(position + 1)) >= 0) {
      return position + 2;
    }
    int unit = readEscapedUnit(position);
    if (unit < 0 || !Character.isSurrogate((char) unit)) {
      return unit < 0 ? DECLINED : position + 6;
    }
    return Character.isSurrogatePair((char) unit, (char) Math.max(0, readEscapedUnit(position + 6)))
        ? position + 12
        : DECLINED;
  }

  /** Returns the UTF-16 unit of a hexadecimal escape, or a negative number. */
  private int readEscapedUnit(int position) {
    int unit = peekByte(position) == '\\' && peekByte(position + 1) == 'u' ? 0 : -1;
    for (int i = 2; i < 6; i++) {
      unit = (unit << 4) | Character.digit(Math.max(0, peekByte(position + i)), 16);
    }
    return unit;
  }

  /** Declines a number that could be out of range for JSONB. */
  private int skipNumber(int start) {
    int position = peekByte(start) == '-' ? start + 1 : start;
    position = peekByte(position) == '0' ? position + 1 : skipDigits(position, MAX_NUMBER_LENGTH);
    if (position != DECLINED && peekByte(position) == '.') {
      position = skipDigits(position + 1, MAX_NUMBER_LENGTH);
    }
    if (position != DECLINED && (peekByte(position) | 0x20) == 'e') {
      boolean hasSign = peekByte(position + 1) == '+' || peekByte(position + 1) == '-';
      position = skipDigits(position + (hasSign ? 2 : 1), MAX_EXPONENT_DIGITS);
    }
    return position;
  }

  private int skipDigits(int start, int maxCount) {
    int position = start;
    while ((char) (peekByte(position) - '0') <= 9) {
      position++;
    }
    return position == start || position - start > maxCount ? DECLINED : position;
  }
}
