package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.vector.DataType;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares uncached and cached scans with DuckDB, by bit width, NULL share and selectivity. */
class CachedColumnTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 30, 5000})
  void returnsStoredValues(int rowsPerValue) throws SQLException {
    List<String> values =
        new ArrayList<>(
            List.of("md5(i::TEXT)", "(i % 5)::TEXT", "i / 1 + 0.5", "(i % 9) / 1 + 0.5"));
    for (int bitWidth : List.of(0, 1, 7, 15, 25, 26, 27, 28, 31, 32, 33, 56, 57, 58, 64)) {
      String number =
          "hash(i)::HUGEINT %% (1::HUGEINT << %1$d) - (1::HUGEINT << %1$d) // 2"
              .formatted(bitWidth);
      values.add("(%s)::BIGINT".formatted(number));
      // Miniblocks of narrow and of wide deltas alternate.
      values.add(
          (bitWidth <= 32 ? "(%s)::INTEGER" : "if(i %% 700 < 9, %s, i)::BIGINT").formatted(number));
    }
    for (int delta : List.of(134_217_726, 134_217_728, -134_217_727, -134_217_729)) {
      values.add("i * " + delta);
    }
    values.replaceAll(
        value -> "if(hash(i + 1) %% %d = 0, %s, NULL)".formatted(rowsPerValue, value));
    values.addFirst("(hash(i + 2) % 100)::BIGINT AS percentile");
    Path source = directory.resolve("source.parquet");
    try (DuckDb duckDb = new DuckDb();
        ParquetFixture uncached = new ParquetFixture(false);
        ParquetFixture cached = new ParquetFixture(true)) {
      duckDb.executeStatement(
          "COPY (SELECT %s FROM range(9001) t(i)) TO '%s'"
              .formatted(String.join(", ", values), source));
      TableScan scan = uncached.createFileScan(uncached.copyFile(source, directory));
      for (int percentage : List.of(100, 60, 2)) {
        List<String> expectedRows =
            duckDb.queryStrings(
                "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::TEXT, 'null') FROM '%s' WHERE percentile < %d)"
                    .formatted(source, percentage));
        TableScan filtered =
            ParquetFixture.withFilter(
                scan,
                new Expression.Comparison(
                    ComparisonOperator.LESS,
                    scan.outputs().getFirst(),
                    Expression.Literal.ofLong(DataType.BIGINT, percentage)));
        assertThat(uncached.readTextRows(filtered)).isEqualTo(expectedRows);
        assertThat(cached.readTextRows(filtered)).isEqualTo(expectedRows);
      }
      assertThat(cached.getMetric("cached_column_chunks")).isEqualTo(values.size());
    }
  }
}
