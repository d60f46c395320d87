package io.crossdock.bench.report;

import io.crossdock.bench.query.Execution;
import java.util.List;

/** A condition that a run must meet to count. */
public record Check(String name, boolean passed, String summary, List<String> failures) {
  public static Check of(String name, String summary, List<String> failures) {
    return new Check(name, failures.isEmpty(), summary, failures);
  }

  public static Check of(String name, String summary, boolean passed) {
    return new Check(name, passed, summary, List.of());
  }

  public static Check checkNoErrors(List<Execution> executions) {
    List<String> errors =
        executions.stream()
            .filter(execution -> execution.result() == null)
            .map(execution ->
                "%s at %.1f s: %s"
                    .formatted(
                        execution.query().name(), execution.startSeconds(), execution.error()))
            .toList();
    return of(
        "Every statement succeeds",
        "%d of %d".formatted(executions.size() - errors.size(), executions.size()),
        errors);
  }
}
