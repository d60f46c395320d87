package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.CostModel.InputSize;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import io.crossdock.sql.optimizer.stage.RangePlanner.ScanKey;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides fragments that scan tables by ranges of a key or of its buckets, if that saves the
 * shuffle of an operator.
 */
final class RangeAligner {
  private final RangePlanner rangePlanner;
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final BucketPlanner bucketPlanner;

  private final OptimizerSettings settings;
  private long maxStateBytes;

  RangeAligner(
      ScanPlanner scanPlanner,
      CardinalityEstimator estimator,
      CostModel costModel,
      OptimizerSettings settings) {
    rangePlanner = new RangePlanner(scanPlanner, estimator, costModel);
    bucketPlanner = new BucketPlanner(scanPlanner, costModel);

    this.estimator = estimator;
    this.costModel = costModel;
    this.settings = settings;
  }

  /**
   * Returns {@code input} divided by ranges of one of {@code keys}, or else unchanged.
   *
   * @param shuffledRows what a shuffle would move
   * @param heldRows what the operator keeps in memory
   */
  Fragment alignGroups(
      Fragment input, List<Column> keys, InputSize shuffledRows, InputSize heldRows) {
    for (Column key : keys) {
      List<ScanKey> scanKeys = findScanKeys(input, key);
      RangePartitioning ranges =
          scanKeys.isEmpty()
              ? null
              : planRanges(
                  scanKeys,
                  costModel.getShuffleCost(shuffledRows),
                  CostModel.getHashTableBytes(heldRows));
      if (ranges != null) {
        return withRanges(input, key, ranges);
      }
    }
    return input;
  }

  /** Predicts {@link #alignJoin} before the probe side is planned. */
  boolean mayAlignJoin(Join join, Fragment build) {
    return join.keys().stream()
        .anyMatch(key -> {
          ScanKey probeKey = rangePlanner.findScanKey(join.left(), key.left());
          return probeKey != null
              && planJoinRanges(join, List.of(probeKey), findScanKeys(build, key.right())) != null;
        });
  }

  /** Returns the join within ranges of one of {@code keys}, or null. */
  @Nullable Fragment alignJoin(Join join, List<JoinKey> keys, Fragment probe, Fragment build) {
    for (JoinKey key : keys) {
      RangePartitioning ranges =
          planJoinRanges(join, findScanKeys(probe, key.left()), findScanKeys(build, key.right()));
      if (ranges != null) {
        return new Fragment(
            Plans.replaceInputs(join, probe.root(), build.root(), false),
            Distribution.RANGES,
            Fragment.getJoinPartitioning(
                join.type(),
                withRanges(probe, key.left(), ranges),
                withRanges(build, key.right(), ranges)),
            ranges);
      }
    }
    return null;
  }

  private @Nullable RangePartitioning planJoinRanges(
      Join join, List<ScanKey> probeKeys, List<ScanKey> buildKeys) {
    if (probeKeys.isEmpty() || buildKeys.isEmpty()) {
      return null;
    }
    InputSize build = estimator.getSize(join.right());
    return planRanges(
        Plans.concatenate(probeKeys, buildKeys),
        costModel.getExchangeCost(
            estimator.getSize(join.left()),
            build,
            estimator.isScannedLocally(join.right(), costModel),
            !join.type().tracksBuildMatches()),
        CostModel.getHashTableBytes(build));
  }

  private @Nullable RangePartitioning planRanges(
      List<ScanKey> scanKeys, double shuffleCost, double stateBytes) {
    RangePartitioning buckets =
        settings.isEnabled(Rewrite.BUCKET_PARTITIONING)
            ? bucketPlanner.planRanges(scanKeys, shuffleCost, stateBytes)
            : null;
    RangePartitioning ranges =
        buckets == null && settings.isEnabled(Rewrite.RANGE_PARTITIONING)
            ? rangePlanner.planRanges(scanKeys, shuffleCost, stateBytes)
            : buckets;

    if (ranges != null) {
      maxStateBytes = Math.max(maxStateBytes, (long) stateBytes);
    }
    return ranges;
  }

  /** Returns the largest estimated size of the hash tables of an operator that got ranges. */
  long getMaxStateBytes() {
    return maxStateBytes;
  }

  /**
   * Restores an earlier value of {@link #getMaxStateBytes}, because the later ranges are not used.
   */
  void restoreMaxStateBytes(long byteCount) {
    maxStateBytes = byteCount;
  }

  private static Fragment withRanges(Fragment input, Column key, RangePartitioning ranges) {
    return new Fragment(
        input.root(),
        Distribution.RANGES,
        input.ranges() == null ? List.of(Set.of(key)) : input.partitionKeys(),
        ranges);
  }

  /** Returns the scans to divide so that {@code fragment} is divided by {@code key}, if any do. */
  private List<ScanKey> findScanKeys(Fragment fragment, Column key) {
    RangePartitioning ranges = fragment.ranges();
    if (ranges != null) {
      return fragment.isGroupedBy(List.of(key))
          ? fragment.listDividedScans().stream()
              .map(scan -> new ScanKey(scan, ranges.getKey(scan)))
              .toList()
          : List.of();
    }
    // Such a fragment never extends the rows of its only divided scan with NULLs.
    ScanKey scanKey =
        fragment.distribution() == Distribution.SPLITS && fragment.listDividedScans().size() == 1
            ? rangePlanner.findScanKey(fragment.root(), key)
            : null;
    return scanKey == null ? List.of() : List.of(scanKey);
  }
}
