package io.crossdock.master.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.sql.QualifiedName;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a client's query reads a cached version of a table, while the same statement has
 * loaded a later one in order to replace it. The commit names only the later one. A query of an
 * older snapshot by its id differs, because it has loaded the current version too. Thread-safe.
 */
final class ClientReads {
  private static final int MAX_ENTRY_COUNT = 20_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

  private record Key(String userName, String sessionId, QualifiedName tableName) {}

  private record Version(String metadataLocation, OptionalLong snapshotId) {}

  /**
   * The last two versions that a session has received.
   *
   * @param cached an earlier one that it has scanned, and that a repeated statement scans again
   * @param hasScannedCached whether it has done so since its last statement loaded the table
   */
  private record Reads(
      Version latest, Version previous, @Nullable Version cached, boolean hasScannedCached) {
    Reads withScan(OptionalLong snapshotId) {
      if (latest.snapshotId.equals(snapshotId)) {
        return hasScannedCached ? this : new Reads(latest, previous, null, false);
      }
      return Stream.concat(Stream.of(previous), Stream.ofNullable(cached))
          .filter(version -> version.snapshotId.equals(snapshotId))
          .findFirst()
          .map(version -> new Reads(latest, previous, version, true))
          .orElse(this);
    }
  }

  private final Cache<Key, Reads> readsByKey =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .build();

  void recordLoad(ExternalCatalog.Client client, QualifiedName name, IcebergTable table) {
    Version version = new Version(table.getMetadataLocation(), table.findSnapshotId());
    findKey(client, name)
        .ifPresent(key ->
            readsByKey
                .asMap()
                .merge(
                    key,
                    new Reads(version, version, null, false),
                    (old, _) -> new Reads(version, old.latest, old.cached, old.hasScannedCached)));
  }

  void recordScan(ExternalCatalog.Client client, QualifiedName name, long snapshotId) {
    updateReads(client, name, reads -> reads.withScan(OptionalLong.of(snapshotId)));
  }

  void startStatement(ExternalCatalog.Client client, QualifiedName name) {
    updateReads(
        client, name, reads -> new Reads(reads.latest, reads.previous, reads.cached, false));
  }

  /** Returns the metadata location of the cached version that the current statement has scanned. */
  Optional<String> findStaleRead(ExternalCatalog.Client client, QualifiedName name) {
    return findKey(client, name)
        .map(readsByKey::getIfPresent)
        .filter(Reads::hasScannedCached)
        .map(Reads::cached)
        .map(Version::metadataLocation);
  }

  private void updateReads(
      ExternalCatalog.Client client, QualifiedName name, UnaryOperator<Reads> update) {
    findKey(client, name)
        .ifPresent(key -> readsByKey.asMap().computeIfPresent(key, (_, old) -> update.apply(old)));
  }

  private static Optional<Key> findKey(ExternalCatalog.Client client, QualifiedName name) {
    return Optional.ofNullable(client.sessionId()).map(id -> new Key(client.userName(), id, name));
  }
}
