package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metastore.job.StageLayout;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingTasksTest {
  @Test
  void otherWorkersTakeTasksOnlyFromAQueueThatDoesNotAdvance() {
    PendingTasks pending = new PendingTasks(6);
    for (int index = 0; index < 4; index++) {
      pending.addTask(new Task(index, new StageLayout.TaskInput(List.of(), 0, 0, "w1", null)));
    }
    assertThat(pending.handleTick()).isFalse();
    assertThat(pending.pollPreferred("w1", 4).index).isZero();
    assertThat(pending.handleTick()).isFalse();
    assertThat(pending.pollAny(4, _ -> true, _ -> true)).isNull();

    assertThat(pending.handleTick()).isTrue();
    assertThat(pending.pollAny(4, _ -> true, _ -> false)).isNull();
    assertThat(pending.pollAny(4, _ -> true, _ -> true).index).isOne();
    assertThat(pending.pollPreferred("w1", 4).index).isEqualTo(2);
    assertThat(pending.pollAny(4, _ -> true, _ -> true)).isNull();

    pending.expireQueue("w1");
    assertThat(pending.pollAny(4, _ -> true, _ -> true).index).isEqualTo(3);
  }
}
