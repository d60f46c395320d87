package io.crossdock.master.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.SnapshotPins.PinnedFiles;
import io.crossdock.master.cluster.MasterRegistration;
import io.crossdock.master.cluster.PeriodicTask;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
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
  private final Function<String, PinnedFiles> pinsByMaster;
  private final PinnedVersions pinnedVersions;
  private final PeriodicTask task = new PeriodicTask();
  private final Map<String, Long> firstDeletionRounds = new HashMap<>();
  private long round;

  public GarbageCollector(
      MetadataLog log,
      BlobStore blobStore,
      TableStore tableStore,
      Function<String, PinnedFiles> pinsByMaster) {
    this.log = log;
    this.blobStore = blobStore;
    this.pinsByMaster = pinsByMaster;
    pinnedVersions = new PinnedVersions(tableStore);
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
    long oldestIndex = readPins(snapshot);
    SortedMap<String, Garbage> entries = snapshot.list(Garbage.KEYSPACE);
    firstDeletionRounds.keySet().retainAll(entries.keySet());
    List<String> finishedKeys = new ArrayList<>();
    Map<String, Garbage> remainders = new HashMap<>();
    entries.forEach((key, garbage) -> {
      Long firstRound = firstDeletionRounds.get(key);
      if (snapshot.getVersion(Garbage.KEYSPACE.name(), key) > oldestIndex
          || (firstRound != null && round - firstRound < SECOND_DELETION_ROUNDS)
          || garbage.directories().stream().anyMatch(pinnedVersions::containsDirectory)) {
        return;
      }
      try {
        List<String> pinnedFiles = deleteUnpinnedFiles(garbage.files());
        if (!pinnedFiles.isEmpty()) {
          if (pinnedFiles.size() < garbage.files().size()) {
            remainders.put(
                key, new Garbage(pinnedFiles, garbage.directories(), garbage.retainedFiles()));
          }
          return;
        }
        deleteDirectories(garbage);
        if (firstRound != null || garbage.directories().isEmpty()) {
          finishedKeys.add(key);
        } else {
          firstDeletionRounds.put(key, round);
        }
      } catch (IOException | UncheckedIOException | QueryException e) {
        LOGGER.warn("Deletion of garbage {} failed and will be repeated", key, e);
      }
    });
    if (!finishedKeys.isEmpty() || !remainders.isEmpty()) {
      log.update(transaction -> {
        finishedKeys.forEach(key -> transaction.remove(Garbage.KEYSPACE, key));
        remainders.forEach((key, garbage) -> transaction.put(Garbage.KEYSPACE, key, garbage));
      });
    }
  }

  /** Updates the pinned table versions, and returns the oldest pinned log index. */
  private long readPins(MetadataSnapshot snapshot) {
    List<PinnedFiles> localPins =
        MasterRegistration.listLive(snapshot).stream()
            .map(MasterRegistration::name)
            .map(pinsByMaster)
            .toList();
    Set<String> locations = new HashSet<>();
    localPins.forEach(pins -> locations.addAll(pins.metadataLocations()));
    // A pin is made durable before its master releases it, so the log is read second.
    log.readSnapshot()
        .list(SnapshotPins.DURABLE_PINS)
        .values()
        .forEach(pin -> locations.addAll(pin.metadataLocations()));
    pinnedVersions.setVersions(locations);
    return localPins.stream().mapToLong(PinnedFiles::oldestIndex).min().orElse(0);
  }

  /** Returns the files that remain. */
  private List<String> deleteUnpinnedFiles(List<String> files) {
    Map<Boolean, List<String>> filesByPinned =
        files.stream().collect(Collectors.partitioningBy(pinnedVersions::containsFile));
    ConcurrentCalls.mapAll(
        requireNonNull(filesByPinned.get(false)),
        file -> {
          try {
            blobStore.delete(file);
            return file;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return requireNonNull(filesByPinned.get(true));
  }

  private void deleteDirectories(Garbage garbage) throws IOException {
    // Names are compared, because one file has several spellings of its location.
    Set<String> retainedNames =
        garbage.retainedFiles().stream().map(PinnedVersions::getName).collect(Collectors.toSet());
    for (String directory : garbage.directories()) {
      if (retainedNames.isEmpty()) {
        blobStore.deleteDirectory(directory);
        continue;
      }
      for (BlobInfo blob : blobStore.list(directory)) {
        if (!retainedNames.contains(PinnedVersions.getName(blob.location()))) {
          blobStore.delete(blob.location());
        }
      }
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
