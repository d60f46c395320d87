package io.crossdock.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowLocationsTest {
  /**
   * Applies each rewrite to a model of the table, whose live rows must always be the latest version
   * of each group.
   */
  @Test
  void keepsExactlyOneRowPerGroupInFewFiles() {
    Random random = new Random(1);
    RowLocations locations = new RowLocations();
    Map<String, int[]> files = new HashMap<>();
    Map<String, BitSet> deletedRows = new HashMap<>();
    int groupCount = 0;
    long changedRowCount = 0;
    long writtenRowCount = 0;
    for (int checkpoint = 0; checkpoint < 1000; checkpoint++) {
      BitSet changed = new BitSet();
      int previousCount = groupCount;
      groupCount += checkpoint == 0 ? 10_000 : random.nextInt(10);
      changed.set(previousCount, groupCount);
      random
          .ints(random.nextInt(checkpoint % 50 == 0 ? 3000 : 40), 0, groupCount)
          .forEach(changed::set);

      RowLocations.Rewrite rewrite = locations.planRewrite(changed, groupCount, checkpoint == 500);
      rewrite.removedFiles().forEach(path -> assertThat(files.remove(path)).isNotNull());
      rewrite
          .deletedRows()
          .forEach((path, positions) -> deletedRows.put(path, (BitSet) positions.clone()));
      IntVector ids = new IntVector(DataType.INTEGER);
      Arrays.stream(rewrite.groupIds()).forEach(ids::appendInt);
      String newPath = "file-" + checkpoint;
      locations.addFile(newPath);
      locations.addRows(ids, ids.getSize());
      files.put(newPath, rewrite.groupIds());

      BitSet liveGroups = new BitSet();
      int liveRowCount = 0;
      for (Map.Entry<String, int[]> file : files.entrySet()) {
        BitSet deleted = deletedRows.getOrDefault(file.getKey(), new BitSet());
        for (int position = deleted.nextClearBit(0);
            position < file.getValue().length;
            position = deleted.nextClearBit(position + 1)) {
          liveGroups.set(file.getValue()[position]);
          liveRowCount++;
        }
      }
      assertThat(List.of(liveRowCount, liveGroups.cardinality())).containsOnly(groupCount);
      assertThat(changed.stream().allMatch(id -> Arrays.binarySearch(rewrite.groupIds(), id) >= 0))
          .isTrue();
      assertThat(locations.getFilePaths())
          .containsExactlyInAnyOrderElementsOf(files.keySet())
          .hasSizeLessThanOrEqualTo(checkpoint == 500 ? 1 : 12);
      changedRowCount += changed.cardinality();
      writtenRowCount += rewrite.groupIds().length;
    }
    assertThat(writtenRowCount).isLessThan(6 * changedRowCount);
  }
}
