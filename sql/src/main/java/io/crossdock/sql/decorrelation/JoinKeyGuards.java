package io.crossdock.sql.decorrelation;

import com.google.common.collect.Sets;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes {@code k = outer_k} guard a later {@code v::int = outer_v}. Both become keys of one join,
 * which computes them for all its rows, so a semi join on the first precedes it. Testing the second
 * after the join instead would be quadratic in the rows that share a value of {@code k}.
 */
final class JoinKeyGuards {
  private final OuterRows outerRows;
  private final Set<Column> outerColumns;
  private final IdAllocator ids;

  JoinKeyGuards(OuterRows outerRows, Set<Column> outerColumns, IdAllocator ids) {
    this.outerRows = outerRows;
    this.outerColumns = outerColumns;
    this.ids = ids;
  }

  static boolean hasGuardedKey(PlanNode plan, Set<Column> outerColumns) {
    return plan.findNodes(PlanNode.Filter.class).stream()
        .anyMatch(filter -> findGuardedKeyIndex(filter, outerColumns) > 0);
  }

  /** Returns true if each condition between outer and inner columns is an equality of the two. */
  static boolean isCorrelatedByKeys(PlanNode plan, Set<Column> outerColumns) {
    return plan.findNodes(PlanNode.class).stream()
        .filter(node -> node instanceof PlanNode.Filter || node instanceof PlanNode.Join)
        .flatMap(node -> OuterColumns.getExpressions(node).stream())
        .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
        .filter(conjunct -> OuterColumns.readsAny(conjunct, outerColumns))
        .allMatch(conjunct -> {
          Set<Column> innerColumns =
              Sets.difference(Expressions.findColumns(conjunct), outerColumns);
          return innerColumns.isEmpty() || isCorrelationKey(conjunct, innerColumns, outerColumns);
        });
  }

  PlanNode addGuards(PlanNode plan) {
    if (plan instanceof PlanNode.Materialize || !OuterColumns.readsAny(plan, outerColumns)) {
      return plan;
    }
    PlanNode node = plan.mapInputs(this::addGuards);
    if (!(node instanceof PlanNode.Filter filter)) {
      return node;
    }
    int keyIndex = findGuardedKeyIndex(filter, outerColumns);
    if (keyIndex < 0) {
      return node;
    }
    Set<Column> innerColumns = new HashSet<>(filter.getOutputColumns());
    List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
    PlanCopier copier = new PlanCopier(ids);
    PlanNode domain = copier.copyPlan(outerRows.domainSource());
    List<Expression> conditions = new ArrayList<>();
    List<Expression> equalities = new ArrayList<>();
    for (Expression guard : conjuncts.subList(0, keyIndex)) {
      if (isCorrelationKey(guard, innerColumns, outerColumns)) {
        equalities.add(copier.copyExpression(guard));
      } else if (readsOnly(guard, innerColumns) && FunctionRegistry.isDeterministic(guard)) {
        conditions.add(guard);
      }
    }
    conjuncts.removeAll(conditions);
    PlanNode input = LogicalNodes.addFilter(filter.input(), conditions);
    return PartialFunctions.addDeferredFilter(
        LogicalNodes.createJoin(JoinType.SEMI, input, domain, equalities, null), conjuncts);
  }

  /** Returns the index of the first key with a partial function that follows another key, or -1. */
  private static int findGuardedKeyIndex(PlanNode.Filter filter, Set<Column> outerColumns) {
    Set<Column> innerColumns = new HashSet<>(filter.getOutputColumns());
    List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
    boolean hasGuard = false;
    for (int i = 0; i < conjuncts.size(); i++) {
      if (isCorrelationKey(conjuncts.get(i), innerColumns, outerColumns)) {
        if (hasGuard
            && Expressions.containsMatch(
                conjuncts.get(i),
                term -> PartialFunctions.isPartial(term) && readsOnly(term, innerColumns))) {
          return i;
        }
        hasGuard = true;
      }
    }
    return -1;
  }

  private static boolean isCorrelationKey(
      Expression conjunct, Set<Column> innerColumns, Set<Column> outerColumns) {
    return conjunct
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
        && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT)
        && FunctionRegistry.isDeterministic(conjunct)
        && ((readsOnly(left, innerColumns) && readsOnly(right, outerColumns))
            || (readsOnly(left, outerColumns) && readsOnly(right, innerColumns)));
  }

  /** Returns true if {@code expression} reads some of {@code columns}, and no others. */
  private static boolean readsOnly(Expression expression, Set<Column> columns) {
    Set<Column> readColumns = Expressions.findColumns(expression);
    return !readColumns.isEmpty() && columns.containsAll(readColumns);
  }
}
