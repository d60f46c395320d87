package io.crossdock.parquet.format;

import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** What Spark records in a footer's key-value metadata about its dates and timestamps. */
final class SparkMetadata {
  private static final String KEY_PREFIX = "org.apache.spark.";

  private final Map<String, String> values = new HashMap<>();

  SparkMetadata(List<KeyValue> entries) {
    for (KeyValue entry : entries) {
      if (entry.key.startsWith(KEY_PREFIX)) {
        values.put(
            entry.key.substring(KEY_PREFIX.length()), Objects.requireNonNullElse(entry.value, ""));
      }
    }
  }

  /** Spark stores only instants as INT96, whereas Impala and PyArrow also store local times. */
  DataType getInt96Type() {
    return values.isEmpty() ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
  }

  /**
   * Returns null for the proleptic Gregorian calendar: the default since Spark 3.0, and for INT96
   * since 3.1.
   */
  @Nullable HybridCalendar findCalendar(Type storageType, DataType type) {
    if (values.isEmpty() || (type.kind() != TypeKind.DATE && type.kind() != TypeKind.TIMESTAMPTZ)) {
      return null;
    }
    // The oldest versions record their schema, but no version.
    String version = values.getOrDefault("version", "2.");
    boolean isLegacy =
        version.startsWith("2.")
            || (storageType == Type.INT96
                ? version.startsWith("3.0.") || values.containsKey("legacyINT96")
                : values.containsKey("legacyDateTime"));
    return isLegacy ? new HybridCalendar(values.get("timeZone")) : null;
  }
}
