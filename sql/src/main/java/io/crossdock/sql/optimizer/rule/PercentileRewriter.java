package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans percentiles with constant fractions. Values that repeat often are reduced to {@link
 * ValueCounts}. Other fixed-width values that fit in memory are collected in a mergeable aggregate.
 * The rest, and the counts, use {@link PercentileWindows}, which spill.
 */
public final class PercentileRewriter {
  /** Arrays that grow need five times their contents, and other jobs share the pool. */
  private static final int POOL_BYTES_PER_VALUE = 16 * Long.BYTES;

  /** Sorting a row costs about as much as counting this many. */
  private static final int MIN_ROWS_PER_COUNT = 16;

  /** The results of {@code order_bucket} for values within a factor of 16. */
  private static final int BUCKETS_PER_GROUP = 1024;

  private static final int MAX_SCAN_COUNT = 8;

  private static final Set<PhysicalType> SELECTABLE_TYPES =
      Set.of(PhysicalType.INT, PhysicalType.LONG, PhysicalType.DOUBLE);

  /** The ordered values that one or more percentiles read. */
  record Input(SortKey order, @Nullable Column filter) {
    static Input of(AggregateCall call) {
      return new Input(call.sortKeys().getFirst(), call.filter());
    }
  }

  /** One scalar result. */
  record Percentile(Column output, String name, Literal fraction) {
    boolean isContinuous() {
      return name.equals("percentile_cont");
    }
  }

  private final CardinalityEstimator estimator;
  private final OptimizerSettings settings;
  private final IdAllocator ids;

  public PercentileRewriter(
      CardinalityEstimator estimator, OptimizerSettings settings, IdAllocator ids) {
    this.estimator = estimator;
    this.settings = settings;
    this.ids = ids;
  }

  /** Returns true if the states of {@code aggregate} are as large as its input. */
  public static boolean collectsValues(Aggregate aggregate) {
    return aggregate.calls().stream()
        .anyMatch(call -> call.name().equals(AggregateRegistry.SELECT_PERCENTILES));
  }

  /**
   * Scans an input several times if its percentiles would otherwise sort all rows. Requires a plan
   * whose joins are not planned.
   */
  public PlanNode repeatLargeInputs(PlanNode plan) {
    return narrowToBuckets(separateCountedCalls(plan));
  }

  /** Gives the percentiles of each input that can be counted an aggregation of their own. */
  private PlanNode separateCountedCalls(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::separateCountedCalls);
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    Map<Optional<Input>, List<AggregateCall>> callsByInput = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      boolean isCounted =
          !splitCall(call, new ArrayList<>()).isEmpty()
              && (prefersCounts(aggregate, Input.of(call))
                  || prefersBuckets(aggregate, Input.of(call)));
      callsByInput
          .computeIfAbsent(
              isCounted ? Optional.of(Input.of(call)) : Optional.empty(), _ -> new ArrayList<>())
          .add(call);
    }
    return callsByInput.size() > 1
            && callsByInput.size() <= MAX_SCAN_COUNT
            && isWorthRepeating(aggregate, callsByInput.size())
            && aggregate.calls().stream().allMatch(AggregateBranches::hasCombinableResult)
        ? AggregateBranches.splitCalls(aggregate, callsByInput.values(), ids)
        : node;
  }

  private boolean isWorthRepeating(Aggregate aggregate, int columnCount) {
    return !(settings.isEnabled(Rewrite.PERCENTILE_SELECTION)
            && fitsMemory(aggregate.input(), columnCount))
        && Repeatability.isRepeatable(aggregate.input())
        && aggregate.findNodes(PlanNode.ExchangeRead.class).isEmpty()
        && aggregate.groupKeys().stream().allMatch(Column::hasExactEquality);
  }

  /** Plans the aggregations that have only percentiles of one input with many distinct values. */
  private PlanNode narrowToBuckets(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::narrowToBuckets);
    if (!(node instanceof Aggregate aggregate) || aggregate.calls().isEmpty()) {
      return node;
    }
    List<Percentile> percentiles = new ArrayList<>();
    List<Assignment> arrays = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Percentile> parts = splitCall(call, arrays);
      if (parts.isEmpty() || !Input.of(call).equals(Input.of(aggregate.calls().getFirst()))) {
        return node;
      }
      percentiles.addAll(parts);
    }
    Input input = Input.of(aggregate.calls().getFirst());
    if (prefersCounts(aggregate, input)
        || !prefersBuckets(aggregate, input)
        || !isWorthRepeating(aggregate, 1)) {
      return node;
    }
    PercentileWindows windows =
        new PercentileWindows(aggregate.input(), aggregate.groupKeys(), ids);
    List<AggregateCall> calls = windows.createBucketedCalls(input, percentiles);
    PlanNode result =
        new Aggregate(windows.getNode(), aggregate.groupKeys(), calls, aggregate.step());
    return Plans.selectColumns(Plans.addColumns(result, arrays), aggregate.getOutputColumns());
  }

  private boolean prefersCounts(Aggregate aggregate, Input input) {
    Column value = input.order().column();
    return ValueCounts.isSupported(value)
        && hasFewCounts(
            aggregate.input(), Plans.concatenate(aggregate.groupKeys(), List.of(value)), 1);
  }

  private boolean prefersBuckets(Aggregate aggregate, Input input) {
    DataType type = input.order().column().type();
    return (type.equals(DataType.DOUBLE) || type.isInteger() || ValueCounts.fitsDouble(type))
        && hasFewCounts(aggregate.input(), aggregate.groupKeys(), BUCKETS_PER_GROUP);
  }

  private boolean hasFewCounts(PlanNode rows, List<Column> keys, int countsPerKey) {
    Estimate estimate = estimator.getEstimate(rows);
    double groupCount = estimate.getGroupCount(keys) * countsPerKey;
    return settings.isEnabled(Rewrite.PERCENTILE_COUNTING)
        && estimate.rowCount()
            >= Math.max(CostModel.SINGLE_TASK_ROW_COUNT, MIN_ROWS_PER_COUNT * groupCount);
  }

  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    List<AggregateCall> calls = new ArrayList<>();
    Map<Input, List<Percentile>> percentiles = new LinkedHashMap<>();
    List<Assignment> arrays = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Percentile> parts = splitCall(call, arrays);
      if (parts.isEmpty()) {
        calls.add(call);
      } else {
        percentiles.computeIfAbsent(Input.of(call), _ -> new ArrayList<>()).addAll(parts);
      }
    }
    if (percentiles.isEmpty()) {
      return node;
    }
    boolean allowsSelection =
        settings.isEnabled(Rewrite.PERCENTILE_SELECTION)
            && fitsMemory(aggregate.input(), percentiles.size());
    PercentileWindows windows =
        new PercentileWindows(aggregate.input(), aggregate.groupKeys(), ids);
    List<Assignment> elements = new ArrayList<>();
    percentiles.forEach((input, parts) -> {
      if (calls.isEmpty() && percentiles.size() == 1 && prefersCounts(aggregate, input)) {
        calls.addAll(windows.createCountedCalls(input, parts));
      } else if (allowsSelection
          && SELECTABLE_TYPES.contains(input.order().column().type().getPhysicalType())) {
        calls.add(createSelection(input, parts, elements));
      } else {
        calls.addAll(windows.createCalls(input, parts));
      }
    });
    PlanNode result =
        new Aggregate(windows.getNode(), aggregate.groupKeys(), calls, aggregate.step());
    return Plans.selectColumns(
        Plans.addColumns(Plans.addColumns(result, elements), arrays), aggregate.getOutputColumns());
  }

  /**
   * A selection cannot spill, so an estimate of a filter, join or set-returning function is not
   * trusted.
   */
  private double computeMaxRowCount(PlanNode node) {
    double[] inputCounts =
        node.getInputs().stream().mapToDouble(this::computeMaxRowCount).toArray();
    double totalCount = Arrays.stream(inputCounts).sum();
    return switch (node) {
      case PlanNode.TableScan _ -> estimator.countScannedRows(node);
      case PlanNode.Values values -> values.rows().size();
      case PlanNode.Expand expand -> totalCount * expand.projections().size();
      case PlanNode.Join join when !join.type().outputsRightColumns() -> inputCounts[0];
      case PlanNode.Join join when !join.type().outputsLeftColumns() -> inputCounts[1];
      case PlanNode.Join _ -> (inputCounts[0] + 1) * (inputCounts[1] + 1);
      case PlanNode.Unnest _, PlanNode.TimeWindow _, PlanNode.ExchangeRead _ ->
          Double.POSITIVE_INFINITY;
      default -> totalCount;
    };
  }

  private boolean fitsMemory(PlanNode input, int columnCount) {
    return computeMaxRowCount(input) * columnCount * POOL_BYTES_PER_VALUE
        <= (double) settings.workerMemoryBytes();
  }

  /**
   * Returns one percentile per fraction, or none if {@code call} cannot be rewritten. Adds the
   * result of an array of fractions to {@code arrays}.
   */
  private List<Percentile> splitCall(AggregateCall call, List<Assignment> arrays) {
    if (!call.name().startsWith("percentile_")
        || call.isDistinct()
        || call.sortKeys().size() != 1
        || !(call.arguments().getFirst() instanceof Literal fraction)) {
      return List.of();
    }
    if (isValidFraction(fraction.value())) {
      return List.of(new Percentile(call.output(), call.name(), fraction));
    }
    if (!(fraction.value() instanceof ScalarValue.ListValue(List<ScalarValue> fractions))
        || fractions.isEmpty()
        || !fractions.stream().allMatch(PercentileRewriter::isValidFraction)) {
      return List.of();
    }
    DataType type = call.output().type().getElementType();
    List<Percentile> parts =
        fractions.stream()
            .map(value ->
                new Percentile(
                    ids.createColumn(call.name(), type),
                    call.name(),
                    new Literal(DataType.DOUBLE, value)))
            .toList();
    List<Expression> elements = parts.stream().<Expression>map(Percentile::output).toList();
    arrays.add(
        new Assignment(
            call.output(),
            Expressions.selectIf(
                new Expression.Not(new Expression.IsNull(elements.getFirst())),
                FunctionRegistry.createCall("array", elements))));
    return parts;
  }

  private static boolean isValidFraction(ScalarValue fraction) {
    return fraction instanceof ScalarValue.DoubleValue(double value) && value >= 0 && value <= 1;
  }

  /** Adds the assignments that extract the results of {@code parts} to {@code elements}. */
  private AggregateCall createSelection(
      Input input, List<Percentile> parts, List<Assignment> elements) {
    Column value = input.order().column();
    Column array = ids.createColumn("percentiles", DataType.ofArray(value.type()));
    List<Expression> arguments =
        new ArrayList<>(List.of(value, Literal.ofBoolean(input.order().isAscending())));
    for (int i = 0; i < parts.size(); i++) {
      Percentile part = parts.get(i);
      arguments.add(part.fraction());
      arguments.add(Literal.ofBoolean(part.isContinuous()));
      elements.add(
          new Assignment(
              part.output(),
              FunctionRegistry.createCall(
                  "subscript", List.of(array, Literal.ofLong(DataType.BIGINT, i + 1L)))));
    }
    return new AggregateCall(
        array,
        AggregateRegistry.SELECT_PERCENTILES,
        arguments,
        false,
        input.filter(),
        List.of(),
        List.of());
  }
}
