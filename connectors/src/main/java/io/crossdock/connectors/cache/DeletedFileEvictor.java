package io.crossdock.connectors.cache;

import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts the files of whose deletion the worker was not told, because it was stopped or
 * disconnected. It looks up each cached file at the start, on request and daily, one at a time.
 */
final class DeletedFileEvictor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedFileEvictor.class);
  private static final Duration INTERVAL = Duration.ofDays(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final DiskCache disk;
  private final BlobStore blobStore;
  private final Set<String> loadedLocations;
  private final Set<String> uncheckedLocations = ConcurrentHashMap.newKeySet();
  private final Semaphore requests = new Semaphore(0);
  private final Thread thread;
  private volatile boolean isClosed;

  DeletedFileEvictor(DiskCache disk, BlobStore blobStore) {
    this.disk = disk;
    this.blobStore = blobStore;
    loadedLocations = disk.listLocations();
    checkLoadedFiles();
    thread = Thread.ofVirtual().name("cache-evictor").start(this::runRounds);
  }

  void checkLoadedFiles() {
    requestCheck(loadedLocations);
  }

  void checkAllFiles() {
    requestCheck(disk.listLocations());
  }

  private void requestCheck(Set<String> locations) {
    uncheckedLocations.addAll(locations);
    requests.release();
  }

  private void runRounds() {
    try {
      while (!isClosed) {
        if (requests.tryAcquire(INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
          checkFiles();
        } else {
          checkAllFiles();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Repeats the failed lookups while their files are cached. */
  private void checkFiles() throws InterruptedException {
    while (!isClosed && !uncheckedLocations.isEmpty()) {
      uncheckedLocations.retainAll(disk.listLocations());
      for (String location : List.copyOf(uncheckedLocations)) {
        uncheckedLocations.remove(location);
        if (!isClosed && !tryEvictIfDeleted(location)) {
          uncheckedLocations.add(location);
          Thread.sleep(RETRY_DELAY);
        }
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
