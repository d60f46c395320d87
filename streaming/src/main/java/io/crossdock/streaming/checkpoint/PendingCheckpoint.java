package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.StreamReport.Acknowledgement;
import io.crossdock.protocol.stream.StreamReport.KeyGroupCheckpointed;
import io.crossdock.protocol.stream.StreamReport.SourceCheckpointed;
import io.crossdock.streaming.placement.SlowWorkerDetector.TaskTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the acknowledgements of one checkpoint. Not thread-safe. */
final class PendingCheckpoint {

  private final long id;
  private final CheckpointInterval nextInterval;

  private final Map<KeyGroupId, Integer> keyGroupWorkers;
  private final Set<Integer> pendingSources = new TreeSet<>();
  private final Map<KeyGroupId, Integer> pendingKeyGroupWorkers;
  private final Set<KeyGroupId> blockedKeyGroups = new HashSet<>();
  private final Set<String> heldOutputIds = new HashSet<>();
  private final List<SourceCheckpointed> sources = new ArrayList<>();
  private final List<KeyGroupCheckpointed> keyGroups = new ArrayList<>();
  private List<KeyGroupCheckpointed> rewriteResults = List.of();
  private Set<String> excludedOutputIds = Set.of();
  private @Nullable Acknowledgement lastAcknowledgement;

  /** {@code keyGroupWorkers} has the worker index of each key group. */
  PendingCheckpoint(
      long id,
      CheckpointInterval nextInterval,
      int workerCount,
      Map<KeyGroupId, Integer> keyGroupWorkers,
      Set<String> rewritingOutputIds) {
    this.id = id;
    this.keyGroupWorkers = keyGroupWorkers;
    this.nextInterval = nextInterval;

    IntStream.range(0, workerCount).forEach(pendingSources::add);
    pendingKeyGroupWorkers = new HashMap<>(keyGroupWorkers);
    pendingKeyGroupWorkers.keySet().removeIf(key -> rewritingOutputIds.contains(key.outputId()));
  }

  /** Stops waiting for the key groups of {@code outputIds}, and omits all their results. */
  void excludeOutputs(Set<String> outputIds) {
    excludedOutputIds = outputIds;
    pendingKeyGroupWorkers.keySet().removeIf(task -> outputIds.contains(task.outputId()));
  }

  /** Sets the results of the deployment's rewrites, which commit with this checkpoint. */
  void setRewrites(List<KeyGroupCheckpointed> results) {
    rewriteResults = results;
  }

  boolean hasRewrites() {
    return !rewriteResults.isEmpty();
  }

  /** Returns false for a duplicate, or an acknowledgement of another checkpoint. */
  boolean addAcknowledgement(Acknowledgement acknowledgement) {
    lastAcknowledgement = acknowledgement;
    return acknowledgement.checkpointId() == getId()
        && switch (acknowledgement) {
          case SourceCheckpointed source ->
              pendingSources.remove(source.workerIndex()) && sources.add(source);
          case KeyGroupCheckpointed keyed ->
              pendingKeyGroupWorkers.remove(keyed.task()) != null && keyGroups.add(keyed);
        };
  }

  boolean isWaitingFor(KeyGroupId task) {
    return pendingKeyGroupWorkers.containsKey(task);
  }

  void markBlocked(KeyGroupId task) {
    blockedKeyGroups.add(task);
  }

  void markUnblocked(KeyGroupId task) {
    blockedKeyGroups.remove(task);
  }

  boolean isFullyAcknowledged() {
    return pendingSources.isEmpty() && pendingKeyGroupWorkers.isEmpty();
  }

  /**
   * Returns the workers that delay the checkpoint. A blocked keyed task takes no input, and so can
   * delay all source tasks. Other keyed tasks count only when no task before them can be delaying
   * them.
   */
  Set<Integer> getStalledWorkerIndexes(ToIntFunction<KeyGroupId> stageDepths) {
    Map<KeyGroupId, Integer> blockedWorkers =
        Maps.filterKeys(pendingKeyGroupWorkers, blockedKeyGroups::contains);
    if (!blockedWorkers.isEmpty()) {
      return new TreeSet<>(blockedWorkers.values());
    }
    if (!pendingSources.isEmpty()) {
      return new TreeSet<>(pendingSources);
    }
    int depth = pendingKeyGroupWorkers.keySet().stream().mapToInt(stageDepths).min().orElse(0);
    return new TreeSet<>(
        Maps.filterKeys(pendingKeyGroupWorkers, task -> stageDepths.applyAsInt(task) == depth)
            .values());
  }

  long getId() {
    return id;
  }

  /** Returns the view that changes the most state files, if any does. */
  static Optional<String> findLargestStateChange(List<KeyGroupCheckpointed> reports) {
    return reports.stream()
        .collect(
            Collectors.toMap(
                keyed -> keyed.task().outputId(),
                keyed ->
                    keyed.changes().updatedFiles().size()
                        + keyed.changes().removedFileNames().size(),
                Integer::sum))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** Returns the outputs that have read beyond their offsets in {@code committed}. */
  List<String> listAdvancedOutputIds(MetadataView committed) {
    return getSources().stream()
        .flatMap(source -> source.outputs().stream())
        .filter(progress ->
            committed
                .get(StreamCatalog.OUTPUTS, progress.outputId())
                .filter(output -> output.spec().sourceIds().contains(progress.sourceId()))
                .isPresent())
        .filter(progress ->
            progress
                .offsets()
                .isPast(StreamCatalog.getOffsets(committed, findInput(committed, progress))))
        .map(StreamReport.OutputProgress::outputId)
        .distinct()
        .toList();
  }

  /** Returns the lowest watermark that the tasks have reported, by output id. */
  Map<String, Long> getWatermarks() {
    Map<String, Long> watermarks = new HashMap<>();
    for (SourceCheckpointed source : getSources()) {
      source
          .outputs()
          .forEach(progress ->
              watermarks.merge(progress.outputId(), progress.watermarkMicros(), Math::min));
    }
    heldOutputIds.forEach(outputId -> watermarks.put(outputId, Long.MIN_VALUE));
    return watermarks;
  }

  /** Keeps this checkpoint from advancing the watermarks of {@code outputIds}. */
  void holdWatermarks(Set<String> outputIds) {
    heldOutputIds.addAll(outputIds);
  }

  /** Returns the interval whose clocks this checkpoint has applied to the state. */
  CheckpointInterval getNextInterval() {
    return nextInterval;
  }

  static SourceInput findInput(MetadataView view, StreamReport.OutputProgress progress) {
    return view.get(StreamCatalog.OUTPUTS, progress.outputId())
        .orElseThrow()
        .getInput(progress.sourceId());
  }

  /**
   * The scanned rows of a view precede the newer ones that the view scans itself, and those of the
   * source tasks. A task reports an entry for its own stage and for each reader at any depth, so
   * the scan of a reader has fewer entries than that of its view.
   */
  List<StreamReport.AppendedFiles> getAppends() {
    return Stream.<Acknowledgement>concat(
            getKeyGroups().stream().sorted(Comparator.comparingInt(task -> task.appends().size())),
            sources.stream())
        .flatMap(task -> task.appends().stream())
        .filter(files -> !excludedOutputIds.contains(files.outputId()))
        .toList();
  }

  boolean hasWrittenFiles() {
    return keyGroups.stream().anyMatch(keyed -> keyed.changes().snapshotBytes() > 0)
        || getAppends().stream().anyMatch(files -> !files.dataFiles().isEmpty());
  }

  List<SourceCheckpointed> getSources() {
    return excludedOutputIds.isEmpty()
        ? sources
        : sources.stream().map(source -> source.withoutProgressOf(excludedOutputIds)).toList();
  }

  List<KeyGroupCheckpointed> getKeyGroups() {
    return Stream.concat(keyGroups.stream(), rewriteResults.stream())
        .filter(keyed -> !excludedOutputIds.contains(keyed.task().outputId()))
        .toList();
  }

  List<TaskTime> listKeyedTimes() {
    return keyGroups.stream()
        .map(keyed ->
            new TaskTime(
                keyed.task().outputId() + "/" + keyed.task().stageId(),
                getWorkerIndex(keyed),
                keyed.snapshotNanos(),
                1))
        .toList();
  }

  /** Describes the task that acknowledged last. */
  String describeSlowestTask() {
    return switch (requireNonNull(lastAcknowledgement)) {
      case SourceCheckpointed source ->
          "the last task was the source of worker %d, with %d events and %d ms of CPU time"
              .formatted(
                  source.workerIndex(),
                  source.eventCount(),
                  TimeUnit.NANOSECONDS.toMillis(source.cpuNanos()));
      case KeyGroupCheckpointed keyed ->
          "the last task was %s, with %d ms of alignment, %d ms for a snapshot of %d bytes and %d ms of CPU time"
              .formatted(
                  keyed.task(),
                  TimeUnit.NANOSECONDS.toMillis(keyed.alignmentNanos()),
                  TimeUnit.NANOSECONDS.toMillis(keyed.snapshotNanos()),
                  keyed.changes().snapshotBytes(),
                  TimeUnit.NANOSECONDS.toMillis(keyed.cpuNanos()));
    };
  }

  /** Returns the first interval whose joined tables a task may still read. */
  long getFirstUnloadedId() {
    return sources.stream()
        .mapToLong(SourceCheckpointed::firstUnloadedId)
        .reduce(id + 1, Math::min);
  }

  /** Returns the index of the worker that acknowledged last, if one has. */
  OptionalInt findLastWorkerIndex() {
    return switch (lastAcknowledgement) {
      case null -> OptionalInt.empty();
      case SourceCheckpointed source -> OptionalInt.of(source.workerIndex());
      case KeyGroupCheckpointed keyed -> OptionalInt.of(getWorkerIndex(keyed));
    };
  }

  int getWorkerIndex(KeyGroupCheckpointed keyed) {
    return requireNonNull(keyGroupWorkers.get(keyed.task()));
  }
}
