package io.crossdock.metastore.garbage;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.Garbage;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.FilePack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces old packs by those of their files that are still needed. Most are garbage by then, and
 * so are never written. Only the thread of the {@link GarbageCollector} calls it.
 */
final class PackExpiry {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackExpiry.class);

  /**
   * Exceeds the life of most files of a view: a few checkpoints, and up to 15 more in its
   * snapshots.
   */
  static final int RETAINED_ROUNDS = 90;

  /** The unreadable files are collected once for the groups of this many rounds. */
  static final int BATCH_ROUNDS = 5;

  private static final class Progress {
    long roundCount;

    /**
     * The garbage up to this log index must be unreadable first, so that a long transaction causes
     * no writes.
     */
    long requiredIndex;

    @Nullable CompletableFuture<Boolean> attempt;
    boolean hasFailed;
  }

  private final MetadataLog log;
  private final BlobStore blobStore;
  private final Executor executor;
  private final Map<String, Progress> progressByDirectory = new HashMap<>();
  private long round;

  PackExpiry(MetadataLog log, BlobStore blobStore, Executor executor) {
    this.log = log;
    this.blobStore = blobStore;
    this.executor = executor;
  }

  /** Returns the last log index that precedes all packs. */
  static long getUnpackedIndex(MetadataSnapshot snapshot) {
    return snapshot.list(PackGroup.KEYSPACE).keySet().stream()
        .mapToLong(key -> snapshot.getVersion(PackGroup.KEYSPACE.name(), key) - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether a group that remains has failed to unpack, as in a full warehouse. */
  boolean hasFailedGroup() {
    return progressByDirectory.values().stream().anyMatch(progress -> progress.hasFailed);
  }

  /**
   * Starts to unpack the groups that are due, and removes the finished ones from the log.
   *
   * @param releasedIndex statements read the garbage up to it only through {@code pinnedVersions}
   *     and {@code tablePins}
   * @param deletionGuard must accept the log index of each garbage entry before that is acted on
   */
  void runRound(
      MetadataSnapshot snapshot,
      long releasedIndex,
      List<PinnedVersions.Version> pinnedVersions,
      TablePins tablePins,
      LongPredicate deletionGuard) {
    Set<String> directories = snapshot.list(PackGroup.KEYSPACE).keySet();
    progressByDirectory.keySet().retainAll(directories);
    List<String> unpacked = new ArrayList<>();
    Map<String, Progress> due = new HashMap<>();
    for (String directory : directories) {
      Progress progress = progressByDirectory.computeIfAbsent(directory, _ -> new Progress());
      if (++progress.roundCount == RETAINED_ROUNDS) {
        progress.requiredIndex = snapshot.getIndex();
      }
      boolean isIdle = progress.attempt == null || progress.attempt.isDone();
      progress.hasFailed |= progress.attempt != null && !progress.attempt.getNow(true);
      if (progress.attempt != null && progress.attempt.getNow(false)) {
        unpacked.add(directory);
      } else if (isIdle
          && progress.roundCount >= RETAINED_ROUNDS
          && progress.requiredIndex <= releasedIndex) {
        due.put(directory, progress);
      }
    }
    if (++round % BATCH_ROUNDS == 0
        && !due.isEmpty()
        && deletionGuard.test(Math.min(releasedIndex, snapshot.getIndex()))) {
      Set<String> released = new HashSet<>();
      snapshot
          .list(Garbage.KEYSPACE)
          .forEach((key, garbage) -> {
            long index = snapshot.getVersion(Garbage.KEYSPACE.name(), key);
            if (index <= releasedIndex) {
              garbage.files().stream()
                  .filter(file -> !tablePins.isPinned(file, index))
                  .forEach(released::add);
            }
          });
      Predicate<String> isNeeded =
          file ->
              !released.contains(file)
                  || pinnedVersions.stream().anyMatch(version -> version.mayContainFile(file));
      due.forEach((directory, progress) ->
          progress.attempt =
              CompletableFuture.supplyAsync(() -> tryUnpackGroup(directory, isNeeded), executor));
    }
    if (!unpacked.isEmpty()) {
      log.update(transaction ->
          unpacked.forEach(directory -> transaction.remove(PackGroup.KEYSPACE, directory)));
    }
  }

  private boolean tryUnpackGroup(String directory, Predicate<String> isNeeded) {
    try {
      List<String> unpacked = new ArrayList<>();
      for (BlobInfo pack : blobStore.list(directory)) {
        // Garbage has the spelling of the directory, which a listing need not keep.
        String location = directory + "/" + PinnedVersions.getName(pack.location());
        Map<String, byte[]> files = readIntactFiles(location);
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
          if (isNeeded.test(FilePack.getRoot(location) + file.getKey())) {
            blobStore.writeAll(FilePack.getRoot(location) + file.getKey(), file.getValue());
          }
        }
        if (!files.isEmpty()) {
          unpacked.add(location);
        }
      }
      blobStore.deleteAll(unpacked);
      return true;
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The unpacking of {} failed and will be repeated", directory, e);
      return false;
    }
  }

  /** A damaged pack stays, but must not stop the deletion of all garbage. */
  private Map<String, byte[]> readIntactFiles(String packLocation) throws IOException {
    byte[] bytes = blobStore.readAll(packLocation);
    try {
      return FilePack.decodeFiles(bytes);
    } catch (IOException e) {
      LOGGER.error(
          "The pack {} is damaged, and its files are unreadable until it is restored",
          packLocation,
          e);
      return Map.of();
    }
  }
}
