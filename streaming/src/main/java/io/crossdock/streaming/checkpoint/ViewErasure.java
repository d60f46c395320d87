package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.ErasureRequest;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Erases the replaced rows of a materialized view in two steps. The statement marks the state files
 * that have such rows as stale, so that the restarted view rewrites them and their data files. The
 * checkpoint that removes the stale files then expires all earlier snapshots.
 *
 * <p>An output that reads tables or views may not have their deletions yet. It keeps an {@link
 * ErasureRequest}, and the checkpoint that has those deletions repeats the statement's step.
 */
public final class ViewErasure {
  private ViewErasure() {}

  /** Does nothing unless {@code tableId} is the table or error table of an output. */
  public static void stageRewrite(MetadataTransaction transaction, String tableId) {
    for (StreamOutput output : transaction.list(StreamCatalog.OUTPUTS).values()) {
      if (!tableId.equals(output.tableId()) && !tableId.equals(output.errorTableId())) {
        continue;
      }
      StreamPlan plan = output.spec().plan();
      boolean needsRequest =
          !(plan.listViewIds().isEmpty()
              && plan.listStages(StageHead.TableChanges.class).isEmpty());
      if (needsRequest) {
        transaction.put(ErasureRequest.KEYSPACE, output.getId(), new ErasureRequest());
      }
      if (markStaleFiles(transaction, output) || needsRequest) {
        StreamJobs.restartOutput(transaction, output.getId());
      }
    }
  }

  /**
   * Returns the outputs with a request that any checkpoint of {@code deployment} fulfils. A
   * deployment's first interval brings each output to the current versions of its inputs, unless
   * the output or a view above it is stopped or is being rewritten.
   */
  static List<StreamOutput> listFulfilledOutputs(MetadataView view, Deployment deployment) {
    Set<String> liveIds =
        deployment.outputs().stream()
            .map(StreamOutput::getId)
            .filter(outputId -> !deployment.rewrites().getOutputIds().contains(outputId))
            .collect(Collectors.toSet());
    return deployment.outputs().stream()
        .filter(output -> view.get(ErasureRequest.KEYSPACE, output.getId()).isPresent())
        .filter(output ->
            StreamCatalog.listWithAncestors(view, output).stream()
                .allMatch(input -> liveIds.contains(input.getId())))
        .toList();
  }

  /**
   * Ends the requests of {@code outputs} in the transaction of their checkpoint, which must expire
   * their snapshots.
   */
  static void finishRequests(MetadataTransaction transaction, List<StreamOutput> outputs) {
    for (StreamOutput output : outputs) {
      transaction.remove(ErasureRequest.KEYSPACE, output.getId());
      if (markStaleFiles(transaction, output)) {
        StreamJobs.restartOutput(transaction, output.getId());
      }
    }
  }

  /** Returns whether any file has replaced rows. */
  private static boolean markStaleFiles(MetadataTransaction transaction, StreamOutput output) {
    boolean isMarked = false;
    // A listing by the transaction would conflict with the checkpoints of every other view.
    Set<String> keys =
        new TreeSet<>(
            StreamCatalog.listState(
                    transaction.getSnapshot(), StreamCatalog.STATE_FILES, output.getId())
                .keySet());
    transaction.listWrittenKeys(StreamCatalog.STATE_FILES).stream()
        .filter(key -> key.startsWith(StreamCatalog.buildStateKey(output.getId(), "")))
        .forEach(keys::add);
    boolean storesDeletedKeys =
        output.spec().plan().listSources().stream()
            .anyMatch(source -> !source.primaryKey().isEmpty());
    boolean needsFullMerge = storesDeletedKeys || canRejectGroups(output);
    if (needsFullMerge) {
      // The read makes a checkpoint a conflict, so that no file stays unmarked.
      var _ = transaction.get(StreamCatalog.PROGRESS, output.spec().jobId());
    }
    for (String key : keys) {
      StateFileManifest file = transaction.get(StreamCatalog.STATE_FILES, key).orElse(null);
      if (file != null && (needsFullMerge || hasReplacedRows(file))) {
        transaction.put(StreamCatalog.STATE_FILES, key, file.withStaleRows());
        isMarked = true;
      }
    }
    return isMarked;
  }

  /**
   * Nothing marks the replaced state of a group without a row, or the key of an empty group, so
   * only a merge of all runs removes them.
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

  /** A sink's table has other writers, and keeps its snapshots. */
  static List<String> listTableIds(StreamOutput output) {
    return output.sinkName() == null
        ? List.of(output.tableId(), output.errorTableId())
        : List.of(output.errorTableId());
  }
}
