package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.storage.BlobStores;
import java.util.List;
import java.util.Set;

/**
 * Sorts each task's output of a partitioned join by the join key, before an unsorted write to S3.
 * The copies of a joined row then form runs, which compress to a fraction, and the store's
 * bandwidth limits such a write. On a local disk, the sort costs more than it saves. See
 * journal/table-write-bytes.md.
 */
record WriteClustering(CardinalityEstimator estimator, OptimizerSettings settings) {
  /** The share of the written bytes that must be repetitions. */
  private static final double MIN_REPEATED_FRACTION = 0.15;

  /** {@code input} is the fragment of the input of {@code write}. */
  Fragment sortInput(TableWrite write, Fragment input) {
    List<SortKey> keys =
        input.partitionKeys().stream()
            .flatMap(key -> write.columns().stream().filter(key::contains).limit(1))
            .map(SortKey::ofAscending)
            .toList();
    boolean isBeneficial =
        settings.isEnabled(Rewrite.WRITE_CLUSTERING)
            && BlobStores.isRemote(write.target().directory())
            && write.target().compression() != WriteTarget.Compression.NONE
            && write.changes() == null
            && !keys.isEmpty()
            && keys.size() == input.partitionKeys().size()
            && estimateRepeatedFraction(write.input(), input.partitionKeys(), write.columns())
                >= MIN_REPEATED_FRACTION;
    return isBeneficial ? input.withRoot(new Sort(input.root(), keys)) : input;
  }

  private double estimateRepeatedFraction(
      PlanNode node, List<Set<Column>> keys, List<Column> columns) {
    return switch (node) {
      case Join join
          when keys.stream()
              .allMatch(key -> join.keys().stream().anyMatch(pair -> key.contains(pair.left()))) ->
          join.getInputs().stream()
                  .mapToDouble(side -> estimateRepeatedBytes(join, side, columns))
                  .sum()
              / CardinalityEstimator.getRowBytes(columns);
      case Project _, Filter _, Join _ ->
          estimateRepeatedFraction(node.getInputs().getFirst(), keys, columns);
      default -> 0;
    };
  }

  /** Returns the mean bytes of an output row that repeat a row of {@code side}. */
  private double estimateRepeatedBytes(Join join, PlanNode side, List<Column> columns) {
    boolean isLeft = side == join.left();
    Estimate other = estimator.getEstimate(isLeft ? join.right() : join.left());
    List<Column> otherKeys =
        join.keys().stream().map(pair -> isLeft ? pair.right() : pair.left()).toList();
    // A filter, such as one on time, tends to keep all rows of a key or none.
    ColumnEstimate firstKey = other.getColumn(otherKeys.getFirst());
    double matchCount =
        otherKeys.size() == 1
            ? Math.max(other.rowCount(), firstKey.sourceRowCount()) / firstKey.domainSize()
            : other.rowCount() / other.getGroupCount(otherKeys);
    return (1 - 1 / Math.max(1, matchCount))
        * CardinalityEstimator.getRowBytes(
            columns.stream().filter(side.getOutputColumns()::contains).toList());
  }
}
