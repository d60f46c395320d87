package io.crossdock.plan.scan;

import com.google.common.math.LongMath;
import io.crossdock.plan.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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
    public long estimateRowCount() {
      // A series can have almost 2^63 rows.
      return splits.stream().mapToLong(Split::estimateRowCount).reduce(0, LongMath::saturatedAdd);
    }

    @Override
    public Stream<Split> streamSplits() {
      return splits.stream();
    }

    @Override
    public List<SplitSelection> listSelections() {
      return List.of(new SplitSelection(new SplitBlock(splits), null));
    }

    @Override
    public List<Split> listSplits(ShardSet shards) {
      return shards.equals(ShardSet.ALL)
          ? splits
          : splits.stream().filter(split -> shards.containsHash(split.getPlacementHash())).toList();
    }
  }

  /**
   * An input of a table's shared blocks, which takes at most a bit per split. It cannot be stored.
   */
  record SharedSplits(List<SplitSelection> selections) implements ScanInput {
    @Override
    public int countSplits() {
      return selections.stream().mapToInt(SplitSelection::countSplits).sum();
    }

    @Override
    public long estimateRowCount() {
      return selections.stream().mapToLong(SplitSelection::estimateRowCount).sum();
    }

    @Override
    public Stream<Split> streamSplits() {
      return selections.stream().flatMap(SplitSelection::streamSplits);
    }

    @Override
    public List<SplitSelection> listSelections() {
      return selections;
    }

    @Override
    public List<Split> listSplits(ShardSet shards) {
      if (shards.equals(ShardSet.ALL)) {
        return new SelectedSplitList(selections);
      }
      List<Split> splits = new ArrayList<>();
      for (SplitSelection selection : selections) {
        SplitBlock block = selection.block();
        for (int i = selection.findNextIndex(0); i >= 0; i = selection.findNextIndex(i + 1)) {
          if (shards.containsHash(block.getPlacementHash(i))) {
            splits.add(block.getSplits().get(i));
          }
        }
      }
      return splits;
    }
  }

  static ScanInput ofSplits(List<Split> splits) {
    return new SplitList(splits);
  }

  int countSplits();

  long estimateRowCount();

  /** Returns the splits in the order of the source. */
  Stream<Split> streamSplits();

  /** Returns the splits as blocks, in the order of the source. A list creates a new block. */
  List<SplitSelection> listSelections();

  /** Returns the splits of {@code shards}, in the order of the source. */
  List<Split> listSplits(ShardSet shards);

  /** Returns all splits. The list is a view, and has no object per split. */
  default List<Split> listSplits() {
    return listSplits(ShardSet.ALL);
  }
}
