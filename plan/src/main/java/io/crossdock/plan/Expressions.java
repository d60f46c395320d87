package io.crossdock.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Traversals of expressions. A null predicate means true. */
public final class Expressions {
  private Expressions() {}

  /** Returns the terms of nested {@code AND}s, in evaluation order. */
  public static List<Expression> splitConjuncts(@Nullable Expression predicate) {
    List<Expression> conjuncts = new ArrayList<>();
    if (predicate instanceof Expression.And(List<Expression> terms)) {
      terms.forEach(term -> conjuncts.addAll(splitConjuncts(term)));
    } else if (predicate != null && !predicate.equals(Expression.Literal.ofBoolean(true))) {
      conjuncts.add(predicate);
    }
    return conjuncts;
  }

  /** Rewrites {@code p IS TRUE} to {@code p}, which selects the same rows. */
  public static Expression removeTruthTest(Expression conjunct) {
    return conjunct instanceof Expression.Coalesce(List<Expression> operands)
            && operands.size() == 2
            && operands.getLast().equals(Expression.Literal.ofBoolean(false))
        ? operands.getFirst()
        : conjunct;
  }

  /** Returns {@code value} where {@code condition} is true, and otherwise NULL. */
  public static Expression selectIf(Expression condition, Expression value) {
    return new Expression.Case(
        List.of(new Expression.When(condition, value)), Expression.Literal.ofNull(value.type()));
  }

  public static @Nullable Expression combineConjuncts(Collection<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> null;
      case 1 -> conjuncts.iterator().next();
      default -> new Expression.And(List.copyOf(conjuncts));
    };
  }

  /** Returns the columns that {@code expression} reads, in order of first use. */
  public static Set<Column> findColumns(@Nullable Expression expression) {
    Set<Column> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  public static void collectColumns(@Nullable Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    } else if (expression != null) {
      expression.getChildren().forEach(child -> collectColumns(child, columns));
    }
  }

  /** Replaces each column that is a key of {@code replacements}. */
  public static Expression replaceColumns(
      Expression expression, Map<Column, ? extends Expression> replacements) {
    if (expression instanceof Column column) {
      Expression replacement = replacements.get(column);
      return replacement == null ? column : replacement;
    }
    return expression.mapChildren(child -> replaceColumns(child, replacements));
  }

  /**
   * Returns true if {@code expression} or a descendant, also in a lambda, matches {@code
   * predicate}.
   */
  public static boolean containsMatch(Expression expression, Predicate<Expression> predicate) {
    if (predicate.test(expression)) {
      return true;
    } else if (expression instanceof Expression.Lambda lambda) {
      return containsMatch(lambda.body(), predicate);
    }
    for (Expression child : expression.getChildren()) {
      if (containsMatch(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the conjuncts of all {@code terms} of a disjunction that can be evaluated before it.
   * One that can fail qualifies only if it passes no other conjunct, which could be its guard. As
   * in PostgreSQL, that does not apply to an equality that passes {@code isJoinCondition}, because
   * a join without keys compares all pairs of rows.
   */
  public static Set<Expression> findCommonConjuncts(
      List<Expression> terms,
      Predicate<Expression> isDeterministic,
      Predicate<Expression> canFail,
      Predicate<Expression> isJoinCondition) {
    List<List<Expression>> conjunctLists = terms.stream().map(Expressions::splitConjuncts).toList();
    Set<Expression> common = new LinkedHashSet<>();
    for (Expression conjunct : conjunctLists.getFirst()) {
      if (conjunctLists.stream().allMatch(list -> list.contains(conjunct))
          && isDeterministic.test(conjunct)
          && (!canFail.test(conjunct)
              || (conjunct instanceof Expression.Comparison comparison
                  && comparison.operator() == ComparisonOperator.EQUAL
                  && isJoinCondition.test(conjunct))
              || conjunctLists.stream()
                  .allMatch(list -> common.containsAll(list.subList(0, list.indexOf(conjunct)))))) {
        common.add(conjunct);
      }
    }
    return common;
  }
}
