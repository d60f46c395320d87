package io.crossdock.plan.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanInputTest {
  private static final int SHARD_COUNT = 128;

  private static Split createRowGroupSplit(String path, int rowGroupIndex) {
    return new Split.File(FileSplit.ofFile(path, 1, 10, null).withRowGroupIndex(rowGroupIndex));
  }

  private static ScanInput createInput() {
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      splits.add(createRowGroupSplit("file-" + index / 30, index % 30));
      splits.add(new Split.Kafka(null, index % 7, index, index + 1, null));
      splits.add(new Split.Series(index * 1024L, 1024));
    }
    return ScanInput.ofSplits(splits);
  }

  @Test
  void dividesSplitsBetweenDisjointShardSets() {
    ScanInput input = createInput();
    long[] rowCounts = countRowsByShard(input);
    List<Split> listed = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      List<Split> splits = input.listSplits(ShardSet.of(SHARD_COUNT, IntStream.of(shard)));
      assertThat(splits.stream().mapToLong(Split::estimateRowCount).sum())
          .isEqualTo(rowCounts[shard]);
      listed.addAll(splits);
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(input.listSplits());
  }

  @Test
  void keepsSplitsOfShardInItsTwoHalves() {
    ScanInput input = createInput();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      ShardSet halves = ShardSet.of(2 * SHARD_COUNT, IntStream.of(shard, shard + SHARD_COUNT));
      assertThat(input.listSplits(halves))
          .isEqualTo(input.listSplits(ShardSet.of(SHARD_COUNT, IntStream.of(shard))));
    }
  }

  @Test
  void placesConsecutiveRowGroupsInDistinctShards() {
    ScanInput input =
        ScanInput.ofSplits(
            IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> createRowGroupSplit("file", index))
                .toList());
    assertThat(countRowsByShard(input)).containsOnly(10);
  }

  @Test
  void listsOnlySelectedSplitsOfSharedBlocks() {
    List<Split> splits = createInput().listSplits();
    SplitBlock first = new SplitBlock(splits.subList(0, 100));
    SplitBlock second = new SplitBlock(splits.subList(100, 200));
    ScanInput input =
        new ScanInput.SharedSplits(
            List.of(
                new SplitSelection(second, new BitSet()),
                new SplitSelection(first, BitSet.valueOf(new long[] {0b1001})),
                new SplitSelection(second, null)));
    List<Split> expected = new ArrayList<>(List.of(splits.get(0), splits.get(3)));
    expected.addAll(second.getSplits());
    ShardSet shards = ShardSet.of(2, IntStream.of(1));

    assertThat(input.listSplits()).isEqualTo(expected);
    assertThat(input.streamSplits()).isEqualTo(expected);
    assertThat(input.estimateRowCount()).isEqualTo(ScanInput.ofSplits(expected).estimateRowCount());
    assertThat(input.listSplits(shards)).isEqualTo(ScanInput.ofSplits(expected).listSplits(shards));
  }

  private static long[] countRowsByShard(ScanInput input) {
    long[] rowCounts = new long[SHARD_COUNT];
    input.listSelections().forEach(selection -> selection.addRowCounts(rowCounts, 0));
    return rowCounts;
  }
}
