package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.TextBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a line of UTF-8 bytes if it is one JSON object that {@link JsonRecords} would accept,
 * with values that it would not respell.
 */
final class PlainObjectScanner {
  static final int NO_MATCH = -1;

  private static final int MAX_PLAIN_NUMBER_LENGTH = 15;
  private static final int PREDICTED_KEY_COUNT = 256;
  private static final byte[] ESCAPED_NUL = {'\\', 'u', '0', '0', '0', '0'};

  private record Key(byte[] name, int columnIndex) {}

  private final List<TableColumn> columns;
  private final boolean hasInferredColumns;
  private final List<String> emptyColumnNames;
  private final List<String> columnNames;
  private final JsonScanner scanner = new JsonScanner();
  private final TextBuffer text = new TextBuffer();

  /** By member position, the key that the last object had there. */
  private final Key[] keys = new Key[PREDICTED_KEY_COUNT];

  private final BitSet presentColumns = new BitSet();
  private @Nullable String firstUnknownKey;

  PlainObjectScanner(
      List<TableColumn> columns, boolean hasInferredColumns, List<String> emptyColumnNames) {
    this.columns = columns;
    this.hasInferredColumns = hasInferredColumns;
    this.emptyColumnNames = emptyColumnNames;
    columnNames = columns.stream().map(column -> column.name().toLowerCase(Locale.ROOT)).toList();
    Arrays.fill(keys, new Key(new byte[0], columnNames.indexOf("")));
  }

  /**
   * Returns the position after the line at {@code start}, or {@link #NO_MATCH}. An accepted object
   * has the key of a column. NUL follows the text in {@code data}.
   */
  int scanLine(byte[] data, int start) {
    int end = findLineEnd(data, start);
    int next = data[end] == '\r' ? end + 1 : end;
    if (data[next] != '\n' || data[start] != '{') {
      return NO_MATCH;
    }
    presentColumns.clear();
    scanner.reset(data, start, end - start);
    try {
      int member = 0;
      for (boolean hasMember = scanner.enterContainer('{');
          hasMember;
          hasMember = scanner.advanceMember('}')) {
        if (!scanMember(data, Math.min(member++, keys.length - 1))) {
          return NO_MATCH;
        }
      }
      scanner.expectEnd();
    } catch (QueryException _) {
      return NO_MATCH;
    }
    return presentColumns.isEmpty() ? NO_MATCH : next + 1;
  }

  /** Returns the indexes of the columns that the last accepted object has. */
  BitSet getPresentColumns() {
    return presentColumns;
  }

  /** Returns the first scanned key that names no column. */
  @Nullable String findUnknownKey() {
    return firstUnknownKey;
  }

  /** Returns the first control character or escaped NUL. */
  private static int findLineEnd(byte[] data, int start) {
    int position = start;
    while ((data[position] & 0xFF) >= ' '
        && !(data[position] == '\\'
            && Arrays.equals(
                data,
                position,
                Math.min(data.length, position + ESCAPED_NUL.length),
                ESCAPED_NUL,
                0,
                ESCAPED_NUL.length))) {
      position++;
    }
    return position;
  }

  private boolean scanMember(byte[] data, int member) {
    scanner.readString(text);
    Key key = keys[member];
    if (!Arrays.equals(key.name(), 0, key.name().length, text.getData(), 0, text.getSize())) {
      key =
          new Key(
              Arrays.copyOf(text.getData(), text.getSize()),
              columnNames.indexOf(text.toString().toLowerCase(Locale.ROOT)));
      keys[member] = key;
    }
    scanner.expectToken(':');
    int first = scanner.peekToken();
    int start = scanner.getPosition();
    scanner.skipValue();
    int end = scanner.getPosition();
    if (key.columnIndex() < 0) {
      firstUnknownKey = firstUnknownKey == null ? text.toString() : firstUnknownKey;
      return !hasInferredColumns;
    } else if (presentColumns.get(key.columnIndex())) {
      return false;
    }
    presentColumns.set(key.columnIndex());
    DataType type = columns.get(key.columnIndex()).type();
    boolean keepsSpelling =
        type.kind() == TypeKind.JSON
            || ((first == '{' || first == '[') && type.kind() != TypeKind.JSONB);
    return (!keepsSpelling || isCompact(data, start, end))
        && (!hasInferredColumns
            || first == 'n'
            || hasInferredType(data, start, end, key.columnIndex()));
  }

  private static boolean isCompact(byte[] data, int start, int end) {
    boolean isInString = false;
    for (int i = start; i < end; i++) {
      isInString ^= data[i] == '"';
      boolean isSupplementary = (data[i] & 0xF8) == 0xF0;
      if (data[i] == '\\' || isSupplementary || (data[i] == ' ' && !isInString)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasInferredType(byte[] data, int start, int end, int columnIndex) {
    DataType type = columns.get(columnIndex).type();
    byte first = data[start];
    return switch (type.kind()) {
      case BOOLEAN -> first == 't' || first == 'f';
      case BIGINT, DOUBLE, NUMERIC ->
          (first == '-' || (first >= '0' && first <= '9'))
              && (end - start <= MAX_PLAIN_NUMBER_LENGTH
                  || ColumnInference.isNumberOfType(
                      new String(data, start, end - start, UTF_8), type));
      case TEXT -> !emptyColumnNames.contains(columnNames.get(columnIndex));
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          first == '"'
              && PlainValueParser.isIsoValue(data, start + 1, end - start - 2, type.kind());
      default -> true;
    };
  }
}
