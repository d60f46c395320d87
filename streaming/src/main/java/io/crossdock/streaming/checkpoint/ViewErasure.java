package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.StreamReport;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Erases the replaced rows of a materialized view in two steps. The statement marks the state files
 * that have such rows as stale, so that the next epoch rewrites them and their data files. The
 * checkpoint that removes the stale files then expires all earlier snapshots.
 */
public final class ViewErasure {
  private ViewErasure() {}

  /** Does nothing unless {@code tableId} is a materialized view or its error table. */
  public static void stageRewrite(MetadataTransaction transaction, String tableId) {
    for (StreamOutput output : transaction.list(StreamCatalog.OUTPUTS).values()) {
      if (listTableIds(output).contains(tableId) && markStaleFiles(transaction, output)) {
        transaction
            .get(JobLease.KEYSPACE, output.spec().jobId())
            .orElseThrow()
            .advanceEpoch(transaction);
      }
    }
  }

  /** Returns whether any file has replaced rows. */
  private static boolean markStaleFiles(MetadataTransaction transaction, StreamOutput output) {
    boolean isMarked = false;
    // A listing by the transaction would conflict with the checkpoints of every other view.
    Map<String, StateFileManifest> files =
        StreamCatalog.listState(
            transaction.getSnapshot(), StreamCatalog.STATE_FILES, output.getId());
    boolean storesDeletedKeys =
        output.spec().plan().listSources().stream()
            .anyMatch(source -> !source.primaryKey().isEmpty());
    boolean needsFullMerge =
        storesDeletedKeys || (canRejectGroups(output) && hasSeveralRuns(files.values()));
    if (needsFullMerge) {
      // The read makes a checkpoint a conflict, so that no file stays unmarked.
      var _ = transaction.get(StreamCatalog.PROGRESS, output.spec().jobId());
    }
    for (String key : files.keySet()) {
      StateFileManifest file = transaction.get(StreamCatalog.STATE_FILES, key).orElse(null);
      if (file != null && (needsFullMerge || hasReplacedRows(file))) {
        transaction.put(StreamCatalog.STATE_FILES, key, file.withStaleRows());
        isMarked = true;
      }
    }
    return isMarked;
  }

  /**
   * Nothing marks the replaced state of a group without a row, so only a merge with the newer runs
   * removes it.
   */
  private static boolean canRejectGroups(StreamOutput output) {
    StreamPlan plan = output.spec().plan();
    AggregationPlan aggregation = plan.findFinalAggregation();
    boolean hasRowForEachState =
        aggregation != null
            && aggregation.output().findNodes(PlanNode.Filter.class).isEmpty()
            && plan.listStages(StageHead.SourceEvents.class).size() == plan.stages().size() - 1;
    return !hasRowForEachState;
  }

  private static boolean hasSeveralRuns(Collection<StateFileManifest> files) {
    return files.stream()
        .collect(
            Collectors.groupingBy(
                file ->
                    List.of(
                        file.segment().stageId(),
                        file.segment().storeIndex(),
                        file.segment().getFirstKeyGroup(file.keyGroupCount())),
                Collectors.mapping(StateFileManifest::runNumber, Collectors.toSet())))
        .values()
        .stream()
        .anyMatch(runNumbers -> runNumbers.size() > 1);
  }

  private static boolean hasReplacedRows(StateFileManifest file) {
    return file.supersededRowCount() > 0
        || file.trimmedRowCount() > 0
        || file.rowFiles().stream().anyMatch(rows -> rows.deletionVector() != null);
  }

  /** Returns the ids of the tables of the views whose stale files {@code checkpoint} removes. */
  static Set<String> findRewrittenTables(MetadataView view, PendingCheckpoint checkpoint) {
    Set<String> tableIds = new HashSet<>();
    for (StreamReport.KeyGroupCheckpointed keyed : checkpoint.getKeyGroups()) {
      if (keyed.changes().removedFileNames().stream()
          .map(name -> StreamCatalog.buildStateKey(keyed.task().outputId(), name))
          .flatMap(key -> view.get(StreamCatalog.STATE_FILES, key).stream())
          .anyMatch(StateFileManifest::hasStaleRows)) {
        tableIds.addAll(
            listTableIds(view.get(StreamCatalog.OUTPUTS, keyed.task().outputId()).orElseThrow()));
      }
    }
    return tableIds;
  }

  private static List<String> listTableIds(StreamOutput output) {
    return List.of(output.tableId(), output.errorTableId());
  }
}
