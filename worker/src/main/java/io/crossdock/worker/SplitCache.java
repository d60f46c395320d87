package io.crossdock.worker;

import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.protocol.MasterMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This worker's parts of one master's split blocks. That master decides what is added and evicted.
 * Not thread-safe.
 */
final class SplitCache {
  /** {@code indexes} are those of the splits in the master's block. */
  private record Part(SplitBlock block, int[] indexes) {
    SplitSelection selectSplits(long @Nullable [] words) {
      if (words == null) {
        return new SplitSelection(block, null);
      }
      BitSet selectedInMaster = BitSet.valueOf(words);
      BitSet selected = new BitSet();
      for (int index = 0; index < indexes.length; index++) {
        selected.set(index, selectedInMaster.get(indexes[index]));
      }
      return new SplitSelection(block, selected);
    }
  }

  private final Map<Long, Part> partsByBlockId = new HashMap<>();

  void applyUpdate(MasterMessage.UpdateSplitCache update) {
    Arrays.stream(update.evictedBlockIds()).forEach(partsByBlockId::remove);
    for (MasterMessage.BlockPart part : update.addedParts()) {
      partsByBlockId.put(part.blockId(), new Part(new SplitBlock(part.splits()), part.indexes()));
    }
  }

  /** Returns the scan's splits in this worker's shards, or null if a block is missing. */
  @Nullable ScanInput findInput(MasterMessage.AttachSplits scan) {
    List<SplitSelection> selections = new ArrayList<>();
    for (int index = 0; index < scan.blockIds().length; index++) {
      Part part = partsByBlockId.get(scan.blockIds()[index]);
      if (part == null) {
        return null;
      }
      selections.add(part.selectSplits(scan.selections().get(index)));
    }
    return new ScanInput.SharedSplits(selections);
  }
}
