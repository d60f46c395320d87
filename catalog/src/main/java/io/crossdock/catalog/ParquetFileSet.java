package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.TableStatistics.ColumnStatistics;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.parquet.format.Statistics;

/** The files of one {@code read_parquet} call. Their columns are united by name. */
public final class ParquetFileSet {
  record File(BlobInfo info, ParquetFooter footer) {}

  private final List<File> files;
  private final List<TableColumn> columns = new ArrayList<>();

  ParquetFileSet(List<File> files) {
    this.files = files;
    for (File file : files) {
      addColumns(file);
    }
    files.forEach(file -> findUnmatchedFields(file, columns));
  }

  /**
   * Returns the fields of {@code file} that no column reads. Fails if two columns read one field.
   */
  static List<ParquetField> findUnmatchedFields(File file, List<TableColumn> columns) {
    List<ParquetField> unmatchedFields = new ArrayList<>(file.footer().fields());
    for (TableColumn column : columns) {
      ParquetField field = ParquetFooter.findField(file.footer().fields(), column);
      if (field != null && !unmatchedFields.remove(field)) {
        throw new QueryException(
            SqlState.AMBIGUOUS_COLUMN,
            "column \"%s\" of file %s matches two columns whose names differ only in letter case"
                .formatted(field.name(), file.info().location()));
      }
    }
    return unmatchedFields;
  }

  private void addColumns(File file) {
    List<ParquetField> newFields = new ArrayList<>(file.footer().fields());
    if (newFields.stream().map(ParquetField::name).distinct().count() < newFields.size()) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "file %s has two columns of the same name".formatted(file.info().location()));
    }
    for (int i = 0; i < columns.size(); i++) {
      TableColumn column = columns.get(i);
      ParquetField field = ParquetFooter.findField(file.footer().fields(), column);
      if (field != null) {
        newFields.remove(field);
        if (!field.type().equals(column.type())) {
          columns.set(i, TableColumn.of(column.name(), findWiderType(column, field.type(), file)));
        }
      }
    }
    newFields.forEach(field -> columns.add(TableColumn.of(field.name(), field.type())));
  }

  static DataType findWiderType(TableColumn column, DataType other, File file) {
    DataType type = column.type();
    if ((type.isInteger() && other.isInteger())
        || (type.isFloatingPoint() && other.isFloatingPoint())) {
      return type.kind().compareTo(other.kind()) > 0 ? type : other;
    }
    if (type.kind() == TypeKind.NUMERIC
        && other.kind() == TypeKind.NUMERIC
        && type.scale() == other.scale()) {
      return type.precision() > other.precision() ? type : other;
    }
    throw new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "column \"%s\" has type %s in file %s and type %s in earlier files or the table"
            .formatted(column.name(), other, file.info().location(), type));
  }

  public List<String> listLocations() {
    return files.stream().map(file -> file.info().location()).toList();
  }

  List<File> getFiles() {
    return files;
  }

  public List<TableColumn> getColumns() {
    return List.copyOf(columns);
  }

  public TableStatistics getStatistics() {
    long rowCount = files.stream().mapToLong(file -> file.footer().rowCount()).sum();
    Map<String, ColumnStatistics> statistics = new HashMap<>();
    for (TableColumn column : columns) {
      if (!column.type().isNested()) {
        statistics.put(column.name(), computeStatistics(column, rowCount));
      }
    }
    return new TableStatistics(rowCount, statistics);
  }

  private ColumnStatistics computeStatistics(TableColumn column, long rowCount) {
    ColumnBounds bounds = ColumnBounds.ONLY_NULLS;
    long nullCount = 0;
    long chunkDistinctCount = 0;
    for (File file : files) {
      ParquetField field = ParquetFooter.findField(file.footer().fields(), column);
      if (field == null) {
        nullCount += file.footer().rowCount();
        continue;
      }
      StatisticsDecoder decoder =
          new StatisticsDecoder(
              field.requireLeaf(), column.type(), file.footer().hasColumnOrders());
      for (RowGroupMetadata rowGroup : file.footer().rowGroups()) {
        bounds =
            bounds.merge(
                column.type(), decoder.decodeChunkBounds(rowGroup.getChunk(field.requireLeaf())));
        Statistics chunkStatistics = rowGroup.getChunk(field.requireLeaf()).statistics;
        if (chunkStatistics != null) {
          nullCount += chunkStatistics.null_count;
          chunkDistinctCount = Math.max(chunkDistinctCount, chunkStatistics.distinct_count);
        }
      }
    }
    // Footers count the distinct values of chunks only, so the range of integers is a better
    // estimate.
    long distinctCount =
        column.type().isInteger() ? bounds.limitDistinctCount(rowCount) : chunkDistinctCount;
    return new ColumnStatistics(
        distinctCount, Math.clamp(nullCount, 0, rowCount), bounds.min(), bounds.max());
  }

  /** Returns one split for each row group whose statistics do not exclude the scan's filter. */
  List<Split> planSplits(PlanNode.TableScan scan) {
    Map<Column, TableColumn> sources = new HashMap<>();
    scan.columns().forEach(column -> sources.put(column.column(), column.source()));
    Expression filter = scan.filter();
    List<Split> splits = new ArrayList<>();
    for (File file : files) {
      BlobInfo info = file.info();
      NavigableMap<Long, Long> rowCountsByOffset = new TreeMap<>();
      // A split is a range of offsets, so row groups that declare the same offset share one.
      for (RowGroupMetadata rowGroup : file.footer().rowGroups()) {
        boolean mayMatch =
            filter == null
                || StatisticsFilter.evaluatePredicate(
                        filter,
                        column ->
                            findBounds(
                                file.footer(),
                                rowGroup,
                                Objects.requireNonNull(sources.get(column))))
                    != StatisticsFilter.Match.NONE;
        rowCountsByOffset.merge(
            rowGroup.startOffset(), mayMatch ? rowGroup.rowCount() : 0L, Long::sum);
      }
      rowCountsByOffset.forEach((offset, rowCount) -> {
        if (rowCount > 0) {
          long endOffset =
              Objects.requireNonNullElse(rowCountsByOffset.higherKey(offset), info.sizeBytes());
          splits.add(
              new Split.File(
                  new FileSplit(
                      info.location(),
                      info.sizeBytes(),
                      info.modifiedEpochMillis(),
                      offset,
                      endOffset,
                      rowCount,
                      null)));
        }
      });
    }
    return splits;
  }

  static ColumnBounds findBounds(
      ParquetFooter footer, RowGroupMetadata rowGroup, TableColumn column) {
    ParquetField field = ParquetFooter.findField(footer.fields(), column);
    if (field == null || field.type().isNested()) {
      return ColumnBounds.UNKNOWN;
    }
    return new StatisticsDecoder(field.requireLeaf(), column.type(), footer.hasColumnOrders())
        .decodeChunkBounds(rowGroup.getChunk(field.requireLeaf()));
  }
}
