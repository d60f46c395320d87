package io.crossdock.sql.optimizer.cost;

import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The optimizer's view of the most frequent groups of tables. Calls can run jobs. */
public interface GroupAdvisor {
  /**
   * The groups of one table version by some of its columns.
   *
   * @param buckets the {@link BucketFilter} buckets of the most frequent groups of a sample
   * @param rowShares their estimated shares of the table's rows, in descending order
   * @param maxOtherRowCount no group of another bucket has more rows. This is exact, or {@code
   *     Long.MAX_VALUE} if it is unknown
   */
  record FrequentGroups(List<ScalarValue> buckets, List<Double> rowShares, long maxOtherRowCount) {}

  /**
   * Returns null if the groups are unknown, or if plans that relied on them have often failed.
   *
   * @param minRowShare also returns null unless the group at {@code rank}, from 1, has this share
   * @param needsBound whether {@link FrequentGroups#maxOtherRowCount} is worth a scan
   */
  @Nullable FrequentGroups findGroups(
      ScanSource.IcebergTable table,
      List<TableColumn> keys,
      long rank,
      double minRowShare,
      boolean needsBound);
}
