package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a plan node, as the union of stages to which more operators can be added.
 *
 * @param columns the node's output. Each branch has them, and also {@link #WEIGHT} if {@code
 *     isWeighted}
 */
record Flow(List<Branch> branches, List<Column> columns, boolean isWeighted, TimeDelays delays) {
  /** Its id is outside every plan's ids. */
  static final Column WEIGHT = new Column(Integer.MAX_VALUE - 2, "weight", DataType.BIGINT);

  /** A stage that has no id yet. */
  record Branch(StageHead head, PlanNode transform) {}

  static Flow ofHead(StageHead head, List<Column> columns, boolean isWeighted) {
    PlanNode leaf = new PlanNode.Values(addWeight(columns, isWeighted), List.of());
    return new Flow(List.of(new Branch(head, leaf)), columns, isWeighted, TimeDelays.NONE);
  }

  static Flow ofFunction(
      List<KeyedInput> inputs, KeyedFunction function, List<Column> columns, boolean isWeighted) {
    return ofHead(new StageHead.Keyed(inputs, function), columns, isWeighted);
  }

  /** Requires that all {@code inputs} have the same columns. */
  static Flow ofUnion(List<Flow> inputs) {
    boolean isWeighted = inputs.stream().anyMatch(Flow::isWeighted);
    return new Flow(
        inputs.stream()
            .flatMap(input -> (isWeighted ? input.toWeighted() : input).branches().stream())
            .toList(),
        inputs.getFirst().columns(),
        isWeighted,
        inputs.stream().map(Flow::delays).reduce(TimeDelays::mergeUnion).orElseThrow());
  }

  /** Returns the columns and any weight, in the order of a stage's output. */
  List<Column> getWeightedColumns() {
    return addWeight(columns, isWeighted);
  }

  /**
   * Returns the delay of the first of {@code candidates} that has one. An operator checks one
   * column, and so keeps only its delay.
   */
  TimeDelays selectFirstDelay(List<Column> candidates) {
    return delays.selectColumns(delays.listTimes(candidates).stream().limit(1).toList());
  }

  /**
   * Returns the bound of the only column of {@code checked}, if any. The state expires if that is
   * among {@code keys}.
   */
  @Nullable TimeBound createBound(TimeDelays checked, List<Column> keys) {
    return checked.listTimes(columns).stream()
        .findFirst()
        .map(time ->
            new TimeBound(
                columns.indexOf(time),
                false,
                checked.getMicros(time),
                keys.contains(time) ? checked.getMicros(time) : null))
        .orElse(null);
  }

  /** Returns a leaf that stands for the rows in the plan of a keyed function. */
  PlanNode createLeaf() {
    return new PlanNode.Values(columns, List.of());
  }

  /** Applies a stateless node, instead of to its first input. The weight passes through. */
  Flow addNode(PlanNode node) {
    return mapBranches(
            node.getOutputColumns(),
            isWeighted,
            input ->
                switch (node) {
                  case PlanNode.Project project ->
                      new PlanNode.Project(
                          input,
                          isWeighted
                              ? Plans.concatenate(
                                  project.assignments(),
                                  List.of(new PlanNode.Assignment(WEIGHT, WEIGHT)))
                              : project.assignments());
                  case PlanNode.Expand expand ->
                      new PlanNode.Expand(
                          input,
                          addWeight(expand.outputs(), isWeighted),
                          expand.projections().stream()
                              .map(values ->
                                  Plans.<Expression>concatenate(
                                      values, addWeight(List.of(), isWeighted)))
                              .toList());
                  case PlanNode.Join join ->
                      new PlanNode.Join(
                          join.type(),
                          input,
                          join.right(),
                          join.keys(),
                          join.filter(),
                          join.markColumn(),
                          addWeight(join.outputs(), isWeighted),
                          true);
                  default -> node.mapInputs(_ -> input);
                })
        .withDelays(delays.applyNode(node));
  }

  Flow withDelays(TimeDelays newDelays) {
    return new Flow(branches, columns, isWeighted, newDelays.selectColumns(columns));
  }

  Flow addFilter(List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? this : addNode(Plans.addFilter(createLeaf(), conjuncts));
  }

  Flow addColumns(List<PlanNode.Assignment> additions) {
    return additions.isEmpty() ? this : addNode(Plans.addColumns(createLeaf(), additions));
  }

  Flow selectColumns(List<Column> selected) {
    return selected.equals(columns)
        ? this
        : addNode(PlanNode.Project.ofColumns(createLeaf(), selected));
  }

  /** Gives each row the weight 1, unless it has a weight. */
  Flow toWeighted() {
    PlanNode.Assignment weight =
        new PlanNode.Assignment(WEIGHT, Expression.Literal.ofLong(DataType.BIGINT, 1));
    return isWeighted
        ? this
        : mapBranches(columns, true, input -> Plans.addColumns(input, List.of(weight)));
  }

  Flow mapBranches(List<Column> newColumns, boolean hasWeight, UnaryOperator<PlanNode> mapper) {
    return new Flow(
        branches.stream()
            .map(branch -> new Branch(branch.head(), mapper.apply(branch.transform())))
            .toList(),
        newColumns,
        hasWeight,
        delays);
  }

  private static List<Column> addWeight(List<Column> columns, boolean isWeighted) {
    return isWeighted ? Plans.concatenate(columns, List.of(WEIGHT)) : columns;
  }
}
