package io.crossdock.streaming.checkpoint;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UncommittedRewrite;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.streaming.placement.SmallOutputs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A group of outputs as of its last completed checkpoint.
 *
 * @param outputs the members that take input
 * @param hasLongFirstCheckpoint whether that includes a large scan or rewrite
 * @param resetTableIds the tables of those that an erasure has reset. See {@link StoppedReaders}
 */
record DeploymentStart(
    OutputGroup group,
    List<StreamOutput> outputs,
    Set<String> resetTableIds,
    boolean hasLongFirstCheckpoint,
    Map<String, UncommittedRewrite> rewrites,
    ViewReaders views,
    TableReaders tableReaders,
    Publications publications,
    long firstCheckpointId,
    long firstCompactionId,
    MetadataSnapshot snapshot) {
  /** Skips the ids that earlier deployments can have used, and discards their files. Blocks. */
  static DeploymentStart stageStart(
      MetadataTransaction transaction,
      OutputGroup group,
      JobProgress progress,
      StreamTables tables,
      SmallOutputs smallOutputs) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    long checkpointId = Long.MIN_VALUE;
    long compactionId = Long.MIN_VALUE;
    for (StreamOutput member : group.members()) {
      // The read makes a concurrent statement a conflict.
      var _ = transaction.get(StreamCatalog.OUTPUTS, member.getId());
      if (snapshot.get(OutputCounters.KEYSPACE, member.getId()).isPresent()) {
        StreamCatalog.discardUncommittedFiles(transaction, member.spec(), progress);
      }
      OutputCounters counters = OutputCounters.getCounters(snapshot, member.getId(), progress);
      checkpointId =
          Math.max(
              checkpointId, counters.nextCheckpointId() + JobProgress.UNCOMMITTED_CHECKPOINT_COUNT);
      compactionId = Math.max(compactionId, counters.nextCompactionId() + 1);
    }

    Publications publications = new Publications(snapshot, group.members());
    List<StreamOutput> outputs = new ArrayList<>(group.members());
    outputs.removeIf(output -> !output.isRunning() || publications.isSuspended(output));
    Set<String> resetIds = new HashSet<>();
    Set<String> resetTableIds = new HashSet<>();
    for (StreamOutput output : outputs) {
      if (StoppedReaders.isReset(snapshot, output)) {
        resetIds.add(output.getId());
        resetTableIds.addAll(output.listMaintainedTableIds());
      }
    }

    // A reset view retracts no row, so its readers scan the difference in the next deployment.
    outputs.removeIf(output -> !Collections.disjoint(output.spec().plan().listViewIds(), resetIds));
    outputs.replaceAll(smallOutputs::resizeOutput);
    for (StreamOutput output : outputs) {
      Long lastCommitId =
          OutputCounters.getCounters(snapshot, output.getId(), progress).lastCommitId();
      transaction.put(
          OutputCounters.KEYSPACE,
          output.getId(),
          new OutputCounters(checkpointId, compactionId, lastCommitId));
    }

    ViewReaders views = new ViewReaders(snapshot, tables, outputs);
    TableReaders tableReaders = new TableReaders(snapshot, tables, outputs);
    Map<String, Long> scanBytes = new HashMap<>();
    outputs.forEach(output ->
        scanBytes.put(
            output.getId(),
            views.countDeferrableBytes(output) + tableReaders.countDeferrableBytes(output)));
    Map<String, UncommittedRewrite> rewrites =
        StateRewrites.planRewrites(
            snapshot, outputs, output -> scanBytes.getOrDefault(output.getId(), 0L), checkpointId);
    Set<String> runningIds = outputs.stream().map(StreamOutput::getId).collect(Collectors.toSet());
    views.detachReaders(
        transaction,
        group.members(),
        Sets.difference(runningIds, rewrites.keySet()),
        rewrites.keySet());
    rewrites.forEach(
        (outputId, rewrite) -> transaction.put(StreamCatalog.REWRITES, outputId, rewrite));
    return new DeploymentStart(
        group,
        List.copyOf(outputs),
        resetTableIds,
        outputs.stream()
            .filter(output -> !rewrites.containsKey(output.getId()))
            .anyMatch(output ->
                StateRewrites.isLarge(
                    snapshot, output, scanBytes.getOrDefault(output.getId(), 0L))),
        rewrites,
        views,
        tableReaders,
        publications,
        checkpointId,
        compactionId,
        snapshot);
  }

  /** Returns false if the group has nothing to run or to publish. */
  boolean needsTasks() {
    return !outputs.isEmpty() || !publications.isEmpty();
  }

  Map<String, SourceDefinition> getSources() {
    return Maps.toMap(
        outputs.stream().flatMap(output -> output.spec().sourceIds().stream()).toList(),
        sourceId -> snapshot.get(StreamCatalog.SOURCES, sourceId).orElseThrow());
  }

  /** Returns the most workers that the group can use. */
  int getMaxWorkerCount() {
    return Math.max(
        getSources().values().stream().mapToInt(StreamOptions::getParallelism).max().orElse(1),
        outputs.stream().mapToInt(output -> output.spec().keyGroupCount()).max().orElse(0));
  }
}
