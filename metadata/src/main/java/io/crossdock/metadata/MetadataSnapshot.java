package io.crossdock.metadata;

import io.crossdock.rpc.RecordCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The immutable state of the metadata after the log entry {@link #getIndex()}. Thread-safe. */
public final class MetadataSnapshot implements MetadataView {
  public static final MetadataSnapshot EMPTY = new MetadataSnapshot(0, Map.of());

  private static final Contents NO_CONTENTS = new Contents(0, Collections.emptySortedMap());

  /** The serializable form of one keyspace. */
  public record StoredKeyspace(String name, long version, List<StoredEntry> entries) {}

  /** The serializable form of one entry. */
  public record StoredEntry(String key, long version, byte[] value) {}

  private record Contents(long version, SortedMap<String, Entry> entries) {}

  private static final class Entry {
    private final long version;
    private final byte[] bytes;
    private volatile @Nullable Object decoded;

    Entry(long version, byte[] bytes) {
      this.version = version;
      this.bytes = bytes;
    }

    <V> V getValue(Keyspace<V> keyspace) {
      Object value = decoded;
      if (value == null) {
        value = keyspace.decoder().apply(bytes);
        decoded = value;
      }
      return keyspace.valueType().cast(value);
    }
  }

  private final long index;
  private final Map<String, Contents> keyspaces;

  private MetadataSnapshot(long index, Map<String, Contents> keyspaces) {
    this.index = index;
    this.keyspaces = keyspaces;
  }

  /** Returns the log index of the last command that this snapshot reflects. */
  public long getIndex() {
    return index;
  }

  @Override
  public <V> Optional<V> get(Keyspace<V> keyspace, String key) {
    return Optional.ofNullable(getContents(keyspace.name()).entries().get(key))
        .map(entry -> entry.getValue(keyspace));
  }

  @Override
  public <V> SortedMap<String, V> list(Keyspace<V> keyspace) {
    return decodeEntries(keyspace, getContents(keyspace.name()).entries());
  }

  @Override
  public <V> SortedMap<String, V> listRange(Keyspace<V> keyspace, String firstKey, String endKey) {
    return decodeEntries(keyspace, getContents(keyspace.name()).entries().subMap(firstKey, endKey));
  }

  private static <V> SortedMap<String, V> decodeEntries(
      Keyspace<V> keyspace, SortedMap<String, Entry> entries) {
    SortedMap<String, V> values = new TreeMap<>();
    entries.forEach((key, entry) -> values.put(key, entry.getValue(keyspace)));
    return values;
  }

  /**
   * Decodes the value of {@code key} as {@code type}, which can have components of earlier
   * releases.
   */
  public <T> Optional<T> decodeAs(Keyspace<?> keyspace, String key, Class<T> type) {
    return Optional.ofNullable(getContents(keyspace.name()).entries().get(key))
        .map(entry -> RecordCodec.decode(entry.bytes, type));
  }

  /** Returns the log index of the last write to {@code key}, or to any key if it is null. */
  public long getVersion(String keyspace, @Nullable String key) {
    Contents contents = getContents(keyspace);
    if (key == null) {
      return contents.version();
    }
    Entry entry = contents.entries().get(key);
    return entry == null ? 0 : entry.version;
  }

  /** Returns a snapshot for reading only, in which {@code keyspace} is as in {@code older}. */
  public MetadataSnapshot withKeyspaceOf(MetadataSnapshot older, Keyspace<?> keyspace) {
    return withContents(keyspace, older.getContents(keyspace.name()));
  }

  /**
   * Returns a snapshot for reading only, in which {@code keyspace} also has {@code valuesByKey}, as
   * if its last log entry had written them.
   */
  public <V> MetadataSnapshot withEntries(Keyspace<V> keyspace, Map<String, V> valuesByKey) {
    if (valuesByKey.isEmpty()) {
      return this;
    }
    SortedMap<String, Entry> entries = new TreeMap<>(getContents(keyspace.name()).entries());
    valuesByKey.forEach(
        (key, value) -> entries.put(key, new Entry(index, RecordCodec.encode(value))));
    return withContents(keyspace, new Contents(index, entries));
  }

  private MetadataSnapshot withContents(Keyspace<?> keyspace, Contents contents) {
    Map<String, Contents> next = new HashMap<>(keyspaces);
    next.put(keyspace.name(), contents);
    return new MetadataSnapshot(index, next);
  }

  /** Returns the size of the encoded value of {@code key}; 0 if it is absent. */
  int getValueBytes(String keyspace, String key) {
    Entry entry = getContents(keyspace).entries().get(key);
    return entry == null ? 0 : entry.bytes.length;
  }

  long countValueBytes() {
    return keyspaces.values().stream()
        .flatMap(contents -> contents.entries().values().stream())
        .mapToLong(entry -> entry.bytes.length)
        .sum();
  }

  MetadataSnapshot applyWrites(long logIndex, List<MetadataCommand.Write> writes) {
    Map<String, Contents> next = new HashMap<>(keyspaces);
    for (MetadataCommand.Write write : writes) {
      Contents contents = next.getOrDefault(write.keyspace(), NO_CONTENTS);
      if (contents.version() != logIndex) {
        contents = new Contents(logIndex, new TreeMap<>(contents.entries()));
        next.put(write.keyspace(), contents);
      }
      byte[] value = write.value();
      if (value == null) {
        contents.entries().remove(write.key());
      } else {
        contents.entries().put(write.key(), new Entry(logIndex, value));
      }
    }
    return new MetadataSnapshot(logIndex, next);
  }

  public List<StoredKeyspace> exportKeyspaces() {
    List<StoredKeyspace> stored = new ArrayList<>();
    keyspaces.forEach((name, contents) -> {
      List<StoredEntry> entries = new ArrayList<>();
      contents
          .entries()
          .forEach((key, entry) -> entries.add(new StoredEntry(key, entry.version, entry.bytes)));
      stored.add(new StoredKeyspace(name, contents.version(), entries));
    });
    return stored;
  }

  static MetadataSnapshot importKeyspaces(long index, List<StoredKeyspace> stored) {
    Map<String, Contents> keyspaces = new HashMap<>();
    for (StoredKeyspace keyspace : stored) {
      SortedMap<String, Entry> entries = new TreeMap<>();
      for (StoredEntry entry : keyspace.entries()) {
        entries.put(entry.key(), new Entry(entry.version(), entry.value()));
      }
      keyspaces.put(keyspace.name(), new Contents(keyspace.version(), entries));
    }
    return new MetadataSnapshot(index, keyspaces);
  }

  private Contents getContents(String keyspace) {
    return keyspaces.getOrDefault(keyspace, NO_CONTENTS);
  }
}
