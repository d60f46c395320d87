package io.crossdock.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.aggregate.sum.BinnedSumAccumulator;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AggregateFunctionTest {
  private static final DataType WIDE = DataType.ofNumeric(38, 0);
  private static final BigDecimal LARGEST = new BigDecimal("9".repeat(38));

  private final Random random = new Random(1);

  @Test
  void exactSumsSurviveIntermediateOverflow() {
    assertThat(
            aggregate("sum", WIDE, LARGEST, LARGEST, LARGEST, LARGEST.negate(), LARGEST.negate()))
        .isEqualTo(LARGEST);
    assertThat(aggregate("sum", DataType.BIGINT, Long.MIN_VALUE))
        .isEqualTo(BigDecimal.valueOf(Long.MIN_VALUE));
    assertThat(aggregate("sum", DataType.BIGINT, Long.MIN_VALUE + 1, -1L, 0L))
        .isEqualTo(BigDecimal.valueOf(Long.MIN_VALUE));
    assertThat(aggregate("sum", DataType.INTEGER, Integer.MAX_VALUE, 1, null)).isEqualTo(1L << 31);
    assertThat(aggregate("sum", DataType.INTEGER, null, null)).isNull();
    assertFails(
        () -> aggregate("sum", WIDE, LARGEST, BigDecimal.ONE), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @Test
  void averagesAreRounded() {
    assertThat(aggregate("avg", DataType.INTEGER, 1, 2, 2, null))
        .isEqualTo(new BigDecimal("1.6666666666666667"));
    assertThat(aggregate("avg", DataType.BIGINT, Long.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(BigDecimal.valueOf(Long.MAX_VALUE));
    assertThat(aggregate("avg", DataType.DOUBLE, 1.0, 2.0)).isEqualTo(1.5);
    assertThat(
            aggregate("avg", DataType.INTERVAL, createInterval(1, 0, 0), createInterval(0, 1, 0)))
        .isEqualTo(createInterval(0, 15, Intervals.MICROS_PER_DAY / 2));
  }

  @Test
  void floatingPointSumIsCorrectlyRoundedInAnyOrder() {
    Double[] values =
        Stream.generate(() -> random.nextGaussian() * Math.pow(10, random.nextInt(16)))
            .limit(20_000)
            .toArray(Double[]::new);
    double expected =
        Stream.of(values)
            .map(BigDecimal::new)
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .doubleValue();
    assertThat(aggregate("sum", DataType.DOUBLE, (Object[]) values)).isEqualTo(expected);
    aggregate(
        "sum",
        DataType.DOUBLE,
        Stream.generate(() -> Math.scalb(random.nextGaussian(), random.nextInt(2000) - 1070))
            .limit(2000)
            .toArray());
  }

  @Test
  void floatingPointSumHandlesSpecialValues() {
    assertThat(aggregate("sum", DataType.DOUBLE, Double.MIN_VALUE, Double.MIN_VALUE, 0.0))
        .isEqualTo(2 * Double.MIN_VALUE);
    assertThat(aggregate("sum", DataType.DOUBLE, 0.0)).isEqualTo(0.0);
    assertThat(
            aggregate(
                "sum", DataType.DOUBLE, Double.MAX_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE))
        .isEqualTo(Double.MAX_VALUE);
    assertThat(aggregate("sum", DataType.DOUBLE, 1.0, Double.NEGATIVE_INFINITY))
        .isEqualTo(Double.NEGATIVE_INFINITY);
    assertThat(
            aggregate("sum", DataType.DOUBLE, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY))
        .isEqualTo(Double.NaN);
    assertFails(
        () -> aggregate("sum", DataType.DOUBLE, Double.MAX_VALUE, Double.MAX_VALUE),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @Test
  void floatingPointBinsCarryAfterMillionsOfRows() {
    BinnedSumAccumulator sum = new BinnedSumAccumulator(BinnedSumAccumulator.DEFAULT_BIN_COUNT);
    sum.ensureGroupCount(2);
    double value = -Math.nextDown(64.0);
    for (int i = 0; i < 1 << 25; i++) {
      sum.addValue(0, value);
    }
    List<FlatVector> states =
        BinnedSumAccumulator.getStateTypes(BinnedSumAccumulator.DEFAULT_BIN_COUNT).stream()
            .map(FlatVector::create)
            .toList();
    sum.readStates(new int[] {0, 0}, 2, states);
    sum.mergeStates(new int[] {1, 1}, states, 2);
    assertThat(sum.getTotal(1)).isEqualByComparingTo(new BigDecimal(value * (1 << 26)));
  }

  @Test
  void extremesFollowTheOrderOfPostgresql() {
    assertThat(aggregate("max", DataType.DOUBLE, Double.NaN, Double.POSITIVE_INFINITY, -1.0))
        .isEqualTo(Double.NaN);
    assertThat(aggregate("min", DataType.DOUBLE, Double.NaN, -2.5, -1.0, null)).isEqualTo(-2.5);
    assertThat(aggregate("max", DataType.BIGINT, Long.MIN_VALUE)).isEqualTo(Long.MIN_VALUE);
    assertThat(aggregate("bool_and", DataType.BOOLEAN, true, null, false)).isEqualTo(false);
    assertThat(aggregate("bool_or", DataType.BOOLEAN, true, null, false)).isEqualTo(true);
    assertThat(aggregate("bit_xor", DataType.INTEGER, 5, 3, null)).isEqualTo(6L);
    assertThat(aggregate("any_value", DataType.TEXT, null, "b", "a")).isEqualTo("a");
    assertThat(
            aggregate(
                "max",
                DataType.TEXT,
                IntStream.range(0, 9000).mapToObj("%04d"::formatted).toArray()))
        .isEqualTo("8999");
  }

  @Test
  void singleValueRejectsASecondRow() {
    assertThat(aggregate("single_value", DataType.TEXT)).isNull();
    assertThat(aggregate("single_value", DataType.TEXT, "a")).isEqualTo("a");
    assertFails(
        () -> aggregate("single_value", DataType.TEXT, "a", null), SqlState.CARDINALITY_VIOLATION);
  }

  @Test
  void varianceDoesNotCancel() {
    assertThat(aggregate("var_samp", DataType.DOUBLE, 1e15 + 1, 1e15 + 2, 1e15 + 3)).isEqualTo(1.0);
    assertThat(aggregate("stddev_pop", DataType.DOUBLE, 0.1, 0.1, 0.1)).isEqualTo(0.0);
    assertThat(aggregate("stddev", DataType.DOUBLE, 0.1)).isNull();
    assertThat(aggregate("var_pop", DataType.DOUBLE, 0.1, Double.POSITIVE_INFINITY))
        .isEqualTo(Double.NaN);
    assertThat(
            (BigDecimal) aggregate("variance", DataType.BIGINT, Long.MAX_VALUE, Long.MAX_VALUE - 1))
        .isEqualByComparingTo("0.5");
    assertThat(
            (BigDecimal)
                aggregate(
                    "stddev_pop",
                    DataType.ofNumeric(5, 2),
                    new BigDecimal("1.50"),
                    new BigDecimal("2.00")))
        .isEqualByComparingTo("0.25");
  }

  @Test
  void regressionFindsALine() {
    List<List<Object>> rows =
        List.of(
            TestRows.createRow(5.0, 1.0),
            TestRows.createRow(7.0, 2.0),
            TestRows.createRow(9.0, 3.0),
            TestRows.createRow(null, 9.0));
    Map.of(
            "regr_slope",
            2.0,
            "regr_intercept",
            3.0,
            "corr",
            1.0,
            "regr_r2",
            1.0,
            "covar_samp",
            2.0,
            "regr_count",
            3L,
            "regr_avgx",
            2.0,
            "regr_syy",
            8.0)
        .forEach((name, expected) ->
            assertThat(
                    aggregateRows(name, List.of(DataType.DOUBLE, DataType.DOUBLE), rows, List.of()))
                .as(name)
                .isEqualTo(expected));
  }

  @Test
  void sketchesStayWithinTheirError() {
    for (int count : new int[] {0, 20, 5000, 100_000}) {
      Object[] values = LongStream.range(0, count).boxed().toArray();
      assertThat((Long) aggregate("approx_count_distinct", DataType.BIGINT, values))
          .isBetween(Math.round(count * 0.975), Math.round(count * 1.025));
    }
    List<List<Object>> rows =
        IntStream.rangeClosed(-9999, 10_000).mapToObj(i -> TestRows.createRow((double) i)).toList();
    assertThat(
            (Double)
                aggregateRows(
                    "approx_percentile",
                    List.of(DataType.DOUBLE),
                    rows,
                    List.of(createFraction(0.1))))
        .isBetween(-8000.0, -7968.0);
  }

  @Test
  void orderedCallsSortTheirRows() {
    PlanRunner runner = new PlanRunner(new TestContext(), 1);
    PlanNode.TableScan table =
        runner.createTable(
            List.of(DataType.TEXT, DataType.DOUBLE),
            List.of(
                TestRows.createRow("b", 1.0),
                TestRows.createRow(null, 4.0),
                TestRows.createRow("a", 2.0),
                TestRows.createRow("b", 8.0),
                TestRows.createRow("c", null)));
    Column text = table.outputs().get(0);
    Column number = table.outputs().get(1);
    DataType arrayType = DataType.ofArray(DataType.DOUBLE);
    Expression fractions =
        new Expression.Literal(arrayType, TestRows.toScalar(arrayType, List.of(0.0, 0.5, 1.0)));
    SortKey descending = new SortKey(number, false, true);
    List<AggregateCall> calls =
        List.of(
            AggregationPlans.createCall(runner, "array_agg", text),
            AggregationPlans.modifyCall(
                AggregationPlans.createCall(
                    runner, "string_agg", text, Expression.Literal.ofText(", ")),
                false,
                null,
                descending),
            AggregationPlans.modifyCall(
                AggregationPlans.createCall(runner, "array_agg", text), true, null),
            AggregationPlans.modifyCall(
                AggregationPlans.createCall(runner, "mode", text),
                false,
                null,
                SortKey.ofAscending(text)),
            AggregationPlans.modifyCall(
                AggregationPlans.createCall(runner, "percentile_cont", fractions, number),
                false,
                null,
                SortKey.ofAscending(number)),
            AggregationPlans.modifyCall(
                AggregationPlans.createCall(runner, "percentile_disc", createFraction(0.5), number),
                false,
                null,
                descending));
    assertThat(runner.runPlan(AggregationPlans.createSingle(table, List.of(), calls)).getFirst())
        .containsExactly(
            Arrays.asList("b", null, "a", "b", "c"),
            "c, b, a, b",
            Arrays.asList("a", "b", "c", null),
            "b",
            List.of(1.0, 3.0, 8.0),
            4.0);
  }

  @Test
  void unknownSignatureIsAnUndefinedFunction() {
    assertFails(
        () -> AggregateRegistry.resolve("sum", List.of(DataType.TEXT)),
        SqlState.UNDEFINED_FUNCTION);
  }

  private Object aggregate(String name, DataType type, Object... values) {
    return aggregateRows(
        name, List.of(type), Stream.of(values).map(Collections::singletonList).toList(), List.of());
  }

  /**
   * Returns the result of a single step, after checking that merging the states of one row and of
   * many rows gives the same.
   */
  private Object aggregateRows(
      String name, List<DataType> types, List<List<Object>> rows, List<Expression> literals) {
    List<Object> results = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      PlanRunner runner = new PlanRunner(new TestContext(), attempt);
      List<List<Object>> shuffledRows = new ArrayList<>(rows);
      Collections.shuffle(shuffledRows, random);
      PlanNode.TableScan table = runner.createTable(types, shuffledRows);
      AggregateCall call =
          AggregationPlans.createCall(
              runner,
              name,
              Stream.concat(table.outputs().stream(), literals.stream())
                  .toArray(Expression[]::new));
      if (attempt == 0) {
        results.add(
            runner
                .runPlan(AggregationPlans.createSingle(table, List.of(), List.of(call)))
                .getFirst()
                .getFirst());
      } else {
        results.add(mergePartialStates(call, table, shuffledRows, attempt == 1 ? 1 : 700));
      }
    }
    assertThat(results).as(name).containsOnly(results.getFirst());
    return results.getFirst();
  }

  private Object mergePartialStates(
      AggregateCall call, PlanNode.TableScan table, List<List<Object>> rows, int rowsPerState) {
    AggregateSet partial = new AggregateSet(List.of(call), table.outputs());
    AggregateSet merged = new AggregateSet(List.of(call), List.of());
    merged.ensureGroupCount(1);
    // The last partial group has no rows.
    int[] stateIds = IntStream.rangeClosed(0, Math.ceilDiv(rows.size(), rowsPerState)).toArray();
    partial.ensureGroupCount(stateIds.length);
    int offset = 0;
    for (RowBatch batch : TestRows.createBatches(table.getOutputTypes(), rows, random)) {
      partial.addRows(
          IntStream.range(offset, offset + batch.rowCount())
              .map(row -> row / rowsPerState)
              .toArray(),
          batch);
      offset += batch.rowCount();
    }
    merged.mergeStates(
        new int[stateIds.length], partial.readStates(stateIds, stateIds.length), stateIds.length);
    return TestRows.readRows(new RowBatch(merged.readResults(new int[1], 1), 1))
        .getFirst()
        .getFirst();
  }

  private static Expression createFraction(double fraction) {
    return new Expression.Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(fraction));
  }

  private static ScalarValue createInterval(int months, int days, long micros) {
    return new ScalarValue.Int128Value(Intervals.packHigh(months, days), micros);
  }

  private static void assertFails(Runnable action, SqlState expectedState) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            QueryException.class, e -> assertThat(e.getSqlState()).isEqualTo(expectedState));
  }

  @Test
  void approximatePercentileBoundsTheRankErrorInAnyOrder() {
    // Epoch seconds of one day, and outliers.
    List<List<Object>> rows = new ArrayList<>();
    IntStream.range(0, 86_400).forEach(i -> rows.add(TestRows.createRow(1_772_323_200.0 + i)));
    List.of(0.0, -1e300, 1e300).forEach(outlier -> rows.add(TestRows.createRow(outlier)));
    List<Expression> fraction = List.of(createFraction(0.5));
    Object median = aggregateRows("approx_percentile", List.of(DataType.DOUBLE), rows, fraction);
    assertThat((Double) median - 1_772_323_200).isBetween(43_150.0, 43_200.0);
    Collections.shuffle(rows, new Random(1));
    assertThat(aggregateRows("approx_percentile", List.of(DataType.DOUBLE), rows, fraction))
        .isEqualTo(median);
  }
}
