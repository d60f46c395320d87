package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.StatementCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What is detected about input files never silently changes or omits a value. */
class FileDetectionTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster();

  private static final String TEXT_COLUMNS = "hub text, note text";
  private static final String CSV = "FORMAT csv";
  private static final String CSV_HEADER = "FORMAT csv, HEADER";

  @TempDir Path directory;
  private Connection connection;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = CLUSTER.connectAdmin();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  private Path writeFiles(String... contents) throws IOException {
    Path inputDirectory = Files.createTempDirectory(directory, "input");
    for (int i = 0; i < contents.length; i++) {
      Files.writeString(inputDirectory.resolve("part" + i), contents[i]);
    }
    return inputDirectory;
  }

  private List<String> copyFiles(String columns, String options, String... contents)
      throws Exception {
    executeSql(
        connection, "DROP TABLE IF EXISTS target; CREATE TABLE target (%s)".formatted(columns));
    executeSql(connection, "COPY target FROM '%s' (%s)".formatted(writeFiles(contents), options));
    return queryRows(connection, "SELECT * FROM target ORDER BY 1");
  }

  private List<String> readCsv(String selectList, String... contents) throws Exception {
    return queryRows(
        connection,
        "SELECT %s FROM read_csv('%s') ORDER BY 1".formatted(selectList, writeFiles(contents)));
  }

  private List<String> readCsvWithHeader(Path path) throws SQLException {
    return queryRows(
        connection, "SELECT * FROM read_csv('%s', header => true) ORDER BY 1".formatted(path));
  }

  private List<String> readJson(String selectList, String... contents) throws Exception {
    return queryRows(
        connection,
        "SELECT %s FROM read_json('%s') ORDER BY 1".formatted(selectList, writeFiles(contents)));
  }

  private static void assertRefused(ThrowingCallable statement, String... messageParts) {
    assertThatThrownBy(statement)
        .isInstanceOf(SQLException.class)
        .hasMessageContainingAll(messageParts);
  }

  @Test
  void dataRowIsNotTakenForHeader() throws Exception {
    String series = ",0\ncarrier,Nevaro\nparcels,5\nweight,17\n";
    assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV_HEADER, series), "line 1", "title");
    assertRefused(() -> readCsv("*", series), "line 1", "title");
    assertRefused(
        () -> copyFiles("label text", CSV_HEADER, "Packaging\nbox\nlabel\ntape\n"), "line 3");
    assertThat(copyFiles("id int, weight int", CSV_HEADER, "\"\",\"\"\n1,20\n2,30\n"))
        .containsExactly("1|20", "2|30");
    assertRefused(() -> copyFiles("id int, weight int", CSV_HEADER, ";\n1;20\n2;30\n"), "title");
  }

  @Test
  void firstRowOfTextIsNotDroppedAsHeader() throws Exception {
    for (String content :
        List.of(
            "Kiel,north\nUlm,south\n",
            "Kiel,north\n",
            "Hubs\n\nKiel,north\nUlm,south\n",
            "sep=;\nKiel;north\nUlm;south\n",
            "box,small\npallet,extra large\n",
            "box,fragile\npallet,\n",
            "Kiel,n/a\nUlm,5\n",
            "Kansas City,north\nUlm,south\n",
            "Kiel,city\nDenmark,country\n")) {
      assertRefused(() -> readCsv("*", content), "header to true or false");
      assertRefused(
          () -> copyFiles(TEXT_COLUMNS, CSV_HEADER + " 'auto'", content),
          "header to true or false");
    }
    assertThat(readCsv("*", "Kiel,true\nUlm,false\n")).hasSize(2);
    assertRefused(() -> readCsv("*", "Kiel,north\n", "\n"), "header to true or false");
    assertRefused(() -> readCsv("*", "Kiel,north\n", "Ulm,south\n"), "header");
  }

  @Test
  void headerIsRecognizedByTypesOrTargetNames() throws Exception {
    assertThat(readCsv("*", "ort,tore\nKiel,4\n")).containsExactly("Kiel|4");
    assertThat(copyFiles("ort text, lage text", CSV_HEADER + " 'auto'", "ort,lage\nKiel,Nord\n"))
        .containsExactly("Kiel|Nord");
    assertThat(copyFiles("a text, b time", CSV_HEADER + " 'auto'", "a,ab\nKiel,10:00\n"))
        .containsExactly("Kiel|10:00:00");
  }

  @Test
  void firstRowThatResemblesNamesIsNotDropped() {
    assertRefused(() -> readCsv("*", "kiel,north\nUlm,south\n"), "header to true or false");
  }

  @Test
  void lineThatDeclaresTheDelimiterIsNoRow() throws Exception {
    assertThat(
            queryRows(
                connection,
                "SELECT column1 + 1, column2 FROM read_csv('%s', header => false)"
                    .formatted(writeFiles("sep=;\n1;Kiel\n"))))
        .containsExactly("2|Kiel");
  }

  @Test
  void titleThatPostgresWouldLoadNeedsAnOption() throws Exception {
    String content = "Hubs,\nhub,note\nKiel,north\n";
    assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV_HEADER, content), "header to 'match'");
    assertThat(copyFiles(TEXT_COLUMNS, CSV_HEADER + " 'match'", content))
        .containsExactly("Kiel|north");
    String otherNames = "Hubs,\ncity,gates\nKiel,4\n";
    assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV_HEADER, otherNames), "remove the title");
    assertRefused(
        () -> copyFiles(TEXT_COLUMNS, CSV_HEADER + " 'auto'", otherNames), "header or data");
    assertThat(copyFiles("hub text, size int", CSV_HEADER, otherNames)).containsExactly("Kiel|4");
  }

  @Test
  void spacesThatPostgresWouldKeepNeedAnOption() throws Exception {
    String content = "hub, note\nKiel, north\n";
    assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV_HEADER, content), "delimiter to ', '");
    assertThat(copyFiles(TEXT_COLUMNS, CSV_HEADER + ", DELIMITER ', '", content))
        .containsExactly("Kiel|north");
    assertThat(copyFiles(TEXT_COLUMNS, CSV_HEADER + ", DELIMITER ','", content))
        .containsExactly("Kiel| north");
  }

  @Test
  void delimiterIsNotDetectedInsideQuotes() throws Exception {
    String note = "Gate 4; ring\nMon; 8-17\nSat; closed";
    String row = "Kiel,\"" + note + "\"\n";
    assertThat(copyFiles(TEXT_COLUMNS, CSV, row)).containsExactly("Kiel|" + note);
    assertThat(readCsvWithHeader(writeFiles("hub,note\n" + row))).containsExactly("Kiel|" + note);
    assertRefused(
        () -> copyFiles(TEXT_COLUMNS, CSV_HEADER, "hub;note\nKiel;a,b\n"), "option delimiter");
    assertThat(copyFiles("id int, cost real", CSV_HEADER, "id;cost\n1;2,5\n"))
        .containsExactly("1|2.5");
  }

  @Test
  void twoDelimitersThatFitEquallyNeedAnOption() throws Exception {
    assertRefused(
        () -> readCsv("*", "id;hub;weight, kg\n1;Kiel;2,5\n2;Ulm;3,5\n"), "option delimiter");
    String query =
        "SELECT * FROM read_csv('%s', header => false".formatted(writeFiles("1\tKiel, DE\n"));
    assertRefused(() -> queryRows(connection, query + ")"), "option delimiter");
    assertThat(queryRows(connection, query + ", delimiter => E'\\t')"))
        .containsExactly("1|Kiel, DE");
    assertThat(readCsv("*", "id,\"a;b\"\n1,\"x;y\"\n")).containsExactly("1|x;y");
    assertThat(readCsv("*", "id,\thub\n1,\tKiel\n")).containsExactly("1|Kiel");
    assertThat(copyFiles(TEXT_COLUMNS, CSV, "Kiel,a;b\n")).containsExactly("Kiel|a;b");
  }

  @Test
  void typedFirstColumnDecidesBetweenTwoDelimiters() throws Exception {
    String query = "SELECT * FROM read_csv('%s', header => false)";
    assertThat(queryRows(connection, query.formatted(writeFiles("1,a;b\n2,c;d\n"))))
        .containsExactly("1|a;b", "2|c;d");
    assertThat(readCsv("*", "Routes; March\n\nid,tags\n1,a;b\n")).containsExactly("1|a;b");
    assertThat(copyFiles("id int, stops text", CSV, "1;HAM|MUC\n")).containsExactly("1|HAM|MUC");
    for (String content : List.of("1,5;Kiel\n2,5;Ulm\n", "12, Main Street;Kiel\n", "Kiel,a;b\n")) {
      assertRefused(
          () -> queryRows(connection, query.formatted(writeFiles(content))), "option delimiter");
    }
  }

  @Test
  void decimalCommaDoesNotDecideBetweenTwoDelimiters() {
    for (String content : List.of("1,5 kg;Kiel\n2,5 kg;Ulm\n", "2026-03-01 10:00:00,123|INFO\n")) {
      assertRefused(
          () ->
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s', header => false)".formatted(writeFiles(content))),
          "option delimiter");
      assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV, content), "option delimiter");
    }
  }

  @Test
  void repeatedHeaderWithByteOrderMarkIsAnError() {
    String content = "\uFEFFhub,note\nKiel,north\n".repeat(2);
    assertRefused(() -> copyFiles(TEXT_COLUMNS, CSV_HEADER, content), "line 3", "repeated");
  }

  @Test
  void ambiguousZoneOffsetIsNotInferred() throws Exception {
    for (String value :
        List.of(
            "15.03.2026 10:00-12:00", "2026-03-15 10:00-05:00", "2026-03-15 10:00:00 GMT+02:00")) {
      assertRefused(() -> readCsv("*", "due\n" + value), "line 2", "option columns");
      assertRefused(() -> readJson("*", "{\"due\": \"%s\"}".formatted(value)), "option columns");
    }
    assertThat(
            readCsv(
                "due AT TIME ZONE 'UTC'",
                "due\n2026-03-15T02:00-05:00\n2026-03-15 10:00:00-05:00\n"))
        .containsExactly("2026-03-15 07:00:00", "2026-03-15 15:00:00");
  }

  @Test
  void directorySuppliesADeclaredColumnThatJsonObjectsLack() throws Exception {
    Files.move(writeFiles("{\"id\": 1} {\"id\": 2, \"day\": 8}"), directory.resolve("day=07"));
    String query = "SELECT * FROM read_json('%s', columns => 'day %s, id int') ORDER BY id";
    assertThat(queryRows(connection, query.formatted(directory, "int")))
        .containsExactly("7|1", "8|2");
    assertThat(queryRows(connection, query.formatted(directory, "text NOT NULL")))
        .containsExactly("07|1", "8|2");
  }

  @Test
  void directoryDoesNotReplaceAnExplicitJsonNull() throws Exception {
    String objects =
        "{\"id\": 1, \"Day\": null} {\"id\": 2, \"Day\": 8} {\"id\": 3, \"due\": {\"day\": 9}}\n";
    Files.move(writeFiles(objects.repeat(5000)), directory.resolve("day=1"));
    for (String options : List.of("", ", columns => 'id int, day int'")) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT id, day, count(*) FROM read_json('%s'%s) GROUP BY 1, 2 ORDER BY 1"
                      .formatted(directory, options)))
          .containsExactly("1|null|5000", "2|8|5000", "3|1|5000");
    }
  }

  @Test
  void jsonKeyCanHaveAnotherTypeThanItsDirectory() throws Exception {
    Files.move(
        writeFiles("{\"day\": null} {} {\"day\": \"2026-03-01\"}", ""), directory.resolve("day=1"));
    String query = "SELECT count(*), count(day), max(day) FROM read_json('%s'%s)";
    assertThat(queryRows(connection, query.formatted(directory, ", columns => 'day date'")))
        .containsExactly("3|1|2026-03-01");
    Files.move(writeFiles("{}"), directory.resolve("day=2"));
    assertThat(queryRows(connection, query.formatted(directory, "")))
        .containsExactly("4|1|2026-03-01");
    assertRefused(
        () -> queryRows(connection, query.formatted(directory, ", columns => 'day date'")),
        "day=2/part0",
        "column \"day\"");
  }

  @Test
  void copyOfJsonWithoutAnyColumnIsAnError() throws Exception {
    String content = "{\"data\": [{\"id\": 1}, {\"id\": 2}]}";
    assertRefused(() -> copyFiles("id int", "FORMAT json", content), "\"data\"", "empty_rows");
    assertThat(copyFiles("id int", "FORMAT json, EMPTY_ROWS 'keep'", content)).hasSize(1);
    assertThat(copyFiles("id int", "FORMAT json", "{\"other\": 1} {\"ID\": 2}")).hasSize(2);
  }

  @Test
  void quoteInsideFieldIsNotStored() throws Exception {
    assertThat(copyFiles(TEXT_COLUMNS, CSV, "\"Ulm\" , \"Kiel\"\n")).containsExactly("Ulm | Kiel");
    assertRefused(
        () -> copyFiles(TEXT_COLUMNS, CSV, "a,b\nUlm,48\" box\nKiel,50\" box\n"), "line 2", "quot");
    assertThat(readCsvWithHeader(writeFiles("hub;note\nKiel;48\" box\nUlm;50\" box\n")))
        .containsExactly("Kiel|48\" box", "Ulm|50\" box");
  }

  @Test
  void quoteInsideHeaderIsAcceptedUnlessItJoinsLines() throws Exception {
    String columns = "id int, note text";
    for (String header : List.of("id,note \"A\"\n", "Report \"Q1\"\nid,note\n")) {
      assertThat(copyFiles(columns, CSV_HEADER, header + "1,box\n")).containsExactly("1|box");
    }
    assertRefused(
        () -> copyFiles(columns, CSV_HEADER, "id,size in \"\n1,48\"\n2,50\n"), "line 1", "quot");
  }

  @Test
  void inputHasOneDecimalSeparator() throws Exception {
    String columns = "id int, weight double precision";
    String sample = "1\t1.234\n" + "3\t750\n".repeat(20_000);
    assertRefused(
        () -> copyFiles(columns, CSV, sample + "2\t1.234,5\n"), "line 20002", "decimal_separator");
    assertRefused(
        () -> copyFiles(columns, CSV, "1\t1.234\n", "2\t1.234\n3\t0,5\n"), "decimal_separator");
    assertThat(copyFiles(columns, CSV, "1;7\n", "2;1.234\n3;0,5\n"))
        .containsExactly("1|7", "2|1234", "3|0.5");
  }

  @Test
  void inputHasOneDateOrder() throws Exception {
    assertRefused(
        () -> readCsv("*", "id,due\n1,03.15.2026\n2,04.01.2026\n"), "line 3", "date_order");
    assertRefused(
        () -> copyFiles("due date", CSV, "13/01/2026\n01/13/2026\n"), "line 2", "date_order");
    assertRefused(
        () -> copyFiles("due date", CSV, "13/01/2026\n", "01/13/2026\n"),
        "part1, line 1",
        "date_order");
    assertRefused(
        () -> readJson("*", "{\"due\": \"13/01/2026\"}", "{\"due\": \"01/13/2026\"}"),
        "date_order");
    assertThat(copyFiles("due date", CSV, "01/01/2026\n", "02/01/2026\n13/01/2026\n"))
        .containsExactly("2026-01-01", "2026-01-02", "2026-01-13");
  }

  @Test
  void monthIsFirstIfTheSampleShowsNoDateOrder() throws Exception {
    String columns = "due date, id int";
    String content = ",1\n".repeat(20_000) + "12/25/2026,2\n";
    assertThat(copyFiles(columns, CSV, content)).hasSize(20_001).startsWith("2026-12-25|2");
    for (String row : List.of("25/12/2026,3\n", "01/02/2026,3\n")) {
      assertRefused(() -> copyFiles(columns, CSV, content + row), "line 20002", "date_order");
    }
  }

  @Test
  void inferredTypeKeepsTimeAndZone() throws Exception {
    for (String value :
        List.of(
            "2026-01-15 10:00:00 CET",
            "2026-01-15 10:00 Europe/Berlin",
            "1/15/2026 10:00:00 AM +01:00",
            "2026-01-15T090000Z")) {
      assertThat(readCsv("due = timestamptz '2026-01-15 09:00Z'", "due\n" + value))
          .as(value)
          .containsExactly("t");
      assertRefused(
          () -> readCsv("*", "due\n2026-01-15 10:00\n", "due\n" + value), "part1, line 2");
    }
    assertThat(readCsv("*", "due\n2026-01-15T103000\n")).containsExactly("2026-01-15 10:30:00");
  }

  @Test
  void valueOfAnotherTypeAfterTheSampleIsAnError() {
    for (List<String> values :
        List.of(
            List.of("10115", "01067"),
            List.of("1", "+4930123"),
            List.of("1", "-007"),
            List.of("0.5", "123456789012345678901234"),
            List.of("0.5", "9007199254740993"),
            List.of("true", "n"))) {
      assertRefused(
          () -> readCsv("*", "code\n" + values.getFirst(), "code\n" + values.getLast()),
          "part1, line 2",
          "option columns");
    }
    assertRefused(() -> readCsv("*", "code\n" + "1\n".repeat(20_000) + "007\n"), "line 20002");
    assertRefused(() -> readJson("*", "{\"code\": 1}", "{\"code\": \"007\"}"), "option columns");
    assertRefused(() -> readJson("*", "{\"code\": true}", "{\"code\": 1}"), "option columns");
  }

  @Test
  void codesThatResembleNumbersAreNotConverted() throws Exception {
    assertRefused(() -> readCsv("*", "host\n192.168.100.200\n"), "option columns");
    assertRefused(() -> readCsv("*", "code\n12345\n12E34\n"), "line 3", "option columns");
    assertThat(readCsv("*", "size\n1.5E2\n12E2\n")).containsExactly("150", "1200");
  }

  @Test
  void jsonValueThatTextCannotRepresentIsAnError() {
    assertRefused(
        () -> readJson("*", "{\"code\": true}\n{\"code\": 5}"), "line 1", "option columns");
    assertRefused(() -> readJson("*", "{\"code\": \"a\\u0000b\"}"), "line 1", "NUL");
  }

  @Test
  void firstFileWithValuesSuppliesTheType() throws Exception {
    String rows = "hub,size\na,9\nb,120\n";
    assertThat(readCsv("max(size)", "hub,size\n", "hub,size\nc,\n", rows)).containsExactly("120");
    assertThat(readJson("max(size)", "[]", "{\"size\": null}", "{\"size\": 9} {\"size\": 120}"))
        .containsExactly("120");
    String sample = "hub,size\n" + "a,\n".repeat(20_000);
    assertRefused(
        () -> readCsvWithHeader(writeFiles(sample + "b,9\n")), "line 20002", "option columns");
    assertThat(readCsvWithHeader(writeFiles(sample + "b,large\n")))
        .hasSize(20_001)
        .endsWith("b|large");
  }

  @Test
  void valueThatTheColumnCannotStoreNamesItsLine() throws Exception {
    assertRefused(
        () -> copyFiles("code varchar(2)", CSV, "é😀  \n123\n"), "line 2", "\"code\"", "too long");
    assertRefused(
        () -> copyFiles("code char(1)", "FORMAT json", "{}\n{\"code\": \"ab\"}"),
        "line 2",
        "too long");
    assertRefused(
        () -> copyFiles("code int NOT NULL", "FORMAT json", "{\"code\": 1}\n{}"),
        "line 2",
        "not-null");
    assertRefused(() -> copyFiles("code numeric", CSV, "1\n1e19\n"), "line 2", "\"code\"");
  }

  @Test
  void copyDoesNotRoundToAnInferredScale() throws Exception {
    executeSql(connection, "CREATE TABLE rates AS SELECT 1.5 AS rate");
    assertSqlState(
            connection, "COPY rates FROM '%s'".formatted(writeFiles("2.50\n2.25\n")), "22003")
        .hasMessageContaining("line 2");
    executeSql(connection, "COPY rates FROM '%s'".formatted(writeFiles("2.50\n")));
    assertThat(queryRows(connection, "SELECT max(rate) FROM rates")).containsExactly("2.5");
  }

  @Test
  void optionsMeanWhatTheyMeanInPostgres() throws Exception {
    assertThat(copyFiles("hub text", "ENCODING 'UNICODE'", "Köln\n")).containsExactly("Köln");
    for (String options :
        List.of("DELIMITER 'n'", "FORMAT csv, NULL 'a,b'", "FORMAT csv, NULL '\"\"'")) {
      assertSqlState(
          connection, "COPY (SELECT 'n') TO '%s/out' (%s)".formatted(directory, options), "22023");
    }
  }

  @Test
  void exportWithGzipSuffixIsCompressed() throws Exception {
    Path file = directory.resolve("hubs.csv.gz");
    executeSql(connection, "COPY (SELECT 'Kiel' AS hub) TO '%s' (%s)".formatted(file, CSV_HEADER));
    assertThat(readCsvWithHeader(file)).containsExactly("Kiel");
  }

  @Test
  void fileThatCannotBeOpenedIsNotSkipped() throws Exception {
    String query = "SELECT count(*) FROM read_csv('%s')";
    Path inputDirectory = writeFiles("id\n1\n");
    Path latin1File =
        Files.writeString(Path.of(URI.create(inputDirectory.toUri() + "M%FCnchen")), "id\n2\n");
    assertSqlState(connection, query.formatted(inputDirectory), "58030")
        .hasMessageContaining("UTF-8");
    assertThat(queryRows(connection, query.formatted(inputDirectory + "/part*")))
        .containsExactly("1");
    Files.delete(latin1File);
    Files.createSymbolicLink(inputDirectory.resolve("link"), directory.resolve("missing"));
    assertRefused(() -> queryRows(connection, query.formatted(inputDirectory)), "/link");
  }

  @Test
  void directoryValueMustBeUtf8() throws Exception {
    Files.move(writeFiles("id\n1\n"), directory.resolve("hub=K%F6ln"));
    assertSqlState(connection, "SELECT * FROM read_csv('%s')".formatted(directory), "22021");
  }

  @Test
  void allScansOfStatementReadTheSameFiles() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < 10; round++) {
        Path inputDirectory = writeFiles("id\n1\n");
        String query =
            "WITH e AS (SELECT id FROM read_csv('%s')) SELECT (SELECT count(*) FROM e) - (SELECT count(id) FROM e)"
                .formatted(inputDirectory);
        Future<List<String>> rows = executor.submit(() -> queryRows(connection, query));
        for (int i = 1; i < 50 && !rows.isDone(); i++) {
          Files.move(
              Files.writeString(directory.resolve("staged"), "id\n1\n"),
              inputDirectory.resolve("part" + i));
          // Spreads the files over the planning time. The expected result does not depend on it.
          Thread.sleep(1);
        }
        assertThat(rows.get()).containsExactly("0");
      }
    }
  }
}
