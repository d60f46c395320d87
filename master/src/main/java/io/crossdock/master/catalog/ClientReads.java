package io.crossdock.master.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.sql.QualifiedName;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of a table that a client's query has scanned, which its commit does not name. It can
 * be a cached one, although the same statement has loaded a later one in order to replace it. A
 * query of an older snapshot by its id is ignored; it has loaded the current version too.
 * Thread-safe.
 */
final class ClientReads {
  private static final int MAX_ENTRY_COUNT = 20_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

  private record Key(String userName, String sessionId, QualifiedName tableName) {}

  /** {@code lastRewrite} is the table's entry of {@link Relations#LAST_REWRITES}. */
  record Version(
      String metadataLocation,
      OptionalLong snapshotId,
      long sequenceNumber,
      Optional<Relations.Rewrite> lastRewrite) {}

  /**
   * A query's read of {@code fileCount} data files.
   *
   * @param isCached whether the session had already received a later version
   */
  record Scan(Version version, long fileCount, boolean isCached) {}

  /** What one session knows of one table. */
  private static final class Reads {
    private Version latest;
    private Version previous;

    /**
     * An earlier version that the session has scanned, and that a repeated statement scans again.
     */
    private @Nullable Version cached;

    private @Nullable Scan scan;
    private int loadsSinceScan;

    /** The snapshot of the commit to which {@code scan} belongs. Its retries have the same id. */
    private OptionalLong committedId = OptionalLong.empty();

    Reads(Version first) {
      latest = first;
      previous = first;
    }

    synchronized void recordLoad(Version version) {
      previous = latest;
      latest = version;
    }

    synchronized void recordScan(OptionalLong snapshotId, long fileCount) {
      loadsSinceScan = 0;
      Optional<Version> version =
          Stream.concat(Stream.of(latest, previous), Stream.ofNullable(cached))
              .filter(candidate -> candidate.snapshotId.equals(snapshotId))
              .findFirst();
      if (version.isEmpty() || (scan != null && scan.isCached && committedId.isEmpty())) {
        return;
      }
      cached = version.filter(Predicate.not(latest::equals)).orElse(null);
      scan = new Scan(version.get(), fileCount, cached != null);
      committedId = OptionalLong.empty();
    }

    synchronized void recordStatementLoad() {
      scan = null;
      // A repeated replacement loads once. A second load is that of its query, or of a refresh.
      if (++loadsSinceScan > 1) {
        cached = null;
      }
    }

    synchronized Optional<Scan> claimScan(long snapshotId) {
      if (committedId.orElse(snapshotId) != snapshotId) {
        scan = null;
      }
      committedId = OptionalLong.of(snapshotId);
      return Optional.ofNullable(scan);
    }
  }

  private final Cache<Key, Reads> readsByKey =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .build();

  void recordLoad(ExternalCatalog.Client client, QualifiedName name, Version version) {
    findKey(client, name)
        .map(key -> readsByKey.asMap().computeIfAbsent(key, _ -> new Reads(version)))
        .ifPresent(reads -> reads.recordLoad(version));
  }

  void recordScan(
      ExternalCatalog.Client client, QualifiedName name, long snapshotId, long fileCount) {
    findReads(client, name)
        .ifPresent(reads -> reads.recordScan(OptionalLong.of(snapshotId), fileCount));
  }

  void startStatement(ExternalCatalog.Client client, QualifiedName name) {
    findReads(client, name).ifPresent(Reads::recordStatementLoad);
  }

  /** Returns the scan of the statement that commits the snapshot {@code snapshotId}. */
  Optional<Scan> claimScan(ExternalCatalog.Client client, QualifiedName name, long snapshotId) {
    return findReads(client, name).flatMap(reads -> reads.claimScan(snapshotId));
  }

  private Optional<Reads> findReads(ExternalCatalog.Client client, QualifiedName name) {
    return findKey(client, name).map(readsByKey::getIfPresent);
  }

  private static Optional<Key> findKey(ExternalCatalog.Client client, QualifiedName name) {
    return Optional.ofNullable(client.sessionId()).map(id -> new Key(client.userName(), id, name));
  }
}
