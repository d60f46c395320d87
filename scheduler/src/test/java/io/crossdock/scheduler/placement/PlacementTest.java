package io.crossdock.scheduler.placement;

import static io.crossdock.plan.scan.PlacementMap.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static List<ShardHolder> createHolders(int count, int coreCount, int domainCount) {
    return IntStream.range(0, count)
        .mapToObj(i -> new ShardHolder("w" + (1000 + i), "d" + i % domainCount, coreCount, 1))
        .toList();
  }

  private static List<ShardHolder> createHolders(int count) {
    return createHolders(count, 1, count);
  }

  private static Placement startCluster(List<ShardHolder> holders) {
    return Placement.EMPTY.withHolders(holders).withData();
  }

  /** Reports that all workers except {@code drainingNames} have filled their shards. */
  private static Placement reportFills(Placement placement, Set<String> drainingNames) {
    Map<String, ShardSet> filled =
        placement.map().workerNames().stream()
            .filter(name -> !drainingNames.contains(name))
            .collect(Collectors.toMap(name -> name, placement.map()::findFillingShards));
    return placement.withStates(new WorkerStates(filled, drainingNames));
  }

  /** Completes all fills, and verifies that a worker becomes a replica only by a fill. */
  private static Placement completeFills(Placement start) {
    Placement placement = start;
    while (Arrays.stream(placement.map().fillingReplicas()).anyMatch(index -> index != NONE)) {
      PlacementMap before = placement.map();
      placement = reportFills(placement, Set.of());
      assertThat(placement.map().version()).isGreaterThan(before.version());
      for (String name : before.workerNames()) {
        PlacementMap after = placement.map();
        ShardSet stored = before.findStoredShards(name);
        ShardSet filling = after.findFillingShards(name);
        assertThat(after.findStoredShards(name).streamShards())
            .allMatch(shard -> stored.containsHash(shard) || filling.containsHash(shard));
      }
    }
    assertThat(placement.map().firstReplicas()).isEqualTo(placement.target().firstReplicas());
    assertThat(placement.map().secondReplicas()).isEqualTo(placement.target().secondReplicas());
    return placement;
  }

  private static void assertIsBalanced(Placement placement) {
    PlacementMap map = placement.map();
    List<ShardHolder> holders = placement.holders();
    int coreCount = holders.stream().mapToInt(ShardHolder::coreCount).sum();
    assertThat(map.getShardCount()).isGreaterThanOrEqualTo(Math.min(16 * coreCount, 1 << 17));
    int[] firstCounts = new int[holders.size()];
    int[] secondCounts = new int[holders.size()];
    for (int shard = 0; shard < map.getShardCount(); shard++) {
      int first = map.firstReplicas()[shard];
      int second = map.secondReplicas()[shard];
      firstCounts[first]++;
      secondCounts[second]++;
      assertThat(holders.get(second).failureDomain())
          .isNotEqualTo(holders.get(first).failureDomain());
    }
    for (int i = 0; i < holders.size(); i++) {
      double share = (double) map.getShardCount() * holders.get(i).coreCount() / coreCount;
      assertThat((double) firstCounts[i]).isBetween(Math.floor(share), Math.ceil(share));
      assertThat((double) secondCounts[i]).isLessThanOrEqualTo(1.15 * share + 1);
    }
  }

  /** Returns the mean ratio of the largest share of a scan of 19 files of 30 row groups. */
  private static double measureScanImbalance(PlacementMap map) {
    return measureScanImbalance(map, false);
  }

  /** With {@code usesClaims}, the replica with fewer row groups so far takes the next one. */
  private static double measureScanImbalance(PlacementMap map, boolean usesClaims) {
    Random random = new Random(1);
    double sum = 0;
    for (int scan = 0; scan < 200; scan++) {
      int[] counts = new int[map.workerNames().size()];
      random
          .ints(19)
          .flatMap(hash -> IntStream.range(0, 30).map(i -> map.findShard(hash + i)))
          .forEach(shard -> {
            int first = map.firstReplicas()[shard];
            int second = map.secondReplicas()[shard];
            counts[usesClaims && counts[second] < counts[first] ? second : first]++;
          });
      sum += Arrays.stream(counts).max().orElseThrow() * counts.length / (19.0 * 30);
    }
    return sum / 200;
  }

  private static int countCopies(PlacementMap before, PlacementMap after) {
    int count = 0;
    for (int shard = 0; shard < after.getShardCount(); shard++) {
      Set<String> added = new HashSet<>(after.listReplicas(shard));
      before.listReplicas(before.findShard(shard)).forEach(added::remove);
      count += added.size();
    }
    return count;
  }

  @ParameterizedTest
  @CsvSource({"2,4,2", "8,1,8", "40,1,40", "42,1,3", "200,32,200", "1000,32,50"})
  void newClusterIsBalancedAndSpreadsSecondReplicas(int count, int coreCount, int domainCount) {
    Placement placement = startCluster(createHolders(count, coreCount, domainCount));
    assertIsBalanced(placement);
    PlacementMap map = placement.map();
    int peerCount = count - count / domainCount;
    for (int worker = 0; worker < count; worker++) {
      int index = worker;
      int[] seconds =
          IntStream.range(0, map.getShardCount())
              .filter(shard -> map.firstReplicas()[shard] == index)
              .map(shard -> map.secondReplicas()[shard])
              .toArray();
      assertThat((double) Arrays.stream(seconds).distinct().count())
          .isGreaterThanOrEqualTo(0.7 * Math.min(peerCount, seconds.length));
    }
  }

  @Test
  void sharesFollowTheCores() {
    assertIsBalanced(
        startCluster(
            IntStream.range(0, 12)
                .mapToObj(i -> new ShardHolder("w" + i, "d" + i, 1 << i % 4, 1))
                .toList()));
  }

  @Test
  void singleFailureDomainStillHasTwoReplicas() {
    assertThat(startCluster(createHolders(1)).map().listReplicas(3)).hasSize(1);
    PlacementMap map = startCluster(createHolders(3, 1, 1)).map();
    assertThat(IntStream.range(0, map.getShardCount()))
        .allMatch(shard -> Set.copyOf(map.listReplicas(shard)).size() == 2);
  }

  @Test
  void workersOfANewClusterNeedNoFills() {
    Placement placement = Placement.EMPTY;
    for (int count = 1; count <= 40; count++) {
      placement = placement.withHolders(createHolders(count));
      assertThat(placement.map().fillingReplicas()).containsOnly(NONE);
    }
    assertThat(placement.map().version()).isEqualTo(40);
    assertThat(measureScanImbalance(placement.map())).isLessThan(1.3);
  }

  @ParameterizedTest
  @CsvSource({"40,41", "40,39", "40,32", "8,40", "40,200", "3,4", "4,3"})
  void resizeMovesFewReplicas(int oldCount, int newCount) {
    Placement before = startCluster(createHolders(oldCount));
    Placement after = completeFills(before.withHolders(createHolders(newCount)));
    assertIsBalanced(after);
    double minCopyCount =
        2.0
            * after.map().getShardCount()
            * Math.abs(newCount - oldCount)
            / Math.max(oldCount, newCount);
    assertThat((double) countCopies(before.map(), after.map())).isLessThan(1.1 * minCopyCount);
    assertThat(measureScanImbalance(after.map()))
        .isLessThan(
            Math.max(
                1.3, 1.05 * measureScanImbalance(startCluster(createHolders(newCount)).map())));
  }

  @Test
  void staysBalancedThroughRandomChanges() {
    Random random = new Random(2);
    List<ShardHolder> all = createHolders(60);
    Placement placement = startCluster(all.subList(0, 40));
    for (int i = 0; i < 50; i++) {
      List<ShardHolder> holders = new ArrayList<>(placement.holders());
      holders.remove(random.nextInt(holders.size()));
      placement = placement.withHolders(List.copyOf(holders));
      List<ShardHolder> unused = all.stream().filter(holder -> !holders.contains(holder)).toList();
      holders.add(unused.get(random.nextInt(unused.size())));
      placement = completeFills(placement.withHolders(holders));
      assertIsBalanced(placement);
    }
    // Minimal movement loses the spacing of the first replicas, and claims make up for that.
    assertThat(measureScanImbalance(placement.map())).isLessThan(1.55);
    assertThat(measureScanImbalance(placement.map(), true)).isLessThan(1.15);
  }

  @Test
  void drainMovesOnlyLastReplicasAndARestartUndoesThat() {
    Placement before = startCluster(createHolders(40));
    List<String> names = before.map().workerNames();
    assertThat(reportFills(before, Set.of(names.getFirst()))).isSameAs(before);
    assertThat(reportFills(before, Set.copyOf(names))).isSameAs(before);

    Set<String> leaving = Set.copyOf(names.subList(32, 40));
    Placement drained = reportFills(reportFills(before, leaving), leaving);
    assertThat(reportFills(drained, leaving)).isSameAs(drained);
    int shardCount = before.map().getShardCount();
    assertThat(IntStream.range(0, shardCount))
        .allMatch(shard -> !leaving.containsAll(drained.map().listReplicas(shard)));
    assertThat(countCopies(before.map(), drained.map()))
        .isPositive()
        .isEqualTo(
            IntStream.range(0, shardCount)
                .filter(shard -> leaving.containsAll(before.map().listReplicas(shard)))
                .count());
    assertThat(countCopies(before.map(), completeFills(drained).map())).isZero();
    assertIsBalanced(completeFills(drained.withHolders(before.holders().subList(0, 32))));
  }

  @Test
  void workerWithAnEmptyDiskIsFilledBeforeItCounts() {
    Placement before = startCluster(createHolders(8));
    List<ShardHolder> holders = new ArrayList<>(before.holders());
    String name = holders.getFirst().name();
    holders.set(0, new ShardHolder(name, "d0", 1, 2));
    Placement filling = before.withHolders(holders);
    assertThat(filling.map().findFillingShards(name))
        .isEqualTo(before.map().findStoredShards(name));
    assertThat(IntStream.range(0, filling.map().getShardCount()))
        .noneMatch(shard -> filling.map().listReplicas(shard).contains(name));
    assertThat(countCopies(before.map(), completeFills(filling).map())).isZero();
  }
}
