package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.Resources;
import io.crossdock.storage.FilePack;
import io.crossdock.storage.IoClass;
import io.crossdock.worker.context.WorkerContext;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FilePack}s of one epoch on this worker, which its deployments share. A pack is written
 * when all their tasks have finished it. A deployment that lags writes its remaining files by
 * themselves. Thread-safe.
 */
final class CheckpointPacks implements AutoCloseable {
  /** A pack is written once no further task has finished for this long. */
  private static final Duration REPORT_TIMEOUT = Duration.ofMillis(500);

  private static final class Entry {
    final CompletableFuture<Boolean> durability = new CompletableFuture<>();
    @Nullable FilePack pack;
    int missingReportCount;
    long lastReportNanos;
    boolean hasTimer;
  }

  private final WorkerContext worker;
  private final @Nullable String prefix;
  private final int workerIndex;

  /** By pack id, those that are not known to be durable. */
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  /** The packs up to this one take no more files. */
  private long sealedId;

  /** {@code prefix} is null if the job has no packs. */
  CheckpointPacks(WorkerContext worker, @Nullable String prefix, int workerIndex) {
    this.worker = worker;
    this.prefix = prefix;
    this.workerIndex = workerIndex;
    sealedId = prefix == null ? Long.MAX_VALUE : 0;
  }

  /** See {@link FilePack#resolveDirectory}. */
  synchronized String resolveDirectory(long packId, String parent) {
    if (packId <= sealedId) {
      return parent;
    }
    Entry entry = entries.computeIfAbsent(packId, _ -> new Entry());
    if (entry.pack == null) {
      entry.pack = worker.blobStore().openPack(prefix + packId + "/" + workerIndex);
    }
    return entry.pack.resolveDirectory(parent);
  }

  synchronized void expectReports(long packId, int count) {
    if (packId > sealedId) {
      entries.computeIfAbsent(packId, _ -> new Entry()).missingReportCount += count;
    }
  }

  /** Returns the future after which a report with files in the pack may be sent. */
  synchronized CompletableFuture<?> recordReport(long packId) {
    Entry entry = entries.get(packId);
    if (entry == null) {
      return CompletableFuture.completedFuture(true);
    }
    entry.lastReportNanos = System.nanoTime();
    if (--entry.missingReportCount == 0) {
      writePacks(packId);
    } else if (!entry.hasTimer) {
      entry.hasTimer = true;
      checkTimeout(packId, entry);
    }
    return entry.durability;
  }

  /** No report may be sent after this call. */
  @Override
  public synchronized void close() {
    entries.tailMap(sealedId, false).values().forEach(entry -> Resources.closeAll(entry.pack));
    sealedId = Long.MAX_VALUE;
  }

  private synchronized void checkTimeout(long packId, Entry entry) {
    long remainingNanos = entry.lastReportNanos + REPORT_TIMEOUT.toNanos() - System.nanoTime();
    if (remainingNanos <= 0) {
      writePacks(packId);
    } else if (packId > sealedId) {
      CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS)
          .execute(() -> checkTimeout(packId, entry));
    }
  }

  /** Includes the earlier packs, whose deployments can have stopped. */
  private void writePacks(long lastId) {
    if (lastId <= sealedId) {
      return;
    }
    Map<Long, Entry> sealed = Map.copyOf(entries.subMap(sealedId, false, lastId, true));
    sealedId = lastId;
    sealed.forEach((packId, entry) ->
        writePack(entry.pack)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                removeEntry(packId);
                entry.durability.complete(true);
              } else {
                entry.durability.completeExceptionally(failure);
              }
            }));
  }

  private CompletableFuture<Boolean> writePack(@Nullable FilePack pack) {
    if (pack == null) {
      return CompletableFuture.completedFuture(true);
    }
    Callable<Boolean> upload =
        () -> {
          try (pack) {
            pack.commit();
            return true;
          }
        };
    return worker
        .ioScheduler()
        .submitForLocation(requireNonNull(prefix), IoClass.CHECKPOINT, "", upload);
  }

  private synchronized void removeEntry(long packId) {
    entries.remove(packId);
  }
}
