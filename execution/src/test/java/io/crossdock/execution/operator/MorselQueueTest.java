package io.crossdock.execution.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MorselQueueTest {
  private static MorselQueue<Integer> createQueue(
      int morselCount, int driverCount, boolean allowsStealing) {
    return new MorselQueue<>(
        IntStream.range(0, morselCount).boxed().toList(), _ -> 1, driverCount, allowsStealing);
  }

  private static List<Integer> takeMorsels(MorselQueue<Integer> queue, int driverIndex) {
    return Stream.generate(() -> queue.pollMorsel(driverIndex, 0, false))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  @Test
  void returnsEachMorselOnceBeforeAnyDriverSeesTheEnd() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      int morselCount = random.nextInt(60);
      int driverCount = 1 + random.nextInt(8);
      MorselQueue<Integer> queue = createQueue(morselCount, driverCount, true);
      List<Integer> taken = new ArrayList<>();
      while (true) {
        int heldCount = random.nextInt(4);
        Integer morsel =
            queue.pollMorsel(random.nextInt(driverCount), heldCount, random.nextBoolean());
        if (morsel != null) {
          taken.add(morsel);
        } else if (heldCount == 0) {
          break;
        }
      }
      assertThat(taken).as("seed %d", seed).doesNotHaveDuplicates().hasSize(morselCount);
    }
  }

  @Test
  void stealsTheSecondHalfOfARun() {
    assertThat(takeMorsels(createQueue(8, 2, true), 1)).containsExactly(4, 5, 6, 7, 2, 3, 1, 0);
  }

  @Test
  void keepsContiguousRunsWithoutStealing() {
    MorselQueue<Integer> queue = createQueue(6, 3, false);
    assertThat(takeMorsels(queue, 1)).containsExactly(2, 3);
    assertThat(takeMorsels(queue, 2)).containsExactly(4, 5);
    assertThat(takeMorsels(queue, 0)).containsExactly(0, 1);
  }

  @Test
  void grantsReadAheadNearTheEndOnlyToAWaitingDriver() {
    MorselQueue<Integer> queue = createQueue(4, 2, true);
    assertThat(queue.pollMorsel(0, 1, false)).isNull();
    assertThat(queue.pollMorsel(0, 1, true)).isZero();
  }
}
