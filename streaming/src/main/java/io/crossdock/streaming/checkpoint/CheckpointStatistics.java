package io.crossdock.streaming.checkpoint;

import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.StreamReport.KeyGroupCheckpointed;
import io.crossdock.protocol.stream.StreamReport.SourceCheckpointed;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.streaming.placement.CheckpointPhases;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures one checkpoint of a job, which consists of those of some deployments. Not thread-safe.
 */
final class CheckpointStatistics {
  private final long id;
  private final RunningDeployment first;
  private final RunningDeployment last;
  private final List<PendingCheckpoint> checkpoints;
  private final List<KeyGroupCheckpointed> keyGroups;
  private long metadataNanos;

  /** Each of {@code deployments}, at least one, has a checkpoint in progress. */
  CheckpointStatistics(long id, List<RunningDeployment> deployments) {
    this.id = id;
    first =
        Collections.min(deployments, Comparator.comparingLong(RunningDeployment::getTriggerMillis));
    last =
        Collections.max(deployments, Comparator.comparingLong(RunningDeployment::getReportMillis));
    checkpoints = deployments.stream().map(RunningDeployment::getCheckpoint).toList();
    keyGroups =
        checkpoints.stream().flatMap(checkpoint -> checkpoint.getKeyGroups().stream()).toList();
  }

  List<KeyGroupCheckpointed> getKeyGroups() {
    return keyGroups;
  }

  void addMetadataTime(long nanos) {
    metadataNanos += nanos;
  }

  String describeSlowestTask() {
    return last.getCheckpoint().describeSlowestTask();
  }

  CheckpointSummary buildSummary(long epochMillis, long monotonicMillis, @Nullable String error) {
    return new CheckpointSummary(
        id,
        epochMillis,
        monotonicMillis - first.getTriggerMillis(),
        TimeUnit.NANOSECONDS.toMillis(
            keyGroups.stream().mapToLong(KeyGroupCheckpointed::alignmentNanos).max().orElse(0)),
        getMaxBufferedBytes(),
        keyGroups.stream().mapToLong(keyed -> keyed.changes().snapshotBytes()).sum(),
        error);
  }

  CheckpointPhases buildPhases() {
    List<SourceCheckpointed> sources =
        checkpoints.stream().flatMap(checkpoint -> checkpoint.getSources().stream()).toList();
    long fileCount =
        checkpoints.stream()
                .flatMap(checkpoint -> checkpoint.getAppends().stream())
                .mapToLong(files -> files.dataFiles().size() + files.errorFiles().size())
                .sum()
            + keyGroups.stream()
                .map(keyed -> keyed.changes().dataChanges())
                .mapToLong(
                    changes -> changes.addedFiles().size() + changes.deletionVectors().size())
                .sum();
    OptionalInt workerIndex = last.getCheckpoint().findLastWorkerIndex();
    return new CheckpointPhases(
        first.getTriggerDelayMillis(),
        TaskPhases.findLongest(sources),
        TaskPhases.findLongest(keyGroups),
        last.getReportMillis() - first.getTriggerMillis(),
        TimeUnit.NANOSECONDS.toMillis(metadataNanos),
        sources.stream().mapToLong(SourceCheckpointed::eventCount).sum(),
        fileCount,
        TimeUnit.NANOSECONDS.toMillis(
            Stream.<StreamReport.Acknowledgement>concat(sources.stream(), keyGroups.stream())
                .mapToLong(StreamReport.Acknowledgement::cpuNanos)
                .sum()),
        workerIndex.isEmpty()
            ? null
            : last.getPlan().workers().get(workerIndex.getAsInt()).toString());
  }

  /** Returns the largest sum, over the gates of one worker, of their peak undelivered bytes. */
  private long getMaxBufferedBytes() {
    Map<Integer, Long> bytesByWorker = new HashMap<>();
    for (PendingCheckpoint checkpoint : checkpoints) {
      for (KeyGroupCheckpointed keyed : checkpoint.getKeyGroups()) {
        bytesByWorker.merge(checkpoint.getWorkerIndex(keyed), keyed.maxBufferedBytes(), Long::sum);
      }
    }
    return bytesByWorker.values().stream().reduce(0L, Math::max);
  }
}
