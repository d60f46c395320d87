package io.crossdock.plan;

import java.util.List;

/**
 * The stages of a job. A stage's id is its index, and it follows its inputs. The last stage
 * produces the result or writes the table; it has one task if the result is ordered.
 */
public record DistributedPlan(List<Stage> stages, EvaluationContext context) {
  public Stage getRootStage() {
    return stages.getLast();
  }
}
