package io.crossdock.sql.optimizer.stage;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import io.crossdock.sql.optimizer.stage.SubplanSharing.SharedStage;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups with the largest count or sum, among millions, without aggregating most of them.
 *
 * <ol>
 *   <li>One scan totals the measure per hash bucket of the group keys, in a table that fits the CPU
 *       cache. With negative values taken as 0, a bucket's total bounds each of its groups.
 *   <li>A second scan aggregates the groups of the buckets that stand out, the seeds. The worst of
 *       their top N gives a threshold.
 *   <li>A third scan aggregates the other buckets whose bound reaches the threshold.
 * </ol>
 *
 * <p>A scan without buckets reads nothing: the third if the data is skewed, the second if it is
 * uniform. The result is exact in every case.
 */
public final class TopNAggregationRewriter {
  private static final int MIN_BUCKET_COUNT = 1 << 15;

  /** The N-th group must exceed the total of an average bucket. */
  private static final int BUCKETS_PER_RESULT_ROW = 256;

  private static final int MAX_RESULT_ROW_COUNT = 1024;

  /** With fewer groups, the table of the buckets is not much cheaper than that of the groups. */
  private static final int MIN_GROUPS_PER_BUCKET = 64;

  private static final int SEEDS_PER_RESULT_ROW = 4;
  private static final int MIN_SEED_COUNT = 64;

  /** A bucket's total of wider values could overflow, although no group's does. */
  private static final int MAX_SUMMED_PRECISION = 28;

  /** The factor by which a seed's bound exceeds the least of the largest bounds. */
  private static final double SEED_MARGIN = 1.25;

  /** The estimated part of the rows that the second or third scan aggregates. */
  private static final double SELECTED_ROW_FRACTION = 0.05;

  private static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          WindowCall.FrameMode.RANGE,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** A planned stage and the columns of its plan. */
  private record StoredRows(SharedStage stage, List<Column> columns) {}

  private final CardinalityEstimator estimator;
  private final IdAllocator idAllocator;
  private final StagePlanner stagePlanner;

  public TopNAggregationRewriter(
      CardinalityEstimator estimator, IdAllocator idAllocator, StagePlanner stagePlanner) {
    this.estimator = estimator;
    this.idAllocator = idAllocator;
    this.stagePlanner = stagePlanner;
  }

  /** Must be the last pass, because it attaches estimates to its nodes. */
  public PlanNode rewritePlan(PlanNode node) {
    return node instanceof TopN topN && isWorthRewriting(topN)
        ? rewriteTopN(topN)
        : Plans.mapChangedInputs(node, this::rewritePlan);
  }

  private boolean isWorthRewriting(TopN topN) {
    AggregateCall measure = findMeasure(topN);
    if (measure == null || topN.count() < 1 || topN.count() > MAX_RESULT_ROW_COUNT) {
      return false;
    }
    PlanNode input = getAggregate(topN).input();
    boolean ranksNullsFirst =
        mayRankNullFirst(topN, measure)
            && estimator.getEstimate(input).getColumn(measure.arguments().getFirst()).nullFraction()
                > 0;
    return !ranksNullsFirst
        && isRepeatableScan(input)
        && estimator.getRowCount(topN.input()) >= MIN_GROUPS_PER_BUCKET * getBucketCount(topN);
  }

  /** Returns the count or exact sum by which {@code topN} first orders, descending, or null. */
  private static @Nullable AggregateCall findMeasure(TopN topN) {
    if (!(topN.input() instanceof Aggregate aggregate)
        || aggregate.step() != AggregateStep.SINGLE
        || topN.keys().isEmpty()
        || topN.keys().getFirst().isAscending()) {
      return null;
    }
    return aggregate.calls().stream()
        .filter(call -> call.output().equals(topN.keys().getFirst().column()) && !call.isDistinct())
        .filter(call ->
            call.name().equals("count")
                || (call.name().equals("sum")
                    && call.filter() == null
                    && hasExactBound(call.arguments().getFirst().type())))
        .findFirst()
        .orElse(null);
  }

  static boolean hasExactBound(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> true;
      case NUMERIC -> !type.isUnconstrainedNumeric() && type.precision() <= MAX_SUMMED_PRECISION;
      default -> false;
    };
  }

  static boolean isRepeatableScan(PlanNode node) {
    return switch (node) {
      case TableScan scan ->
          (scan.source() instanceof ScanSource.IcebergTable
                  || scan.source() instanceof ScanSource.Series)
              && Expressions.splitConjuncts(scan.filter()).stream()
                  .allMatch(FunctionRegistry::isDeterministic);
      case Filter _, Project _ ->
          isRepeatableScan(node.getInputs().getFirst()) && !Determinism.isIndeterminate(node);
      default -> false;
    };
  }

  /** The sum of a group without a value is NULL, which by default precedes the largest sum. */
  private static boolean mayRankNullFirst(TopN topN, AggregateCall measure) {
    return measure.name().equals("sum") && topN.keys().getFirst().nullsFirst();
  }

  private static Aggregate getAggregate(TopN topN) {
    return (Aggregate) topN.input();
  }

  private static int getBucketCount(TopN topN) {
    return Math.max(MIN_BUCKET_COUNT, BUCKETS_PER_RESULT_ROW * (int) topN.count());
  }

  private PlanNode rewriteTopN(TopN topN) {
    StoredRows bounds = storeRows(computeBounds(copyPlan(topN)));
    StoredRows seeds = storeRows(selectSeeds(readRows(bounds), topN.count()));
    StoredRows seedGroups = storeRows(aggregateBuckets(topN, readRows(seeds)));
    PlanNode candidates = selectCandidates(topN, readRows(bounds), readRows(seedGroups));
    PlanNode otherBuckets = joinOnBucket(JoinType.ANTI, candidates, readRows(seeds));
    UnionAll union =
        new UnionAll(
            List.of(readRows(seedGroups), aggregateBuckets(topN, otherBuckets)),
            topN.getOutputColumns());
    return new TopN(union, topN.keys(), topN.count());
  }

  /** Outputs each bucket, its bound and, if a NULL sum ranks first, its count of NULL values. */
  private PlanNode computeBounds(TopN topN) {
    AggregateCall measure = Objects.requireNonNull(findMeasure(topN));
    Column bucket = idAllocator.createColumn("bucket", DataType.INTEGER);
    List<Assignment> additions = new ArrayList<>(List.of(new Assignment(bucket, hashKeys(topN))));
    List<AggregateCall> calls = new ArrayList<>(List.of(measure));
    if (measure.name().equals("sum")) {
      Expression value = measure.arguments().getFirst();
      Expression clamped =
          FunctionRegistry.createCall("greatest", List.of(value, createZero(value.type())));
      calls.set(0, createCall("sum", addColumn(additions, "weight", clamped), null));
      if (mayRankNullFirst(topN, measure) && !isNeverNull(getAggregate(topN).input(), value)) {
        Column isNull = addColumn(additions, "is_null", new Expression.IsNull(value));
        calls.add(createCall("count", null, isNull));
      }
    }
    PlanNode input = getAggregate(topN).input();
    PlanNode weightedRows = removeZeroWeights(input, measure);
    PlanNode rows = Plans.addColumns(weightedRows, additions);
    Aggregate bounds =
        new Aggregate(
            weightedRows == input ? rows : addEmptyBuckets(rows, bucket, calls.getFirst(), topN),
            List.of(bucket),
            List.copyOf(calls),
            AggregateStep.SINGLE);
    PlanNode pruned = ColumnPruner.prunePlan(bounds);
    int bucketCount = getBucketCount(topN);
    estimator.putEstimate(pruned, new Estimate(bucketCount, Map.of()));
    return pruned;
  }

  /** Moves the condition of a conditional count or sum into the scan, or returns {@code input}. */
  private static PlanNode removeZeroWeights(PlanNode input, AggregateCall measure) {
    if (!(input instanceof Project project && project.input() instanceof TableScan scan)) {
      return input;
    }
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    Expression condition = measure.filter() == null ? null : definitions.get(measure.filter());
    if (measure.name().equals("sum")
        && Expressions.replaceColumns(measure.arguments().getFirst(), definitions)
            instanceof Expression.Case(List<Expression.When> branches, Literal otherwise)
        && branches.size() == 1
        && otherwise.value().equals(new ScalarValue.LongValue(0))) {
      condition = branches.getFirst().condition();
    }
    if (condition == null || FunctionRegistry.canFail(condition)) {
      return input;
    }
    Expression filter =
        Expressions.combineConjuncts(
            Plans.concatenate(
                Expressions.splitConjuncts(scan.filter()), Expressions.splitConjuncts(condition)));
    return project.mapInputs(_ ->
        new TableScan(scan.scanId(), scan.source(), scan.columns(), filter, scan.outputs(), false));
  }

  /**
   * Adds a row of weight 0 for each bucket, because groups without any weight can be in the result.
   */
  private PlanNode addEmptyBuckets(PlanNode rows, Column bucket, AggregateCall bound, TopN topN) {
    Column value = idAllocator.createColumn("value", DataType.BIGINT);
    TableScan series =
        TableScan.of(
            idAllocator.createScanId(),
            new ScanSource.Series(0, 1, getBucketCount(topN)),
            List.of(new PlanNode.ScanColumn(value, TableColumn.of(value.name(), value.type()))));
    List<Assignment> copies = new ArrayList<>();
    List<Assignment> constants = new ArrayList<>();
    for (Column column : rows.getOutputColumns()) {
      Expression constant =
          column.equals(bucket)
              ? TypeCoercion.coerce(value, DataType.INTEGER)
              : bound.name().equals("sum") && bound.arguments().contains(column)
                  ? createZero(column.type())
                  : new Literal(column.type(), ScalarValue.ofNull());
      addColumn(copies, column.name(), column);
      addColumn(constants, column.name(), constant);
    }
    return new UnionAll(
        List.of(new Project(rows, copies), new Project(series, constants)),
        rows.getOutputColumns());
  }

  private static boolean isNeverNull(PlanNode input, Expression value) {
    return ExpressionProperties.isNeverNull(
        input instanceof Project project
            ? Expressions.replaceColumns(value, Plans.getDefinitions(project))
            : value);
  }

  /** Any choice of seeds gives the same result, so floating-point arithmetic does no harm. */
  private PlanNode selectSeeds(PlanNode bounds, long resultRowCount) {
    Column bound = bounds.getOutputColumns().get(1);
    TopN largest =
        new TopN(
            bounds,
            List.of(new SortKey(bound, false, false)),
            MIN_SEED_COUNT + SEEDS_PER_RESULT_ROW * resultRowCount);
    Column least = idAllocator.createColumn("least_bound", bound.type());
    WindowCall call = new WindowCall(least, "min", List.of(bound), null, false, WHOLE_PARTITION);
    Expression margin = new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(SEED_MARGIN));
    Expression standsOut =
        new Comparison(
            ComparisonOperator.GREATER,
            TypeCoercion.coerce(bound, DataType.DOUBLE),
            FunctionRegistry.createCall(
                "*", List.of(TypeCoercion.coerce(least, DataType.DOUBLE), margin)));
    return Plans.selectColumns(
        new Filter(new Window(largest, List.of(), List.of(), List.of(call)), standsOut),
        List.of(getBucket(bounds)));
  }

  /** Keeps the buckets that can hold a group which precedes or ties with the last seed group. */
  private PlanNode selectCandidates(TopN topN, PlanNode bounds, PlanNode seedGroups) {
    int measureIndex = topN.getOutputColumns().indexOf(topN.keys().getFirst().column());
    Column measure = seedGroups.getOutputColumns().get(measureIndex);
    AggregateCall threshold = createCall("min", measure, null);
    AggregateCall rankedCount =
        createCall("count", topN.keys().getFirst().nullsFirst() ? null : measure, null);
    Aggregate summary =
        new Aggregate(seedGroups, List.of(), List.of(threshold, rankedCount), AggregateStep.SINGLE);
    List<Column> columns = bounds.getOutputColumns();
    List<Expression> conditions = new ArrayList<>();
    conditions.add(
        new Comparison(
            ComparisonOperator.LESS,
            rankedCount.output(),
            Literal.ofLong(DataType.BIGINT, topN.count())));
    conditions.add(
        new Comparison(ComparisonOperator.GREATER_OR_EQUAL, columns.get(1), threshold.output()));
    if (columns.size() > 2) {
      conditions.add(
          new Comparison(ComparisonOperator.GREATER, columns.get(2), createZero(DataType.BIGINT)));
    }
    return new Join(
        JoinType.SEMI,
        bounds,
        summary,
        List.of(),
        new Expression.Or(List.copyOf(conditions)),
        null,
        List.of(getBucket(bounds)),
        true);
  }

  /** Returns a copy of {@code original} that reads only the rows of {@code buckets}. */
  private PlanNode aggregateBuckets(TopN original, PlanNode buckets) {
    TopN topN = copyPlan(original);
    Aggregate aggregate = getAggregate(topN);
    Column bucket = idAllocator.createColumn("bucket", DataType.INTEGER);
    Join selected =
        new Join(
            JoinType.SEMI,
            Plans.addColumns(aggregate.input(), List.of(new Assignment(bucket, hashKeys(topN)))),
            buckets,
            List.of(new JoinKey(bucket, getBucket(buckets), false)),
            null,
            null,
            aggregate.input().getOutputColumns(),
            true);
    Estimate input = estimator.getEstimate(aggregate.input());
    estimator.putEstimate(selected, input.withRowCount(SELECTED_ROW_FRACTION * input.rowCount()));
    return new TopN(aggregate.mapInputs(_ -> selected), topN.keys(), topN.count());
  }

  private static PlanNode joinOnBucket(JoinType type, PlanNode left, PlanNode right) {
    List<JoinKey> keys = List.of(new JoinKey(getBucket(left), getBucket(right), false));
    return new Join(type, left, right, keys, null, null, left.getOutputColumns(), true);
  }

  private static Column getBucket(PlanNode buckets) {
    return buckets.getOutputColumns().getFirst();
  }

  private static Expression hashKeys(TopN topN) {
    List<Expression> bucketCount = List.of(Literal.ofLong(DataType.INTEGER, getBucketCount(topN)));
    return FunctionRegistry.createCall(
        "hash_bucket", Plans.concatenate(bucketCount, getAggregate(topN).groupKeys()));
  }

  private static Expression createZero(DataType type) {
    return TypeCoercion.coerce(Literal.ofLong(DataType.SMALLINT, 0), type);
  }

  private Column addColumn(List<Assignment> additions, String name, Expression expression) {
    Column column = idAllocator.createColumn(name, expression.type());
    additions.add(new Assignment(column, expression));
    return column;
  }

  private AggregateCall createCall(
      String name, @Nullable Column argument, @Nullable Column filter) {
    List<Expression> arguments = argument == null ? List.of() : List.of(argument);
    DataType type =
        AggregateRegistry.resolve(name, arguments.stream().map(Expression::type).toList())
            .resultType();
    return new AggregateCall(
        idAllocator.createColumn(name, type), name, arguments, false, filter, List.of(), List.of());
  }

  private TopN copyPlan(TopN topN) {
    PlanNode input = new PlanCopier(idAllocator).copyPlan(topN.input());
    Map<Column, Column> copies =
        Plans.zipColumns(topN.getOutputColumns(), input.getOutputColumns());
    List<SortKey> keys =
        topN.keys().stream()
            .map(key ->
                new SortKey(
                    Objects.requireNonNull(copies.get(key.column())),
                    key.isAscending(),
                    key.nullsFirst()))
            .toList();
    return new TopN(input, keys, topN.count());
  }

  private StoredRows storeRows(PlanNode plan) {
    return new StoredRows(stagePlanner.planSharedStage(plan), plan.getOutputColumns());
  }

  /** Reads all rows in one task. They are few, and a parallel read would need a further stage. */
  private PlanNode readRows(StoredRows rows) {
    PlanNode read =
        rows.stage()
            .createRead(
                rows.columns().stream()
                    .map(column -> idAllocator.createColumn(column.name(), column.type()))
                    .toList());
    PlanNode wholeRead =
        new PlanNode.ExchangeRead(
            ((PlanNode.ExchangeRead) read).stageId(), read.getOutputColumns(), true);
    estimator.putEstimate(wholeRead, estimator.getEstimate(read));
    return wholeRead;
  }
}
