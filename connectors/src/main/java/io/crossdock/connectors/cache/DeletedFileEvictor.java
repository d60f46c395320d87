package io.crossdock.connectors.cache;

import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts the files of whose deletion the worker was not told, because it was stopped or
 * disconnected, and those whose write never ended. It looks up each stored file at the start, on
 * request and daily, one at a time.
 */
final class DeletedFileEvictor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedFileEvictor.class);
  private static final Duration INTERVAL = Duration.ofDays(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** A file of which no page has arrived for this time is looked up. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  private final LocalSections disk;
  private final BlobStore blobStore;
  private final Set<String> loadedLocations;
  private final Set<String> uncheckedLocations = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> writeNanosByUnfinishedLocation = new ConcurrentHashMap<>();
  private final Semaphore requests = new Semaphore(0);
  private final Thread thread;
  private volatile boolean isClosed;

  DeletedFileEvictor(LocalSections disk, BlobStore blobStore) {
    this.disk = disk;
    this.blobStore = blobStore;
    loadedLocations = disk.listLocations();
    checkLoadedFiles();
    thread = Thread.ofVirtual().name("cache-evictor").start(this::runRounds);
  }

  void checkLoadedFiles() {
    loadedLocations.forEach(this::checkFile);
  }

  void checkAllFiles() {
    disk.listLocations().forEach(this::checkFile);
  }

  /** Ignores a derived object, which the blob store never has. */
  void checkFile(String location) {
    if (!location.startsWith(Blob.DERIVED_PREFIX) && uncheckedLocations.add(location)) {
      requests.release();
    }
  }

  /** Records pages of a blob that the blob store does not have yet. */
  void startWrite(Blob blob) {
    writeNanosByUnfinishedLocation.put(blob.location(), System.nanoTime());
  }

  void finishWrite(Blob blob) {
    writeNanosByUnfinishedLocation.remove(blob.location());
  }

  private void runRounds() {
    long fullCheckNanos = System.nanoTime();
    try {
      while (!isClosed) {
        if (requests.tryAcquire(RETRY_DELAY.toSeconds(), TimeUnit.SECONDS)) {
          requests.drainPermits();
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - fullCheckNanos >= INTERVAL.toNanos()) {
          fullCheckNanos = nowNanos;
          checkAllFiles();
        }
        writeNanosByUnfinishedLocation.forEach((location, writeNanos) -> {
          if (nowNanos - writeNanos >= WRITE_TIMEOUT.toNanos()
              && writeNanosByUnfinishedLocation.remove(location, writeNanos)) {
            checkFile(location);
          }
        });
        checkFiles();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The next round repeats a failed lookup, while its file is stored. */
  private void checkFiles() throws InterruptedException {
    for (String location : List.copyOf(uncheckedLocations)) {
      uncheckedLocations.remove(location);
      if (!isClosed
          && disk.hasLocation(location)
          && !writeNanosByUnfinishedLocation.containsKey(location)
          && !tryEvictIfDeleted(location)) {
        checkFile(location);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private boolean tryEvictIfDeleted(String location) {
    try {
      if (blobStore.findInfo(location).isEmpty()) {
        disk.evictLocation(location);
      }
      return true;
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Cannot check whether the cached file {} exists: {}", location, failure.toString());
      return false;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
