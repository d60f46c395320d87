package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the scans of the rows by which two versions of a view differ. Methods block. */
final class ViewDifference {
  private final StreamStage stage;
  private final List<TableColumn> columns;
  private final ScanSource source;
  private final IdAllocator ids = new IdAllocator();

  private ViewDifference(StreamStage stage, IcebergTable table) {
    this.stage = stage;
    columns =
        ((StageHead.ViewChanges) stage.head())
            .columnIndexes().stream().map(table.getColumns()::get).toList();
    source = new ScanSource.IcebergTable("view", table.getMetadataLocation());
  }

  /** {@code previous} is null if {@code stage} has read no version. */
  static List<ViewScan> planScans(
      StreamStage stage, @Nullable IcebergTable previous, IcebergTable current, boolean isOrdered) {
    Set<FileSplit> previousFiles = previous == null ? Set.of() : listFiles(previous);
    Set<FileSplit> currentFiles = listFiles(current);
    List<FileSplit> added = List.copyOf(Sets.difference(currentFiles, previousFiles));
    List<FileSplit> removed = List.copyOf(Sets.difference(previousFiles, currentFiles));
    ViewDifference difference = new ViewDifference(stage, current);
    boolean isAppendOnly =
        StreamPlan.findLeaf(stage.transform()).getOutputColumns().size()
            == difference.columns.size();
    long sequenceNumber =
        previousFiles.stream()
            .mapToLong(file -> requireNonNull(file.sequenceNumber()))
            .max()
            .orElse(-1);
    Stream<ViewScan> scans =
        isAppendOnly
            ? Stream.of(difference.scanRowsAfter(sequenceNumber, added, isOrdered))
            : Stream.of(
                difference.scanWithWeight(1, added), difference.scanWithWeight(-1, removed));
    return scans.filter(scan -> !scan.files().isEmpty()).toList();
  }

  /** A file with another deletion vector is another element. */
  private static Set<FileSplit> listFiles(IcebergTable table) {
    return new LinkedHashSet<>(Lists.transform(table.listDataFiles(), DataFileInfo::toSplit));
  }

  /** A compaction moves rows that the stage has read to new files, but keeps their lineage. */
  private ViewScan scanRowsAfter(long sequenceNumber, List<FileSplit> files, boolean isOrdered) {
    PlanNode.TableScan scan = RowLineage.createScan(source, columns, ids);
    Expression isNew =
        new Expression.Comparison(
            ComparisonOperator.GREATER,
            RowLineage.createValues(scan).getLast(),
            Expression.Literal.ofLong(DataType.BIGINT, sequenceNumber));
    List<Column> outputs = scan.outputs().subList(0, columns.size());
    PlanNode rows = new PlanNode.Filter(scan, isNew);
    if (isOrdered) {
      // Row ids increase with each commit, and within each of its files.
      Column rowId = ids.createColumn("row_id", DataType.BIGINT);
      List<PlanNode.Assignment> assignments =
          new ArrayList<>(PlanNode.Project.ofColumns(scan, outputs).assignments());
      assignments.add(new PlanNode.Assignment(rowId, RowLineage.createValues(scan).getFirst()));
      rows =
          new PlanNode.Sort(
              new PlanNode.Project(rows, assignments), List.of(SortKey.ofAscending(rowId)));
    }
    return new ViewScan(stage.id(), PlanNode.Project.ofColumns(rows, outputs), files);
  }

  private ViewScan scanWithWeight(int weight, List<FileSplit> files) {
    return new ViewScan(stage.id(), createWeightedScan(source, columns, weight, false), files);
  }

  /**
   * Returns {@code columns}, then {@code weight}, and with {@code hasPosition} the row's position
   * in its file.
   */
  static PlanNode createWeightedScan(
      ScanSource source, List<TableColumn> columns, int weight, boolean hasPosition) {
    IdAllocator ids = new IdAllocator();
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            ids.createScanId(),
            source,
            Stream.concat(
                    columns.stream(),
                    hasPosition ? Stream.of(TableColumn.ROW_POSITION) : Stream.empty())
                .map(column ->
                    new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
                .toList());
    List<PlanNode.Assignment> assignments =
        new ArrayList<>(PlanNode.Project.ofColumns(scan, scan.outputs()).assignments());
    assignments.add(
        columns.size(),
        new PlanNode.Assignment(
            ids.createColumn("weight", DataType.BIGINT),
            Expression.Literal.ofLong(DataType.BIGINT, weight)));
    return new PlanNode.Project(scan, assignments);
  }
}
