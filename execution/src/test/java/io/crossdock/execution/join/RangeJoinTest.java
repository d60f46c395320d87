package io.crossdock.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares joins on inequalities with the same joins under a double negation, which has no index.
 */
class RangeJoinTest {
  private static final List<ComparisonOperator> INEQUALITIES =
      List.of(
          ComparisonOperator.LESS,
          ComparisonOperator.LESS_OR_EQUAL,
          ComparisonOperator.GREATER,
          ComparisonOperator.GREATER_OR_EQUAL);

  private record Domain(DataType type, IntFunction<Object> values, List<Object> specialValues) {
    Object generateValue(Random random) {
      return switch (random.nextInt(12)) {
        case 0 -> null;
        case 1, 2 -> specialValues.get(random.nextInt(specialValues.size()));
        default -> values.apply(random.nextInt(-30, 30));
      };
    }
  }

  private static final List<Domain> DOMAINS =
      List.of(
          new Domain(
              DataType.BIGINT,
              index -> (long) index,
              List.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE)),
          new Domain(
              DataType.DOUBLE,
              index -> index * Double.MIN_VALUE,
              List.of(Double.NaN, -0.0, 0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY)),
          new Domain(DataType.TEXT, index -> "prefix" + index, List.of("", "é", "prefix")),
          new Domain(
              DataType.ofNumeric(30, 0),
              BigDecimal::valueOf,
              List.of(new BigDecimal("1e25"), new BigDecimal("2e25"), new BigDecimal("-1e25"))),
          new Domain(
              DataType.NUMERIC,
              BigDecimal::valueOf,
              List.of(new BigDecimal("1.00"), new BigDecimal("1.0000000000000000000001"))));

  @Test
  void everyJoinTypeAgreesWithNestedLoops() {
    for (int seed = 0; seed < 100; seed++) {
      for (JoinType type : JoinType.values()) {
        checkJoin(seed, type, 90, 160, new TestContext());
      }
    }
  }

  @Test
  void everyJoinTypeSpillsWithTinyMemory() {
    for (int seed = 0; seed < 6; seed++) {
      for (JoinType type : JoinType.values()) {
        TestContext context = new TestContext(20_000, 10_000);
        checkJoin(seed, type, 8, 10_000, context);
        assertThat(context.getMetric("join_spills") + context.getMetric("join_extra_passes"))
            .isPositive();
      }
    }
  }

  private static void checkJoin(
      int seed, JoinType type, int leftCount, int rightCount, TestContext context) {
    Map<List<Object>, Long> expected =
        runJoin(seed, type, leftCount, rightCount, false, new TestContext());
    assertThat(runJoin(seed, type, leftCount, rightCount, true, context).equals(expected))
        .as("%s join, seed %d", type, seed)
        .isTrue();
  }

  private static Map<List<Object>, Long> runJoin(
      int seed,
      JoinType type,
      int leftCount,
      int rightCount,
      boolean isIndexed,
      TestContext context) {
    Random random = new Random(seed);
    Domain domain = DOMAINS.get(seed % DOMAINS.size());
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode.TableScan left = createTable(runner, domain, leftCount, random);
    PlanNode.TableScan right = createTable(runner, domain, rightCount, random);
    List<Expression> conjuncts = new ArrayList<>();
    for (int i = 0; i <= seed % 3; i++) {
      List<Column> operands =
          Arrays.asList(
              left.outputs().get(1 + random.nextInt(2)),
              right.outputs().get(1 + random.nextInt(2)));
      Collections.shuffle(operands, random);
      Expression comparison =
          new Expression.Comparison(
              INEQUALITIES.get(random.nextInt(INEQUALITIES.size())),
              operands.get(0),
              operands.get(1));
      conjuncts.add(
          (i == 0 && type == JoinType.MARK) || random.nextBoolean()
              ? new Expression.Coalesce(List.of(comparison, Expression.Literal.ofBoolean(false)))
              : comparison);
    }
    Expression filter = Expressions.combineConjuncts(conjuncts);
    Column mark = type == JoinType.MARK ? runner.createColumn(DataType.BOOLEAN) : null;
    PlanNode.Join join =
        new PlanNode.Join(
            type,
            left,
            right,
            seed % 2 == 0
                ? List.of()
                : List.of(
                    new JoinKey(
                        left.outputs().getFirst(),
                        right.outputs().getFirst(),
                        random.nextBoolean())),
            isIndexed ? filter : new Expression.Not(new Expression.Not(filter)),
            mark,
            PlanNode.Join.of(type, left, right, null, mark).outputs(),
            false);
    assertThat(RangeCondition.findCondition(join) != null).isEqualTo(isIndexed);
    return TestRows.countRows(runner.runPlan(join));
  }

  private static PlanNode.TableScan createTable(
      PlanRunner runner, Domain domain, int rowCount, Random random) {
    RandomColumn key = new RandomColumn(DataType.BIGINT, 3, 1, 0.05);
    return runner.createTable(
        List.of(key.type(), domain.type(), domain.type()),
        Stream.generate(() ->
                TestRows.createRow(
                    key.generateValue(random),
                    domain.generateValue(random),
                    domain.generateValue(random)))
            .limit(rowCount)
            .toList());
  }
}
