package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.stream.Step;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a key group's files have a copy on the local disk, and which have their block
 * index and deletion vectors in memory. The segment store caches the blocks. Not thread-safe.
 */
final class StateFileCache {
  /** A file is cold after this long without use if its windows precede the watermark. */
  private static final long CLOSED_IDLE_MICROS = TimeUnit.SECONDS.toMicros(30);

  /** The same for any watermark, which does not advance without events. */
  private static final long OPEN_IDLE_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** A request to the blob store takes about as long as the transfer of this much. */
  private static final long BYTES_PER_REQUEST = 1 << 20;

  private static final long MAX_PREFETCH_BYTES = 16 << 20;

  private static final class Entry {
    @Nullable KeyVector blockIndex;
    @Nullable KeyFilter keyFilter;
    long lastUseMicros;
    long requestCount;
  }

  private final StateContext context;

  /** Least recently used first. */
  private final LinkedHashMap<StateFile, Entry> entries = new LinkedHashMap<>();

  private long indexBytes;
  private long deletionVectorBytes;
  private long nowMicros;

  StateFileCache(StateContext context, long nowMicros) {
    this.context = context;
    this.nowMicros = nowMicros;
  }

  /** Takes over the local copy that an earlier epoch has left, if any. */
  void addRestoredFile(StateFile file) {
    if (context.segmentStore().hasSegment(context.getSegmentId(file))) {
      useEntry(file);
    }
  }

  /**
   * Starts to fetch the restored files that new input most likely needs. A flush reads one run
   * after another, and would wait for up to three requests in each.
   */
  void prefetchNewestFiles(List<StateFile> files) {
    Comparator<StateFile> byRecency =
        Comparator.comparingLong((StateFile file) -> file.getSegment().lastKey().window())
            .thenComparingLong(StateFile::getRunNumber);
    long remainingBytes = MAX_PREFETCH_BYTES;
    for (StateFile file : files.stream().sorted(byRecency.reversed()).toList()) {
      remainingBytes -= Math.max(BYTES_PER_REQUEST, file.getSegment().sizeBytes());
      if (remainingBytes < 0) {
        return;
      }
      useEntry(file);
      context
          .segmentStore()
          .downloadSegment(context.getSegmentId(file), file.getSegment().blobLocation());
      file.getRowFiles().forEach(rows -> rows.prefetchDeletionVector(context.sink()));
    }
  }

  /** Returns the first key of each block, or null if they are not in memory. */
  @Nullable KeyVector findBlockIndex(StateFile file) {
    return useEntry(file).blockIndex;
  }

  void putBlockIndex(StateFile file, KeyVector blockIndex) {
    useEntry(file).blockIndex = blockIndex;
    indexBytes += blockIndex.getRetainedBytes();
  }

  @Nullable KeyFilter findKeyFilter(StateFile file) {
    return useEntry(file).keyFilter;
  }

  /** The filter is evicted with the block index. */
  void putKeyFilter(StateFile file, KeyFilter filter) {
    useEntry(file).keyFilter = filter;
    indexBytes += filter.getRetainedBytes();
  }

  /**
   * Evicts the block indexes beyond the budget, most recently used first: each flush visits the
   * files in the same order, so the other order would never hit.
   */
  void evictBlockIndexes(List<StateFile> retainedFiles) {
    for (Map.Entry<StateFile, Entry> entry : entries.reversed().entrySet()) {
      if (indexBytes <= context.getBudgetBytes()) {
        return;
      }
      if (!retainedFiles.contains(entry.getKey())) {
        removeBlockIndex(entry.getValue());
      }
    }
  }

  /**
   * Prepares for {@code requestCount} reads of {@code file}. Adds a step that copies it to the
   * local disk once its requests to the blob store would have cost as much.
   */
  void addDownloadStep(StateFile file, int requestCount) {
    SegmentId id = context.getSegmentId(file);
    if (!context.segmentStore().hasSegment(id)) {
      Entry entry = useEntry(file);
      entry.requestCount += requestCount;
      if (entry.requestCount * BYTES_PER_REQUEST >= file.getSegment().sizeBytes()) {
        String location = file.getSegment().blobLocation();
        context
            .steps()
            .addStep(Step.ofFuture(context.segmentStore().downloadSegment(id, location)));
      }
    }
  }

  void unloadFile(StateFile file) {
    Entry entry = entries.remove(file);
    if (entry != null) {
      removeBlockIndex(entry);
    }
    file.getRowFiles().forEach(RowFile::unloadDeletionVector);
  }

  /** Leaves the cold files in the blob store only. A changed file may not be there yet. */
  void evictColdFiles(
      long clockMicros, Predicate<StateFile> precedesWatermark, Predicate<StateFile> isChanged) {
    nowMicros = clockMicros;
    deletionVectorBytes = 0;
    for (StateFile file : List.copyOf(entries.keySet())) {
      long idleMicros = nowMicros - requireNonNull(entries.get(file)).lastUseMicros;
      if (!isChanged.test(file)
          && idleMicros >= (precedesWatermark.test(file) ? CLOSED_IDLE_MICROS : OPEN_IDLE_MICROS)) {
        unloadFile(file);
        context.segmentStore().deleteSegment(context.getSegmentId(file));
      }
      deletionVectorBytes += file.getRowFiles().stream().mapToLong(RowFile::getRetainedBytes).sum();
    }
  }

  long getRetainedBytes() {
    return indexBytes + deletionVectorBytes;
  }

  private Entry useEntry(StateFile file) {
    Entry entry = entries.computeIfAbsent(file, _ -> new Entry());
    entries.putLast(file, entry);
    entry.lastUseMicros = nowMicros;
    return entry;
  }

  private void removeBlockIndex(Entry entry) {
    if (entry.blockIndex != null) {
      indexBytes -= entry.blockIndex.getRetainedBytes();
      entry.blockIndex = null;
    }
    if (entry.keyFilter != null) {
      indexBytes -= entry.keyFilter.getRetainedBytes();
      entry.keyFilter = null;
    }
  }
}
