package io.crossdock.metadata;

import static java.util.Objects.requireNonNull;

import io.crossdock.rpc.RecordCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An optimistic, serializable transaction on a snapshot. It reads its own writes, and commits as
 * one log entry only if nothing that it read has changed. Not thread-safe.
 *
 * <p>{@link #list} makes any write to the keyspace a conflict. To read without a conflict check,
 * use {@link #getSnapshot()}.
 */
public final class MetadataTransaction implements MetadataView {
  private record Key(String keyspace, String key) {}

  /** A name, and the id of the committed {@link CatalogObject} or column that it resolved to. */
  public record Binding(String keyspace, String key, @Nullable String id) {
    /** Returns whether {@code other} resolves the same key to another object. */
    public boolean contradicts(Binding other) {
      return keyspace.equals(other.keyspace) && key.equals(other.key) && !equals(other);
    }
  }

  private final MetadataSnapshot snapshot;
  private final Set<MetadataCommand.Condition> conditions = new LinkedHashSet<>();
  private final Map<Key, Optional<Object>> writes = new LinkedHashMap<>();

  private @Nullable Set<Binding> bindings;
  private boolean isGuarded = true;
  private Consumer<CatalogObject> resolutionListener = _ -> {};
  private BiConsumer<CatalogObject, String> versionCheck = (_, _) -> {};

  public MetadataTransaction(MetadataSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  public MetadataSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public <V> Optional<V> get(Keyspace<V> keyspace, String key) {
    Key writeKey = new Key(keyspace.name(), key);
    boolean isWritten = writes.containsKey(writeKey);
    if (!isWritten) {
      addCondition(keyspace, key);
    }
    Optional<V> value =
        isWritten
            ? requireNonNull(writes.get(writeKey)).map(keyspace.valueType()::cast)
            : snapshot.get(keyspace, key);
    if (value.orElse(null) instanceof CatalogObject object) {
      resolutionListener.accept(object);
      if (!isWritten) {
        addBinding(new Binding(keyspace.name(), key, object.id()));
      }
    }
    return value;
  }

  /** {@code listener} receives every object that {@link #get} returns, committed or not. */
  public void setResolutionListener(Consumer<CatalogObject> listener) {
    resolutionListener = listener;
  }

  /** Sets the implementation of {@link #checkVersionReadable}, which by default accepts all. */
  public void setVersionCheck(BiConsumer<CatalogObject, String> check) {
    versionCheck = check;
  }

  /** Throws if files of the version of {@code table} at {@code metadataLocation} may be deleted. */
  public void checkVersionReadable(CatalogObject table, String metadataLocation) {
    versionCheck.accept(table, metadataLocation);
  }

  /** Adds {@code binding} to the result of the running {@link #applyChange}, if there is one. */
  public void addBinding(Binding binding) {
    if (bindings != null) {
      bindings.add(binding);
    }
  }

  /**
   * Applies {@code change}, and returns the committed objects that it resolved with {@link #get}.
   */
  public Set<Binding> applyChange(Consumer<MetadataTransaction> change) {
    Set<Binding> resolved = new HashSet<>();
    bindings = resolved;
    try {
      change.accept(this);
      return resolved;
    } finally {
      bindings = null;
    }
  }

  /** Returns a copy of this transaction on {@code later}, unless something that it read differs. */
  public Optional<MetadataTransaction> tryRebase(MetadataSnapshot later) {
    if (conditions.stream()
        .anyMatch(condition ->
            later.getVersion(condition.keyspace(), condition.key()) != condition.version())) {
      return Optional.empty();
    }
    MetadataTransaction copy = new MetadataTransaction(later);
    copy.conditions.addAll(conditions);
    copy.writes.putAll(writes);
    return Optional.of(copy);
  }

  @Override
  public <V> SortedMap<String, V> list(Keyspace<V> keyspace) {
    addCondition(keyspace, null);
    return listWithoutCondition(keyspace);
  }

  /** Like {@link #list}, but a concurrent write to {@code keyspace} is no conflict. */
  public <V> SortedMap<String, V> listWithoutCondition(Keyspace<V> keyspace) {
    SortedMap<String, V> values = snapshot.list(keyspace);
    writes.forEach((key, value) -> {
      if (key.keyspace().equals(keyspace.name())) {
        values.compute(key.key(), (_, _) -> value.map(keyspace.valueType()::cast).orElse(null));
      }
    });
    return values;
  }

  /** Sets {@code key}, whatever its current value, unless this transaction has also read it. */
  public <V> void put(Keyspace<V> keyspace, String key, V value) {
    writes.put(new Key(keyspace.name(), key), Optional.of(value));
  }

  /** Like {@link #put} for an encoded value, which this transaction must not read afterwards. */
  public void putEncoded(String keyspaceName, String key, byte[] value) {
    writes.put(new Key(keyspaceName, key), Optional.of(value));
  }

  public void remove(Keyspace<?> keyspace, String key) {
    removeEncoded(keyspace.name(), key);
  }

  /** Like {@link #remove}, for a keyspace whose value type is unknown. */
  public void removeEncoded(String keyspaceName, String key) {
    writes.put(new Key(keyspaceName, key), Optional.empty());
  }

  /** Exempts this transaction from the guard of its log, for the owner of what that protects. */
  public void skipGuard() {
    isGuarded = false;
  }

  public boolean isGuarded() {
    return isGuarded;
  }

  public boolean hasWrites() {
    return !writes.isEmpty();
  }

  /** Returns the keys of {@code keyspace} that this transaction sets or removes. */
  public List<String> listWrittenKeys(Keyspace<?> keyspace) {
    return writes.keySet().stream()
        .filter(key -> key.keyspace().equals(keyspace.name()))
        .map(Key::key)
        .toList();
  }

  /** Returns the log entry of this transaction. Throws 53000 beyond the {@link MetadataQuota}. */
  public MetadataCommand buildCommand(String commandId) {
    List<MetadataCommand.Write> encoded = new ArrayList<>();
    MetadataQuota quota = new MetadataQuota(snapshot);
    writes.forEach((key, value) -> {
      encoded.add(
          new MetadataCommand.Write(
              key.keyspace(),
              key.key(),
              value
                  .map(
                      object -> object instanceof byte[] bytes ? bytes : RecordCodec.encode(object))
                  .orElse(null)));
      quota.addWrite(encoded.getLast(), value.orElse(null) instanceof CatalogObject);
    });
    quota.checkLimit();
    return new MetadataCommand(
        ClusterVersion.getVersion(snapshot),
        commandId,
        snapshot.getIndex(),
        List.copyOf(conditions),
        encoded,
        0);
  }

  /** Returns a snapshot for reading only, which has the writes of this transaction. */
  public MetadataSnapshot previewCommit() {
    return snapshot.applyWrites(snapshot.getIndex() + 1, buildCommand("").writes());
  }

  private void addCondition(Keyspace<?> keyspace, @Nullable String key) {
    conditions.add(
        new MetadataCommand.Condition(
            keyspace.name(), key, snapshot.getVersion(keyspace.name(), key)));
  }
}
