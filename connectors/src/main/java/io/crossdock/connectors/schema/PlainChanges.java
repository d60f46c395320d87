package io.crossdock.connectors.schema;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.plan.EventFormat;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.TextBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in a Debezium JSON message without building its {@linkplain MessageJson message
 * value}. It accepts only <i>plain</i> rows, whose declared values {@link MessageJson} would
 * neither convert nor reject. Not thread-safe. See journal/change-sources.md.
 */
public final class PlainChanges {
  private static final int MAX_NUMBER_BYTES = 20;

  private final List<DataType.Field> columns;
  private final FieldNames names;
  private final LocalTimestamps localTimestamps;
  private final boolean convertsNumbers;
  private final JsonScanner scanner = new JsonScanner();
  private final TextBuffer text = new TextBuffer();

  /** An insertion or update, as the JSON of its rows. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Change(byte @Nullable [] oldRow, byte[] newRow) {}

  public PlainChanges(List<DataType.Field> columns, EventFormat format) {
    this.columns = columns;
    names = new FieldNames(columns);
    localTimestamps = new LocalTimestamps(columns, format);
    convertsNumbers =
        localTimestamps.hasLocalColumn()
            || columns.stream().anyMatch(column -> column.type().kind() == TypeKind.DATE);
  }

  /** Returns true if the JSON of a flattened row can have the placeholder of a TOAST value. */
  public static boolean mayHavePlaceholder(byte[] message) {
    return DebeziumValues.containsPlaceholderText(message);
  }

  /** Returns null unless {@code message} is a valid insertion or update without a wrapper. */
  public @Nullable Change findChange(byte[] message) {
    try {
      return scanner.reset(message, 0, message.length).peekToken() == '{' ? readChange() : null;
    } catch (QueryException _) {
      return null;
    }
  }

  /** Returns true if all of {@code message}, which has no wrapper, is a plain row. */
  public boolean isPlainRow(byte[] message) {
    try {
      scanner.reset(message, 0, message.length);
      return skipPlainRow() && scanner.peekToken() < 0;
    } catch (QueryException _) {
      return false;
    }
  }

  private @Nullable Change readChange() {
    byte[] oldRow = null;
    byte[] newRow = null;
    boolean isUpsert = false;
    for (boolean hasMember = scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      int token = readName();
      boolean isNewRow = hasText("after");
      if (isNewRow || hasText("before")) {
        int start = scanner.getPosition();
        if (token != '{') {
          scanner.skipValue();
        } else if (!skipPlainRow()) {
          return null;
        }
        byte[] row =
            token == '{'
                ? Arrays.copyOfRange(scanner.getData(), start, scanner.getPosition())
                : null;
        newRow = isNewRow ? row : newRow;
        oldRow = isNewRow ? oldRow : row;
      } else if (hasText("op")) {
        scanner.readString(text);
        isUpsert = hasText("u") || hasText("c") || hasText("r");
      } else if (hasText("schema")) {
        return null;
      } else {
        scanner.skipValue();
      }
    }
    return isUpsert && newRow != null && scanner.peekToken() < 0
        ? new Change(oldRow, newRow)
        : null;
  }

  private boolean skipPlainRow() {
    for (boolean hasMember = scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      if (!skipPlainMember()) {
        return false;
      }
    }
    return true;
  }

  private boolean skipPlainMember() {
    int token = readName();
    int start = scanner.getPosition();
    scanner.skipValue();
    boolean isKeyword = token == 'n' || token == 't' || token == 'f';
    if (isKeyword || (!convertsNumbers && isCanonicalNumber(start))) {
      return true;
    }
    int index = names.findField(text.toString());
    if (index < 0) {
      return true;
    }
    DataType type = columns.get(index).type();
    if (token != '"') {
      return type.kind() != TypeKind.DATE
          && !localTimestamps.isLocalColumn(index)
          && isCanonicalNumber(start);
    }
    scanner.setPosition(start);
    scanner.readString(text);
    return !(type.isNumber()
        || type.isJson()
        || type.kind() == TypeKind.BYTEA
        || DebeziumValues.isUnavailable(text.toString()));
  }

  /** Returns true if the skipped value is a number that is formatted again as the same text. */
  private boolean isCanonicalNumber(int start) {
    byte[] data = scanner.getData();
    boolean isNegative = data[start] == '-';
    boolean isZero = true;
    for (int i = isNegative ? start + 1 : start; i < scanner.getPosition(); i++) {
      if (data[i] != '.' && (data[i] < '0' || data[i] > '9')) {
        return false;
      }
      isZero &= data[i] <= '0';
    }
    return !(isNegative && isZero) && scanner.getPosition() - start <= MAX_NUMBER_BYTES;
  }

  /** Reads a member's name into {@link #text}, and returns the first byte of its value. */
  private int readName() {
    scanner.readString(text);
    scanner.expectToken(':');
    return scanner.peekToken();
  }

  private boolean hasText(String ascii) {
    boolean isEqual = text.getSize() == ascii.length();
    for (int i = 0; isEqual && i < ascii.length(); i++) {
      isEqual = text.getData()[i] == ascii.charAt(i);
    }
    return isEqual;
  }
}
