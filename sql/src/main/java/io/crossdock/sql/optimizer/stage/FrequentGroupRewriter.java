package io.crossdock.sql.optimizer.stage;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.cost.GroupAdvisor;
import io.crossdock.sql.optimizer.cost.GroupAdvisor.FrequentGroups;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query's top-N of millions of groups on the assumption that they are among the most
 * frequent groups of a table. Only those are aggregated. The others are represented by rows with
 * upper bounds of their measure, and the job fails if the top-N selects such a row. The statement
 * then starts again with an ordinary plan. See journal/frequent-groups.md.
 *
 * <ul>
 *   <li>A count of a scan's rows, also a conditional one, has a stored bound. The scan returns only
 *       the rows of the frequent groups, of which workers keep copies.
 *   <li>Above a join, the other rows are totalled by hash bucket instead of being shuffled.
 * </ul>
 */
public final class FrequentGroupRewriter {
  private static final String CHECK_FUNCTION = "check_exact_group";

  /** The N-th most frequent group must exceed an average bucket, or the stored bound, this much. */
  private static final double MIN_MARGIN = 2;

  /** The stored bound and the copies cover the whole table. */
  private static final double MIN_SCANNED_SHARE = 0.25;

  /** A larger copy saves too little. */
  private static final double MAX_COPIED_SHARE = 1.0 / 3;

  private static final int BUCKET_COUNT = 1 << 16;

  private final CardinalityEstimator estimator;
  private final IdAllocator idAllocator;
  private final GroupAdvisor advisor;

  public FrequentGroupRewriter(
      CardinalityEstimator estimator, IdAllocator idAllocator, GroupAdvisor advisor) {
    this.estimator = estimator;
    this.idAllocator = idAllocator;
    this.advisor = advisor;
  }

  /** Returns whether a data exception of {@code plan} can be that of a wrong assumption. */
  public static boolean isSpeculative(DistributedPlan plan) {
    return plan.getRootStage().root().findNodes(Filter.class).stream()
        .anyMatch(filter ->
            filter.predicate() instanceof Expression.Call call
                && call.name().equals(CHECK_FUNCTION));
  }

  /**
   * Returns the same node if it does not apply. Only a top-N at the root qualifies, because the
   * client must have no row when the job fails. No other pass may follow.
   */
  public PlanNode rewritePlan(PlanNode node) {
    return switch (node) {
      case Project _, PlanNode.Limit _ -> Plans.mapChangedInputs(node, this::rewritePlan);
      case TopN(Project project, List<SortKey> keys, long count)
          when project.input().getOutputColumns().containsAll(project.getOutputColumns()) -> {
        TopN wider = new TopN(project.input(), keys, count);
        PlanNode rewritten = rewriteTopN(wider);
        yield rewritten == wider ? node : Plans.selectColumns(rewritten, node.getOutputColumns());
      }
      case TopN topN -> rewriteTopN(topN);
      default -> node;
    };
  }

  private PlanNode rewriteTopN(TopN topN) {
    AggregateCall measure = TopNAggregationRewriter.findMeasure(topN);
    if (measure == null) {
      return topN;
    }
    Aggregate aggregate = (Aggregate) topN.input();
    List<TableScan> scans = aggregate.findNodes(TableScan.class);
    TableScan scan =
        scans.stream()
            .filter(other ->
                other.readsOnlyStoredColumns()
                    && other.outputs().containsAll(aggregate.groupKeys()))
            .findFirst()
            .orElse(null);
    if (scan == null
        || !scans.stream().allMatch(other -> other.source() instanceof ScanSource.IcebergTable)
        || !aggregate.findNodes(PlanNode.ExchangeRead.class).isEmpty()
        || !TopNAggregationRewriter.hasManyRankedGroups(topN, measure, estimator)) {
      return topN;
    }
    return TopNAggregationRewriter.isRepeatableScan(aggregate.input())
        ? useStoredBound(topN, measure, scan)
        : computeBucketBounds(topN, measure, scan);
  }

  private @Nullable FrequentGroups findGroups(TopN topN, TableScan scan, boolean needsBound) {
    List<TableColumn> keys =
        sortKeys(topN, scan).stream().map(PlanNode.ScanColumn::source).toList();
    return advisor.findGroups(
        (ScanSource.IcebergTable) scan.source(),
        keys,
        topN.count(),
        MIN_MARGIN / BUCKET_COUNT,
        needsBound);
  }

  /** Returns the group keys in an order that does not depend on the query. */
  private static List<PlanNode.ScanColumn> sortKeys(TopN topN, TableScan scan) {
    List<Column> keys = ((Aggregate) topN.input()).groupKeys();
    return scan.columns().stream()
        .filter(column -> keys.contains(column.column()))
        .sorted(Comparator.comparingInt(column -> column.source().fieldId()))
        .toList();
  }

  /** Returns the call of {@code hash_bucket}. */
  public static Expression hashKeys(int bucketCount, List<PlanNode.ScanColumn> keys) {
    return FunctionRegistry.createCall(
        "hash_bucket",
        Plans.<Expression>concatenate(
            List.of(Literal.ofLong(DataType.INTEGER, bucketCount)),
            keys.stream().map(PlanNode.ScanColumn::column).toList()));
  }

  /** Returns the {@link BucketFilter} of {@code buckets}. */
  public static Expression createFilter(List<PlanNode.ScanColumn> keys, List<ScalarValue> buckets) {
    return new Expression.InList(hashKeys(BucketFilter.BUCKET_COUNT, keys), buckets);
  }

  /** Returns the most that one row adds to {@code measure}, or 0 if that is unknown. */
  private static long findMaxWeight(AggregateCall measure, PlanNode input) {
    if (measure.name().equals("count")) {
      return 1;
    }
    Expression value = BucketBounds.findDefinition(input, measure.arguments().getFirst());
    return value.type().isInteger()
        ? BucketBounds.listConstants(value).stream().reduce(0L, Math::max)
        : 0;
  }

  private PlanNode useStoredBound(TopN topN, AggregateCall measure, TableScan scan) {
    Aggregate aggregate = (Aggregate) topN.input();
    long maxWeight = findMaxWeight(measure, aggregate.input());
    double scannedShare =
        estimator.getRowCount(aggregate.input()) / estimator.getSourceRowCount(scan.source());
    FrequentGroups groups =
        maxWeight > 0 && scannedShare >= MIN_SCANNED_SHARE ? findGroups(topN, scan, true) : null;
    if (groups == null
        || groups.rowShares().get((int) topN.count() - 1) * estimator.getRowCount(aggregate.input())
            < MIN_MARGIN * (double) groups.maxOtherRowCount()
        || LongMath.saturatedMultiply(groups.maxOtherRowCount(), maxWeight) == Long.MAX_VALUE) {
      return topN;
    }
    double copiedShare = groups.rowShares().stream().mapToDouble(Double::doubleValue).sum();
    Expression filter = createFilter(sortKeys(topN, scan), groups.buckets());
    PlanNode frequentRows =
        copiedShare > MAX_COPIED_SHARE
            ? new Filter(scan, filter)
            : new TableScan(
                scan.scanId(),
                scan.source(),
                scan.columns(),
                Expressions.combineConjuncts(
                    Plans.concatenate(Expressions.splitConjuncts(scan.filter()), List.of(filter))),
                scan.outputs(),
                false);
    Estimate scanned = estimator.getEstimate(scan);
    estimator.putEstimate(frequentRows, scanned.withRowCount(copiedShare * scanned.rowCount()));
    PlanNode frequent = Plans.replaceNode(aggregate, scan, frequentRows);
    estimator.putEstimate(frequent, new Estimate(groups.buckets().size(), Map.of()));

    Column isBound = idAllocator.createColumn("is_bound", DataType.BOOLEAN);
    List<Column> columns = Plans.concatenate(topN.getOutputColumns(), List.of(isBound));
    List<Assignment> boundRow = new ArrayList<>();
    for (Column column : columns) {
      Expression value =
          column.equals(isBound)
              ? Literal.ofBoolean(true)
              : column.equals(measure.output())
                  ? TypeCoercion.coerce(
                      Literal.ofLong(DataType.BIGINT, groups.maxOtherRowCount() * maxWeight),
                      column.type())
                  : new Literal(column.type(), ScalarValue.ofNull());
      boundRow.add(new Assignment(idAllocator.createColumn(column.name(), column.type()), value));
    }
    PlanNode topGroups =
        Plans.addColumns(
            new TopN(frequent, topN.keys(), topN.count()),
            List.of(new Assignment(isBound, Literal.ofBoolean(false))));
    PlanNode bound = new Project(new PlanNode.Values(List.of(), List.of(List.of())), boundRow);
    return selectTopGroups(
        topN, new PlanNode.UnionAll(List.of(topGroups, bound), columns), measure.output(), isBound);
  }

  private PlanNode computeBucketBounds(TopN topN, AggregateCall measure, TableScan scan) {
    Aggregate aggregate = (Aggregate) topN.input();
    // A join that repeats the rows of the keys' table changes the frequencies of its groups.
    boolean isSupported =
        estimator.getRowCount(aggregate.input()) <= 2 * estimator.getSourceRowCount(scan.source())
            && !aggregate.input().findNodes(PlanNode.Join.class).isEmpty()
            && aggregate.calls().stream()
                .allMatch(call -> Plans.isMergeable(call) && call.sortKeys().isEmpty());
    FrequentGroups groups = isSupported ? findGroups(topN, scan, false) : null;
    if (groups == null) {
      return topN;
    }
    List<PlanNode.ScanColumn> keys = sortKeys(topN, scan);
    BucketBounds bounds =
        new BucketBounds(
            aggregate.input(),
            hashKeys(BUCKET_COUNT, keys),
            measure,
            TopNAggregationRewriter.mayRankNullFirst(topN, measure),
            idAllocator);
    Column isFrequent = idAllocator.createColumn("is_frequent", DataType.BOOLEAN);
    AggregateFusion fusion =
        new AggregateFusion(List.of(new Expression.Not(isFrequent), isFrequent), idAllocator);
    List<Column> boundColumns = fusion.defineBranch(0, List.of(bounds.bucket), bounds.calls);
    List<Column> groupColumns = fusion.defineBranch(1, aggregate.groupKeys(), aggregate.calls());
    Aggregate fused =
        fusion.createAggregate(
            Plans.addColumns(
                bounds.rows,
                List.of(new Assignment(isFrequent, createFilter(keys, groups.buckets())))));
    estimator.putEstimate(
        fused.input(), new Estimate(estimator.getRowCount(aggregate.input()), Map.of()));
    estimator.putEstimate(fused, new Estimate(BUCKET_COUNT + groups.buckets().size(), Map.of()));

    DataType type = measure.output().type();
    Expression isGroup = new Expression.IsNull(boundColumns.getFirst());
    List<Expression.When> ranks =
        new ArrayList<>(List.of(new Expression.When(isGroup, measure.output())));
    if (boundColumns.size() > 2) {
      Expression hasNull =
          new Expression.Comparison(
              ComparisonOperator.GREATER,
              boundColumns.get(2),
              BucketBounds.createZero(DataType.BIGINT));
      ranks.add(new Expression.When(hasNull, new Literal(type, ScalarValue.ofNull())));
    }
    Column rank = idAllocator.createColumn("rank", type);
    Column isBound = idAllocator.createColumn("is_bound", DataType.BOOLEAN);
    List<Assignment> assignments = new ArrayList<>();
    Streams.forEachPair(
        aggregate.getOutputColumns().stream(),
        groupColumns.stream(),
        (output, value) -> assignments.add(new Assignment(output, value)));
    assignments.add(
        new Assignment(
            rank,
            new Expression.Case(
                List.copyOf(ranks), TypeCoercion.coerce(boundColumns.get(1), type))));
    assignments.add(new Assignment(isBound, new Expression.Not(isGroup)));
    return selectTopGroups(topN, new Project(fused, assignments), rank, isBound);
  }

  /** Ranks the groups and bounds of {@code rows} together. A bound precedes the groups that tie. */
  private static PlanNode selectTopGroups(TopN topN, PlanNode rows, Column rank, Column isBound) {
    List<SortKey> keys = new ArrayList<>(topN.keys());
    keys.set(0, new SortKey(rank, false, keys.getFirst().nullsFirst()));
    keys.add(1, new SortKey(isBound, false, false));
    return Plans.selectColumns(
        new Filter(
            new TopN(rows, List.copyOf(keys), topN.count()),
            FunctionRegistry.createCall(CHECK_FUNCTION, List.of(isBound))),
        topN.getOutputColumns());
  }
}
