package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.ScalarValue;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The bounds and NULL counts of a whole table, for the optimizer. They are table properties into
 * which each commit merges its new files, so that planning reads no manifest for them. Removed rows
 * stay in the totals until they are a fifth of the counted rows; that commit reads the manifests.
 *
 * @param countedRowCount the rows that {@code summaries} describe, removed ones included
 */
record ColumnTotals(long countedRowCount, Map<NestedField, ColumnSummary> summaries) {
  static final String PROPERTY_PREFIX = "crossdock.column-totals.v1.";
  private static final String ROW_COUNT_PROPERTY = PROPERTY_PREFIX + "rows";
  private static final double MIN_LIVE_ROW_FRACTION = 0.8;
  private static final String UNKNOWN_BOUND = "?";

  /** Reads the manifests only if no commit has stored the totals yet. */
  static ColumnTotals loadTotals(IcebergTable table) {
    return !table.isForeign() && table.getMetadata().properties().containsKey(ROW_COUNT_PROPERTY)
        ? parseProperties(table.getMetadata(), table.getMetadata().properties())
        : readManifests(table.getMetadata(), table.getDataManifests());
  }

  /** Updates the totals of {@code staged} after the snapshot that added {@code addedFiles}. */
  static void updateTotals(
      StagedTable staged, List<DataFile> addedFiles, boolean replacesAllFiles) {
    ColumnTotals previous =
        parseProperties(
            staged.current(), replacesAllFiles ? Map.of() : staged.current().properties());
    long countedRowCount =
        previous.countedRowCount + addedFiles.stream().mapToLong(DataFile::recordCount).sum();
    long storedRowCount = staged.toVersion().countStoredRows();
    if (countedRowCount < storedRowCount
        || countedRowCount * MIN_LIVE_ROW_FRACTION > storedRowCount) {
      recomputeTotals(staged);
      return;
    }
    for (DataFile file : addedFiles) {
      previous.summaries.replaceAll(
          (field, total) -> total.merge(field, ColumnSummary.decodeMetrics(file, field)));
    }
    staged.setProperties(new ColumnTotals(countedRowCount, previous.summaries).formatProperties());
  }

  static void recomputeTotals(StagedTable staged) {
    staged.removeProperties(name -> name.startsWith(PROPERTY_PREFIX));
    staged.setProperties(
        readManifests(staged.current(), staged.toVersion().getDataManifests()).formatProperties());
  }

  ColumnBounds getBounds(NestedField field) {
    return requireNonNull(summaries.get(field)).bounds();
  }

  double getNullFraction(NestedField field) {
    return Math.min(
        1,
        (double) requireNonNull(summaries.get(field)).nullCount() / Math.max(1, countedRowCount));
  }

  private static List<NestedField> listFields(TableMetadata metadata) {
    return metadata.schema().columns().stream()
        .filter(field -> field.type().isPrimitiveType())
        .toList();
  }

  private static ColumnTotals readManifests(TableMetadata metadata, List<Manifest> manifests) {
    List<NestedField> fields = listFields(metadata);
    Map<NestedField, ColumnSummary> totals = new HashMap<>();
    fields.forEach(field -> totals.put(field, ColumnSummary.EMPTY));
    ConcurrentCalls.mapLazily(manifests, manifest -> manifest.summarizeColumns(fields))
        .forEachOrdered(part ->
            totals.replaceAll(
                (field, total) -> total.merge(field, requireNonNull(part.get(field)))));
    return new ColumnTotals(manifests.stream().mapToLong(Manifest::countRows).sum(), totals);
  }

  private static ColumnTotals parseProperties(
      TableMetadata metadata, Map<String, String> properties) {
    long rowCount = PropertyUtil.propertyAsLong(properties, ROW_COUNT_PROPERTY, 0);
    Map<NestedField, ColumnSummary> summaries = new HashMap<>();
    for (NestedField field : listFields(metadata)) {
      String text = properties.get(PROPERTY_PREFIX + field.fieldId());
      // A column without a property was added after the counted rows.
      summaries.put(
          field,
          text == null
              ? new ColumnSummary(ColumnBounds.ONLY_NULLS, rowCount)
              : parseSummary(field, text));
    }
    return new ColumnTotals(rowCount, summaries);
  }

  private static ColumnSummary parseSummary(NestedField field, String text) {
    List<String> parts = Splitter.on(',').splitToList(text);
    return new ColumnSummary(
        new ColumnBounds(
            parseBound(field, parts.get(0)),
            parseBound(field, parts.get(1)),
            true,
            Boolean.parseBoolean(parts.get(2))),
        Long.parseLong(parts.get(3)));
  }

  private static ScalarValue parseBound(NestedField field, String text) {
    return IcebergTypes.decodeBound(
        field.type(),
        text.equals(UNKNOWN_BOUND) ? null : ByteBuffer.wrap(Base64.getDecoder().decode(text)));
  }

  private Map<String, String> formatProperties() {
    Map<String, String> properties = new HashMap<>();
    properties.put(ROW_COUNT_PROPERTY, Long.toString(countedRowCount));
    summaries.forEach((field, summary) ->
        properties.put(
            PROPERTY_PREFIX + field.fieldId(),
            String.join(
                ",",
                formatBound(field, summary.bounds().min()),
                formatBound(field, summary.bounds().max()),
                Boolean.toString(summary.bounds().mayHaveValues()),
                Long.toString(summary.nullCount()))));
    return properties;
  }

  private static String formatBound(NestedField field, ScalarValue bound) {
    return bound.isNull()
        ? UNKNOWN_BOUND
        : Base64.getEncoder()
            .encodeToString(ByteBuffers.toByteArray(IcebergTypes.encodeBound(field.type(), bound)));
  }
}
