package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.Header;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.NestedText;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The delimiter and header of one file, as detected from its sample.
 *
 * @param ignoresSpaces false for COPY, unless the header or the option has a space after the
 *     delimiter
 * @param header lines before it are a title
 * @param lastSkippedLine a record that starts after this line is data
 * @param sampleRows the sample's records after the header that are not blank
 */
record FileLayout(
    String delimiter,
    boolean ignoresSpaces,
    int columnCount,
    @Nullable TextRecord header,
    long lastSkippedLine,
    List<TextRecord> sampleRows) {
  /** In order of preference. */
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");

  static final int LAYOUT_RECORD_COUNT = 200;
  private static final int SAMPLE_RECORD_COUNT = 20_000;
  private static final Pattern COMMA_OUTSIDE_NUMBER = Pattern.compile("(?<!\\d),|,(?!\\d)");

  /** {@code columns} is empty if the columns are to be inferred. */
  static FileLayout detectLayout(TextInput input, TextFormat format, List<TableColumn> columns)
      throws IOException {
    boolean isValidInPostgres = PostgresReading.isValid(input, format, columns);
    String delimiter =
        format.delimiter() != null
            ? format.getDelimiterOrDefault()
            : detectDelimiter(input, format, columns.size());
    boolean ignoresSpaces = !format.isCopy() || format.hasSpaceAfterDelimiter();
    List<TextRecord> records =
        readSample(input, format, delimiter, ignoresSpaces, SAMPLE_RECORD_COUNT);
    if (isValidInPostgres && !delimiter.equals(format.getDelimiterOrDefault())) {
      throw createDelimiterError(input, ",", delimiter);
    }
    int columnCount = columns.isEmpty() ? findColumnCount(records) : columns.size();
    boolean declaresDelimiter =
        !format.isCopy()
            && input.getSample().lines().limit(1).anyMatch(("sep=" + delimiter)::equals);
    int lastSkippedLine = declaresDelimiter ? 1 : 0;
    List<TextRecord> rows = listRecordsAfter(records, lastSkippedLine);
    if (format.header() == Header.FALSE
        || (format.header() == Header.AUTO
            && !rows.isEmpty()
            && HeaderDetector.startsWithData(rows, columnCount, columns))) {
      return new FileLayout(delimiter, ignoresSpaces, columnCount, null, lastSkippedLine, rows);
    } else if (records.isEmpty()) {
      if (format.header() != Header.TRUE && !input.isSampleComplete()) {
        throw input.createError(
            SqlState.BAD_COPY_FILE_FORMAT,
            1,
            "no record ends within the first %d characters, so the header cannot be checked; check the quoting, or set the option header to true or false"
                .formatted(TextInput.SAMPLE_CHARS));
      }
      return new FileLayout(
          delimiter, ignoresSpaces, columnCount, HeaderFinder.BLANK_HEADER, 1, records);
    }
    List<String> names = TextRecord.listNames(columns);
    TextRecord header =
        HeaderFinder.findHeader(input, format, records, columnCount, columns, isValidInPostgres);
    if (names.isEmpty()) {
      columnCount = Math.min(columnCount, header.fields().size());
    }
    checkHeader(input, format, header, names);
    if (!ignoresSpaces && format.delimiter() == null && hasSpaceAfterDelimiters(header)) {
      if (isValidInPostgres && columns.stream().anyMatch(column -> keepsSpaces(column.type()))) {
        throw input.createError(
            SqlState.BAD_COPY_FILE_FORMAT,
            header.line(),
            "the header has a space after each delimiter; set the option delimiter to ', ' to remove spaces around values, or to ',' to keep them");
      }
      ignoresSpaces = true;
      records = readSample(input, format, delimiter, ignoresSpaces, SAMPLE_RECORD_COUNT);
    }
    FileLayout layout =
        new FileLayout(
            delimiter,
            ignoresSpaces,
            columnCount,
            header,
            header.line(),
            listRecordsAfter(records, header.line()));
    // With inferred columns, a second file can confirm the header, so InputSampler decides.
    if (format.header() == Header.AUTO
        && !columns.isEmpty()
        && !HeaderDetector.hasHeader(layout, columns)) {
      throw HeaderDetector.createError(input, header);
    }
    return layout;
  }

  private static List<TextRecord> listRecordsAfter(List<TextRecord> records, long line) {
    return records.stream().filter(record -> record.line() > line).toList();
  }

  private static boolean keepsSpaces(DataType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.BYTEA
        || type.kind() == TypeKind.JSON;
  }

  private static List<TextRecord> readSample(
      TextInput input,
      TextFormat format,
      String delimiter,
      boolean ignoresSpaces,
      int maxRecordCount)
      throws IOException {
    return RecordParser.parseSample(
            input.getSample(), format, delimiter, ignoresSpaces, maxRecordCount)
        .stream()
        .filter(record -> record.getTrimmedSize() > 0)
        .toList();
  }

  /**
   * Chooses the delimiter with which the most lines are in records of the same number of fields.
   * Counting records would favor a delimiter that splits a quoted value of several lines.
   */
  private static String detectDelimiter(TextInput input, TextFormat format, int expectedCount)
      throws IOException {
    String best = DELIMITERS.getFirst();
    String tiedDelimiter = null;
    long bestScore = 0;
    boolean bestHasTypedColumn = false;
    boolean hasCommaOutsideNumber = COMMA_OUTSIDE_NUMBER.matcher(input.getSample()).find();
    // A quote inside a field suggests a wrong delimiter, and is an error in COPY.
    int innerQuoteWeight = format.isCopy() ? 0 : 1;
    for (String candidate : DELIMITERS) {
      if (expectedCount == 1 || candidate.equals(format.quote())) {
        continue;
      }
      List<TextRecord> records =
          readSample(input, format, candidate, !format.isCopy(), LAYOUT_RECORD_COUNT);
      int columnCount = expectedCount > 0 ? expectedCount : findColumnCount(records);
      long score =
          columnCount < 2
              ? 0
              : records.stream()
                  .filter(record -> record.hasColumnCount(columnCount))
                  .mapToLong(record ->
                      record.lineCount() * (record.hasInnerQuote() ? innerQuoteWeight : 2))
                  .sum();
      if (score > bestScore) {
        best = candidate;
        bestScore = score;
        tiedDelimiter = null;
        // Before a space, the character can be punctuation, as in "12, Main Street".
        bestHasTypedColumn =
            hasTypedFirstColumn(records, columnCount)
                && !input.getSample().contains(candidate + " ")
                && (hasCommaOutsideNumber || !candidate.equals(","));
      } else if (score > 0
          && score == bestScore
          && (!bestHasTypedColumn || hasTypedFirstColumn(records, columnCount))
          && input.getSample().replace(best + "\t", "").contains(candidate)) {
        // A tab after the best delimiter only aligns the columns.
        tiedDelimiter = candidate;
      }
    }
    // COPY keeps PostgreSQL's comma, unless every comma can be a decimal separator.
    if (tiedDelimiter != null && !(format.isCopy() && best.equals(",") && hasCommaOutsideNumber)) {
      throw createDelimiterError(input, best, tiedDelimiter);
    }
    return best;
  }

  /** Ignores title rows, and the first of several rows, which can be a header. */
  private static boolean hasTypedFirstColumn(List<TextRecord> records, int columnCount) {
    List<TextRecord> rows =
        records.stream().filter(record -> record.hasColumnCount(columnCount)).toList();
    return HeaderDetector.hasOnlyTypedValues(
        TextRecord.listValues(rows.subList(rows.size() > 1 ? 1 : 0, rows.size()), 0));
  }

  private static QueryException createDelimiterError(TextInput input, String first, String second) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        1,
        "the delimiter can be '%s' or '%s'; set the option delimiter".formatted(first, second));
  }

  /**
   * Returns the most frequent number of fields, without columns at the end that are always blank.
   */
  private static int findColumnCount(List<TextRecord> records) {
    int mostFrequent =
        records.stream()
            .collect(Collectors.groupingBy(record -> record.fields().size(), Collectors.counting()))
            .entrySet()
            .stream()
            .max(
                Map.Entry.<Integer, Long>comparingByValue()
                    .thenComparing(Map.Entry.comparingByKey()))
            .map(Map.Entry::getKey)
            .orElse(0);
    return Math.min(
        mostFrequent, records.stream().mapToInt(TextRecord::getTrimmedSize).max().orElse(0));
  }

  private static boolean hasSpaceAfterDelimiters(TextRecord header) {
    return header.fields().size() > 1
        && header.fields().stream().skip(1).allMatch(name -> name != null && name.startsWith(" "));
  }

  private static void checkHeader(
      TextInput input, TextFormat format, TextRecord header, List<String> names) {
    header.getNames().forEach(name -> input.checkCharacters(name, header.line()));
    List<String> actual =
        IntStream.range(0, Math.max(header.getTrimmedSize(), names.size()))
            .mapToObj(i -> getColumnName(header, i))
            .toList();
    if (actual.equals(names)) {
      return;
    }
    boolean isReordered =
        IntStream.range(0, actual.size())
            .anyMatch(i -> names.contains(actual.get(i)) && names.indexOf(actual.get(i)) != i);
    if (isReordered || format.header() == Header.MATCH) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          header.line(),
          "the header has the columns %s, but %s are expected; columns are read by position"
              .formatted(actual, names));
    }
  }

  List<String> listSampleValues(int columnIndex) {
    return TextRecord.listValues(sampleRows, columnIndex);
  }

  /** Returns the sample's values of the columns whose type passes {@code typeFilter}. */
  List<String> listSampleValues(List<TableColumn> columns, Predicate<DataType> typeFilter) {
    return IntStream.range(0, columns.size())
        .filter(i -> typeFilter.test(columns.get(i).type()))
        .mapToObj(this::listSampleValues)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the sample's dates and timestamps, followed by those within arrays and rows. */
  List<String> listSampleDates(List<TableColumn> columns) {
    List<String> dates = new ArrayList<>(listSampleValues(columns, DateFormat::isDateType));
    for (int index = 0; index < columns.size(); index++) {
      DataType type = columns.get(index).type();
      if (type.isNested() && type.containsType(DateFormat::isDateType)) {
        listSampleValues(index).forEach(value -> collectNestedDates(value, type, dates));
      }
    }
    return dates;
  }

  private static void collectNestedDates(String value, DataType type, List<String> dates) {
    try {
      NestedText.appendParsed(
          value,
          ZoneOffset.UTC,
          (item, itemType) -> {
            if (!DateFormat.isDateType(itemType)) {
              return item;
            }
            dates.add(item.strip());
            // The date cannot be parsed before its order is known.
            return "2000-01-01";
          },
          FlatVector.create(type));
    } catch (QueryException _) {
      // The reader reports the invalid value with its line.
    }
  }

  /** Returns the header's name of a column, or one such as column1 if it has none. */
  static String getColumnName(@Nullable TextRecord header, int index) {
    String name = header == null ? "" : TextFormat.normalizeName(header.findField(index));
    return name.isEmpty() ? "column" + (index + 1) : name;
  }
}
