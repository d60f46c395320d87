package io.crossdock.master.catalog;

import io.crossdock.master.cluster.MasterRegistration;
import io.crossdock.master.cluster.PeriodicTask;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on the leader: aborts the writes of failed masters, and deletes {@link Garbage} that no
 * statement can read any more.
 */
public final class GarbageCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A cancelled task may still finish a file, so directories are deleted again this much later. */
  static final int SECOND_DELETION_ROUNDS = 60;

  private final MetadataLog log;
  private final BlobStore blobStore;
  private final ToLongFunction<String> oldestPinnedIndexByMaster;
  private final PeriodicTask task = new PeriodicTask();
  private final Map<String, Long> firstDeletionRounds = new HashMap<>();
  private long round;

  public GarbageCollector(
      MetadataLog log, BlobStore blobStore, ToLongFunction<String> oldestPinnedIndexByMaster) {
    this.log = log;
    this.blobStore = blobStore;
    this.oldestPinnedIndexByMaster = oldestPinnedIndexByMaster;
  }

  public void start() {
    task.start("garbage-collector", INTERVAL, this::runRound);
  }

  void runRound() {
    round++;
    if (log.isLeader()) {
      abortOrphanedWrites();
      deleteGarbage();
    }
  }

  private void abortOrphanedWrites() {
    log.update(transaction ->
        transaction
            .getSnapshot()
            .list(WriteIntent.KEYSPACE)
            .forEach((writeId, intent) -> {
              if (intent.isOrphaned(transaction)) {
                WriteIntent.abortWrite(transaction, writeId);
              }
            }));
  }

  private void deleteGarbage() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    long oldestIndex = findOldestPinnedIndex(snapshot);
    SortedMap<String, Garbage> entries = snapshot.list(Garbage.KEYSPACE);
    firstDeletionRounds.keySet().retainAll(entries.keySet());
    List<String> finishedKeys = new ArrayList<>();
    entries.forEach((key, garbage) -> {
      Long firstRound = firstDeletionRounds.get(key);
      if (snapshot.getVersion(Garbage.KEYSPACE.name(), key) > oldestIndex
          || (firstRound != null && round - firstRound < SECOND_DELETION_ROUNDS)) {
        return;
      }
      try {
        deleteFiles(garbage);
        if (firstRound != null || garbage.directories().isEmpty()) {
          finishedKeys.add(key);
        } else {
          firstDeletionRounds.put(key, round);
        }
      } catch (IOException e) {
        LOGGER.warn("Deletion of garbage {} failed and will be repeated", key, e);
      }
    });
    if (!finishedKeys.isEmpty()) {
      log.update(
          transaction -> finishedKeys.forEach(key -> transaction.remove(Garbage.KEYSPACE, key)));
    }
  }

  private long findOldestPinnedIndex(MetadataSnapshot snapshot) {
    long localIndex =
        MasterRegistration.listLive(snapshot).stream()
            .map(MasterRegistration::name)
            .mapToLong(oldestPinnedIndexByMaster)
            .min()
            .orElse(0);
    // A pin is made durable before its master releases it, so the log is read second.
    return log.readSnapshot().list(SnapshotPins.DURABLE_PINS).values().stream()
        .mapToLong(SnapshotPins.DurablePin::index)
        .reduce(localIndex, Math::min);
  }

  private void deleteFiles(Garbage garbage) throws IOException {
    for (String file : garbage.files()) {
      blobStore.delete(file);
    }
    // Names are compared, because one file has several spellings of its location.
    Set<String> retainedNames =
        garbage.retainedFiles().stream()
            .map(GarbageCollector::getFileName)
            .collect(Collectors.toSet());
    for (String directory : garbage.directories()) {
      if (retainedNames.isEmpty()) {
        blobStore.deleteDirectory(directory);
        continue;
      }
      for (BlobInfo blob : blobStore.list(directory)) {
        if (!retainedNames.contains(getFileName(blob.location()))) {
          blobStore.delete(blob.location());
        }
      }
    }
  }

  private static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  @Override
  public void close() {
    task.close();
  }
}
