package io.crossdock.plan;

import java.util.List;

/**
 * The stages of a job. A stage's id is its index, and it follows its inputs. The last stage
 * produces the result or writes the table; it has one task if the result is ordered.
 *
 * @param hasHiddenRows whether constants of the plan come from rows that were read during planning,
 *     of a relation that the user may not select
 * @param hasHiddenScans whether a view reads a relation or file that the user may not, so that the
 *     job's counters include hidden rows
 * @param exchangeBytes the estimated size of the rows of all shuffles, before encoding
 * @param stateBytes the estimated size of the hash tables of the largest stage of key ranges
 */
public record DistributedPlan(
    List<Stage> stages,
    EvaluationContext context,
    boolean hasHiddenRows,
    boolean hasHiddenScans,
    long exchangeBytes,
    long stateBytes) {
  public DistributedPlan(List<Stage> stages, EvaluationContext context) {
    this(stages, context, false, false, 0, 0);
  }

  public DistributedPlan withHiddenInputs(boolean hidesRows, boolean hidesScans) {
    return new DistributedPlan(stages, context, hidesRows, hidesScans, exchangeBytes, stateBytes);
  }

  /** Returns whether the counters of the job depend on rows that the user may not select. */
  public boolean hasHiddenCounters() {
    return hasHiddenRows || hasHiddenScans;
  }

  public Stage getRootStage() {
    return stages.getLast();
  }

  /** Returns the metadata locations of the cluster's own table versions that the stages scan. */
  public List<String> listScannedVersions() {
    return stages.stream()
        .flatMap(stage -> stage.getScans().stream())
        .map(PlanNode.TableScan::source)
        .filter(ScanSource.IcebergTable.class::isInstance)
        .map(ScanSource.IcebergTable.class::cast)
        .filter(table -> !table.belongsToOtherCatalog())
        .map(ScanSource.IcebergTable::metadataLocation)
        .toList();
  }

  /** Returns this plan with the measurement of each operator enabled. */
  public DistributedPlan withProfiling() {
    return new DistributedPlan(
        stages, context.withProfiling(), hasHiddenRows, hasHiddenScans, exchangeBytes, stateBytes);
  }
}
