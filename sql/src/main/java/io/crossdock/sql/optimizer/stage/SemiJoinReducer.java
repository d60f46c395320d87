package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Filters the scans below a join's probe side by the keys of its build side, before their rows are
 * shuffled, aggregated or hashed. A task's own runtime filters cannot cross those steps.
 *
 * <p>Each such scan gets a broadcast semi join. If the build side scans one small table, that join
 * scans its keys again, which workers can do locally and cache. Otherwise it reads the build side's
 * stage, which therefore runs first and has several consumers. Only rows that the join would drop
 * are removed.
 */
final class SemiJoinReducer {
  private static final double MAX_KEY_COUNT = 2e6;
  private static final double MIN_ROWS_PER_KEY = 8;
  private static final double MAX_SELECTIVITY = 0.3;

  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final IdAllocator idAllocator;
  private final Join join;
  private final Supplier<ExchangeRead> buildStage;
  private boolean readsBuildStage;

  /** {@code buildStage} returns a read of the build side's rows. */
  SemiJoinReducer(
      CardinalityEstimator estimator,
      CostModel costModel,
      IdAllocator idAllocator,
      Join join,
      Supplier<ExchangeRead> buildStage) {
    this.estimator = estimator;
    this.costModel = costModel;
    this.idAllocator = idAllocator;
    this.join = join;
    this.buildStage = buildStage;
  }

  /** Returns the probe side with the worthwhile reductions, or the same node if there are none. */
  PlanNode reduceProbe() {
    boolean keepsUnmatchedRows =
        join.type() == JoinType.LEFT
            || join.type() == JoinType.FULL
            || join.type() == JoinType.ANTI
            || join.type() == JoinType.MARK;
    return keepsUnmatchedRows
            || estimator.getRowCount(join.right()) > MAX_KEY_COUNT
            || !costModel.fitsBroadcast(estimator.getSize(join.right()))
        ? join.left()
        : reduceNode(join.left(), join.keys(), !isBroadcast(join));
  }

  /** Returns whether a result of {@link #reduceProbe} has made the build side a stage. */
  boolean readsBuildStage() {
    return readsBuildStage;
  }

  /**
   * Reduces the scans below {@code node}.
   *
   * @param allKeys pair columns of {@code node}, among others, with columns of the build side
   * @param isOutOfReach whether the join's runtime filters stop above {@code node}
   */
  private PlanNode reduceNode(PlanNode node, List<JoinKey> allKeys, boolean isOutOfReach) {
    List<JoinKey> keys = retainKeys(allKeys, node.getOutputColumns());
    if (keys.isEmpty()) {
      return node;
    }
    return switch (node) {
      case TableScan scan -> isOutOfReach ? reduceScan(scan, keys) : scan;
      case Filter _, Project _ ->
          Plans.mapChangedInputs(node, input -> reduceNode(input, keys, isOutOfReach));
      case Aggregate aggregate ->
          Plans.mapChangedInputs(
              node, input -> reduceNode(input, retainKeys(keys, aggregate.groupKeys()), true));
      case Window window ->
          Plans.mapChangedInputs(
              node, input -> reduceNode(input, retainKeys(keys, window.partitionKeys()), true));
      case Join lower -> reduceJoin(lower, keys, isOutOfReach);
      default -> node;
    };
  }

  private PlanNode reduceJoin(Join lower, List<JoinKey> keys, boolean isOutOfReach) {
    JoinType type = lower.type();
    if (type == JoinType.FULL) {
      return lower;
    }
    // Removing rows of a NULL-extended side would create rows, so only the other side's keys are
    // followed.
    List<JoinKey> ownKeys =
        type == JoinType.LEFT
            ? retainKeys(keys, lower.left().getOutputColumns())
            : type == JoinType.RIGHT ? retainKeys(keys, lower.right().getOutputColumns()) : keys;
    Set<JoinKey> inferredKeys = new LinkedHashSet<>(ownKeys);
    for (JoinKey equality : type == JoinType.MARK ? List.<JoinKey>of() : lower.keys()) {
      for (JoinKey key : ownKeys) {
        if (key.left().equals(equality.left()) || key.left().equals(equality.right())) {
          inferredKeys.add(
              new JoinKey(
                  key.left().equals(equality.left()) ? equality.right() : equality.left(),
                  key.right(),
                  key.matchesNull()));
        }
      }
    }
    List<JoinKey> inputKeys = List.copyOf(inferredKeys);
    return Plans.mapChangedInputs(
        lower,
        input ->
            reduceNode(
                input, inputKeys, isOutOfReach || input != lower.left() || !isBroadcast(lower)));
  }

  private PlanNode reduceScan(TableScan scan, List<JoinKey> keys) {
    double rowCount = estimator.getRowCount(scan);
    Join trial =
        new Join(JoinType.SEMI, scan, join.right(), keys, null, null, scan.outputs(), false);
    if (rowCount
            < Math.max(
                2 * CostModel.SINGLE_TASK_ROW_COUNT,
                MIN_ROWS_PER_KEY * estimator.getRowCount(join.right()))
        || estimator.getRowCount(trial) > MAX_SELECTIVITY * rowCount) {
      return scan;
    }
    PlanNode rows =
        canScanBuildAgain(rowCount)
            ? new PlanCopier(idAllocator).copyPlan(join.right())
            : readBuildStage();
    Map<Column, Column> copies =
        Plans.zipColumns(join.right().getOutputColumns(), rows.getOutputColumns());
    List<JoinKey> copiedKeys =
        keys.stream()
            .map(key ->
                new JoinKey(
                    key.left(), Objects.requireNonNull(copies.get(key.right())), key.matchesNull()))
            .toList();
    PlanNode keyRows =
        Plans.selectColumns(rows, copiedKeys.stream().map(JoinKey::right).distinct().toList());
    return new Join(
        JoinType.SEMI,
        scan,
        rows instanceof ExchangeRead ? keyRows : ColumnPruner.prunePlan(keyRows),
        copiedKeys,
        null,
        null,
        scan.outputs(),
        true);
  }

  /**
   * The keys must fit a broadcast whatever the filter keeps, because no restart corrects this join.
   */
  private boolean canScanBuildAgain(double probeRowCount) {
    PlanNode build = join.right();
    double scannedRowCount = estimator.countScannedRows(build);
    return TopNAggregationRewriter.isRepeatableScan(build)
        && build.findNodes(TableScan.class).getFirst().readsOnlyStoredColumns()
        && scannedRowCount <= Math.min(MAX_KEY_COUNT, probeRowCount / MIN_ROWS_PER_KEY)
        && costModel.fitsBroadcast(
            new CostModel.InputSize(
                scannedRowCount,
                CardinalityEstimator.getRowBytes(
                    join.keys().stream().map(JoinKey::right).toList())));
  }

  private ExchangeRead readBuildStage() {
    readsBuildStage = true;
    ExchangeRead stage = buildStage.get();
    List<Column> copies = new ArrayList<>();
    Map<Column, ColumnEstimate> estimates = new HashMap<>();
    for (Column column : stage.outputs()) {
      copies.add(idAllocator.createColumn(column.name(), column.type()));
      estimates.put(copies.getLast(), estimator.getEstimate(join.right()).getColumn(column));
    }
    ExchangeRead read = new ExchangeRead(stage.stageId(), List.copyOf(copies), true);
    estimator.putEstimate(read, new Estimate(estimator.getRowCount(join.right()), estimates));
    return read;
  }

  private boolean isBroadcast(Join node) {
    return node.isBroadcast()
        || (!node.type().tracksBuildMatches()
            && costModel.prefersBroadcast(
                estimator.getSize(node.left()),
                estimator.getSize(node.right()),
                estimator.isScannedLocally(node.right(), costModel),
                false));
  }

  private static List<JoinKey> retainKeys(List<JoinKey> keys, List<Column> columns) {
    return keys.stream().filter(key -> columns.contains(key.left())).toList();
  }
}
