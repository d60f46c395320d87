package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Failure;
import io.crossdock.faulttests.promises.Violation.Promise;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Runs the workload around a fault schedule, checks its history and prints the report. */
final class CheckRun {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 8;

  /** Starts a line that explains a violation. The summary of a test run repeats such lines. */
  static final String DETAIL_PREFIX = "VIOLATION DETAIL: ";

  /** Injects faults, records their intervals, and returns when all nodes are running again. */
  interface FaultSchedule {
    void injectFaults(Workload workload, History history) throws Exception;
  }

  private CheckRun() {}

  /** Returns whether the history has no violation. */
  static boolean runCheck(
      String jdbcUrl,
      String bootstrapServers,
      LedgerImports imports,
      Path historyFile,
      Function<StreamOutput, String> createSqlFormatter,
      FaultSchedule schedule)
      throws Exception {
    List<Violation> violations = new ArrayList<>();
    try (History history = new History(historyFile);
        Workload workload = new Workload(jdbcUrl, bootstrapServers, imports, history)) {
      try {
        workload.startClients(createSqlFormatter);
        System.out.println("The workload is running; history: " + historyFile.toAbsolutePath());
        schedule.injectFaults(workload, history);
        workload.finishClients();
      } catch (TimeoutException | AssertionError exception) {
        violations.add(new Violation(Promise.AVAILABILITY, "no recovery: " + exception));
        workload.describeStreams().forEach(line -> System.out.println(DETAIL_PREFIX + line));
      }
      List<Operation> operations = history.getOperations();
      violations.addAll(HistoryChecker.findViolations(operations, history.getFaults()));
      printOutcomeCounts(operations);
      printViolations(violations);
      if (violations.isEmpty()) {
        workload.dropStreams();
        workload.dropRoles();
      }
    }
    return violations.isEmpty();
  }

  private static void printOutcomeCounts(List<Operation> operations) {
    Map<Operation.Kind, Map<String, Integer>> counts = new TreeMap<>();
    Map<String, String> examplesBySqlState = new TreeMap<>();
    for (Operation operation : operations) {
      Failure failure = operation.failure();
      counts
          .computeIfAbsent(operation.kind(), _ -> new TreeMap<>())
          .merge(failure == null ? "ok" : failure.sqlState(), 1, Integer::sum);
      if (failure != null) {
        examplesBySqlState.putIfAbsent(failure.sqlState(), operation.formatSummary());
      }
    }
    counts.forEach((kind, outcomes) -> System.out.println(kind + " " + outcomes));
    examplesBySqlState.values().forEach(example -> System.out.println("First error: " + example));
  }

  private static void printViolations(List<Violation> violations) {
    violations.stream()
        .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.toList()))
        .forEach((promise, group) ->
            group.stream()
                .limit(MAX_PRINTED_VIOLATION_COUNT)
                .forEach(violation ->
                    System.out.printf(
                        "VIOLATION %s (of %d): %s%n",
                        promise, group.size(), violation.description())));
    System.out.println(violations.size() + " violations");
  }
}
