package io.crossdock.catalog;

import com.google.common.base.Suppliers;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.TableStatistics.ColumnStatistics;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * The files of one {@code read_parquet} call. Their columns are united by name. Parsed footers take
 * about 1 KB per column chunk, so they are not kept: each pass takes them from a bounded cache or
 * reads them again.
 */
public final class ParquetFileSet {
  /** A file that {@code pattern} matches. */
  record File(BlobInfo info, List<ParquetField> fields, long rowCount, String pattern) {}

  /** The statistics of one column in some row groups. */
  private record ColumnSummary(ColumnBounds bounds, long nullCount, long chunkDistinctCount) {
    static final ColumnSummary EMPTY = new ColumnSummary(ColumnBounds.ONLY_NULLS, 0, 0);

    ColumnSummary merge(DataType type, ColumnSummary other) {
      return new ColumnSummary(
          bounds.merge(type, other.bounds),
          nullCount + other.nullCount,
          Math.max(chunkDistinctCount, other.chunkDistinctCount));
    }
  }

  private final List<File> files;
  private final List<TableColumn> columns = new ArrayList<>();

  private final Function<BlobInfo, ParquetFooter> footerLoader;
  private final Supplier<TableStatistics> statistics = Suppliers.memoize(this::computeStatistics);

  ParquetFileSet(List<File> files, Function<BlobInfo, ParquetFooter> footerLoader) {
    this.footerLoader = footerLoader;
    this.files = files;
    List<DataType.Field> fields = List.of();
    for (File file : files) {
      fields = ParquetTypes.uniteFields(fields, getDeclaredFields(file));
    }
    fields.forEach(field ->
        columns.add(TableColumn.of(field.name(), ParquetTypes.resolveUnknown(field.type()))));
    files.forEach(this::checkColumns);
    columns.replaceAll(this::bindExactCopy);
    columns.addAll(
        PartitionDirectories.inferColumns(
            files.getFirst().pattern(), files.stream().map(File::info).toList(), columns));
  }

  /**
   * Returns {@code column} with the field id of its exact copy's decimal, if that id selects the
   * same field as the name in every file. A worker of cluster version 4 finds the copy only by id.
   */
  private TableColumn bindExactCopy(TableColumn column) {
    if (!StoredNumerics.needsExactCopy(column.type())) {
      return column;
    }
    List<List<ParquetField>> schemas = files.stream().map(File::fields).distinct().toList();
    return schemas.stream()
        .flatMap(fields ->
            fields.stream()
                .filter(field ->
                    field.name().equals(column.name())
                        && ParquetFooter.findExactCopy(fields, field.fieldId()) != null))
        .findFirst()
        .map(field ->
            new TableColumn(field.fieldId(), column.name(), column.type(), true, column.children()))
        .filter(bound ->
            schemas.stream()
                .allMatch(fields ->
                    Objects.equals(
                        ParquetFooter.findField(fields, bound),
                        ParquetFooter.findField(fields, column))))
        .orElse(column);
  }

  /**
   * Returns the fields of {@code file} that no column reads. Fails if two columns read one field.
   */
  static List<ParquetField> findUnmatchedFields(File file, List<TableColumn> columns) {
    List<ParquetField> unmatchedFields = new ArrayList<>(file.fields());
    for (TableColumn column : columns) {
      ParquetField field = ParquetFooter.findField(file.fields(), column);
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
    List<ParquetField> fields = file.fields();
    if (fields.stream().map(ParquetField::name).distinct().count() < fields.size()) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "file %s has two columns of the same name".formatted(file.info().location()));
    }
    Map<ParquetField, ParquetField> exactCopies = new HashMap<>();
    for (ParquetField field : fields) {
      ParquetField exactCopy = ParquetFooter.findExactCopy(fields, field.fieldId());
      if (exactCopy != null && !exactCopy.equals(field)) {
        exactCopies.put(field, exactCopy);
      }
    }
    return fields.stream()
        .filter(field -> !exactCopies.containsValue(field))
        .map(field ->
            new DataType.Field(
                field.name(),
                ParquetTypes.getDeclaredType(field, exactCopies.getOrDefault(field, field))))
        .toList();
  }

  private void checkColumns(File file) {
    var _ = findUnmatchedFields(file, columns);
    for (TableColumn column : columns) {
      ParquetField field = ParquetFooter.findField(file.fields(), column);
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

  /** Applies {@code function} to each file and its footer, on several threads. */
  <T> Stream<T> mapFooters(BiFunction<File, ParquetFooter, T> function) {
    return ConcurrentCalls.mapLazily(
        files, file -> function.apply(file, footerLoader.apply(file.info())));
  }

  public TableStatistics getStatistics() {
    return statistics.get();
  }

  private TableStatistics computeStatistics() {
    List<TableColumn> flatColumns =
        columns.stream().filter(column -> !column.type().isNested()).toList();
    ColumnSummary[] totals = new ColumnSummary[flatColumns.size()];
    Arrays.fill(totals, ColumnSummary.EMPTY);
    mapFooters((file, footer) ->
            flatColumns.stream().map(column -> summarizeColumn(file, footer, column)).toList())
        .forEachOrdered(summaries ->
            Arrays.setAll(
                totals, i -> totals[i].merge(flatColumns.get(i).type(), summaries.get(i))));
    long rowCount = files.stream().mapToLong(File::rowCount).sum();
    Map<String, ColumnStatistics> byName = new HashMap<>();
    for (int i = 0; i < totals.length; i++) {
      ColumnBounds bounds = totals[i].bounds();
      // Footers count the distinct values of chunks only, so the range of integers is a better
      // estimate.
      long distinctCount =
          flatColumns.get(i).type().isInteger()
              ? bounds.limitDistinctCount(rowCount)
              : totals[i].chunkDistinctCount();
      byName.put(
          flatColumns.get(i).name(),
          new ColumnStatistics(
              distinctCount,
              Math.clamp(totals[i].nullCount(), 0, rowCount),
              bounds.min(),
              bounds.max()));
    }
    return new TableStatistics(rowCount, byName);
  }

  /** See {@link io.crossdock.plan.ScanPlanner#listFileBounds}. */
  public List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    TableColumn column =
        scan.columns().stream()
            .filter(candidate -> candidate.column().equals(key))
            .findFirst()
            .orElseThrow()
            .source();
    if (column.type().isNested()) {
      return List.of();
    }
    List<KeyBounds> result =
        mapFooters(
                (file, footer) -> {
                  ColumnSummary summary = summarizeColumn(file, footer, column);
                  ColumnBounds bounds = summary.bounds();
                  return summary.nullCount() == 0
                          && bounds.min() instanceof ScalarValue.LongValue(long minimum)
                          && bounds.max() instanceof ScalarValue.LongValue(long maximum)
                      ? Optional.of(
                          new KeyBounds(file.info().location(), file.rowCount(), minimum, maximum))
                      : Optional.<KeyBounds>empty();
                })
            .flatMap(Optional::stream)
            .toList();
    return result.size() == files.size() ? result : List.of();
  }

  private static ColumnSummary summarizeColumn(
      File file, ParquetFooter footer, TableColumn column) {
    ParquetField field = ParquetFooter.findField(footer.fields(), column);
    if (field == null) {
      ScalarValue constant = getConstant(file, column);
      return new ColumnSummary(
          ColumnBounds.ofConstant(constant), constant.isNull() ? file.rowCount() : 0, 0);
    }
    StatisticsDecoder decoder =
        new StatisticsDecoder(field.requireLeaf(), column.type(), footer.hasColumnOrders());
    ColumnSummary summary = ColumnSummary.EMPTY;
    for (RowGroupMetadata rowGroup : footer.rowGroups()) {
      ColumnMetaData chunk = rowGroup.getChunk(field.requireLeaf());
      Statistics counts = Objects.requireNonNullElseGet(chunk.statistics, Statistics::new);
      summary =
          summary.merge(
              column.type(),
              new ColumnSummary(
                  decoder.decodeChunkBounds(chunk), counts.null_count, counts.distinct_count));
    }
    return summary;
  }

  /** Returns one split for each row group whose statistics do not exclude the scan's filter. */
  public List<Split> planSplits(PlanNode.TableScan scan) {
    Map<Column, TableColumn> sources = new HashMap<>();
    scan.columns().forEach(column -> sources.put(column.column(), column.source()));
    return mapFooters((file, footer) -> planFileSplits(file, footer, scan.filter(), sources))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Split> planFileSplits(
      File file,
      ParquetFooter footer,
      @Nullable Expression filter,
      Map<Column, TableColumn> sources) {
    List<Split> splits = new ArrayList<>();
    BlobInfo info = file.info();
    FileProjection projection =
        FileProjection.of(getPartitionValues(file, sources.values()), List.of());
    NavigableMap<Long, Long> rowCountsByOffset = new TreeMap<>();
    // A split is a range of offsets, so row groups that declare the same offset share one.
    for (RowGroupMetadata rowGroup : footer.rowGroups()) {
      boolean mayMatch =
          filter == null
              || StatisticsFilter.evaluatePredicate(
                      filter,
                      column ->
                          findBounds(
                              file, footer, rowGroup, Objects.requireNonNull(sources.get(column))))
                  != StatisticsFilter.Match.NONE;
      rowCountsByOffset.merge(
          rowGroup.startOffset(), mayMatch ? rowGroup.rowCount() : 0L, Long::sum);
    }
    int rowGroupIndex = 0;
    for (Map.Entry<Long, Long> rowGroup : rowCountsByOffset.entrySet()) {
      long offset = rowGroup.getKey();
      long rowCount = rowGroup.getValue();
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
                        projection)
                    .withRowGroupIndex(rowGroupIndex)));
      }
      rowGroupIndex++;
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
            .filter(column -> ParquetFooter.findField(file.fields(), column) == null)
            .toList());
  }

  /** Returns the value of a column that {@code file} does not store. */
  private static ScalarValue getConstant(File file, TableColumn column) {
    return getPartitionValues(file, List.of(column))
        .getOrDefault(column.name(), ScalarValue.ofNull());
  }

  static ColumnBounds findBounds(
      File file, ParquetFooter footer, RowGroupMetadata rowGroup, TableColumn column) {
    ParquetField field = ParquetFooter.findField(footer.fields(), column);
    if (column.isMetadata()) {
      return ColumnBounds.UNKNOWN;
    } else if (field == null) {
      return ColumnBounds.ofConstant(getConstant(file, column));
    } else if (field.type().isNested() || column.type().isNested()) {
      return ColumnBounds.UNKNOWN;
    }
    return new StatisticsDecoder(field.requireLeaf(), column.type(), footer.hasColumnOrders())
        .decodeChunkBounds(rowGroup.getChunk(field.requireLeaf()));
  }
}
