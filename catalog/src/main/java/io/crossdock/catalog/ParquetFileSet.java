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
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.parquet.format.Statistics;

/** The files of one {@code read_parquet} call. Their columns are united by name. */
public final class ParquetFileSet {
  /** A file that {@code pattern} matches. */
  record File(BlobInfo info, ParquetFooter footer, String pattern) {}

  private final List<File> files;
  private final List<TableColumn> columns = new ArrayList<>();

  ParquetFileSet(List<File> files) {
    this.files = files;
    List<DataType.Field> fields = List.of();
    for (File file : files) {
      fields = ParquetTypes.uniteFields(fields, getDeclaredFields(file));
    }
    fields.forEach(field ->
        columns.add(TableColumn.of(field.name(), ParquetTypes.resolveUnknown(field.type()))));
    files.forEach(this::checkColumns);
    columns.addAll(
        PartitionDirectories.inferColumns(
            files.getFirst().pattern(), files.stream().map(File::info).toList(), columns));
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

  private static List<DataType.Field> getDeclaredFields(File file) {
    List<ParquetField> fields = file.footer().fields();
    if (fields.stream().map(ParquetField::name).distinct().count() < fields.size()) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "file %s has two columns of the same name".formatted(file.info().location()));
    }
    return fields.stream()
        .map(field -> new DataType.Field(field.name(), ParquetTypes.getDeclaredType(field)))
        .toList();
  }

  private void checkColumns(File file) {
    var _ = findUnmatchedFields(file, columns);
    for (TableColumn column : columns) {
      ParquetField field = ParquetFooter.findField(file.footer().fields(), column);
      if (field != null && !ParquetTypes.isReadableAs(field, column)) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" has type %s in file %s and type %s in other files"
                .formatted(column.name(), field.type(), file.info().location(), column.type()));
      }
    }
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
        ScalarValue constant = getConstant(file, column);
        bounds = bounds.merge(column.type(), ColumnBounds.ofConstant(constant));
        nullCount += constant.isNull() ? file.footer().rowCount() : 0;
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
      FileProjection projection =
          FileProjection.of(getPartitionValues(file, sources.values()), List.of());
      NavigableMap<Long, Long> rowCountsByOffset = new TreeMap<>();
      // A split is a range of offsets, so row groups that declare the same offset share one.
      for (RowGroupMetadata rowGroup : file.footer().rowGroups()) {
        boolean mayMatch =
            filter == null
                || StatisticsFilter.evaluatePredicate(
                        filter,
                        column ->
                            findBounds(file, rowGroup, Objects.requireNonNull(sources.get(column))))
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
                      info.contentVersion(),
                      offset,
                      endOffset,
                      rowCount,
                      null,
                      projection)));
        }
      });
    }
    return splits;
  }

  /**
   * Returns, by name, the values of those {@code columns} that only the directories of {@code file}
   * have.
   */
  static Map<String, ScalarValue> getPartitionValues(File file, Collection<TableColumn> columns) {
    return PartitionDirectories.getValues(
        file.pattern(),
        file.info().location(),
        columns.stream()
            .filter(column -> ParquetFooter.findField(file.footer().fields(), column) == null)
            .toList());
  }

  /** Returns the value of a column that {@code file} does not store. */
  private static ScalarValue getConstant(File file, TableColumn column) {
    return getPartitionValues(file, List.of(column))
        .getOrDefault(column.name(), ScalarValue.ofNull());
  }

  static ColumnBounds findBounds(File file, RowGroupMetadata rowGroup, TableColumn column) {
    ParquetFooter footer = file.footer();
    ParquetField field = ParquetFooter.findField(footer.fields(), column);
    if (field == null) {
      return ColumnBounds.ofConstant(getConstant(file, column));
    } else if (field.type().isNested() || column.type().isNested()) {
      return ColumnBounds.UNKNOWN;
    }
    return new StatisticsDecoder(field.requireLeaf(), column.type(), footer.hasColumnOrders())
        .decodeChunkBounds(rowGroup.getChunk(field.requireLeaf()));
  }
}
