package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds key ranges that can replace a shuffle. That works if the tables' files are clustered by the
 * key, as they are by an id that grows with time: each file then overlaps few ranges.
 */
final class RangePlanner {
  /** The most ranges that a scan's files may overlap, on average. */
  private static final double MAX_READ_AMPLIFICATION = 2.1;

  /** The most rows that one task may read, relative to the mean. A hot key exceeds it. */
  private static final double MAX_IMBALANCE = 2;

  /** Bounds the work that a lost task repeats. */
  static final double MAX_RANGE_ROW_COUNT = 64e6;

  static final double PREFERRED_RANGE_ROW_COUNT = 2e6;

  private static final double PREFERRED_REPEATED_FRACTION = 0.3;

  /** The part of a file's rows that the bounds of its row groups do not exclude, at best. */
  private static final double MIN_REPEATED_FRACTION = 0.1;

  /** A scan, and the column by which to divide its rows. */
  record ScanKey(TableScan scan, Column key) {}

  /** A point at which the rows per key value change. */
  private record DensityChange(double key, double density) {}

  private final ScanPlanner scanPlanner;
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final Map<Column, List<KeyBounds>> boundsByKey = new HashMap<>();

  RangePlanner(ScanPlanner scanPlanner, CardinalityEstimator estimator, CostModel costModel) {
    this.scanPlanner = scanPlanner;
    this.estimator = estimator;
    this.costModel = costModel;
  }

  /** Returns the scan below {@code node} that produces {@code key}, if it is a large one. */
  @Nullable ScanKey findScanKey(PlanNode node, Column key) {
    return node.findNodes(TableScan.class).stream()
        .filter(scan -> !scan.isReplicated() && scan.outputs().contains(key))
        .filter(
            scan -> estimator.getSourceRowCount(scan.source()) > CostModel.SINGLE_TASK_ROW_COUNT)
        .map(scan -> new ScanKey(scan, key))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns ranges whose repeated reads and reads from peers cost less than {@code shuffleCost}, or
   * null.
   *
   * @param stateBytes the memory that the tasks need together
   */
  @Nullable RangePartitioning planRanges(
      List<ScanKey> scanKeys, double shuffleCost, double stateBytes) {
    List<List<KeyBounds>> filesByScan = new ArrayList<>();
    Map<Integer, Column> keys = new HashMap<>();
    double peerReadCost = 0;
    for (ScanKey scanKey : scanKeys) {
      List<KeyBounds> bounds =
          boundsByKey.computeIfAbsent(
              scanKey.key(), key -> scanPlanner.listKeyBounds(scanKey.scan(), key));
      if (bounds.isEmpty()) {
        return null;
      }
      filesByScan.add(bounds);
      // A file's row groups are spread over all workers, so a range's task holds few of its own.
      peerReadCost +=
          costModel.getNetworkCost(
              new CostModel.InputSize(
                  countRows(bounds),
                  CardinalityEstimator.getRowBytes(
                      scanKey.scan().columns().stream()
                          .map(PlanNode.ScanColumn::column)
                          .toList())));
      keys.put(scanKey.scan().scanId(), scanKey.key());
    }
    List<KeyBounds> files = filesByScan.stream().flatMap(List::stream).toList();
    double rowCount = countRows(files);
    int minWaveCount = costModel.countWaves(stateBytes, rowCount / MAX_RANGE_ROW_COUNT);
    // Smaller ranges balance the load and fit the CPU cache, but share more files.
    int waveCount = costModel.countWaves(stateBytes, rowCount / PREFERRED_RANGE_ROW_COUNT);
    while (true) {
      int rangeCount = costModel.getTaskCount(waveCount);
      RangePartitioning ranges =
          new RangePartitioning(keys, findBoundaries(files, rowCount, rangeCount), 0);
      DoubleSummaryStatistics readCounts =
          Arrays.stream(countReadRows(files, ranges)).summaryStatistics();
      double repeatedRowCount =
          filesByScan.stream()
              .mapToDouble(scanFiles -> estimateRepeatedRows(scanFiles, ranges))
              .sum();
      boolean isAcceptable =
          peerReadCost + costModel.getScanCost(repeatedRowCount) < shuffleCost
              && readCounts.getMax() <= MAX_IMBALANCE * readCounts.getSum() / rangeCount;
      if (waveCount <= minWaveCount
          || (isAcceptable && repeatedRowCount < PREFERRED_REPEATED_FRACTION * rowCount)) {
        return isAcceptable ? ranges : null;
      }
      waveCount = Math.max(minWaveCount, waveCount * 2 / 3);
    }
  }

  /**
   * Returns the rows of one scan that a further range reads again; infinity if they are too many.
   */
  private static double estimateRepeatedRows(List<KeyBounds> files, RangePartitioning ranges) {
    double rowCount = countRows(files);
    double readCount = Arrays.stream(countReadRows(files, ranges)).sum();
    if (readCount > MAX_READ_AMPLIFICATION * rowCount) {
      return Double.POSITIVE_INFINITY;
    }
    // A boundary cuts one file even of a sorted table, but then only one of its row groups.
    double prunedRowCount = ranges.boundaries().size() * rowCount / files.size();
    return Math.max(
        MIN_REPEATED_FRACTION * (readCount - rowCount), readCount - rowCount - prunedRowCount);
  }

  static double countRows(List<KeyBounds> files) {
    return files.stream().mapToDouble(KeyBounds::rowCount).sum();
  }

  /** Returns quantiles of the key, for keys that are uniform within each file's bounds. */
  private static List<Long> findBoundaries(List<KeyBounds> files, double rowCount, int rangeCount) {
    // Offsets from the smallest key are precise in a double even if the keys are not.
    long origin = files.stream().mapToLong(KeyBounds::minimum).min().orElseThrow();
    long maximum = files.stream().mapToLong(KeyBounds::maximum).max().orElseThrow();
    List<Long> boundaries = new ArrayList<>();
    if (maximum - origin < 0) {
      return boundaries;
    }
    List<DensityChange> changes = new ArrayList<>();
    for (KeyBounds file : files) {
      double start = (double) (file.minimum() - origin);
      double end = Math.max(Math.nextUp(start), (double) (file.maximum() - origin) + 1);
      changes.add(new DensityChange(start, (double) file.rowCount() / (end - start)));
      changes.add(new DensityChange(end, (double) -file.rowCount() / (end - start)));
    }
    changes.sort(Comparator.comparingDouble(DensityChange::key));
    double density = 0;
    double precedingRowCount = 0;
    int quantile = 1;
    for (int i = 0; i + 1 < changes.size(); i++) {
      double start = changes.get(i).key();
      density += changes.get(i).density();
      double segmentRowCount = Math.max(0, density) * (changes.get(i + 1).key() - start);
      while (quantile < rangeCount
          && rowCount * quantile / rangeCount < precedingRowCount + segmentRowCount) {
        double offset = start + (rowCount * quantile++ / rangeCount - precedingRowCount) / density;
        long boundary = origin + Math.clamp(Math.round(offset), 0, maximum - origin);
        if (boundary > (boundaries.isEmpty() ? origin : boundaries.getLast())) {
          boundaries.add(boundary);
        }
      }
      precedingRowCount += segmentRowCount;
    }
    return boundaries;
  }

  /** Returns, for each range, the rows of the files that overlap it. */
  static double[] countReadRows(List<KeyBounds> files, RangePartitioning ranges) {
    double[] counts = new double[ranges.getRangeCount()];
    for (KeyBounds file : files) {
      counts[ranges.findRangeIndex(file.minimum())] += (double) file.rowCount();
      int end = ranges.findRangeIndex(file.maximum()) + 1;
      if (end < counts.length) {
        counts[end] -= (double) file.rowCount();
      }
    }
    for (int i = 1; i < counts.length; i++) {
      counts[i] += counts[i - 1];
    }
    return counts;
  }
}
