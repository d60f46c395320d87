package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.PartitionCacheKey;
import io.crossdock.scheduler.stage.PartitionCachePolicy.Decision;
import io.crossdock.scheduler.stage.PartitionCachePolicy.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class PartitionCachePolicyTest {
  private static final Decision SHUFFLE = new Decision(false, false);
  private static final Decision FILL = new Decision(false, true);
  private static final Decision READ = new Decision(true, false);
  private static final String LAYOUT = "layout";
  private static final Split BASE_FILE = createSplit("base", 1000, 1, null);

  private final List<CachedPartitions> inventory = new ArrayList<>();
  private final PartitionCachePolicy policy = new PartitionCachePolicy();

  @Test
  void fillsFromTheSecondRequestUntilFillsProveUseless() {
    assertThat(Stream.generate(() -> requestLayout(BASE_FILE)).limit(7))
        .containsExactly(SHUFFLE, FILL, FILL, FILL, FILL, SHUFFLE, SHUFFLE);
    addPartitions(250, 250, 250, 250);
    assertThat(requestLayout(BASE_FILE)).isEqualTo(READ);
  }

  @Test
  void neverFillsForATableThatIsRewrittenBetweenRequests() {
    for (int version = 1; version < 5; version++) {
      assertThat(requestLayout(createSplit("file-" + version, 1000, version, null)))
          .isEqualTo(SHUFFLE);
    }
  }

  @Test
  void usesThePartitionsOfAnotherMasterOnlyWithUnchangedFilesAndSmallAppends() {
    addPartitions(250, 250, 250, 250);
    assertThat(requestLayout(createSplit("small append", 50, 2, null), BASE_FILE)).isEqualTo(READ);
    assertThat(requestLayout(createSplit("large append", 60, 2, null), BASE_FILE))
        .isEqualTo(SHUFFLE);
    assertThat(
            requestLayout(
                createSplit("base", 1000, 1, new DeletionVectorLocation("deletes", 4, 40, 1))))
        .isEqualTo(SHUFFLE);
  }

  @Test
  void readsAfterTheLossOfAWorkerAndRebalancesForItsReplacement() {
    addPartitions(250, 250, 250, 250);
    PartitionCacheKey key = inventory.removeLast().key();
    assertThat(requestLayout(BASE_FILE)).isEqualTo(READ);
    inventory.set(0, new CachedPartitions(key, Map.of(0, 250L, 3, 250L)));
    assertThat(requestLayout(BASE_FILE)).isEqualTo(new Decision(true, true));
  }

  @Test
  void rejectsAHotPartition() {
    addPartitions(700, 100, 100, 100);
    assertThat(Stream.generate(() -> requestLayout(BASE_FILE)).limit(3)).containsOnly(SHUFFLE);
  }

  @Test
  void keepsThePartitionCountUntilTheClusterSizeChangesMuch() {
    addPartitions(250, 250, 250, 250);
    assertThat(Stream.of(1, 2, 3, 4, 8).map(new Inventory(inventory, 4)::choosePartitionCount))
        .containsExactly(1, 4, 4, 4, 8);
  }

  private void addPartitions(long... rowCounts) {
    PartitionCacheKey key =
        new PartitionCacheKey(
            LAYOUT, rowCounts.length, false, FileSetVersion.ofSplits(List.of(BASE_FILE)));
    for (int partition = 0; partition < rowCounts.length; partition++) {
      inventory.add(new CachedPartitions(key, Map.of(partition, rowCounts[partition])));
    }
  }

  private Decision requestLayout(Split... splits) {
    return policy.decideRequest(
        LAYOUT, 4, new TableFiles(List.of(splits)), new Inventory(inventory, 4), true);
  }

  static Split createSplit(
      String path,
      long rowCount,
      long sequenceNumber,
      @Nullable DeletionVectorLocation deletionVector) {
    return new Split.File(
        new FileSplit(path, 100, 0, 0, 100, rowCount, deletionVector, null, null, sequenceNumber));
  }
}
