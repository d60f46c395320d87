package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one deployment. It has at most one in progress, and gets the next barrier
 * after that has committed. Times are monotonic. Not thread-safe.
 */
final class RunningDeployment {
  private final Deployment plan;
  private final Attachment attachment;
  private final long firstCheckpointId;
  private CheckpointInterval interval;
  private @Nullable PendingCheckpoint pending;
  private long packId;
  private Set<String> staleIds = Set.of();
  private Set<String> omittedIds = Set.of();
  private boolean isOutdated;
  private long dueMillis;
  private long triggerMillis;
  private long triggerDelayMillis;
  private long reportMillis;
  private long timeoutMillis;
  private long lastDurationMillis;
  private boolean isLagging;
  private boolean isPostponed;

  RunningDeployment(
      Deployment plan, CheckpointInterval interval, long dueMillis, Attachment attachment) {
    this.attachment = attachment;
    this.plan = plan;
    this.interval = interval;
    this.dueMillis = dueMillis;
    firstCheckpointId = interval.checkpointId();
  }

  boolean isFirstCheckpoint(PendingCheckpoint checkpoint) {
    return checkpoint.getId() == firstCheckpointId;
  }

  boolean isInFirstCheckpoint() {
    return pending != null && isFirstCheckpoint(pending);
  }

  Deployment getPlan() {
    return plan;
  }

  CheckpointInterval getInterval() {
    return interval;
  }

  /** Requires a checkpoint in progress. */
  PendingCheckpoint getCheckpoint() {
    return requireNonNull(pending);
  }

  /** Returns the pack that can have files of the checkpoint in progress. */
  long getPackId() {
    return packId;
  }

  /** Returns true while it waits for the next barrier. */
  boolean isIdle() {
    return pending == null;
  }

  /** Returns true if its checkpoint only waits for the commit. */
  boolean isAcknowledged() {
    return pending != null && pending.isFullyAcknowledged();
  }

  boolean isWaitingForTasks() {
    return pending != null && !pending.isFullyAcknowledged();
  }

  /** Returns the members whose work must not commit, because a statement has changed them. */
  Set<String> getStaleIds() {
    return staleIds;
  }

  /** Returns true if the last commit has omitted the work of a stale output. */
  boolean hasOmitted(String outputId) {
    return omittedIds.contains(outputId);
  }

  /** Returns true if it stops after its next commit. */
  boolean isOutdated() {
    return isOutdated;
  }

  /** Notes that the group has other members, or other versions of {@code changedIds}. */
  void markOutdated(Set<String> changedIds, long nowMillis) {
    isOutdated = true;
    staleIds = changedIds;
    requestCheckpoint(nowMillis);
    if (pending != null) {
      pending.excludeOutputs(staleIds);
    }
  }

  /** Returns the outputs whose work a commit of the checkpoint in progress includes. */
  List<StreamOutput> listCommittingOutputs() {
    return plan.outputs().stream()
        .filter(output -> !staleIds.contains(output.getId()))
        .filter(output ->
            getCheckpoint().hasRewrites()
                || !plan.rewrites().getOutputIds().contains(output.getId()))
        .toList();
  }

  long getDueMillis() {
    return dueMillis;
  }

  void requestCheckpoint(long nowMillis) {
    dueMillis = Math.min(dueMillis, nowMillis);
  }

  /**
   * Only the first call after a checkpoint has an effect, so restarts cannot starve the next one.
   */
  void postponeCheckpoint(long millis) {
    dueMillis = isPostponed ? dueMillis : Math.max(dueMillis, millis);
    isPostponed = true;
  }

  long getTriggerMillis() {
    return triggerMillis;
  }

  long getTriggerDelayMillis() {
    return triggerDelayMillis;
  }

  /** Returns the time of the latest acknowledgement, or else of the trigger. */
  long getReportMillis() {
    return reportMillis;
  }

  long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Returns how long the tasks needed for the previous checkpoint; 0 before the first. */
  long getLastDurationMillis() {
    return lastDurationMillis;
  }

  /** Returns true if the job has gone on without the checkpoint in progress. */
  boolean isLagging() {
    return isLagging;
  }

  void markLagging(long nowMillis) {
    isLagging = true;
    attachment.recordLag(nowMillis);
  }

  Attachment getAttachment() {
    return attachment;
  }

  boolean isAttached() {
    return attachment.isAttached();
  }

  StreamCommand.Barrier startCheckpoint(
      CheckpointInterval next, long nowMillis, long intervalMillis, Duration timeout) {
    pending =
        new PendingCheckpoint(
            interval.checkpointId(),
            next,
            plan.workers().size(),
            plan.keyGroupWorkers(),
            plan.rewrites().getOutputIds());
    pending.excludeOutputs(staleIds);
    packId = interval.packId();
    interval = next;
    triggerDelayMillis = Math.max(0, nowMillis - dueMillis);
    triggerMillis = nowMillis;
    reportMillis = nowMillis;
    dueMillis = nowMillis + intervalMillis;
    timeoutMillis = nowMillis + timeout.toMillis();
    isLagging = false;
    isPostponed = false;
    return new StreamCommand.Barrier(plan.id().number(), pending.getId(), next, isAttached());
  }

  /** Returns false for an acknowledgement that the checkpoint in progress does not need. */
  boolean recordAcknowledgement(StreamReport.Acknowledgement acknowledgement, long nowMillis) {
    if (pending == null || !pending.addAcknowledgement(acknowledgement)) {
      return false;
    }
    reportMillis = nowMillis;
    return true;
  }

  void recordBlockedTask(KeyGroupId task) {
    if (pending != null) {
      pending.markBlocked(task);
    }
  }

  void recordProgress(KeyGroupId task, long nextTimeoutMillis) {
    if (pending != null && pending.isWaitingFor(task)) {
      pending.markUnblocked(task);
      timeoutMillis = nextTimeoutMillis;
    }
  }

  /** Adds the finished rewrites to the acknowledged checkpoint, unless one of them is stale. */
  void prepareCommit() {
    getCheckpoint()
        .setRewrites(
            Collections.disjoint(staleIds, plan.rewrites().getOutputIds())
                ? plan.rewrites().getResults()
                : List.of());
  }

  /** Releases the table versions that the committed checkpoint has read, and returns it. */
  PendingCheckpoint finishCheckpoint() {
    PendingCheckpoint checkpoint = getCheckpoint();
    pending = null;
    omittedIds = staleIds;
    lastDurationMillis = reportMillis - triggerMillis;
    plan.joinedTables().releaseLoadsBefore(checkpoint.getFirstUnloadedId());
    plan.tableReaders().releaseVersions(checkpoint.getId(), plan.rewrites().getOutputIds());
    if (!plan.hasRewrites()) {
      plan.views().close();
    }
    return checkpoint;
  }

  List<NodeAddress> listStalledWorkers() {
    return getCheckpoint().getStalledWorkerIndexes(plan::getStageDepth).stream()
        .map(plan.workers()::get)
        .toList();
  }
}
