package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.testing.TestContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRowErrorsTest {
  private final List<String> payloads = new ArrayList<>();
  private final List<String> retractions = new ArrayList<>();
  private final TestContext context = new TestContext(4 << 20, 1 << 20);
  private final StepQueue steps = new StepQueue();
  private final PendingRowErrors errors =
      new PendingRowErrors(
          context,
          (payload, _) -> payloads.add(payload),
          (payload, reason) -> retractions.add(payload + ": " + reason));

  @Test
  void writesTheSumOfEachErrorsWeights() {
    addErrors("transient", 1, -1);
    addErrors("changed", -1, 1);
    addErrors("repeated", 1, 1, 1, -1);
    addErrors("weighted", 3, -1);
    addErrors("very_frequent", 1L << 60);
    writeErrors();
    addErrors("repeated", -1, -1);
    writeErrors();
    assertThat(payloads)
        .containsExactly("repeated", "repeated", "very_frequent", "weighted", "weighted");
    assertThat(retractions).containsExactly("repeated: 2 rows: division by zero");
  }

  @Test
  void retractionCancelsErrorsThatExceedTheMemory() {
    String padding = "x".repeat(1000);
    for (int weight : new int[] {1, -1}) {
      for (int i = weight > 0 ? 0 : 2; i < 20_000; i++) {
        addErrors(i + padding, weight);
      }
    }
    writeErrors();
    assertThat(payloads).containsExactly(0 + padding, 1 + padding);
    assertThat(context.getMetric("spilled_rows")).isPositive();
    context.assertReleased();
  }

  private void writeErrors() {
    errors.addWriteSteps(steps, () -> {});
    runSteps();
  }

  private void runSteps() {
    while (!steps.isEmpty()) {
      if (steps.runStep() != null) {
        context.completeWrites();
      }
    }
  }

  private void addErrors(String payload, long... weights) {
    for (long weight : weights) {
      errors.addError(payload, "division by zero", weight);
      errors.addInputStep(steps);
      runSteps();
    }
  }
}
