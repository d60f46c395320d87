package io.crossdock.sql.optimizer.stage;

import com.google.common.math.LongMath;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.stage.RangePlanner.ScanKey;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds key ranges for tables that are not clustered by the key, if workers have sorted copies of
 * their files, and reports what missing copies would gain. A range reads only its own pages of a
 * copy.
 */
final class SortedCopyPlanner {
  /** What a range costs per copy beyond its own rows: a partly used page, and the requests. */
  private static final double SLICE_ROW_COUNT = 32_768;

  /** The cost of building a copy, relative to that of a local shuffle of its rows. */
  private static final double BUILD_COST_FACTOR = 4;

  /** The most rows of one range, relative to a core's share. A hot key exceeds it. */
  private static final double MAX_IMBALANCE = 1.5;

  /** The files of one scan, and the key quantiles of those that have a copy. */
  private record Input(ScanKey scanKey, List<KeyBounds> files, Map<String, long[]> copies) {}

  private final ScanPlanner scanPlanner;
  private final CostModel costModel;

  SortedCopyPlanner(ScanPlanner scanPlanner, CostModel costModel) {
    this.scanPlanner = scanPlanner;
    this.costModel = costModel;
  }

  /** See {@link RangePlanner#planRanges}. */
  @Nullable RangePartitioning planRanges(
      List<ScanKey> scanKeys, double shuffleCost, double stateBytes) {
    List<List<KeyBounds>> filesByScan =
        scanKeys.stream().map(key -> scanPlanner.listKeyBounds(key.scan(), key.key())).toList();
    // If the shuffle costs less than the scans, no copy repays its build.
    if (filesByScan.stream().anyMatch(List::isEmpty)
        || shuffleCost
            < costModel.getScanCost(
                filesByScan.stream().mapToDouble(RangePlanner::countRows).sum())) {
      return null;
    }
    List<Input> inputs = new ArrayList<>();
    Map<Integer, Column> keys = new HashMap<>();
    for (ScanKey key : scanKeys) {
      inputs.add(
          new Input(
              key,
              filesByScan.get(inputs.size()),
              scanPlanner.findSortedCopies(key.scan(), key.key())));
      keys.put(key.scan().scanId(), key.key());
    }
    List<KeyBounds> segments =
        inputs.stream().flatMap(input -> listSegments(input).stream()).toList();
    double rowCount = RangePlanner.countRows(segments);
    if (rowCount == 0) {
      return null;
    }
    // Each range reads all of a file whose copy is lost, so the ranges are as few as memory allows.
    int rangeCount =
        costModel.getTaskCount(
            costModel.countWaves(stateBytes, rowCount / RangePlanner.MAX_RANGE_ROW_COUNT));
    RangePartitioning ranges =
        new RangePartitioning(keys, RangePlanner.findBoundaries(segments, rowCount, rangeCount), 0);
    if (estimateLargestRange(segments, ranges)
        > MAX_IMBALANCE * rowCount / costModel.getTaskCount(1)) {
      return null;
    }
    requestCopies(inputs, ranges, shuffleCost);
    double cost =
        inputs.stream()
            .mapToDouble(input -> getRepeatedCost(input, ranges, input.copies()::containsKey))
            .sum();
    return cost < shuffleCost && inputs.stream().anyMatch(input -> !input.copies().isEmpty())
        ? ranges
        : null;
  }

  private void requestCopies(List<Input> inputs, RangePartitioning ranges, double shuffleCost) {
    double maxGain =
        shuffleCost
            - inputs.stream().mapToDouble(input -> getRepeatedCost(input, ranges, _ -> true)).sum();
    for (Input input : inputs) {
      PlanNode.TableScan scan = input.scanKey().scan();
      double gain =
          Math.min(
              maxGain,
              getRepeatedCost(input, ranges, _ -> false)
                  - getRepeatedCost(input, ranges, _ -> true));
      double buildCost =
          BUILD_COST_FACTOR
              * CostModel.getLocalShuffleCost(
                  new CostModel.InputSize(
                      RangePlanner.countRows(input.files()), getRowBytes(scan)));
      if (gain > 0) {
        scanPlanner.requestSortedCopies(scan, input.scanKey().key(), gain / buildCost);
      }
    }
  }

  static double getRowBytes(PlanNode.TableScan scan) {
    return CardinalityEstimator.getRowBytes(
        scan.columns().stream().map(PlanNode.ScanColumn::column).toList());
  }

  /** Returns the cost of the rows that more than one range reads. */
  private double getRepeatedCost(Input input, RangePartitioning ranges, Predicate<String> hasCopy) {
    double rowCount = 0;
    for (KeyBounds file : input.files()) {
      int cutCount = ranges.findRangeIndex(file.maximum()) - ranges.findRangeIndex(file.minimum());
      rowCount +=
          cutCount
              * Math.min(
                  (double) file.rowCount(),
                  hasCopy.test(file.filePath()) ? SLICE_ROW_COUNT : Double.MAX_VALUE);
    }
    return costModel.getScanCost(rowCount);
  }

  /** Returns a histogram of the keys that pass the constant bounds in the scan's filter. */
  private static List<KeyBounds> listSegments(Input input) {
    long minimum = Long.MIN_VALUE;
    long maximum = Long.MAX_VALUE;
    for (Expression conjunct : Expressions.splitConjuncts(input.scanKey().scan().filter())) {
      if (conjunct
              instanceof
              Expression.Comparison(
                  ComparisonOperator operator,
                  Column column,
                  Expression.Literal(_, ScalarValue.LongValue(long bound)))
          && column.equals(input.scanKey().key())) {
        switch (operator) {
          case GREATER, GREATER_OR_EQUAL -> minimum = Math.max(minimum, bound);
          case LESS, LESS_OR_EQUAL -> maximum = Math.min(maximum, bound);
          default -> {}
        }
      }
    }
    List<KeyBounds> segments = new ArrayList<>();
    for (KeyBounds file : input.files()) {
      long[] quantiles =
          input.copies().getOrDefault(file.filePath(), new long[] {file.minimum(), file.maximum()});
      for (int i = 1; i < quantiles.length; i++) {
        KeyBounds segment =
            new KeyBounds(
                file.filePath(),
                Math.ceilDiv(file.rowCount(), quantiles.length - 1),
                quantiles[i - 1],
                quantiles[i]);
        long rowCount = (long) countRowsWithin(segment, minimum, maximum);
        if (rowCount > 0) {
          segments.add(
              new KeyBounds(
                  file.filePath(),
                  rowCount,
                  Math.max(minimum, segment.minimum()),
                  Math.min(maximum, segment.maximum())));
        }
      }
    }
    return segments;
  }

  private static double countRowsWithin(KeyBounds segment, long minimum, long maximum) {
    long first = Math.max(minimum, segment.minimum());
    long last = Math.min(maximum, segment.maximum());
    return first > last
        ? 0
        : segment.rowCount()
            * (LongMath.saturatedSubtract(last, first) + 1.0)
            / (LongMath.saturatedSubtract(segment.maximum(), segment.minimum()) + 1.0);
  }

  private static double estimateLargestRange(List<KeyBounds> segments, RangePartitioning ranges) {
    List<Long> boundaries = ranges.boundaries();
    double[] rowCounts = new double[ranges.getRangeCount()];
    for (KeyBounds segment : segments) {
      int lastIndex = ranges.findRangeIndex(segment.maximum());
      for (int i = ranges.findRangeIndex(segment.minimum()); i <= lastIndex; i++) {
        rowCounts[i] +=
            countRowsWithin(
                segment,
                i == 0 ? Long.MIN_VALUE : boundaries.get(i - 1),
                i == boundaries.size() ? Long.MAX_VALUE : boundaries.get(i) - 1);
      }
    }
    return Arrays.stream(rowCounts).max().orElseThrow();
  }
}
