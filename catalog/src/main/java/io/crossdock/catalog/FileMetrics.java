package io.crossdock.catalog;

import com.google.common.collect.Maps;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.plan.table.WrittenFile.ColumnMetrics;
import io.crossdock.vector.ScalarValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.util.ByteBuffers;

/**
 * Builds the metrics of the files of one commit. Hash maps would take 340 bytes per file and
 * column, so the maps are views of lists, and files share the index from field id to position. Not
 * thread-safe.
 */
final class FileMetrics {
  private final Schema schema;
  private final Map<Map<Integer, Integer>, Map<Integer, Integer>> sharedIndexes = new HashMap<>();

  FileMetrics(Schema schema) {
    this.schema = schema;
  }

  /**
   * Iceberg's evaluator excludes a file from {@code x > 1} by its upper bound, or if it has only
   * NaN, although SQL orders NaN above all numbers. So such a file lacks that bound or count.
   */
  Metrics convertMetrics(WrittenFile file) {
    List<ColumnMetrics> columns = file.columns();
    Map<Integer, ColumnMetrics> all = indexColumns(columns, _ -> true);
    return new Metrics(
        file.rowCount(),
        Maps.transformValues(all, ColumnMetrics::sizeBytes),
        Maps.transformValues(all, _ -> file.rowCount()),
        Maps.transformValues(all, ColumnMetrics::nullCount),
        Maps.transformValues(
            indexColumns(
                columns,
                column ->
                    IcebergTypes.toSqlType(schema.findType(column.fieldId())).isFloatingPoint()
                        && (column.nanCount() == 0 || column.nanCount() < file.rowCount())),
            ColumnMetrics::nanCount),
        encodeBounds(columns, ColumnMetrics::lowerBound),
        encodeBounds(
            columns, column -> column.nanCount() > 0 ? ScalarValue.ofNull() : column.upperBound()));
  }

  /** Like {@link #compactMap}, without a buffer object per value. */
  Map<Integer, ByteBuffer> compactBounds(Map<Integer, ByteBuffer> bounds) {
    return Maps.transformValues(
        compactMap(Maps.transformValues(bounds, ByteBuffers::toByteArray)), ByteBuffer::wrap);
  }

  /** Returns an equal map that has only a list of its own. */
  <T> Map<Integer, T> compactMap(Map<Integer, T> valuesByFieldId) {
    Map<Integer, Integer> index = new HashMap<>();
    List<T> values = new ArrayList<>(valuesByFieldId.size());
    valuesByFieldId.forEach((fieldId, value) -> {
      index.put(fieldId, values.size());
      values.add(value);
    });
    return Maps.transformValues(shareIndex(index), values::get);
  }

  private Map<Integer, ByteBuffer> encodeBounds(
      List<ColumnMetrics> columns, Function<ColumnMetrics, ScalarValue> bound) {
    return Maps.transformValues(
        indexColumns(
            columns,
            column ->
                IcebergTypes.hasPortableBounds(schema.findType(column.fieldId()))
                    && !bound.apply(column).isNull()),
        column -> IcebergTypes.encodeBound(schema.findType(column.fieldId()), bound.apply(column)));
  }

  /** Omits the columns that the schema lacks: those of row lineage, and dropped ones. */
  private Map<Integer, ColumnMetrics> indexColumns(
      List<ColumnMetrics> columns, Predicate<ColumnMetrics> isIncluded) {
    Map<Integer, Integer> index = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (schema.findType(columns.get(i).fieldId()) != null && isIncluded.test(columns.get(i))) {
        index.put(columns.get(i).fieldId(), i);
      }
    }
    return Maps.transformValues(shareIndex(index), columns::get);
  }

  private Map<Integer, Integer> shareIndex(Map<Integer, Integer> index) {
    return sharedIndexes.computeIfAbsent(index, Function.identity());
  }
}
