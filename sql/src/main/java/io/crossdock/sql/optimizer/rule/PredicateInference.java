package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.InList;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Or;
import io.crossdock.plan.Expressions;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives predicates that others imply, so that both sides of a join can be filtered early. */
public final class PredicateInference {
  private PredicateInference() {}

  /** Returns the classes of columns that {@code conjuncts} make equal and not NULL. */
  public static List<Set<Column>> findEquivalenceClasses(Collection<Expression> conjuncts) {
    List<Set<Column>> classes = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
          && operator == ComparisonOperator.EQUAL) {
        Set<Column> merged = new LinkedHashSet<>();
        for (Set<Column> members : List.copyOf(classes)) {
          if (members.contains(left) || members.contains(right)) {
            merged.addAll(members);
            classes.remove(members);
          }
        }
        merged.add(left);
        merged.add(right);
        classes.add(merged);
      }
    }
    return classes;
  }

  /**
   * From {@code a = b} in {@code equalities} and {@code a < 5} in {@code predicates}, derives
   * {@code b < 5}.
   */
  static List<Expression> inferFromEqualities(
      Collection<Expression> equalities, Collection<Expression> predicates) {
    List<Expression> inferred = new ArrayList<>();
    for (Set<Column> members : findEquivalenceClasses(equalities)) {
      for (Expression predicate : predicates) {
        boolean comparesWithConstants =
            predicate instanceof Comparison(_, Column _, Literal _)
                || predicate instanceof InList(Column _, _);
        if (comparesWithConstants
            && predicate.getChildren().getFirst() instanceof Column column
            && members.contains(column)) {
          members.stream()
              .filter(member -> !member.equals(column))
              .forEach(member ->
                  inferred.add(Expressions.replaceColumns(predicate, Map.of(column, member))));
        }
      }
    }
    return inferred;
  }

  /**
   * From {@code (a = 1 AND x = 2) OR (a = 3 AND x = 4)} derives {@code a = 1 OR a = 3}, where only
   * {@code a} is in {@code columns}. Returns null if {@code predicate} implies nothing of that
   * form.
   */
  static @Nullable Expression inferFromDisjunction(Expression predicate, Set<Column> columns) {
    if (!(predicate instanceof Or(List<Expression> terms))) {
      return null;
    }
    Set<Expression> inferredTerms = new LinkedHashSet<>();
    for (Expression term : terms) {
      List<Expression> implied = new ArrayList<>();
      for (Expression conjunct : Expressions.splitConjuncts(term)) {
        // A derived predicate sees rows that the other conjuncts would have excluded, so it must
        // not raise errors.
        Expression part =
            !FunctionRegistry.canFail(conjunct)
                    && FunctionRegistry.isDeterministic(conjunct)
                    && Plans.readsOnly(conjunct, columns)
                ? conjunct
                : inferFromDisjunction(conjunct, columns);
        if (part != null) {
          implied.add(part);
        }
      }
      Expression inferredTerm = Expressions.combineConjuncts(implied);
      if (inferredTerm == null) {
        return null;
      }
      inferredTerms.add(inferredTerm);
    }
    return inferredTerms.size() == 1
        ? inferredTerms.iterator().next()
        : new Or(List.copyOf(inferredTerms));
  }
}
