package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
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
    assertThat(getColumnNames("day=?/*")).containsExactly("b");
    assertThat(getColumnNames("**/*.parquet")).containsExactly("b", "a");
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
    writeFile("a.parquet", "SELECT 2 AS a");
    assertThat(fixture.readRows(fixture.createFileScan(file)))
        .containsExactly(List.of(new LongValue(2)));
  }
}
