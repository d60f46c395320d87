package io.crossdock.plan.scan;

import io.crossdock.plan.Split;
import java.util.List;

/**
 * All that one scan of a job reads. It is fixed before the job's first task, and a durable job
 * stores it, so every attempt and every master gets the same splits. Immutable.
 *
 * <p>Each split is in one shard, by its {@link Split#getPlacementHash}, so disjoint shard sets that
 * cover all shards divide the input. A split carries all that decides its rows:
 *
 * <ul>
 *   <li>A table's row groups are {@link Split.File}s with their deletion vectors.
 *   <li>So are the rows of a checkpoint that are not yet uploaded, which also name their holders.
 *   <li>Another system's rows are a further kind of {@link Split}. Its {@link
 *       io.crossdock.plan.ScanPlanner} creates them, and its connector on the workers reads them.
 * </ul>
 */
public sealed interface ScanInput {
  /** An input whose splits were all created during planning. */
  record SplitList(List<Split> splits) implements ScanInput {
    @Override
    public int countSplits() {
      return splits.size();
    }

    @Override
    public long[] estimateRowCounts(int shardCount) {
      long[] rowCounts = new long[shardCount];
      for (Split split : splits) {
        int shard = shardCount == 1 ? 0 : ShardSet.findShard(split.getPlacementHash(), shardCount);
        // A series can have almost 2^63 rows.
        rowCounts[shard] += Math.min(split.estimateRowCount(), Long.MAX_VALUE - rowCounts[shard]);
      }
      return rowCounts;
    }

    @Override
    public List<Split> listSplits(ShardSet shards) {
      return shards.equals(ShardSet.ALL)
          ? splits
          : splits.stream().filter(split -> shards.containsHash(split.getPlacementHash())).toList();
    }
  }

  static ScanInput ofSplits(List<Split> splits) {
    return new SplitList(splits);
  }

  int countSplits();

  /** Returns an estimate for each shard. Requires that {@code shardCount} is a power of two. */
  long[] estimateRowCounts(int shardCount);

  default long estimateRowCount() {
    return estimateRowCounts(1)[0];
  }

  /** Returns the splits of {@code shards}, in the order of the source. */
  List<Split> listSplits(ShardSet shards);

  /** Returns all splits. Its time and memory grow with the source's files. */
  default List<Split> listSplits() {
    return listSplits(ShardSet.ALL);
  }
}
