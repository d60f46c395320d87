package io.crossdock.worker.derived;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.Counter;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries on this worker's disk, within a budget. Thread-safe. The methods that delete block.
 */
public final class EntryStore {
  private static final double ADMITTED_SPACE_SHARE = 1.0 / 3;

  /** If a shuffle evicted buckets at once, their readers would shuffle and evict further ones. */
  private static final double RETAINED_SPACE_SHARE = 2.0 / 3;

  private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

  private static final Duration IDLE_TIMEOUT = Duration.ofHours(25);

  /** Jobs that were planned with a replaced entry can read it for this long after its last use. */
  private static final Duration REPLACED_TIMEOUT = Duration.ofSeconds(30);

  /** The longest extension of that timeout for a job that is still running. */
  private static final Duration MAX_JOB_AGE = Duration.ofHours(1);

  /** There is no such extension above this count, because each entry can be a memory mapping. */
  private static final int MAX_EXTENDED_ENTRY_COUNT = 30_000;

  private static final Duration VALUE_HALF_LIFE = Duration.ofMinutes(10);

  /** A new entry displaces only those of at most half its value, so that two never alternate. */
  private static final double MAX_DISPLACED_VALUE_RATIO = 0.5;

  private static final Counter WRITTEN_BYTES = Counter.forName("derived_written_bytes");
  private static final Counter DELETED_BYTES = Counter.forName("derived_deleted_bytes");

  private final class Slot {
    final StoredEntry entry;
    volatile long lastUseNanos = ticker.read();
    volatile boolean isReplaced;

    Slot(StoredEntry entry) {
      this.entry = entry;
    }

    String getSourcePath() {
      return entry instanceof StoredEntry.FileEntry stored ? stored.getSpec().source().path() : "";
    }

    long getIdleNanos() {
      return ticker.read() - lastUseNanos;
    }

    double computeValue() {
      return isReplaced
          ? -getIdleNanos()
          : entry.getGainRatio()
              * Math.pow(0.5, (double) getIdleNanos() / VALUE_HALF_LIFE.toNanos());
    }
  }

  final long limitBytes;
  private final Path directory;
  private final Ticker ticker;

  /** The space that the disk cache yields on demand. */
  private final LongSupplier reclaimableBytes;

  private final Map<String, Slot> slotsById = new ConcurrentHashMap<>();

  /** The newest filtered copy of each spec without its columns. */
  private final Map<EntrySpec, StoredEntry.FileEntry> filteredCopies = new ConcurrentHashMap<>();

  /** Builds and deleted files visit only their own entries. Guarded by itself. */
  private final NavigableMap<String, Set<Slot>> slotsBySourcePath = new TreeMap<>();

  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong version = new AtomicLong();

  /** Deletes the entries of an earlier process, whose source files may have been erased since. */
  public EntryStore(Path directory, long limitBytes, LongSupplier reclaimableBytes, Ticker ticker)
      throws IOException {
    this.reclaimableBytes = reclaimableBytes;
    this.directory = directory;
    this.limitBytes = limitBytes;
    this.ticker = ticker;
    LocalFiles.deleteRecursively(directory);
  }

  Path createPath() throws IOException {
    return Files.createDirectories(directory).resolve(UUID.randomUUID().toString());
  }

  void addEntry(StoredEntry entry) {
    Slot slot = new Slot(entry);
    Slot previous;
    synchronized (slotsBySourcePath) {
      previous = slotsById.put(entry.getId(), slot);
      slotsBySourcePath.computeIfAbsent(slot.getSourcePath(), _ -> new HashSet<>()).add(slot);
    }
    storedBytes.addAndGet(entry.getSizeBytes());
    if (entry instanceof StoredEntry.FileEntry copy && copy.isFilteredCopy()) {
      filteredCopies.put(copy.getSpec().withColumns(Set.of()), copy);
    }
    version.incrementAndGet();
    WRITTEN_BYTES.add(entry.getSizeBytes());
    if (previous != null) {
      releaseSlot(previous);
    }
  }

  /** Returns the entry, also if it has been replaced, and records its use. */
  @Nullable StoredEntry useEntry(String id) {
    Slot slot = slotsById.get(id);
    if (slot == null) {
      return null;
    }
    slot.lastUseNanos = ticker.read();
    return slot.entry;
  }

  /** Returns a filtered copy like {@code spec}, which can have other columns. */
  StoredEntry.@Nullable FileEntry findFilteredCopy(EntrySpec spec) {
    return filteredCopies.get(spec.withColumns(Set.of()));
  }

  /** Omits the replaced entries. */
  <T extends StoredEntry> List<T> listEntries(Class<T> type) {
    return slotsById.values().stream()
        .filter(slot -> !slot.isReplaced && type.isInstance(slot.entry))
        .map(slot -> type.cast(slot.entry))
        .toList();
  }

  /** Returns the entries that were built from the file at {@code path}, without replaced ones. */
  List<StoredEntry.FileEntry> listEntriesOfFile(String path) {
    synchronized (slotsBySourcePath) {
      return slotsBySourcePath.getOrDefault(path, Set.of()).stream()
          .filter(slot -> !slot.isReplaced)
          .map(slot -> (StoredEntry.FileEntry) slot.entry)
          .toList();
    }
  }

  /** Returns a number that increases after each change of {@link #listEntries}. */
  long getVersion() {
    return version.get();
  }

  void incrementVersion() {
    version.incrementAndGet();
  }

  /** Returns false for a replaced entry. */
  boolean hasEntry(String id) {
    Slot slot = slotsById.get(id);
    return slot != null && !slot.isReplaced;
  }

  /** Keeps {@code entry} only for the jobs that already know it. Never blocks. */
  void markReplaced(StoredEntry entry) {
    Slot slot = slotsById.get(entry.getId());
    if (slot != null && slot.entry.equals(entry)) {
      slot.lastUseNanos = ticker.read();
      slot.isReplaced = true;
      version.incrementAndGet();
    }
  }

  /**
   * Makes room for an entry of {@code sizeBytes} by deleting entries of less value. Returns false,
   * and deletes nothing, if they are too few.
   */
  synchronized boolean freeSpace(long sizeBytes, double gainRatio) {
    return evictBytes(sizeBytes - getAvailableBytes(ADMITTED_SPACE_SHARE), gainRatio);
  }

  private synchronized boolean evictBytes(long excessBytes, double gainRatio) {
    if (excessBytes <= 0) {
      return true;
    }
    Set<String> victimIds = new HashSet<>();
    for (Map.Entry<StoredEntry, Double> value :
        slotsById.values().stream()
            .map(slot -> Map.entry(slot.entry, slot.computeValue()))
            .sorted(Map.Entry.comparingByValue())
            .toList()) {
      if (excessBytes > 0 && value.getValue() <= MAX_DISPLACED_VALUE_RATIO * gainRatio) {
        victimIds.add(value.getKey().getId());
        excessBytes -= value.getKey().getSizeBytes();
      }
    }
    if (excessBytes <= 0) {
      deleteEntries(entry -> victimIds.contains(entry.getId()));
    }
    return excessBytes <= 0;
  }

  /** {@code share} applies to the space that shuffles, checkpoints and others leave. */
  private long getAvailableBytes(double share) {
    long usedBytes = storedBytes.get();
    long freeBytes =
        directory.toFile().getParentFile().getUsableSpace() + reclaimableBytes.getAsLong();
    return Math.min(limitBytes, (long) (share * (freeBytes + usedBytes))) - usedBytes;
  }

  /**
   * Deletes idle entries, and what exceeds the budget.
   *
   * @param oldestJobAge the time since this worker's oldest job arrived, which may yet read any
   *     entry that was replaced since
   */
  void deleteObsoleteEntries(Duration oldestJobAge) {
    Duration replacedTimeout =
        slotsById.size() > MAX_EXTENDED_ENTRY_COUNT
            ? REPLACED_TIMEOUT
            : REPLACED_TIMEOUT.plus(Comparators.min(oldestJobAge, MAX_JOB_AGE));
    deleteSlots(
        slot -> slot.getIdleNanos() > (slot.isReplaced ? replacedTimeout : IDLE_TIMEOUT).toNanos());
    evictBytes(-getAvailableBytes(RETAINED_SPACE_SHARE), Double.POSITIVE_INFINITY);
  }

  boolean isEmpty() {
    return slotsById.isEmpty();
  }

  void deleteEntries(Predicate<StoredEntry> isDeleted) {
    deleteSlots(slot -> isDeleted.test(slot.entry));
  }

  /** Deletes the entries of the files at or below {@code location}. */
  void deleteEntriesOfFiles(String location) {
    List<Slot> slots;
    synchronized (slotsBySourcePath) {
      slots = BlobLocations.streamCoveredValues(slotsBySourcePath, location).toList();
    }
    slots.forEach(this::deleteSlot);
  }

  private void deleteSlots(Predicate<Slot> isDeleted) {
    slotsById.values().stream().filter(isDeleted).forEach(this::deleteSlot);
  }

  private void deleteSlot(Slot slot) {
    if (slotsById.remove(slot.entry.getId(), slot)) {
      if (slot.entry instanceof StoredEntry.FileEntry copy) {
        filteredCopies.remove(copy.getSpec().withColumns(Set.of()), copy);
      }
      version.incrementAndGet();
      releaseSlot(slot);
    }
  }

  private void releaseSlot(Slot slot) {
    synchronized (slotsBySourcePath) {
      slotsBySourcePath.computeIfPresent(
          slot.getSourcePath(), (_, slots) -> slots.remove(slot) && slots.isEmpty() ? null : slots);
    }
    storedBytes.addAndGet(-slot.entry.getSizeBytes());
    DELETED_BYTES.add(slot.entry.getSizeBytes());
    try {
      slot.entry.deleteFile();
    } catch (IOException failure) {
      LOG.warn("Cannot delete the derived entry {}", slot.entry.getId(), failure);
    }
  }
}
