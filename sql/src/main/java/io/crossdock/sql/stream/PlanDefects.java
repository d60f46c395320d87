package io.crossdock.sql.stream;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.decorrelation.SubqueryGuard;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the plans of 5caccb41 whose results differ from their queries. */
public final class PlanDefects {
  private PlanDefects() {}

  /**
   * Returns why {@code stored} gives wrong rows, or empty.
   *
   * @param stageIdsWithState the stages that have a state file
   * @param replanner returns the current plan of the same query, or empty if that is invalid now
   */
  public static Optional<String> findDefect(
      StreamPlan stored, Set<Integer> stageIdsWithState, Supplier<Optional<StreamPlan>> replanner) {
    for (StreamStage stage : stored.stages()) {
      if (stage.head()
              instanceof
              StageHead.Keyed(_, KeyedFunction.Aggregation(AggregationPlan plan, boolean subtracts))
          && plan.isGlobal()) {
        if (ignoresItsCalls(plan)) {
          return Optional.of("takes an uncorrelated EXISTS as always true");
        }
        if (subtracts
            && plan.output().findNodes(PlanNode.Filter.class).isEmpty()
            && !stageIdsWithState.isEmpty()
            && !stageIdsWithState.contains(stage.id())) {
          return Optional.of("has lost the state of a count that was 0");
        }
      }
    }
    Optional<StreamPlan> current = replanner.get();
    return current
        .flatMap(plan -> findDifference(stored, plan))
        .or(() ->
            new PlanConversions(stored)
                .findDifference(current.map(PlanConversions::new).orElse(null)));
  }

  /** Omit this for a sink into a table, whose columns have their own scales. */
  public static Optional<String> findPaddedResult(StreamPlan stored, StreamPlan current) {
    return new PlanConversions(stored).padsResultOf(new PlanConversions(current))
        ? Optional.of(
            "gives a literal in VALUES or a set operation the scale of a column, such as 1.00 for 1")
        : Optional.empty();
  }

  /** Omit this for a sink that only appends, which takes each row when it first passes. */
  public static Optional<String> findIgnoredFall(StreamPlan stored) {
    boolean ignoresFall =
        stored.stages().stream()
            .anyMatch(stage ->
                switch (stage.head()) {
                  case StageHead.Keyed(_, KeyedFunction.TimeFilter filter) ->
                      !filter.followsFalls()
                          && filter.threshold() != null
                          && FallingThresholds.canFall(filter.threshold(), stored.context());
                  case StageHead.Keyed(_, KeyedFunction.RetractionFilter _) -> true;
                  default -> false;
                });
    return ignoresFall
        ? Optional.of("keeps the highest value of an expression of now() that can fall")
        : Optional.empty();
  }

  private static boolean ignoresItsCalls(AggregationPlan plan) {
    Set<Column> readColumns = new HashSet<>(plan.output().getOutputColumns());
    plan.output().findNodes(PlanNode.class).stream()
        .flatMap(node -> OuterColumns.getExpressions(node).stream())
        .forEach(expression -> Expressions.collectColumns(expression, readColumns));
    return plan.calls().stream().map(AggregateCall::output).noneMatch(readColumns::contains);
  }

  /** Compares only what neither the join order nor the statistics can change. */
  private static Optional<String> findDifference(StreamPlan stored, StreamPlan current) {
    if (countFilteredTableJoins(stored) > countFilteredTableJoins(current)) {
      return Optional.of("applies now() or the retention to the unmatched rows of a table");
    }
    if (!Multisets.containsOccurrences(listLookups(current), listLookups(stored))) {
      return Optional.of("looks up a table whose changes must revise the result");
    }
    if (current.readsCheckpointId() && !stored.readsCheckpointId()) {
      return Optional.of("reuses the results of a correlated subquery after its table changes");
    }
    if (expiresWindows(current) && !expiresWindows(stored) && !listTimeFilters(stored).isEmpty()) {
      return Optional.of("applies the retention to the events of open windows");
    }
    if (guardsSubquery(current) && !guardsSubquery(stored)) {
      return Optional.of("rejects the events for which a subquery that they do not reach fails");
    }
    return Optional.empty();
  }

  private static Multiset<String> listLookups(StreamPlan plan) {
    return plan.getTableScans().stream()
        .flatMap(scan ->
            scan.source() instanceof ScanSource.IcebergTable table
                ? Stream.of(table.name())
                : Stream.empty())
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  private static List<StreamStage> listTimeFilters(StreamPlan plan) {
    return plan.stages().stream()
        .filter(stage -> stage.head() instanceof StageHead.Keyed(_, KeyedFunction.TimeFilter _))
        .toList();
  }

  /** Counts, for each time filter, the earlier joins whose result has a table's own rows. */
  private static long countFilteredTableJoins(StreamPlan plan) {
    return listTimeFilters(plan).stream()
        .flatMap(filter -> listUpstreamStages(plan, filter.getInputs().getFirst()))
        .filter(stage -> returnsTableRows(plan, stage))
        .count();
  }

  private static boolean returnsTableRows(StreamPlan plan, StreamStage stage) {
    if (!(stage.head()
        instanceof
        StageHead.Keyed(List<KeyedInput> inputs, KeyedFunction.Join(PlanNode.Join join)))) {
      return false;
    }
    boolean isLeftStream = readsStream(plan, inputs.getFirst());
    return isLeftStream != readsStream(plan, inputs.getLast())
        && !TableReads.allowsLookup(join.type(), isLeftStream)
        && (isLeftStream
            || (join.type() != JoinType.RIGHT_SEMI && join.type() != JoinType.RIGHT_ANTI));
  }

  private static boolean readsStream(StreamPlan plan, KeyedInput input) {
    return listUpstreamStages(plan, input)
        .anyMatch(stage -> stage.head() instanceof StageHead.SourceEvents);
  }

  private static Stream<StreamStage> listUpstreamStages(StreamPlan plan, KeyedInput input) {
    return input.stageIds().stream()
        .map(plan::getStage)
        .flatMap(stage ->
            Stream.concat(
                Stream.of(stage),
                stage.getInputs().stream().flatMap(next -> listUpstreamStages(plan, next))));
  }

  private static boolean expiresWindows(StreamPlan plan) {
    return plan.stages().stream()
        .anyMatch(stage ->
            stage.head() instanceof StageHead.Keyed(_, KeyedFunction.TimeFilter filter)
                && filter.time().name().equals(RetentionFilters.WINDOW_TIME_NAME));
  }

  private static boolean guardsSubquery(StreamPlan plan) {
    return plan.stages().stream()
        .flatMap(stage ->
            stage.head() instanceof StageHead.Keyed(_, KeyedFunction.Join(PlanNode.Join join))
                ? Stream.of(stage.transform(), join)
                : Stream.of(stage.transform()))
        .flatMap(root -> root.findNodes(PlanNode.class).stream())
        .flatMap(node -> OuterColumns.getExpressions(node).stream())
        .anyMatch(expression ->
            Expressions.containsMatch(
                expression,
                value ->
                    SubqueryGuard.isGuardedValue(value)
                        && Expressions.containsMatch(value, PlanDefects::canFailItself)));
  }

  /** The planner also guards a concatenation, and a division by a positive integer constant. */
  private static boolean canFailItself(Expression expression) {
    if (expression instanceof Expression.Call call
        && ((call.name().equals("||") && call.type().kind() == TypeKind.TEXT)
            || (Set.of("/", "%", "mod").contains(call.name())
                && call.type().isInteger()
                && call.arguments().getLast()
                    instanceof Expression.Literal(_, ScalarValue.LongValue(long divisor))
                && divisor > 0))) {
      return false;
    }
    return FunctionRegistry.canFailItself(expression);
  }
}
