package io.crossdock.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.WindowCall.Bound;
import io.crossdock.plan.WindowCall.BoundKind;
import io.crossdock.plan.WindowCall.Exclusion;
import io.crossdock.plan.WindowCall.Frame;
import io.crossdock.plan.WindowCall.FrameMode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random frames with their definition. A row is (partition, key, id, value). */
class WindowOperatorTest {
  private static final List<DataType> TYPES = Collections.nCopies(4, DataType.INTEGER);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void evaluatesFramesByTheirDefinition(int seed) {
    Random random = new Random(seed);
    int partitionCount = seed % 3 == 0 ? 1 : seed % 3 == 1 ? 7 : 900;
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 5_000; id++) {
      rows.add(
          TestRows.createRow(
              (long) random.nextInt(partitionCount),
              (long) random.nextInt(1_500),
              id,
              random.nextInt(5) == 0 ? null : (long) random.nextInt(1000)));
    }
    PlanRunner runner =
        new PlanRunner(seed % 2 == 0 ? new TestContext(1 << 20, 1 << 10) : new TestContext(), seed);
    PlanNode input = runner.createTable(TYPES, rows);
    List<Column> columns = input.getOutputColumns();
    rows.sort(
        Comparator.<List<Object>>comparingLong(row -> (Long) row.get(0))
            .thenComparingLong(row -> (Long) row.get(1)));
    for (int round = 0; round < 4; round++) {
      Frame frame = createFrame(random);
      List<Expression> value = List.of(columns.get(3));
      List<WindowCall> calls =
          List.of(
              new WindowCall(
                  runner.createColumn(DataType.BIGINT), "sum", value, null, false, frame),
              new WindowCall(
                  runner.createColumn(DataType.INTEGER), "min", value, null, false, frame),
              new WindowCall(
                  runner.createColumn(DataType.BIGINT), "count", List.of(), null, false, frame),
              new WindowCall(
                  runner.createColumn(DataType.INTEGER), "first_value", value, null, false, frame),
              new WindowCall(
                  runner.createColumn(DataType.INTEGER), "last_value", value, null, true, frame),
              new WindowCall(
                  runner.createColumn(DataType.INTEGER), "lag", value, null, true, frame),
              new WindowCall(
                  runner.createColumn(DataType.BIGINT), "rank", List.of(), null, false, frame));
      PlanNode window =
          new PlanNode.Window(
              input, columns.subList(0, 1), List.of(SortKey.ofAscending(columns.get(1))), calls);

      List<List<Object>> expected = new ArrayList<>();
      rows.stream()
          .collect(Collectors.groupingBy(List::getFirst, LinkedHashMap::new, Collectors.toList()))
          .values()
          .forEach(partition -> expected.addAll(computeExpectedRows(partition, frame)));
      assertThat(runner.runPlan(window)).as("%s", frame).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void evaluatesPartitionsThatExceedMemory(int seed) {
    Random random = new Random(seed);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 90_000; id++) {
      // Partitions 3 and 6 are large, and small ones surround them.
      long partition = random.nextInt(200) == 0 ? random.nextInt(9) : 3 + 3 * random.nextInt(2);
      rows.add(
          TestRows.createRow(
              partition,
              (long) random.nextInt(20_000),
              id,
              random.nextInt(5) == 0 ? null : (long) random.nextInt(1000)));
    }
    Frame frame = createFrame(random);
    Frame wholePartition =
        new Frame(
            FrameMode.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
            Exclusion.NO_OTHERS);
    List<List<List<Object>>> results = new ArrayList<>();
    for (TestContext context : List.of(new TestContext(), new TestContext(2 << 20, 1 << 10))) {
      PlanRunner runner = new PlanRunner(context, seed);
      PlanNode input = runner.createTable(TYPES, rows);
      List<Column> columns = input.getOutputColumns();
      Expression seven = Expression.Literal.ofLong(DataType.BIGINT, 7);
      List<WindowCall> calls = new ArrayList<>();
      calls.add(
          new WindowCall(
              runner.createColumn(DataType.BIGINT),
              "sum",
              List.of(columns.get(3)),
              null,
              false,
              frame));
      calls.add(
          new WindowCall(
              runner.createColumn(DataType.BIGINT),
              "count",
              List.of(columns.get(3)),
              null,
              false,
              wholePartition));
      calls.add(
          new WindowCall(
              runner.createColumn(DataType.INTEGER),
              "lead",
              List.of(columns.get(3), seven),
              null,
              false,
              frame));
      calls.add(
          new WindowCall(
              runner.createColumn(DataType.INTEGER),
              "lag",
              List.of(columns.get(3)),
              null,
              false,
              frame));
      calls.add(
          new WindowCall(
              runner.createColumn(DataType.INTEGER), "ntile", List.of(seven), null, false, frame));
      Frame plainFrame = new Frame(frame.mode(), frame.start(), frame.end(), Exclusion.NO_OTHERS);
      for (String name : List.of("first_value", "last_value", "nth_value", "lag", "lead")) {
        for (boolean ignoresNulls : List.of(false, true)) {
          calls.add(
              new WindowCall(
                  runner.createColumn(DataType.INTEGER),
                  name,
                  name.matches("first_value|last_value")
                      ? List.of(columns.get(3))
                      : List.of(columns.get(3), seven),
                  null,
                  ignoresNulls,
                  plainFrame));
        }
      }
      for (String name : List.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist")) {
        calls.add(
            new WindowCall(
                runner.createColumn(WindowFunctions.resolveTypes(name, List.of()).resultType()),
                name,
                List.of(),
                null,
                false,
                frame));
      }
      results.add(
          runner.runPlan(
              new PlanNode.Window(
                  input,
                  columns.subList(0, 1),
                  List.of(SortKey.ofAscending(columns.get(1))),
                  calls)));
    }
    assertThat(results.get(1)).as("%s", frame).isEqualTo(results.get(0));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "0, 3", "0, 4", "1, 3", "1, 4", "2, 4", "3, 4"})
  void spillsPartitionsWithVariableOffsets(int startKindIndex, int endKindIndex) {
    Random random = new Random(5L * startKindIndex + endKindIndex);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 120_000; id++) {
      rows.add(
          TestRows.createRow(
              id % 2,
              id / 6,
              random.nextInt(3) == 0 ? null : id,
              random.nextInt(9) == 0 ? null : random.nextLong(1, 1_500),
              random.nextLong(-700, 300)));
    }
    FrameMode mode = FrameMode.values()[(startKindIndex + endKindIndex) % 3];
    Frame frame =
        new Frame(
            mode,
            createBound(mode, startKindIndex, random),
            createBound(mode, endKindIndex, random),
            Exclusion.NO_OTHERS);
    assertSameRowsWithSpill(
        4 << 20,
        runner -> {
          PlanNode input = runner.createTable(Collections.nCopies(5, DataType.BIGINT), rows);
          List<Column> columns = input.getOutputColumns();
          List<WindowCall> calls = new ArrayList<>();
          for (String name : List.of("nth_value", "lag", "lead")) {
            List<Expression> arguments =
                List.of(columns.get(2), columns.get(name.equals("nth_value") ? 3 : 4));
            for (boolean ignoresNulls : List.of(false, true)) {
              calls.add(
                  new WindowCall(
                      runner.createColumn(DataType.BIGINT),
                      name,
                      arguments,
                      null,
                      ignoresNulls,
                      frame));
            }
          }
          return new PlanNode.Window(
              input, columns.subList(0, 1), List.of(SortKey.ofAscending(columns.get(1))), calls);
        });
  }

  /** A row is (key, id, text, ordinal, offset). The texts of the middle rows are NULL. */
  @ParameterizedTest
  @CsvSource({
    "ROWS, 0, 4, CURRENT_ROW",
    "RANGE, 0, 4, TIES",
    "GROUPS, 0, 4, GROUP",
    "RANGE, 0, 1, GROUP",
    "ROWS, 0, 2, TIES",
    "GROUPS, 2, 4, CURRENT_ROW",
    "ROWS, 3, 4, NO_OTHERS"
  })
  void spillsPartitionsWhoseCallsReadDistantRows(
      FrameMode mode, int startKindIndex, int endKindIndex, Exclusion exclusion) {
    Random random = new Random(5L * startKindIndex + endKindIndex);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 40_000; id++) {
      boolean isNull = random.nextInt(9) == 0 || (id > 15_000 && id < 25_000);
      rows.add(
          TestRows.createRow(
              id / 3,
              id,
              isNull ? null : id + "x".repeat(id % 9_000 == 1 ? 20_000 : 200),
              random.nextInt(9) == 0 ? null : random.nextLong(1, 41_000),
              random.nextLong(-30_000, 30_000)));
    }
    Frame frame =
        new Frame(
            mode,
            createBound(mode, startKindIndex, random),
            createBound(mode, endKindIndex, random),
            exclusion);
    List<DataType> types = new ArrayList<>(Collections.nCopies(5, DataType.BIGINT));
    types.set(2, DataType.VARCHAR);

    assertSameRowsWithSpill(
        4 << 20,
        runner -> {
          PlanNode input = runner.createTable(types, rows);
          List<Column> columns = input.getOutputColumns();
          List<WindowCall> calls = new ArrayList<>();
          for (String name : List.of("first_value", "last_value", "nth_value", "lag", "lead")) {
            List<Expression> arguments =
                switch (name) {
                  case "nth_value" -> List.of(columns.get(2), columns.get(3));
                  case "lag" -> List.of(columns.get(2), columns.get(4), columns.get(2));
                  case "lead" ->
                      List.of(columns.get(2), Expression.Literal.ofLong(DataType.BIGINT, 26_000));
                  default -> List.of(columns.get(2));
                };
            for (boolean ignoresNulls : List.of(false, true)) {
              calls.add(
                  new WindowCall(
                      runner.createColumn(DataType.VARCHAR),
                      name,
                      arguments,
                      null,
                      ignoresNulls,
                      frame));
            }
          }
          return new PlanNode.Window(
              input, List.of(), List.of(SortKey.ofAscending(columns.getFirst())), calls);
        });
  }

  /**
   * A row is (time, id, text, value). A frame, and the peer group in the middle, exceed the pool.
   * The times are 10 minutes apart, so that a bound of months moves backwards at a month's end.
   */
  @ParameterizedTest
  @CsvSource({
    "ROWS, 1, 3, 15000, NO_OTHERS",
    "ROWS, 2, 3, 30000, TIES",
    "ROWS, 3, 4, 30000, GROUP",
    "RANGE, 0, 2, 0, NO_OTHERS",
    "RANGE, 1, 3, 3, CURRENT_ROW",
    "RANGE, 2, 4, 0, TIES",
    "GROUPS, 1, 1, 9000, NO_OTHERS",
    "GROUPS, 0, 3, 9000, GROUP"
  })
  void spillsFramesAndPeerGroupsThatExceedMemory(
      FrameMode mode, int startKindIndex, int endKindIndex, int distance, Exclusion exclusion) {
    Random random = new Random(5L * startKindIndex + endKindIndex);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 50_000; id++) {
      long step = id < 12_000 ? id : id < 38_000 ? 12_000 : id / 2;
      rows.add(
          TestRows.createRow(
              step * 600_000_000L,
              id,
              random.nextInt(9) == 0 ? null : random.nextInt() + "x".repeat(200),
              random.nextLong(1, 30_000)));
    }
    Frame frame =
        new Frame(
            mode,
            createDistantBound(mode, startKindIndex, distance),
            createDistantBound(mode, endKindIndex, startKindIndex == endKindIndex ? 1 : distance),
            exclusion);
    assertSameRowsWithSpill(
        4 << 20,
        runner -> {
          PlanNode input =
              runner.createTable(
                  List.of(DataType.TIMESTAMP, DataType.BIGINT, DataType.TEXT, DataType.BIGINT),
                  rows);
          List<Column> columns = input.getOutputColumns();
          List<Expression> text = List.of(columns.get(2));
          List<Expression> value = List.of(columns.get(3));
          List<WindowCall> calls = new ArrayList<>();
          BiConsumer<String, List<Expression>> addCall =
              (name, arguments) -> {
                List<DataType> types = arguments.stream().map(Expression::type).toList();
                DataType type =
                    WindowFunctions.hasFunction(name)
                        ? WindowFunctions.resolveTypes(name, types).resultType()
                        : AggregateRegistry.resolve(name, types).resultType();
                boolean ignoresNulls = name.matches("last_value|nth_value|lag");
                calls.add(
                    new WindowCall(
                        runner.createColumn(type), name, arguments, null, ignoresNulls, frame));
              };
          List.of("count", "max", "first_value", "last_value", "lag")
              .forEach(name -> addCall.accept(name, text));
          List.of("sum", "min", "bit_xor").forEach(name -> addCall.accept(name, value));
          if (exclusion == Exclusion.TIES) {
            // It needs the first row, so that no row is returned before the pool is full.
            addCall.accept("ntile", value);
          }
          List.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist")
              .forEach(name -> addCall.accept(name, List.of()));
          addCall.accept(
              "nth_value",
              List.of(columns.get(2), Expression.Literal.ofLong(DataType.BIGINT, 14_000)));
          return new PlanNode.Window(
              input, List.of(), List.of(SortKey.ofAscending(columns.getFirst())), calls);
        });
  }

  /** The {@code distance} of a RANGE is in months. */
  private static Bound createDistantBound(FrameMode mode, int kindIndex, int distance) {
    Expression offset =
        mode == FrameMode.RANGE
            ? new Expression.Literal(
                DataType.INTERVAL, new ScalarValue.Int128Value(Intervals.packHigh(distance, 0), 0))
            : Expression.Literal.ofLong(DataType.BIGINT, distance);
    return new Bound(BoundKind.values()[kindIndex], kindIndex % 2 == 0 ? null : offset);
  }

  private static void assertSameRowsWithSpill(
      long poolBytes, Function<PlanRunner, PlanNode> planFactory) {
    PlanRunner unlimited = new PlanRunner(new TestContext(), 1);
    List<List<Object>> expected = unlimited.runPlan(planFactory.apply(unlimited));
    PlanRunner limited = new PlanRunner(new TestContext(poolBytes, poolBytes / 16), 1);
    assertThat(limited.runPlan(planFactory.apply(limited))).isEqualTo(expected);
  }

  private static Frame createFrame(Random random) {
    FrameMode mode = FrameMode.values()[random.nextInt(3)];
    int start = random.nextInt(4);
    return new Frame(
        mode,
        createBound(mode, start, random),
        createBound(mode, random.nextInt(Math.max(1, start), 5), random),
        Exclusion.values()[random.nextInt(4)]);
  }

  private static Bound createBound(FrameMode mode, int kindIndex, Random random) {
    DataType type = mode == FrameMode.RANGE ? DataType.INTEGER : DataType.BIGINT;
    return new Bound(
        BoundKind.values()[kindIndex],
        kindIndex % 2 == 0
            ? null
            : Expression.Literal.ofLong(type, random.nextInt(1 << random.nextInt(11))));
  }

  private static long getDistance(Bound bound) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
      case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
      case CURRENT_ROW -> 0;
      default ->
          ((ScalarValue.LongValue) ((Expression.Literal) bound.offset()).value()).value()
              * (bound.kind() == BoundKind.PRECEDING ? -1 : 1);
    };
  }

  private static List<List<Object>> computeExpectedRows(List<List<Object>> partition, Frame frame) {
    long[] keys = partition.stream().mapToLong(row -> (Long) row.get(1)).toArray();
    Long[] values = partition.stream().map(row -> (Long) row.get(3)).toArray(Long[]::new);
    long[] distinctKeys = Arrays.stream(keys).distinct().toArray();
    long[] positions =
        switch (frame.mode()) {
          case ROWS -> LongStream.range(0, keys.length).toArray();
          case RANGE -> keys;
          case GROUPS ->
              Arrays.stream(keys).map(key -> Arrays.binarySearch(distinctKeys, key)).toArray();
        };
    long minDistance = getDistance(frame.start());
    long maxDistance = getDistance(frame.end());
    List<List<Object>> output = new ArrayList<>();
    for (int i = 0; i < keys.length; i++) {
      LongSummaryStatistics statistics = new LongSummaryStatistics();
      long count = 0;
      long rank = 1;
      Long first = null;
      Long last = null;
      Long previous = null;
      for (int j = 0; j < keys.length; j++) {
        rank += keys[j] < keys[i] ? 1 : 0;
        previous = j < i && values[j] != null ? values[j] : previous;
        boolean isExcluded =
            switch (frame.exclusion()) {
              case NO_OTHERS -> false;
              case CURRENT_ROW -> i == j;
              case GROUP -> keys[i] == keys[j];
              case TIES -> i != j && keys[i] == keys[j];
            };
        if (!isExcluded
            && positions[j] - positions[i] >= minDistance
            && positions[j] - positions[i] <= maxDistance) {
          first = count++ == 0 ? values[j] : first;
          if (values[j] != null) {
            statistics.accept(values[j]);
            last = values[j];
          }
        }
      }
      List<Object> row = new ArrayList<>(partition.get(i));
      row.addAll(
          Arrays.asList(
              last == null ? null : statistics.getSum(),
              last == null ? null : statistics.getMin(),
              count,
              first,
              last,
              previous,
              rank));
      output.add(row);
    }
    return output;
  }
}
