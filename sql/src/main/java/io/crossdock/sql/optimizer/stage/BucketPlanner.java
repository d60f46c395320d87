package io.crossdock.sql.optimizer.stage;

import com.google.common.math.IntMath;
import io.crossdock.plan.Column;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.stage.RangePlanner.ScanKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds ranges of buckets that can replace a shuffle, if all tables are partitioned by {@code
 * bucket} of the key.
 */
final class BucketPlanner {
  /**
   * The most rows of one task, relative to an even division among all cores. A shuffle multiplies
   * the work per row by about this factor. Few buckets or a hot key exceed it.
   */
  private static final double MAX_IMBALANCE = 4;

  private final ScanPlanner scanPlanner;
  private final CostModel costModel;

  BucketPlanner(ScanPlanner scanPlanner, CostModel costModel) {
    this.scanPlanner = scanPlanner;
    this.costModel = costModel;
  }

  /** Like {@link RangePlanner#planRanges}, where the cost is that of the cores that stay idle. */
  @Nullable RangePartitioning planRanges(
      List<ScanKey> scanKeys, double shuffleCost, double stateBytes) {
    List<FileBuckets> bucketsByScan = new ArrayList<>();
    Map<Integer, Column> keys = new HashMap<>();
    for (ScanKey scanKey : scanKeys) {
      FileBuckets buckets = scanPlanner.findFileBuckets(scanKey.scan(), scanKey.key());
      if (buckets == null || !scanKey.key().type().equals(scanKeys.getFirst().key().type())) {
        return null;
      }
      bucketsByScan.add(buckets);
      keys.put(scanKey.scan().scanId(), scanKey.key());
    }
    int bucketCount =
        bucketsByScan.stream().mapToInt(FileBuckets::bucketCount).reduce(0, IntMath::gcd);
    List<KeyBounds> files =
        bucketsByScan.stream()
            .flatMap(buckets -> buckets.mergeBuckets(bucketCount).stream())
            .toList();
    double rowCount = RangePlanner.countRows(files);
    int minTaskCount =
        costModel.getTaskCount(
            costModel.countWaves(stateBytes, rowCount / RangePlanner.MAX_RANGE_ROW_COUNT));
    int taskCount =
        costModel.getTaskCount(
            costModel.countWaves(stateBytes, rowCount / RangePlanner.PREFERRED_RANGE_ROW_COUNT));
    int rangeCount = Math.min(bucketCount, taskCount);
    RangePartitioning ranges =
        new RangePartitioning(
            keys,
            LongStream.range(1, rangeCount)
                .map(index -> index * bucketCount / rangeCount)
                .boxed()
                .toList(),
            bucketCount);
    double occupiedRowCount =
        minTaskCount * Arrays.stream(RangePlanner.countReadRows(files, ranges)).max().orElseThrow();
    return occupiedRowCount < MAX_IMBALANCE * rowCount
            && costModel.getScanCost(occupiedRowCount - rowCount) < shuffleCost
        ? ranges
        : null;
  }
}
