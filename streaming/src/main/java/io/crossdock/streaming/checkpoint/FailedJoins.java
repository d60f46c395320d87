package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import java.util.List;

/**
 * Resumes the outputs that failed on a row of a joined table, once such a table has changed, and
 * those with {@link FutureClocks}, once the time has reached them.
 */
public final class FailedJoins {
  private FailedJoins() {}

  static List<StreamOutput> listResumableOutputs(
      MetadataSnapshot snapshot, String jobId, FutureClocks clocks) {
    return snapshot.list(StreamCatalog.FAILED_JOINS).entrySet().stream()
        .flatMap(failure ->
            snapshot
                .get(StreamCatalog.OUTPUTS, failure.getKey())
                .filter(output ->
                    output.spec().jobId().equals(jobId)
                        && clocks.canRun(snapshot, output)
                        && !failure
                            .getValue()
                            .equals(
                                JoinedTableTracker.findVersions(
                                    new RelationIndex(snapshot), output)))
                .stream())
        .toList();
  }

  static void resumeOutputs(MetadataTransaction transaction, String jobId, FutureClocks clocks) {
    for (StreamOutput output : listResumableOutputs(transaction.getSnapshot(), jobId, clocks)) {
      // The read makes a concurrent cancelResume a conflict.
      var _ = transaction.get(StreamCatalog.FAILED_JOINS, output.getId());
      transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
      transaction.put(
          StreamCatalog.OUTPUTS,
          output.getId(),
          output.withStatus(StreamOutput.Status.RUNNING, null));
    }
  }

  /**
   * Leaves all outputs of a table to {@code RESUME JOB}, which checks that no other sink has taken
   * over their events.
   */
  public static void cancelResume(MetadataTransaction transaction, String tableId) {
    for (StreamOutput output : transaction.list(StreamCatalog.OUTPUTS).values()) {
      if (output.tableId().equals(tableId) && output.status() == StreamOutput.Status.FAILED) {
        transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
      }
    }
  }
}
