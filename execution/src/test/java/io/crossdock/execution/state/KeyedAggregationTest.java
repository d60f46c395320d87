package io.crossdock.execution.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.RandomColumn;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A longer run: {@code -DseedCount=500}. */
class KeyedAggregationTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final Column SLICE = createColumn(0, "slice");
  private static final Column KEY = createColumn(1, "k");
  private static final Column VALUE = createColumn(2, "v");
  private static final Column START = createColumn(3, "start");
  private static final Column COUNT = createColumn(4, "n");
  private static final List<Column> EVENT_COLUMNS = List.of(SLICE, KEY, VALUE);
  private static final AggregateCall COUNT_CALL = AggregateCall.of(COUNT, "count", List.of());
  private static final List<AggregateCall> CALLS =
      List.of(
          COUNT_CALL,
          createDistinctCall(5, "count"),
          AggregateCall.of(createColumn(6, "max"), "max", List.of(VALUE)),
          createDistinctCall(7, "bit_xor"));

  @TempDir private Path directory;

  @Test
  void equalsHashAggregationAcrossRestoresAndRescales() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seedCount", 12); seed++) {
      compareWithHashAggregation(seed);
    }
  }

  @Test
  void countsEachEventInEveryWindowThatContainsIt() throws IOException {
    for (long slide = 1; slide <= 8; slide++) {
      for (long size = 1; size <= 8; size++) {
        WindowLayout layout = WindowLayout.ofSlices(slide, size);
        AggregationPlan plan = createPlan(layout, List.of(COUNT_CALL), UnaryOperator.identity());
        List<List<Object>> expectedRows = new ArrayList<>();
        for (long start = -40 * slide; start <= 30; start += slide) {
          long eventCount = Math.min(31, start + size) - Math.max(-30, start);
          if (eventCount > 0) {
            expectedRows.add(List.of(start, 7L, eventCount));
          }
        }
        try (ViewFixture view =
            new ViewFixture(directory.resolve(slide + "-" + size), plan, 1 << 20, 0, false)) {
          for (long time = -30; time <= 30; time++) {
            long slice = Math.floorDiv(time, layout.getSliceMicros());
            view.addEvents(EVENT_COLUMNS, createEvents(slice, LongStream.of(time), _ -> 7));
          }
          view.completeCheckpoint(0);
          assertThat(view.getSink().readRows(Table.DATA))
              .as("slide %d, size %d", slide, size)
              .containsExactlyInAnyOrderElementsOf(expectedRows);
        }
      }
    }
  }

  @Test
  void keepsExactlyOneRowPerGroupInFewFiles() throws IOException {
    Random random = new Random(1);
    long[] expectedCounts = new long[20_000];
    int groupCount = 0;
    long changedRowCount = 0;
    try (ViewFixture view = createCountingView("rows", 16 << 20)) {
      for (int checkpoint = 0; checkpoint < 1000; checkpoint++) {
        int previousCount = groupCount;
        groupCount += checkpoint == 0 ? 10_000 : random.nextInt(10);
        int updateCount = random.nextInt(1, checkpoint % 50 == 0 ? 3000 : 40);
        long[] keys =
            LongStream.concat(
                    LongStream.range(previousCount, groupCount),
                    random.longs(updateCount, 0, groupCount))
                .distinct()
                .toArray();
        LongStream.of(keys).forEach(key -> expectedCounts[(int) key]++);
        changedRowCount += keys.length;
        for (int start = 0; start < keys.length; start += 4000) {
          view.addEvents(
              EVENT_COLUMNS,
              createEvents(0, LongStream.of(keys).skip(start).limit(4000), key -> key));
        }
        view.completeCheckpoint(0);

        List<List<Object>> rows = view.getSink().readRows(Table.DATA);
        long[] counts = new long[expectedCounts.length];
        rows.forEach(row -> counts[Math.toIntExact((long) row.get(1))] = (long) row.get(2));
        assertThat(rows.size()).isEqualTo(groupCount);
        assertThat(counts).isEqualTo(expectedCounts);
        assertThat(view.getSink().getLiveFileCount()).isLessThanOrEqualTo(12);
      }
      assertThat(view.getSink().getWrittenRowCount()).isLessThan(16 * changedRowCount);
    }
  }

  @Test
  void keepsOneDistinctSetBeyondItsBudget() throws IOException {
    long budgetBytes = 1 << 20;
    AggregationPlan plan =
        createPlan(
            WindowLayout.ofSlices(1, 3),
            List.of(createDistinctCall(5, "count")),
            UnaryOperator.identity());
    try (ViewFixture view = new ViewFixture(directory, plan, budgetBytes, 0, false)) {
      for (long first = 0; first < 1_500_000; first += 4000) {
        view.addEvents(
            EVENT_COLUMNS,
            createEvents(
                0, LongStream.range(first, first + 4000).map(i -> i * 7919 % 1_000_003), _ -> 7));
      }
      view.completeCheckpoint(0);
      assertThat(view.getSink().readRows(Table.DATA))
          .containsExactlyInAnyOrder(
              List.of(-2L, 7L, 1_000_003L),
              List.of(-1L, 7L, 1_000_003L),
              List.of(0L, 7L, 1_000_003L));
      assertThat(view.getPeakBytes()).isLessThan(6 * budgetBytes);
    }
  }

  /** Updates as many random keys as there are, so that the largest merges are included. */
  @Test
  void writesLogarithmicallyManyRowsPerUpdate() throws IOException {
    int keyCount = 512_000;
    int batchSize = 4000;
    try (ViewFixture view = createCountingView("keys", 1 << 20)) {
      for (long first = 0; first < keyCount; first += batchSize) {
        view.addEvents(
            EVENT_COLUMNS, createEvents(0, LongStream.range(first, first + batchSize), key -> key));
      }
      view.completeCheckpoint(0);
      long initialBytes = view.getWrittenBytes();
      Random random = new Random(1);
      for (int count = 0; count < keyCount; count += batchSize) {
        view.addEvents(
            EVENT_COLUMNS, createEvents(0, random.longs(batchSize, 0, keyCount), key -> key));
        view.completeCheckpoint(0);
      }
      List<List<Object>> rows = view.getSink().readRows(Table.DATA);
      assertThat(rows.size()).isEqualTo(keyCount);
      assertThat(rows.stream().mapToLong(row -> (long) row.get(2)).sum()).isEqualTo(2L * keyCount);
      double rowBytes =
          view.getManifests().stream()
              .mapToDouble(file -> (double) file.segment().sizeBytes() / file.segment().rowCount())
              .min()
              .orElseThrow();
      assertThat((view.getWrittenBytes() - initialBytes) / rowBytes / keyCount)
          .isLessThan(1 + Math.log((double) keyCount / batchSize) / Math.log(2));
    }
  }

  @Test
  void leavesTheFilesOfOldWindowsUnchanged() throws IOException {
    try (ViewFixture view = createCountingView("windows", 64 << 10)) {
      List<StateFileManifest.Segment> oldSegments = List.of();
      for (int window = 0; window < 150; window++) {
        view.addEvents(EVENT_COLUMNS, createEvents(window, LongStream.range(0, 2000), key -> key));
        view.completeCheckpoint(0);
        if (window == 50) {
          oldSegments =
              view.getManifests().stream()
                  .map(StateFileManifest::segment)
                  .filter(segment -> segment.sizeBytes() > 32 << 10)
                  .toList();
        }
      }
      assertThat(oldSegments).isNotEmpty();
      assertThat(view.getManifests())
          .map(StateFileManifest::segment)
          .containsAll(oldSegments)
          .hasSizeLessThan(50);
    }
  }

  /** Each run is larger than all newer ones together, so their proportions start no merge. */
  @Test
  void mergesTheRunsOfAnIdleView() throws IOException {
    try (ViewFixture view = createCountingView("idle", 16 << 20)) {
      int[] keyCounts = {4000, 1000, 250, 1};
      for (int window = 0; window < keyCounts.length; window++) {
        view.addEvents(
            EVENT_COLUMNS,
            createEvents(window, LongStream.range(0, keyCounts[window]), key -> key));
        view.completeCheckpoint(0);
      }
      assertThat(view.getManifests()).hasSize(4);
      for (int i = 0; i < 20; i++) {
        view.completeCheckpoint(0);
      }
      assertThat(view.getManifests()).hasSize(2);
      assertThat(view.getSink().readRows(Table.DATA)).hasSize(IntStream.of(keyCounts).sum());
    }
  }

  /** After a change of the hash function, lookups would miss the stored state. */
  @Test
  void keepsAssignmentOfKeysToKeyGroups() {
    LongVector numbers = new LongVector(DataType.BIGINT);
    BytesVector names = new BytesVector(DataType.TEXT);
    for (int i = 0; i < 6; i++) {
      numbers.appendLong(i * 1_000_003L);
      names.appendString("key".repeat(i * i));
    }
    numbers.setNull(0);
    KeyVector keys = new KeyVector();
    new StateLayout(0, List.of(KEY, new Column(2, "name", DataType.TEXT)), List.of(), List.of())
        .computeStateKeys(RowBatch.of(6, numbers, numbers, names), keys);
    assertThat(IntStream.range(0, 6).map(i -> StateFileManifest.getKeyGroup(keys.getHash(i), 256)))
        .containsExactly(196, 171, 4, 136, 248, 0);
  }

  /** The slides divide the size, do not divide it or exceed it, on both sides of the epoch. */
  private void compareWithHashAggregation(int seed) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    WindowLayout layout =
        WindowLayout.ofSlices(
            random.nextInt(1, 5) * SECOND_MICROS, random.nextInt(1, 7) * SECOND_MICROS);
    long retentionMicros = random.nextBoolean() ? 10 * SECOND_MICROS : 0;
    boolean isCopyOnWrite = seed % 4 == 3;
    RandomColumn keys = new RandomColumn(DataType.BIGINT, 1 << random.nextInt(12), 1_000_003, 0.01);
    RandomColumn values = new RandomColumn(DataType.BIGINT, 1 << random.nextInt(12), 37, 0.1);
    AggregationPlan plan = createPlan(layout, CALLS, KeyedAggregationTest::addFailingFilter);
    List<List<Object>> events = new ArrayList<>();
    try (ViewFixture view =
        new ViewFixture(
            directory.resolve("seed-" + seed),
            plan,
            4096L << (random.nextBoolean() ? random.nextInt(6) : 14),
            retentionMicros,
            isCopyOnWrite)) {
      for (int round = 0; round < 30; round++) {
        long nowMicros = round * SECOND_MICROS;
        List<List<Object>> newEvents = new ArrayList<>();
        for (int i = random.nextInt(random.nextBoolean() ? 10 : 2000); i > 0; i--) {
          long delayMicros = random.nextLong((random.nextInt(10) == 0 ? 30 : 4) * SECOND_MICROS);
          long slice = Math.floorDiv(nowMicros - delayMicros, layout.getSliceMicros());
          newEvents.add(
              TestRows.createRow(slice, keys.generateValue(random), values.generateValue(random)));
        }
        TestRows.createBatches(ColumnLayout.getTypes(EVENT_COLUMNS), newEvents, random)
            .forEach(batch -> view.addEvents(EVENT_COLUMNS, batch));
        if (round % 10 != 9 && random.nextInt(6) == 0) {
          if (random.nextBoolean()) {
            view.deleteLocalCopies();
          } else {
            view.corruptLocalCopies();
          }
          if (seed % 12 >= 8) {
            view.markFilesStale();
          }
          view.restoreCheckpoint(random.nextInt(1, 4));
          continue;
        }
        view.completeCheckpoint(nowMicros);
        events.addAll(newEvents);
        assertThat(isCopyOnWrite && view.getSink().hasDeletionVectors()).isFalse();
        if (round % 10 == 9) {
          long expiredMicros = retentionMicros == 0 ? Long.MIN_VALUE : nowMicros - retentionMicros;
          checkRows(view.getSink(), aggregateWindows(events, layout, expiredMicros), seed);
        }
      }
    }
  }

  /** A third of the groups has a row, a third has none, and a third divides by zero. */
  private static PlanNode addFailingFilter(PlanNode groups) {
    Expression one = new Expression.Literal(DataType.BIGINT, new ScalarValue.LongValue(1));
    Expression three = new Expression.Literal(DataType.BIGINT, new ScalarValue.LongValue(3));
    Expression remainder = new Expression.Call("%", List.of(COUNT, three), DataType.BIGINT);
    Expression quotient = new Expression.Call("/", List.of(one, remainder), DataType.BIGINT);
    return new PlanNode.Filter(
        groups, new Expression.Comparison(ComparisonOperator.EQUAL, quotient, one));
  }

  private static void checkRows(MemoryViewSink sink, List<List<Object>> groups, int seed) {
    Map<Long, List<List<Object>>> groupsByRemainder =
        groups.stream().collect(Collectors.groupingBy(group -> (long) group.get(2) % 3));
    assertThat(TestRows.countRows(sink.readRows(Table.DATA)))
        .as("the rows of seed %d", seed)
        .isEqualTo(TestRows.countRows(groupsByRemainder.getOrDefault(1L, List.of())));
    assertThat(
            sink.readRows(Table.ERRORS).stream().map(row -> (String) row.get(3)).sorted().toList())
        .as("the error rows of seed %d", seed)
        .isEqualTo(
            groupsByRemainder.getOrDefault(0L, List.of()).stream()
                .map(group ->
                    "start=%s, k=%s"
                        .formatted(group.get(0), Objects.toString(group.get(1), "NULL")))
                .sorted()
                .toList());
  }

  private static List<List<Object>> aggregateWindows(
      List<List<Object>> events, WindowLayout layout, long expiredMicros) {
    List<List<Object>> rows = new ArrayList<>();
    for (List<Object> event : events) {
      long time = (long) event.getFirst() * layout.getSliceMicros();
      for (long start = time - Math.floorMod(time, layout.slideMicros());
          start + layout.sizeMicros() > Math.max(time, expiredMicros);
          start -= layout.slideMicros()) {
        rows.add(TestRows.createRow(start, event.get(1), event.get(2)));
      }
    }
    PlanRunner runner = new PlanRunner(new TestContext(), 1);
    PlanNode.TableScan table = runner.createTable(ColumnLayout.getTypes(EVENT_COLUMNS), rows);
    return runner.runPlan(
        new PlanNode.Aggregate(
            table, table.outputs().subList(0, 2), CALLS, PlanNode.AggregateStep.SINGLE));
  }

  private ViewFixture createCountingView(String name, long budgetBytes) throws IOException {
    AggregationPlan plan =
        createPlan(WindowLayout.ofSlices(1, 1), List.of(COUNT_CALL), UnaryOperator.identity());
    return new ViewFixture(directory.resolve(name), plan, budgetBytes, 0, false);
  }

  private static RowBatch createEvents(
      long slice, LongStream values, LongUnaryOperator keyByValue) {
    LongVector keyColumn = new LongVector(DataType.BIGINT);
    LongVector valueColumn = new LongVector(DataType.BIGINT);
    values.forEach(value -> {
      keyColumn.appendLong(keyByValue.applyAsLong(value));
      valueColumn.appendLong(value);
    });
    int rowCount = keyColumn.getSize();
    return RowBatch.of(
        rowCount,
        ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(slice), rowCount),
        keyColumn,
        valueColumn);
  }

  private static AggregationPlan createPlan(
      WindowLayout layout, List<AggregateCall> calls, UnaryOperator<PlanNode> outputPlanner) {
    List<Column> outputs =
        Stream.concat(Stream.of(START, KEY), calls.stream().map(AggregateCall::output)).toList();
    return new AggregationPlan(
        new AggregationPlan.WindowKey(SLICE, 0, layout, List.of(START), List.of()),
        List.of(KEY),
        calls,
        outputPlanner.apply(new PlanNode.Values(outputs, List.of())));
  }

  private static AggregateCall createDistinctCall(int columnId, String name) {
    return new AggregateCall(
        createColumn(columnId, name), name, List.of(VALUE), true, null, List.of(), List.of());
  }

  private static Column createColumn(int id, String name) {
    return new Column(id, name, DataType.BIGINT);
  }
}
