package io.crossdock.streaming.checkpoint;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UncommittedRewrite;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.StreamReport.KeyGroupCheckpointed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The outputs that run one long step beside the checkpoints of a deployment: after a rescale, an
 * erasure or an upgrade, or to scan a view. They take no events. The checkpoint after the last
 * rewrite commits all of them and ends the deployment. Not thread-safe.
 */
final class StateRewrites {
  /**
   * A smaller rewrite is part of the first checkpoint, which keeps all outputs at equal offsets.
   */
  private static final long MAX_CHECKPOINT_REWRITE_BYTES = 32L << 20;

  /** The same for a scan, whose files are compressed. */
  private static final long MAX_CHECKPOINT_SCAN_BYTES = 8L << 20;

  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_TIMEOUT_DOUBLINGS = 6;

  private final Set<String> outputIds;
  private final Duration timeout;
  private final Map<KeyGroupId, Integer> pendingWorkers;
  private final List<KeyGroupCheckpointed> results = new ArrayList<>();
  private long lastProgressMillis;

  StateRewrites(
      Map<String, UncommittedRewrite> rewrites,
      Map<KeyGroupId, Integer> keyGroupWorkers,
      long nowMillis) {
    outputIds = rewrites.keySet();
    int abortCount =
        rewrites.values().stream().mapToInt(UncommittedRewrite::abortCount).max().orElse(0);
    timeout = INITIAL_TIMEOUT.multipliedBy(1L << Math.min(abortCount, MAX_TIMEOUT_DOUBLINGS));
    lastProgressMillis = nowMillis;
    pendingWorkers =
        new HashMap<>(
            Maps.filterKeys(keyGroupWorkers, task -> outputIds.contains(task.outputId())));
  }

  /** Returns the rewrites by output id; none unless one of {@code outputs} would otherwise wait. */
  static Map<String, UncommittedRewrite> planRewrites(
      MetadataSnapshot snapshot,
      List<StreamOutput> outputs,
      ToLongFunction<StreamOutput> scanBytes,
      long checkpointId) {
    Set<String> selected = new HashSet<>();
    for (StreamOutput output : outputs) {
      if (joinsTablesInKeyedTask(output.spec().plan())) {
        continue;
      }
      long byteCount = scanBytes.applyAsLong(output);
      if (!isLarge(snapshot, output, byteCount)) {
        continue;
      }
      // Without a scan, the rewrite changes no row.
      List<StreamOutput> readers = byteCount == 0 ? List.of() : listReaders(output, outputs);
      if (byteCount == 0 || canDeferScan(snapshot, output, readers)) {
        selected.add(output.getId());
        readers.forEach(reader -> selected.add(reader.getId()));
      }
    }
    return selected.size() == outputs.size()
        ? Map.of()
        : Maps.toMap(
            selected,
            outputId ->
                new UncommittedRewrite(
                    checkpointId,
                    snapshot
                        .get(StreamCatalog.REWRITES, outputId)
                        .map(aborted -> aborted.abortCount() + 1)
                        .orElse(0)));
  }

  static boolean isLarge(MetadataSnapshot snapshot, StreamOutput output, long scanBytes) {
    return scanBytes > MAX_CHECKPOINT_SCAN_BYTES || needsLargeRewrite(snapshot, output);
  }

  /** Returns those of {@code outputs} that read {@code view}, at any depth. */
  private static List<StreamOutput> listReaders(StreamOutput view, List<StreamOutput> outputs) {
    List<StreamOutput> found = new ArrayList<>(List.of(view));
    Set<String> foundIds = new HashSet<>();
    for (int index = 0; index < found.size(); index++) {
      for (StreamOutput output : outputs) {
        if (output.spec().plan().listViewIds().contains(found.get(index).getId())
            && foundIds.add(output.getId())) {
          found.add(output);
        }
      }
    }
    return found.subList(1, found.size());
  }

  /**
   * A view changes in the commit of its {@code readers}. Those of a first scan are new too, and
   * join its rewrite; later ones must keep taking events. A rewrite reads the other views as they
   * were at the deployment's start, so after its first scan, a reader takes a table's changes in
   * the checkpoint of its views.
   */
  private static boolean canDeferScan(
      MetadataSnapshot snapshot, StreamOutput output, List<StreamOutput> readers) {
    StreamPlan plan = output.spec().plan();
    List<String> tableInputIds =
        plan.listStages(StageHead.TableChanges.class).stream()
            .map(ViewCursor::getTableInputId)
            .toList();
    boolean isFirstScan =
        Stream.concat(tableInputIds.stream(), plan.listViewIds().stream())
            .flatMap(inputId -> ViewCursor.findCursor(snapshot, output.getId(), inputId).stream())
            .allMatch(cursor -> cursor.metadataLocation() == null);
    if (readers.isEmpty()) {
      return isFirstScan || tableInputIds.isEmpty() || plan.listViewIds().isEmpty();
    }
    return isFirstScan
        && readers.stream().noneMatch(reader -> joinsTablesInKeyedTask(reader.spec().plan()));
  }

  /** The snapshots of joined tables are bound and pinned for one checkpoint interval. */
  private static boolean joinsTablesInKeyedTask(StreamPlan plan) {
    return plan.stages().stream()
        .anyMatch(stage ->
            !(stage.head() instanceof StageHead.SourceEvents)
                && !stage.transform().findNodes(PlanNode.TableScan.class).isEmpty());
  }

  /** The manifests of the first format version have no sizes. */
  private static boolean needsLargeRewrite(MetadataSnapshot snapshot, StreamOutput output) {

    long byteCount =
        StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, output.getId())
            .values()
            .stream()
            .filter(file -> file.hasStaleRows() || spansKeyGroups(output.spec(), file.segment()))
            .mapToLong(file -> file.segment().sizeBytes())
            .sum();
    return byteCount > MAX_CHECKPOINT_REWRITE_BYTES
        || !StreamCatalog.listState(snapshot, StreamCatalog.RANGES, output.getId()).isEmpty();
  }

  private static boolean spansKeyGroups(OutputSpec spec, StateFileManifest.Segment segment) {
    int keyGroupCount = spec.getKeyGroupCount(spec.plan().getStage(segment.stageId()));
    return segment.getFirstKeyGroup(keyGroupCount) != segment.getLastKeyGroup(keyGroupCount);
  }

  Set<String> getOutputIds() {
    return outputIds;
  }

  /** Ignores the reports of other tasks. */
  void recordReport(StreamReport report, long nowMillis) {
    if (report instanceof KeyGroupCheckpointed result
        && pendingWorkers.remove(result.task()) != null) {
      results.add(result);
    } else if (report instanceof StreamReport.CheckpointProgressed progress
        && pendingWorkers.containsKey(progress.task())) {
      lastProgressMillis = nowMillis;
    }
  }

  /** Returns none until all key groups have finished, because they share their input files. */
  List<KeyGroupCheckpointed> getResults() {
    return pendingWorkers.isEmpty() ? results : List.of();
  }

  /**
   * Returns the workers of the unfinished key groups, unless one has progressed within the timeout.
   */
  Set<Integer> findStalledWorkerIndexes(long nowMillis) {
    return nowMillis - lastProgressMillis > timeout.toMillis()
        ? Set.copyOf(pendingWorkers.values())
        : Set.of();
  }
}
