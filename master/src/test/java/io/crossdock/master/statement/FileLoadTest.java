package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.catalog.TableStore;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that reads files returns each of their values unchanged, or fails. */
@Timeout(300)
final class FileLoadTest {
  private static final String HEADER_ERROR = "set the option header to true or false";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(Files.createDirectory(directory.resolve("cluster")), 1, 1);
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  private static Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ""), content);
  }

  private static void assertRefused(String sql, String... messageParts) {
    assertThatThrownBy(() -> runSql(session, sql), "%s", sql).hasMessageContainingAll(messageParts);
  }

  /** Returns the row counts that statements of each kind get from a file of two columns. */
  private static List<String> countRowsByEachStatement(Path file) {
    String source = "read_csv('%s')".formatted(file);
    runSql(session, "DROP TABLE IF EXISTS loaded; CREATE TABLE loaded (a text, b text)");
    runSql(
        session, "INSERT INTO loaded SELECT x::text, y::text FROM %s f (x, y)".formatted(source));
    return List.of(
        String.valueOf(runSql(session, "SELECT * FROM " + source).size()),
        runSql(session, "SELECT count(*) FROM " + source).getFirst(),
        runSql(session, "SELECT count(*) FROM loaded").getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Team,Wins\nOtters,12\nFalcons,9\n",
        "Kiel,pending\nUlm,5\nJena,7\n",
        "城市,% change\n北京,5\n上海,1.5\n",
        "Day;2024\n15.03.2026;5\n16.03.2026;6\n",
        "name,active\nAnna,true\nBen,false\n",
        "Kiel,4\nUlm,5\n",
        "sep=;\nKiel;1,5\nUlm;2\n",
        "2026-03-15,\n2026-03-16,7\n",
        "true,x\nfalse,y\n",
        "007,x\n012,y\n"
      })
  void typesDecideTheHeaderInEveryStatement(String content) throws IOException {
    assertThat(countRowsByEachStatement(writeFile(content))).containsOnly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,city\nAnna,Kiel\n",
        "Kiel,n/a\nUlm,5\n",
        "Kiel,\nUlm,5\n",
        "12,about 3\n9,5\n",
        "Kiel,2024\nUlm,2026-03-15\n",
        ",0\n0,1.5\n1,2.5\n"
      })
  void undecidedFirstRowNeedsAnOption(String content) throws IOException {
    Path file = writeFile(content);
    for (String items : List.of("*", "count(*)")) {
      assertRefused("SELECT %s FROM read_csv('%s')".formatted(items, file), HEADER_ERROR);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void filenameHasThePathOfEachRow(String format, @TempDir Path files) throws IOException {
    Path first = Files.createDirectory(files.resolve("day=1")).resolve("a." + format);
    Path second = Files.createDirectory(files.resolve("day=2")).resolve("b." + format);
    writeIds(first, format, 3, 1);
    writeIds(second, format, 2, 4);
    String source = "read_%s('%s', filename => true)".formatted(format, files);

    assertThat(runSql(session, "SELECT * FROM %s ORDER BY id".formatted(source)))
        .containsExactly("1|1|" + first, "2|2|" + second, "3|1|" + first, "4|2|" + second);
    assertThat(
            runSql(
                session,
                "SELECT filename, count(*) FROM %s GROUP BY 1 ORDER BY 1".formatted(source)))
        .containsExactly(first + "|2", second + "|2");
    assertThat(
            runSql(
                session, "SELECT sum(id) FROM %s WHERE filename = '%s'".formatted(source, second)))
        .containsExactly("6");
    assertThat(
            runSql(
                session,
                "SELECT id FROM %s WHERE filename NOT LIKE '%%/b.%%' AND day < 9"
                    .formatted(source)))
        .containsExactlyInAnyOrder("1", "3");
    assertThat(
            runSql(session, "SELECT min(filename), max(filename), count(filename) FROM " + source))
        .containsExactly(first + "|" + second + "|4");
    assertThat(
            runSql(
                session,
                "SELECT id, row_number() OVER (PARTITION BY filename) FROM %s ORDER BY id"
                    .formatted(source)))
        .containsExactly("1|2", "2|1", "3|1", "4|2");
    assertThat(
            runSql(
                session,
                "SELECT * FROM %s WHERE id = 1".formatted(source.replace("true", "false"))))
        .containsExactly("1|1");
    assertThat(
            runSql(
                session, "SELECT id FROM %s ORDER BY filename DESC, id LIMIT 1".formatted(source)))
        .containsExactly("2");
    assertThat(
            runSql(
                session,
                "SELECT count(*) FROM %s WHERE filename IS NULL OR id = 1".formatted(source)))
        .containsExactly("1");
    runSql(
        session,
        "CREATE OR REPLACE TABLE loaded_files AS SELECT '%s' AS filename".formatted(first));
    assertThat(
            runSql(
                session,
                "SELECT sum(id) FROM %s JOIN loaded_files USING (filename)".formatted(source)))
        .containsExactly("4");
    assertThat(
            runSql(
                session,
                "SELECT sum(id) FROM %s WHERE filename NOT IN (TABLE loaded_files)"
                    .formatted(source)))
        .containsExactly("6");
    assertRefused("SELECT * FROM " + source.replace("true", "'path'"), "true or false");
  }

  private static void writeIds(Path file, String format, int firstId, int secondId)
      throws IOException {
    switch (format) {
      case "csv" -> Files.writeString(file, "id\n%d\n%d\n".formatted(firstId, secondId));
      case "json" ->
          Files.writeString(file, "{\"id\": %d} {\"id\": %d}".formatted(firstId, secondId));
      default ->
          runSql(
              session,
              "COPY (SELECT * FROM (VALUES (%d), (%d)) t (id)) TO '%s' (FORMAT parquet)"
                  .formatted(firstId, secondId, file));
    }
  }

  @Test
  void aJobComputesItsPathFromItsScheduledTime(@TempDir Path files) throws IOException {
    writeIds(files.resolve("2026-03-01.csv"), "csv", 1, 2);
    writeIds(files.resolve("2026-03-02.csv"), "csv", 3, 4);
    runSql(session, "CREATE TABLE daily_ids (id int)");
    runSql(
        session,
        "CREATE JOB load_day SCHEDULE '0 9 29 2 *' AS INSERT INTO daily_ids SELECT * FROM read_csv('%s/' || to_char(scheduled_time(), 'YYYY-MM-DD') || '.csv', header => true)"
            .formatted(files));
    runSql(session, "EXECUTE JOB load_day FOR TIMESTAMP '2026-03-02'");
    runSql(session, "WAIT FOR JOB load_day");
    assertThat(runSql(session, "TABLE daily_ids")).containsExactlyInAnyOrder("3", "4");
    runSql(session, "EXECUTE JOB load_day FOR TIMESTAMP '2026-03-01'");
    runSql(session, "WAIT FOR JOB load_day");
    assertThat(runSql(session, "TABLE daily_ids")).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void aComputedPathIsOneConstantOutsideViews() throws IOException {
    String query = "SELECT * FROM read_csv('' || '%s')".formatted(writeFile("id\n7\n"));
    assertThat(runSql(session, query)).containsExactly("7");
    assertRefused("CREATE VIEW computed AS " + query, "a computed path in a view");
    assertRefused("SELECT * FROM read_csv(NULL)", "not NULL");
    runSql(session, "CREATE TABLE paths AS SELECT 'a.csv' AS path");
    assertRefused(
        "SELECT * FROM read_csv((SELECT max(path || random()) FROM paths))", "not constant");
    assertRefused("SELECT * FROM paths, read_csv(path)", "path");
    runSql(session, "CREATE USER path_reader PASSWORD 'text'");
    try (Session reader = cluster.openSession("master-1", "path_reader")) {
      InProcessCluster.assertSqlState(reader, query, "42501");
    }
  }

  @Test
  void filenameReplacesNoColumnOfTheFiles() throws IOException {
    assertRefused(
        "SELECT * FROM read_csv('%s', filename => true)"
            .formatted(writeFile("filename,size\na.txt,1\n")),
        "conflicts with the files' column");
  }

  @Test
  void typesOrNamesOfATargetDecideTheHeader() throws IOException {
    runSql(session, "CREATE TABLE hubs (name text, gates int)");
    runSql(session, "CREATE TABLE cities (name text, city text)");
    String copy = "COPY %s FROM '%s' (FORMAT csv, HEADER auto)";
    for (String content : List.of("Name,Tore\nUlm,5\n", "Ulm,5\n")) {
      runSql(session, copy.formatted("hubs", writeFile(content)));
    }
    assertRefused(copy.formatted("hubs", writeFile("Kiel,pending\nUlm,5\n")), HEADER_ERROR);
    runSql(session, copy.formatted("cities", writeFile("Name,City\nAnna,Kiel\n")));
    assertRefused(copy.formatted("cities", writeFile("Ben,Ulm\nAnna,Kiel\n")), HEADER_ERROR);
    assertThat(runSql(session, "TABLE hubs")).containsExactly("Ulm|5", "Ulm|5");
    assertThat(runSql(session, "TABLE cities")).containsExactly("Anna|Kiel");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          csv @ amount\\n1.5\\n12345678901234567.89 @ numeric|12345678901234567.89
          csv @ id;amount\\n1;1.234.567.890.123.456,78 @ numeric|1234567890123456.78
          json @ {"amount": 1.5}{"amount": 12345678901234567.89} @ numeric|12345678901234567.89
          csv @ amount\\n0.10000000000000001\\n0.30000000000000004 @ double precision|0.30000000000000004
          csv @ amount\\n1.000000000000000056e-01 @ double precision|0.1
          """)
  void inferredTypeKeepsAllDigits(String format, String content, String expected)
      throws IOException {
    assertThat(
            runSql(
                session,
                "SELECT pg_typeof(max(amount))::text, max(amount)::text FROM read_%s('%s')"
                    .formatted(format, writeFile(content.replace("\\n", "\n")))))
        .containsExactly(expected);
  }

  @Test
  void valueThatTheInferredTypeWouldRoundIsRefused() throws IOException {
    String value = "1234567.8901234567891";
    Path csv = writeFile("v\n" + "1.5\n".repeat(20_001) + value + "\n");
    Path json = writeFile("{\"v\":1.5}\n".repeat(20_001) + "{\"v\":" + value + "}\n");
    assertRefused("SELECT sum(v) FROM read_csv('%s')".formatted(csv), value, "columns");
    Path close =
        writeFile("v\n" + "0.30000000000000004\n".repeat(20_001) + "-0.30000000000000003\n");
    assertRefused("SELECT sum(v) FROM read_csv('%s')".formatted(close), "line 20003", "columns");
    assertRefused("SELECT sum(v) FROM read_json('%s')".formatted(json), value, "columns");

    for (String exact : List.of("9007199254740993", "12345678901234567.89")) {
      Path files = Files.createTempDirectory(directory, "numbers");
      String copy = "COPY (SELECT %s AS v) TO '%s.parquet' (FORMAT parquet)";
      runSql(session, copy.formatted("1.5::float8", files.resolve("a")));
      runSql(session, copy.formatted("9007199254740992", files.resolve("b")));
      String query = "SELECT v::text FROM read_parquet('%s')".formatted(files);
      assertThat(runSql(session, query)).containsExactlyInAnyOrder("1.5", "9.007199254740992e+15");
      runSql(session, copy.formatted(exact, files.resolve("c")));
      assertRefused(query, exact, "would be rounded");
    }
  }

  @Test
  void copyRefusesAMisspeltJsonKey() throws IOException {
    runSql(session, "CREATE TABLE parcels (id int, weight int)");
    String misspelt = "{\"id\":1,\"wieght\":5}\n";
    String copy = "COPY parcels %s FROM '%s' (FORMAT json)";
    for (String content : List.of(misspelt, "[" + misspelt + "]")) {
      assertRefused(copy.formatted("", writeFile(content)), "line 1", "wieght", "\"weight\"");
    }
    Path compressed = directory.resolve("parcels.json.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write(("{\"id\":0}\n" + misspelt).getBytes(ISO_8859_1));
    }
    assertRefused(copy.formatted("", compressed), "line 2", "wieght");
    runSql(session, copy.formatted("(id)", writeFile(misspelt)));
    runSql(session, copy.formatted("", writeFile("{\"id\":2}\n")));
    runSql(session, copy.formatted("", writeFile(misspelt + "{\"Weight\":3}\n")));
    assertThat(runSql(session, "SELECT count(*), sum(weight) FROM parcels")).containsExactly("4|3");
  }

  @Test
  void copyRefusesAMisspeltKeyOfANestedObject() throws IOException {
    runSql(
        session,
        "CREATE TABLE boxes (id int, size ROW(length int, width int), parts ROW(name text, weight int)[])");
    String copy = "COPY boxes FROM '%s' (FORMAT json)";
    String misspelt = "{\"id\":1,\"size\":{\"length\":3,\"widht\":4}}\n";
    for (String content : List.of(misspelt, "[" + misspelt + "]")) {
      assertRefused(copy.formatted(writeFile(content)), "line 1", "size.widht", "size.width");
    }
    assertRefused(
        copy.formatted(writeFile("{\"id\":1}\n{\"parts\":[{\"name\":\"a\",\"wieght\":1}]}\n")),
        "line 2",
        "parts.wieght");
    runSql(session, copy.formatted(writeFile("{\"id\":1,\"size\":{\"length\":3}}\n")));
    runSql(session, copy.formatted(writeFile(misspelt + "{\"size\":{\"Width\":5}}\n")));
    assertThat(runSql(session, "SELECT count(*), sum((size).width) FROM boxes"))
        .containsExactly("3|5");
  }

  @Test
  void jsonNumberWithAZeroFractionIsExactOrAnError() throws IOException {
    String query = "SELECT max(a)::numeric(20, 0) FROM read_json('%s')";
    for (String number : List.of("9007199254740993.0", "9007199254740993e0")) {
      String line = "{\"a\":%s}\n".formatted(number);
      assertThat(runSql(session, query.formatted(writeFile("{\"a\":1.5}\n" + line))))
          .containsExactly("9007199254740993");
      assertRefused(
          query.formatted(writeFile("{\"a\":1.5}\n".repeat(20_000) + line)), "line 20001", number);
    }
  }

  @Test
  void parquetExportReadsBackWithItsColumnsAndValues() {
    String query =
        "SELECT INTERVAL '-1 month 2 days 0.000003 s' AS duration, avg(i) AS mean, '{\"a\": 1}'::jsonb AS b, '[1,  2]'::json AS j, 7::smallint AS s, ARRAY[INTERVAL '1 day'] AS waits, ARRAY[avg(i)] AS means FROM generate_series(1, 2) t(i)";
    Path file = directory.resolve("report.parquet");
    runSql(session, "COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, file));
    runSql(session, "CREATE TABLE report AS " + query);
    runSql(session, "INSERT INTO report SELECT * FROM read_parquet('%s')".formatted(file));
    assertThat(
            runSql(
                session,
                "SELECT duration::text, mean::real, b ->> 'a', j::text, s, waits::text, means[1]::real FROM report"))
        .hasSize(2)
        .containsOnly("-1 mons +2 days 00:00:00.000003|1.5|1|[1,  2]|7|{\"1 day\"}|1.5");
    assertThat(
            runSql(
                session,
                "SELECT pg_typeof(b)::text, pg_typeof(s)::text FROM read_parquet('%s') WHERE duration = INTERVAL '-28 days 0.000003 s' AND duration < INTERVAL '0'"
                    .formatted(file)))
        .containsExactly("jsonb|smallint");
  }

  @Test
  void parquetExportKeepsAllFractionDigits() throws IOException {
    Path exportDirectory = Files.createDirectory(directory.resolve("ratios"));
    String copy =
        "COPY (SELECT i AS id, 1 / %1$s AS ratio, ARRAY[ROW(i, 1 / %1$s)::row(a int, b numeric)] AS parts FROM generate_series(1, 1) t(i)) TO '%2$s' (FORMAT parquet)";
    runSql(session, copy.formatted("(i * 30000.0)", exportDirectory.resolve("a.parquet")));
    runSql(session, copy.formatted("(i * 4.0)", exportDirectory.resolve("b.parquet")));
    String source = "read_parquet('%s')".formatted(exportDirectory);
    assertThat(
            runSql(
                session,
                "SELECT ratio = 1 / 30000.0, (parts[1]).b = ratio FROM %s f (id, ratio, parts) ORDER BY ratio"
                    .formatted(source)))
        .containsExactly("t|t", "f|t");
    runSql(session, "CREATE TABLE ratios (id int, ratio numeric, parts row(a int, b numeric)[])");
    runSql(
        session, "INSERT INTO ratios SELECT * FROM %s WHERE ratio = 1 / 30000.0".formatted(source));
    assertThat(runSql(session, "SELECT ratio::text FROM ratios"))
        .containsExactly("0.000033333333333333333333");
    assertThat(Files.readString(exportDirectory.resolve("b.parquet"), ISO_8859_1))
        .doesNotContain("_exact_");
  }

  /** A worker of 5caccb41 reads the rounded decimal of a column without a field id. */
  @Test
  void exactCopyIsReadByFieldIdIfAllFilesAgree() throws IOException {
    Path exportDirectory = Files.createDirectory(directory.resolve("shares"));
    String copy = "COPY (SELECT %s) TO '%s' (FORMAT parquet)";
    runSql(
        session,
        copy.formatted("1 AS id, 1 / 30000.0 AS share", exportDirectory.resolve("a.parquet")));
    assertThat(
            new TableStore(BlobStores.create(null))
                .openParquetFiles(exportDirectory.toString())
                .getColumns())
        .extracting(TableColumn::fieldId)
        .containsExactly(TableColumn.NO_FIELD_ID, 2);
    runSql(
        session,
        copy.formatted("2 / 30000.0 AS share, 2 AS id", exportDirectory.resolve("b.parquet")));
    assertThat(
            runSql(
                session,
                "SELECT share = id / 30000.0 FROM read_parquet('%s')".formatted(exportDirectory)))
        .containsExactly("t", "t");
  }

  /** A table's data file has the layout of an export of 5caccb41, which records no SQL type. */
  @Test
  void exportsWithAndWithoutRecordedTypesAreReadTogether() throws IOException {
    String query =
        "SELECT %d AS id, '[1]'::jsonb AS b, ARRAY['{}'::json] AS j, INTERVAL '-1 day' AS wait";
    runSql(session, "CREATE TABLE earlier_export AS " + query.formatted(1));
    Path earlierFile =
        Path.of(runSql(session, "SELECT file_path FROM \"earlier_export$files\"").getFirst());
    for (String newName : List.of("a", "c")) {
      Path exportDirectory = Files.createDirectory(directory.resolve("releases-" + newName));
      Files.copy(earlierFile, exportDirectory.resolve("b.parquet"));
      runSql(
          session,
          "COPY (%s) TO '%s/%s.parquet' (FORMAT parquet)"
              .formatted(query.formatted(2), exportDirectory, newName));
      assertThat(
              runSql(
                  session,
                  "SELECT id, b, j[1], wait::text FROM read_parquet('%s') WHERE b = '[1]' AND wait < INTERVAL '0' ORDER BY id"
                      .formatted(exportDirectory)))
          .containsExactly("1|[1]|{}|-1 days", "2|[1]|{}|-1 days");
    }
  }

  @Test
  void exportedJsonIsAddedToTextColumn() {
    Path file = directory.resolve("payloads.parquet");
    runSql(
        session,
        "COPY (SELECT '[1]'::jsonb AS payload, 7::smallint AS size) TO '%s' (FORMAT parquet)"
            .formatted(file));
    runSql(session, "CREATE TABLE payloads (payload text, size int)");
    runSql(session, "CALL system.add_files('payloads', '%s')".formatted(file));
    assertThat(runSql(session, "SELECT * FROM payloads WHERE payload = '[1]'"))
        .containsExactly("[1]|7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date[]      | {03/04/2026,03/15/2026} | {2026-03-04,2026-03-15}
          date[]      | {03/04/2026,15/03/2026} | {2026-04-03,2026-03-15}
          timestamp   | Mar 15 26 103000        | 2026-03-15 10:30:00
          timestamp   | Sun 03/15/26 10:30      | 2026-03-15 10:30:00
          timestamp   | 3/15/2026 1:30\u202fPM  | 2026-03-15 13:30:00
          """)
  void unambiguousDateNeedsNoOption(String type, String value, String expected) throws IOException {
    assertThat(
            runSql(
                session,
                "SELECT due::text FROM read_csv('%s', columns => 'due %s')"
                    .formatted(writeFile("due\n\"%s\"\n".formatted(value)), type)))
        .containsExactly(expected);
  }

  @Test
  void reorderedRowFieldsAreNotAssignedByPosition() {
    Path file = directory.resolve("legs.parquet");
    runSql(
        session,
        "COPY (SELECT ROW(1, 2)::row(b int, a int) AS leg) TO '%s' (FORMAT parquet)"
            .formatted(file));
    runSql(session, "CREATE TABLE legs (leg row(a int, b int), others row(a int, b int)[])");
    String source = " FROM read_parquet('%s')".formatted(file);
    assertRefused("INSERT INTO legs SELECT *" + source, "\"leg\"", "field \"b\"");
    assertRefused("INSERT INTO legs (others) SELECT ARRAY[leg]" + source, "field \"b\"");
    runSql(session, "INSERT INTO legs SELECT ROW((leg).a, (leg).b)" + source);
    assertThat(runSql(session, "SELECT (leg).a, (leg).b FROM legs")).containsExactly("2|1");
  }

  /** The expected texts are those of PostgreSQL 15's function convert_from. */
  @ParameterizedTest
  @CsvSource({
    "SJIS, 817c81608740, \uff0d\uff5e\u2460",
    "EUC_JP, a1dda1c1ada1, \uff0d\uff5e\u2460",
    "GBK, a892, \u2295",
    "GB18030, a6d98135f437, \ue78d\u1e3f",
    "UHC, 8141, \uac02",
    "LATIN7, c0, \u0104",
    "koi8r, c1, \u0430",
    "WIN866, a0, \u0430",
    "ISO_8859_5, d0, \u0430"
  })
  void encodingHasTheCharactersOfPostgres(String encoding, String hexBytes, String expected)
      throws IOException {
    Path file = Files.write(writeFile(""), HexFormat.of().parseHex(hexBytes));
    assertThat(
            runSql(
                session,
                "SELECT * FROM read_csv('%s', header => false, encoding => '%s')"
                    .formatted(file, encoding)))
        .containsExactly(expected);
  }

  @Test
  void missingFileOfAnotherPartitionDoesNotFailPlanning() throws IOException {
    Path lakeDirectory = directory.resolve("lake");
    for (String day : List.of("day=1", "day=2")) {
      runSql(
          session,
          "COPY (SELECT i * 7919 %% 400000 AS id, i AS charge FROM generate_series(1::bigint, 400000) t(i)) TO '%s' (FORMAT parquet)"
              .formatted(Files.createDirectories(lakeDirectory.resolve(day)).resolve("a.parquet")));
    }
    runSql(
        session,
        "CREATE TABLE scans (id bigint, charge bigint, day int) WITH (partitioning = 'day')");
    runSql(session, "CALL system.add_files('scans', '%s')".formatted(lakeDirectory));
    Files.delete(lakeDirectory.resolve("day=1/a.parquet"));
    assertThat(
            runSql(
                session,
                "SELECT count(*) FROM (SELECT id FROM scans WHERE day = 2 GROUP BY id HAVING sum(charge) > 0) t"))
        .containsExactly("400000");
  }

  @Test
  void dateOrderAppliesWhereverTheDateIsInTheValue() throws IOException {
    for (String value :
        List.of(
            "Fri 03/04/2026 10:30",
            "Friday, 3-4-2026",
            "10:30:00 03.04.2026",
            "10:30 PM +00:00 03/04/26",
            "03 04 2026",
            "03/04/2026Z",
            "03/04/2026t10:30")) {
      String csv = "read_csv('%s'".formatted(writeFile("due\n\"%s\"\n".formatted(value)));
      String json = "read_json('%s'".formatted(writeFile("{\"due\": \"%s\"}".formatted(value)));
      for (String call : List.of(csv, json)) {
        String query =
            "SELECT due::date::text FROM %s, columns => 'due timestamptz'".formatted(call);
        assertThat(runSql(session, query + ", date_order => 'dmy')"))
            .as(value)
            .containsExactly("2026-04-03");
        assertThat(runSql(session, query + ", date_order => 'mdy')"))
            .as(value)
            .containsExactly("2026-03-04");
        if (!value.contains(".")) {
          assertRefused(query + ")", "date_order");
        }
      }
    }
  }

  @Test
  void dateOrderAppliesToNestedValuesOfDelimitedFile() throws IOException {
    runSql(session, "CREATE TABLE closures (days date[], reason row(note text, due date))");
    String copy =
        "COPY closures FROM '%s'"
            .formatted(writeFile("{03/04/2026,2026-05-06}\t(03/04/2026,07/08/2026)\n"));
    assertRefused(copy, "line 1", "date_order");
    runSql(session, copy + " (date_order 'dmy')");
    assertThat(runSql(session, "SELECT days::text, reason::text FROM closures"))
        .containsExactly("{2026-04-03,2026-05-06}|(03/04/2026,2026-08-07)");
  }

  @Test
  void ambiguousZoneOffsetIsAnErrorInAnyRowOfAnInferredColumn() throws IOException {
    String instant = "2026-03-15 10:00:00-05:00";
    for (String time :
        List.of(
            "10:00-12:00",
            "22:00-06:00",
            "9:00 AM - 1:00 PM",
            "0800-1200",
            "08:00:00-12:00:00",
            "10:00 GMT+1",
            "10:00:00 UTC+01:00")) {
      for (int rowCount : List.of(1, 20_000)) {
        String value = "2026-03-16 " + time;
        assertRefused(
            "SELECT max(due) FROM read_csv('%s')"
                .formatted(writeFile("due\n" + (instant + "\n").repeat(rowCount) + value + "\n")),
            "line " + (rowCount + 2),
            "option columns");
        String object = "{\"due\":\"%s\"}\n";
        assertRefused(
            "SELECT max(due) FROM read_json('%s')"
                .formatted(
                    writeFile(
                        object.formatted(instant).repeat(rowCount) + object.formatted(value))),
            "line " + (rowCount + 1),
            "option columns");
      }
    }
  }

  @Test
  void windowWithoutOrderFollowsTheRecordsOfFiles() throws IOException {
    Path files = Files.createTempDirectory(directory, "ordered");
    // The first file has several parts, and the values descend.
    int rowCount = 1_000_000;
    Files.write(
        files.resolve("a.csv"),
        IntStream.range(0, rowCount).mapToObj(i -> (rowCount - i) + ",some padding").toList());
    Files.writeString(files.resolve("b.csv"), "0,x\n-1,x\n");
    assertThat(
            runSql(
                session,
                """
                SELECT count(*) FROM (SELECT id, row_number() OVER () AS line, lag(id) OVER (PARTITION BY id % 2 = 0) AS previous
                  FROM read_csv('%s/*.csv', header => false) f (id)) lines
                WHERE id + line = 1000001 AND coalesce(previous - id, 2) = 2
                """
                    .replace("%s", files.toString())))
        .containsExactly("1000002");

    Path parquet = files.resolve("c.parquet");
    runSql(
        session,
        "COPY (SELECT * FROM (VALUES (2), (3), (1)) v (id)) TO '%s' (FORMAT parquet)"
            .formatted(parquet));
    for (String call :
        List.of(
            "read_json('%s')".formatted(writeFile("{\"id\": 2}\n{\"id\": 3}\n{\"id\": 1}\n")),
            "read_parquet('%s')".formatted(parquet))) {
      assertThat(runSql(session, "SELECT id, row_number() OVER () FROM " + call))
          .containsExactlyInAnyOrder("2|1", "3|2", "1|3");
    }
  }
}
