package io.crossdock.metastore.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.rpc.RecordCodec;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageLayoutTest {
  @Test
  void storedLayoutOfOneMillionSplitsTakesLessThanHalfOfOneLogValue() {
    SplittableRandom random = new SplittableRandom(1);
    StageLayout layout =
        new StageLayout(
            IntStream.range(0, 1_000_000)
                .mapToObj(index -> new StageLayout.SplitReference(1, index))
                .collect(Collectors.groupingBy(_ -> random.nextInt(1000)))
                .values()
                .stream()
                .map(splits -> new StageLayout.TaskInput(splits, 0, 0, "worker", null))
                .toList());
    byte[] stored = RecordCodec.encode(layout.compressTasks());
    assertThat(stored.length).isLessThan(4 << 20);
    assertThat(RecordCodec.decode(stored, StageLayout.class).expandTasks().equals(layout)).isTrue();
  }
}
