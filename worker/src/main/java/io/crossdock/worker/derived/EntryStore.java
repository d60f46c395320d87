package io.crossdock.worker.derived;

import com.google.common.base.Ticker;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.storage.Counter;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries on this worker's disk, within a budget. Thread-safe. The methods that delete block.
 */
final class EntryStore {
  private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

  /** Also bounds the life of an entry whose source file was deleted without a message. */
  private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

  private static final Duration VALUE_HALF_LIFE = Duration.ofMinutes(10);

  /** A new entry displaces only those of at most half its value, so that two never alternate. */
  private static final double MAX_DISPLACED_VALUE_RATIO = 0.5;

  private static final Counter WRITTEN_BYTES = Counter.forName("derived_written_bytes");
  private static final Counter DELETED_BYTES = Counter.forName("derived_deleted_bytes");

  /** {@code index} is null for a sorted copy. */
  record StoredEntry(
      EntryReport.Entry description,
      EntryFile file,
      @Nullable KeyIndex index,
      double gainRatio,
      AtomicLong lastUseNanos) {
    EntrySpec getSpec() {
      return description.spec();
    }
  }

  private final Path directory;
  private final long limitBytes;
  private final Ticker ticker;
  private final Map<String, StoredEntry> entriesById = new ConcurrentHashMap<>();

  /** Deletes the entries of an earlier process, whose source files may have been erased since. */
  EntryStore(Path directory, long limitBytes, Ticker ticker) throws IOException {
    this.directory = directory;
    this.limitBytes = limitBytes;
    this.ticker = ticker;
    LocalFiles.deleteRecursively(directory);
  }

  EntryFile createFile() throws IOException {
    return new EntryFile(Files.createDirectories(directory).resolve(UUID.randomUUID().toString()));
  }

  void addEntry(StoredEntry entry) {
    entry.lastUseNanos().set(ticker.read());
    entriesById.put(entry.file().getId(), entry);
    WRITTEN_BYTES.add(entry.file().getSizeBytes());
  }

  /** Returns the entry and records its use. */
  StoredEntry useEntry(String id) throws IOException {
    StoredEntry entry = entriesById.get(id);
    if (entry == null) {
      throw new IOException("the derived entry %s does not exist".formatted(id));
    }
    entry.lastUseNanos().set(ticker.read());
    return entry;
  }

  Collection<StoredEntry> listEntries() {
    return entriesById.values();
  }

  boolean coversSpec(EntrySpec spec) {
    return listEntries().stream().anyMatch(entry -> entry.getSpec().coversSpec(spec));
  }

  /**
   * Makes room for an entry of {@code sizeBytes} by deleting entries of less value. Returns false,
   * and deletes nothing, if they are too few.
   */
  synchronized boolean freeSpace(long sizeBytes, double gainRatio) {
    long excessBytes = sizeBytes - getAvailableBytes();
    if (excessBytes <= 0) {
      return true;
    }
    Map<String, Double> values = new HashMap<>();
    entriesById.forEach((id, entry) -> values.put(id, computeValue(entry)));
    Set<String> victims = new HashSet<>();
    for (Map.Entry<String, Double> value :
        values.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      StoredEntry entry = entriesById.get(value.getKey());
      if (entry != null
          && excessBytes > 0
          && value.getValue() <= MAX_DISPLACED_VALUE_RATIO * gainRatio) {
        victims.add(value.getKey());
        excessBytes -= entry.file().getSizeBytes();
      }
    }
    if (excessBytes <= 0) {
      deleteEntries(entry -> victims.contains(entry.file().getId()));
    }
    return excessBytes <= 0;
  }

  /** Entries take at most a third of the space that shuffles, checkpoints and others leave. */
  private long getAvailableBytes() {
    long usedBytes = listEntries().stream().mapToLong(entry -> entry.file().getSizeBytes()).sum();
    return Math.min(limitBytes, (directory.toFile().getUsableSpace() + usedBytes) / 3) - usedBytes;
  }

  private double computeValue(StoredEntry entry) {
    return entry.gainRatio()
        * Math.pow(0.5, (double) getIdleNanos(entry) / VALUE_HALF_LIFE.toNanos());
  }

  private long getIdleNanos(StoredEntry entry) {
    return ticker.read() - entry.lastUseNanos().get();
  }

  /** Deletes idle entries, copies that a wider one has replaced, and what exceeds the budget. */
  void deleteObsoleteEntries(Duration replacedTimeout) {
    Map<String, List<StoredEntry>> entriesByPath =
        listEntries().stream()
            .collect(Collectors.groupingBy(entry -> entry.getSpec().source().path()));
    deleteEntries(entry ->
        getIdleNanos(entry) > IDLE_TIMEOUT.toNanos()
            || (getIdleNanos(entry) > replacedTimeout.toNanos()
                && entriesByPath.getOrDefault(entry.getSpec().source().path(), List.of()).stream()
                    .anyMatch(other ->
                        other.file() != entry.file()
                            && other.getSpec().coversSpec(entry.getSpec()))));
    freeSpace(0, Double.POSITIVE_INFINITY);
  }

  void deleteEntries(Predicate<StoredEntry> isDeleted) {
    for (StoredEntry entry : listEntries()) {
      if (isDeleted.test(entry) && entriesById.remove(entry.file().getId()) != null) {
        DELETED_BYTES.add(entry.file().getSizeBytes());
        try {
          entry.file().deleteFile();
        } catch (IOException failure) {
          LOG.warn("Cannot delete the derived entry {}", entry.file().getId(), failure);
        }
      }
    }
  }
}
