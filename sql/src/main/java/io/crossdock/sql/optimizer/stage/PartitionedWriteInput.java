package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WriteTarget.PartitionField;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import java.util.List;
import java.util.Set;

/**
 * Detects a write whose input files each hold one partition of the target. A task reads adjacent
 * files, so it then writes few, large files without a shuffle.
 */
record PartitionedWriteInput(ScanPlanner scanPlanner, CardinalityEstimator estimator) {
  /** With fewer rows between changes of the partition, the shuffle gives larger files. */
  private static final double MIN_ROWS_PER_RUN = 1e6;

  private static final Set<Transform> MONOTONIC_TRANSFORMS =
      Set.of(Transform.IDENTITY, Transform.YEAR, Transform.MONTH, Transform.DAY, Transform.HOUR);

  /** {@code input} is the fragment of the rows that {@code write} sorts. */
  boolean isPartitioned(TableWrite write, Fragment input) {
    WriteTarget target = write.target();
    List<TableScan> scans = input.listDividedScans();
    if (write.changes() != null
        || target.partitionFields().size() != 1
        || input.distribution() != Fragment.Distribution.SPLITS
        || scans.size() != 1) {
      return false;
    }
    PartitionField field = target.partitionFields().getFirst();
    Column column = write.columns().get(field.columnIndex());
    // The files of several tasks would overlap in any other sort column.
    boolean keepsSortOrder =
        target.sortFields().isEmpty()
            || target.sortFields().getFirst().columnIndex() == field.columnIndex();
    if (!keepsSortOrder
        || !MONOTONIC_TRANSFORMS.contains(field.transform())
        || !scans.getFirst().outputs().contains(column)) {
      return false;
    }
    long runCount = 0;
    long previousPartition = 0;
    for (KeyBounds file : scanPlanner.listFileBounds(scans.getFirst(), column)) {
      long partition = computePartition(field, column, file.minimum());
      if (partition != computePartition(field, column, file.maximum())) {
        return false;
      }
      runCount += runCount == 0 || partition != previousPartition ? 1 : 0;
      previousPartition = partition;
    }
    return runCount > 0
        && estimator.getRowCount(write.input()) >= MIN_ROWS_PER_RUN * (double) runCount;
  }

  private static long computePartition(PartitionField field, Column column, long value) {
    return field.transform() == Transform.IDENTITY
        ? value
        : PartitionTransforms.countPeriods(field.transform(), column.type(), value);
  }
}
