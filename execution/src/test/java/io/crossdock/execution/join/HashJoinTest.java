package io.crossdock.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.pipeline.TaskExecutor;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashJoinTest {
  /** Tables whose columns are the keys, a nullable number and a string. */
  private record Scenario(
      List<DataType> types,
      List<List<Object>> left,
      List<List<Object>> right,
      boolean[] matchesNull,
      boolean hasFilter) {
    int getKeyCount() {
      return matchesNull.length;
    }
  }

  @Test
  void everyJoinTypeAgreesWithNestedLoops() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      Scenario scenario =
          createScenario(
              random,
              random.nextInt(3),
              random.nextInt(seed % 5 == 0 ? 2 : 200),
              random.nextInt(seed % 7 == 0 ? 2 : 200),
              1 << random.nextInt(9));
      for (JoinType type : JoinType.values()) {
        checkJoin(scenario, type, new TestContext(), random.nextBoolean(), seed);
      }
    }
  }

  @Test
  void everyJoinTypeSpillsWithTinyMemory() {
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      Scenario scenario =
          createScenario(random, 1 + random.nextInt(2), seed % 2 == 0 ? 30 : 300, 9000, 3000);
      for (JoinType type : JoinType.values()) {
        TestContext context = new TestContext(20_000, 10_000);
        checkJoin(scenario, type, context, seed % 2 == 0, seed);
        assertThat(context.getMetric("join_spills")).isPositive();
      }
    }
  }

  @Test
  void hotKeyAndCrossJoinRunInBlocks() {
    for (int seed = 0; seed < 4; seed++) {
      Scenario scenario = createScenario(new Random(seed), seed % 2, 6, 12_000, 1);
      for (JoinType type : JoinType.values()) {
        TestContext context = new TestContext(20_000, 10_000);
        checkJoin(scenario, type, context, false, seed);
        assertThat(context.getMetric("join_extra_passes")).isPositive();
      }
    }
  }

  @Test
  void runtimeFilterPassesThroughProjectionAndJoin() {
    for (long stride : new long[] {1, 1L << 40}) {
      TestContext context = new TestContext();
      PlanRunner runner = new PlanRunner(context, 1);
      PlanNode facts = createKeyTable(runner, 20_000, stride);
      Column renamed = runner.createColumn(DataType.BIGINT);
      PlanNode projection =
          new PlanNode.Project(
              facts,
              List.of(new PlanNode.Assignment(renamed, facts.getOutputColumns().getFirst())));
      PlanNode lower =
          createKeyJoin(JoinType.LEFT, projection, createKeyTable(runner, 10, stride), false);
      assertThat(
              runner.runPlan(
                  createKeyJoin(
                      JoinType.INNER, lower, createKeyTable(runner, 200, 100 * stride), false)))
          .hasSize(200);
      assertThat(context.getMetric("filtered_rows")).isGreaterThan(19_000);
    }
  }

  @Test
  void tasksShareABroadcastBuildAndTakeOverAnAbandonedOne() {
    TestContext context = new TestContext();
    PlanRunner runner = new PlanRunner(context, 1);
    PlanNode join =
        createKeyJoin(
            JoinType.INNER,
            createKeyTable(runner, 100, 1),
            createKeyTable(runner, 50_000, 2),
            true);
    try (SharedJoinBuilds builds = new SharedJoinBuilds(context::createReservation)) {
      List<TaskExecutor> tasks =
          Stream.generate(() -> new TaskExecutor(join, runner, builds, context)).limit(3).toList();
      tasks.get(0).runQuantum(System.nanoTime());
      tasks.get(1).runQuantum(System.nanoTime());
      CompletableFuture<?> wait = tasks.get(1).runQuantum(System.nanoTime());
      assertThat(wait).isNotDone();
      tasks.get(0).close();
      assertThat(wait).isDone();
      for (TaskExecutor task : tasks.subList(1, 3)) {
        runner.runTask(task);
        task.close();
        assertThat(runner.takeOutput()).hasSize(50);
      }
    }
    assertThat(context.getMetric("scans")).as("two builds and two probes").isEqualTo(4);
    context.assertReleased();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingTaskBuildsALaterTableAndIgnoresItsErrors(boolean isLaterBuildFailing) {
    TestContext context = new TestContext();
    PlanRunner runner = new PlanRunner(context, 1);
    PlanNode keys = createKeyTable(runner, 100, 3);
    Expression divisor =
        isLaterBuildFailing
            ? keys.getOutputColumns().getFirst()
            : Expression.Literal.ofLong(DataType.BIGINT, 1);
    PlanNode laterBuild =
        new PlanNode.Project(
            keys,
            List.of(
                new PlanNode.Assignment(
                    runner.createColumn(DataType.BIGINT),
                    FunctionRegistry.createCall(
                        "/", List.of(keys.getOutputColumns().getFirst(), divisor)))));
    // An empty first table makes the later one unnecessary.
    PlanNode firstBuild =
        new PlanNode.Filter(
            createKeyTable(runner, 50_000, 2), Expression.Literal.ofBoolean(!isLaterBuildFailing));
    PlanNode join =
        createKeyJoin(
            JoinType.INNER,
            createKeyJoin(JoinType.INNER, createKeyTable(runner, 60, 1), laterBuild, true),
            firstBuild,
            true);
    try (SharedJoinBuilds builds = new SharedJoinBuilds(context::createReservation);
        TaskExecutor first = new TaskExecutor(join, runner, builds, context);
        TaskExecutor second = new TaskExecutor(join, runner, builds, context)) {
      first.runQuantum(System.nanoTime());
      assertThat(second.runQuantum(System.nanoTime() + Duration.ofMinutes(1).toNanos()))
          .isNotDone();
      assertThat(context.getMetric("scans")).as("both builds").isEqualTo(2);
      runner.runTask(first);
      assertThat(runner.takeOutput()).hasSize(isLaterBuildFailing ? 0 : 10);
      assertThat(context.getMetric("scans")).isEqualTo(isLaterBuildFailing ? 2 : 3);
    }
    context.assertReleased();
  }

  private static PlanNode createKeyTable(PlanRunner runner, int rowCount, long stride) {
    return runner.createTable(
        List.of(DataType.BIGINT),
        LongStream.range(0, rowCount).mapToObj(i -> TestRows.createRow(i * stride)).toList());
  }

  private static PlanNode createKeyJoin(
      JoinType type, PlanNode left, PlanNode right, boolean isBroadcast) {
    Column key = left.getOutputColumns().getFirst();
    return new PlanNode.Join(
        type,
        left,
        right,
        List.of(new JoinKey(key, right.getOutputColumns().getFirst(), false)),
        null,
        null,
        List.of(key),
        isBroadcast);
  }

  private static Scenario createScenario(
      Random random, int keyCount, int leftCount, int rightCount, int distinctCount) {
    List<RandomColumn> columns = new ArrayList<>();
    boolean[] matchesNull = new boolean[keyCount];
    while (columns.size() < keyCount) {
      RandomColumn column = RandomColumn.create(random, columns.isEmpty() ? distinctCount : 3);
      if (rightCount < 1000 || !column.type().equals(DataType.BOOLEAN)) {
        matchesNull[columns.size()] = random.nextInt(4) == 0;
        columns.add(column);
      }
    }
    columns.add(new RandomColumn(DataType.BIGINT, 10, 1, 0.1));
    columns.add(
        new RandomColumn(DataType.TEXT, random.nextBoolean() ? 5 : 100_000, 1_000_003, 0.1));
    Supplier<List<Object>> rows =
        () -> columns.stream().map(column -> column.generateValue(random)).toList();
    List<List<Object>> right = Stream.generate(rows).limit(rightCount).toList();
    if (rightCount < 1000 && random.nextInt(3) == 0) {
      Set<List<Object>> keys = new HashSet<>();
      right = right.stream().filter(row -> keys.add(row.subList(0, keyCount))).toList();
    }
    return new Scenario(
        columns.stream().map(RandomColumn::type).toList(),
        Stream.generate(rows).limit(leftCount).toList(),
        right,
        matchesNull,
        random.nextBoolean());
  }

  private static void checkJoin(
      Scenario scenario, JoinType type, TestContext context, boolean isBroadcast, int seed) {
    PlanRunner runner = new PlanRunner(context, seed);
    PlanNode.TableScan left = runner.createTable(scenario.types, scenario.left);
    PlanNode.TableScan right = runner.createTable(scenario.types, scenario.right);
    int keyCount = scenario.getKeyCount();
    List<JoinKey> keys =
        IntStream.range(0, keyCount)
            .mapToObj(i ->
                new JoinKey(left.outputs().get(i), right.outputs().get(i), scenario.matchesNull[i]))
            .toList();
    Expression filter =
        scenario.hasFilter
            ? new Expression.Comparison(
                ComparisonOperator.LESS,
                left.outputs().get(keyCount),
                right.outputs().get(keyCount))
            : null;
    Column mark = type == JoinType.MARK ? runner.createColumn(DataType.BOOLEAN) : null;
    List<Column> outputs = PlanNode.Join.of(type, left, right, null, mark).outputs();
    List<List<Object>> actual =
        runner.runPlan(
            new PlanNode.Join(type, left, right, keys, filter, mark, outputs, isBroadcast));
    assertThat(TestRows.countRows(actual).equals(TestRows.countRows(joinByLoops(scenario, type))))
        .as("%s join, seed %d", type, seed)
        .isTrue();
  }

  private static List<List<Object>> joinByLoops(Scenario scenario, JoinType type) {
    List<List<Object>> output = new ArrayList<>();
    List<Object> nullRow = Collections.nCopies(scenario.types.size(), null);
    BitSet matchedRight = new BitSet();
    for (List<Object> left : scenario.left) {
      boolean isMatched = false;
      boolean isUnknown = false;
      for (int i = 0; i < scenario.right.size(); i++) {
        Boolean result = evaluateCondition(scenario, left, scenario.right.get(i));
        isUnknown |= result == null;
        if (result != null && result) {
          isMatched = true;
          matchedRight.set(i);
          if (type.outputsLeftColumns() && type.outputsRightColumns()) {
            output.add(concatenate(left, scenario.right.get(i)));
          }
        }
      }
      if (type == JoinType.MARK) {
        output.add(
            concatenate(
                left, Collections.singletonList((!isMatched && isUnknown) ? null : isMatched)));
      } else if (type == (isMatched ? JoinType.SEMI : JoinType.ANTI)) {
        output.add(left);
      } else if (!isMatched && (type == JoinType.LEFT || type == JoinType.FULL)) {
        output.add(concatenate(left, nullRow));
      }
    }
    for (int i = 0; i < scenario.right.size(); i++) {
      if (type == (matchedRight.get(i) ? JoinType.RIGHT_SEMI : JoinType.RIGHT_ANTI)) {
        output.add(scenario.right.get(i));
      } else if (!matchedRight.get(i) && (type == JoinType.RIGHT || type == JoinType.FULL)) {
        output.add(concatenate(nullRow, scenario.right.get(i)));
      }
    }
    return output;
  }

  private static @Nullable Boolean evaluateCondition(
      Scenario scenario, List<Object> left, List<Object> right) {
    boolean isUnknown = false;
    int keyCount = scenario.getKeyCount();
    for (int i = 0; i < keyCount + (scenario.hasFilter ? 1 : 0); i++) {
      if ((left.get(i) == null || right.get(i) == null)
          && (i == keyCount || !scenario.matchesNull[i])) {
        isUnknown = true;
      } else if (i < keyCount
          ? !Objects.equals(left.get(i), right.get(i))
          : (Long) left.get(i) >= (Long) right.get(i)) {
        return false;
      }
    }
    return isUnknown ? null : true;
  }

  private static List<Object> concatenate(List<Object> left, List<Object> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
