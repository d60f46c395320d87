package io.crossdock.protocol.stream;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A part of the difference between the version of a view or table that a stage has read and the
 * current one.
 *
 * @param plan has one scan, and returns the columns of the stage's leaf
 * @param selectedRows by path, the only rows of a file that count. Unless it is empty, the plan
 *     also returns the row's position
 */
public record ViewScan(
    int stageId,
    PlanNode plan,
    List<FileSplit> files,
    Map<String, DeletionVectorLocation> selectedRows) {
  public ViewScan(int stageId, PlanNode plan, List<FileSplit> files) {
    this(stageId, plan, files, Map.of());
  }

  /** Returns the number of workers that have a share. Only one can return the rows in an order. */
  public int countShares(int workerCount) {
    return Math.min(plan.findNodes(PlanNode.Sort.class).isEmpty() ? workerCount : 1, files.size());
  }

  /** Returns the share of one of {@code workerCount} workers. */
  public ViewScan selectShare(int workerIndex, int workerCount) {
    int shareCount = countShares(workerCount);
    return new ViewScan(
        stageId,
        plan,
        IntStream.range(0, files.size())
            .filter(index -> index % shareCount == workerIndex)
            .mapToObj(files::get)
            .toList(),
        selectedRows);
  }
}
