package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@link FilePack}s to a store. Listings and deletions do not see packed files. Whoever
 * deletes a pack first writes the files that are still needed to their own locations.
 */
public final class PackingBlobStore extends ForwardingBlobStore {
  private static final int MAX_FILE_BYTES = 128 << 10;
  private static final int CACHE_BYTES = 8 << 20;

  @FunctionalInterface
  private interface Read<T> {
    T read() throws IOException;
  }

  @FunctionalInterface
  private interface ContentRead<T> {
    T read(byte[] content) throws IOException;
  }

  private final StagingBlobStore store;
  private final Map<String, FilePack> openPacks = new ConcurrentHashMap<>();
  private final Cache<String, Map<String, byte[]>> readPacks =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<String, Map<String, byte[]>>weigher(
              (_, files) -> files.values().stream().mapToInt(bytes -> bytes.length).sum())
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  public PackingBlobStore(BlobStore store) {
    this.store = new StagingBlobStore(store);
  }

  public StagingBlobStore getStaging() {
    return store;
  }

  /** Starts a pack, whose files this store can read at once. */
  public FilePack openPack(String packLocation) {
    FilePack pack = new FilePack(this, packLocation);
    openPacks.put(packLocation, pack);
    return pack;
  }

  void removeOpenPack(String packLocation) {
    openPacks.remove(packLocation);
  }

  /** Ensures that a file exists at its own location, for programs that do not read packs. */
  public void unpackFile(String location) throws IOException {
    if (StagingBlobStore.isStaged(location)) {
      store.uploadFile(location);
    } else if (FilePack.isMember(location) && store.findInfo(location).isEmpty()) {
      store.writeAll(location, readAll(location));
    }
  }

  @Override
  BlobStore selectStore(String location) {
    return store;
  }

  @Override
  public BlobReader openReader(String location, long contentVersion) throws IOException {
    return FilePack.isMember(location) && !StagingBlobStore.isStaged(location)
        ? new MemberReader(location)
        : store.openReader(location, contentVersion);
  }

  @Override
  public BlobWriter createWriter(String location) throws IOException {
    FilePack.Member member = FilePack.findMember(location);
    FilePack pack = member == null ? null : openPacks.get(member.packLocation());
    return member == null || pack == null
        ? store.createWriter(location)
        : new BufferingWriter(
            store, location, MAX_FILE_BYTES, content -> pack.tryAddFile(member.path(), content));
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    if (!FilePack.isMember(location)) {
      return store.findInfo(location);
    }
    try {
      return Optional.of(
          readFile(
              location,
              () -> store.findInfo(location).orElseThrow(() -> new NoSuchFileException(location)),
              content -> new BlobInfo(location, content.length, 0)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    return readFile(location, () -> store.readAll(location), byte[]::clone);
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

  /**
   * Tries the file's own location before it fetches the pack, so that old files cost no further
   * request.
   */
  private <T> T readFile(String location, Read<T> direct, ContentRead<T> packed)
      throws IOException {
    FilePack.Member member = FilePack.findMember(location);
    if (member == null) {
      return direct.read();
    }
    FilePack open = openPacks.get(member.packLocation());
    Map<String, byte[]> files =
        open == null ? readPacks.getIfPresent(member.packLocation()) : open.getFiles();
    if (files == null) {
      try {
        return direct.read();
      } catch (NoSuchFileException _) {
        files = fetchPack(member.packLocation());
      }
    }
    byte[] content = files.get(member.path());
    return content == null ? direct.read() : packed.read(content);
  }

  private Map<String, byte[]> fetchPack(String packLocation) throws IOException {
    try {
      Map<String, byte[]> files = FilePack.decodeFiles(store.readAll(packLocation));
      readPacks.put(packLocation, files);
      return files;
    } catch (NoSuchFileException _) {
      // It has been unpacked meanwhile.
      return Map.of();
    }
  }

  private final class MemberReader implements BlobReader {
    private final String location;
    private @Nullable BlobReader direct;

    MemberReader(String location) {
      this.location = location;
    }

    @Override
    public long getSizeBytes() throws IOException {
      return readFile(
          location, () -> openDirect().getSizeBytes(), content -> (long) content.length);
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      var _ =
          readFile(
              location,
              () -> {
                openDirect().readFully(position, destination, offset, length);
                return length;
              },
              content -> {
                BlobReader.readExactly(
                    openRange(content, position, length), destination, offset, length);
                return length;
              });
    }

    @Override
    public void readStream(long position, int length, StreamConsumer consumer) throws IOException {
      var _ =
          readFile(
              location,
              () -> {
                openDirect().readStream(position, length, consumer);
                return length;
              },
              content -> {
                consumer.consumeStream(openRange(content, position, length));
                return length;
              });
    }

    @Override
    public synchronized void close() throws IOException {
      if (direct != null) {
        direct.close();
      }
    }

    private InputStream openRange(byte[] content, long position, int length) throws EOFException {
      if (position + length > content.length) {
        throw new EOFException(
            "%s has %d bytes, not %d".formatted(location, content.length, position + length));
      }
      return new ByteArrayInputStream(content, (int) position, length);
    }

    private synchronized BlobReader openDirect() throws IOException {
      if (direct == null) {
        direct = store.openReader(location);
      }
      return direct;
    }
  }
}
