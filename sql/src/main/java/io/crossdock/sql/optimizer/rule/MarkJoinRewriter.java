package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Not;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a mark join whose mark is only filtered on, as in {@code WHERE x IN (...)}, into a semi or
 * anti join.
 */
final class MarkJoinRewriter {
  private MarkJoinRewriter() {}

  /**
   * Returns a node that equals {@code join} on the rows that pass {@code conjuncts} and has a
   * constant mark, or null if there is none.
   */
  static @Nullable PlanNode rewriteJoin(Join join, List<Expression> conjuncts) {
    Column mark = join.markColumn();
    if (mark == null) {
      return null;
    }
    List<Expression> condition = Plans.getConjuncts(join);
    // Such a mark is never NULL, so "not true" means false.
    boolean isTwoValued = condition.stream().allMatch(ExpressionProperties::isNeverNull);
    boolean requiresTrue = conjuncts.contains(mark);
    if (!requiresTrue && !(isTwoValued && conjuncts.contains(new Not(mark)))) {
      return null;
    }
    Join filtering =
        Plans.createJoin(
            requiresTrue ? JoinType.SEMI : JoinType.ANTI,
            join.left(),
            join.right(),
            condition.stream()
                .flatMap(conjunct ->
                    Expressions.splitConjuncts(Expressions.removeTruthTest(conjunct)).stream())
                .toList(),
            null);
    return Plans.addColumns(
        filtering, List.of(new Assignment(mark, Literal.ofBoolean(requiresTrue))));
  }
}
