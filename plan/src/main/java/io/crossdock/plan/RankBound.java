package io.crossdock.plan;

import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A filter such as {@code rank <= 10} on a window whose calls are all ranking functions. */
public record RankBound(Window window, WindowCall call, long maxRank) {
  private static final Set<String> RANKING_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");
  private static final Set<ComparisonOperator> UPPER_BOUNDS =
      Set.of(ComparisonOperator.LESS, ComparisonOperator.LESS_OR_EQUAL, ComparisonOperator.EQUAL);

  public static @Nullable RankBound findBound(Filter filter) {
    if (!(filter.input() instanceof Window window)
        || window.sortKeys().isEmpty()
        || !window.calls().stream().allMatch(call -> RANKING_FUNCTIONS.contains(call.name()))) {
      return null;
    }
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      for (WindowCall call : window.calls()) {
        if (conjunct instanceof Comparison(var operator, Column column, Literal(_, LongValue bound))
            && column.equals(call.output())
            && UPPER_BOUNDS.contains(operator)
            && bound.value() > 0) {
          return new RankBound(window, call, bound.value());
        }
      }
    }
    return null;
  }
}
