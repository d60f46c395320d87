package io.crossdock.catalog;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;

/** Cuts the files that one scan of an Iceberg table reads into splits. */
final class SplitPlanner {
  /**
   * A split is one row group, or several of a file if the scan would have more splits than this.
   */
  private static final int TARGET_SPLIT_COUNT = 1 << 15;

  private final IcebergTable table;
  private final PlanNode.TableScan scan;

  SplitPlanner(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    this.scan = scan;
  }

  List<Split> planSplits() {
    List<DataFile> files = new FileSelector(table, scan).selectFiles();
    long rowGroupCount = files.stream().mapToLong(file -> getSplitOffsets(file).size()).sum();
    int rowGroupsPerSplit = (int) Math.ceilDiv(rowGroupCount, TARGET_SPLIT_COUNT);
    List<Split> splits = new ArrayList<>();
    for (DataFile file : files) {
      if (file.format() != FileFormat.PARQUET) {
        throw QueryException.createUnsupported("Iceberg data files in the format " + file.format());
      }
      DeletionVectorLocation vector = table.findDeletionVectorLocation(file);
      long liveRowCount = file.recordCount() - (vector == null ? 0 : vector.deletedRowCount());
      List<Long> offsets = getSplitOffsets(file);
      long sizeBytes = file.fileSizeInBytes();
      long cacheVersion = table.getCacheVersion(file);
      FileProjection projection = table.findProjection(file);
      for (int i = 0; i < offsets.size() && liveRowCount > 0; i += rowGroupsPerSplit) {
        long start = i == 0 ? 0 : offsets.get(i);
        long end =
            i + rowGroupsPerSplit < offsets.size() ? offsets.get(i + rowGroupsPerSplit) : sizeBytes;
        long rowCount = (long) Math.ceil((double) liveRowCount * (end - start) / sizeBytes);
        splits.add(
            new Split.File(
                new FileSplit(
                    file.location(),
                    sizeBytes,
                    cacheVersion,
                    start,
                    end,
                    rowCount,
                    vector,
                    projection,
                    file.firstRowId(),
                    file.dataSequenceNumber())));
      }
    }
    return splits;
  }

  private static List<Long> getSplitOffsets(DataFile file) {
    List<Long> offsets = file.splitOffsets();
    return offsets == null || offsets.isEmpty() ? List.of(0L) : offsets;
  }
}
