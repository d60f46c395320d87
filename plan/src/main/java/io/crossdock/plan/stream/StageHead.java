package io.crossdock.plan.stream;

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

  /** The result of a function that has one task for each key group. */
  record Keyed(List<KeyedInput> inputs, KeyedFunction function) implements StageHead {}
}
