package io.crossdock.plan;

import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode.TableScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Divides the rows of a stage's scans by ranges of a key, so that equal keys meet without a
 * shuffle. The task of a range reads every file that overlaps it, and drops the rows outside it.
 *
 * @param keysByScanId the key of each scan that is not replicated; it is never NULL
 * @param boundaries strictly ascending; the smallest key of each range but the first
 * @param bucketCount if not 0, the ranges are of the key's {@link FileBuckets}, so no file overlaps
 *     two and the key can be NULL
 */
public record RangePartitioning(
    Map<Integer, Column> keysByScanId, List<Long> boundaries, int bucketCount) {
  public int getRangeCount() {
    return boundaries.size() + 1;
  }

  public int findRangeIndex(long key) {
    int index = Collections.binarySearch(boundaries, key);
    return index >= 0 ? index + 1 : -index - 1;
  }

  public Column getKey(TableScan scan) {
    return Objects.requireNonNull(keysByScanId.get(scan.scanId()));
  }

  /** Returns {@code scan} with a filter that also selects the rows of one range. */
  public TableScan restrictScan(TableScan scan, int rangeIndex) {
    if (bucketCount > 0) {
      return scan;
    }
    Column key = getKey(scan);
    List<Expression> conjuncts = new ArrayList<>();
    if (rangeIndex > 0) {
      conjuncts.add(compareKey(key, ComparisonOperator.GREATER_OR_EQUAL, rangeIndex - 1));
    }
    if (rangeIndex < boundaries.size()) {
      conjuncts.add(compareKey(key, ComparisonOperator.LESS, rangeIndex));
    }
    conjuncts.addAll(Expressions.splitConjuncts(scan.filter()));
    return new TableScan(
        scan.scanId(),
        scan.source(),
        scan.columns(),
        Expressions.combineConjuncts(conjuncts),
        scan.outputs(),
        false);
  }

  private Expression compareKey(Column key, ComparisonOperator operator, int boundaryIndex) {
    return new Comparison(operator, key, Literal.ofLong(key.type(), boundaries.get(boundaryIndex)));
  }
}
