package io.crossdock.sql.optimizer.stage;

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
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.stage.SubplanSharing.SharedStage;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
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
 *
 * <p>In a large table, a sample predicts the seeds, and the first scan also aggregates their
 * groups. The second then has only the buckets that the sample has missed, usually none.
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

  // The estimated partial groups of the seeds and of the remaining buckets, per input row.
  private static final double SEED_ROW_FRACTION = 0.005;
  private static final double REMAINING_ROW_FRACTION = 0.05;

  private static final int SAMPLE_ROWS_PER_BUCKET = 128;

  /** A larger sample and its stages cost about as much as they save. */
  private static final int MIN_SAMPLE_INTERVAL = 16;

  private static final int MAX_SAMPLE_INTERVAL = 64;

  private static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          WindowCall.FrameMode.RANGE,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** A planned stage and the columns of its plan. */
  private record StoredRows(SharedStage stage, List<Column> columns) {}

  /**
   * The buckets that earlier scans have aggregated, and their top groups if there was such a scan.
   */
  private record Search(
      StoredRows bounds, List<StoredRows> seeds, @Nullable StoredRows topGroups) {}

  private final CardinalityEstimator estimator;
  private final IdAllocator idAllocator;
  private final StagePlanner stagePlanner;
  private final boolean allowsSampling;

  public TopNAggregationRewriter(
      CardinalityEstimator estimator,
      IdAllocator idAllocator,
      StagePlanner stagePlanner,
      boolean allowsSampling) {
    this.allowsSampling = allowsSampling;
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
    return measure != null
        && (measure.name().equals("count") || hasExactBound(measure.arguments().getFirst().type()))
        && isRepeatableScan(getAggregate(topN).input())
        && hasManyRankedGroups(topN, measure, estimator);
  }

  /** Returns whether bounds of hash buckets can exclude millions of groups. */
  static boolean hasManyRankedGroups(
      TopN topN, AggregateCall measure, CardinalityEstimator estimator) {
    if (topN.count() < 1 || topN.count() > MAX_RESULT_ROW_COUNT) {
      return false;
    }
    PlanNode input = getAggregate(topN).input();
    boolean ranksNullsFirst =
        mayRankNullFirst(topN, measure)
            && estimator.getEstimate(input).getColumn(measure.arguments().getFirst()).nullFraction()
                > 0;
    return !ranksNullsFirst
        && estimator.getRowCount(topN.input()) >= MIN_GROUPS_PER_BUCKET * getBucketCount(topN);
  }

  /** Returns the count or exact sum by which {@code topN} first orders, descending, or null. */
  static @Nullable AggregateCall findMeasure(TopN topN) {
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
                    && (call.output().type().isInteger()
                        || call.output().type().kind() == TypeKind.NUMERIC)))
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
  static boolean mayRankNullFirst(TopN topN, AggregateCall measure) {
    return measure.name().equals("sum") && topN.keys().getFirst().nullsFirst();
  }

  private static Aggregate getAggregate(TopN topN) {
    return (Aggregate) topN.input();
  }

  static int getBucketCount(TopN topN) {
    return Math.max(MIN_BUCKET_COUNT, BUCKETS_PER_RESULT_ROW * (int) topN.count());
  }

  private PlanNode rewriteTopN(TopN topN) {
    int sampleInterval = chooseSampleInterval(topN);
    Search search;
    if (sampleInterval < MIN_SAMPLE_INTERVAL) {
      BucketBounds bounds = createBounds(copyPlan(topN));
      search = new Search(storeBounds(topN, bounds, bounds.createAggregate()), List.of(), null);
    } else {
      search = aggregatePredictedSeeds(topN, predictSeeds(copyPlan(topN), sampleInterval));
    }
    PlanNode seedBounds = selectSeeds(readRows(search.bounds()), topN.count());
    StoredRows seeds = storeRows(selectRemainingBuckets(topN, seedBounds, search));
    search =
        new Search(
            search.bounds(),
            Plans.concatenate(search.seeds(), List.of(seeds)),
            storeRows(mergeGroups(copyPlan(topN), search, readRows(seeds), SEED_ROW_FRACTION)));
    PlanNode otherBuckets = selectRemainingBuckets(topN, readRows(search.bounds()), search);
    return mergeGroups(topN, search, otherBuckets, REMAINING_ROW_FRACTION);
  }

  private int chooseSampleInterval(TopN topN) {
    Aggregate aggregate = getAggregate(topN);
    boolean isSupported =
        allowsSampling
            && topN.findNodes(TableScan.class).getFirst().readsOnlyStoredColumns()
            && aggregate.calls().stream()
                .allMatch(call -> Plans.isMergeable(call) && call.sortKeys().isEmpty());
    double rowsPerBucket = estimator.getRowCount(aggregate.input()) / getBucketCount(topN);
    return isSupported
        ? (int) Math.min(MAX_SAMPLE_INTERVAL, rowsPerBucket / SAMPLE_ROWS_PER_BUCKET)
        : 0;
  }

  private StoredRows predictSeeds(TopN topN, int sampleInterval) {
    PlanNode bounds = sampleScan(createBounds(topN).createAggregate(), sampleInterval);
    estimator.putEstimate(bounds, new Estimate(getBucketCount(topN), Map.of()));
    return storeRows(
        Plans.selectColumns(selectSeeds(bounds, topN.count()), List.of(getBucket(bounds))));
  }

  private static PlanNode sampleScan(PlanNode node, int interval) {
    return node instanceof TableScan scan && scan.source() instanceof ScanSource.IcebergTable table
        ? new TableScan(
            scan.scanId(),
            table.selectSample(interval),
            scan.columns(),
            scan.filter(),
            scan.outputs(),
            false)
        : node.mapInputs(input -> sampleScan(input, interval));
  }

  /** Computes the bounds of all buckets and the groups of {@code seeds} in one scan. */
  private Search aggregatePredictedSeeds(TopN original, StoredRows seeds) {
    TopN topN = copyPlan(original);
    Aggregate aggregate = getAggregate(topN);
    BucketBounds bounds = createBounds(topN);
    Column isSeed = idAllocator.createColumn("is_seed", DataType.BOOLEAN);
    PlanNode seedRows = readRows(seeds);
    Join markedRows =
        new Join(
            JoinType.MARK,
            bounds.rows,
            seedRows,
            List.of(new JoinKey(bounds.bucket, getBucket(seedRows), false)),
            null,
            isSeed,
            Plans.concatenate(bounds.rows.getOutputColumns(), List.of(isSeed)),
            true);
    AggregateFusion fusion =
        new AggregateFusion(
            List.of(bounds.hasWeight == null ? Literal.ofBoolean(true) : bounds.hasWeight, isSeed),
            idAllocator);
    List<Column> boundColumns = fusion.defineBranch(0, List.of(bounds.bucket), bounds.calls);
    List<Column> groupColumns = fusion.defineBranch(1, aggregate.groupKeys(), aggregate.calls());
    Aggregate fused = fusion.createAggregate(markedRows);
    Estimate estimate =
        new Estimate(SEED_ROW_FRACTION * estimator.getRowCount(aggregate.input()), Map.of());
    estimator.putEstimate(fused.input(), estimate);
    estimator.putEstimate(fused, estimate);
    SharedStage stage = stagePlanner.planSharedStage(fused);
    Expression isGroup = new Expression.IsNull(boundColumns.getFirst());
    return new Search(
        storeBounds(
            topN, bounds, readBranch(stage, fused, new Expression.Not(isGroup), boundColumns)),
        List.of(seeds),
        storeRows(replaceInput(topN, readBranch(stage, fused, isGroup, groupColumns))));
  }

  /**
   * Returns copies of {@code columns}, for the rows of {@code plan} that pass {@code condition}.
   */
  private PlanNode readBranch(
      SharedStage stage, PlanNode plan, Expression condition, List<Column> columns) {
    PlanNode read = stage.createRead(copyColumns(plan.getOutputColumns()));
    Map<Column, Column> copies = Plans.zipColumns(plan.getOutputColumns(), read.getOutputColumns());
    return Plans.selectColumns(
        new Filter(read, Expressions.replaceColumns(condition, copies)),
        columns.stream().map(column -> Objects.requireNonNull(copies.get(column))).toList());
  }

  private BucketBounds createBounds(TopN topN) {
    AggregateCall measure = Objects.requireNonNull(findMeasure(topN));
    return new BucketBounds(
        getAggregate(topN).input(),
        hashKeys(topN),
        measure,
        mayRankNullFirst(topN, measure),
        idAllocator);
  }

  private StoredRows storeBounds(TopN topN, BucketBounds bounds, PlanNode rows) {
    PlanNode allBuckets = bounds.addEmptyBuckets(rows, getBucketCount(topN));
    estimator.putEstimate(rows, new Estimate(getBucketCount(topN), Map.of()));
    estimator.putEstimate(allBuckets, estimator.getEstimate(rows));
    return storeRows(allBuckets);
  }

  /** Returns the buckets of {@code bounds} that have not been aggregated and can reach the top. */
  private PlanNode selectRemainingBuckets(TopN topN, PlanNode bounds, Search search) {
    PlanNode buckets =
        search.topGroups() == null
            ? Plans.selectColumns(bounds, List.of(getBucket(bounds)))
            : selectCandidates(topN, bounds, readRows(search.topGroups()));
    for (StoredRows seeds : search.seeds()) {
      buckets = joinOnBucket(JoinType.ANTI, buckets, readRows(seeds));
    }
    return buckets;
  }

  /** Returns the top groups among those so far and those of {@code buckets}. */
  private PlanNode mergeGroups(TopN topN, Search search, PlanNode buckets, double rowFraction) {
    PlanNode groups = aggregateBuckets(topN, buckets, rowFraction);
    return search.topGroups() == null
        ? groups
        : replaceInput(
            topN,
            new UnionAll(List.of(readRows(search.topGroups()), groups), topN.getOutputColumns()));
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
        bounds.getOutputColumns());
  }

  /** Keeps the buckets that can hold a group which precedes or ties with the last seed group. */
  private PlanNode selectCandidates(TopN topN, PlanNode bounds, PlanNode seedGroups) {
    int measureIndex = topN.getOutputColumns().indexOf(topN.keys().getFirst().column());
    Column measure = seedGroups.getOutputColumns().get(measureIndex);
    AggregateCall threshold = BucketBounds.createCall(idAllocator, "min", measure, null);
    AggregateCall rankedCount =
        BucketBounds.createCall(
            idAllocator, "count", topN.keys().getFirst().nullsFirst() ? null : measure, null);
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
          new Comparison(
              ComparisonOperator.GREATER,
              columns.get(2),
              BucketBounds.createZero(DataType.BIGINT)));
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
  private PlanNode aggregateBuckets(TopN original, PlanNode buckets, double rowFraction) {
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
    estimator.putEstimate(selected, input.withRowCount(rowFraction * input.rowCount()));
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

  private TopN copyPlan(TopN topN) {
    return replaceInput(topN, new PlanCopier(idAllocator).copyPlan(topN.input()));
  }

  /** {@code input} has the columns of {@code topN}, or copies of them. */
  private static TopN replaceInput(TopN topN, PlanNode input) {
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

  private List<Column> copyColumns(List<Column> columns) {
    return columns.stream()
        .map(column -> idAllocator.createColumn(column.name(), column.type()))
        .toList();
  }

  private StoredRows storeRows(PlanNode plan) {
    return new StoredRows(stagePlanner.planSharedStage(plan), plan.getOutputColumns());
  }

  /** Reads all rows in one task. They are few, and a parallel read would need a further stage. */
  private PlanNode readRows(StoredRows rows) {
    PlanNode read = rows.stage().createRead(copyColumns(rows.columns()));
    PlanNode wholeRead =
        new PlanNode.ExchangeRead(
            ((PlanNode.ExchangeRead) read).stageId(), read.getOutputColumns(), true);
    estimator.putEstimate(wholeRead, estimator.getEstimate(read));
    return wholeRead;
  }
}
