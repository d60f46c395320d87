package io.crossdock.master.stream;

import io.crossdock.master.job.JobLease;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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
      if (listTableIds(output).contains(tableId) && markStaleFiles(transaction, output.getId())) {
        transaction
            .get(JobLease.KEYSPACE, output.spec().jobId())
            .orElseThrow()
            .advanceEpoch(transaction);
      }
    }
  }

  /** Returns whether any file has replaced rows. */
  private static boolean markStaleFiles(MetadataTransaction transaction, String outputId) {
    boolean isMarked = false;
    // A listing by the transaction would conflict with the checkpoints of every other view.
    for (String key :
        StreamCatalog.listState(transaction.getSnapshot(), StreamCatalog.STATE_FILES, outputId)
            .keySet()) {
      StateFileManifest file = transaction.get(StreamCatalog.STATE_FILES, key).orElse(null);
      if (file != null && hasReplacedRows(file)) {
        transaction.put(StreamCatalog.STATE_FILES, key, file.withStaleRows());
        isMarked = true;
      }
    }
    return isMarked;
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
          .map(name -> StreamCatalog.buildStateKey(keyed.outputId(), name))
          .flatMap(key -> view.get(StreamCatalog.STATE_FILES, key).stream())
          .anyMatch(StateFileManifest::hasStaleRows)) {
        tableIds.addAll(
            listTableIds(view.get(StreamCatalog.OUTPUTS, keyed.outputId()).orElseThrow()));
      }
    }
    return tableIds;
  }

  private static List<String> listTableIds(StreamOutput output) {
    return List.of(output.tableId(), output.errorTableId());
  }
}
