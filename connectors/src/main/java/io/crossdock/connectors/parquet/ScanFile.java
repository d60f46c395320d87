package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.pruning.PageIndex;
import io.crossdock.parquet.read.FieldReader;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.FileVersion;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A file whose fields are matched to the columns of a scan, which are addressed by index. */
final class ScanFile {
  final Blob key;
  final ParquetFooter footer;

  /** The deleted rows; never modified. */
  final RoaringBitmap deletedRows;

  private final FileSplit split;
  private final List<ScanColumn> columns;
  private final Map<String, ScalarValue> constants;
  private final @Nullable ParquetField[] fields;
  private final @Nullable StatisticsDecoder[] statisticsDecoders;
  private @Nullable CompletableFuture<PageIndex> pageIndex;

  ScanFile(
      FileSplit split,
      Blob key,
      ParquetFooter footer,
      RoaringBitmap deletedRows,
      List<ScanColumn> columns) {
    this.split = split;
    FileProjection projection = split.projection();
    List<ParquetField> fileFields =
        projection == null || projection.nameMapping().isEmpty()
            ? footer.fields()
            : ParquetField.applyMapping(footer.fields(), projection.nameMapping());
    this.constants = projection == null ? Map.of() : projection.constants();
    this.key = key;
    this.footer = footer;
    this.deletedRows = deletedRows;
    this.columns = columns;
    this.fields = new ParquetField[columns.size()];
    this.statisticsDecoders = new StatisticsDecoder[columns.size()];
    for (int i = 0; i < fields.length; i++) {
      TableColumn source = columns.get(i).source();
      ParquetField field =
          isMetadataColumn(source) ? null : ParquetFooter.findField(fileFields, source);
      // A file without field ids can have an ordinary column with the name of a lineage column.
      fields[i] =
          field == null
                  || field.isAlwaysNull()
                  || (source.isMetadata() && field.fieldId() != source.fieldId())
              ? null
              : field;
    }
  }

  /** Returns whether the file is a copy of only the rows that pass {@code conjunct}. */
  boolean isFilteredBy(Expression conjunct) {
    return key.isSortedCopy()
        && split.hint() instanceof SplitHint.FilteredCopy
        && BucketFilter.isBucketFilter(conjunct);
  }

  private static boolean isMetadataColumn(TableColumn column) {
    return column.fieldId() == TableColumn.FILE_PATH.fieldId()
        || column.fieldId() == TableColumn.FILE_VERSION.fieldId()
        || column.fieldId() == TableColumn.ROW_POSITION.fieldId();
  }

  /**
   * Returns null for a metadata column, and for a column that was added after the file was written.
   */
  @Nullable ParquetField findField(int columnIndex) {
    return fields[columnIndex];
  }

  /** Returns the value in every row of a column that the file does not store. */
  ScalarValue getConstant(TableColumn column) {
    if (column.equals(TableColumn.FILE_VERSION)) {
      return ScalarValue.ofText(
          new FileVersion(split.path(), footer.rowCount(), split.deletionVector()).formatText());
    }
    Long inherited =
        column.equals(RowLineage.FILE_FIRST_ROW_ID)
            ? split.firstRowId()
            : column.equals(RowLineage.FILE_SEQUENCE_NUMBER) ? split.sequenceNumber() : null;
    if (inherited != null) {
      return new ScalarValue.LongValue(inherited);
    }
    return column.fieldId() == TableColumn.FILE_PATH.fieldId()
        ? ScalarValue.ofText(key.location())
        : constants.getOrDefault(column.name(), ScalarValue.ofNull());
  }

  /**
   * Returns the only rows that can pass the scan's filter, or null if no index has selected any.
   */
  SplitHint.@Nullable CandidateRows findCandidateRows() {
    return split.hint() instanceof SplitHint.CandidateRows rows ? rows : null;
  }

  /** Returns null unless the file stores the column and it is flat. */
  @Nullable LeafColumn findLeaf(int columnIndex) {
    ParquetField field = fields[columnIndex];
    return field == null ? null : field.leaf();
  }

  /** Returns the row groups that start in {@code section}. */
  List<RowGroupMetadata> listRowGroups(Section section) {
    List<RowGroupMetadata> rowGroups = new ArrayList<>();
    for (RowGroupMetadata rowGroup : footer.rowGroups()) {
      if (rowGroup.startOffset() >= section.startOffset()
          && rowGroup.startOffset() < section.endOffset()) {
        rowGroups.add(rowGroup);
      }
    }
    return rowGroups;
  }

  /** Called on the task's thread only. */
  ColumnBounds getChunkBounds(RowGroupMetadata rowGroup, int columnIndex) {
    TableColumn source = columns.get(columnIndex).source();
    ParquetField field = fields[columnIndex];
    if (field == null) {
      return isMetadataColumn(source)
          ? ColumnBounds.UNKNOWN
          : ColumnBounds.ofConstant(getConstant(source));
    }
    if (source.type().isNested()) {
      return ColumnBounds.UNKNOWN;
    }
    DataType storedType = source.type();
    if (storedType.isUnconstrainedNumeric()) {
      storedType = StoredNumerics.DECIMAL_TYPE;
      field =
          footer.fields().stream()
              .filter(stored ->
                  stored.fieldId() == source.fieldId()
                      && stored.fieldId() != TableColumn.NO_FIELD_ID
                      && stored.type().equals(StoredNumerics.DECIMAL_TYPE))
              .findFirst()
              .orElse(null);
      if (field == null) {
        return ColumnBounds.UNKNOWN;
      }
    }
    StatisticsDecoder decoder = statisticsDecoders[columnIndex];
    if (decoder == null) {
      try {
        FieldReader.checkShape(field, source);
        decoder = new StatisticsDecoder(field.requireLeaf(), storedType, footer.hasColumnOrders());
      } catch (QueryException failure) {
        throw describeFailure(failure);
      }
      statisticsDecoders[columnIndex] = decoder;
    }
    return decoder
        .decodeChunkBounds(rowGroup.getChunk(field.requireLeaf()))
        .convertFromStored(source.type());
  }

  synchronized CompletableFuture<PageIndex> loadPageIndex(FileLoader loader) {
    if (pageIndex == null) {
      pageIndex = loader.loadPageIndex(key, footer);
    }
    return pageIndex;
  }

  QueryException describeFailure(RuntimeException failure) {
    return ParquetFormatException.describeFailure(key.location(), failure);
  }
}
