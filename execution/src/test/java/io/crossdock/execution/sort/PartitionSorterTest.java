package io.crossdock.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionSorterTest {
  private static final WindowCall.Frame FRAME =
      new WindowCall.Frame(
          WindowCall.FrameMode.RANGE,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** The expected rows come from the external sort, with a filter that is not a rank bound. */
  @ParameterizedTest
  @ValueSource(strings = {"row_number", "rank", "dense_rank"})
  void boundedRanksEqualThoseOfTheExternalSort(String functionName) {
    for (int seed = 0; seed < 12; seed++) {
      TestContext spilling = new TestContext(20_000, 10_000);
      Map<List<Object>, Long> expected = rankRows(seed, functionName, false, spilling);
      for (TestContext context : List.of(new TestContext(), new TestContext(600_000, 10_000))) {
        assertThat(rankRows(seed, functionName, true, context).equals(expected))
            .as("seed %d", seed)
            .isTrue();
        context.assertReleased();
      }
    }
  }

  private static Map<List<Object>, Long> rankRows(
      int seed, String functionName, boolean isBounded, TestContext context) {
    Random random = new Random(seed + (long) functionName.hashCode());
    DataType keyType = List.of(DataType.TEXT, DataType.BIGINT, DataType.DOUBLE).get(seed / 4);
    List<RandomColumn> generators =
        List.of(
            new RandomColumn(keyType, seed % 2 == 0 ? 30 : 6_000, 37, 0.02),
            RandomColumn.create(random, 2),
            RandomColumn.create(random, 40),
            RandomColumn.create(random, 1_000));
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode input =
        runner.createTable(
            generators.stream().map(RandomColumn::type).toList(),
            Stream.generate(
                    () -> generators.stream().map(column -> column.generateValue(random)).toList())
                .limit(15_000)
                .toList());
    List<Column> columns = input.getOutputColumns();
    Column rank = runner.createColumn(DataType.BIGINT);
    PlanNode window =
        new PlanNode.Window(
            input,
            columns.subList(0, 1 + random.nextInt(2)),
            List.of(new SortKey(columns.get(2), random.nextBoolean(), random.nextBoolean())),
            List.of(new WindowCall(rank, functionName, List.of(), null, false, FRAME)));
    Expression maxRank = Expression.Literal.ofLong(DataType.BIGINT, 1L + seed % 3);
    return TestRows.countRows(
        runner.runPlan(
            new PlanNode.Filter(
                window,
                isBounded
                    ? new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, rank, maxRank)
                    : new Expression.Not(
                        new Expression.Comparison(ComparisonOperator.GREATER, rank, maxRank)))));
  }
}
