package io.crossdock.plan.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The origin of some rows, and the stateless operators that they pass in the same task.
 *
 * @param id unique within the plan, and positive for a keyed stage. State files refer to it
 * @param transform following first inputs leads to the leaf that stands for the rows of {@code
 *     head}. The right input of each join reads only tables. It is only the leaf if the keyed
 *     function maintains the table
 * @param weight the last output column, a signed BIGINT multiplicity; null if the stage only
 *     appends
 */
public record StreamStage(int id, StageHead head, PlanNode transform, @Nullable Column weight) {
  /**
   * The value of an assignment of the transform that is the id of the checkpoint in progress. It
   * requires cluster version 5. The column's id is outside every plan's ids.
   */
  public static final Column CHECKPOINT_ID =
      new Column(Integer.MAX_VALUE - 4, "checkpoint_id", DataType.BIGINT);

  /** Returns true if {@code node} itself is a projection of {@link #CHECKPOINT_ID}. */
  public static boolean assignsCheckpointId(PlanNode node) {
    return node instanceof PlanNode.Project project
        && project.assignments().stream()
            .anyMatch(assignment -> assignment.expression().equals(CHECKPOINT_ID));
  }

  /** Returns {@code step} of a transform with a literal instead of {@link #CHECKPOINT_ID}. */
  public static PlanNode bindCheckpointId(PlanNode step, long checkpointId) {
    return step instanceof PlanNode.Project project
        ? project.replaceValue(
            CHECKPOINT_ID, Expression.Literal.ofLong(DataType.BIGINT, checkpointId))
        : step;
  }

  public boolean readsCheckpointId() {
    return StreamPlan.listSteps(transform).stream().anyMatch(StreamStage::assignsCheckpointId);
  }

  /** Returns none unless the stage is keyed. */
  public List<KeyedInput> getInputs() {
    return head instanceof StageHead.Keyed keyed ? keyed.inputs() : List.of();
  }

  /** Returns null unless the head is an aggregation. */
  public @Nullable AggregationPlan findAggregation() {
    return head instanceof StageHead.Keyed(_, KeyedFunction.Aggregation aggregation)
        ? aggregation.plan()
        : null;
  }

  /**
   * Returns true if the leaf has the weight column, which a transform passes on with the same id.
   */
  public boolean hasWeightedHead() {
    return weight != null && StreamPlan.findLeaf(transform).getOutputColumns().contains(weight);
  }

  public StreamStage withTransform(PlanNode newTransform) {
    return new StreamStage(id, head, newTransform, weight);
  }
}
