package io.crossdock.execution.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    return runDrivers(
        context,
        rootFactory,
        DataType.BIGINT,
        i ->
            LongStream.range((long) i * keyStep, (long) i * keyStep + keyCount)
                .mapToObj(TestRows::createRow)
                .toList());
  }

  private DriverResult runDrivers(
      TestContext context,
      UnaryOperator<PlanNode> rootFactory,
      DataType keyType,
      IntFunction<List<List<Object>>> rowsByDriver) {
    Random random = new Random(1);
    PlanNode input = new PlanNode.Values(List.of(new Column(0, "key", keyType)), List.of());
    PlanNode root = rootFactory.apply(input);
    DriverResult result = new DriverResult(new ArrayList<>(), new HashMap<>());
    try (OutputMerger merger =
        new OutputMerger(root, new DriverGroup(DRIVER_COUNT, true), context)) {
      List<SourceOperator> drivers = new ArrayList<>();
      for (int i = 0; i < DRIVER_COUNT; i++) {
        List<List<Object>> rows = rowsByDriver.apply(i);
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

  /** The last driver has too few rows to defer any. */
  private static IntFunction<List<List<Object>>> drawSparseKeys(DataType type, int rowCount) {
    RandomColumn keys = new RandomColumn(type, 150_000, 0x9E3779B97F4A7C15L, 0.001);
    Random random = new Random(rowCount);
    return i ->
        Stream.generate(() -> TestRows.createRow(keys.generateValue(random)))
            .limit(i == DRIVER_COUNT - 1 ? 9000 : rowCount)
            .toList();
  }

  @Test
  void aggregatesTheDeferredRowsOfAllDriversOnce() {
    for (DataType type : List.of(DataType.BIGINT, DataType.DOUBLE)) {
      TestContext context = new TestContext();
      DriverResult result =
          runDrivers(context, OutputMergerTest::countRows, type, drawSparseKeys(type, 160_000));
      assertThat(context.getMetric("aggregation_deferred_rows")).isPositive();
      assertThat(result.rows()).hasSameSizeAs(result.expectedCounts().keySet());
      assertThat(result.sumCounts()).isEqualTo(result.expectedCounts());
    }
  }

  /** A driver that reaches the limit aggregates its own rows, and keeps the groups if they fit. */
  @ParameterizedTest
  @ValueSource(longs = {10 << 20, 20 << 20})
  void aggregatesDeferredRowsThatExceedTheWorkingSet(long workingSetBytes) {
    TestContext context = new TestContext();
    context.setWorkingSetBytes(workingSetBytes);
    List<List<Object>> block = drawSparseKeys(DataType.BIGINT, 400_000).apply(0);
    List<List<Object>> rows =
        Collections.nCopies((int) (workingSetBytes / 2_800_000), block).stream()
            .flatMap(List::stream)
            .toList();
    DriverResult result =
        runDrivers(
            context, OutputMergerTest::countRows, DataType.BIGINT, i -> i == 0 ? rows : List.of());
    assertThat(context.getMetric("aggregation_deferred_rows")).isBetween(1L, rows.size() - 50_000L);
    assertThat(result.rows().size()).isLessThan(rows.size() / 2);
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
