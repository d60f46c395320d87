package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks, by the scan's counters, that each kind of pruning and the cache avoid work. */
class ScanPruningTest {
  private static final int ROW_COUNT = 400_000;

  @TempDir static Path directory;
  static Path file;

  @BeforeAll
  static void writeFile() throws SQLException {
    Path source = directory.resolve("source.parquet");
    try (DuckDb duckDb = new DuckDb();
        ParquetFixture fixture = new ParquetFixture(false)) {
      duckDb.executeStatement(
          "COPY (SELECT i AS id, md5(i::TEXT) AS code, i %% 7 AS divisor, (hash(i) >> 1)::BIGINT AS token FROM range(%d) t(i)) TO '%s'"
              .formatted(ROW_COUNT, source));
      file = fixture.copyFile(source, directory);
    }
  }

  private static Expression compareColumn(
      TableScan scan, int columnIndex, ComparisonOperator operator, long value) {
    return new Expression.Comparison(
        operator, scan.outputs().get(columnIndex), Literal.ofLong(DataType.BIGINT, value));
  }

  @Test
  void readsOnlyThePagesOfASortedRange() throws Exception {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      TableScan scan = fixture.createFileScan(file);
      assertThat(
              fixture.readRows(
                  ParquetFixture.withFilter(
                      scan, compareColumn(scan, 0, ComparisonOperator.EQUAL, 200_000))))
          .hasSize(1);
      assertThat(fixture.getMetric("scanned_rows")).isEqualTo(8192);
      assertThat(fixture.getMetric("scan_read_bytes")).isLessThan(Files.size(file) / 30);
    }
  }

  @Test
  void skipsRowGroupsByBloomFilter() throws SQLException {
    try (ParquetFixture fixture = new ParquetFixture(false);
        DuckDb duckDb = new DuckDb()) {
      TableScan scan = fixture.createFileScan(file);
      String code = duckDb.queryStrings("SELECT md5('5')").getFirst();
      long token = Long.parseLong(duckDb.queryStrings("SELECT hash(5::BIGINT) >> 1").getFirst());
      for (Expression filter :
          List.of(
              new Expression.Comparison(
                  ComparisonOperator.EQUAL, scan.outputs().get(1), Literal.ofText(code)),
              compareColumn(scan, 3, ComparisonOperator.EQUAL, token))) {
        assertThat(fixture.readRows(ParquetFixture.withFilter(scan, filter))).hasSize(1);
        assertThat(fixture.getMetric("pruned_row_groups")).isPositive();
      }
      // DuckDB probes the same filters with its own hash function.
      assertThat(
              duckDb.queryStrings(
                  "SELECT row_group_id FROM parquet_bloom_probe('%s', 'code', '%s') WHERE NOT bloom_filter_excludes"
                      .formatted(file, code)))
          .contains("0")
          .hasSizeLessThan(3);
      assertThat(
              duckDb.queryStrings(
                  "SELECT row_group_id FROM parquet_bloom_probe('%s', 'token', %d) WHERE NOT bloom_filter_excludes"
                      .formatted(file, token)))
          .contains("0")
          .hasSizeLessThan(3);
    }
  }

  private static TableScan selectCode(TableScan scan, String code) {
    return ParquetFixture.withFilter(
        scan,
        new Expression.Comparison(
            ComparisonOperator.EQUAL, scan.outputs().get(1), Literal.ofText(code)));
  }

  @Test
  void readsOnePartOfEachBloomFilter() {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      assertThat(fixture.readRows(selectCode(fixture.createFileScan(file), "5 is absent")))
          .isEmpty();
      assertThat(fixture.getMetric("pruned_row_groups")).isEqualTo(4);
      assertThat(fixture.getMetric("scan_read_bytes")).isBetween(1L, 4L * 8192);
    }
  }

  @Test
  void readsAForeignBloomFilterWholeOnlyOnce() throws SQLException {
    Path foreignFile = directory.resolve("foreign.parquet");
    try (ParquetFixture fixture = new ParquetFixture(false);
        DuckDb duckDb = new DuckDb()) {
      duckDb.executeStatement(
          "COPY (SELECT i AS id, (i %% 20000)::TEXT AS code FROM range(100000) t(i)) TO '%s' (DICTIONARY_SIZE_LIMIT 30000)"
              .formatted(foreignFile));
      TableScan scan = fixture.createFileScan(foreignFile);
      assertThat(fixture.readRows(selectCode(scan, "5 is absent"))).isEmpty();
      assertThat(fixture.getMetric("pruned_row_groups")).isEqualTo(1);
      assertThat(fixture.readRows(selectCode(scan, "6 is absent"))).isEmpty();
      assertThat(fixture.getMetric("scan_read_bytes")).isLessThanOrEqualTo(4096);
      for (int code = 0; code < 20_000; code += 500) {
        assertThat(fixture.readRows(selectCode(scan, Integer.toString(code)))).hasSize(5);
      }
    }
  }

  @Test
  void doesNotReadColumnWhoseConditionHoldsForAllRows() {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      TableScan scan = fixture.createFileScan(file);
      assertThat(
              fixture.readRows(
                  new TableScan(
                      0,
                      scan.source(),
                      scan.columns(),
                      compareColumn(scan, 0, ComparisonOperator.GREATER_OR_EQUAL, 0),
                      List.of(),
                      false)))
          .hasSize(ROW_COUNT);
      assertThat(fixture.getMetric("scan_read_bytes")).isZero();
    }
  }

  @Test
  void readsOnlyTheBestRowGroupBelowATopN() throws Exception {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      TableScan scan = fixture.createFileScan(file);
      TopNBound bound = new TopNBound(new SortKey(scan.outputs().getFirst(), false, true));
      fixture.runScan(
          scan,
          List.of(new RuntimeFilter(scan.outputs().getFirst(), bound)),
          batch ->
              bound.setLastValue(ScalarValue.readRow(batch.getColumn(0), batch.rowCount() - 1)));
      assertThat(bound.getLastValue()).isEqualTo(new ScalarValue.LongValue(ROW_COUNT - 1));
      assertThat(fixture.getMetric("pruned_row_groups")).isEqualTo(3);
      assertThat(fixture.getMetric("scan_read_bytes")).isLessThan(Files.size(file) / 30);
    }
  }

  @Test
  void keepsGuardBeforeConjunctThatCanFail() {
    try (ParquetFixture fixture = new ParquetFixture(false)) {
      TableScan scan = fixture.createFileScan(file);
      Expression quotient =
          FunctionRegistry.createCall("/", List.of(scan.outputs().get(0), scan.outputs().get(2)));
      Expression filter =
          new Expression.And(
              List.of(
                  compareColumn(scan, 2, ComparisonOperator.NOT_EQUAL, 0),
                  new Expression.Comparison(
                      ComparisonOperator.EQUAL,
                      quotient,
                      Literal.ofLong(DataType.BIGINT, 399_995))));
      assertThat(fixture.readRows(ParquetFixture.withFilter(scan, filter))).hasSize(1);
    }
  }

  @Test
  void servesRepeatedScanFromCacheUntilThePoolEvictsIt() {
    try (ParquetFixture fixture = new ParquetFixture(true)) {
      TableScan scan = fixture.createFileScan(file);
      fixture.runScan(scan, List.of(), _ -> {});
      fixture.runScan(scan, List.of(), _ -> {});
      assertThat(fixture.getMetric("scan_read_bytes")).isZero();
      assertThat(fixture.getMetric("decoded_column_chunks")).isZero();
      try (MemoryReservation reservation = fixture.createReservation()) {
        assertThat(reservation.tryResize(fixture.pool.getCapacityBytes())).isTrue();
        assertThat(fixture.pool.getUsedBytes(MemoryClass.CACHE)).isZero();
      }
      fixture.runScan(scan, List.of(), _ -> {});
      assertThat(fixture.getMetric("cached_column_chunks")).isZero();
    }
  }
}
