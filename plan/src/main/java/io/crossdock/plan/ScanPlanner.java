package io.crossdock.plan;

import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Supplies the metadata of scans. Calls can block on I/O. */
public interface ScanPlanner {
  /** Returns the statistics of the whole source, before any filter. */
  TableStatistics getStatistics(ScanSource source);

  /** Returns, in a stable order, splits that cover all rows that can pass the scan's filter. */
  List<Split> planSplits(PlanNode.TableScan scan);

  /**
   * Returns blocks of nearby rows from all parts of the source, with the values of {@code columns}.
   * They can be outdated and include deleted rows. The list is empty if there is no sample.
   */
  default List<RowBatch> getSample(ScanSource source, List<TableColumn> columns) {
    return List.of();
  }

  /** Returns the mean size of the values of a variable-width column, or 0 if it is unknown. */
  default double estimateValueBytes(ScanSource source, TableColumn column) {
    return 0;
  }

  /** Returns whether a narrow range of {@code key} excludes most files or row groups. */
  default boolean isClustered(PlanNode.TableScan scan, Column key) {
    return false;
  }

  /** Returns the input that has the splits of {@link #planSplits}. */
  default ScanInput planInput(PlanNode.TableScan scan) {
    return ScanInput.ofSplits(planSplits(scan));
  }

  /** Returns whether the scan opens too many files for one task, however few rows they have. */
  default boolean readsManyFiles(PlanNode.TableScan scan) {
    return false;
  }

  /** Returns the exact number of rows that pass the scan's filter, if metadata has it. */
  default OptionalLong findRowCount(PlanNode.TableScan scan) {
    return OptionalLong.empty();
  }

  /**
   * Returns a value of an integer, date or timestamp key that at least {@code rowCount} rows of the
   * scan reach or precede in the key's order, not counting NULLs, if metadata proves one.
   */
  default OptionalLong findThreshold(PlanNode.TableScan scan, SortKey key, long rowCount) {
    return OptionalLong.empty();
  }

  /**
   * Returns the bounds of an integer, date or timestamp column for each file that has a split of
   * the scan. The list is empty if a file lacks bounds or may have a NULL.
   */
  default List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return List.of();
  }

  /**
   * Like {@link #listKeyBounds}, but may read the footer of every file, and misses NULLs that a
   * footer does not count.
   */
  default List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    return listKeyBounds(scan, key);
  }

  /**
   * Returns null unless the scan has files, and each is in a {@code bucket} partition of {@code
   * key}.
   */
  default @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    return null;
  }
}
