package io.crossdock.sql.optimizer.cost;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys with too many rows for one task, according to a sample of their table. See
 * journal/hot-keys.md.
 *
 * @param condition selects their rows, by hashes of the keys
 * @param keyCount the number of such keys
 * @param rowShare their share of the rows
 */
public record HotKeys(Expression condition, int keyCount, double rowShare) {
  /** Not that of a {@link io.crossdock.plan.BucketFilter}, whose rows workers would store. */
  private static final int BUCKET_COUNT = 1 << 29;

  /** Returns null if there are none, or if the keys are not columns of one table. */
  public static @Nullable HotKeys findKeys(
      PlanNode node, List<Column> keys, CardinalityEstimator estimator, CostModel costModel) {
    double rowCount = estimator.getRowCount(node);
    double minShare = costModel.getMinHotRowCount(rowCount) / rowCount;
    FilterSampler sampler = estimator.getSampler();
    PlanNode.TableScan scan = findScan(node, keys);
    if (sampler == null || scan == null || keys.isEmpty() || minShare >= 1) {
      return null;
    }
    List<Expression> arguments = new ArrayList<>(keys);
    arguments.addFirst(Expression.Literal.ofLong(DataType.INTEGER, BUCKET_COUNT));
    Expression bucket = FunctionRegistry.createCall("hash_bucket", arguments);
    Map<Integer, Double> shares =
        sampler.findFrequentBuckets(scan, keys.stream().distinct().toList(), bucket, minShare);
    return shares.isEmpty()
        ? null
        : new HotKeys(
            new Expression.InList(
                bucket,
                shares.keySet().stream().<ScalarValue>map(ScalarValue.LongValue::new).toList()),
            shares.size(),
            shares.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  /** Does not look below an aggregation, which changes the frequencies. */
  private static PlanNode.@Nullable TableScan findScan(PlanNode node, List<Column> keys) {
    return switch (node) {
      case PlanNode.TableScan scan -> scan.outputs().containsAll(keys) ? scan : null;
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          node.getInputs().stream()
              .map(input -> findScan(input, keys))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      default -> null;
    };
  }
}
