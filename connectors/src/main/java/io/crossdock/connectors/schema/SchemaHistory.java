package io.crossdock.connectors.schema;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * What this process has seen of the schema ids of one topic. It outlives the readers, which each
 * restart of a job replaces. Thread-safe.
 */
record SchemaHistory(String registryUrl, String topicId) {
  private static final int MAX_ENTRY_COUNT = 10_000;

  private record Key(SchemaHistory history, int schemaId) {}

  private record RecordLocation(int partitionId, long offset) {}

  private static final ConcurrentMap<Key, HashCode> SCHEMA_DIGESTS =
      CacheBuilder.newBuilder().maximumSize(MAX_ENTRY_COUNT).<Key, HashCode>build().asMap();

  private static final ConcurrentMap<SchemaHistory, Integer> LATEST_IDS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .<SchemaHistory, Integer>build()
          .asMap();

  private static final ConcurrentMap<Key, RecordLocation> FIRST_UNKNOWN_RECORDS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterAccess(Duration.ofDays(1))
          .<Key, RecordLocation>build()
          .asMap();

  /** Returns false if {@code schemaId} had another text before. */
  boolean recordSchema(int schemaId, String text) {
    HashCode digest = Hashing.sha256().hashString(text, StandardCharsets.UTF_8);
    LATEST_IDS.put(this, schemaId);
    return SCHEMA_DIGESTS.computeIfAbsent(new Key(this, schemaId), _ -> digest).equals(digest);
  }

  boolean hasSchema(int schemaId) {
    return SCHEMA_DIGESTS.containsKey(new Key(this, schemaId));
  }

  /** Returns the id of the latest {@link #recordSchema}, if any. */
  @Nullable Integer findLatestId() {
    return LATEST_IDS.get(this);
  }

  /** Returns false if another record had the unknown {@code schemaId} before. */
  boolean recordUnknownId(int schemaId, int partitionId, long offset) {
    RecordLocation location = new RecordLocation(partitionId, offset);
    return FIRST_UNKNOWN_RECORDS
        .computeIfAbsent(new Key(this, schemaId), _ -> location)
        .equals(location);
  }
}
