package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StreamStage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The finished stages of a plan, each after its inputs. */
final class StageGraph {
  private final List<StreamStage> stages = new ArrayList<>();

  /** Ends the stages of {@code flow}, and returns their rows partitioned by {@code keys}. */
  KeyedInput partitionFlow(Flow flow, List<Column> keys) {
    return new KeyedInput(addStages(flow), keys.stream().map(flow.columns()::indexOf).toList());
  }

  /** Like {@link #partitionFlow}, for a function that needs only identical rows to meet. */
  KeyedInput partitionByRow(Flow flow) {
    return new KeyedInput(
        addStages(flow), KeyedInput.listHashableIndexes(flow.createLeaf().getOutputTypes()));
  }

  /** Returns the ids of the new stages. */
  List<Integer> addStages(Flow flow) {
    int firstId = stages.size();
    for (Flow.Branch branch : flow.branches()) {
      PlanNode transform = branch.transform();
      if (!transform.getOutputColumns().equals(flow.getWeightedColumns())) {
        transform = PlanNode.Project.ofColumns(transform, flow.getWeightedColumns());
      }
      stages.add(
          new StreamStage(
              stages.size(), branch.head(), transform, flow.isWeighted() ? Flow.WEIGHT : null));
    }
    return IntStream.range(firstId, stages.size()).boxed().toList();
  }

  List<StreamStage> getStages() {
    return List.copyOf(stages);
  }
}
