package io.crossdock.master.session;

import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.storage.StagingBlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Lets a query wait while the staged files that it lacks are uploaded or computed again. */
final class ReplayWait {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private ReplayWait() {}

  /**
   * Returns false unless {@code failure} names a staged file. Otherwise blocks until a new snapshot
   * should have no lost file of that table, and throws 58030 after a timeout.
   */
  static boolean tryWaitForFiles(
      QueryException failure, MetadataLog log, Cancellation cancellation) {
    String message = failure.getMessage();
    if (!failure.getSqlState().getCode().startsWith("58") || !StagingBlobStore.isStaged(message)) {
      return false;
    }
    MetadataSnapshot snapshot = log.readSnapshot();
    long failureIndex = snapshot.getIndex();
    List<StreamOutput> writers = listWriters(snapshot, message);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (isRecovering(snapshot, writers, failureIndex)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new QueryException(
            SqlState.IO_ERROR,
            "the last checkpoints of \"%s\" have been neither uploaded nor computed again within %d s; see system.jobs (%s)"
                .formatted(
                    StreamCatalog.getOutputName(snapshot, writers.getFirst()),
                    TIMEOUT.toSeconds(),
                    message),
            failure);
      }
      cancellation.waitFor(
          log.watchChange(snapshot.getIndex())
              .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS));
      snapshot = log.getLocalSnapshot();
    }
    return true;
  }

  private static List<StreamOutput> listWriters(MetadataSnapshot snapshot, String message) {
    Set<String> tableIds =
        snapshot.list(Relations.KEYSPACE).values().stream()
            .filter(table -> table.directory() != null && message.contains(table.directory() + "/"))
            .map(Relation::id)
            .collect(Collectors.toSet());
    return snapshot.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output ->
            tableIds.contains(output.tableId()) || tableIds.contains(output.errorTableId()))
        .toList();
  }

  /** The loss can precede the end of the epoch, but no commit of that epoch follows it. */
  private static boolean isRecovering(
      MetadataSnapshot snapshot, List<StreamOutput> writers, long failureIndex) {
    return writers.stream()
        .anyMatch(output -> {
          String jobId = output.spec().jobId();
          return Replay.isReplaying(snapshot, output)
              || (snapshot.get(PendingUploads.KEYSPACE, jobId).isPresent()
                  && snapshot.getVersion(PendingUploads.KEYSPACE.name(), jobId) <= failureIndex);
        });
  }
}
