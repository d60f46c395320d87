package io.crossdock.scheduler.stage;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The split blocks of which one worker has its part from this master. A block is sent once, and
 * later scans only name it. Thread-safe.
 */
final class SplitCacheMirror {
  /** A worker's memory, divided by this, bounds its cache for one master. */
  private static final int MEMORY_DIVISOR = 32;

  /** A decoded split has its own path. */
  private static final int BYTES_PER_SPLIT = 2 * SplitBlock.BYTES_PER_SPLIT;

  private final LiveWorker worker;

  /** In the order of their last use. Each block counts as one further split. */
  private final Map<Long, Integer> splitCountsByBlockId = new LinkedHashMap<>(16, 0.75f, true);

  private long splitCount;
  private int shardCount;
  private int[] firstShards = new int[0];
  private int[] secondShards = new int[0];
  private long[] lastBlockIds = new long[0];

  SplitCacheMirror(LiveWorker worker) {
    this.worker = worker;
  }

  static long getMaxSplitCount(LiveWorker worker) {
    return worker.memoryBytes() / MEMORY_DIVISOR / BYTES_PER_SPLIT;
  }

  /**
   * Sends what the worker lacks of {@code selections}, and then their {@link
   * MasterMessage.AttachSplits}. No other job's eviction comes between the two.
   */
  synchronized void attachSplits(
      List<SplitSelection> selections,
      EncodedMessage attachment,
      PlacementMap map,
      int workerIndex) {
    long[] blockIds = ((MasterMessage.AttachSplits) attachment.message()).blockIds();
    ReplicaIndex index = ReplicaIndex.getIndex(map);
    List<Long> evictedIds = new ArrayList<>();
    if (shardCount != map.getShardCount()
        || !Arrays.equals(firstShards, index.firstShards[workerIndex])
        || !Arrays.equals(secondShards, index.secondShards[workerIndex])) {
      evictBlocks(0, 0, evictedIds);
      lastBlockIds = new long[0];
    }
    shardCount = map.getShardCount();
    firstShards = index.firstShards[workerIndex];
    secondShards = index.secondShards[workerIndex];
    if (!Arrays.equals(blockIds, lastBlockIds)) {
      lastBlockIds = blockIds;
      List<MasterMessage.BlockPart> parts = addMissingParts(selections);
      evictBlocks(getMaxSplitCount(worker), blockIds.length, evictedIds);
      if (!parts.isEmpty() || !evictedIds.isEmpty()) {
        worker
            .connection()
            .send(
                Lane.CONTROL, new MasterMessage.UpdateSplitCache(Longs.toArray(evictedIds), parts));
      }
    }
    worker.connection().send(Lane.CONTROL, attachment);
  }

  private List<MasterMessage.BlockPart> addMissingParts(List<SplitSelection> selections) {
    Supplier<ShardSet> shards =
        Suppliers.memoize(() ->
            ShardSet.of(
                shardCount,
                IntStream.concat(Arrays.stream(firstShards), Arrays.stream(secondShards))));
    List<MasterMessage.BlockPart> parts = new ArrayList<>();
    for (SplitSelection selection : selections) {
      SplitBlock block = selection.block();
      if (splitCountsByBlockId.get(block.getId()) == null) {
        int[] indexes = block.findIndexes(shards.get());
        parts.add(
            new MasterMessage.BlockPart(
                block.getId(),
                Arrays.stream(indexes).mapToObj(block.getSplits()::get).toList(),
                indexes));
        splitCountsByBlockId.put(block.getId(), indexes.length + 1);
        splitCount += indexes.length + 1;
      }
    }
    return parts;
  }

  /** Keeps the {@code minBlockCount} most recently used blocks in any case. */
  private void evictBlocks(long maxSplitCount, int minBlockCount, List<Long> evictedIds) {
    Iterator<Map.Entry<Long, Integer>> entries = splitCountsByBlockId.entrySet().iterator();
    while (splitCount > maxSplitCount && splitCountsByBlockId.size() > minBlockCount) {
      Map.Entry<Long, Integer> entry = entries.next();
      evictedIds.add(entry.getKey());
      splitCount -= entry.getValue();
      entries.remove();
    }
  }
}
