package io.crossdock.sql.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedFunction.StoredRows;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.DistinctAggregateRewriter;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the operators that run again on each changed key: windows, top-N and some aggregations. */
final class RecomputationPlanner {
  private final StageGraph graph;
  private final IdAllocator ids;

  /** A planned recomputation, whose plan is the operators above {@code input}. */
  private record Origin(PlanNode input, List<Column> keys, KeyedInput rows, TimeDelays delays) {}

  private final Map<PlanNode, Origin> originsByNode = new HashMap<>();

  RecomputationPlanner(StageGraph graph, IdAllocator ids) {
    this.ids = ids;
    this.graph = graph;
  }

  /** Returns true if {@code node} can be added to the recomputation that produces its input. */
  boolean canExtend(PlanNode node, List<Column> keys) {
    return findOrigin(node.getInputs().getFirst(), keys) != null;
  }

  /**
   * Plans the operators from {@code inputNode}, whose rows are {@code input}, to {@code root}. They
   * treat the values of {@code keys} separately.
   */
  Flow planRecomputation(PlanNode root, PlanNode inputNode, Flow input, List<Column> keys) {
    Origin origin = findOrigin(inputNode, keys);
    if (origin == null) {
      TimeDelays delays = input.selectFirstDelay(keys);
      origin = new Origin(inputNode, keys, partitionFlow(input, keys, delays), delays);
    }
    originsByNode.put(root, origin);
    PlanNode plan =
        StreamPlanner.replaceNode(
            root,
            origin.input(),
            new PlanNode.Values(origin.input().getOutputColumns(), List.of()));
    return createFlow(origin.rows(), makeRepeatable(plan), StoredRows.ALL, findLocality(plan))
        .withDelays(origin.delays());
  }

  /** Plans {@code DISTINCT} of rows that are only appended, so that its state can expire. */
  Flow planDistinct(Flow input) {
    TimeDelays delays = input.selectFirstDelay(input.columns());
    PlanNode plan =
        new PlanNode.Aggregate(
            input.createLeaf(), input.columns(), List.of(), PlanNode.AggregateStep.SINGLE);
    return createFlow(
            partitionFlow(input, input.columns(), delays), plan, StoredRows.FIRST_RESULT, null)
        .withDelays(delays);
  }

  /** Plans {@code ORDER BY} with {@code LIMIT}. */
  Flow planTopN(PlanNode.TopN topN, Flow input) {
    PlanNode plan = topN.mapInputs(_ -> input.createLeaf());
    return createFlow(
        graph.partitionFlow(input, List.of()),
        plan,
        input.isWeighted() ? StoredRows.ALL : StoredRows.RESULT,
        input.isWeighted() ? findFirstRows(plan, topN.keys(), topN.count()) : null);
  }

  /**
   * Returns the condition by which {@code filter} keeps only rows of the first ranks of each
   * partition, if any.
   */
  static Expression.@Nullable Comparison findRankCondition(PlanNode.Filter filter) {
    if (!(filter.input() instanceof PlanNode.Window window)) {
      return null;
    }
    // Rows that the window does not order are ranked by all their columns.
    PlanNode ordered =
        new PlanNode.Window(
            window.input(),
            window.partitionKeys(),
            List.of(SortKey.ofAscending(Flow.WEIGHT)),
            window.calls());
    return (Expression.Comparison)
        Expressions.splitConjuncts(filter.predicate()).stream()
            .filter(conjunct -> RankBound.findBound(new PlanNode.Filter(ordered, conjunct)) != null)
            .findFirst()
            .orElse(null);
  }

  /** Returns true if {@code condition} keeps all rows up to some rank. */
  static boolean keepsPrefix(Expression.Comparison condition) {
    return condition.operator() != ComparisonOperator.EQUAL || isFirstRank(condition);
  }

  /**
   * Plans {@code window} for the rows up to the last rank that {@code condition} accepts.
   *
   * @param usedColumns the result has the ranks only if they are among these
   */
  Flow planRankLimit(
      PlanNode.Window window,
      Expression.Comparison condition,
      Flow input,
      Set<Column> usedColumns,
      boolean mustAppend) {
    List<Column> ranks =
        window.calls().stream().map(WindowCall::output).filter(usedColumns::contains).toList();
    boolean hasConstantRank = isFirstRank(condition) && window.calls().size() == 1;
    PlanNode plan =
        new PlanNode.Filter(
            window.mapInputs(_ -> input.createLeaf()),
            keepsPrefix(condition)
                ? condition
                : new Expression.Comparison(
                    ComparisonOperator.LESS_OR_EQUAL, condition.left(), condition.right()));
    if (ranks.isEmpty() || hasConstantRank) {
      plan = PlanNode.Project.ofColumns(plan, input.columns());
    }
    Flow extended = hasConstantRank ? KeyedSources.extendLastChanges(input, window) : null;
    if (extended != null) {
      return extended
          .addFilter(List.of(condition))
          .selectColumns(Plans.concatenate(input.columns(), ranks));
    }
    boolean acceptsAnyRow =
        hasConstantRank
            && window.calls().getFirst().name().equals("row_number")
            && window.sortKeys().stream()
                .allMatch(key -> window.partitionKeys().contains(key.column()));
    StoredRows storedRows =
        input.isWeighted()
            ? StoredRows.ALL
            : acceptsAnyRow && mustAppend ? StoredRows.FIRST_RESULT : StoredRows.RESULT;
    // A new row changes only the ranks of the rows that follow it.
    TimeDelays delays =
        input.selectFirstDelay(
            Plans.concatenate(
                window.partitionKeys(),
                window.sortKeys().stream()
                    .limit(1)
                    .filter(SortKey::isAscending)
                    .map(SortKey::column)
                    .toList()));
    List<SortKey> order =
        Plans.concatenate(
            window.sortKeys().stream()
                .filter(key -> !window.partitionKeys().contains(key.column()))
                .toList(),
            window.partitionKeys().stream().map(SortKey::ofAscending).toList());
    boolean limitsCopies =
        window.calls().stream()
            .anyMatch(
                call -> call.output().equals(condition.left()) && call.name().equals("row_number"));
    long maxCopyCount =
        limitsCopies
                && condition.right()
                    instanceof Expression.Literal(_, ScalarValue.LongValue(long maxRank))
            ? maxRank
            : Long.MAX_VALUE;
    Flow flow =
        createFlow(
                partitionFlow(input, window.partitionKeys(), delays),
                plan,
                storedRows,
                input.isWeighted() ? findFirstRows(plan, order, maxCopyCount) : null)
            .withDelays(delays);
    return hasConstantRank
        ? flow.addColumns(
            ranks.stream().map(rank -> new PlanNode.Assignment(rank, condition.right())).toList())
        : flow;
  }

  /**
   * Returns a plan whose result does not depend on the order of its input, because a retraction
   * repeats it.
   */
  private PlanNode makeRepeatable(PlanNode plan) {
    boolean dependsOnForm =
        plan.findNodes(PlanNode.Aggregate.class).stream()
            .flatMap(aggregate -> aggregate.calls().stream())
            .anyMatch(RecomputationPlanner::keepsFirstForm);
    return orderCalls(
        dependsOnForm
            ? Plans.selectColumns(
                new DistinctAggregateRewriter(ids).rewritePlan(plan), plan.getOutputColumns())
            : plan);
  }

  private static PlanNode orderCalls(PlanNode plan) {
    PlanNode node = plan.mapInputs(RecomputationPlanner::orderCalls);
    return node instanceof PlanNode.Aggregate aggregate
        ? new PlanNode.Aggregate(
            aggregate.input(),
            aggregate.groupKeys(),
            aggregate.calls().stream().map(RecomputationPlanner::orderCall).toList(),
            aggregate.step())
        : node;
  }

  /**
   * Sorts the input of a call such as {@code array_agg} by its arguments, unless it has an order.
   */
  private static AggregateCall orderCall(AggregateCall call) {
    if (keepsFirstForm(call)) {
      throw StreamPlanner.refuse(
          "%s(DISTINCT ...) of %s beside an ordered aggregate"
              .formatted(call.name(), call.arguments().getFirst().type()));
    }
    if (!call.sortKeys().isEmpty() || AggregateRegistry.resolve(call).isMergeable()) {
      return call;
    }
    List<SortKey> keys =
        call.arguments().stream()
            .flatMap(argument -> Expressions.findColumns(argument).stream())
            .map(SortKey::ofAscending)
            .toList();
    return new AggregateCall(
        call.output(),
        call.name(),
        call.arguments(),
        call.isDistinct(),
        call.filter(),
        keys,
        call.stateColumns());
  }

  /**
   * Returns true if the result depends on which of two equal values, such as 1.0 and 1.00, is
   * first.
   */
  private static boolean keepsFirstForm(AggregateCall call) {
    return call.isDistinct()
        && !call.name().equals("count")
        && call.arguments().stream().anyMatch(argument -> !argument.type().hasExactEquality());
  }

  private KeyedInput partitionFlow(Flow input, List<Column> keys, TimeDelays checked) {
    return graph.partitionFlow(input, keys).withBound(input.createBound(checked, keys));
  }

  private static boolean isFirstRank(Expression.Comparison condition) {
    return condition.right().equals(Expression.Literal.ofLong(condition.left().type(), 1));
  }

  /** An aggregation with only one {@code min} or {@code max} needs the first row of each group. */
  static KeyedFunction.@Nullable Locality findLocality(PlanNode plan) {
    if (plan
            instanceof
            PlanNode.Aggregate(
                PlanNode.Values leaf,
                List<Column> keys,
                List<AggregateCall> calls,
                _)
        && keys.stream().allMatch(Column::hasExactEquality)
        && calls.size() == 1
        && Set.of("min", "max").contains(calls.getFirst().name())
        && calls.getFirst().filter() == null
        && calls.getFirst().arguments().size() == 1
        && calls.getFirst().arguments().getFirst() instanceof Column value
        && value.hasExactEquality()) {
      List<SortKey> order =
          List.of(new SortKey(value, calls.getFirst().name().equals("min"), false));
      return findFirstRows(new PlanNode.TopN(leaf, order, 1), order, 1);
    }
    return SessionPattern.findLocality(plan);
  }

  /** A comparison of JSON can fail, which takes the result of the whole key. */
  private static KeyedFunction.@Nullable Locality findFirstRows(
      PlanNode selection, List<SortKey> order, long maxCopyCount) {
    return order.isEmpty()
            || order.stream().anyMatch(key -> key.column().type().containsType(DataType::isJson))
        ? null
        : new KeyedFunction.FirstRows(selection, order.getFirst(), maxCopyCount);
  }

  static Flow createFlow(
      KeyedInput input,
      PlanNode plan,
      StoredRows storedRows,
      KeyedFunction.@Nullable Locality locality) {
    return Flow.ofFunction(
        List.of(input),
        new KeyedFunction.Recomputation(plan, storedRows, locality),
        plan.getOutputColumns(),
        storedRows != StoredRows.FIRST_RESULT);
  }

  private @Nullable Origin findOrigin(PlanNode node, List<Column> keys) {
    if ((node instanceof PlanNode.Project && !StreamStage.assignsCheckpointId(node))
        || (node instanceof PlanNode.Filter filter
            && !ClockConditions.readsClock(filter.predicate()))) {
      return findOrigin(node.getInputs().getFirst(), keys);
    }
    Origin origin = originsByNode.get(node);
    return origin != null && keys.containsAll(origin.keys()) ? origin : null;
  }
}
