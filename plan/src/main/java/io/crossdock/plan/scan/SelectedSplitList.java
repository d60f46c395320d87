package io.crossdock.plan.scan;

import io.crossdock.plan.Split;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;

/** A view of the splits of some selections, which copies none. */
final class SelectedSplitList extends AbstractList<Split> implements RandomAccess {
  private final List<SplitSelection> selections;

  /** By selection, its first index in this list; and then the size. Strictly ascending. */
  private final int[] firstIndexes;

  /** The indexes of the partial selections that have been accessed. */
  private final Map<Integer, int[]> indexesBySelection = new ConcurrentHashMap<>();

  SelectedSplitList(List<SplitSelection> selections) {
    this.selections = selections.stream().filter(selection -> selection.countSplits() > 0).toList();
    firstIndexes = new int[this.selections.size() + 1];
    for (int i = 0; i < this.selections.size(); i++) {
      firstIndexes[i + 1] = firstIndexes[i] + this.selections.get(i).countSplits();
    }
  }

  @Override
  public int size() {
    return firstIndexes[selections.size()];
  }

  @Override
  public Split get(int index) {
    int found = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, size()));
    int selectionIndex = found >= 0 ? found : -found - 2;
    SplitSelection selection = selections.get(selectionIndex);
    int offset = index - firstIndexes[selectionIndex];
    int blockIndex =
        selection.indexes() == null
            ? offset
            : indexesBySelection
                .computeIfAbsent(selectionIndex, _ -> selection.streamIndexes().toArray())[offset];
    return selection.block().getSplits().get(blockIndex);
  }
}
