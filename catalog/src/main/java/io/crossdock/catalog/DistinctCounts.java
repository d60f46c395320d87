package io.crossdock.catalog;

import io.crossdock.plan.table.DistinctSketch;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps one merged sketch for each column in the table's properties. Removing rows does not shrink
 * a sketch; only an overwrite resets it.
 */
final class DistinctCounts {
  static final String PROPERTY_PREFIX = "crossdock.distinct-sketch.v1.";

  private DistinctCounts() {}

  /** Returns 0 if the column has no sketch. */
  static long estimateDistinctCount(Map<String, String> properties, int fieldId) {
    return readSketch(properties, fieldId).estimateDistinctCount();
  }

  /** Returns the properties to set for {@code change}. */
  static Map<String, String> mergeSketches(
      Map<String, String> properties, List<TableColumn> columns, TableChange change) {
    Map<Integer, DistinctSketch> sketches = new HashMap<>();
    for (TableColumn column : columns) {
      sketches.put(
          column.fieldId(),
          readSketch(change.replacesAllFiles() ? Map.of() : properties, column.fieldId()));
    }
    for (WrittenFile file : change.addedFiles()) {
      for (WrittenFile.ColumnMetrics metrics : file.columns()) {
        DistinctSketch sketch = sketches.get(metrics.fieldId());
        if (sketch != null) {
          sketch.mergeRegisters(metrics.distinctSketch());
        }
      }
    }
    Map<String, String> updates = new HashMap<>();
    sketches.forEach((fieldId, sketch) ->
        updates.put(
            PROPERTY_PREFIX + fieldId, Base64.getEncoder().encodeToString(sketch.getRegisters())));
    return updates;
  }

  private static DistinctSketch readSketch(Map<String, String> properties, int fieldId) {
    DistinctSketch sketch = new DistinctSketch();
    sketch.mergeRegisters(
        Base64.getDecoder().decode(properties.getOrDefault(PROPERTY_PREFIX + fieldId, "")));
    return sketch;
  }
}
