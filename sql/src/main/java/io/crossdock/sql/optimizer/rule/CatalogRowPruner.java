package io.crossdock.sql.optimizer.rule;

import com.google.common.collect.Lists;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Values;
import io.crossdock.sql.CatalogRows;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces each {@link CatalogRows} by the rows that can affect the result. It evaluates the plan's
 * conditions on the index rows, and propagates the remaining values through equalities, as from
 * pg_namespace to pg_class to pg_attribute. All conditions stay in the plan. See
 * journal/catalog-scans.md.
 */
public final class CatalogRowPruner {
  /** The aggregates whose result is NULL or one of their input values. */
  private static final Set<String> SELECTING_AGGREGATES =
      Set.of("single_value", "any_value", "min", "max");

  /** The remaining rows, or index rows, of a {@link Values} node. */
  private static final class Candidates {
    final List<Column> columns;
    List<List<ScalarValue>> rows;

    Candidates(Values values) {
      if (values.rows() instanceof CatalogRows catalog) {
        columns = values.outputs().subList(0, catalog.getIndexColumnCount());
        rows = catalog.getIndexRows();
      } else {
        columns = values.outputs();
        rows = values.rows();
      }
    }
  }

  private record Key(Candidates candidates, int columnIndex) {}

  /** A row of {@code target} affects the result only if {@code source} has its key. */
  private record SemiJoin(Key target, Key source) {
    /** Returns whether a row was removed. */
    boolean reduceTarget() {
      PlanningGuard.checkLimitsNow();
      Set<ScalarValue> keys =
          source.candidates.rows.stream()
              .map(row -> row.get(source.columnIndex))
              .collect(Collectors.toSet());
      List<List<ScalarValue>> rows = target.candidates.rows;
      target.candidates.rows =
          rows.stream().filter(row -> keys.contains(row.get(target.columnIndex))).toList();
      return target.candidates.rows.size() < rows.size();
    }
  }

  private final EvaluationContext context;
  private final IdentityHashMap<Values, Candidates> candidatesByNode = new IdentityHashMap<>();
  private final List<SemiJoin> semiJoins = new ArrayList<>();

  private CatalogRowPruner(EvaluationContext context) {
    this.context = context;
  }

  /** Requires a plan without aliases, in which a column keeps the id that its leaf gives it. */
  public static PlanNode prunePlan(PlanNode plan, EvaluationContext context) {
    if (plan.findNodes(Values.class).stream()
        .noneMatch(values -> values.rows() instanceof CatalogRows)) {
      return plan;
    }
    PlanNode tree = copyLeaves(plan);
    CatalogRowPruner pruner = new CatalogRowPruner(context);
    tree.findNodes(Filter.class)
        .forEach(filter ->
            pruner.applyConjuncts(
                Expressions.splitConjuncts(filter.predicate()), filter, filter.getInputs()));
    tree.findNodes(Join.class)
        .forEach(join ->
            pruner.applyConjuncts(Plans.getConjuncts(join), join, listFilteredInputs(join)));
    // Each pass crosses at least one more join. A cycle could go on to remove one row in each pass.
    boolean hasChanged = true;
    for (int pass = 0; hasChanged && pass < pruner.semiJoins.size(); pass++) {
      hasChanged = false;
      for (SemiJoin semiJoin : pruner.semiJoins) {
        hasChanged |= semiJoin.reduceTarget();
      }
    }
    return pruner.readCandidates(tree);
  }

  /** Two branches can share one instance of a leaf, and need different rows of it. */
  private static PlanNode copyLeaves(PlanNode node) {
    return node instanceof Values values
        ? new Values(values.outputs(), values.rows())
        : node.mapInputs(CatalogRowPruner::copyLeaves);
  }

  /** Returns the inputs whose rows have no effect unless they satisfy the join's condition. */
  private static List<PlanNode> listFilteredInputs(Join join) {
    return switch (join.type()) {
      case INNER, SEMI -> join.getInputs();
      case LEFT, ANTI -> List.of(join.right());
      case RIGHT -> List.of(join.left());
      default -> List.of();
    };
  }

  private void applyConjuncts(
      List<Expression> conjuncts, PlanNode node, List<PlanNode> filteredInputs) {
    for (Expression conjunct : conjuncts) {
      Set<Column> columns = Expressions.findColumns(conjunct);
      for (PlanNode input : filteredInputs) {
        // An outer join within the input replaces a removed row by NULLs, which must not pass.
        if (FunctionRegistry.isDeterministic(conjunct)
            && (input instanceof Values || ExpressionProperties.rejectsNulls(conjunct, columns))) {
          findCandidates(input, columns).ifPresent(candidates -> filterRows(candidates, conjunct));
        }
        if (conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
            && operator == ComparisonOperator.EQUAL
            && left.type().equals(right.type())
            && left.type().hasExactEquality()) {
          addSemiJoin(findKey(input, left), findSource(node, right));
          addSemiJoin(findKey(input, right), findSource(node, left));
        }
      }
    }
  }

  private void addSemiJoin(Optional<Key> target, Optional<Key> source) {
    if (target.isPresent() && source.isPresent()) {
      semiJoins.add(new SemiJoin(target.get(), source.get()));
    }
  }

  /**
   * Returns the leaf with {@code columns}, if the removal of its rows with certain values there
   * changes only the rows of {@code node} with those values.
   */
  private Optional<Candidates> findCandidates(PlanNode node, Set<Column> columns) {
    return switch (node) {
      case Values values ->
          Optional.of(candidatesByNode.computeIfAbsent(values, Candidates::new))
              .filter(candidates -> candidates.columns.containsAll(columns));
      case Aggregate aggregate
          when !columns.isEmpty() && aggregate.groupKeys().containsAll(columns) ->
          findCandidates(aggregate.input(), columns);
      case PlanNode.Window window when window.partitionKeys().containsAll(columns) ->
          findCandidates(window.input(), columns);
      case Filter _, Join _, PlanNode.Project _, PlanNode.Barrier _, PlanNode.Sort _ ->
          node.getInputs().stream()
              .flatMap(input -> findCandidates(input, columns).stream())
              .findFirst();
      default -> Optional.empty();
    };
  }

  private Optional<Key> findKey(PlanNode node, Column column) {
    return findCandidates(node, Set.of(column))
        .map(candidates -> new Key(candidates, candidates.columns.indexOf(column)));
  }

  /** Returns a key that has every value of {@code column} other than NULL. */
  private Optional<Key> findSource(PlanNode node, Column column) {
    for (Aggregate aggregate : node.findNodes(Aggregate.class)) {
      for (AggregateCall call : aggregate.calls()) {
        if (call.output().equals(column)
            && SELECTING_AGGREGATES.contains(call.name())
            && call.arguments().getFirst() instanceof Column argument) {
          return findSource(aggregate.input(), argument);
        }
      }
    }
    return findKey(node, column);
  }

  private void filterRows(Candidates candidates, Expression predicate) {
    List<List<ScalarValue>> selectedRows = new ArrayList<>();
    try {
      RowFilter filter =
          new ExpressionCompiler(candidates.columns, context).compileFilter(predicate);
      for (List<List<ScalarValue>> rows :
          Lists.partition(candidates.rows, RowBatch.MAX_ROW_COUNT)) {
        PlanningGuard.checkLimitsNow();
        RowBuffer buffer = new RowBuffer(candidates.columns.stream().map(Column::type).toList());
        rows.forEach(buffer::appendValues);
        int[] selection = new int[rows.size()];
        int selectedCount = filter.selectRows(buffer.getBatch(), selection);
        Arrays.stream(selection, 0, selectedCount).mapToObj(rows::get).forEach(selectedRows::add);
      }
      candidates.rows = selectedRows;
    } catch (QueryException _) {
      // The error is raised at run time, and only if its row reaches the predicate.
    }
  }

  private PlanNode readCandidates(PlanNode node) {
    if (!(node instanceof Values values)) {
      return node.mapInputs(this::readCandidates);
    }
    List<List<ScalarValue>> rows = candidatesByNode.computeIfAbsent(values, Candidates::new).rows;
    return new Values(
        values.outputs(),
        values.rows() instanceof CatalogRows catalog ? catalog.readRows(rows) : rows);
  }
}
