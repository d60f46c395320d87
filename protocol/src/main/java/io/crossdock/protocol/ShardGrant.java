package io.crossdock.protocol;

import io.crossdock.plan.Split;
import java.util.List;

/**
 * Input for an attempt that claims shards. Its output covers exactly the grants that it has got.
 *
 * @param shards in a stage that scans, those whose splits the worker has from {@link
 *     MasterMessage.AttachSplits}. Otherwise equal ranges of the input stages' partitions
 * @param splits the splits of the other granted shards
 * @param isLast whether the attempt must not claim again
 */
public record ShardGrant(int shardCount, int[] shards, List<Split> splits, boolean isLast) {
  public static final ShardGrant END = new ShardGrant(1, new int[0], List.of(), true);
}
