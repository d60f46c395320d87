package io.crossdock.plan;

import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conjunct {@code hash_bucket(BUCKET_COUNT, keys...) IN (buckets...)} of a scan, which selects
 * the frequent groups of a table. It is the same in many statements, so workers store its rows.
 */
public final class BucketFilter {
  /** So many that a bucket of a frequent group has no other group. */
  public static final int BUCKET_COUNT = 1 << 30;

  private static final Expression COUNT_LITERAL =
      Expression.Literal.ofLong(DataType.INTEGER, BUCKET_COUNT);

  private BucketFilter() {}

  public static boolean isBucketFilter(Expression conjunct) {
    return conjunct
            instanceof
            Expression.InList(Expression.Call(String name, List<Expression> arguments, _), _)
        && name.equals("hash_bucket")
        && arguments.getFirst().equals(COUNT_LITERAL)
        && arguments.stream().skip(1).allMatch(Column.class::isInstance);
  }

  /** Returns null unless the scan has exactly one, and reads only what a copy can hold. */
  public static Expression.@Nullable InList findFilter(PlanNode.TableScan scan) {
    List<Expression> filters =
        Expressions.splitConjuncts(scan.filter()).stream()
            .filter(BucketFilter::isBucketFilter)
            .toList();
    return filters.size() == 1 && scan.readsOnlyStoredColumns()
        ? (Expression.InList) filters.getFirst()
        : null;
  }
}
