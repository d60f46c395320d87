package io.crossdock.metadata;

import java.util.Optional;
import java.util.SortedMap;

/** Read access to the replicated metadata. */
public interface MetadataView {
  /** Returns the value of {@code key}, if it exists. */
  <V> Optional<V> get(Keyspace<V> keyspace, String key);

  /** Returns all entries of {@code keyspace} in key order. */
  <V> SortedMap<String, V> list(Keyspace<V> keyspace);

  /** Returns the entries from {@code firstKey} to before {@code endKey}. */
  default <V> SortedMap<String, V> listRange(Keyspace<V> keyspace, String firstKey, String endKey) {
    return list(keyspace).subMap(firstKey, endKey);
  }
}
