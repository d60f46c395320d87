package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads files of the apache/parquet-testing repository, from the directory in the environment
 * variable.
 */
@EnabledIfEnvironmentVariable(named = ParquetCorpusTest.DIRECTORY_VARIABLE, matches = ".+")
class ParquetCorpusTest {
  static final String DIRECTORY_VARIABLE = "CROSSDOCK_PARQUET_TEST_DATA";

  /** DuckDB misreads or rejects these files; their own tests have the expected values. */
  private static final Set<String> FILES_WITHOUT_ORACLE =
      Set.of("int96_from_spark.parquet", "map_no_value.parquet");

  @TempDir Path directory;
  @AutoClose final ParquetFixture fixture = new ParquetFixture(false);

  static List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of(System.getenv(DIRECTORY_VARIABLE)))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).sorted().toList();
    }
  }

  private List<List<ScalarValue>> readFile(String name) {
    return fixture.readRows(
        fixture.createFileScan(Path.of(System.getenv(DIRECTORY_VARIABLE), name)));
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void readsTheSameRowsAsDuckDb(Path file) throws SQLException {
    Path copy = fixture.copyFile(file, directory);
    if (!FILES_WITHOUT_ORACLE.contains(file.getFileName().toString())) {
      try (DuckDb duckDb = new DuckDb()) {
        duckDb.assertSameRows(copy, file);
      }
    }
  }

  /** The files have legacy, truncated, NaN and missing statistics. */
  @ParameterizedTest
  @MethodSource("listFiles")
  void prunesNoMatchingRow(Path file) {
    TableScan scan = fixture.createFileScan(file);
    List<RowBatch> batches = new ArrayList<>();
    fixture.runScan(scan, List.of(), batch -> batches.add(batch.copy()));
    Random random = new Random(1);
    int[] selected = new int[RowBatch.MAX_ROW_COUNT];
    for (Column column : scan.outputs()) {
      for (int i = 0; i < 40 && !batches.isEmpty() && !column.type().isNested(); i++) {
        RowBatch sample = batches.get(random.nextInt(batches.size()));
        ScalarValue value =
            ScalarValue.readRow(sample.getColumn(column.id()), random.nextInt(sample.rowCount()));
        ComparisonOperator operator =
            ComparisonOperator.values()[i % ComparisonOperator.values().length];
        Expression filter =
            value.isNull()
                ? new Expression.IsNull(column)
                : new Expression.Comparison(
                    operator, column, new Expression.Literal(column.type(), value));
        var rowFilter =
            new ExpressionCompiler(scan.outputs(), fixture.getEvaluationContext())
                .compileFilter(filter);
        assertThat(
                fixture
                    .readRows(
                        new TableScan(0, scan.source(), scan.columns(), filter, List.of(), false))
                    .size())
            .as("filter %s", filter)
            .isEqualTo(
                batches.stream().mapToInt(batch -> rowFilter.selectRows(batch, selected)).sum());
      }
    }
  }

  @Test
  void readsMapWithoutValuesAsListOfKeys() {
    List<List<ScalarValue>> rows = readFile("map_no_value.parquet");
    ScalarValue expectedKeys =
        new ScalarValue.ListValue(List.of(new LongValue(7), new LongValue(8), new LongValue(9)));
    assertThat(rows).hasSize(3);
    assertThat(rows.getLast().subList(1, 3)).containsExactly(expectedKeys, expectedKeys);
  }

  @Test
  void readsInt96BeyondTheNanosecondRange() {
    assertThat(readFile("int96_from_spark.parquet"))
        .extracting(List::getFirst)
        .containsExactly(
            new LongValue(1704141296123456L),
            new LongValue(1704070800000000L),
            new LongValue(253402225200000000L),
            new LongValue(1735599600000000L),
            ScalarValue.ofNull(),
            new LongValue(9089380393200000000L));
  }
}
