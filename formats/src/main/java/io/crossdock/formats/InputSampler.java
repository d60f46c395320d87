package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.DateOrder;
import io.crossdock.plan.TextFormat.Header;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the column types, the decimal separator and the date order once for all files of a scan,
 * which separate tasks read. For each, the first file that shows it decides.
 */
public final class InputSampler {
  private static final int MAX_COLUMN_COUNT = 1664;
  private static final int MAX_FILE_COUNT = 32;

  private final TextFormat format;
  private final List<TableColumn> declaredColumns;
  private final Map<String, DataType> inferredTypes = new LinkedHashMap<>();
  private @Nullable String decimalSeparator;
  private @Nullable DateOrder dateOrder;
  private boolean hasDatesWithoutOrder;
  private int fileCount;
  private long charCount;

  /** Not null while the header can be data in every sampled file. */
  private @Nullable QueryException headerFailure;

  /** Null until a file shows whether the inferred columns have a header. */
  private @Nullable Boolean hasHeader;

  /** {@code declaredColumns} is empty if the columns are to be inferred. */
  public InputSampler(TextFormat format, List<TableColumn> declaredColumns) {
    this.format = format;
    this.declaredColumns = declaredColumns;
    decimalSeparator = format.kind() == TextFormat.Kind.JSON ? "." : format.decimalSeparator();
    dateOrder = format.dateOrder();
  }

  /** Returns whether a decision is open and the limits of the sample permit another file. */
  public boolean needsFile() {
    List<TableColumn> columns = getColumns();
    return fileCount < MAX_FILE_COUNT
        && charCount < TextInput.SAMPLE_CHARS
        && (columns.isEmpty()
            || !listEmptyColumnNames().isEmpty()
            || columns.stream().anyMatch(column -> isFormatUndecided(column.type())));
  }

  private boolean isFormatUndecided(DataType type) {
    return type.containsType(DateFormat::isDateType)
        ? dateOrder == null && !hasDatesWithoutOrder
        : decimalSeparator == null && type.isNumber() && !type.isInteger();
  }

  public void addFile(TextInput input) throws IOException {
    fileCount++;
    charCount += input.getSample().length();
    List<String> dates;
    if (format.kind() == TextFormat.Kind.JSON) {
      if (declaredColumns.isEmpty()) {
        addTypes(input, ColumnInference.inferJsonTypes(input, this::isTypeUndecided));
      }
      dates = new JsonRecords(input, getColumns()).listSampleDates();
    } else {
      FileLayout layout = FileLayout.detectLayout(input, getFormat(), getColumns());
      if (declaredColumns.isEmpty()) {
        examineHeader(input, layout);
        addTypes(input, ColumnInference.inferDelimitedTypes(input, layout, this::isTypeUndecided));
      }
      if (decimalSeparator == null) {
        decimalSeparator = ValueFormat.findSeparator(layout, getColumns());
      }
      dates = layout.listSampleDates(getColumns());
    }
    if (dateOrder == null) {
      dateOrder = DateFormat.findOrder(dates, format.isCopy());
      hasDatesWithoutOrder |=
          !dates.isEmpty()
              && dates.stream().noneMatch(date -> DateFormat.matchDate(date).isPresent());
    }
  }

  /** All files must have the same header, so the types of any one of them can confirm it. */
  private void examineHeader(TextInput input, FileLayout layout) {
    TextRecord header = layout.header();
    if (format.header() != Header.AUTO || hasHeader != null) {
      return;
    } else if (header == null || HeaderDetector.hasHeader(layout, List.of())) {
      hasHeader = header != null;
      headerFailure = null;
    } else if (header.countValues() > 0) {
      headerFailure = HeaderDetector.createError(input, header);
    }
  }

  /** Call this after the last file. Throws 22P04 if the inferred names can be a row of data. */
  public void checkHeader() {
    if (headerFailure != null) {
      throw headerFailure;
    }
  }

  /** The first file that has columns supplies all names. */
  private boolean isTypeUndecided(String name) {
    return inferredTypes.isEmpty() || DataType.UNKNOWN.equals(inferredTypes.get(name));
  }

  private void addTypes(TextInput input, Map<String, DataType> types) {
    if (types.size() > MAX_COLUMN_COUNT) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          1,
          "found %d columns, but expected 1 to %d; check the quoting, or set the option columns"
              .formatted(types.size(), MAX_COLUMN_COUNT));
    }
    inferredTypes.putAll(types);
  }

  private List<String> listEmptyColumnNames() {
    return inferredTypes.keySet().stream().filter(this::isTypeUndecided).toList();
  }

  /** An inferred column has a name in lower case, and is TEXT if the sample has no value of it. */
  public List<TableColumn> getColumns() {
    return inferredTypes.isEmpty()
        ? declaredColumns
        : inferredTypes.entrySet().stream()
            .map(entry ->
                TableColumn.of(
                    entry.getKey(),
                    isTypeUndecided(entry.getKey()) ? DataType.TEXT : entry.getValue()))
            .toList();
  }

  /** Returns the format with which a reader rejects whatever contradicts the decisions. */
  public TextFormat getFormat() {
    if (fileCount == 0) {
      return format;
    }
    boolean hasInferredColumns = !inferredTypes.isEmpty();
    Header header = Boolean.FALSE.equals(hasHeader) ? Header.FALSE : format.header();
    boolean hasNames = header != Header.FALSE || format.kind() == TextFormat.Kind.JSON;
    return format.withSample(
        hasInferredColumns && hasNames ? Header.MATCH : header,
        new TextFormat.Sample(
            hasInferredColumns, listEmptyColumnNames(), decimalSeparator, dateOrder));
  }
}
