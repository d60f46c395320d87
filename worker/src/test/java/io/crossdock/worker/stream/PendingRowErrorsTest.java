package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRowErrorsTest {
  private final List<String> payloads = new ArrayList<>();
  private final MemoryReservation memory =
      new MemoryPool(4 << 20).createReservation(MemoryClass.STREAM);
  private final PendingRowErrors errors =
      new PendingRowErrors(memory, (payload, _) -> payloads.add(payload));

  @Test
  void retractionCancelsOnlyEarlierErrorsOfItsInterval() {
    addErrors("transient", 1, -1);
    addErrors("changed", -1, 1);
    addErrors("repeated", 1, 1, 1, -1);
    addErrors("weighted", 5, -1);
    errors.flushErrors();
    addErrors("changed", -1);
    errors.flushErrors();
    assertThat(payloads).containsExactly("changed", "repeated", "repeated", "weighted");
  }

  @Test
  void writesErrorsThatExceedTheMemoryLimit() {
    addErrors("x".repeat(2 << 20), 1);
    assertThat(memory.getSizeBytes()).isGreaterThan(2 << 20);
    addErrors("y".repeat(3 << 20), 1);
    assertThat(payloads).hasSize(2);
    assertThat(memory.getSizeBytes()).isZero();
  }

  private void addErrors(String payload, long... weights) {
    for (long weight : weights) {
      errors.addError(payload, "division by zero", weight);
    }
  }
}
