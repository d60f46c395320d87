package io.crossdock.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.text.ValueText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With its default options, read_csv neither drops a row nor rounds an integer. */
class CsvInferenceTest {
  private static final String HEADER_ERROR = "set the option header to true or false";
  private static final List<TableColumn> HUB_COLUMNS =
      List.of(TableColumn.of("hub", DataType.TEXT), TableColumn.of("parcels", DataType.INTEGER));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kiel,north\nUlm,south\nBonn,west\n",
        "Status,open\nOwner,Ulm\n",
        "hubId,x\nKiel,north\n",
        "Kiel,Germany\nUlm,DE\nWien,AT\n",
        "Kiel,closed\nUlm,A-100\nBonn,B-7\n",
        "Kiel,private\nUlm,a@example.com\nBonn,b@example.com\n",
        "Kiel,n/a\nUlm,5\n",
        "Kiel,<5\nUlm,5\n",
        "Kiel,12 kg\nUlm,5\n",
        "Kiel,EUR 12\nUlm,5\n",
        "Kiel,#DIV/0!\nUlm,5\n",
        "Kiel,<NA>\nUlm,5\n",
        "Kiel,(null)\nUlm,5\n",
        "Kiel,k.A.\nUlm,5\n",
        "Kiel,NaT\nUlm,2024-01-01\n",
        "Kiel,Feb 30 2024\nUlm,2024-01-01\n",
        "Kiel,März 3 2024\nUlm,2024-01-01\n",
        "Kiel,yes\nUlm,true\n",
        "E1234,Ann\n1235,Bob\n",
        "10:00,pending\n11:00,5\n",
        "name,city\n"
      })
  void requiresHeaderOptionIfTypesDoNotDecide(String content) {
    assertThatThrownBy(() -> readRows(content)).hasMessageContaining(HEADER_ERROR);
  }

  @Test
  void uniqueCategoryIsNoHeader() {
    assertThatThrownBy(() -> readRows("Bonn,East\n" + "Kiel,North\nUlm,South\n".repeat(10)))
        .hasMessageContaining(HEADER_ERROR);
  }

  @Test
  void equalFirstRowsOfTwoFilesAreNoHeader() {
    assertThatThrownBy(() -> readRows("Kiel,North\nUlm,South\n", "Kiel,North\nBonn,West\n"))
        .hasMessageContaining(HEADER_ERROR);
  }

  @Test
  void nameAboveTypedColumnIsHeader() throws IOException {
    for (String header :
        List.of("hub,gates", "Ort,Größe", "都市,数量", "NA,_count", ",Q1", "hub,FY2024", "hub,pm25")) {
      for (String value : List.of("4", "0.5", "007", "2026-03-15")) {
        assertThat(readRows(header + "\nKiel," + value)).containsExactly("Kiel|" + value);
      }
    }
    assertThat(readRows("hub,open\nKiel,true\n")).containsExactly("Kiel|t");
    assertThat(readRows("hub,gates\n", "hub,gates\nKiel,4\n")).containsExactly("Kiel|4");
  }

  @Test
  void invalidValueOfAnotherDeclaredTypeIsAHeaderOnlyBesideADeclaredName() throws IOException {
    String uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    List<TableColumn> columns =
        List.of(TableColumn.of("hub", DataType.TEXT), TableColumn.of("id", DataType.UUID));
    for (String value : List.of(uuid.substring(0, 35), "abcdefab-cdef", "pending")) {
      assertThatThrownBy(() -> readRows(columns, "Kiel,%s\nUlm,%s\n".formatted(value, uuid)))
          .hasMessageContaining(HEADER_ERROR);
    }
    assertThat(readRows(columns, "hub,key\nUlm," + uuid)).containsExactly("Ulm|" + uuid);
    assertThatThrownBy(() ->
            readRows(
                List.of(columns.getLast(), HUB_COLUMNS.getLast()),
                "%1$s,pending\n%1$s,5\n".formatted(uuid)))
        .hasMessageContaining(HEADER_ERROR);
  }

  @Test
  void declaredColumnsDecideInsteadOfSample() throws IOException {
    List<TableColumn> textColumns =
        List.of(TableColumn.of("hub", DataType.TEXT), TableColumn.of("code", DataType.TEXT));
    for (String content : List.of("London,SW1A\nKiel,24103\n", "hub,north\ndepot,south\n")) {
      assertThatThrownBy(() -> readRows(textColumns, content)).hasMessageContaining(HEADER_ERROR);
    }
    assertThat(readRows(textColumns, "Hub,Code\nKiel,x\n")).containsExactly("Kiel|x");
    assertThat(readRows(HUB_COLUMNS, "Hub,Anzahl\nKiel,1\n")).containsExactly("Kiel|1");
    for (String content : List.of("Ort,Anzahl\nUlm,5\n", "Kiel,pending\nUlm,5\n")) {
      assertThatThrownBy(() -> readRows(HUB_COLUMNS, content)).hasMessageContaining(HEADER_ERROR);
    }
    assertThat(readRows(HUB_COLUMNS, "Kiel,4\nUlm,5\n")).containsExactly("Kiel|4", "Ulm|5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Hub name,Count\nKiel,12\nUlm,7\n",
        "Hub name,Count\nKiel,12\n\n",
        "Hub name,Count\nKiel,n/a\n",
        "Count,Hub name\n12,Kiel\n",
        "Kiel,12\n",
        "Report\n,12\n",
        "hub\nKiel\nUlm\n"
      })
  void rowAboveDeclaredNamesThatCanBeDataIsNotSkipped(String start) {
    assertThatThrownBy(() -> readRows(HUB_COLUMNS, start + "hub,parcels\nJena,4\n"))
        .hasMessageContaining("title");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hub,parcels\nKiel,12\nUlm,7\n",
        "Ort,Anzahl\nKiel,12\n\n",
        "Ort,Lage\nKiel,Nord\n",
        "hub\nKiel\n\n"
      })
  void narrowerFileAboveHeaderIsNotSkipped(String start) {
    assertThatThrownBy(() -> readRows(start + "hub,parcels,weight\n" + "Jena,4,80\n".repeat(5)))
        .hasMessageContaining("title");
  }

  @Test
  void valuesOfOnlyColumnAreNotSkipped() {
    assertThatThrownBy(
            () -> readRows(List.of(TableColumn.of("id", DataType.INTEGER)), "Nummer\n12\nid\n4\n"))
        .hasMessageContainingAll("line 2", "title");
    assertThatThrownBy(() ->
            readRows(List.of(TableColumn.of("hub", DataType.TEXT)), "Ort\nKiel\n\nhub\nUlm\n"))
        .hasMessageContainingAll("line 2", "title");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Parcels\n", "Parcels,\nMarch,\n,\n", "Parcels\nExported,2026-04-01\n\n"})
  void titleIsSkipped(String title) throws IOException {
    assertThat(readRows(HUB_COLUMNS, title + "hub,parcels\nJena,4\n")).containsExactly("Jena|4");
    assertThat(readRows(title + "Depot:,Kiel,\n\nhub,note,parcels\n" + "Jena,a,4\n".repeat(5)))
        .hasSize(5);
  }

  @Test
  void firstRecordThatEndsAfterTheSampleIsNotSkipped() {
    String content = "\"" + "x".repeat(TextInput.SAMPLE_CHARS) + "\",1\nUlm,2\n";
    assertThatThrownBy(() -> readRows(HUB_COLUMNS, content)).hasMessageContaining(HEADER_ERROR);
  }

  @Test
  void listInOneColumnDoesNotDecideTheSeparatorOfAnother() throws IOException {
    for (String row : List.of("\"3,4\",1.250", "\"3,4\",\"1,250\"", "3,4\t1.250")) {
      String header = row.contains("\t") ? "docks\tweight\n" : "docks,weight\n";
      assertThatThrownBy(() -> readRows(header + row))
          .hasMessageContainingAll("\"weight\"", "decimal_separator");
    }
    assertThat(readRows("cost;weight\n3,4;1.250\n")).containsExactly("3.4|1250");
    assertThat(readRows("cost\tweight\n1.000,4\t1.250\n")).containsExactly("1000.4|1250");
    assertThat(readRows("id,weight\n1,\"0,5\"\n2,\"1,250\"\n")).containsExactly("1|0.5", "2|1.25");
  }

  @Test
  void decimalCommaThatIsNoListDecidesForAllColumns() throws IOException {
    assertThat(readRows("cost\tweight\n1,5\t1,250\n")).containsExactly("1.5|1.25");
    assertThat(readRows("cost,weight\n\"1,05\",\"1,250\"\n")).containsExactly("1.05|1.25");
    assertThat(readRows("cost,weight\n\"-0,5\",\"1,250\"\n")).containsExactly("-0.5|1.25");
  }

  /** PostgreSQL prints the local mean time of a zone with seconds. */
  @Test
  void historicalOffsetIsNoTimeRange() throws IOException {
    assertThat(readRows("due\n1850-03-15 03:00:00-04:56:02\n"))
        .containsExactly("1850-03-15 07:56:02+00");
    assertThatThrownBy(() -> readRows("due\n2026-03-15 03:00:00-04:56:02\n"))
        .hasMessageContaining("time range");
  }

  @Test
  void textAfterDateDecidesItsType() throws IOException {
    for (String text : List.of("10.03.2026 - 12.03.2026", "10/03/2026 called the driver")) {
      assertThat(readRows("id,note\n1," + text)).containsExactly("1|" + text);
    }
    for (String date : List.of("3/15/2026", "2026-03-15", "15 Mar 2026")) {
      assertThat(readRows("id,due\n1,%s 1:30\u202fPM\n".formatted(date)))
          .containsExactly("1|2026-03-15 13:30:00");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ".", " ", "'", "\u2019", "\u00a0", "\u202f"})
  void groupedIntegerIsExactOrAnError(String separator) throws IOException {
    String sample = "id;size\n1;1_250_000\n".replace("_", separator);
    String row = "2;-9_007_199_254_740_993\n".replace("_", separator);
    assertThat(readRows(sample + row + "3;7\n"))
        .containsExactly("1|1250000", "2|-9007199254740993", "3|7");
    assertThatThrownBy(() -> readRows(sample + "1;1\n".repeat(20_000) + row))
        .hasMessageContainingAll("line 20003", "option columns");
    assertThatThrownBy(() -> readRows(sample + row + "3;1e-1\n"))
        .hasMessageContainingAll("line 3", "option columns");
    assertThatThrownBy(
            () -> readRows(sample + "2;19_223_372_036_854_775_807\n".replace("_", separator)))
        .hasMessageContainingAll("line 3", "option columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"9007199254740993.0", "9,007,199,254,740,993.00", "9.007.199.254.740.993,00"})
  void integerWithZeroFractionIsExact(String value) throws IOException {
    assertThat(readRows("id;size\n1;" + value)).containsExactly("1|9007199254740993");
  }

  /** The nearest double is 1234567890123456768, which is printed with the digits of the input. */
  @Test
  void integerIsComparedWithTheExactValueOfItsDouble() {
    assertThatThrownBy(() -> readRows("size\n0.5\n1234567890123456800\n"))
        .hasMessageContainingAll("line 3", "option columns");
  }

  @Test
  void fractionAfterSampleOfGroupedIntegersIsRead() throws IOException {
    String sample = "id;size\n1;9,007,199,254,740,992\n" + "1;1,250,000\n".repeat(20_000);
    assertThat(readRows(sample + "2;1,250.5\n3;0.12345678901234568\n"))
        .endsWith("2|1250.5", "3|0.12345678901234568");
  }

  private List<String> readRows(String... contents) throws IOException {
    return readRows(List.of(), contents);
  }

  private List<String> readRows(List<TableColumn> declaredColumns, String... contents)
      throws IOException {
    InputSampler sampler =
        new InputSampler(
            TextFormat.parseOptions(Map.of(), TextFormat.Kind.CSV, false), declaredColumns);
    List<String> rows = new ArrayList<>();
    try (BlobStore blobStore = BlobStores.create(null)) {
      for (int i = 0; i < contents.length && sampler.needsFile(); i++) {
        try (TextInput input = createInput(blobStore, contents[i])) {
          sampler.addFile(input);
        }
      }
      sampler.checkHeader();
      for (String content : contents) {
        try (TextInput input = createInput(blobStore, content)) {
          BatchReader reader =
              new DelimitedReader(
                  input,
                  FilePart.WHOLE_FILE,
                  sampler.getFormat(),
                  sampler.getColumns(),
                  ZoneOffset.UTC);
          for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            for (int row = 0; row < batch.rowCount(); row++) {
              rows.add(formatRow(batch, row));
            }
          }
        }
      }
    }
    return rows;
  }

  private static String formatRow(RowBatch batch, int row) {
    return batch.columns().stream()
        .map(column -> ValueText.format(column, row, ZoneOffset.UTC))
        .collect(Collectors.joining("|"));
  }

  private TextInput createInput(BlobStore blobStore, String content) throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "input", ".csv"), content);
    return new TextInput(
        blobStore, blobStore.findInfo(file.toString()).orElseThrow(), "input", "UTF-8");
  }
}
