package io.crossdock.sql.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.sql.optimizer.analysis.Determinism;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the partial step of an aggregation below joins and grouping sets, where that is cheaper.
 *
 * <p>The partial step groups by every column that the nodes above it read, so those nodes treat a
 * row of states as they would treat each row in it. If a join repeats the row, merging repeats its
 * states, as it should. No key needs to be unique.
 */
public final class AggregationPushdown {
  /** The estimates are rough, so a plan must be clearly cheaper to replace the plain one. */
  private static final double MAX_RELATIVE_COST = 0.7;

  /** The states of more groups miss the CPU cache for most rows. */
  private static final double MAX_CACHED_GROUP_COUNT = 250_000;

  /** A join keeps a column of this many distinct strings in at most two bytes per row. */
  private static final double MAX_ENCODED_GROUP_COUNT = 4096;

  /** Their states are small, and their partial step raises no error for a group that is dropped. */
  private static final Set<String> MOVABLE_FUNCTIONS =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "any_value",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor");

  /**
   * A place for the partial step: directly above {@code node}.
   *
   * @param parent the place above, whose node has {@code node} as an input
   * @param arguments for each column that a call reads, its value in terms of the node's outputs
   * @param upperCost the cost of all nodes above, without a partial step here
   */
  private record Position(
      @Nullable Position parent,
      PlanNode node,
      Set<Column> keys,
      Map<Column, Expression> arguments,
      double upperCost) {}

  /** A node whose outputs include the states of {@code calls}. */
  private record States(PlanNode node, List<AggregateCall> calls) {
    List<Column> getColumns() {
      return calls.stream().flatMap(call -> call.stateColumns().stream()).toList();
    }
  }

  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final IdAllocator idAllocator;

  public AggregationPushdown(
      CardinalityEstimator estimator, CostModel costModel, IdAllocator idAllocator) {
    this.estimator = estimator;
    this.costModel = costModel;
    this.idAllocator = idAllocator;
  }

  /** Requires planned joins and pruned columns. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof Aggregate aggregate)
        || aggregate.step() != AggregateStep.SINGLE
        || !aggregate.calls().stream().allMatch(Plans::isMergeable)) {
      return node;
    }
    Map<Column, Expression> arguments = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      Set<Column> columns = Expressions.findColumns(call.filter());
      call.arguments().forEach(argument -> Expressions.collectColumns(argument, columns));
      columns.forEach(column -> arguments.put(column, column));
    }
    States states =
        aggregate.input() instanceof UnionAll union && hasConstantBranch(union)
            ? aggregateBranches(aggregate, union, arguments)
            : pushPartialStep(aggregate, aggregate.input(), aggregate.groupKeys(), arguments);
    if (states == null) {
      return aggregate;
    }
    PlanNode result =
        new Aggregate(states.node(), aggregate.groupKeys(), states.calls(), AggregateStep.FINAL);
    estimator.putEstimate(result, estimator.getEstimate(aggregate));
    return result;
  }

  /** Grouping sets have such a branch. The other rows would be shuffled only to meet its rows. */
  private static boolean hasConstantBranch(UnionAll union) {
    return union.inputs().stream().anyMatch(Plans::isConstant);
  }

  private States aggregateBranches(
      Aggregate aggregate, UnionAll union, Map<Column, Expression> arguments) {
    List<PlanNode> branches = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Map<Column, Column> sources = Plans.zipColumns(union.outputs(), input.getOutputColumns());
      List<Column> keys =
          aggregate.groupKeys().stream().map(key -> requireNonNull(sources.get(key))).toList();
      Map<Column, Expression> branchArguments = substituteColumns(arguments, sources);
      States states = pushPartialStep(aggregate, input, keys, branchArguments);
      branches.add(
          (states != null ? states : createPartialStep(aggregate, input, keys, branchArguments))
              .node());
    }
    States states = new States(union, Plans.addStateColumns(aggregate.calls(), idAllocator));
    return new States(
        new UnionAll(branches, Plans.concatenate(aggregate.groupKeys(), states.getColumns())),
        states.calls());
  }

  /** Returns the keys and states of {@code input}, or null if no lower place is worthwhile. */
  private @Nullable States pushPartialStep(
      Aggregate aggregate, PlanNode input, List<Column> keys, Map<Column, Expression> arguments) {
    if (!aggregate.calls().stream()
        .allMatch(call ->
            MOVABLE_FUNCTIONS.contains(call.name())
                && call.output().type().kind() != TypeKind.INTERVAL)) {
      return null;
    }
    double plainCost = costModel.getAggregationCost(estimator.getRowCount(input), keys);
    Position best = null;
    double bestSaving = 0;
    for (Position position =
            descend(new Position(null, input, new LinkedHashSet<>(keys), arguments, plainCost));
        position != null;
        position = descend(position)) {
      List<Column> lowerKeys = List.copyOf(position.keys());
      double rowCount = estimator.getRowCount(position.node());
      double passedRowCount = rowCount * estimatePassedFraction(position);
      double upperCost = position.upperCost() - (rowCount - passedRowCount);
      double cost =
          costModel.getAggregationCost(passedRowCount, lowerKeys)
              + upperCost * estimatePartialRows(position.node(), lowerKeys) / rowCount;
      // Without keys, the partial step returns a row even for no input.
      if (!lowerKeys.isEmpty()
          && rowCount > CostModel.SINGLE_TASK_ROW_COUNT
          && lowerKeys.stream().allMatch(Column::hasExactEquality)
          && !prefersLookups(position, estimator.getEstimate(input).getGroupCount(keys))
          && cost < MAX_RELATIVE_COST * upperCost
          && upperCost - cost > bestSaving) {
        best = position;
        bestSaving = upperCost - cost;
      }
    }
    if (best == null) {
      return null;
    }
    States states =
        createPartialStep(aggregate, best.node(), List.copyOf(best.keys()), best.arguments());
    for (Position position = best; position.parent() != null; position = position.parent()) {
      states = passStates(position.parent(), position.node(), states);
    }
    return new States(
        new Aggregate(states.node(), keys, states.calls(), AggregateStep.INTERMEDIATE),
        states.calls());
  }

  /**
   * Returns true below the only join, if that looks up a few groups in a large broadcast dimension.
   * The lookup touches far fewer cache lines than the states of the dimension's keys would.
   */
  private boolean prefersLookups(Position position, double resultGroupCount) {
    Position parent = requireNonNull(position.parent());
    for (Position upper = parent.parent(); upper != null; upper = upper.parent()) {
      if (!(upper.node() instanceof Project project)
          || !project.input().getOutputColumns().containsAll(upper.keys())) {
        return false;
      }
    }
    return parent.node() instanceof Join join
        && join.left() == position.node()
        && join.filter() == null
        && resultGroupCount <= MAX_ENCODED_GROUP_COUNT
        && estimator.getRowCount(join.right()) > MAX_CACHED_GROUP_COUNT
        && estimator.getEstimate(join.left()).getGroupCount(List.copyOf(position.keys()))
            > MAX_CACHED_GROUP_COUNT
        && estimator.getRowCount(join) < 2 * estimator.getRowCount(join.left())
        && costModel.prefersBroadcast(
            estimator.getSize(join.left()), estimator.getSize(join.right()), false, false);
  }

  /** Returns the part of the rows at {@code position} that the runtime filter of a join leaves. */
  private double estimatePassedFraction(Position position) {
    return position.parent() != null
            && position.parent().node() instanceof Join join
            && costModel.prefersBroadcast(
                estimator.getSize(join.left()), estimator.getSize(join.right()), false, false)
            && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
            && join.filter() == null
            && join.left() == position.node()
            && position.node() instanceof PlanNode.TableScan
        ? Math.min(1, estimator.getRowCount(join) / estimator.getRowCount(position.node()))
        : 1;
  }

  private double estimatePartialRows(PlanNode input, List<Column> keys) {
    Estimate estimate = estimator.getEstimate(input);
    return costModel.estimatePartialRowCount(estimate.rowCount(), estimate.getGroupCount(keys));
  }

  /** Returns the place below the node of {@code position}, or null if it cannot pass states. */
  private @Nullable Position descend(Position position) {
    return switch (position.node()) {
      case Project project -> {
        Map<Column, Expression> definitions = Plans.getDefinitions(project);
        yield definitions.values().stream().allMatch(FunctionRegistry::isDeterministic)
            ? moveBelow(
                position,
                project.input(),
                position.keys().stream().map(key -> requireNonNull(definitions.get(key))).toList(),
                substituteColumns(position.arguments(), definitions),
                0)
            : null;
      }
      case Expand expand -> descendExpand(position, expand);
      case Filter filter -> descendSelection(position, filter.input(), List.of(filter.predicate()));
      case Join join -> {
        PlanNode input = findAggregatedInput(join, position.arguments());
        yield input == null ? null : descendSelection(position, input, Plans.getConjuncts(join));
      }
      default -> null;
    };
  }

  /** Returns the input that has all arguments, if the join never extends its rows with NULLs. */
  private static @Nullable PlanNode findAggregatedInput(
      Join join, Map<Column, Expression> arguments) {
    Set<Column> columns = new LinkedHashSet<>();
    arguments.values().forEach(argument -> Expressions.collectColumns(argument, columns));
    if (!join.type().tracksBuildMatches() && join.left().getOutputColumns().containsAll(columns)) {
      return join.left();
    }
    boolean keepsRightRows = join.type() == JoinType.INNER || join.type() == JoinType.RIGHT;
    return keepsRightRows && join.right().getOutputColumns().containsAll(columns)
        ? join.right()
        : null;
  }

  /** Below a node that drops rows, the arguments are also computed for the dropped rows. */
  private @Nullable Position descendSelection(
      Position position, PlanNode input, List<Expression> conjuncts) {
    if (!conjuncts.stream().allMatch(FunctionRegistry::isDeterministic)
        || position.arguments().values().stream().anyMatch(FunctionRegistry::canFail)) {
      return null;
    }
    double cost =
        estimator.getRowCount(input) + costModel.getOutputCost(estimator.getSize(position.node()));
    return moveBelow(
        position, input, Plans.concatenate(position.keys(), conjuncts), position.arguments(), cost);
  }

  private @Nullable Position descendExpand(Position position, Expand expand) {
    List<Expression> keyValues = new ArrayList<>();
    Map<Column, Expression> commonValues = new HashMap<>();
    for (int i = 0; i < expand.outputs().size(); i++) {
      int index = i;
      List<Expression> values =
          expand.projections().stream().map(row -> row.get(index)).distinct().toList();
      if (position.keys().contains(expand.outputs().get(i))) {
        keyValues.addAll(values);
      }
      if (values.size() == 1) {
        commonValues.put(expand.outputs().get(i), values.getFirst());
      }
    }
    boolean hasCommonArguments =
        position.arguments().values().stream()
            .allMatch(argument -> Plans.readsOnly(argument, commonValues.keySet()));
    return hasCommonArguments && !Determinism.hasVolatileCall(expand)
        ? moveBelow(
            position,
            expand.input(),
            keyValues,
            substituteColumns(position.arguments(), commonValues),
            0)
        : null;
  }

  private static @Nullable Position moveBelow(
      Position parent,
      PlanNode input,
      List<? extends Expression> upperExpressions,
      Map<Column, Expression> arguments,
      double nodeCost) {
    Set<Column> keys = new LinkedHashSet<>();
    upperExpressions.forEach(expression -> Expressions.collectColumns(expression, keys));
    keys.retainAll(Plans.getOutputSet(input));
    return arguments.values().stream().allMatch(ExpressionProperties::isSmall)
        ? new Position(parent, input, keys, arguments, parent.upperCost() + nodeCost)
        : null;
  }

  private static Map<Column, Expression> substituteColumns(
      Map<Column, Expression> arguments, Map<Column, ? extends Expression> definitions) {
    Map<Column, Expression> result = new LinkedHashMap<>();
    arguments.forEach(
        (column, value) -> result.put(column, Expressions.replaceColumns(value, definitions)));
    return result;
  }

  private States createPartialStep(
      Aggregate aggregate, PlanNode input, List<Column> keys, Map<Column, Expression> arguments) {
    List<Assignment> computed = new ArrayList<>();
    Map<Column, Column> columns = new HashMap<>();
    arguments.forEach((column, value) -> {
      if (value instanceof Column source) {
        columns.put(column, source);
      } else {
        computed.add(new Assignment(idAllocator.createColumn(column.name(), column.type()), value));
        columns.put(column, computed.getLast().column());
      }
    });
    List<AggregateCall> calls =
        Plans.addStateColumns(
            aggregate.calls().stream().map(call -> replaceInputs(call, columns)).toList(),
            idAllocator);
    PlanNode step =
        new Aggregate(Plans.addColumns(input, computed), keys, calls, AggregateStep.PARTIAL);
    estimator.putEstimate(
        step, estimator.getEstimate(input).withRowCount(estimatePartialRows(input, keys)));
    return new States(step, calls);
  }

  private static AggregateCall replaceInputs(AggregateCall call, Map<Column, Column> columns) {
    return new AggregateCall(
        call.output(),
        call.name(),
        call.arguments().stream().map(value -> Expressions.replaceColumns(value, columns)).toList(),
        false,
        call.filter() == null ? null : columns.get(call.filter()),
        call.sortKeys(),
        List.of());
  }

  /** Rebuilds the node of {@code position} on {@code states}, which replace {@code oldInput}. */
  private States passStates(Position position, PlanNode oldInput, States states) {
    PlanNode node = position.node().mapInputs(input -> input == oldInput ? states.node() : input);
    if (node instanceof Expand expand) {
      return expandStates(expand, position.keys(), states);
    }
    PlanNode result =
        switch (node) {
          case Project project ->
              new Project(
                  states.node(),
                  Plans.concatenate(
                      project.assignments().stream()
                          .filter(assignment -> position.keys().contains(assignment.column()))
                          .toList(),
                      Project.ofColumns(states.node(), states.getColumns()).assignments()));
          case Join join ->
              new Join(
                  join.type(),
                  join.left(),
                  join.right(),
                  join.keys(),
                  join.filter(),
                  join.markColumn(),
                  Plans.concatenate(position.keys(), states.getColumns()),
                  join.isBroadcast());
          default -> node;
        };
    return new States(result, states.calls());
  }

  private States expandStates(Expand expand, Set<Column> keys, States states) {
    List<Integer> keyIndexes =
        IntStream.range(0, expand.outputs().size())
            .filter(index -> keys.contains(expand.outputs().get(index)))
            .boxed()
            .toList();
    States copies = new States(expand, Plans.addStateColumns(states.calls(), idAllocator));
    return new States(
        new Expand(
            states.node(),
            Plans.concatenate(
                keyIndexes.stream().map(expand.outputs()::get).toList(), copies.getColumns()),
            expand.projections().stream()
                .map(row ->
                    Plans.<Expression>concatenate(
                        keyIndexes.stream().map(row::get).toList(), states.getColumns()))
                .toList()),
        copies.calls());
  }
}
