package io.crossdock.formats;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Decides {@code header auto}. The first row is a header if it has a name where the column's type
 * excludes text, and one of the names of any declared columns. The wording and letter case of text
 * never indicate a header.
 */
final class HeaderDetector {
  private static final Pattern NAME_START = Pattern.compile("[\\p{L}_]");

  /** Stands for NULL in a column of any type, so it is no evidence of a header. */
  private static final Pattern NULL_MARKER =
      Pattern.compile("(?i)n[/.]?a\\.?|null|none|nil|unknown|missing");

  private HeaderDetector() {}

  /**
   * Returns false if the header of {@code layout} can be a row of data.
   *
   * @param columns the declared columns; if empty, the sample's values supply the types
   */
  static boolean hasHeader(FileLayout layout, List<TableColumn> columns) {
    TextRecord header = layout.header();
    if (header == null) {
      return false;
    } else if (!columns.isEmpty() && header.getNames().equals(TextRecord.listNames(columns))) {
      return true;
    } else if (!columns.isEmpty() && !header.sharesName(TextRecord.listNames(columns))) {
      return false;
    }
    boolean hasTypeMismatch = false;
    for (int index = 0; index < layout.columnCount(); index++) {
      String field = Objects.requireNonNullElse(header.findField(index), "").strip();
      if (!AmbiguousColumns.isPlainText(field)) {
        return false;
      } else if (canBeName(field)) {
        hasTypeMismatch |=
            columns.isEmpty()
                ? hasOnlyTypedValues(layout.listSampleValues(index))
                : !PostgresReading.isValidValue(field, columns.get(index).type());
      }
    }
    return hasTypeMismatch;
  }

  static QueryException createError(TextInput input, TextRecord header) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        header.line(),
        "the row can be the header or data; set the option header to true or false");
  }

  /** Returns whether {@code values} has numbers, dates or Booleans, and no text. */
  static boolean hasOnlyTypedValues(List<String> values) {
    return !values.isEmpty() && values.stream().noneMatch(AmbiguousColumns::isPlainText);
  }

  static boolean canBeName(String field) {
    return NAME_START.matcher(field).lookingAt()
        && !NULL_MARKER.matcher(field).matches()
        && !AmbiguousColumns.isFormattedNumber(field);
  }
}
