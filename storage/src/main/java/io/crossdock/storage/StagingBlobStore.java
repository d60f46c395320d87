package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds <i>staged</i> files to a store: those of checkpoints, which are durable on the masters
 * before they reach their locations. Listings and deletions do not see them. Their directories are
 * named like those of {@link FilePack}s, so that their deletion waits for their upload. See
 * journal/staged-checkpoints.md.
 */
public final class StagingBlobStore extends ForwardingBlobStore {
  static final String DIRECTORY_PREFIX = "/pack-0-staged.";

  /** A larger file goes to the store, and its checkpoint waits for that. */
  private static final int MAX_FILE_BYTES = 4 << 20;

  private static final long CACHE_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final int UNSTAGED_LOCATION_COUNT = 20_000;

  /** The masters' copies. */
  @FunctionalInterface
  public interface Holders {
    /**
     * Returns null if a majority lacks the file, and throws if neither is known. Blocks.
     *
     * @param asksAll whether to wait for the others too
     */
    byte @Nullable [] findFile(String location, boolean asksAll) throws IOException;
  }

  @FunctionalInterface
  private interface Read<T> {
    T readFrom(BlobReader reader) throws IOException;
  }

  private final BlobStore store;
  private final Map<String, StagingBuffer> buffersByName = new ConcurrentHashMap<>();
  private final Cache<String, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<String, byte[]>weigher((location, content) -> location.length() + content.length)
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  /** The files that the masters lacked. A reader tries the store first. */
  private final Cache<String, Boolean> unstagedLocations =
      Caffeine.newBuilder().maximumSize(UNSTAGED_LOCATION_COUNT).executor(Runnable::run).build();

  private volatile Holders holders = (_, _) -> null;

  StagingBlobStore(BlobStore store) {
    this.store = store;
  }

  /** Returns true if the file was written through a buffer. It may be in the store by now. */
  public static boolean isStaged(String location) {
    return location.contains(DIRECTORY_PREFIX);
  }

  public void setHolders(Holders value) {
    holders = value;
  }

  /** {@code name} is unique, and consists of letters, digits, hyphens and underscores. */
  public StagingBuffer openBuffer(String name) {
    StagingBuffer buffer = new StagingBuffer(this, name);
    buffersByName.put(name, buffer);
    return buffer;
  }

  /** Writes a file to its own location, although its buffer is open. */
  public void writeUnstaged(String location, byte[] content) throws IOException {
    store.writeAll(location, content);
  }

  @Override
  public BlobWriter createWriter(String location) throws IOException {
    StagingBuffer buffer = findBuffer(location);
    return buffer == null
        ? store.createWriter(location)
        : new BufferingWriter(
            store, location, MAX_FILE_BYTES, content -> buffer.tryAddFile(location, content));
  }

  @Override
  public BlobReader openReader(String location, long contentVersion) throws IOException {
    return isStaged(location)
        ? new StagedReader(location)
        : store.openReader(location, contentVersion);
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    byte[] content = isStaged(location) ? findLikelyContent(location) : null;
    if (content != null) {
      return content.clone();
    }
    try {
      return store.readAll(location);
    } catch (NoSuchFileException e) {
      if (!isStaged(location)) {
        throw e;
      }
      content = holders.findFile(location, true);
      return content == null ? store.readAll(location) : content;
    }
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    if (!isStaged(location)) {
      return store.findInfo(location);
    }
    byte[] content = findLikelyContent(location);
    if (content == null) {
      Optional<BlobInfo> info = store.findInfo(location);
      if (info.isPresent()) {
        return info;
      }
      content = holders.findFile(location, true);
    }
    return content == null
        ? store.findInfo(location)
        : Optional.of(new BlobInfo(location, content.length, 0));
  }

  @Override
  public void deleteAll(List<String> locations) throws IOException {
    store.deleteAll(locations);
  }

  @Override
  public void setRetentionListener(BiConsumer<String, String> listener) {
    store.setRetentionListener(listener);
  }

  @Override
  public void setWorkerCount(int workerCount) {
    store.setWorkerCount(workerCount);
  }

  @Override
  public void close() {
    store.close();
  }

  @Override
  BlobStore selectStore(String location) {
    return store;
  }

  /** Ensures that a staged file is at its own location, for programs that read only the store. */
  void uploadFile(String location) throws IOException {
    if (unstagedLocations.getIfPresent(location) == null) {
      byte[] content = holders.findFile(location, true);
      if (content != null && store.findInfo(location).isEmpty()) {
        store.writeAll(location, content);
      }
      unstagedLocations.put(location, true);
    }
  }

  void cacheFiles(Map<String, byte[]> files) {
    contents.putAll(files);
  }

  void removeBuffer(String name) {
    buffersByName.remove(name);
  }

  private @Nullable StagingBuffer findBuffer(String location) {
    int prefixIndex = location.indexOf(DIRECTORY_PREFIX);
    int nameStart = prefixIndex + DIRECTORY_PREFIX.length();
    int nameEnd = prefixIndex < 0 ? -1 : location.indexOf('/', nameStart);
    return nameEnd < 0 ? null : buffersByName.get(location.substring(nameStart, nameEnd));
  }

  /**
   * Returns null if the file is probably in the store. The masters come first, because the store
   * can be stalled.
   */
  private byte @Nullable [] findLikelyContent(String location) {
    StagingBuffer buffer = findBuffer(location);
    byte[] content = buffer == null ? null : buffer.findFile(location);
    content = content == null ? contents.getIfPresent(location) : content;
    if (content != null || unstagedLocations.getIfPresent(location) != null) {
      return content;
    }
    try {
      content = holders.findFile(location, false);
    } catch (IOException _) {
      // The masters are asked again if the store lacks the file.
      return null;
    }
    if (content == null) {
      unstagedLocations.put(location, true);
    } else {
      contents.put(location, content);
    }
    return content;
  }

  /** Finds the file at its first read, because opening a reader must not block. */
  private final class StagedReader implements BlobReader {
    private final String location;
    private @Nullable BlobReader reader;

    StagedReader(String location) {
      this.location = location;
    }

    @Override
    public long getSizeBytes() throws IOException {
      return read(BlobReader::getSizeBytes);
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      var _ =
          read(source -> {
            source.readFully(position, destination, offset, length);
            return length;
          });
    }

    @Override
    public void readStream(long position, int length, StreamConsumer consumer) throws IOException {
      var _ =
          read(source -> {
            source.readStream(position, length, consumer);
            return length;
          });
    }

    @Override
    public synchronized void close() throws IOException {
      if (reader != null) {
        reader.close();
      }
    }

    private <T> T read(Read<T> action) throws IOException {
      try {
        return action.readFrom(openSource());
      } catch (NoSuchFileException _) {
        byte[] content = holders.findFile(location, true);
        if (content != null) {
          replaceSource(content);
        }
        // Without content, the file can have been uploaded meanwhile.
        return action.readFrom(openSource());
      }
    }

    private synchronized BlobReader openSource() throws IOException {
      if (reader == null) {
        byte[] content = findLikelyContent(location);
        reader =
            content == null ? store.openReader(location) : new ContentReader(location, content);
      }
      return reader;
    }

    private synchronized void replaceSource(byte[] content) throws IOException {
      close();
      reader = new ContentReader(location, content);
    }
  }

  private static final class ContentReader implements BlobReader {
    private final String location;
    private final byte[] content;

    ContentReader(String location, byte[] content) {
      this.location = location;
      this.content = content;
    }

    @Override
    public long getSizeBytes() {
      return content.length;
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      if (position + length > content.length) {
        throw new EOFException(
            "%s has %d bytes, not %d".formatted(location, content.length, position + length));
      }
      System.arraycopy(content, (int) position, destination, offset, length);
    }

    @Override
    public void close() {}
  }
}
