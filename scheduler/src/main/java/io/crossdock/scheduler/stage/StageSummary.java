package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.system.InternalColumn;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Stage;
import io.crossdock.sql.optimizer.PlanPrinter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.stages} or {@code system.finished_stages}.
 *
 * @param inputStageIds separated by commas
 * @param elapsedMs the time from the stage's start to its end, including waits for task slots
 * @param userName null for an internal job
 */
public record StageSummary(
    String jobId,
    int stageId,
    String inputStageIds,
    JobState state,
    long taskCount,
    long finishedTaskCount,
    long retriedTaskCount,
    long inputRowCount,
    long maxTaskInputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuMs,
    long elapsedMs,
    @Nullable String userName,
    String operators,
    String tableNames,
    String operatorTimes,
    long blockedMs,
    long slowestTaskMs,
    @Nullable String slowestWorker,
    StageTail tail,
    @InternalColumn @Nullable String roleId,
    @InternalColumn boolean hasHiddenRows) {
  /** Separates the names in {@code operators} and {@code tableNames}. */
  public static final String NAME_SEPARATOR = ", ";

  /** Returns the operators other than projections, inputs first. */
  static String formatOperators(Stage stage) {
    return stage.root().findNodes(PlanNode.class).reversed().stream()
        .filter(node -> !(node instanceof PlanNode.Project))
        .map(node -> node.getClass().getSimpleName())
        .collect(Collectors.joining(NAME_SEPARATOR));
  }

  /** Returns the operators that took at least 1 ms, the slowest first. */
  static String formatOperatorTimes(Stage stage, List<OperatorMetrics> metrics) {
    return OperatorMetrics.computeOwnMetrics(stage.root(), metrics).entrySet().stream()
        .filter(entry ->
            Math.max(entry.getValue().busyNanos(), entry.getValue().waitNanos()) >= 1_000_000)
        .sorted(
            Comparator.comparingLong(
                entry -> -entry.getValue().busyNanos() - entry.getValue().waitNanos()))
        .map(entry ->
            entry.getKey().getClass().getSimpleName()
                + " cpu="
                + entry.getValue().busyNanos() / 1_000_000
                + "ms wait="
                + entry.getValue().waitNanos() / 1_000_000
                + "ms")
        .collect(Collectors.joining(NAME_SEPARATOR));
  }

  /** Returns the tables, sources and file patterns that {@code stage} scans. */
  static String formatTableNames(Stage stage) {
    return stage.getScans().stream()
        .map(PlanNode.TableScan::source)
        .filter(source -> !(source instanceof ScanSource.Series))
        .map(PlanPrinter::formatSource)
        .distinct()
        .collect(Collectors.joining(NAME_SEPARATOR));
  }
}
