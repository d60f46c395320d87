package io.crossdock.streaming.checkpoint;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.stream.CheckpointInterval.JoinedTable;
import io.crossdock.protocol.stream.ViewScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the scans of the rows by which two versions of a table differ. */
final class TableDifference {
  /** What identifies the rows of a split, including the deleted ones. */
  private record FileRange(
      String path,
      long contentVersion,
      long startOffset,
      long endOffset,
      @Nullable FileProjection projection) {
    FileRange(FileSplit split) {
      this(
          split.path(),
          split.contentVersion(),
          split.startOffset(),
          split.endOffset(),
          split.projection());
    }
  }

  private TableDifference() {}

  /** {@code previous} is null if {@code stage} has read no version. */
  static List<ViewScan> planScans(
      StreamStage stage, @Nullable JoinedTable previous, JoinedTable current) {
    return Stream.concat(
            previous == null ? Stream.empty() : subtractVersion(stage, -1, previous, current),
            subtractVersion(stage, 1, current, previous))
        .filter(scan -> !scan.files().isEmpty())
        .toList();
  }

  /** Returns the scans of the rows that {@code version} has and {@code other} lacks. */
  private static Stream<ViewScan> subtractVersion(
      StreamStage stage, int weight, JoinedTable version, @Nullable JoinedTable other) {
    PlanNode.TableScan scan = version.scan();
    Map<FileRange, FileSplit> otherSplits = new HashMap<>();
    // A table that has replaced another can read other fields of the same file.
    if (other != null && other.scan().columns().equals(scan.columns())) {
      listSplits(other).forEach(split -> otherSplits.put(new FileRange(split), split));
    }

    List<FileSplit> wholeSplits = new ArrayList<>();
    List<FileSplit> partialSplits = new ArrayList<>();
    Map<String, DeletionVectorLocation> selectedRows = new HashMap<>();
    for (FileSplit split : listSplits(version)) {
      FileSplit otherSplit = otherSplits.remove(new FileRange(split));
      if (otherSplit == null) {
        wholeSplits.add(split);
      } else if (otherSplit.deletionVector() != null
          && !otherSplit.deletionVector().equals(split.deletionVector())) {
        partialSplits.add(split);
        selectedRows.put(split.path(), otherSplit.deletionVector());
      }
    }
    return Stream.of(
        new ViewScan(stage.id(), createPlan(scan, weight, false), wholeSplits),
        new ViewScan(stage.id(), createPlan(scan, weight, true), partialSplits, selectedRows));
  }

  /** The stage applies the filter, so that a row on which it fails goes to the error table. */
  private static PlanNode createPlan(PlanNode.TableScan scan, int weight, boolean hasPosition) {
    return ViewDifference.createWeightedScan(
        scan.source(),
        scan.columns().stream().map(PlanNode.ScanColumn::source).toList(),
        weight,
        hasPosition);
  }

  private static List<FileSplit> listSplits(JoinedTable version) {
    return version.splits().stream().map(split -> ((Split.File) split).file()).toList();
  }
}
