package io.crossdock.plan;

import java.util.List;

/**
 * The stages of a job. A stage's id is its index, and it follows its inputs. The last stage
 * produces the result or writes the table; it has one task if the result is ordered.
 *
 * @param hasHiddenRows whether constants of the plan come from rows that were read during planning,
 *     of a relation that the user may not select
 */
public record DistributedPlan(
    List<Stage> stages, EvaluationContext context, boolean hasHiddenRows) {
  public DistributedPlan(List<Stage> stages, EvaluationContext context) {
    this(stages, context, false);
  }

  public Stage getRootStage() {
    return stages.getLast();
  }

  /** Returns the metadata locations of the table versions that the stages scan. */
  public List<String> listScannedVersions() {
    return stages.stream()
        .flatMap(stage -> stage.getScans().stream())
        .map(PlanNode.TableScan::source)
        .filter(ScanSource.IcebergTable.class::isInstance)
        .map(source -> ((ScanSource.IcebergTable) source).metadataLocation())
        .toList();
  }

  /** Returns this plan with the measurement of each operator enabled. */
  public DistributedPlan withProfiling() {
    return new DistributedPlan(
        stages,
        new EvaluationContext(
            context.nowMicros(),
            context.scheduledTimeMicros(),
            context.timeZone(),
            context.userName(),
            true,
            context.operatorMemoryBytes()),
        hasHiddenRows);
  }
}
