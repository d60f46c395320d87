package io.crossdock.bench.report;

import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns the failure of a step into a failed check, so that a run keeps its other results. */
public final class CheckedSteps {
  /** One part of a benchmark. */
  public interface Step<T> {
    T run() throws IOException, SQLException, InterruptedException;
  }

  private final List<Check> failedChecks = new ArrayList<>();

  /** Returns nothing if {@code step} fails. {@code checkName} states what should have happened. */
  public <T> Optional<T> runStep(String checkName, Step<T> step) throws InterruptedException {
    try {
      return Optional.of(step.run());
    } catch (IOException | SQLException | RuntimeException exception) {
      Progress.printStep("FAILED: %s: %s", checkName, exception);
      failedChecks.add(Check.of(checkName, "the step failed", List.of(exception.toString())));
      return Optional.empty();
    }
  }

  public List<Check> listFailedChecks() {
    return List.copyOf(failedChecks);
  }
}
