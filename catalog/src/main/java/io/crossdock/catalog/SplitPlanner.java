package io.crossdock.catalog;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;

/** Cuts the files that one scan of an Iceberg table reads into splits. */
final class SplitPlanner {
  /** Up to this size, which is 32,768 full row groups, a table has a split for each row group. */
  private static final long MAX_ROWS_FOR_SINGLE_ROW_GROUPS = 1L << 32;

  /**
   * Each step moves most row groups of a growing table to other cache owners, so steps are rare.
   */
  private static final int SPLIT_GROWTH_FACTOR = 8;

  private static final int MAX_ROW_GROUPS_PER_SPLIT = 512;

  private final IcebergTable table;
  private final PlanNode.TableScan scan;

  SplitPlanner(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    this.scan = scan;
  }

  /**
   * Depends on the table and not on the scan, because a split's offset selects its cache owners.
   */
  static int getRowGroupsPerSplit(TableMetadata metadata) {
    Snapshot snapshot = metadata.currentSnapshot();
    long rowCount =
        snapshot == null || snapshot.summary() == null
            ? 0
            : PropertyUtil.propertyAsLong(
                snapshot.summary(), SnapshotSummary.TOTAL_RECORDS_PROP, 0);
    int rowGroupCount = 1;
    while (rowGroupCount < MAX_ROW_GROUPS_PER_SPLIT
        && rowCount > MAX_ROWS_FOR_SINGLE_ROW_GROUPS * rowGroupCount) {
      rowGroupCount *= SPLIT_GROWTH_FACTOR;
    }
    return rowGroupCount;
  }

  /** {@code versionFinder} returns the content version of each of the selected files. */
  List<Split> planSplits(Function<List<DataFile>, long[]> versionFinder) {
    List<DataFile> files = new FileSelector(table, scan).selectFiles();
    PrimitiveIterator.OfLong versions = Arrays.stream(versionFinder.apply(files)).iterator();
    int rowGroupsPerSplit = getRowGroupsPerSplit(table.getMetadata());
    List<Split> splits = new ArrayList<>();
    for (DataFile file : files) {
      if (file.format() != FileFormat.PARQUET) {
        throw QueryException.createUnsupported("Iceberg data files in the format " + file.format());
      }
      DeletionVectorLocation vector = table.findDeletionVectorLocation(file);
      long liveRowCount = file.recordCount() - (vector == null ? 0 : vector.deletedRowCount());
      List<Long> offsets = getSplitOffsets(file);
      long sizeBytes = file.fileSizeInBytes();
      long cacheVersion = versions.nextLong();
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
                        file.dataSequenceNumber())
                    .withRowGroupIndex(i)));
      }
    }
    return splits;
  }

  private static List<Long> getSplitOffsets(DataFile file) {
    List<Long> offsets = file.splitOffsets();
    return offsets == null || offsets.isEmpty() ? List.of(0L) : offsets;
  }

  /** Returns one of each {@code interval} consecutive splits, or all if {@code interval} is 0. */
  static List<Split> sampleSplits(List<Split> splits, int interval) {
    if (interval == 0) {
      return splits;
    }
    // A fixed step could match a period of the data, such as the time of day.
    SplittableRandom random = new SplittableRandom(0);
    List<Split> sample = new ArrayList<>();
    for (int start = 0; start < splits.size(); start += interval) {
      sample.add(splits.get(random.nextInt(start, Math.min(splits.size(), start + interval))));
    }
    return sample;
  }
}
