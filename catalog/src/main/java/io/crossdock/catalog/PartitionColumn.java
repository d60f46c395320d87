package io.crossdock.catalog;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The column of a registered file from which {@code field} derives {@code partitionValue}. */
record PartitionColumn(
    PartitionField field,
    NestedField source,
    ParquetField stored,
    @Nullable Object partitionValue) {

  /** Returns true if filters prune by this partition, and {@code footer} does not confirm it. */
  boolean needsRowCheck(ParquetFooter footer) {
    if (!ParquetTypes.isImportableAs(stored, createColumn())) {
      return false;
    } else if (!PartitionBounds.isOrdered(field, source.type())) {
      return FileSelector.getBucketCount(field, source) > 0;
    }
    ColumnBounds partition = PartitionBounds.convertValue(field, source.type(), partitionValue);
    StatisticsDecoder decoder =
        new StatisticsDecoder(
            stored.requireLeaf(), createColumn().type(), footer.hasColumnOrders());
    return !footer.rowGroups().stream()
        .map(rowGroup -> decoder.decodeChunkBounds(rowGroup.getChunk(stored.requireLeaf())))
        .allMatch(bounds -> containsBounds(partition, bounds));
  }

  /** Reads the column, and returns whether each value belongs to the partition. */
  boolean matchesRows(BlobStore blobStore, String location, ParquetFooter footer) {
    return ColumnChunks.matchesAllValues(
        blobStore, location, footer, stored, createColumn(), createValuePredicate());
  }

  private Predicate<ScalarValue> createValuePredicate() {
    if (PartitionBounds.isOrdered(field, source.type())) {
      ColumnBounds partition = PartitionBounds.convertValue(field, source.type(), partitionValue);
      return value -> containsBounds(partition, ColumnBounds.ofConstant(value));
    }
    return value ->
        Objects.equals(
            partitionValue,
            value.isNull()
                ? null
                : IcebergTypes.applyTransform(
                    field.transform(),
                    source.type(),
                    IcebergTypes.toIcebergValue(source.type(), value)));
  }

  /** A partition with unknown bounds is never pruned, so it contains all values. */
  private boolean containsBounds(ColumnBounds partition, ColumnBounds values) {
    if (values.mayHaveNulls() && !partition.mayHaveNulls()) {
      return false;
    }
    return !values.mayHaveValues()
        || (partition.mayHaveValues()
            && (partition.min().isNull() || isAtMost(partition.min(), values.min()))
            && (partition.max().isNull() || isAtMost(values.max(), partition.max())));
  }

  private boolean isAtMost(ScalarValue first, ScalarValue second) {
    return !first.isNull()
        && !second.isNull()
        && ValueOrder.compareValues(IcebergTypes.toSqlType(source.type()), first, second) <= 0;
  }

  private TableColumn createColumn() {
    return TableColumn.of(source.name(), IcebergTypes.toSqlType(source.type()));
  }
}
