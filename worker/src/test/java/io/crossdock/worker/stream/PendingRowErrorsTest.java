package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRowErrorsTest {
  private final List<String> payloads = new ArrayList<>();
  private final PendingRowErrors errors =
      new PendingRowErrors((payload, _) -> payloads.add(payload));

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
    addErrors("x".repeat(17 << 20), 1);
    assertThat(payloads).hasSize(1);
  }

  private void addErrors(String payload, long... weights) {
    for (long weight : weights) {
      errors.addError(payload, "division by zero", weight);
    }
  }
}
