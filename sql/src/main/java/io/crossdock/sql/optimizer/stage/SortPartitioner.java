package io.crossdock.sql.optimizer.stage;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.sort.SortRangeOperator;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Stage;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import java.util.Comparator;
import java.util.List;

/**
 * Shuffles rows by ranges of a sort order, so that all cores can sort them. One stage samples the
 * keys and chooses boundaries, and another joins those to each row and computes its range. See
 * journal/parallel-sort.md.
 */
final class SortPartitioner {
  /** One task sorts fewer rows in about the time of the further stages. */
  private static final double MIN_ROW_COUNT = 500_000;

  /** An input that cannot be scanned twice is shuffled twice, which fewer cores do not repay. */
  private static final int MIN_CORE_COUNT_FOR_STORED_INPUT = 4;

  /** A window sorts each range by itself, which is faster within the CPU cache. */
  private static final int MIN_RANGE_COUNT = 256;

  /** The reader of a stage that is partitioned by {@code rangeColumn}, its last column. */
  record RangeRows(PlanNode read, Column rangeColumn) {
    /** Returns a fragment of a plan above {@link #read}. No hash has placed its rows. */
    Fragment createFragment(PlanNode root) {
      return new Fragment(root, Fragment.Distribution.PARTITIONS, List.of());
    }
  }

  private final CardinalityEstimator estimator;
  private final OptimizerSettings settings;
  private final IdAllocator idAllocator;
  private final StageList stages;

  SortPartitioner(
      CardinalityEstimator estimator,
      OptimizerSettings settings,
      IdAllocator idAllocator,
      StageList stages) {
    this.estimator = estimator;
    this.settings = settings;
    this.idAllocator = idAllocator;
    this.stages = stages;
  }

  /** {@code logicalNode} has the estimate and the columns of {@code input}. */
  boolean isBeneficial(Fragment input, PlanNode logicalNode, List<SortKey> keys) {
    return settings.isEnabled(Rewrite.PARALLEL_SORT)
        && input.distribution() != Fragment.Distribution.SINGLE
        && !selectRangeKeys(keys).isEmpty()
        && settings.coreCount() >= (canScanTwice(input) ? 2 : MIN_CORE_COUNT_FOR_STORED_INPUT)
        && estimator.getRowCount(logicalNode) >= MIN_ROW_COUNT;
  }

  private static boolean canScanTwice(Fragment input) {
    return input.distribution() == Fragment.Distribution.SPLITS
        && TopNAggregationRewriter.isRepeatableScan(input.root());
  }

  /** Returns the leading keys whose samples have a bounded size. */
  private static List<SortKey> selectRangeKeys(List<SortKey> keys) {
    return keys.stream().takeWhile(key -> isRangeKey(key.column())).toList();
  }

  static boolean isRangeKey(Column key) {
    return !key.type().isNested() && !key.type().isJson();
  }

  /** Returns a fragment whose partitions, in ascending order, have the sorted rows. */
  Fragment sortRows(Fragment input, PlanNode logicalNode, List<SortKey> keys) {
    RangeRows rows = partitionRows(input, logicalNode, keys);
    // The projection also keeps the scheduler from dividing a hot range of a write by producer.
    return rows.createFragment(
        PlanNode.Project.ofColumns(
            new PlanNode.Sort(rows.read(), keys), logicalNode.getOutputColumns()));
  }

  RangeRows partitionRows(Fragment input, PlanNode logicalNode, List<SortKey> sortKeys) {
    List<SortKey> keys = selectRangeKeys(sortKeys);
    List<Column> keyColumns = keys.stream().map(SortKey::column).toList();
    List<Column> sampledColumns =
        Plans.concatenate(keyColumns, List.of(findDistinguishingColumn(logicalNode, keyColumns)));
    double byteCount = estimator.getByteCount(logicalNode);
    int partitionCount = new CostModel(settings).choosePartitionCount(byteCount);
    List<Expression> literals =
        List.of(
            Expression.Literal.ofLong(
                DataType.INTEGER,
                (long) partitionCount * Math.ceilDiv(MIN_RANGE_COUNT, partitionCount)),
            Expression.Literal.ofText(SortRangeOperator.formatOrder(keys)));
    Fragment rows = input;
    PlanNode boundaries;
    if (canScanTwice(input)) {
      PlanCopier copier = new PlanCopier(idAllocator);
      PlanNode copy = copier.copyPlan(input.root());
      List<Column> copies = copier.getCopies(sampledColumns);
      copy = ColumnPruner.prunePlan(Plans.selectColumns(copy, copies.stream().distinct().toList()));
      boundaries = sampleBoundaries(input.withRoot(copy), Plans.concatenate(literals, copies));
    } else {
      rows = stages.addExchange(input, sampledColumns.stream().distinct().toList(), byteCount);
      boundaries = sampleBoundaries(rows, Plans.concatenate(literals, sampledColumns));
    }
    List<Column> columns = logicalNode.getOutputColumns();
    PlanNode joined =
        new PlanNode.Join(
            JoinType.INNER,
            rows.root(),
            boundaries,
            List.of(),
            null,
            null,
            Plans.concatenate(columns, boundaries.getOutputColumns()),
            true);
    List<Expression> arguments =
        Plans.concatenate(literals, Plans.concatenate(boundaries.getOutputColumns(), keyColumns));
    Column range = idAllocator.createColumn(Stage.SORT_RANGE, DataType.INTEGER);
    PlanNode.Assignment assignment =
        new PlanNode.Assignment(
            range, new Expression.Call(Stage.SORT_RANGE, arguments, range.type()));
    PlanNode output =
        new PlanNode.Project(
            joined,
            Plans.concatenate(
                PlanNode.Project.ofColumns(joined, columns).assignments(), List.of(assignment)));
    return new RangeRows(
        stages.addExchange(rows.withRoot(output), List.of(range), byteCount).root(), range);
  }

  /**
   * Returns a column that is hashed with the keys. Without one, the sample has all rows of a key or
   * none, and can miss the frequent keys.
   */
  private Column findDistinguishingColumn(PlanNode logicalNode, List<Column> keys) {
    Estimate estimate = estimator.getEstimate(logicalNode);
    return logicalNode.getOutputColumns().stream()
        .filter(column ->
            !keys.contains(column)
                && !column.type().isNested()
                && column.type().getPhysicalType() != PhysicalType.BYTES)
        .max(Comparator.comparingDouble(column -> estimate.getGroupCount(List.of(column))))
        .orElse(keys.getFirst());
  }

  private PlanNode sampleBoundaries(Fragment rows, List<Expression> arguments) {
    String name = AggregateRegistry.SORT_BOUNDARIES;
    DataType type =
        AggregateRegistry.resolve(name, arguments.stream().map(Expression::type).toList())
            .resultType();
    List<AggregateCall> calls =
        Plans.addStateColumns(
            List.of(
                AggregateCall.of(idAllocator.createColumn("boundaries", type), name, arguments)),
            idAllocator);
    Fragment states =
        stages.addExchange(
            rows.withRoot(
                new PlanNode.Aggregate(
                    rows.root(), List.of(), calls, PlanNode.AggregateStep.PARTIAL)),
            List.of(),
            0);
    PlanNode result =
        new PlanNode.Aggregate(states.root(), List.of(), calls, PlanNode.AggregateStep.FINAL);
    return stages.addExchange(states.withRoot(result), List.of(), 0).root();
  }
}
