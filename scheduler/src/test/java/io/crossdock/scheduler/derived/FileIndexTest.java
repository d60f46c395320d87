package io.crossdock.scheduler.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.FileSplit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FileIndexTest {
  private static SplitBlock createBlock(int firstFile, int endFile) {
    return new SplitBlock(
        IntStream.range(firstFile, endFile)
            .<Split>mapToObj(
                index -> new Split.File(FileSplit.ofFile("file-" + index, 1, 10, null)))
            .toList());
  }

  private static FileIndex update(FileIndex previous, SplitBlock... blocks) {
    return previous.createSuccessor(
        new ScanInput.SharedSplits(
            Stream.of(blocks).map(block -> new SplitSelection(block, null)).toList()));
  }

  @Test
  void eachVersionHasExactlyTheFilesOfItsBlocks() {
    SplitBlock large = createBlock(0, 100);
    FileIndex first = update(FileIndex.EMPTY, large, createBlock(100, 103));
    FileIndex second = update(first, large, createBlock(101, 104));
    FileIndex third = update(second, createBlock(50, 104));

    assertThat(second.findFile("file-7")).isSameAs(first.findFile("file-7"));
    assertThat(second.findFile("file-100")).isNull();
    assertThat(second.findFile(first.findFile("file-100").id())).isNull();
    assertThat(second.findFile(first.findFile("file-101").id())).isNotNull();
    assertThat(first.findFile("file-103")).isNull();
    assertThat(third.findFile("file-7")).isNull();
    assertThat(Stream.of(first, second, third).map(FileIndex::countRows))
        .containsExactly(1030L, 1030L, 540L);
    assertThat(second.listIds()).hasSize(103).doesNotHaveDuplicates();
  }

  @Test
  void isEmptyIfAFileIsListedTwice() {
    SplitBlock large = createBlock(0, 100);
    FileIndex first = update(FileIndex.EMPTY, large);

    assertThat(update(first, large, createBlock(5, 6)).countFiles()).isZero();
    assertThat(update(first, large, createBlock(100, 101), createBlock(100, 101)).countFiles())
        .isZero();
    assertThat(update(FileIndex.EMPTY, large, createBlock(50, 150)).countFiles()).isZero();
  }
}
