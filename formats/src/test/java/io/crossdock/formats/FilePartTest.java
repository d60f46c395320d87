package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The parts of a file, parsed from bytes, have the rows that the character parser reads from the
 * whole.
 */
class FilePartTest {
  private static final int SEED_COUNT = Integer.getInteger("crossdock.partSeedCount", 150);
  private static final List<String> FRAGMENTS =
      List.of(
          ",",
          ";",
          "\t",
          "\"",
          "\"",
          "\n",
          "\n",
          "\r",
          "\r\n",
          " ",
          "\u3000",
          "\\",
          "\\.",
          "\\N",
          "\uFEFF",
          "a",
          "long plain text",
          "é😀",
          "7",
          "1,b\n");
  private static final Map<DataType, List<String>> VALUES_BY_TYPE =
      ImmutableMap.of(
          DataType.BIGINT,
              List.of(
                  "0",
                  "-17",
                  "",
                  " 5 ",
                  "123456789012345678",
                  "9223372036854775807",
                  "4.00",
                  "007",
                  "x"),
          DataType.DOUBLE,
              List.of(
                  "0.5",
                  "-0",
                  "",
                  "1e3",
                  "1.234",
                  "0.1234567890123456",
                  "NaN",
                  "9007199254740993",
                  "1,5"),
          DataType.BOOLEAN, List.of("true", "false", "", "TRUE", " false", "t", "2"),
          DataType.DATE,
              List.of(
                  "2026-03-15", "", "2026/03/15", "3/15/2026", "2026-03-15 10:00:00", "2026-02-30"),
          DataType.TIMESTAMP,
              List.of(
                  "2026-03-15 10:00:00.25",
                  "2026-03-15",
                  "",
                  "2026-03-15T10:00:00Z",
                  "2026-03-15 25:00:00"));

  @TempDir Path directory;

  private record Outcome(List<?> rows, List<String> errors) {}

  private interface PartReader {
    List<?> readPart(TextInput input, FilePart part) throws IOException;
  }

  @ParameterizedTest
  @CsvSource({
    "text, true, \"",
    "csv, true, \"",
    "csv, true, \\",
    "csv, false, \"",
    "csv, false, \\"
  })
  void delimitedPartsHaveTheRowsOrTheErrorOfTheWholeFile(String kind, boolean isCopy, String escape)
      throws IOException {
    int validFileCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TextFormat declared =
          TextFormat.parseOptions(
              Map.of(
                  "format",
                  kind,
                  "escape",
                  escape,
                  "delimiter",
                  selectElement(random, List.of(",", ";", "\t")),
                  "header",
                  String.valueOf(random.nextBoolean()),
                  "empty_rows",
                  random.nextBoolean() ? "keep" : "skip"),
              TextFormat.Kind.CSV,
              isCopy);
      TextFormat format =
          isCopy
              ? declared
              : declared.withSample(
                  declared.header(), new TextFormat.Sample(true, List.of(), null, null));
      List<TableColumn> columns =
          IntStream.range(0, random.nextInt(1, 5))
              .mapToObj(i ->
                  TableColumn.of(
                      "c" + i,
                      random.nextInt(3) > 0
                          ? DataType.TEXT
                          : selectElement(random, List.copyOf(VALUES_BY_TYPE.keySet()))))
              .toList();
      String text = generateFile(random, format, columns);
      Path file = directory.resolve("input");
      Outcome expected = readWholeFile(file, text, format, columns);
      Outcome actual =
          readParts(
              file,
              divideFile(random, file),
              (input, part) ->
                  readRows(
                      new DelimitedReader(input, part, format, columns, ZoneOffset.UTC, 0, true)));
      if (expected.errors().isEmpty()) {
        validFileCount++;
        assertThat(actual).as("seed %d:%n%s", seed, text).isEqualTo(expected);
      } else {
        assertThat(actual.errors()).as("seed %d:%n%s", seed, text).isNotEmpty();
        int lastLine = parseLineNumber(expected.errors().getFirst());
        int firstLine = lastLine;
        if (expected.errors().getFirst().contains("invalid quoting")) {
          // A part can end inside the invalid record, and then reports an earlier line of it. The
          // search for its end starts after the longest valid prefix that ends with a line feed.
          List<String> lines = List.of(text.split("(?<=\\n)|(?<=\\r)(?!\\n)", -1));
          while ((firstLine > 1 && lines.get(firstLine - 2).endsWith("\r"))
              || !readWholeFile(
                      file, String.join("", lines.subList(0, firstLine - 1)), format, columns)
                  .errors()
                  .isEmpty()) {
            firstLine--;
          }
        }
        assertThat(parseLineNumber(actual.errors().getFirst()))
            .as("seed %d:%n%s", seed, text)
            .isBetween(firstLine, lastLine);
      }
    }
    assertThat(validFileCount).isBetween(SEED_COUNT / 3, SEED_COUNT - 1);
  }

  /** Writes {@code text} to {@code file}, and reads it with one character parser. */
  private Outcome readWholeFile(
      Path file, String text, TextFormat format, List<TableColumn> columns) throws IOException {
    return readParts(
        Files.writeString(file, text),
        List.of(FilePart.WHOLE_FILE),
        (input, part) ->
            readRows(new DelimitedReader(input, part, format, columns, ZoneOffset.UTC, 0, false)));
  }

  private static int parseLineNumber(String error) {
    return Integer.parseInt(error.substring(0, error.indexOf(':')).replaceAll("\\D", ""));
  }

  private static String generateFile(
      SplittableRandom random, TextFormat format, List<TableColumn> columns) {
    List<String> fragments =
        Stream.generate(() -> selectElement(random, FRAGMENTS))
            .limit(random.nextInt(1, 8))
            .toList();
    RowFormatter formatter = new RowFormatter(format, ZoneOffset.UTC);
    StringBuilder text = new StringBuilder();
    if (format.header() == TextFormat.Header.TRUE) {
      text.append(new String(formatter.formatHeader(TextRecord.listNames(columns)), UTF_8));
    }
    boolean hasFaults = random.nextInt(3) == 0;
    for (int row = 0; row < 30; row++) {
      boolean isFaulty = hasFaults && row > 3 && random.nextInt(10) == 0;
      List<String> fields = new ArrayList<>();
      for (TableColumn column : columns) {
        List<String> values = VALUES_BY_TYPE.get(column.type());
        fields.add(
            values != null
                ? selectElement(random, values.subList(0, values.size() - (isFaulty ? 0 : 2)))
                : Stream.generate(() -> selectElement(random, fragments))
                    .limit(random.nextInt(5))
                    .collect(Collectors.joining()));
      }
      text.append(
          new String(
              formatter.formatHeader(
                  isFaulty && random.nextInt(5) == 0 ? TextRecord.listNames(columns) : fields),
              UTF_8));
      if (isFaulty && random.nextBoolean()) {
        text.append(selectElement(random, List.of("\"", "5\" ", "\\.\n", "\n", " ", "\0", ",")));
      } else if (random.nextInt(8) == 0) {
        text.replace(text.length() - 1, text.length(), random.nextBoolean() ? "\r\n" : "\r");
      }
    }
    return text.substring(0, text.length() - random.nextInt(2));
  }

  @Test
  void jsonPartsHaveTheObjectsOfTheWholeFile() throws IOException {
    List<String> objects =
        List.of(
            "{\"a\":1}",
            "{\"a\":\"}\\n{\"}",
            "{\"A\": 2, \"b\": [1, 2]}",
            "{\"a\":{\"b\":\"é x\"}}",
            "{\"b\":3}",
            "{\"a\":\n{}\n}",
            "[{\"a\":4}\n,\n{\"a\":5},\n{}]");
    TextFormat format = TextFormat.parseOptions(Map.of(), TextFormat.Kind.JSON, true);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<String> choices = objects.subList(0, random.nextInt(objects.size()) + 1);
      String text =
          "{\"b\":3}\n".repeat(seed % 3)
              + Stream.generate(() ->
                      selectElement(random, choices)
                          + selectElement(random, List.of("\n", "\n", "\n", "\r\n", " \n\n", "")))
                  .limit(30)
                  .collect(Collectors.joining());
      Path file = Files.writeString(directory.resolve("input"), text);
      Outcome expected =
          readParts(
              file,
              List.of(FilePart.WHOLE_FILE),
              (input, _) -> readObjects(new JsonRecords(input, List.of())));
      Outcome actual =
          readParts(
              file,
              divideFile(random, file),
              (input, part) -> {
                JsonRecords records =
                    new JsonRecords(
                        input, part, List.of(TableColumn.of("a", DataType.TEXT)), format);
                List<?> rows = readObjects(records);
                records.checkColumnKeys();
                return rows;
              });
      assertThat(expected.errors()).isEmpty();
      assertThat(actual).as("seed %d:%n%s", seed, text).isEqualTo(expected);
    }
  }

  @Test
  void boundaryWithinLongQuotedValueOfLargeFileMovesToItsEnd() throws IOException {
    String lines = "1,%s\n".formatted("é".repeat(500)).repeat(5000);
    Path file =
        Files.writeString(
            directory.resolve("input"),
            lines + "2,\"" + lines + "\"\n" + "3,%s\n".formatted("x".repeat(1000)).repeat(32_000));
    TextFormat format = TextFormat.parseOptions(Map.of(), TextFormat.Kind.CSV, true);
    List<TableColumn> columns =
        List.of(TableColumn.of("id", DataType.BIGINT), TableColumn.of("note", DataType.TEXT));
    List<FilePart> parts =
        FilePart.divideFile(new BlobInfo(file.toString(), Files.size(file), 0), format, 1);
    Outcome outcome =
        readParts(
            file,
            parts,
            (input, part) ->
                readRows(new DelimitedReader(input, part, format, columns, ZoneOffset.UTC)).stream()
                    .map(row -> ValueText.format(DataType.BIGINT, row.getFirst(), ZoneOffset.UTC))
                    .toList());
    assertThat(parts).hasSize(5);
    assertThat(ImmutableMultiset.copyOf(outcome.rows())).hasToString("[1 x 5000, 2, 3 x 32000]");
  }

  /** A search that reached the stray quote in line 1 would end within a value. */
  @ParameterizedTest
  @ValueSource(strings = {"\" a\nb\"", "\"\"\"a\nb\"\"\""})
  void boundaryNeedsNoValueThatStartsWithText(String value) throws IOException {
    String row = "1,%s\n".formatted(value);
    Path file = Files.writeString(directory.resolve("input"), "0,\"\n" + row.repeat(10));
    TextFormat format = TextFormat.parseOptions(Map.of(), TextFormat.Kind.CSV, true);
    long lastRowStart = Files.size(file) - row.length();
    try (BlobStore blobStore = BlobStores.create(null);
        TextInput input =
            new TextInput(
                blobStore, blobStore.findInfo(file.toString()).orElseThrow(), "input", "UTF-8")) {
      new RecordBoundaries(input, 0)
          .selectDelimitedPart(
              new FilePart(lastRowStart - row.length() + 1, Files.size(file)), format, ",");
      assertThat(input.getOffset()).isEqualTo(lastRowStart);
    }
  }

  private static <T> T selectElement(SplittableRandom random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<FilePart> divideFile(SplittableRandom random, Path file) throws IOException {
    List<FilePart> parts = new ArrayList<>();
    long size = Files.size(file);
    int maxPartBytes = random.nextInt(10, 300);
    for (long start = 0; start < size; start = parts.getLast().endOffset()) {
      parts.add(new FilePart(start, Math.min(size, start + random.nextInt(1, maxPartBytes))));
    }
    return parts;
  }

  private static Outcome readParts(Path file, List<FilePart> parts, PartReader reader)
      throws IOException {
    List<Object> rows = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    try (BlobStore blobStore = BlobStores.create(null)) {
      for (FilePart part : parts) {
        try (TextInput input =
            new TextInput(
                blobStore, blobStore.findInfo(file.toString()).orElseThrow(), "input", "UTF-8")) {
          rows.addAll(reader.readPart(input, part));
        } catch (QueryException e) {
          errors.add(String.valueOf(e.getMessage()));
        }
      }
    }
    return new Outcome(rows, errors);
  }

  static List<List<ScalarValue>> readRows(BatchReader reader) throws IOException {
    List<List<ScalarValue>> rows = new ArrayList<>();
    for (RowBatch batch = readNextBatch(reader); batch != null; batch = readNextBatch(reader)) {
      for (int i = 0; i < batch.rowCount(); i++) {
        int row = i;
        rows.add(batch.columns().stream().map(vector -> ScalarValue.readRow(vector, row)).toList());
      }
    }
    return rows;
  }

  private static List<?> readObjects(JsonRecords records) throws IOException {
    BytesVector objects = new BytesVector(DataType.BYTEA);
    List<Object> trees = new ArrayList<>();
    while (records.appendObject(objects)) {
      trees.add(JsonRecords.MAPPER.readTree(objects.getBytes(trees.size())));
    }
    return trees;
  }

  /** Prefers the buffered records, as a scan does. */
  private static @Nullable RowBatch readNextBatch(BatchReader reader) throws IOException {
    RowBatch batch = reader.readBufferedBatch();
    return batch != null ? batch : reader.readBatch();
  }
}
