package io.crossdock.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** COPY FROM returns the rows that COPY TO wrote with the same options, or names an ambiguity. */
class CopyRoundTripTest {
  private static final int SEED_COUNT = Integer.getInteger("crossdock.copySeedCount", 400);
  private static final List<String> COLUMN_NAMES = List.of("hub", "zone", "note");
  private static final List<String> FRAGMENTS =
      List.of(
          ",",
          ";",
          "\t",
          "|",
          "\"",
          "'",
          "\n",
          "\r",
          "\r\n",
          " ",
          "\\",
          "\\.",
          "\\N",
          "\uFEFF",
          "a",
          "é😀",
          "7",
          "1,5",
          "2026-03-15",
          "hub",
          "zone",
          "sep=",
          "a;b\nc;d",
          "a|b|c\n");

  @TempDir Path directory;

  static List<Map<String, String>> listOptions() {
    return List.of(
        Map.of("format", "text"),
        Map.of("format", "text", "delimiter", "|"),
        Map.of("format", "csv"),
        Map.of("format", "csv", "empty_rows", "keep", "escape", "\\"),
        Map.of("format", "csv", "delimiter", ";", "quote", "'", "null", "\\N"));
  }

  @ParameterizedTest
  @MethodSource("listOptions")
  void arbitraryTextIsReadUnchanged(Map<String, String> baseOptions) throws IOException {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<String, String> options = new HashMap<>(baseOptions);
      options.put("header", String.valueOf(random.nextBoolean()));
      TextFormat format = TextFormat.parseOptions(options, TextFormat.Kind.TEXT, true);
      // A few fragments per seed make equal and similar values likely.
      List<String> fragments =
          random.ints(random.nextInt(1, 5), 0, FRAGMENTS.size()).mapToObj(FRAGMENTS::get).toList();
      List<String> names = COLUMN_NAMES.subList(0, random.nextInt(1, 4));
      List<String> header =
          random.nextBoolean()
              ? names
              : names.stream().map(_ -> generateText(random, fragments)).toList();
      List<List<ScalarValue>> expected =
          Stream.generate(() -> names.stream().map(_ -> generateValue(random, fragments)).toList())
              .limit(random.nextInt(7))
              .toList();
      Path file = writeRows(format, header, expected);
      String description = "seed %d, %s:%n%s".formatted(seed, options, Files.readString(file));
      try {
        assertThat(readRows(file, format, names)).as("%s", description).isEqualTo(expected);
      } catch (QueryException refusal) {
        assertThat(refusal.getMessage())
            .as("%s", description)
            .containsPattern("line \\d+: the (row is empty|row can be|header|delimiter can be)");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isLessThan(SEED_COUNT / 4);
  }

  private static String generateText(SplittableRandom random, List<String> fragments) {
    return random
        .ints(random.nextInt(4), 0, fragments.size())
        .mapToObj(fragments::get)
        .collect(Collectors.joining());
  }

  private static ScalarValue generateValue(SplittableRandom random, List<String> fragments) {
    return random.nextInt(12) == 0
        ? ScalarValue.ofNull()
        : ScalarValue.ofText(generateText(random, fragments));
  }

  private Path writeRows(TextFormat format, List<String> header, List<List<ScalarValue>> rows)
      throws IOException {
    RowFormatter formatter = new RowFormatter(format, ZoneOffset.UTC);
    Path file = directory.resolve("export");
    Files.deleteIfExists(file);
    try (OutputStream output = Files.newOutputStream(file)) {
      if (format.header() == TextFormat.Header.TRUE) {
        output.write(formatter.formatHeader(header));
      }
      for (List<ScalarValue> row : rows) {
        List<ColumnVector> vectors =
            row.stream()
                .<ColumnVector>map(value -> ConstantVector.of(DataType.TEXT, value, 1))
                .toList();
        formatter.selectRows(new RowBatch(vectors, 1), 0, 1);
        formatter.appendRow(0);
      }
      output.write(formatter.getLines().toByteArray());
    }
    return file;
  }

  private static List<List<ScalarValue>> readRows(Path file, TextFormat format, List<String> names)
      throws IOException {
    List<TableColumn> columns =
        names.stream().map(name -> TableColumn.of(name, DataType.TEXT)).toList();

    try (BlobStore blobStore = BlobStores.create(null);
        TextInput input =
            new TextInput(
                blobStore, blobStore.findInfo(file.toString()).orElseThrow(), "export", "UTF-8")) {
      return FilePartTest.readRows(
          new DelimitedReader(input, FilePart.WHOLE_FILE, format, columns, ZoneOffset.UTC));
    }
  }
}
