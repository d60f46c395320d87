package io.crossdock.scheduler.stage;

import com.google.common.base.Suppliers;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The divided scan of a stage whose workers claim shards, and the splits of their grants. */
final class ClaimedScan {
  /** Opening a split takes about as long as scanning this many rows. */
  private static final long OVERHEAD_ROWS_PER_SPLIT = 16_384;

  /** Up to this many splits, and in each such grant, the splits themselves are sent. */
  private static final int MAX_SENT_SPLIT_COUNT = 512;

  final int scanId;
  private final PlacementMap map;
  private final List<SplitSelection> selections;
  private final int splitCount;
  private final long overheadRowCount;

  /** Null if the workers do not cache the scan's blocks. */
  private final @Nullable Supplier<EncodedMessage> attachment;

  private final Supplier<Map<String, Integer>> workerIndexes;
  private final Supplier<SplitIndex> splitIndex = Suppliers.memoize(this::indexSplits);

  /** The splits of shard {@code s} have the ordinals from {@code offsets[s]} to the next offset. */
  private record SplitIndex(List<Split> splits, int[] offsets, int[] ordinals) {}

  /** {@code excludedOrdinals} are the splits of the scan's input that other tasks read. */
  ClaimedScan(
      JobSpec job,
      int stageId,
      int scanId,
      Collection<Integer> excludedOrdinals,
      PlacementMap map,
      List<LiveWorker> workers) {
    this.scanId = scanId;
    this.map = map;
    ScanInput input = job.plan().getInput(scanId);
    selections = excludeSplits(input.listSelections(), excludedOrdinals);
    splitCount = input.countSplits() - excludedOrdinals.size();
    overheadRowCount = getOverheadRowCount(job.plan());
    workerIndexes =
        Suppliers.memoize(() ->
            IntStream.range(0, map.workerNames().size())
                .boxed()
                .collect(Collectors.toMap(map.workerNames()::get, index -> index)));
    long blockSplitCount =
        selections.stream().mapToLong(selection -> selection.block().getSplits().size()).sum();
    boolean isCached =
        input instanceof ScanInput.SharedSplits
            && splitCount > MAX_SENT_SPLIT_COUNT
            && Math.min(2, workers.size()) * blockSplitCount
                <= workers.stream().mapToLong(SplitCacheMirror::getMaxSplitCount).sum();
    attachment = isCached ? Suppliers.memoize(() -> encodeAttachment(job, stageId)) : null;
  }

  private static long getOverheadRowCount(JobPlan plan) {
    return Math.ceilDiv(OVERHEAD_ROWS_PER_SPLIT, plan.sizeFactor());
  }

  /** Returns the work of a scan, in rows. */
  static long estimateWeight(JobPlan plan, ScanInput input) {
    return input.estimateRowCount() + input.countSplits() * getOverheadRowCount(plan);
  }

  private static List<SplitSelection> excludeSplits(
      List<SplitSelection> selections, Collection<Integer> ordinals) {
    List<SplitSelection> remaining = new ArrayList<>(selections);
    int firstOrdinal = 0;
    for (int index = 0; index < selections.size() && !ordinals.isEmpty(); index++) {
      SplitSelection selection = selections.get(index);
      int first = firstOrdinal;
      int end = first + selection.countSplits();
      if (ordinals.stream().anyMatch(ordinal -> ordinal >= first && ordinal < end)) {
        BitSet indexes = new BitSet();
        for (int ordinal = first, i = -1; ordinal < end; ordinal++) {
          i = selection.findNextIndex(i + 1);
          indexes.set(i, !ordinals.contains(ordinal));
        }
        remaining.set(index, new SplitSelection(selection.block(), indexes));
      }
      firstOrdinal = end;
    }
    return remaining;
  }

  private EncodedMessage encodeAttachment(JobSpec job, int stageId) {
    Map<Integer, long[]> partialSelections = new HashMap<>();
    for (int index = 0; index < selections.size(); index++) {
      BitSet indexes = selections.get(index).indexes();
      if (indexes != null) {
        partialSelections.put(index, indexes.toLongArray());
      }
    }
    long[] blockIds =
        selections.stream().mapToLong(selection -> selection.block().getId()).toArray();
    return EncodedMessage.of(
        new MasterMessage.AttachSplits(
            job.jobId(), job.getEpoch(), stageId, blockIds, partialSelections));
  }

  long[] computeWeights() {
    long[] weights = new long[map.getShardCount()];
    selections.forEach(selection -> selection.addRowCounts(weights, overheadRowCount));
    return weights;
  }

  /** Bounds the splits that a worker has to hold for each queued task. */
  long chooseMaxGrantWeight(long totalWeight) {
    return attachment != null
        ? Long.MAX_VALUE
        : Math.ceilDiv(totalWeight, splitCount) * MAX_SENT_SPLIT_COUNT;
  }

  /** Follows the stage's deployment on {@code worker}. */
  void attachTo(WorkerSlots worker) {
    int workerIndex = findCachingIndex(worker);
    if (attachment != null && workerIndex != PlacementMap.NONE) {
      worker.getSplitCache().attachSplits(selections, attachment.get(), map, workerIndex);
    }
  }

  private int findCachingIndex(WorkerSlots worker) {
    return attachment == null
        ? PlacementMap.NONE
        : workerIndexes.get().getOrDefault(worker.getWorker().name(), PlacementMap.NONE);
  }

  /** {@code isReplica} is true if {@code worker} is known to hold all {@code shards}. */
  ShardGrant createGrant(int[] shards, WorkerSlots worker, boolean isReplica, boolean isLast) {
    if (isReplica && attachment != null) {
      return new ShardGrant(map.getShardCount(), shards, List.of(), isLast);
    }
    int workerIndex = findCachingIndex(worker);
    IntPredicate isCached =
        shard ->
            workerIndex != PlacementMap.NONE
                && (map.firstReplicas()[shard] == workerIndex
                    || map.secondReplicas()[shard] == workerIndex);
    int[] cachedShards = Arrays.stream(shards).filter(isCached).toArray();
    return new ShardGrant(
        map.getShardCount(),
        cachedShards,
        cachedShards.length == shards.length
            ? List.of()
            : listSplits(Arrays.stream(shards).filter(isCached.negate())),
        isLast);
  }

  /** Returns the splits in the order of the source. */
  private List<Split> listSplits(IntStream shards) {
    SplitIndex index = splitIndex.get();
    return shards
        .flatMap(shard ->
            Arrays.stream(index.ordinals(), index.offsets()[shard], index.offsets()[shard + 1]))
        .sorted()
        .mapToObj(index.splits()::get)
        .toList();
  }

  private SplitIndex indexSplits() {
    int[] shards =
        selections.stream()
            .flatMapToInt(selection ->
                selection
                    .streamIndexes()
                    .map(index -> map.findShard(selection.block().getPlacementHash(index))))
            .toArray();
    int[] offsets = new int[map.getShardCount() + 1];
    for (int shard : shards) {
      offsets[shard]++;
    }
    for (int shard = 1; shard < offsets.length; shard++) {
      offsets[shard] += offsets[shard - 1];
    }
    int[] ordinals = new int[shards.length];
    for (int ordinal = shards.length - 1; ordinal >= 0; ordinal--) {
      ordinals[--offsets[shards[ordinal]]] = ordinal;
    }
    return new SplitIndex(new ScanInput.SharedSplits(selections).listSplits(), offsets, ordinals);
  }
}
