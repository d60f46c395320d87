package io.crossdock.execution.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves the polls of several drivers at random, on one thread. */
class OutputMergerTest {
  private static final int DRIVER_COUNT = 4;

  private UnaryOperator<SourceOperator> firstDriverWrapper = UnaryOperator.identity();

  private record DriverResult(List<List<Object>> rows, Map<Object, Long> expectedCounts) {
    Map<Object, Long> sumCounts() {
      Map<Object, Long> counts = new HashMap<>();
      rows.forEach(row -> counts.merge(row.get(0), (Long) row.get(1), Long::sum));
      return counts;
    }
  }

  private static PlanNode countRows(PlanNode input) {
    AggregateCall call =
        new AggregateCall(
            new Column(100, "count", DataType.BIGINT),
            "count",
            List.of(),
            false,
            null,
            List.of(),
            List.of(new Column(101, "state", DataType.BIGINT)));
    return new PlanNode.Aggregate(
        input, input.getOutputColumns(), List.of(call), PlanNode.AggregateStep.PARTIAL);
  }

  /** Driver {@code i} reads {@code keyCount} keys from {@code i * keyStep}. */
  private DriverResult runDrivers(
      TestContext context, UnaryOperator<PlanNode> rootFactory, int keyCount, int keyStep) {
    Random random = new Random(keyCount);
    PlanNode input = new PlanNode.Values(List.of(new Column(0, "key", DataType.BIGINT)), List.of());
    PlanNode root = rootFactory.apply(input);
    DriverResult result = new DriverResult(new ArrayList<>(), new HashMap<>());
    try (OutputMerger merger =
        new OutputMerger(root, new DriverGroup(DRIVER_COUNT, true), context)) {
      List<SourceOperator> drivers = new ArrayList<>();
      for (long i = 0; i < DRIVER_COUNT; i++) {
        List<List<Object>> rows =
            LongStream.range(i * keyStep, i * keyStep + keyCount)
                .mapToObj(TestRows::createRow)
                .toList();
        rows.forEach(row -> result.expectedCounts().merge(row.get(0), 1L, Long::sum));
        BatchSource source =
            new BatchSource(
                TestRows.createBatches(input.getOutputTypes(), rows, random).iterator());
        SourceOperator pipeline = new Pipeline(source, Operators.create(root, context));
        drivers.add(merger.mergeOutput(i == 0 ? firstDriverWrapper.apply(pipeline) : pipeline));
      }
      while (!drivers.isEmpty()) {
        assertThat(drivers.stream().anyMatch(SourceOperator::isReady)).isTrue();
        SourceOperator driver = drivers.get(random.nextInt(drivers.size()));
        RowBatch batch = driver.isReady() ? driver.pollOutput() : null;
        if (batch != null) {
          result.rows().addAll(TestRows.readRows(batch));
        }
        if (driver.isFinished()) {
          driver.close();
          drivers.remove(driver);
        }
      }
    }
    context.assertReleased();
    return result;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300, 5000, 60_000})
  void returnsEachCommonGroupOnce(int keyCount) {
    DriverResult result = runDrivers(new TestContext(), OutputMergerTest::countRows, keyCount, 0);
    assertThat(result.rows()).hasSize(keyCount);
    assertThat(result.sumCounts()).isEqualTo(result.expectedCounts());
  }

  @Test
  void keepsAllRowsIfOneDriverHasAnotherKindOfSource() {
    firstDriverWrapper = source -> SequentialSource.concatenate(List.of(() -> source));
    DriverResult result = runDrivers(new TestContext(), OutputMergerTest::countRows, 300, 0);
    assertThat(result.sumCounts()).isEqualTo(result.expectedCounts());
  }

  @Test
  void stopsMergingGroupsThatHardlyOverlap() {
    DriverResult result =
        runDrivers(new TestContext(), OutputMergerTest::countRows, 100_000, 99_000);
    assertThat(result.rows().size()).isGreaterThan(result.expectedCounts().size());
    assertThat(result.sumCounts()).isEqualTo(result.expectedCounts());
  }

  @Test
  void passesOnTheGroupsThatExceedTheMemory() {
    DriverResult result =
        runDrivers(new TestContext(1 << 20, 64 << 10), OutputMergerTest::countRows, 60_000, 0);
    assertThat(result.rows().size()).isGreaterThan(60_000);
    assertThat(result.sumCounts()).isEqualTo(result.expectedCounts());
  }

  @Test
  void returnsTheFirstRowsOfAllDrivers() {
    UnaryOperator<PlanNode> topN =
        input ->
            new PlanNode.TopN(
                input, List.of(SortKey.ofAscending(input.getOutputColumns().getFirst())), 5);
    assertThat(runDrivers(new TestContext(), topN, 1000, 2).rows())
        .extracting(List::getFirst)
        .containsExactly(0L, 1L, 2L, 2L, 3L);
  }
}
