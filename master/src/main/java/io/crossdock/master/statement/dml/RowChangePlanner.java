package io.crossdock.master.statement.dml;

import io.crossdock.plan.Column;
import io.crossdock.plan.JoinType;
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

  /** {@code input} is a result of {@link io.crossdock.sql.api.SqlPlanner#planRowChange}. */
  static PlanNode createWrite(PlanNode input, WriteTarget target) {
    List<Column> columns = input.getOutputColumns();
    WriteTarget lineageTarget = target.withRowLineage();
    int storedCount = lineageTarget.columns().size();
    return new PlanNode.TableWrite(
        input,
        lineageTarget,
        columns.subList(0, storedCount),
        PlanNode.ChangeColumns.of(columns.subList(storedCount, columns.size())));
  }

  /**
   * Returns whether the logical plan {@code rows} changes each row of the version at {@code
   * metadataLocation} regardless of the others. A row that it leaves unchanged then has no effect
   * on its result. An outer join can detect the absence of a row, as a MERGE that inserts does.
   */
  static boolean isRowLocal(PlanNode rows, String metadataLocation) {
    return listScans(rows, metadataLocation).stream()
            .allMatch(scan ->
                scan.columns().stream()
                    .anyMatch(column -> column.source().equals(TableColumn.FILE_VERSION)))
        && rows.findNodes(PlanNode.Join.class).stream()
            .filter(join -> join.type() == JoinType.LEFT || join.type() == JoinType.FULL)
            .allMatch(join -> listScans(join.right(), metadataLocation).isEmpty());
  }

  static List<PlanNode.TableScan> listScans(PlanNode plan, String metadataLocation) {
    return plan.findNodes(PlanNode.TableScan.class).stream()
        .filter(scan ->
            scan.source() instanceof ScanSource.IcebergTable source
                && source.metadataLocation().equals(metadataLocation))
        .toList();
  }

  /** A file that statistics exclude from the search for changed rows is not rewritten. */
  static JobPlan restrictSplits(JobPlan job) {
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
