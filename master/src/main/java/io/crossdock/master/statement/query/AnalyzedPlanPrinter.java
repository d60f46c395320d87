package io.crossdock.master.statement.query;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.scheduler.stage.StageMetrics;
import io.crossdock.sql.optimizer.PlanPrinter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;

/** Formats a plan with the metrics of its execution, as the text of EXPLAIN ANALYZE. */
public final class AnalyzedPlanPrinter {
  private record FileTotals(long fileCount, long sizeBytes) {
    static FileTotals ofSplits(List<Split> splits) {
      List<FileSplit> files = splits.stream().map(split -> ((Split.File) split).file()).toList();
      return new FileTotals(
          files.stream().map(FileSplit::path).distinct().count(),
          files.stream().mapToLong(file -> file.endOffset() - file.startOffset()).sum());
    }
  }

  private final IdentityHashMap<PlanNode, OperatorMetrics> metricsByNode = new IdentityHashMap<>();

  private AnalyzedPlanPrinter() {}

  /**
   * The row counts, limits and shape of a plan all depend on the rows that were read during
   * planning.
   */
  public static List<String> formatWithoutMetrics(DistributedPlan plan) {
    return plan.hasHiddenRows()
        ? List.of("The plan requires SELECT on every relation that was read during planning")
        : PlanPrinter.formatPlan(plan);
  }

  /** {@code job} is the finished execution of {@code plan}. */
  public static List<String> formatPlan(
      DistributedPlan plan, RunningJob job, StatementScope scope) {
    if (plan.hasHiddenRows()) {
      return formatWithoutMetrics(plan);
    }
    // The metrics of operators within a view count the rows that it hides.
    if (!plan.stages().stream().allMatch(stage -> canReadScans(stage.root(), scope))) {
      List<String> lines = new ArrayList<>(PlanPrinter.formatPlan(plan));
      lines.add("Metrics require SELECT on every relation that the plan scans");
      return lines;
    }
    List<StageMetrics> stageMetrics = job.getStageMetrics();
    AnalyzedPlanPrinter printer = new AnalyzedPlanPrinter();
    for (Stage stage : plan.stages()) {
      printer.metricsByNode.putAll(
          OperatorMetrics.computeOwnMetrics(
              stage.root(), stageMetrics.get(stage.id()).operators()));
    }
    List<String> lines = new ArrayList<>(PlanPrinter.formatPlan(plan, printer::formatMetrics));
    for (Stage stage : plan.stages().reversed()) {
      for (PlanNode.TableScan scan : stage.getScans()) {
        if (scan.source() instanceof ScanSource.IcebergTable
            || scan.source() instanceof ScanSource.ParquetFiles) {
          lines.add(
              "Files of %s in stage %d: %s"
                  .formatted(
                      PlanPrinter.formatSource(scan.source()),
                      stage.id(),
                      formatPruning(scan, job, scope)));
        }
      }
    }
    for (Stage stage : plan.stages().reversed()) {
      lines.add("Stage %d: %s".formatted(stage.id(), stageMetrics.get(stage.id())));
    }
    return lines;
  }

  /** Compares the splits of {@code scan} with those of the same scan without a filter. */
  private static String formatPruning(
      PlanNode.TableScan scan, RunningJob job, StatementScope scope) {
    FileTotals read = FileTotals.ofSplits(job.getPlan().getSplits(scan.scanId()));
    FileTotals all =
        FileTotals.ofSplits(
            scope
                .getScanPlanner()
                .planSplits(PlanNode.TableScan.of(scan.scanId(), scan.source(), scan.columns())));
    return String.format(
        Locale.ROOT,
        "files_read=%d files_skipped=%d bytes_read=%d bytes_skipped=%d",
        read.fileCount(),
        all.fileCount() - read.fileCount(),
        read.sizeBytes(),
        all.sizeBytes() - read.sizeBytes());
  }

  static boolean canReadScans(PlanNode plan, StatementScope scope) {
    return plan.findNodes(PlanNode.TableScan.class).stream()
        .allMatch(scan -> canReadSource(scan.source(), scope));
  }

  private static boolean canReadSource(ScanSource source, StatementScope scope) {
    return switch (source) {
      case ScanSource.IcebergTable table when table.belongsToOtherCatalog() ->
          scope.getAccessControl().canActAs(null);
      case ScanSource.IcebergTable table -> canSelect(table.name(), scope);
      case ScanSource.Kafka kafka -> canSelect(kafka.definition().name(), scope);
      case ScanSource.IcebergDeletes _,
          ScanSource.PostgresTable _,
          ScanSource.ParquetFiles _,
          ScanSource.TextFiles _ ->
          scope.getAccessControl().canActAs(null);
      case ScanSource.Series _ -> true;
    };
  }

  private static boolean canSelect(String qualifiedName, StatementScope scope) {
    List<Relation> relations =
        scope.transaction().list(Relations.KEYSPACE).values().stream()
            .filter(relation -> relation.getQualifiedName().equals(qualifiedName))
            .toList();
    // A scan has a name that no relation has if it reads a renamed table's predecessor.
    return relations.isEmpty()
        ? scope.getAccessControl().canActAs(null)
        : relations.stream().allMatch(scope.getAccessControl()::canSelect);
  }

  /** Prints the node's own time, without that of its inputs. */
  private String formatMetrics(PlanNode node) {
    OperatorMetrics metrics = metricsByNode.getOrDefault(node, OperatorMetrics.ZERO);
    return metrics.instanceCount() == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "  (rows=%d time=%.1fms)",
            metrics.outputRowCount(),
            metrics.busyNanos() / 1e6);
  }
}
