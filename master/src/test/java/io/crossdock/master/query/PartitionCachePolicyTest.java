package io.crossdock.master.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.PartitionCacheKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class PartitionCachePolicyTest {
  private static final String LAYOUT = "layout";
  private static final Split BASE_FILE = createSplit("base", 1000, 1, null);

  private final List<CachedPartitions> inventory = new ArrayList<>();
  private final PartitionCachePolicy policy = new PartitionCachePolicy(() -> inventory);

  @Test
  void fillsFromTheSecondRequestUntilFillsProveUseless() {
    assertThat(Stream.generate(() -> requestLayout(BASE_FILE)).limit(7))
        .containsExactly(false, true, true, true, true, false, false);
    addPartitions(250, 250, 250, 250);
    assertThat(requestLayout(BASE_FILE)).isTrue();
  }

  @Test
  void neverFillsForATableThatIsRewrittenBetweenRequests() {
    for (int version = 1; version < 5; version++) {
      assertThat(requestLayout(createSplit("file-" + version, 1000, version, null))).isFalse();
    }
  }

  @Test
  void usesThePartitionsOfAnotherMasterOnlyWithUnchangedFilesAndSmallAppends() {
    addPartitions(250, 250, 250, 250);
    assertThat(requestLayout(createSplit("small append", 50, 2, null), BASE_FILE)).isTrue();
    assertThat(requestLayout(createSplit("large append", 60, 2, null), BASE_FILE)).isFalse();
    assertThat(
            requestLayout(
                createSplit("base", 1000, 1, new DeletionVectorLocation("deletes", 4, 40, 1))))
        .isFalse();
  }

  @Test
  void rejectsAHotPartition() {
    addPartitions(700, 100, 100, 100);
    assertThat(Stream.generate(() -> requestLayout(BASE_FILE)).limit(3)).containsOnly(false);
  }

  @Test
  void keepsThePartitionCountUntilTheClusterSizeChangesMuch() {
    addPartitions(250, 250, 250, 250);
    assertThat(
            Stream.of(1, 2, 3, 4, 8)
                .map(coreCount ->
                    policy.createAdvisor(_ -> List.of(), coreCount).getPartitionCount()))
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

  private boolean requestLayout(Split... splits) {
    return policy
        .createAdvisor(_ -> List.of(splits), 4)
        .requestLayout(
            LAYOUT, TableScan.of(0, new ScanSource.IcebergTable("parcels", "metadata"), List.of()));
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
