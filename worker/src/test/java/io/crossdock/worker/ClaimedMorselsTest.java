package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.protocol.ShardGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClaimedMorselsTest {
  private final List<Integer> scannedShards = new ArrayList<>();
  private int claimCount;
  private final ClaimedMorsels<Integer> morsels =
      new ClaimedMorsels<>(
          createGrant(0, 8, false),
          grant -> Ints.asList(grant.shards()),
          _ -> 1,
          2,
          () -> claimCount++);

  private static ShardGrant createGrant(int firstShard, int endShard, boolean isLast) {
    return new ShardGrant(64, IntStream.range(firstShard, endShard).toArray(), List.of(), isLast);
  }

  /** Returns a driver whose scans each end after at most {@code maxMorselCount} morsels. */
  private SourceOperator createDriver(int driverIndex, int maxMorselCount) {
    return morsels.repeatSource(
        driverIndex,
        poller ->
            new SequentialSource() {
              private int morselCount;

              @Override
              protected @Nullable SourceOperator createNextSource() {
                Integer shard = morselCount++ < maxMorselCount ? poller.pollMorsel(0, false) : null;
                if (shard == null) {
                  return null;
                }
                scannedShards.add(shard);
                return SourceOperator.awaitFuture(CompletableFuture.completedFuture(null));
              }
            });
  }

  private static void runUntilBlocked(SourceOperator driver) {
    while (!driver.isFinished() && driver.getBlockingFuture() == null) {
      driver.pollOutput();
    }
  }

  @Test
  void driversWaitForALateGrantAndTakeEachMorselOnce() {
    List<SourceOperator> drivers = List.of(createDriver(0, 100), createDriver(1, 100));
    drivers.forEach(ClaimedMorselsTest::runUntilBlocked);
    assertThat(drivers).noneMatch(SourceOperator::isFinished);
    assertThat(claimCount).isOne();

    // A grant without morsels must lead to the next claim.
    morsels.addGrant(createGrant(8, 8, false));
    drivers.forEach(ClaimedMorselsTest::runUntilBlocked);
    assertThat(claimCount).isEqualTo(2);

    morsels.addGrant(createGrant(8, 12, true));
    drivers.reversed().forEach(ClaimedMorselsTest::runUntilBlocked);
    assertThat(drivers).allMatch(SourceOperator::isFinished);
    assertThat(scannedShards)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 12).boxed().toList());
    assertThat(claimCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "6, 1"})
  void scanThatEndsEarlyIsNotRepeatedAndClaimsOnlyInTheLastQuarter(
      int morselCount, int expectedClaimCount) {
    SourceOperator driver = createDriver(0, morselCount);
    runUntilBlocked(driver);

    assertThat(driver.isFinished()).isTrue();
    assertThat(scannedShards).hasSize(morselCount);
    assertThat(claimCount).isEqualTo(expectedClaimCount);
  }

  @Test
  void readAheadOfOneDriverClaimsOnlyWhenFewMorselsAreUnfinished() {
    ClaimedMorsels<Integer> single =
        new ClaimedMorsels<>(
            createGrant(0, 16, false),
            grant -> Ints.asList(grant.shards()),
            _ -> 1,
            1,
            () -> claimCount++);
    single
        .repeatSource(
            0,
            poller -> {
              IntStream.rangeClosed(0, 16)
                  .forEach(heldCount -> poller.pollMorsel(heldCount, false));
              assertThat(claimCount).isZero();
              assertThat(poller.pollMorsel(6, false)).isNull();
              return SourceOperator.awaitFuture(new CompletableFuture<>());
            })
        .pollOutput();
    assertThat(claimCount).isOne();
  }
}
