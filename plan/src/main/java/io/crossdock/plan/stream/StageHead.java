package io.crossdock.plan.stream;

import io.crossdock.plan.PlanNode;
import java.util.List;

/** The origin of the rows of a {@link StreamStage}. */
public sealed interface StageHead {
  /** The events of a source. The leaf is its scan, which has no filter. */
  record SourceEvents() implements StageHead {}

  /**
   * The rows of another view of the job, and then their changes.
   *
   * @param columnIndexes the view's columns that the leaf has. A weight follows them unless the
   *     view {@linkplain StreamPlan#isAppendOnly only appends}
   */
  record ViewChanges(String outputId, List<Integer> columnIndexes) implements StageHead {}

  /**
   * The rows of a table, and then the differences between its versions.
   *
   * @param scan its outputs are the columns of the leaf, before the weight. Its filter only selects
   *     files
   */
  record TableChanges(PlanNode.TableScan scan) implements StageHead {}

  /** The result of a function that has one task for each key group. */
  record Keyed(List<KeyedInput> inputs, KeyedFunction function) implements StageHead {}
}
