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

  /** Returns the share of one of {@code workerCount} workers. */
  public ViewScan selectShare(int workerIndex, int workerCount) {
    return new ViewScan(
        stageId,
        plan,
        IntStream.iterate(workerIndex, i -> i < files.size(), i -> i + workerCount)
            .mapToObj(files::get)
            .toList(),
        selectedRows);
  }
}
