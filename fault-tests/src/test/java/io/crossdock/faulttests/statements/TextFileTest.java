package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.StatementCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** COPY, read_csv and read_json. */
class TextFileTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster();

  private static final String COLUMNS =
      "id bigint NOT NULL, hub text, cost double precision, due date";
  private static final String HEADER = "id,hub,cost,due\n";
  private static final String ROWS = "1,Köln,1234.5,2026-03-15\n2,\"Bonn, Süd\",0.25,2026-02-01\n";
  private static final List<String> EXPECTED_ROWS =
      List.of("1|Köln|1234.5|2026-03-15", "2|Bonn, Süd|0.25|2026-02-01");

  @TempDir Path directory;

  private static CopyManager getCopyManager(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  @Test
  void spreadsheetVariantsGiveTheCleanRows() throws Exception {
    List<String> variants =
        List.of(
            HEADER + ROWS,
            "\uFEFF" + (HEADER + ROWS).replace("\n", "\r\n"),
            "ID;Hub;Cost;Due\n1;Köln;1.234,5;15.03.2026\n;;;\n2;Bonn, Süd;0,25;01.02.2026",
            "id, hub, cost, due\n1, Köln, 1234.5, 2026-03-15\n2,\"Bonn, Süd\", 0.25, 2026-02-01\n",
            "sep=;\nid;hub;cost;due;\n1;Köln;1 234,50;15/03/2026;\n2;Bonn, Süd;0,250;01/02/2026;\n",
            "Routes,,,\nExported,2026-04-01,,\n\n" + HEADER + "\n" + ROWS + "\n\n",
            "id\thub\tcost\tdue\n1\tKöln\t1,234.50\t3/15/2026\n2\tBonn, Süd\t.25\t2/1/2026\n",
            HEADER
                + "1,Köln,\"1234,5\",15 Mar 2026\n2,\"Bonn, Süd\",\"0,25\",\"February 1, 2026\"\n");
    try (Connection connection = CLUSTER.connectAdmin()) {
      for (String variant : variants) {
        executeSql(
            connection, "DROP TABLE IF EXISTS routes; CREATE TABLE routes (%s)".formatted(COLUMNS));
        assertThat(
                getCopyManager(connection)
                    .copyIn(
                        "COPY routes FROM STDIN WITH (FORMAT csv, HEADER%s)"
                            .formatted(variant.startsWith("id, ") ? ", DELIMITER ', '" : ""),
                        new StringReader(variant)))
            .isEqualTo(2);
        assertThat(queryRows(connection, "SELECT * FROM routes ORDER BY id"))
            .as(variant)
            .isEqualTo(EXPECTED_ROWS);
        assertThat(
                queryRows(
                    connection,
                    "SELECT id, hub, cost, due FROM read_csv('%s') ORDER BY id"
                        .formatted(writeFile("routes.csv", variant))))
            .as(variant)
            .isEqualTo(EXPECTED_ROWS);
      }
    }
  }

  @Test
  void ambiguousOrInvalidInputNamesTheLineAndTheCause() throws Exception {
    Map<String, String> errors =
        Map.of(
            HEADER + "1,a,1,01/02/2026\n",
            "line 2: column \"due\": the order of the fields",
            HEADER + "1,a,1,13/02/2026\n2,b,1,02/13/2026\n3,c,1,01/02/2026\n",
            "line 3: column \"due\"",
            HEADER + "1,a,\"1,234\",\n",
            "line 2: column \"cost\": \"1,234\" can have a decimal",
            "id;hub;cost;due\n1;a;1.234;\n",
            "decimal_separator",
            HEADER + "1,\"two\nlines\",1,\n2,b,1\n",
            "line 4: expected 4 fields",
            HEADER + ROWS + "3,\"open,1,\n",
            "line 4: invalid quoting",
            HEADER + ROWS + HEADER,
            "line 4: the header is repeated",
            HEADER + ROWS + ",,,\n",
            "line 4: the row is empty",
            "cost,hub,id,due\n1,a,2,\n",
            "line 1: the header has the columns");
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection, "CREATE TABLE rejected (%s)".formatted(COLUMNS.replace(" NOT NULL", "")));
      errors.forEach((content, message) ->
          assertThatThrownBy(
                  () ->
                      getCopyManager(connection)
                          .copyIn("COPY rejected FROM STDIN CSV HEADER", new StringReader(content)),
                  "%s",
                  content)
              .hasMessageContaining(message));
      assertThatThrownBy(() ->
              getCopyManager(connection)
                  .copyIn("COPY rejected (hub, cost) FROM STDIN CSV", new StringReader("a;1,5\n")))
          .hasMessageContaining("set the option delimiter");
      assertThat(queryRows(connection, "SELECT * FROM rejected")).isEmpty();

      Path legacy =
          Files.writeString(
              directory.resolve("legacy.csv"), HEADER + ROWS, StandardCharsets.ISO_8859_1);
      assertSqlState(connection, "SELECT * FROM read_csv('%s')".formatted(legacy), "22021")
          .hasMessageContaining("line 2");
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s', encoding => 'WIN1252')".formatted(legacy)))
          .isEqualTo(EXPECTED_ROWS);
      assertSqlState(
              connection,
              "SELECT * FROM read_csv('%s')"
                  .formatted(writeFile("total.csv", HEADER + ROWS + "Total,,1234.75,\n")),
              "22P02")
          .hasMessageContaining("line 4");
      Path bare = writeFile("bare.csv", "007;1.234;01/02/26\n");
      assertSqlState(connection, "SELECT * FROM read_csv('%s')".formatted(bare), "22P02")
          .hasMessageContainingAll("line 1", "option decimal_separator");
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s', header => false, decimal_separator => ',', date_order => 'dmy')"
                      .formatted(bare)))
          .containsExactly("007|1234|2026-02-01");
    }
  }

  @Test
  void exportedRowsImportUnchanged() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          """
          CREATE TABLE original AS
          SELECT i AS id, (ARRAY['', ' ', NULL, '\\N', E'a\\tb\\r\\n\\\\', '"é;", 😀'])[i % 6 + 1] AS note,
                 (i / 1000.0)::numeric(9, 3) AS cost, TIMESTAMPTZ '2026-03-15 00:00Z' + i * INTERVAL '1.5 s' AS at,
                 ARRAY[i, NULL] AS items, i % 2 = 0 AS is_even
          FROM generate_series(1, 30000) t(i)
          """);
      for (String options :
          List.of("", "(FORMAT csv, HEADER)", "WITH CSV DELIMITER AS '|' NULL 'nil' QUOTE '~'")) {
        StringWriter exported = new StringWriter();
        assertThat(
                getCopyManager(connection).copyOut("COPY original TO STDOUT " + options, exported))
            .isEqualTo(30_000);
        executeSql(
            connection, "CREATE OR REPLACE TABLE imported AS SELECT * FROM original WITH NO DATA");
        getCopyManager(connection)
            .copyIn("COPY imported FROM STDIN " + options, new StringReader(exported.toString()));
        Path file = directory.resolve("export");
        executeSql(connection, "COPY (SELECT * FROM original) TO '%s' %s".formatted(file, options));
        executeSql(
            connection,
            "CREATE JOB load AS COPY imported FROM '%s' %s; WAIT FOR JOB load; DROP JOB load"
                .formatted(file, options));
        assertThat(
                queryRows(
                    connection,
                    "SELECT count(*), min(n), max(n) FROM (SELECT count(*) AS n FROM (TABLE original UNION ALL TABLE imported) u GROUP BY id, note, cost, at, items, is_even) g"))
            .as(options)
            .containsExactly("30000|3|3");
      }
    }
  }

  @Test
  void cancelledOrRolledBackCopyAddsNoRows() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE staged (id int); CREATE USER loader PASSWORD 'x'; GRANT INSERT ON staged TO loader");
      CopyIn copy = getCopyManager(connection).copyIn("COPY staged FROM STDIN");
      copy.writeToCopy("1\n".getBytes(UTF_8), 0, 2);
      copy.cancelCopy();
      executeSql(connection, "BEGIN");
      getCopyManager(connection).copyIn("COPY staged FROM STDIN", new StringReader("2\n"));
      executeSql(connection, "ROLLBACK");
      try (Connection loader = CLUSTER.connectUser("loader", "x")) {
        getCopyManager(loader).copyIn("COPY staged FROM STDIN", new StringReader("3\n"));
        assertThat(getCopyManager(loader).copyIn("COPY staged FROM STDIN", new StringReader("")))
            .isZero();
        assertSqlState(loader, "COPY staged FROM '%s'".formatted(writeFile("ids", "4\n")), "42501");
        assertSqlState(
            loader, "COPY (SELECT 1) TO '%s'".formatted(directory.resolve("out")), "42501");
        assertSqlState(loader, "COPY staged TO STDOUT", "42501");
      }
      assertThat(queryRows(connection, "SELECT * FROM staged")).containsExactly("3");
    }
  }

  @Test
  void psqlCopiesFilesAndInlineData() throws Exception {
    Prerequisites.requireProgram("psql --version", "postgresql-client");
    Path output = directory.resolve("out.csv");
    CommandResult result =
        CLUSTER
            .getCluster()
            .runClient(
                """
                CREATE TABLE copied (%s);
                \\copy copied FROM '%s' csv header
                COPY copied (hub, id) FROM stdin;
                a\\tb\\303\\251\t3
                \\.
                \\copy (SELECT * FROM copied ORDER BY id) TO '%s' csv header
                """
                    .formatted(COLUMNS, writeFile("in.csv", HEADER + ROWS), output),
                "psql",
                "-X",
                "--set=ON_ERROR_STOP=1");
    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(output).content(UTF_8).isEqualTo(HEADER + ROWS + "3,a\tbé,,\n");
  }

  @Test
  void readsJsonLinesAndArrays() throws Exception {
    writeFile(
        "a.jsonl",
        "\uFEFF{\"Id\": 1, \"at\": \"2026-03-15T10:00:00\", \"tags\": [1]}\r\n\r\n{\"id\": 2, \"cost\": 0.5}\r\n");
    writeFile("b.json", "[\n  {\n    \"id\": 3\n  },\n  {\"cost\": 2}\n]\n");
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertThat(
              queryRows(
                  connection, "SELECT * FROM read_json('%s') ORDER BY id".formatted(directory)))
          .containsExactly(
              "1|2026-03-15 10:00:00|[1]|null",
              "2|null|null|0.5",
              "3|null|null|null",
              "null|null|null|2");
      String dated =
          "SELECT * FROM read_json('%s', columns => 'due date'"
              .formatted(writeFile("dated", "{\"due\": \"01/02/2026\"}"));
      assertSqlState(connection, dated + ")", "22007").hasMessageContaining("date_order");
      assertThat(queryRows(connection, dated + ", date_order => 'dmy')"))
          .containsExactly("2026-02-01");
      String typed = "SELECT sum(id) FROM read_json('%s', columns => 'id numeric(30, 0)')";
      assertThat(
              queryRows(
                  connection,
                  typed.formatted(writeFile("wide", "{\"id\": 12345678901234567890123}"))))
          .containsExactly("12345678901234567890123");
      assertSqlState(
              connection, typed.formatted(writeFile("mistyped", "{}\n{\"id\": \"x\"}")), "22P02")
          .hasMessageContaining("line 2");
      assertSqlState(connection, typed.formatted(writeFile("truncated", "{}\n{\"id\": 1")), "22P04")
          .hasMessageContaining("line 2");
    }
  }

  @Test
  void cellFormatsThatChangeAnInferredTypeAreErrors() throws Exception {
    Map<String, String> errors =
        Map.of(
            "id,x\n1,2026-03-15\n2,46054\n", "line 3: column \"x\": \"46054\" is a number among",
            "id,distance\n1,28 km\n2,\"1,500 km\"\n", "line 2: column \"distance\": \"28 km\"",
            "id;cost\n1;12,50 €\n", "a currency",
            "id,cost\n1,$12.50\n2,($3.00)\n", "a currency",
            "id,share\n1,12%\n", "a unit");
    try (Connection connection = CLUSTER.connectAdmin()) {
      for (Map.Entry<String, String> error : errors.entrySet()) {
        assertSqlState(
                connection,
                "SELECT * FROM read_csv('%s')".formatted(writeFile("formats.csv", error.getKey())),
                "22P02")
            .hasMessageContaining(error.getValue());
      }
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s', columns => 'distance text, due int')"
                      .formatted(writeFile("declared.csv", "distance,due\n28 km,46096\n"))))
          .containsExactly("28 km|46096");
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s')"
                      .formatted(
                          writeFile(
                              "clean.csv",
                              "zip,start_depot,ship_date,street,gate,date\n46096,46096,46096,5 Main St,4B,20260315\n"))))
          .containsExactly("46096|46096|46096|5 Main St|4B|20260315");
    }
  }

  @Test
  void jsonThatTheInferredColumnsCannotHoldIsAnError() throws Exception {
    String sample = "{\"id\": 1, \"due\": \"15.03.2026\"}\n".repeat(20_000);
    Map<String, String> errors =
        Map.of(
            "{\"id\": 2, \"note\": \"x\"}", "line 20001: the key \"note\" is absent",
            "{\"id\": 2, \"ID\": 3}", "line 20001: the key \"ID\" occurs twice",
            "{\"due\": \"2026-03-15T10:00:00\"}", "line 20001: the key \"due\" has the value");
    try (Connection connection = CLUSTER.connectAdmin()) {
      for (Map.Entry<String, String> error : errors.entrySet()) {
        assertSqlState(
                connection,
                "SELECT sum(id) FROM read_json('%s')"
                    .formatted(writeFile("a.json", sample + error.getKey())),
                "22P04")
            .hasMessageContaining(error.getValue());
      }
      writeFile("a.json", sample);
      writeFile("b.json", "{\"id\": 2, \"note\": \"x\"}");
      assertSqlState(connection, "SELECT * FROM read_json('%s')".formatted(directory), "22P04")
          .hasMessageContaining("b.json, line 1");
      assertThat(
              queryRows(
                  connection,
                  "SELECT sum(id), max(due) FROM read_json('%s', columns => 'id int, due date')"
                      .formatted(directory)))
          .containsExactly("20002|2026-03-15");
      assertThat(
              queryRows(
                  connection, "SELECT max(due) FROM read_json('%s/a.json')".formatted(directory)))
          .containsExactly("2026-03-15");
    }
  }

  @Test
  void incompleteHeaderIsNotSkippedAsTitle() throws Exception {
    String copy = "COPY zones FROM '%s' WITH (FORMAT csv, HEADER)";
    String read = "SELECT hub FROM read_csv('%s', header => true)";
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE zones (hub text, zone text, note text)");
      Path file = writeFile("a.csv", "hub,zone,\nHAM,north,closed\nBER,east,\n");
      executeSql(connection, copy.formatted(file));
      assertThat(queryRows(connection, "SELECT hub FROM zones")).containsExactly("HAM", "BER");
      assertThat(queryRows(connection, read.formatted(file))).containsExactly("HAM", "BER");
      assertSqlState(connection, "SELECT * FROM read_csv('%s')".formatted(file), "22P04")
          .hasMessageContaining("incomplete header");
      writeFile("a.csv", "hub,city\nHAM,Hamburg, DE\nBER,Berlin, DE\n");
      assertSqlState(connection, read.formatted(file), "22P04")
          .hasMessageContaining("line 2: expected 2 fields");
      writeFile("a.csv", "Code,,\nHAM,north,closed\nBER,east,\n");
      assertSqlState(connection, copy.formatted(file), "22P04")
          .hasMessageContaining("incomplete header");
      writeFile("a.csv", "Zones,,\n\nhub,zone,note\nHAM,north,closed\n");
      assertThat(queryRows(connection, read.formatted(file))).containsExactly("HAM");
    }
  }

  @Test
  void copyDoesNotGuessTheOrderOfDateWithPeriods() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE days (due date)");
      assertSqlState(
          connection, "COPY days FROM '%s'".formatted(writeFile("a", "01.02.2024\n")), "22007");
      executeSql(
          connection, "COPY days FROM '%s'".formatted(writeFile("a", "01.02.2024\n13.02.2024\n")));
      assertThat(queryRows(connection, "SELECT min(due) FROM days")).containsExactly("2024-02-01");
    }
  }

  @Test
  void dateOrderAppliesToNestedJsonValues() throws Exception {
    String query =
        "SELECT (o).d, l[1] FROM read_json('%s', columns => 'o row(d date), l date[]'%s)";
    String json = "{\"o\": {\"d\": \"03/04/2026\"}, \"l\": [\"%s/04/2026\"]}";
    try (Connection connection = CLUSTER.connectAdmin()) {
      Path file = writeFile("a.json", json.formatted("05"));
      assertSqlState(connection, query.formatted(file, ""), "22007");
      assertThat(queryRows(connection, query.formatted(file, ", date_order => 'dmy'")))
          .containsExactly("2026-04-03|2026-04-05");
      assertThat(
              queryRows(connection, query.formatted(writeFile("b.json", json.formatted("15")), "")))
          .containsExactly("2026-04-03|2026-04-15");
    }
  }

  @Test
  void placeholderDoesNotMakeJsonColumnText() throws Exception {
    try (Connection connection = CLUSTER.connectAdmin()) {
      for (String value : List.of("100", "true", "\"2026-03-15\"")) {
        Path file =
            writeFile("a.json", "{\"w\": %s}\n".formatted(value).repeat(3) + "{\"w\": \"\"}");
        assertSqlState(connection, "SELECT * FROM read_json('%s')".formatted(file), "22P02")
            .hasMessageContaining("line 4: column \"w\"");
      }
    }
  }

  @Test
  void escapeCharacterIsSpecialOnlyWithinQuotes() throws Exception {
    String content = "a,b,c\n\"48\\\" pallet\",C:\\new,\"x,\\\\\"\n";
    String query =
        "SELECT * FROM read_csv('%s', header => true, escape => '\\')"
            .formatted(writeFile("a.csv", content));
    Path output = directory.resolve("out.csv");
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertThat(queryRows(connection, query)).containsExactly("48\" pallet|C:\\new|x,\\");
      executeSql(
          connection,
          "COPY (%s) TO '%s' (FORMAT csv, HEADER, ESCAPE '\\')".formatted(query, output));
    }
    assertThat(output).content(UTF_8).isEqualTo(content);
  }

  @Test
  void readsHiveStyleDirectory() throws Exception {
    for (int day = 15; day <= 16; day++) {
      Files.createDirectory(directory.resolve("day=2026-03-" + day));
      writeFile("day=2026-03-%d/000000_0".formatted(day), "");
      writeFile("day=2026-03-%d/000001_0".formatted(day), "id\n%d\n".formatted(day));
      writeFile("day=2026-03-%d/.a.csv".formatted(day), "id\n0\n");
    }
    try (Connection connection = CLUSTER.connectAdmin()) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT * FROM read_csv('%s') WHERE day > '2026-03-15'".formatted(directory)))
          .containsExactly("16|2026-03-16");
    }
  }
}
