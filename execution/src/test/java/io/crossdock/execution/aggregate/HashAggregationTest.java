package io.crossdock.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashAggregationTest {
  @Test
  void agreesWithReferenceInMemory() {
    for (int seed = 0; seed < 40; seed++) {
      checkAggregation(seed, seed % 8 == 0 ? 0 : 5000, new TestContext());
    }
  }

  @Test
  void agreesWithReferenceWhenItSpillsAndBypasses() {
    long spilledRowCount = 0;
    long bypassedRowCount = 0;
    for (int seed = 100; seed < 116; seed++) {
      TestContext context = new TestContext(1 << 20, 400_000);
      checkAggregation(seed, 30_000, context);
      spilledRowCount += context.getMetric("spilled_rows");
      bypassedRowCount += context.getMetric("aggregation_bypassed_rows");
    }
    assertThat(spilledRowCount).isPositive();
    assertThat(bypassedRowCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {-70_000, 5_000_000_000L, Long.MAX_VALUE - 1_000_000, Long.MIN_VALUE})
  void aggregatesDenseKeysWithNullsOutliersAndLittleMemory(long firstKey) {
    Random random = new Random(firstKey);
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < 250_000; i++) {
      // The keys drift upwards until the smaller pool is exhausted, and then include outliers.
      long denseKey = firstKey + random.nextInt(100_000) + (i < 150_000 ? 0 : 3L * i);
      long key =
          i > 200_000 && i % 3 == 0 ? random.nextLong(20_000) * 0x9E3779B97F4A7C15L : denseKey;
      rows.add(
          TestRows.createRow(
              i % 1000 == 0 ? null : key, i % 7 == 0 ? null : random.nextLong(), null, null));
    }
    var expected =
        TestRows.countRows(aggregateRows(rows, 1).stream().map(row -> row.subList(0, 4)).toList());
    for (int variant = 0; variant < 4; variant++) {
      TestContext context = variant < 2 ? new TestContext() : new TestContext(24 << 20, 400_000);
      PlanRunner runner = new PlanRunner(context, variant);
      PlanNode.TableScan table =
          runner.createTable(
              List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.BOOLEAN), rows);
      List<Column> keys = table.outputs().subList(0, 1);
      List<AggregateCall> calls =
          List.of(
              AggregationPlans.createCall(runner, "count"),
              AggregationPlans.createCall(runner, "sum", table.outputs().get(1)),
              AggregationPlans.createCall(runner, "min", table.outputs().get(1)));
      PlanNode plan =
          variant % 2 == 0
              ? AggregationPlans.createSingle(table, keys, calls)
              : AggregationPlans.createPartialAndFinal(runner, table, keys, calls);
      assertThat(TestRows.countRows(runner.runPlan(plan)).equals(expected))
          .as("variant %d", variant)
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "sum", "min"})
  void findsOrderedGroupsWhoseStatesAreEmptyOrZero(String function) {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      List<List<Object>> rows = new ArrayList<>();
      for (int run = 0; run < 4; run++) {
        long key = seed < 2 ? Long.MAX_VALUE - 9000 : -5000;
        boolean hasNulls = run == seed % 4;
        for (int i = 0; i < 12_000; i++) {
          key += seed >= 4 && i % 300 == 0 ? 1 << 20 : random.nextInt(4);
          Long value = hasNulls && random.nextBoolean() ? null : random.nextLong(-1, 2);
          rows.add(TestRows.createRow(key, value, null, null));
        }
      }
      PlanRunner runner = new PlanRunner(new TestContext(), seed);
      PlanNode.TableScan table =
          runner.createTable(
              List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.BOOLEAN), rows);
      List<Column> keys = table.outputs().subList(0, 1);
      int callIndex = List.of("count", "sum", "min").indexOf(function);
      List<AggregateCall> calls =
          List.of(
              AggregationPlans.createCall(
                  runner, function, table.outputs().get(Math.min(callIndex, 1))));
      PlanNode plan =
          seed % 2 == 0
              ? AggregationPlans.createSingle(table, keys, calls)
              : AggregationPlans.createPartialAndFinal(runner, table, keys, calls);
      List<List<Object>> expected =
          aggregateRows(rows, 1).stream()
              .map(row -> TestRows.createRow(row.getFirst(), row.get(1 + callIndex)))
              .toList();
      assertThat(TestRows.countRows(runner.runPlan(plan)).equals(TestRows.countRows(expected)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void stateThatExceedsThePoolFailsWithOutOfMemory() {
    TestContext context = new TestContext(100_000, 10_000);
    PlanRunner runner = new PlanRunner(context, 1);
    PlanNode.TableScan table =
        runner.createTable(
            List.of(DataType.BIGINT),
            LongStream.range(0, 50_000).mapToObj(i -> TestRows.createRow(i)).toList());
    PlanNode plan =
        AggregationPlans.createSingle(
            table,
            List.of(),
            List.of(AggregationPlans.createCall(runner, "array_agg", table.outputs().getFirst())));
    assertThatThrownBy(() -> runner.runPlan(plan))
        .satisfies(e ->
            assertThat(QueryException.from(e).getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    context.assertReleased();
  }

  @Test
  void formOfAKeyDoesNotDependOnInputOrder() {
    for (List<Double> values : List.of(List.of(0.0, -0.0), List.of(-0.0, 0.0))) {
      PlanRunner runner = new PlanRunner(new TestContext(), 1);
      PlanNode.TableScan table =
          runner.createTable(
              List.of(DataType.DOUBLE),
              values.stream().map(value -> TestRows.createRow(value)).toList());
      assertThat(
              runner.runPlan(
                  AggregationPlans.createPartialAndFinal(
                      runner, table, table.outputs(), List.of())))
          .containsExactly(List.of(-0.0));
    }
  }

  private static void checkAggregation(int seed, int rowCount, TestContext context) {
    Random random = new Random(seed);
    int keyCount = random.nextInt(4);
    List<RandomColumn> columns =
        new ArrayList<>(
            Stream.generate(() -> RandomColumn.create(random, 1 << random.nextInt(18)))
                .limit(keyCount)
                .toList());
    columns.add(new RandomColumn(DataType.BIGINT, 40, 0x9E3779B97F4A7C15L, 0.2));
    columns.add(new RandomColumn(DataType.TEXT, 5000, 1_000_003, 0.2));
    columns.add(new RandomColumn(DataType.BOOLEAN, 2, 1, 0.2));
    List<List<Object>> rows =
        Stream.generate(() -> columns.stream().map(column -> column.generateValue(random)).toList())
            .limit(rowCount)
            .toList();
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode.TableScan table =
        runner.createTable(columns.stream().map(RandomColumn::type).toList(), rows);
    List<Column> keys = table.outputs().subList(0, keyCount);
    Column number = table.outputs().get(keyCount);
    List<AggregateCall> calls =
        new ArrayList<>(
            List.of(
                AggregationPlans.createCall(runner, "count"),
                AggregationPlans.createCall(runner, "sum", number),
                AggregationPlans.createCall(runner, "min", number),
                AggregationPlans.createCall(runner, "max", table.outputs().get(keyCount + 1)),
                AggregationPlans.modifyCall(
                    AggregationPlans.createCall(runner, "count", number),
                    false,
                    table.outputs().getLast())));
    boolean isSingle = seed % 2 == 0;
    if (seed % 4 != 1) {
      calls.add(
          AggregationPlans.modifyCall(
              AggregationPlans.createCall(runner, "count", number), true, null));
    }
    PlanNode plan =
        isSingle
            ? AggregationPlans.createSingle(table, keys, calls)
            : AggregationPlans.createPartialAndFinal(runner, table, keys, calls);
    List<List<Object>> expected =
        aggregateRows(rows, keyCount).stream()
            .map(row -> row.subList(0, keyCount + calls.size()))
            .toList();
    assertThat(TestRows.countRows(runner.runPlan(plan)).equals(TestRows.countRows(expected)))
        .as("seed %d", seed)
        .isTrue();
  }

  private static List<List<Object>> aggregateRows(List<List<Object>> rows, int keyCount) {
    Map<List<Object>, List<List<Object>>> groups =
        new HashMap<>(
            rows.stream().collect(Collectors.groupingBy(row -> row.subList(0, keyCount))));
    if (keyCount == 0) {
      groups.putIfAbsent(List.of(), List.of());
    }
    List<List<Object>> output = new ArrayList<>();
    groups.forEach((key, members) -> {
      List<Long> numbers =
          members.stream().map(row -> (Long) row.get(keyCount)).filter(Objects::nonNull).toList();
      List<Object> result = new ArrayList<>(key);
      result.add((long) members.size());
      result.add(numbers.stream().map(BigDecimal::valueOf).reduce(BigDecimal::add).orElse(null));
      result.add(numbers.stream().min(Long::compare).orElse(null));
      result.add(
          members.stream()
              .map(row -> (String) row.get(keyCount + 1))
              .filter(Objects::nonNull)
              .max(String::compareTo)
              .orElse(null));
      result.add(
          members.stream()
              .filter(row -> row.get(keyCount) != null && Objects.equals(row.getLast(), true))
              .count());
      result.add(numbers.stream().distinct().count());
      output.add(result);
    });
    return output;
  }
}
