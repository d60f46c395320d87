package io.crossdock.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctOperatorTest {
  private static final List<DataType> TYPES =
      List.of(DataType.INTEGER, DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.BOOLEAN);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithReferenceWhenTheKeysLeaveTheSampledRanges(boolean hasLittleMemory) {
    int packedRunCount = 0;
    int spilledRunCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed * 7919L);
      List<DataType> types =
          Stream.generate(() -> TYPES.get(random.nextInt(TYPES.size())))
              .limit(1 + seed % 3)
              .toList();
      List<List<Object>> rows = new ArrayList<>();
      for (int phase = 0; phase <= seed % 5 / 2; phase++) {
        int maxStringBits = phase == 0 ? 6 : 17;
        List<RandomColumn> columns =
            types.stream().map(type -> createColumn(type, maxStringBits, random)).toList();
        for (int i = random.nextInt(45_000); i >= 0; i--) {
          rows.add(
              !rows.isEmpty() && random.nextInt(3) == 0
                  ? rows.get(random.nextInt(rows.size()))
                  : columns.stream().map(column -> column.generateValue(random)).toList());
        }
      }
      TestContext context = hasLittleMemory ? new TestContext(500_000, 400_000) : new TestContext();
      checkDistinctRows(types, rows, context, seed);
      if (context.getMetric("distinct_packed_rows") > 0) {
        packedRunCount++;
        spilledRunCount += context.getMetric("spilled_rows") > 0 ? 1 : 0;
      }
    }
    assertThat(packedRunCount).isGreaterThan(10);
    assertThat(spilledRunCount > 0).isEqualTo(hasLittleMemory);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, Long.MAX_VALUE - (1L << 40)})
  void distinguishesTheExtremesOfBigintAndNull(long firstKey) {
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      List<List<Object>> rows = new ArrayList<>();
      for (int i = 0; i < 12_000; i++) {
        long extreme = Long.MAX_VALUE + random.nextInt(-3, 5);
        long key = i > 9000 && i % 2 == 0 ? extreme : firstKey + (random.nextLong(4096) << 28);
        rows.add(TestRows.createRow(i > 5000 && i % 101 == 0 ? null : key));
      }
      checkDistinctRows(List.of(DataType.BIGINT), rows, new TestContext(), seed);
    }
  }

  @Test
  void packsOrderedKeysButLeavesFewCombinationsToAnArray() {
    for (long keyCount : List.of(50L, 1_000_000L)) {
      List<List<Object>> rows =
          LongStream.range(0, 100_000)
              .mapToObj(i -> TestRows.createRow(i / 3 % keyCount, i % 2))
              .toList();
      TestContext context = new TestContext();
      checkDistinctRows(List.of(DataType.BIGINT, DataType.BIGINT), rows, context, 0);
      assertThat(context.getMetric("distinct_packed_rows") == rows.size()).isEqualTo(keyCount > 50);
    }
  }

  private static RandomColumn createColumn(DataType type, int maxStringBits, Random random) {
    RandomColumn column =
        RandomColumn.create(random, 1 << random.nextInt(type.hasByteOrder() ? maxStringBits : 18));
    return new RandomColumn(type, column.distinctCount(), column.stride(), column.nullFraction());
  }

  private static void checkDistinctRows(
      List<DataType> types, List<List<Object>> rows, TestContext context, int seed) {
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode.TableScan table = runner.createTable(types, rows);
    List<Column> keys = table.outputs().reversed();
    PlanNode plan =
        seed % 2 == 0
            ? AggregationPlans.createSingle(table, keys, List.of())
            : AggregationPlans.createPartialAndFinal(runner, table, keys, List.of());
    var expected = TestRows.countRows(rows.stream().distinct().map(List::reversed).toList());
    assertThat(TestRows.countRows(runner.runPlan(plan)).equals(expected))
        .as("seed %d", seed)
        .isTrue();
  }
}
