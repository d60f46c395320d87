package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.encoding.ByteSink;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads files that DuckDB writes, alone and through patterns. */
class ForeignFileTest {
  @TempDir Path directory;
  @AutoClose final ParquetFixture fixture = new ParquetFixture(true);
  @AutoClose final DuckDb duckDb = new DuckDb();

  ForeignFileTest() throws SQLException {}

  private Path writeFile(String name, String query) throws SQLException {
    Path file = directory.resolve(name);
    duckDb.executeStatement("COPY (%s) TO '%s'".formatted(query, file));
    return file;
  }

  @ParameterizedTest
  @CsvSource({"uncompressed,V1", "snappy,V2", "gzip,V1", "zstd,V2", "lz4_raw,V1", "brotli,V2"})
  void readsEachCodecAndVersion(String codec, String version) throws SQLException {
    Path file = directory.resolve("source.parquet");
    duckDb.executeStatement(
        """
        COPY (SELECT (i %% 100)::TINYINT a, (i %% 256)::UTINYINT b, (i * 3)::USMALLINT c, (4294967295 - i)::UINTEGER d, hash(i) e,
            (i / 7)::FLOAT f, CASE WHEN i %% 5 > 0 THEN i / 3 END g, (i / 100)::DECIMAL(4, 1) h, (-i * 1e15)::DECIMAL(30, 3) j,
            md5(i::TEXT) k, 'v' || i %% 9 l, md5(i::TEXT)::UUID m, make_timestamp(i * 1000000)::TIMESTAMP_MS n,
            make_timestamp(i)::TIMESTAMP_NS o, [i, NULL, i + 1] p, {'x': i, 'y': [{'z': i %% 2 = 0}]} q, MAP {'k': i} r
          FROM range(20000) t(i)) TO '%s' (COMPRESSION %s, PARQUET_VERSION %s, ROW_GROUP_SIZE 8192)
        """
            .formatted(file, codec, version));
    duckDb.assertSameRows(fixture.copyFile(file, directory), file);
  }

  @Test
  void readsMillisecondIntervals() throws SQLException {
    Path file = writeFile("a.parquet", "SELECT INTERVAL '14 months 3 days 1.5 seconds' AS a");
    assertThat(fixture.readRows(fixture.createFileScan(file)))
        .containsExactly(
            List.of(new ScalarValue.Int128Value(Intervals.packHigh(14, 3), 1_500_000)));
  }

  @Test
  void unitesColumnsByName() throws SQLException {
    writeFile("a.parquet", "SELECT 1::INTEGER AS id, 'x' AS name");
    writeFile("b.parquet", "SELECT 3 AS extra, 2::BIGINT AS ID");
    assertThat(fixture.tableStore.openParquetFiles(directory.toString()).getColumns())
        .extracting(column -> column.name() + " " + column.type())
        .containsExactly("id bigint", "name text", "extra integer");
    assertThat(fixture.readRows(fixture.createFileScan(directory.resolve("*.parquet"))))
        .containsExactly(
            List.of(new LongValue(1), ScalarValue.ofText("x"), ScalarValue.ofNull()),
            List.of(new LongValue(2), ScalarValue.ofNull(), new LongValue(3)));
    Path conflicting = writeFile("c.parquet", "SELECT 'text' AS id");
    assertThatThrownBy(() -> fixture.createFileScan(directory))
        .hasMessageContaining(conflicting.toString())
        .hasMessageContaining("has type text");
  }

  @Test
  void expandsPatterns() throws Exception {
    Files.createDirectories(directory.resolve("day=1"));
    writeFile("top[1].parquet", "SELECT 1 AS a");
    writeFile("day=1/nested.parquet", "SELECT 1 AS b");
    assertThat(getColumnNames("*.parquet")).containsExactly("a");
    assertThat(getColumnNames("top[1].parquet")).containsExactly("a");
    assertThat(getColumnNames("day=?/*")).containsExactly("b", "day");
    assertThat(getColumnNames("**/*.parquet")).containsExactly("b", "a", "day");
    assertThatThrownBy(() -> getColumnNames("*.csv")).hasMessageContaining("no file matches");
    assertThatThrownBy(() -> getColumnNames("*[")).hasMessageContaining("invalid file pattern");
  }

  private List<String> getColumnNames(String pattern) {
    return fixture.tableStore.openParquetFiles(directory + "/" + pattern).getColumns().stream()
        .map(TableColumn::name)
        .toList();
  }

  @Test
  void doesNotServeReplacedFileFromCache() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS a");
    assertThat(fixture.readRows(fixture.createFileScan(file)))
        .containsExactly(List.of(new LongValue(1)));
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(writeFile("a.parquet", "SELECT 2 AS a"), modifiedTime);
    assertThat(fixture.readRows(fixture.createFileScan(file)))
        .containsExactly(List.of(new LongValue(2)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "{a: 1}; {a: 2, b: 'x'}; (1,); (2,x)",
        "{lat: 1, lon: 2}; {lon: 4, LAT: 3}; (1,2); (3,4)",
        "12.34::DECIMAL(4, 2); 166.4713::DECIMAL(20, 4); 12.3400; 166.4713",
        "7::BIGINT; 0.5::DOUBLE; 7; 0.5",
        "0.5::DECIMAL(2, 1); 7; 0.5; 7.0",
        "[1]; [5000000000]; {1}; {5000000000}"
      })
  void unitesTypes(String first, String second, String expectedFirst, String expectedSecond)
      throws SQLException {
    writeFile("a.parquet", "SELECT %s AS v".formatted(first));
    writeFile("b.parquet", "SELECT %s AS v".formatted(second));
    assertThat(fixture.readTextRows(fixture.createFileScan(directory)))
        .containsExactly(expectedFirst, expectedSecond);
  }

  @Test
  void readsNullTypeAsAnyType() throws Exception {
    Path file =
        writeFile(
            "a.parquet", "SELECT NULL::INT AS a, NULL::INT AS b, [NULL::INT] AS c, []::INT[] AS d");
    byte[] bytes = Files.readAllBytes(file);
    int footerLength = LittleEndian.getInt(bytes, bytes.length - 8);
    int footerStart = bytes.length - 8 - footerLength;
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, footerStart, footerLength));
    for (SchemaElement element : metadata.schema) {
      if (element.isSetType()) {
        element.setLogicalType(LogicalType.UNKNOWN(new NullType())).unsetConverted_type();
      }
    }
    ByteSink output = new ByteSink();
    output.write(bytes, 0, footerStart);
    Util.writeFileMetaData(metadata, output);
    output.writeInt(output.getSize() - footerStart);
    output.write(bytes, bytes.length - 4, 4);
    Files.write(file, output.toByteArray());
    writeFile("b.parquet", "SELECT 'late' AS a, {x: 1} AS b, [{x: 2}] AS c, ['a'] AS d");

    TableScan scan = fixture.createFileScan(directory);
    assertThat(fixture.tableStore.getStatistics(scan.source()).rowCount()).isEqualTo(2);
    assertThat(fixture.readTextRows(scan))
        .containsExactly("null|null|{NULL}|{}", "late|(1)|{(2)}|{a}");
  }

  @Test
  void readsPartitionDirectoriesBelowTheArgument() throws Exception {
    for (String partition :
        List.of(
            "day=2026-03-15/n=7/hub=a%2Fb+c",
            "day=2026-03-16/n=__HIVE_DEFAULT_PARTITION__/hub=007")) {
      Files.createDirectories(directory.resolve(partition));
      writeFile(partition + "/a.parquet", "SELECT 1 AS id");
    }
    assertThat(fixture.readTextRows(fixture.createFileScan(directory)))
        .containsExactly("1|2026-03-15|7|a/b+c", "1|2026-03-16|null|007");
    assertThat(fixture.createFileScan(directory).outputs())
        .extracting(column -> column.type().toString())
        .containsExactly("integer", "date", "bigint", "text");
    assertThat(getColumnNames("day=2026-03-15")).containsExactly("id", "n", "hub");
  }

  /** The stored values are what Spark writes for midnight of 0001-01-01 in Berlin. */
  @Test
  void convertsSparksLegacyCalendar() throws SQLException {
    String copy =
        """
        COPY (SELECT DATE '1970-01-01' - 719164 AS d, to_timestamp(-62135773200) AS t, DATE '2026-03-15' AS recent)
        TO '%s' (KV_METADATA {%s})
        """;
    Path file = directory.resolve("a.parquet");
    duckDb.executeStatement(
        copy.formatted(
            file,
            "'org.apache.spark.version': '4.1.2', 'org.apache.spark.legacyDateTime': '', 'org.apache.spark.timeZone': 'Europe/Berlin'"));
    assertThat(fixture.readTextRows(fixture.createFileScan(file)))
        .containsExactly("0001-01-01|0001-12-31 23:06:32+00 BC|2026-03-15");
    duckDb.executeStatement(copy.formatted(file, "'org.apache.spark.version': '2.4.8'"));
    assertThatThrownBy(() -> fixture.readRows(fixture.createFileScan(file)))
        .hasMessageContaining("time zone");
  }
}
