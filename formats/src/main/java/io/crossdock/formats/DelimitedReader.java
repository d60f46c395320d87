package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.annotations.VisibleForTesting;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.EmptyRows;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.NestedText;
import io.crossdock.vector.text.ValueText;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a CSV or COPY text file. Every error names its line. */
public final class DelimitedReader implements BatchReader {
  private final TextInput input;
  private final TextFormat format;
  private final List<TableColumn> columns;
  private final ZoneId zone;
  private final FileLayout layout;
  private final ValueFormat valueFormat;
  private final RecordParser parser;
  private final EmptyRows emptyRows;
  private final List<FlatVector> vectors;
  private final ColumnConstraints constraints = new ColumnConstraints();
  private final @Nullable PlainRecordScanner scanner;
  private final PlainValueParser[] valueParsers;

  /** The second field of the header, which a repetition has even after a byte order mark. */
  private final byte @Nullable [] secondHeaderField;

  /** The lines that {@code scanner} has consumed, and {@code parser} therefore does not count. */
  private long scannedLineCount;

  /** Creating the error blocks, because it counts the lines before the part. */
  private @Nullable Supplier<QueryException> valueError;

  /** Whether {@code parser} has consumed a part of the next record, or stopped within a line. */
  private boolean isParserAhead;

  public DelimitedReader(
      TextInput input, FilePart part, TextFormat format, List<TableColumn> columns, ZoneId zone)
      throws IOException {
    this(input, part, format, columns, zone, TextInput.MAX_SAMPLE_BYTES, true);
  }

  @VisibleForTesting
  DelimitedReader(
      TextInput input,
      FilePart part,
      TextFormat format,
      List<TableColumn> columns,
      ZoneId zone,
      long maxHeaderBytes,
      boolean parsesBytes)
      throws IOException {
    this.input = input;
    this.format = format;
    this.columns = columns;
    this.zone = zone;
    layout = FileLayout.detectLayout(input, format, columns);
    valueFormat = new ValueFormat(format, layout, columns);
    parser = RecordParser.createParser(input, format, layout.delimiter(), layout.ignoresSpaces());
    // With a NOT NULL column, an empty row cannot be a row of NULLs.
    emptyRows =
        format.emptyRows() == EmptyRows.ERROR && !columns.stream().allMatch(TableColumn::nullable)
            ? EmptyRows.SKIP
            : format.emptyRows();
    vectors = columns.stream().map(column -> FlatVector.create(column.type())).toList();
    valueParsers = new PlainValueParser[columns.size()];
    Arrays.setAll(
        valueParsers,
        i -> new PlainValueParser(columns.get(i), vectors.get(i), format, valueFormat, zone));
    scanner =
        parsesBytes && FilePart.hasUsualQuoting(format)
            ? new PlainRecordScanner(format, layout, columns.size())
            : null;
    TextRecord header = layout.header();
    secondHeaderField =
        header == null || columns.size() == 1
            ? null
            : Objects.requireNonNullElse(header.findField(1), "").getBytes(UTF_8);
    new RecordBoundaries(input, maxHeaderBytes)
        .selectDelimitedPart(part, format, layout.delimiter());
  }

  @Override
  public @Nullable RowBatch readBufferedBatch() throws IOException {
    vectors.forEach(FlatVector::clear);
    int rowCount = 0;
    while (rowCount < RowBatch.MAX_ROW_COUNT
        && input.hasBufferedBytes()
        && tryAppendPlainRecord() > 0) {
      rowCount++;
    }
    return rowCount == 0 || valueError != null ? null : new RowBatch(vectors, rowCount);
  }

  @Override
  public @Nullable RowBatch readBatch() throws IOException {
    vectors.forEach(FlatVector::clear);
    int rowCount = 0;
    long charCount = 0;
    while (rowCount < RowBatch.MAX_ROW_COUNT && charCount < MAX_BATCH_CHARS) {
      int byteCount = tryAppendPlainRecord();
      if (byteCount > 0) {
        charCount += byteCount;
        rowCount++;
        continue;
      } else if (valueError != null) {
        throw valueError.get();
      }
      TextRecord record = readRecord();
      if (record == null) {
        break;
      } else if (isDataRecord(record)) {
        charCount += appendRecord(record);
        rowCount++;
      }
    }
    return rowCount == 0 ? null : new RowBatch(vectors, rowCount);
  }

  /**
   * Returns the bytes of the next record, or 0 if {@code parser} must read it or after a {@code
   * valueError}.
   */
  private int tryAppendPlainRecord() throws IOException {
    long line = scannedLineCount + parser.getNextLine();
    if (scanner == null || valueError != null || isParserAhead || isTitleOrHeader(line)) {
      return 0;
    }
    byte[] data = input.peekBytes();
    int start = input.getPosition();
    int end = scanner.scanRecord(data, start);
    if (end == PlainRecordScanner.NO_MATCH
        || (secondHeaderField != null && scanner.mayEqual(data, 1, secondHeaderField))) {
      return 0;
    }
    for (int i = 0; i < valueParsers.length; i++) {
      int fieldStart = scanner.getStart(i);
      int length = scanner.unescapeField(data, i);
      FlatVector vector = vectors.get(i);
      try {
        if (length < 0) {
          vector.appendNull();
        } else if (!valueParsers[i].tryAppendValue(data, fieldStart, length)) {
          appendValue(new String(data, fieldStart, length, UTF_8), columns.get(i), vector);
        }
        constraints.checkValue(columns.get(i), vector, vector.getSize() - 1);
      } catch (QueryException failure) {
        String columnName = columns.get(i).name();
        valueError = () -> input.createValueError(line, columnName, failure);
        return 0;
      }
    }
    input.skipToLine(end);
    scannedLineCount += scanner.getLineCount();
    return end - start;
  }

  private @Nullable TextRecord readRecord() throws IOException {
    long line = scannedLineCount + parser.getNextLine();
    input.beginRecord(line);
    try {
      TextRecord record = parser.readRecord();
      record = record == null ? null : record.withLine(line);
      isParserAhead = parser.hasBufferedInput() || !input.isAtLineStart();
      if (record != null && hasAmbiguousQuote(record)) {
        throw new RecordParser.InvalidRecordException(
            "a quote inside a field can be a literal character or enclose a part of it; quote the whole field");
      } else if (record == null || !record.isEndMarker()) {
        return record;
      } else if (parser.readRecord() == null && input.hasFileEnd()) {
        return null;
      }
    } catch (RecordParser.InvalidRecordException failure) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          line,
          "invalid quoting or escape; check the options quote and escape: " + failure.getMessage());
    }
    throw input.createError(SqlState.BAD_COPY_FILE_FORMAT, line, "data follows the end marker");
  }

  /** In a title or the header, an inner quote affects the rows only if it encloses a line break. */
  private boolean hasAmbiguousQuote(TextRecord record) {
    return format.isCopy()
        && record.hasInnerQuote()
        && (record.lineCount() > 1 || !isTitleOrHeader(record.line()));
  }

  private boolean isTitleOrHeader(long line) {
    return line <= layout.lastSkippedLine() && input.hasFileStart();
  }

  private boolean isDataRecord(TextRecord record) {
    TextRecord header = layout.header();
    if (isTitleOrHeader(record.line())) {
      return false;
    } else if (record.getTrimmedSize() == 0) {
      return isKeptEmptyRecord(record);
    } else if (header != null
        && columns.size() > 1
        && isRepeatedHeader(record.fields(), header.fields())) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT, record.line(), "the header is repeated");
    }
    return true;
  }

  /** In concatenated files, each header can start with a byte order mark. */
  private static boolean isRepeatedHeader(
      List<@Nullable String> fields, List<@Nullable String> header) {
    String first = fields.getFirst();
    return (first != null && first.startsWith("\uFEFF") && header.size() > 1)
        ? fields.subList(1, fields.size()).equals(header.subList(1, header.size()))
        : fields.equals(header);
  }

  private boolean isKeptEmptyRecord(TextRecord record) {
    if (!record.hasColumnCount(columns.size())) {
      return false;
    } else if (format.isCopy()
        && format.emptyRows() != EmptyRows.SKIP
        && record.fields().stream().anyMatch(Objects::nonNull)) {
      return true;
    } else if (emptyRows == EmptyRows.ERROR) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          record.line(),
          "the row is empty; set the option empty_rows to 'skip', or to 'keep' for a row of NULLs");
    }
    return emptyRows == EmptyRows.KEEP;
  }

  /** Returns the number of characters. */
  private long appendRecord(TextRecord record) {
    long charCount = 0;
    for (String field : record.fields()) {
      if (field != null) {
        input.checkCharacters(field, record.line());
        charCount += field.length();
      }
    }
    if (!record.hasColumnCount(columns.size())) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          record.line(),
          "expected %d fields separated by '%s', but found %d"
              .formatted(columns.size(), layout.delimiter(), record.fields().size()));
    }
    for (int i = 0; i < columns.size(); i++) {
      try {
        appendValue(record.findField(i), columns.get(i), vectors.get(i));
        constraints.checkValue(columns.get(i), vectors.get(i), vectors.get(i).getSize() - 1);
      } catch (QueryException failure) {
        throw input.createValueError(record.line(), columns.get(i).name(), failure);
      }
    }
    return charCount;
  }

  private void appendValue(@Nullable String field, TableColumn column, FlatVector vector) {
    // Programs that quote every field write NULL as "", which COPY defines as an empty string.
    boolean keepsBlank =
        format.isCopy()
            && (column.type().kind() == TypeKind.TEXT || column.type().kind() == TypeKind.BYTEA);
    if (field == null || (!keepsBlank && field.isBlank())) {
      vector.appendNull();
      return;
    }
    if (!format.isCopy() && !ColumnInference.isReadableAs(field, column.type())) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "\"%s\" has a time or a zone, which the type %s cannot hold; set the type with the option columns"
              .formatted(field, column.type()));
    }
    if (column.type().kind() == TypeKind.TIMESTAMPTZ && format.hasInferredColumns()) {
      AmbiguousColumns.checkZoneOffset(field);
    }
    if (!ColumnInference.hasInferredType(field, column, format.sample())) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "\"%s\" does not have the type %s, which was inferred from the sample; set the option columns"
              .formatted(field, column.type()));
    }
    if (column.type().isNested()) {
      NestedText.appendParsed(field, zone, valueFormat::normalizeDate, vector);
      return;
    }
    byte[] bytes = valueFormat.normalizeValue(field, column).getBytes(UTF_8);
    ValueText.appendParsed(bytes, 0, bytes.length, zone, vector);
  }
}
