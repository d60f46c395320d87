package io.crossdock.master.statement.dml;

import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.scheduler.stage.JobPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Turns the logical plan of a row change into a write. */
final class RowChangePlanner {
  private RowChangePlanner() {}

  /** {@code rows} is a result of {@link io.crossdock.sql.api.SqlPlanner#planRowChange}. */
  static JobPlan planJob(PlannedQuery rows, WriteTarget target, StatementScope scope) {
    PlanNode input = rows.logical().root();
    List<Column> columns = input.getOutputColumns();
    int storedCount = columns.size() - 2;
    PlanNode write =
        new PlanNode.TableWrite(
            input,
            target.withRowLineage(),
            columns.subList(0, storedCount),
            new PlanNode.ChangeColumns(columns.get(storedCount), columns.getLast()));
    return restrictSplits(scope.resolveSplits(rows.distribute(write, scope)));
  }

  /** A file that statistics exclude from the search for changed rows is not rewritten. */
  private static JobPlan restrictSplits(JobPlan job) {
    Set<String> searchedFiles = new HashSet<>();
    for (PlanNode.TableScan scan : job.listScans()) {
      if (!readsRewrittenFiles(scan)
          && scan.columns().stream()
              .anyMatch(column -> column.source().equals(TableColumn.FILE_PATH))) {
        job.getSplits(scan.scanId()).forEach(split -> searchedFiles.add(getPath(split)));
      }
    }
    return job.mapSplits((scan, splits) ->
        readsRewrittenFiles(scan)
            ? splits.stream().filter(split -> searchedFiles.contains(getPath(split))).toList()
            : splits);
  }

  private static boolean readsRewrittenFiles(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.IcebergTable table && table.readsRewrittenFiles();
  }

  private static String getPath(Split split) {
    return ((Split.File) split).file().path();
  }
}
