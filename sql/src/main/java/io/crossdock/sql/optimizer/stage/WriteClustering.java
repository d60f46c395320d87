package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.storage.BlobStores;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the probe rows of each partition of a join by the join key, before an unsorted write to S3.
 * The copies of a build row then form runs, which compress to a fraction, and the store's bandwidth
 * limits such a write. The copies of a probe row are adjacent anyway. See
 * journal/table-write-bytes.md and journal/parquet-writer.md.
 */
record WriteClustering(CardinalityEstimator estimator, OptimizerSettings settings) {
  /** The share of the written bytes that must be repetitions. */
  private static final double MIN_REPEATED_FRACTION = 0.15;

  /** {@code input} is the fragment of the input of {@code write}. */
  Fragment sortInput(TableWrite write, Fragment input) {
    List<Set<Column>> keys = input.partitionKeys();
    boolean isApplicable =
        settings.isEnabled(Rewrite.WRITE_CLUSTERING)
            && BlobStores.isRemote(write.target().directory())
            && write.target().compression() != WriteTarget.Compression.NONE
            && write.changes() == null
            && !keys.isEmpty();
    // Only the logical plan has estimates.
    Join logical = isApplicable ? findJoin(write.input(), keys) : null;
    Join planned = findJoin(input.root(), keys);
    return logical != null
            && planned != null
            && estimateRepeatedFraction(logical, write.columns()) >= MIN_REPEATED_FRACTION
        ? input.withRoot(sortProbe(input.root(), planned))
        : input;
  }

  /** Returns the join on {@code keys} whose order of rows {@code node} keeps. */
  private static @Nullable Join findJoin(PlanNode node, List<Set<Column>> keys) {
    return switch (node) {
      case Join join
          when keys.stream()
              .allMatch(key -> join.keys().stream().anyMatch(pair -> key.contains(pair.left()))) ->
          join;
      case Project _, Filter _, Join _ -> findJoin(node.getInputs().getFirst(), keys);
      default -> null;
    };
  }

  private static PlanNode sortProbe(PlanNode node, Join join) {
    if (node != join) {
      return node.mapInputs(
          input -> input == node.getInputs().getFirst() ? sortProbe(input, join) : input);
    }
    List<SortKey> keys =
        join.keys().stream().map(pair -> SortKey.ofAscending(pair.left())).toList();
    return Plans.replaceInputs(join, new Sort(join.left(), keys), join.right(), join.isBroadcast());
  }

  /** Returns the share of an output row's bytes that repeat a build row. */
  private double estimateRepeatedFraction(Join join, List<Column> columns) {
    Estimate probe = estimator.getEstimate(join.left());
    List<Column> probeKeys = join.keys().stream().map(JoinKey::left).toList();
    // A filter, such as one on time, tends to keep all rows of a key or none.
    ColumnEstimate firstKey = probe.getColumn(probeKeys.getFirst());
    double matchCount =
        probeKeys.size() == 1
            ? Math.max(probe.rowCount(), firstKey.sourceRowCount()) / firstKey.domainSize()
            : probe.rowCount() / probe.getGroupCount(probeKeys);
    return (1 - 1 / Math.max(1, matchCount))
        * CardinalityEstimator.getRowBytes(
            columns.stream().filter(join.right().getOutputColumns()::contains).toList())
        / CardinalityEstimator.getRowBytes(columns);
  }
}
