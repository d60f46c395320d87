package io.crossdock.storage;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files that one writer has finished, until they are durable on two workers or in the store.
 * Thread-safe.
 */
public final class StagingBuffer implements AutoCloseable {
  private static final long MAX_BUFFER_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final StagingBlobStore store;
  private final String name;

  /** By location, also those that are being made durable. */
  private final Map<String, byte[]> files = new HashMap<>();

  private Map<String, byte[]> newFiles = new LinkedHashMap<>();
  private String origin;
  private long sizeBytes;
  private boolean isClosed;

  StagingBuffer(StagingBlobStore store, String name, String holderKey) {
    origin = StagingBlobStore.formatOrigin(holderKey);
    this.store = store;
    this.name = name;
  }

  /**
   * Returns the directory to use instead of {@code parent}. A file in it is not durable until the
   * caller of {@link #takeFiles} has made it so.
   */
  public synchronized String resolveDirectory(String parent) {
    return parent + StagingBlobStore.DIRECTORY_PREFIX + origin + name;
  }

  /** Makes later directories name other holders, and the current time. */
  public synchronized void setHolderKey(String holderKey) {
    origin = StagingBlobStore.formatOrigin(holderKey);
  }

  /** Returns the contents of the files since the previous call. They stay readable. */
  public synchronized Map<String, byte[]> takeFiles() {
    Map<String, byte[]> taken = newFiles;
    newFiles = new LinkedHashMap<>();
    return taken;
  }

  /** Follows {@link #takeFiles}, once the files are durable. */
  public synchronized void releaseFiles(Map<String, byte[]> durableFiles) {
    store.cacheFiles(durableFiles);
    durableFiles.forEach((location, content) -> {
      files.remove(location);
      sizeBytes -= content.length;
    });
  }

  /** Discards the files that are not durable. */
  @Override
  public synchronized void close() {
    isClosed = true;
    store.removeBuffer(name);
  }

  /** Returns false if the caller must write the file to the store. */
  public synchronized boolean tryAddFile(String location, byte[] content) {
    if (isClosed || sizeBytes + content.length > MAX_BUFFER_BYTES) {
      return false;
    }
    sizeBytes += content.length;
    files.put(location, content);
    newFiles.put(location, content);
    return true;
  }

  synchronized byte @Nullable [] findFile(String location) {
    return files.get(location);
  }
}
