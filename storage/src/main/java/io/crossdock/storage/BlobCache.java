package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of immutable remote objects on a worker's local disk, in aligned pages. Thread-safe.
 *
 * <p>A range enters the cache at its second request, so data that is read once costs no disk write.
 * The cache never changes a result: a page that is missing, corrupt or cannot be written is read
 * from the blob store.
 */
public final class BlobCache {
  /** One version of an object. */
  public record Blob(String location, long sizeBytes, long contentVersion) {}

  /** Where to read a range. */
  public enum Source {
    /** All its pages are on the local disk. */
    DISK,
    /** Through the cache, which fetches the missing pages. */
    FETCH,
    /** Directly from the blob store. */
    BLOB_STORE
  }

  /** Garage reads and hashes a block of this size for a request of any length. */
  static final int PAGE_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(BlobCache.class);

  /** Bounds the dirty data, and stops admissions while the disk does not keep up. */
  private static final int MAX_UNSYNCED_PAGE_COUNT = 256;

  private static final int REMEMBERED_RANGES_PER_PAGE = 16;
  private static final int MAX_REMEMBERED_RANGE_COUNT = 1 << 23;

  private static final Counter READ_BYTES = Counter.forName("disk_cache_read_bytes");

  private record PageKey(Blob blob, long index) {}

  private final Path directory;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final AsyncCache<PageKey, CachedPage> pages;

  /** The hashes of recently requested ranges. A race only changes when a range is admitted. */
  private final int[] requestedRanges;

  private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicInteger unsyncedPageCount = new AtomicInteger();
  private volatile boolean hasLoggedFailure;

  /** Empties {@code directory}. A {@code capacityBytes} below one page disables the cache. */
  public static BlobCache create(
      Path directory, long capacityBytes, BlobStore blobStore, IoScheduler ioScheduler)
      throws IOException {
    LocalFiles.deleteRecursively(directory);
    return new BlobCache(directory, capacityBytes, blobStore, ioScheduler);
  }

  /** Returns a cache that admits nothing. */
  public static BlobCache createDisabled(BlobStore blobStore, IoScheduler ioScheduler) {
    return new BlobCache(Path.of(""), 0, blobStore, ioScheduler);
  }

  private BlobCache(
      Path directory, long capacityBytes, BlobStore blobStore, IoScheduler ioScheduler) {
    this.directory = directory;
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    long pageCount = capacityBytes / PAGE_BYTES;
    requestedRanges =
        new int[(int) Math.min(pageCount * REMEMBERED_RANGES_PER_PAGE, MAX_REMEMBERED_RANGE_COUNT)];
    pages =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(pageCount)
            .<PageKey, CachedPage>removalListener((_, page, _) -> {
              if (page != null) {
                ioScheduler.run(IoClass.BATCH, page::delete);
              }
            })
            .buildAsync();
  }

  /** Counts a request for a range, and returns where to read it. Never blocks. */
  public Source requestRange(Blob blob, long position, int length) {
    if (requestedRanges.length == 0) {
      return Source.BLOB_STORE;
    }
    Source source = Source.DISK;
    for (long index = position / PAGE_BYTES; index * PAGE_BYTES < position + length; index++) {
      CompletableFuture<CachedPage> page = pages.asMap().get(new PageKey(blob, index));
      if (page == null) {
        return recordRequest(blob, position) && unsyncedPageCount.get() < MAX_UNSYNCED_PAGE_COUNT
            ? Source.FETCH
            : Source.BLOB_STORE;
      }
      source = page.isDone() ? source : Source.FETCH;
    }
    return source;
  }

  /** Returns true if the range was requested recently. */
  private boolean recordRequest(Blob blob, long position) {
    long hash = (((long) blob.hashCode() << Integer.SIZE) + position) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
    int slot = (int) (hash >>> 33) % requestedRanges.length;
    int previous = requestedRanges[slot];
    requestedRanges[slot] = (int) hash;
    return previous == (int) hash;
  }

  /** Returns a reader for ranges whose source is {@code source}. */
  public BlobReader openReader(Blob blob, Source source) throws IOException {
    BlobReader remote = blobStore.openReader(blob.location(), blob.contentVersion());
    return source == Source.BLOB_STORE ? remote : new PageReader(blob, remote);
  }

  private final class PageReader implements BlobReader {
    private final Blob blob;
    private final BlobReader remote;

    PageReader(Blob blob, BlobReader remote) {
      this.blob = blob;
      this.remote = remote;
    }

    @Override
    public long getSizeBytes() {
      return blob.sizeBytes();
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      for (int done = 0; done < length; ) {
        long start = position + done;
        int count = (int) Math.min(length - done, PAGE_BYTES - start % PAGE_BYTES);
        if (start < 0
            || start + count > blob.sizeBytes()
            || !tryReadPage(start, ByteBuffer.wrap(destination, offset + done, count))) {
          remote.readFully(start, destination, offset + done, count);
        }
        done += count;
      }
    }

    private boolean tryReadPage(long position, ByteBuffer destination) throws IOException {
      PageKey key = new PageKey(blob, position / PAGE_BYTES);
      CompletableFuture<@Nullable CachedPage> fetch = new CompletableFuture<>();
      CompletableFuture<@Nullable CachedPage> entry = pages.get(key, (_, _) -> fetch);
      if (entry == fetch) {
        try {
          fetch.complete(fetchPage(key.index() * PAGE_BYTES));
        } finally {
          fetch.complete(null);
        }
      }
      // Another thread's fetch is already running, so this does not wait for a queued operation.
      CachedPage page = entry.join();
      if (page == null) {
        return false;
      }
      ByteBuffer buffer = freeBuffers.poll();
      buffer = buffer == null ? CachedPage.allocateBuffer() : buffer;
      try {
        READ_BYTES.add(destination.remaining());
        page.readRange((int) (position % PAGE_BYTES), destination, buffer);
        return true;
      } catch (IOException failure) {
        if (pages.asMap().remove(key, entry)) {
          logFailure(failure);
        }
        return false;
      } finally {
        freeBuffers.add(buffer);
      }
    }

    /** Returns null if the local disk fails. */
    private @Nullable CachedPage fetchPage(long position) throws IOException {
      int length = (int) Math.min(PAGE_BYTES, blob.sizeBytes() - position);
      CachedPage page = new CachedPage(directory, nextFileNumber.incrementAndGet(), length);
      try {
        remote.readStream(position, length, page::writeFrom);
      } catch (CachedPage.WriteException failure) {
        logFailure(failure);
        page.delete();
        return null;
      } catch (IOException | RuntimeException failure) {
        page.delete();
        throw failure;
      }
      unsyncedPageCount.incrementAndGet();
      ioScheduler
          .run(IoClass.REPLICATION, page::sync)
          .whenComplete((_, _) -> unsyncedPageCount.decrementAndGet());
      return page;
    }

    @Override
    public void close() throws IOException {
      remote.close();
    }
  }

  private void logFailure(Exception failure) {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn("The disk cache in {} failed; reading from the blob store", directory, failure);
    }
  }
}
