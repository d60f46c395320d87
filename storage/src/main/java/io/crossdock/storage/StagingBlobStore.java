package io.crossdock.storage;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Preconditions;
import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds <i>staged</i> files to a store: those of checkpoints, which are durable on two workers
 * before they reach their locations. Listings and deletions do not see them until then. Their
 * directory names those workers and the time of the write. See journal/staged-checkpoints.md.
 */
public final class StagingBlobStore extends ForwardingBlobStore {
  static final String DIRECTORY_PREFIX = "/pack-0-staged.";

  /** A larger file goes to the store, and its checkpoint waits for that. */
  private static final int MAX_FILE_BYTES = 4 << 20;

  private static final long CACHE_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final int UNSTAGED_LOCATION_COUNT = 20_000;

  private static final int HOLDER_KEY_LENGTH = 16;

  /** Its groups are the key of the holders, the epoch minutes and the name of the buffer. */
  private static final Pattern DIRECTORY_PATTERN =
      Pattern.compile(
          Pattern.quote(DIRECTORY_PREFIX)
              + "(\\p{XDigit}{%d})(\\p{XDigit}{8})([^/]+)/".formatted(HOLDER_KEY_LENGTH));

  /** An older file is read from the store first. It exceeds the age of any backlog that grows. */
  private static final Duration RECENT_AGE = Duration.ofMinutes(15);

  /** The workers' copies. */
  @FunctionalInterface
  public interface Holders {
    /**
     * Returns null if both holders lack the file, and throws if that is unknown. Blocks.
     *
     * @param isLastResort whether the store lacks the file, which justifies a longer wait
     */
    byte @Nullable [] findFile(String location, String holderKey, boolean isLastResort)
        throws IOException;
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

  /** See {@link #retainFiles}. */
  private final Cache<String, byte[]> retainedContents =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<String, byte[]>weigher((location, content) -> location.length() + content.length)
          .expireAfterWrite(RECENT_AGE)
          .executor(Runnable::run)
          .build();

  /** The files that their holders lacked. A reader tries the store first. */
  private final Cache<String, Boolean> unstagedLocations =
      Caffeine.newBuilder().maximumSize(UNSTAGED_LOCATION_COUNT).executor(Runnable::run).build();

  private volatile Holders holders = (_, _, _) -> null;

  StagingBlobStore(BlobStore store) {
    this.store = store;
  }

  /** Returns true if the file was written through a buffer. It may be in the store by now. */
  public static boolean isStaged(String location) {
    return matchDirectory(location) != null;
  }

  public void setHolders(Holders value) {
    holders = value;
  }

  /** {@code name} is unique, and consists of letters, digits, hyphens and underscores. */
  public StagingBuffer openBuffer(String name, String holderKey) {
    StagingBuffer buffer = new StagingBuffer(this, name, holderKey);
    buffersByName.put(name, buffer);
    return buffer;
  }

  /** Keeps {@code files} readable for some minutes without the store, if the heap permits. */
  public void retainFiles(Map<String, byte[]> files) {
    retainedContents.putAll(files);
  }

  /** Ends {@link #retainFiles} for those of {@code locations} that it has. */
  public void forgetFiles(List<String> locations) {
    retainedContents.invalidateAll(locations);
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
      content = findUnuploadedContent(location);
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
      content = findUnuploadedContent(location);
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
    if (isRecent(location) && store.findInfo(location).isEmpty()) {
      store.writeAll(location, readAll(location));
    }
  }

  /** Returns the part of a directory's name between its prefix and the name of its buffer. */
  static String formatOrigin(String holderKey) {
    Preconditions.checkArgument(
        holderKey.length() == HOLDER_KEY_LENGTH, "holderKey '%s' has another length", holderKey);
    return holderKey + HexFormat.of().toHexDigits(getEpochMinutes());
  }

  void cacheFiles(Map<String, byte[]> files) {
    contents.putAll(files);
  }

  void removeBuffer(String name) {
    buffersByName.remove(name);
  }

  private @Nullable StagingBuffer findBuffer(String location) {
    Matcher directory = matchDirectory(location);
    return directory == null ? null : buffersByName.get(directory.group(3));
  }

  private static @Nullable Matcher matchDirectory(String location) {
    if (!location.contains(DIRECTORY_PREFIX)) {
      return null;
    }
    Matcher directory = DIRECTORY_PATTERN.matcher(location);
    return directory.find() ? directory : null;
  }

  private static int getEpochMinutes() {
    return (int) TimeUnit.MILLISECONDS.toMinutes(System.currentTimeMillis());
  }

  private static boolean isRecent(String location) {
    return getEpochMinutes()
            - HexFormat.fromHexDigits(requireNonNull(matchDirectory(location)).group(2))
        <= RECENT_AGE.toMinutes();
  }

  private byte @Nullable [] askHolders(String location, boolean isLastResort) throws IOException {
    return holders.findFile(
        location, requireNonNull(matchDirectory(location)).group(1), isLastResort);
  }

  /** For a file that the store lacks. The holders of an old one can have left for good. */
  private byte @Nullable [] findUnuploadedContent(String location) throws IOException {
    try {
      return askHolders(location, true);
    } catch (IOException e) {
      // Its upload can have finished meanwhile.
      if (isRecent(location) && store.findInfo(location).isEmpty()) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Returns null if the file is probably in the store. The holders come first, because the store
   * can be stalled.
   */
  private byte @Nullable [] findLikelyContent(String location) {
    StagingBuffer buffer = findBuffer(location);
    byte[] content = buffer == null ? null : buffer.findFile(location);
    content = content == null ? contents.getIfPresent(location) : content;
    content = content == null ? retainedContents.getIfPresent(location) : content;
    if (content != null
        || !isRecent(location)
        || unstagedLocations.getIfPresent(location) != null) {
      return content;
    }
    try {
      content = askHolders(location, false);
    } catch (IOException _) {
      // The holders are asked again if the store lacks the file.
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
        byte[] content = findUnuploadedContent(location);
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
