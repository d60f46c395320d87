package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.protocol.stream.StoredState;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The state of an epoch whose tasks have been deployed.
 *
 * @param maxWorkerCount the most workers that the job can use
 * @param keyGroupWorkers the index in {@code workers} of each key group, by output id
 */
record Deployment(
    List<StreamOutput> outputs,
    List<NodeAddress> workers,
    int maxWorkerCount,
    Map<String, List<Integer>> keyGroupWorkers,
    long intervalMillis,
    JoinedTableTracker joinedTables,
    CompactionScheduler compactions,
    StateRewrites rewrites) {

  /** Returns true if the job should leave a worker, or can use more of {@code usableWorkers}. */
  boolean isOutdated(List<NodeAddress> usableWorkers) {
    return Math.min(maxWorkerCount, usableWorkers.size()) > workers.size()
        || !new HashSet<>(usableWorkers).containsAll(workers);
  }

  /** Returns what each worker needs to restore {@code output}. */
  List<StreamCommand.OutputState> buildOutputStates(
      MetadataSnapshot snapshot, StreamOutput output) {
    if (StreamCatalog.findRelationById(snapshot, output.tableId()).isEmpty()) {
      throw new OutputFailedException(output.getId(), "the target table was dropped");
    }
    List<Integer> workerIndexes = requireNonNull(keyGroupWorkers.get(output.getId()));
    StoredState state =
        new StoredState(
            List.copyOf(
                StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, output.getId())
                    .values()),
            List.copyOf(
                StreamCatalog.listState(snapshot, StreamCatalog.RANGES, output.getId()).values()));
    SourceOffsets offsets = StreamCatalog.getOffsets(snapshot, output.getId());
    return IntStream.range(0, workers.size())
        .mapToObj(i ->
            new StreamCommand.OutputState(
                output.spec(),
                offsets,
                workerIndexes,
                state.selectKeyGroups(output.spec(), keyGroup -> workerIndexes.get(keyGroup) == i),
                rewrites.getOutputIds().contains(output.getId())))
        .toList();
  }
}
