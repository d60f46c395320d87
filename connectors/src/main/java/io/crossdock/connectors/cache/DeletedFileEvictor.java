package io.crossdock.connectors.cache;

import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts the files of whose deletion the worker was not told, because it was stopped or
 * disconnected. It looks up each cached file at the start and then daily, one at a time.
 */
final class DeletedFileEvictor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedFileEvictor.class);
  private static final Duration INTERVAL = Duration.ofDays(1);

  private final DiskCache disk;
  private final BlobStore blobStore;
  private final Thread thread;
  private volatile boolean isClosed;

  DeletedFileEvictor(DiskCache disk, BlobStore blobStore) {
    this.disk = disk;
    this.blobStore = blobStore;
    Set<String> loadedLocations = disk.listLocations();
    thread = Thread.ofVirtual().name("cache-evictor").start(() -> runRounds(loadedLocations));
  }

  private void runRounds(Set<String> loadedLocations) {
    try {
      for (Set<String> locations = loadedLocations; !isClosed; locations = disk.listLocations()) {
        locations.stream().takeWhile(_ -> !isClosed).forEach(this::evictIfDeleted);
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void evictIfDeleted(String location) {
    try {
      if (blobStore.findInfo(location).isEmpty()) {
        disk.evictLocation(location);
      }
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Cannot check whether the cached file {} exists: {}", location, failure.toString());
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
