package io.crossdock.parquet.format;

import io.crossdock.vector.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.format.KeyValue;

/**
 * The SQL types that are stored as another type. A table records them in its properties, and an
 * exported file in the key-value metadata of its footer.
 */
public final class RecordedTypes {
  private static final String KEY_PREFIX = "crossdock.leaf-type.";

  /** The type that a file's schema has for each recorded type. */
  private static final Map<DataType, DataType> STORED_TYPES =
      Map.of(
          DataType.SMALLINT, DataType.INTEGER,
          DataType.JSON, DataType.TEXT,
          DataType.JSONB, DataType.TEXT,
          DataType.INTERVAL, DataType.BYTEA);

  private final Map<String, String> kindNamesByKey = new HashMap<>();

  RecordedTypes(List<KeyValue> entries) {
    entries.forEach(entry -> kindNamesByKey.put(entry.key, entry.value));
  }

  /** Returns nothing if the schema's type is that of the leaf. */
  public static Optional<KeyValue> createEntry(int leafIndex, DataType type) {
    return STORED_TYPES.containsKey(type)
        ? Optional.of(new KeyValue(KEY_PREFIX + leafIndex).setValue(type.kind().name()))
        : Optional.empty();
  }

  /** Ignores an entry that contradicts {@code storedType}. */
  DataType getType(int leafIndex, DataType storedType) {
    String kindName = kindNamesByKey.get(KEY_PREFIX + leafIndex);
    return STORED_TYPES.keySet().stream()
        .filter(type ->
            type.kind().name().equals(kindName) && storedType.equals(STORED_TYPES.get(type)))
        .findAny()
        .orElse(storedType);
  }
}
