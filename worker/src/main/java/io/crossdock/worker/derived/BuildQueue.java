package io.crossdock.worker.derived;

import com.google.common.cache.CacheBuilder;
import io.crossdock.protocol.derived.DerivedMessage.BuildEntry;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs requested builds, those with the most gain per CPU time first. Thread-safe. */
final class BuildQueue {
  private static final Logger LOG = LoggerFactory.getLogger(BuildQueue.class);
  private static final int MAX_QUEUED_COUNT = 4096;
  private static final int CORES_PER_BUILD = 4;
  private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

  /** A low estimate, which rejects a build before it starts if the budget is full. */
  private static final int BYTES_PER_VALUE = 2;

  private static final Counter BUILD_COUNT = Counter.forName("derived_build_count");
  private static final Counter FAILURE_COUNT = Counter.forName("derived_build_failure_count");

  private interface EntryWriter {
    StoredEntry.FileEntry writeEntry(EntryFile file) throws IOException;
  }

  private final WorkerContext worker;
  private final EntryStore store;
  private final Queue<BuildEntry> queued =
      new PriorityQueue<>(Comparator.comparingDouble(BuildEntry::gainRatio).reversed());

  /** A build that is removed from this list discards its result. */
  private final List<BuildEntry> running = new ArrayList<>();

  private final Map<EntrySpec, Boolean> failedSpecs =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_QUEUED_COUNT)
          .expireAfterWrite(RETRY_DELAY)
          .<EntrySpec, Boolean>build()
          .asMap();
  private int threadCount;

  BuildQueue(WorkerContext worker, EntryStore store) {
    this.worker = worker;
    this.store = store;
  }

  synchronized void addRequest(BuildEntry request) {
    EntrySpec spec = request.spec();
    if (queued.size() >= MAX_QUEUED_COUNT
        || failedSpecs.containsKey(spec)
        || Stream.concat(queued.stream(), running.stream())
            .anyMatch(other -> other.spec().coversSpec(spec))) {
      return;
    }
    queued.removeIf(other -> spec.coversSpec(other.spec()));
    queued.add(request);
    if (threadCount < Math.ceilDiv(worker.config().coreCount(), CORES_PER_BUILD)) {
      threadCount++;
      Thread.ofVirtual().name("derived-builder").start(this::runBuilds);
    }
  }

  synchronized void cancelBuilds(Predicate<EntrySpec> isCancelled) {
    queued.removeIf(request -> isCancelled.test(request.spec()));
    running.removeIf(request -> isCancelled.test(request.spec()));
  }

  private synchronized @Nullable BuildEntry startNextBuild() {
    BuildEntry request = queued.poll();
    if (request != null) {
      running.add(request);
    } else if (--threadCount == 0) {
      EntryBuilder.releaseJob(worker);
    }
    return request;
  }

  private void runBuilds() {
    for (BuildEntry request = startNextBuild(); request != null; request = startNextBuild()) {
      try {
        runBuild(request);
      } catch (IOException | RuntimeException failure) {
        // A build pins no snapshot, so its source file may have been deleted.
        LOG.info(
            "Cannot build a {} of {}: {}",
            request.spec().kind(),
            request.spec().source().path(),
            failure.toString());
        FAILURE_COUNT.add(1);
        failedSpecs.put(request.spec(), true);
      } finally {
        cancelBuilds(request.spec()::equals);
      }
    }
  }

  private void runBuild(BuildEntry request) throws IOException {
    if (store.listEntriesOfFile(request.spec().source().path()).stream()
        .anyMatch(entry -> entry.getSpec().coversSpec(request.spec()))) {
      return;
    }
    storeEntry(
        request,
        request.rowCount() * request.spec().columns().size() * BYTES_PER_VALUE,
        file -> new EntryBuilder(worker, store, request, file).buildEntry());
  }

  /** Stores an entry that a scan has encoded, unless its source is deleted first. Never blocks. */
  synchronized void storeEncodedEntry(BuildEntry request, List<ByteSink> parts) {
    running.add(request);
    long sizeBytes = parts.stream().mapToLong(ByteSink::getSize).sum();
    EntryWriter writer =
        file -> {
          file.appendParts(parts);
          return new StoredEntry.FileEntry(
              new EntryReport.Entry(file.getId(), request.spec(), sizeBytes),
              file,
              null,
              request.gainRatio());
        };
    worker
        .ioScheduler()
        .run(IoClass.QUERY, () -> storeEntry(request, sizeBytes, writer))
        .whenComplete((_, failure) -> {
          FAILURE_COUNT.add(failure == null ? 0 : 1);
          cancelBuilds(request.spec()::equals);
        });
  }

  private void storeEntry(BuildEntry request, long estimatedBytes, EntryWriter writer)
      throws IOException {
    EntryFile file = new EntryFile(store.createPath());
    boolean isStored = false;
    try {
      isStored =
          store.freeSpace(estimatedBytes, request.gainRatio())
              && commitBuild(request, writer.writeEntry(file));
    } finally {
      if (!isStored) {
        file.deleteFile();
      }
    }
  }

  private synchronized boolean commitBuild(BuildEntry request, StoredEntry.FileEntry entry) {
    if (!running.remove(request)) {
      return false;
    }
    store.listEntriesOfFile(entry.getSpec().source().path()).stream()
        .filter(other -> entry.getSpec().coversSpec(other.getSpec()))
        .forEach(store::markReplaced);
    store.addEntry(entry);
    BUILD_COUNT.add(1);
    return true;
  }
}
