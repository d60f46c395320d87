package io.crossdock.metastore.garbage;

import com.google.common.collect.Iterables;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the deleted files whose versions the bucket has refused to delete, and repeats the request
 * until it succeeds. Many files become one entry for the whole warehouse, so that a permanent
 * refusal takes bounded space. Only {@link #addRefusal} and the static methods are thread-safe.
 */
public final class RetainedVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedVersions.class);
  static final int MAX_ENTRY_COUNT = 1000;
  private static final int MAX_RETRY_ROUNDS = 60;

  /** An attempt at the warehouse lists its objects. */
  private static final int MAX_WAREHOUSE_RETRY_ROUNDS = 600;

  /** By the argument of {@link BlobStore#deleteRetainedVersions}, from cluster version 5. */
  static final Keyspace<Refusal> KEYSPACE = new Keyspace<>("retained_versions", Refusal.class);

  record Refusal(String cause) {}

  /** {@code failedLocation} has ended the attempt, which started from {@code snapshot}. */
  private record Attempt(
      MetadataSnapshot snapshot, List<String> deletedLocations, @Nullable String failedLocation) {}

  private final MetadataLog log;
  private final BlobStore blobStore;
  private final String warehousePrefix;
  private final Executor executor;

  /** Guarded by this. */
  private final Map<String, Refusal> unloggedRefusals = new HashMap<>();

  private @Nullable CompletableFuture<Attempt> attempt;
  private String lastFailedLocation = "";
  private int retryRounds = 1;
  private int idleRoundCount;

  RetainedVersions(
      MetadataLog log, BlobStore blobStore, String warehouseLocation, Executor executor) {
    this.log = log;
    this.blobStore = blobStore;
    warehousePrefix = BlobStores.normalizeScheme(warehouseLocation).replaceFirst("/*$", "/");
    this.executor = executor;
  }

  /**
   * Returns why deleted files stay in the bucket, if they do. It also deletes an empty object in
   * {@code directory}, because no earlier deletion may have met the refusal. Blocks.
   */
  public static Optional<String> findRefusal(
      MetadataSnapshot snapshot, BlobStore blobStore, String directory) {
    if (!BlobStores.isRemote(directory)) {
      return Optional.empty();
    }
    String location = directory + "/deletion-probe";
    try {
      blobStore.writeAll(location, new byte[0]);
    } catch (IOException failure) {
      // A full warehouse must not prevent the expiry that frees it.
      LOGGER.warn("Cannot write {}: {}", location, failure.toString());
    }
    try {
      blobStore.deletePermanently(location);
    } catch (IOException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
    return snapshot.list(KEYSPACE).values().stream().map(Refusal::cause).findFirst();
  }

  synchronized void addRefusal(String location, String cause) {
    if (location.startsWith(warehousePrefix)) {
      unloggedRefusals.put(
          unloggedRefusals.size() < MAX_ENTRY_COUNT ? location : warehousePrefix,
          new Refusal(cause));
    }
  }

  /** Must precede the removal of the refused files' garbage from the log. */
  void logRefusals() {
    Map<String, Refusal> refusals;
    synchronized (this) {
      refusals = Map.copyOf(unloggedRefusals);
    }
    if (!refusals.isEmpty()) {
      log.update(transaction -> putRefusals(transaction, refusals));
      synchronized (this) {
        // An equal refusal that was added meanwhile can follow the start of an attempt.
        refusals.forEach((location, refusal) ->
            unloggedRefusals.computeIfPresent(
                location, (_, current) -> current == refusal ? null : current));
      }
    }
  }

  private void putRefusals(MetadataTransaction transaction, Map<String, Refusal> refusals) {
    Map<String, Refusal> logged = transaction.list(KEYSPACE);
    if (logged.containsKey(warehousePrefix) || logged.size() + refusals.size() > MAX_ENTRY_COUNT) {
      List.copyOf(logged.keySet()).forEach(location -> transaction.remove(KEYSPACE, location));
      transaction.put(KEYSPACE, warehousePrefix, refusals.values().iterator().next());
    } else {
      refusals.forEach((location, refusal) -> transaction.put(KEYSPACE, location, refusal));
    }
  }

  /** Runs on the leader. The delay between failed attempts doubles. */
  void retryDeletions() {
    if (attempt != null && attempt.isDone()) {
      Attempt finished = attempt.join();
      attempt = null;
      finishAttempt(finished);
    }
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    if (attempt == null && !snapshot.list(KEYSPACE).isEmpty() && ++idleRoundCount >= retryRounds) {
      idleRoundCount = 0;
      // The file that has failed is last, so that one locked object stops no other.
      NavigableSet<String> locations = new TreeSet<>(snapshot.list(KEYSPACE).keySet());
      Iterable<String> ordered =
          Iterables.concat(
              locations.tailSet(lastFailedLocation, false),
              locations.headSet(lastFailedLocation, true));
      attempt = CompletableFuture.supplyAsync(() -> deleteVersions(snapshot, ordered), executor);
    }
  }

  private Attempt deleteVersions(MetadataSnapshot snapshot, Iterable<String> locations) {
    List<String> deleted = new ArrayList<>();
    for (String location : locations) {
      try {
        blobStore.deleteRetainedVersions(location);
        deleted.add(location);
      } catch (IOException | RuntimeException failure) {
        LOGGER.warn(
            "Versions of deleted files, which can have erased rows, stay at {}: {}",
            location,
            failure.getMessage());
        return new Attempt(snapshot, deleted, location);
      }
    }
    return new Attempt(snapshot, deleted, null);
  }

  private void finishAttempt(Attempt finished) {
    lastFailedLocation = Objects.requireNonNullElse(finished.failedLocation(), "");
    if (finished.deletedLocations().isEmpty()) {
      retryRounds =
          Math.min(
              2 * retryRounds,
              lastFailedLocation.equals(warehousePrefix)
                  ? MAX_WAREHOUSE_RETRY_ROUNDS
                  : MAX_RETRY_ROUNDS);
      return;
    }
    retryRounds = 1;
    log.update(transaction -> {
      for (String location : finished.deletedLocations()) {
        // The attempt does not cover a refusal that was logged after its start.
        if (transaction.get(KEYSPACE, location).isPresent()
            && transaction.getSnapshot().getVersion(KEYSPACE.name(), location)
                <= finished.snapshot().getIndex()) {
          transaction.remove(KEYSPACE, location);
        }
      }
    });
  }
}
