package io.crossdock.sql.conversion;

import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.Materializer;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.validation.AlgebraNodes.WithQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;

/**
 * Gives all references to a WITH query of one statement the same rows. A repeatable query is
 * inlined, unless that multiplies the plan. Any other is a stage, or constant rows if a query that
 * runs during planning reads it.
 */
final class WithQueries {
  private static final String FEATURE =
      "a WITH query that a recursive query, LIMIT or OFFSET reads";

  /**
   * Identifies one evaluation.
   *
   * @param viewScans the enclosing view references, each of which has its own WITH queries
   * @param iteration null if the rows are the same in each iteration of a recursive query
   */
  private record Evaluation(
      WithQuery query, List<RelNode> viewScans, @Nullable Integer iteration) {}

  private final Materializer materializer;
  private final List<RelNode> viewScans = new ArrayList<>();
  private final Map<Evaluation, Integer> ids = new HashMap<>();
  private final Set<Integer> loopInvariantIds = new HashSet<>();
  private final Map<Integer, EvaluatedRows> evaluatedRows = new HashMap<>();
  private int iterationCount;
  private boolean isRedacting;

  WithQueries(Materializer materializer) {
    this.materializer = materializer;
  }

  int createIterationId() {
    return ++iterationCount;
  }

  ConvertedPlan convertView(
      RelNode viewScan, boolean hasOtherPrivileges, Supplier<ConvertedPlan> conversion) {
    boolean wasRedacting = isRedacting;
    isRedacting |= hasOtherPrivileges;
    viewScans.add(viewScan);
    ConvertedPlan plan = conversion.get();
    viewScans.removeLast();
    isRedacting = wasRedacting;
    return hasOtherPrivileges ? plan.withNode(ErrorRedaction.redactPlan(plan.node())) : plan;
  }

  /** Redacts a part of another role's view that runs before the view's conversion has ended. */
  PlanNode redactEvaluatedPlan(PlanNode plan) {
    return isRedacting ? ErrorRedaction.redactPlan(plan) : plan;
  }

  boolean isInView() {
    return !viewScans.isEmpty();
  }

  /** Returns the plan of one reference to {@code query}. */
  ConvertedPlan convertReference(QueryContext context, WithQuery query, RelNode definition) {
    int workTableReadCount = context.getWorkTableReadCount();
    ConvertedPlan plan = new RelationConverter(context).convertNode(definition);
    context.volatileCalls.markSingleEvaluation(plan.node());
    if (!query.isRepeated() || Repeatability.isRepeatable(plan.node())) {
      if (query.isRepeated()
          && query.isMaterialized()
          && query.multipliesPlan()
          && !context.resolver.isStreaming()
          && OuterColumns.findOuterColumns(plan.node()).isEmpty()) {
        Evaluation evaluation = new Evaluation(query, List.copyOf(viewScans), context.iterationId);
        return plan.withNode(
            Materializer.createReference(
                ids.computeIfAbsent(evaluation, _ -> materializer.createId()), plan.node()));
      }
      return query.isMaterialized() ? plan.withNode(addBarriers(plan.node())) : plan;
    }
    boolean isInvariant =
        workTableReadCount == context.getWorkTableReadCount()
            && OuterColumns.findOuterColumns(plan.node()).isEmpty();
    int id =
        ids.computeIfAbsent(
            new Evaluation(query, List.copyOf(viewScans), isInvariant ? null : context.iterationId),
            _ -> materializer.createId());
    if (isInvariant) {
      loopInvariantIds.add(id);
    }
    return plan.withNode(Materializer.createReference(id, plan.node()));
  }

  /**
   * Adds the barriers below the nodes that drop no value. A condition on a computed column, such as
   * {@code date_trunc('day', ts)}, then becomes a range that cannot fail and reaches the scan.
   */
  private static PlanNode addBarriers(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _,
          PlanNode.Aggregate _,
          PlanNode.Sort _,
          PlanNode.Window _,
          PlanNode.UnionAll _ ->
          node.mapInputs(WithQueries::addBarriers);
      case PlanNode.Barrier _ -> node;
      default -> new PlanNode.Barrier(node);
    };
  }

  /** Evaluates the WITH queries of a plan that runs as a job of its own, and inlines their rows. */
  PlanNode evaluateReferences(QueryContext context, PlanNode node) {
    if (!(node instanceof PlanNode.Materialize reference)
        || !loopInvariantIds.contains(reference.id())) {
      return node.mapInputs(input -> evaluateReferences(context, input));
    }
    if (!evaluatedRows.containsKey(reference.id())) {
      evaluatedRows.put(
          reference.id(),
          EvaluatedRows.evaluatePlan(context, reference.input(), reference.outputs(), FEATURE));
    }
    return inlineEvaluatedRows(reference);
  }

  /** Replaces the references to the queries that {@link #evaluateReferences} has evaluated. */
  PlanNode inlineEvaluatedRows(PlanNode node) {
    EvaluatedRows rows =
        node instanceof PlanNode.Materialize reference ? evaluatedRows.get(reference.id()) : null;
    if (rows != null) {
      return new PlanNode.Values(node.getOutputColumns(), rows.getRows());
    }
    return evaluatedRows.isEmpty() ? node : node.mapInputs(this::inlineEvaluatedRows);
  }
}
