package io.crossdock.scheduler.stage;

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
import java.util.stream.IntStream;

/** The split blocks of a simulated worker. */
final class StubSplitCache {
  private final Map<Long, MasterMessage.BlockPart> parts = new HashMap<>();
  private final Map<Long, SplitBlock> blocks = new HashMap<>();

  void applyUpdate(MasterMessage.UpdateSplitCache update) {
    Arrays.stream(update.evictedBlockIds()).forEach(parts::remove);
    for (MasterMessage.BlockPart part : update.addedParts()) {
      parts.put(part.blockId(), part);
      blocks.put(part.blockId(), new SplitBlock(part.splits()));
    }
  }

  ScanInput selectSplits(MasterMessage.AttachSplits scan) {
    List<SplitSelection> selections = new ArrayList<>();
    for (int index = 0; index < scan.blockIds().length; index++) {
      int[] indexes = parts.get(scan.blockIds()[index]).indexes();
      long[] words = scan.selections().get(index);
      BitSet selected = null;
      if (words != null) {
        BitSet selectedInMaster = BitSet.valueOf(words);
        selected = new BitSet();
        IntStream.range(0, indexes.length)
            .filter(i -> selectedInMaster.get(indexes[i]))
            .forEach(selected::set);
      }
      selections.add(new SplitSelection(blocks.get(scan.blockIds()[index]), selected));
    }
    return new ScanInput.SharedSplits(selections);
  }
}
