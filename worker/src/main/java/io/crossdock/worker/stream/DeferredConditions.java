package io.crossdock.worker.stream;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the joins of a stream so that a build side keeps the rows on which its conditions fail.
 * The join repeats those conditions, so only the events that match such a row fail.
 */
final class DeferredConditions {
  /** In the order of their evaluation. */
  private final List<Expression> conditions = new ArrayList<>();

  private DeferredConditions() {}

  /** Returns a plan with the same output columns. */
  static PlanNode rewritePlan(PlanNode node) {
    if (!(node instanceof PlanNode.Join join)) {
      return node.mapInputs(DeferredConditions::rewritePlan);
    }
    DeferredConditions deferred = new DeferredConditions();
    PlanNode build = deferred.rewriteBuild(join.right());
    // The join's own filter comes first, because it decides which rows an event matches.
    Expression filter = deferred.relaxPredicate(join.filter());
    deferred.conditions.addAll(0, Expressions.splitConjuncts(filter));
    return new PlanNode.Join(
        join.type(),
        rewritePlan(join.left()),
        build,
        join.keys(),
        Expressions.combineConjuncts(deferred.conditions),
        join.markColumn(),
        join.outputs(),
        join.isBroadcast());
  }

  /** The result also returns the columns of the conditions that were found in it. */
  private PlanNode rewriteBuild(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> {
        Expression filter = relaxPredicate(scan.filter());
        yield new PlanNode.TableScan(
            scan.scanId(),
            scan.source(),
            scan.columns(),
            filter,
            addColumns(scan.outputs()),
            scan.isReplicated());
      }
      case PlanNode.Filter filter ->
          new PlanNode.Filter(
              rewriteBuild(filter.input()),
              Objects.requireNonNull(relaxPredicate(filter.predicate())));
      case PlanNode.Project project ->
          new PlanNode.Project(
              rewriteBuild(project.input()),
              Stream.concat(
                      project.assignments().stream(),
                      findMissingColumns(project.getOutputColumns())
                          .map(column -> new PlanNode.Assignment(column, column)))
                  .toList());
      case PlanNode.Join join when join.type() == JoinType.INNER -> {
        PlanNode left = rewriteBuild(join.left());
        DeferredConditions other = new DeferredConditions();
        PlanNode right = other.rewriteBuild(join.right());
        conditions.addAll(other.conditions);
        Expression filter = relaxPredicate(join.filter());
        yield new PlanNode.Join(
            join.type(),
            left,
            right,
            join.keys(),
            filter,
            null,
            addColumns(join.outputs()),
            join.isBroadcast());
      }
      default -> node;
    };
  }

  /**
   * The condition of another role's view stays, because no row that it has not accepted may leave
   * the view.
   */
  private @Nullable Expression relaxPredicate(@Nullable Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    List<Expression> fallible = conjuncts.stream().filter(FunctionRegistry::canFail).toList();
    Expression deferred = Expressions.combineConjuncts(fallible);
    if (deferred == null
        || Expressions.containsMatch(
            deferred,
            part ->
                part instanceof Expression.Call call
                    && call.name().equals(ExpressionCompiler.REDACT_ERRORS))) {
      return predicate;
    }
    conditions.addAll(fallible);
    conjuncts.removeAll(fallible);
    conjuncts.add(
        new Expression.Call(
            ExpressionCompiler.IS_TRUE_OR_ERROR, List.of(deferred), DataType.BOOLEAN));
    return Expressions.combineConjuncts(conjuncts);
  }

  private List<Column> addColumns(List<Column> outputs) {
    return Stream.concat(outputs.stream(), findMissingColumns(outputs)).toList();
  }

  private Stream<Column> findMissingColumns(List<Column> outputs) {
    return Expressions.findColumns(Expressions.combineConjuncts(conditions)).stream()
        .filter(column -> !outputs.contains(column));
  }
}
