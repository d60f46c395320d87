package io.crossdock.execution.text;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.Header;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The delimiter and header of one file, as detected from its sample.
 *
 * @param ignoresSpaces false for COPY, unless the header has a space after each delimiter
 * @param header lines before it are a title
 * @param sampleRows the sample's records after the header that are not blank
 */
record FileLayout(
    String delimiter,
    boolean ignoresSpaces,
    int columnCount,
    @Nullable TextRecord header,
    List<TextRecord> sampleRows) {
  /** In order of preference. */
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");

  private static final int LAYOUT_RECORD_COUNT = 200;
  private static final int SAMPLE_RECORD_COUNT = 20_000;
  private static final Pattern COMMA_OUTSIDE_NUMBER = Pattern.compile("(?<!\\d),|,(?!\\d)");

  /** {@code columnNames} is empty if the columns are to be inferred. */
  static FileLayout detectLayout(TextInput input, TextFormat format, List<String> columnNames)
      throws IOException {
    String delimiter =
        format.delimiter() != null
            ? format.delimiter()
            : detectDelimiter(input, format, columnNames.size());
    boolean ignoresSpaces = !format.isCopy();
    List<TextRecord> records =
        readSample(input, format, delimiter, ignoresSpaces, SAMPLE_RECORD_COUNT);
    int columnCount = columnNames.isEmpty() ? findColumnCount(records) : columnNames.size();
    if (format.header() == Header.FALSE || records.isEmpty()) {
      return new FileLayout(delimiter, ignoresSpaces, columnCount, null, records);
    }
    List<String> names = columnNames.stream().map(TextRecord::normalizeName).toList();
    TextRecord header =
        records.get(HeaderFinder.findHeader(input, format, records, columnCount, names));
    if (names.isEmpty()) {
      columnCount = Math.min(columnCount, header.fields().size());
    }
    checkHeader(input, format, header, names);
    if (format.delimiter() == null && hasSpaceAfterDelimiters(header)) {
      ignoresSpaces = true;
      records = readSample(input, format, delimiter, ignoresSpaces, SAMPLE_RECORD_COUNT);
    }
    return new FileLayout(
        delimiter,
        ignoresSpaces,
        columnCount,
        header,
        records.stream().filter(record -> record.line() > header.line()).toList());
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

  /** Chooses the delimiter that gives the most records the same number of fields. */
  private static String detectDelimiter(TextInput input, TextFormat format, int expectedCount)
      throws IOException {
    String best = DELIMITERS.getFirst();
    long bestScore = 0;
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
              : records.stream().filter(record -> record.hasColumnCount(columnCount)).count();
      if (score > bestScore) {
        best = candidate;
        bestScore = score;
      } else if (score > 0
          && score == bestScore
          && best.equals(",")
          && !COMMA_OUTSIDE_NUMBER.matcher(input.getSample()).find()) {
        throw input.createError(
            SqlState.BAD_COPY_FILE_FORMAT,
            records.getFirst().line(),
            "the delimiter can be ',' or, with decimal commas, '%s'; set the option delimiter"
                .formatted(candidate));
      }
    }
    return best;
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
    } else if (format.header() == Header.AUTO && header.hasDataValue()) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          header.line(),
          "the header contains a number or a date, so it may be data; set the option header to true or false");
    }
  }

  List<String> listSampleValues(int columnIndex) {
    return TextRecord.listValues(sampleRows, columnIndex);
  }

  /** Returns the header's name of a column, or one such as column1 if it has none. */
  static String getColumnName(@Nullable TextRecord header, int index) {
    String name = header == null ? "" : TextRecord.normalizeName(header.findField(index));
    return name.isEmpty() ? "column" + (index + 1) : name;
  }
}
