package io.crossdock.protocol.derived;

import io.crossdock.plan.table.TableColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the masters know of the groups of a table by some columns. A master sends each new summary
 * to the others. One-way.
 *
 * @param fileHashes in ascending order, identify the files that {@code maxOtherRowCount} covers, or
 *     that the first statement found
 * @param buckets those of the most frequent groups; null until a second statement has needed them
 * @param rowShares for each of {@code buckets}, its share of a sample
 * @param maxOtherRowCount the most rows that a group of another bucket has in those files, or
 *     {@code Long.MAX_VALUE}
 * @param addedRowCount the rows that have been added to that bound since the sample
 */
@SuppressWarnings("ArrayRecordComponent")
public record GroupSummary(
    Key key,
    long[] fileHashes,
    int @Nullable [] buckets,
    double[] rowShares,
    long maxOtherRowCount,
    long addedRowCount) {
  /** The group keys are in the order of their field ids. */
  public record Key(String tableName, List<TableColumn> columns) {}
}
