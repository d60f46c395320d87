package io.crossdock.metastore.garbage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.garbage.PinnedVersions.Version;
import io.crossdock.metastore.garbage.SnapshotPins.PinnedFiles;
import io.crossdock.metastore.warehouse.ExportUpload;
import io.crossdock.metastore.warehouse.WarehouseLease;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.FilePack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  /** An attempt at a stored entry reads its blob, so a pinned one is not tried in every round. */
  static final int STORED_ENTRY_RETRY_ROUNDS = 10;

  private static final int EARLY_RETRY_ROUNDS = 30;
  private static final int ROUNDS_PER_WARNING = 60;
  private static final int THREADS_PER_KIND = 8;

  private static final Keyspace<DeletionIndex> DELETION_INDEX =
      new Keyspace<>("deletion_index", DeletionIndex.class);
  private static final String DELETION_INDEX_KEY = "index";

  /** Each has its own threads, so that a long deletion delays no other kind. */
  private enum Kind {
    FILES,
    DIRECTORIES,
    STORED,
    PACKS,
    VERSIONS
  }

  /** Rises whenever deleted garbage leaves the log. See {@link DeletionListener#onProgress}. */
  record DeletionIndex(long value) {}

  /** The progress of one entry that no later statement can reach. */
  private static final class Deletion {
    /** Only the versions that were pinned when the deletion started can contain its files. */
    List<Version> pinnedVersions;

    @Nullable CompletableFuture<Optional<Garbage>> remainder;
    long nextRound;
    boolean hasDeletedOnce;
    boolean hasFailed;

    /** The reader of a table can pin further versions with the files, until it ends. */
    boolean hadPinnedTables;

    Deletion(List<Version> pinnedVersions) {
      this.pinnedVersions = pinnedVersions;
    }
  }

  private final MetadataLog log;
  private final BlobStore blobStore;
  private final Function<String, PinnedFiles> pinsByMaster;
  private final PinnedVersions pinnedVersions;
  private final PackExpiry packs;
  private final RetainedVersions retainedVersions;
  private final PeriodicTask task = new PeriodicTask();
  private final Map<Kind, ExecutorService> executors;
  private final Map<String, Deletion> deletions = new HashMap<>();
  private final Map<String, CompletableFuture<Optional<Garbage>>> earlyAttempts = new HashMap<>();

  /** The keys of the entries that wait for a retry, in the order of their last failure. */
  private final SequencedSet<String> failedKeys = new LinkedHashSet<>();

  private volatile DeletionListener deletionListener = _ -> {};

  /** See {@link WarehouseLease#prepareDeletion}. */
  private LongPredicate deletionGuard = _ -> true;

  private long round;
  private long nextWarningRound;
  private int succeededRetryCount;

  public GarbageCollector(
      MetadataLog log,
      BlobStore blobStore,
      String warehouseLocation,
      TableStore tableStore,
      Function<String, PinnedFiles> pinsByMaster) {
    this(
        log,
        blobStore,
        warehouseLocation,
        tableStore,
        pinsByMaster,
        () ->
            Executors.newFixedThreadPool(
                THREADS_PER_KIND, Thread.ofPlatform().daemon().name("garbage-deleter").factory()));
  }

  GarbageCollector(
      MetadataLog log,
      BlobStore blobStore,
      String warehouseLocation,
      TableStore tableStore,
      Function<String, PinnedFiles> pinsByMaster,
      Supplier<ExecutorService> executorFactory) {
    this.log = log;
    this.blobStore = blobStore;
    this.pinsByMaster = pinsByMaster;
    pinnedVersions = new PinnedVersions(tableStore);
    executors = Maps.toMap(EnumSet.allOf(Kind.class), _ -> executorFactory.get());
    packs = new PackExpiry(log, blobStore, requireNonNull(executors.get(Kind.PACKS)));
    retainedVersions =
        new RetainedVersions(
            log, blobStore, warehouseLocation, requireNonNull(executors.get(Kind.VERSIONS)));
  }

  public void setDeletionListener(DeletionListener listener) {
    deletionListener = listener;
  }

  void setDeletionGuard(LongPredicate guard) {
    deletionGuard = guard;
  }

  public void start(WarehouseLease lease) {
    setDeletionGuard(lease::prepareDeletion);
    blobStore.setRetentionListener(retainedVersions::addRefusal);
    task.start(
        "garbage-collector",
        INTERVAL,
        () -> {
          if (lease.checkValidity()) {
            runRound();
          }
        });
  }

  void runRound() {
    round++;
    if (log.isLeader()) {
      abortOrphanedWrites();
      log.update(TemporarySchema::dropOrphanedSchemas);
      log.update(DurablePin::removeOrphanedPins);
      Map<String, Optional<Garbage>> remainders = deleteGarbage();
      retainedVersions.logRefusals();
      logRemainders(remainders);
      retainedVersions.retryDeletions();
      ExportUpload.abortOrphanedUploads(log, blobStore);
    } else {
      retainedVersions.logRefusals();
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

  /** Returns what remains of the entries that have changed, by key. */
  private Map<String, Optional<Garbage>> deleteGarbage() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    List<PinnedFiles> localPins =
        snapshot.list(MasterRegistration.KEYSPACE).keySet().stream().map(pinsByMaster).toList();
    long releasedIndex = localPins.stream().mapToLong(PinnedFiles::oldestIndex).min().orElse(0);
    long unreadIndex = Math.min(releasedIndex, ReaderLeases.getOldestIndex(snapshot));
    long oldestIndex = Math.min(unreadIndex, PackExpiry.getUnpackedIndex(snapshot));
    if (oldestIndex == PinnedFiles.ALL.oldestIndex()) {
      // The versions of a master whose status is unknown must not count as released.
      return Map.of();
    }
    List<Version> versions = pinnedVersions.startRound(listPinnedLocations(localPins));
    // A copy of the log can have an entry of garbage, and also a pin that has since been removed.
    long pinIndex = log.getLocalSnapshot().getVersion(DurablePin.KEYSPACE.name(), null);
    LongPredicate guard = index -> deletionGuard.test(index == 0 ? 0 : Math.max(index, pinIndex));
    // The files of external readers are unpacked when they load a table.
    List<Map<String, Long>> statementIndexes =
        localPins.stream().map(PinnedFiles::indexesByTable).toList();
    packs.runRound(
        snapshot, releasedIndex, versions, new TablePins(statementIndexes.stream()), guard);
    TablePins tablePins =
        new TablePins(
            Stream.concat(
                statementIndexes.stream(), Stream.of(ReaderLeases.getIndexesByTable(snapshot))));
    SortedMap<String, Garbage> entries = snapshot.list(Garbage.KEYSPACE);
    deletions.keySet().retainAll(entries.keySet());
    earlyAttempts.keySet().retainAll(entries.keySet());

    long newestIndex =
        entries.keySet().stream()
            .mapToLong(key -> snapshot.getVersion(Garbage.KEYSPACE.name(), key))
            .filter(index -> index <= unreadIndex)
            .max()
            .orElse(0);
    if (!guard.test(newestIndex)) {
      return Map.of();
    }
    scheduleRetries();
    Map<String, Optional<Garbage>> updates = new HashMap<>();
    entries.forEach((key, garbage) -> {
      long index = snapshot.getVersion(Garbage.KEYSPACE.name(), key);
      if (index > unreadIndex) {
        return;
      }
      Predicate<String> isInPinnedTable = location -> tablePins.isPinned(location, index);
      if (index <= oldestIndex || !mayHavePackedFiles(garbage)) {
        Deletion deletion = deletions.computeIfAbsent(key, _ -> new Deletion(versions));
        if (deletion.hadPinnedTables) {
          deletion.pinnedVersions = versions;
        }
        deletion.hadPinnedTables = tablePins.precedesIndex(index);
        Optional<Garbage> remainder = advanceDeletion(key, deletion, garbage, isInPinnedTable);
        if (!remainder.equals(Optional.of(garbage))) {
          updates.put(key, remainder);
        }
      } else if (packs.hasFailedGroup() || garbage.files().stream().noneMatch(FilePack::isMember)) {
        deleteBeforeUnpacking(
            key,
            garbage,
            new GarbageDeleter(blobStore, versions, isInPinnedTable, deletionListener));
      }
    });
    return updates;
  }

  private void logRemainders(Map<String, Optional<Garbage>> remainders) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();

    long loggedIndex =
        snapshot.get(DELETION_INDEX, DELETION_INDEX_KEY).map(DeletionIndex::value).orElse(0L);
    // With the log index, a later leader does not repeat a value whose commit has failed.
    long nextIndex =
        remainders.isEmpty() ? loggedIndex : Math.max(loggedIndex + 1, snapshot.getIndex());
    deletionListener.onProgress(loggedIndex, nextIndex);
    if (!remainders.isEmpty()) {
      log.update(transaction -> {
        remainders.forEach((key, remainder) ->
            remainder.ifPresentOrElse(
                garbage -> transaction.put(Garbage.KEYSPACE, key, garbage),
                () -> transaction.remove(Garbage.KEYSPACE, key)));
        transaction.put(DELETION_INDEX, DELETION_INDEX_KEY, new DeletionIndex(nextIndex));
      });
    }
  }

  private static boolean mayHavePackedFiles(Garbage garbage) {
    return garbage.storedLocation() != null
        || !garbage.directories().isEmpty()
        || garbage.files().stream().anyMatch(FilePack::isMember);
  }

  /**
   * Avoids the delay for files outside packs, or frees the space that the unpacking may lack. The
   * entry stays for its regular deletion, because the unpacking can create more of its files.
   */
  private void deleteBeforeUnpacking(String key, Garbage garbage, GarbageDeleter deleter) {
    if (garbage.storedLocation() != null && !garbage.directories().isEmpty()) {
      // Its blob can be inside the directory, and the regular deletion needs it.
      return;
    }
    CompletableFuture<Optional<Garbage>> last = earlyAttempts.get(key);
    boolean isIncomplete =
        last != null
            && last.isDone()
            && (last.isCompletedExceptionally() || last.join().isPresent());
    if (last == null || (isIncomplete && round % EARLY_RETRY_ROUNDS == 0)) {
      earlyAttempts.put(key, startAttempt(deleter, garbage, /* isLastPass= */ false));
    }
  }

  private Set<String> listPinnedLocations(List<PinnedFiles> localPins) {
    Set<String> locations = new HashSet<>();
    localPins.forEach(pins -> locations.addAll(pins.metadataLocations()));
    // A pin is made durable before its master releases it, so the log is read second.
    log.readSnapshot()
        .list(DurablePin.KEYSPACE)
        .values()
        .forEach(pin -> locations.addAll(pin.metadataLocations()));
    return locations;
  }

  /**
   * Allows one retry per round, and two more for each that has succeeded. A permanent failure, such
   * as a missing permission, thus costs a constant rate of requests however much garbage waits.
   */
  private void scheduleRetries() {
    failedKeys.retainAll(deletions.keySet());
    for (int count = 1 + 2 * succeededRetryCount; count > 0 && !failedKeys.isEmpty(); count--) {
      requireNonNull(deletions.get(failedKeys.removeFirst())).nextRound = round;
    }
    succeededRetryCount = 0;
  }

  private void recordFailure(String key, Deletion deletion, Throwable failure) {
    deletion.remainder = null;
    deletion.hasFailed = true;
    deletion.nextRound = Long.MAX_VALUE;
    failedKeys.add(key);
    if (round >= nextWarningRound) {
      nextWarningRound = round + ROUNDS_PER_WARNING;
      LOGGER.warn(
          "{} deletions of garbage failed and will be repeated", failedKeys.size(), failure);
    }
  }

  /** Starts an attempt if one is due, and returns what is known to remain of {@code garbage}. */
  private Optional<Garbage> advanceDeletion(
      String key, Deletion deletion, Garbage garbage, Predicate<String> isInPinnedTable) {
    boolean isLastPass = deletion.hasDeletedOnce || garbage.directories().isEmpty();
    if (deletion.remainder == null
        && round >= deletion.nextRound
        && !isWhollyPinned(garbage, isInPinnedTable)) {
      deletion.pinnedVersions = deletion.pinnedVersions.stream().filter(Version::isPinned).toList();
      deletion.remainder =
          startAttempt(
              new GarbageDeleter(
                  blobStore, deletion.pinnedVersions, isInPinnedTable, deletionListener),
              garbage,
              isLastPass);
    }
    if (deletion.remainder == null || !deletion.remainder.isDone()) {
      return Optional.of(garbage);
    }
    if (deletion.remainder.isCompletedExceptionally()) {
      recordFailure(key, deletion, deletion.remainder.exceptionNow());
      return Optional.of(garbage);
    }
    succeededRetryCount += deletion.hasFailed ? 1 : 0;
    deletion.hasFailed = false;
    Optional<Garbage> remainder = deletion.remainder.join();
    deletion.remainder = null;
    if (remainder.isEmpty() && !isLastPass) {
      deletion.hasDeletedOnce = true;
      deletion.nextRound = round + SECOND_DELETION_ROUNDS;
      return Optional.of(garbage);
    }
    deletion.nextRound = round + (garbage.storedLocation() == null ? 0 : STORED_ENTRY_RETRY_ROUNDS);
    return remainder;
  }

  /** A long transaction can leave many such entries, which need no attempt in each round. */
  private static boolean isWhollyPinned(Garbage garbage, Predicate<String> isInPinnedTable) {
    return garbage.directories().stream().anyMatch(isInPinnedTable)
        || (!garbage.files().isEmpty() && garbage.files().stream().allMatch(isInPinnedTable));
  }

  private CompletableFuture<Optional<Garbage>> startAttempt(
      GarbageDeleter deleter, Garbage garbage, boolean isLastPass) {
    Kind kind =
        garbage.storedLocation() != null
            ? Kind.STORED
            : garbage.directories().isEmpty() ? Kind.FILES : Kind.DIRECTORIES;
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return deleter.deleteGarbage(garbage, isLastPass);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        requireNonNull(executors.get(kind)));
  }

  @Override
  public void close() {
    task.close();
    executors.values().forEach(ExecutorService::shutdownNow);
  }
}
