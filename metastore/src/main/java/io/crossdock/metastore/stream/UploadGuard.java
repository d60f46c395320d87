package io.crossdock.metastore.stream;

import com.google.common.collect.Sets;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps every other commit from building on a checkpoint that can still be computed again. A
 * transaction that changes an output of such a job, one of its tables or sources, or that adds a
 * reader, places a <i>hold</i> and waits for the job's uploads. After a hold, the job commits only
 * uploaded checkpoints for some seconds. Thread-safe.
 */
public final class UploadGuard {
  /** Only the version of its key matters. */
  public record Marker() {}

  /** By job id. */
  public static final Keyspace<Marker> HOLDS = new Keyspace<>("stream_upload_holds", Marker.class);

  /** By job id, those that can have {@link PendingUploads} or a {@link Replay}. */
  private static final Keyspace<Marker> GUARDED_JOBS =
      new Keyspace<>("stream_guarded_jobs", Marker.class);

  /** The keys of these start with an output id. */
  private static final List<Keyspace<?>> OUTPUT_KEYSPACES =
      List.of(StreamCatalog.OUTPUTS, StreamCatalog.OFFSETS, StreamCatalog.STATE_FILES);

  /** The caller can notice a cancellation after this time. A hold lasts longer. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

  private final MetadataLog log;

  public UploadGuard(MetadataLog log) {
    this.log = log;
  }

  /** Requires that the job has no pending uploads. */
  public static void setGuarded(MetadataTransaction transaction, String jobId, boolean isGuarded) {
    boolean wasGuarded = transaction.get(GUARDED_JOBS, jobId).isPresent();
    if (isGuarded && !wasGuarded) {
      transaction.put(GUARDED_JOBS, jobId, new Marker());
    } else if (wasGuarded && !isGuarded) {
      transaction.remove(GUARDED_JOBS, jobId);
      transaction.remove(HOLDS, jobId);
    }
  }

  /** Returns false after a wait, if {@code transaction} must be built again. */
  public boolean admitCommit(MetadataTransaction transaction) {
    Set<String> blockingIds = findBlockingJobs(transaction);
    if (blockingIds.isEmpty()) {
      return true;
    }
    log.update(hold -> blockingIds.forEach(jobId -> hold.put(HOLDS, jobId, new Marker())));
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    for (MetadataSnapshot snapshot = log.getLocalSnapshot();
        hasUnfinishedJob(snapshot, blockingIds) && deadlineNanos - System.nanoTime() > 0;
        snapshot = log.getLocalSnapshot()) {
      log.watchChange(snapshot.getIndex())
          .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join();
    }
    return false;
  }

  /**
   * Adds the holds to {@code transaction}, and makes it conflict with a checkpoint that is not
   * uploaded. Returns the ids of the jobs for which it must wait.
   */
  public static Set<String> findBlockingJobs(MetadataTransaction transaction) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    List<String> relationKeys = transaction.listWrittenKeys(Relations.KEYSPACE);
    List<String> sourceIds = transaction.listWrittenKeys(StreamCatalog.SOURCES);
    Set<String> outputIds = new HashSet<>();
    for (Keyspace<?> keyspace : OUTPUT_KEYSPACES) {
      transaction.listWrittenKeys(keyspace).forEach(key -> outputIds.add(key.split("/", 2)[0]));
    }
    if (relationKeys.isEmpty() && sourceIds.isEmpty() && outputIds.isEmpty()) {
      return Set.of();
    }
    Set<String> guardedIds = new HashSet<>(transaction.list(GUARDED_JOBS).keySet());
    guardedIds.addAll(snapshot.list(GUARDED_JOBS).keySet());
    if (guardedIds.isEmpty()) {
      return Set.of();
    }

    Set<String> writtenTableIds = new HashSet<>();
    relationKeys.forEach(key ->
        snapshot.get(Relations.KEYSPACE, key).ifPresent(table -> writtenTableIds.add(table.id())));
    List<StreamOutput> writtenOutputs =
        transaction.listWrittenKeys(StreamCatalog.OUTPUTS).stream()
            .flatMap(id -> transaction.get(StreamCatalog.OUTPUTS, id).stream())
            .toList();
    Set<String> jobIds = new HashSet<>();
    writtenOutputs.forEach(output -> jobIds.add(output.spec().jobId()));
    Set<String> blockingIds = new HashSet<>();
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      String jobId = output.spec().jobId();
      if (!guardedIds.contains(jobId)) {
        continue;
      }
      Set<String> tableIds = Set.copyOf(List.of(output.tableId(), output.errorTableId()));
      boolean usesTables =
          !Collections.disjoint(writtenTableIds, tableIds)
              || writtenOutputs.stream()
                  .anyMatch(other ->
                      !other.getId().equals(output.getId())
                          && !Collections.disjoint(other.listUsedTableIds(), tableIds));
      if (usesTables
          || outputIds.contains(output.getId())
          || !Collections.disjoint(sourceIds, output.spec().sourceIds())) {
        jobIds.add(jobId);
        if (mustAwaitReplay(transaction, output, usesTables)) {
          blockingIds.add(jobId);
        }
      }
    }
    for (String jobId : Sets.intersection(jobIds, guardedIds)) {
      if (transaction.get(GUARDED_JOBS, jobId).isPresent()) {
        transaction.put(HOLDS, jobId, new Marker());
      }
      if (transaction.get(PendingUploads.KEYSPACE, jobId).isPresent()) {
        blockingIds.add(jobId);
      }
    }
    return blockingIds;
  }

  /** An output that replays can only be paused, resumed, or dropped together with its table. */
  private static boolean mustAwaitReplay(
      MetadataTransaction transaction, StreamOutput output, boolean usesTables) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    if (!Replay.isReplaying(snapshot, output)) {
      return false;
    }
    Optional<StreamOutput> changed = transaction.get(StreamCatalog.OUTPUTS, output.getId());
    if (changed.isEmpty()
        ? StreamCatalog.findRelationById(transaction, output.tableId()).isEmpty()
        : !usesTables && changed.get().spec().equals(output.spec())) {
      return false;
    }
    if (!output.isRunning()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" must compute its last checkpoints again, because the workers that held them were lost; run RESUME JOB, or drop it together with its table"
              .formatted(StreamCatalog.getOutputName(snapshot, output)));
    }
    return true;
  }

  private static boolean hasUnfinishedJob(MetadataSnapshot snapshot, Set<String> jobIds) {
    return jobIds.stream()
        .anyMatch(jobId ->
            snapshot.get(PendingUploads.KEYSPACE, jobId).isPresent()
                || snapshot.get(Replay.KEYSPACE, jobId).isPresent());
  }
}
