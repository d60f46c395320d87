package io.crossdock.connectors.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.connectors.cache.CacheMembers.Member;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Brings missing pages to the local disk, from their writer or owners, or else from the blob store.
 * While the first owner of a section responds, only that worker reads it from the blob store.
 * Thread-safe.
 */
final class PageFetcher {
  /** Which sources a fetch may use. */
  enum Mode {
    /** The owners' caches only. */
    CACHED_ONLY,
    /** The owners, which fetch what they lack, and then the blob store. */
    THROUGH_OWNERS,
    /** The owners' caches, and then the blob store. A request is thus never forwarded twice. */
    FOR_PEER
  }

  /** Reading a gap of this size costs less than another request. The gap is cached too. */
  private static final int MAX_GAP_BYTES = 128 << 10;

  private static final int MAX_REQUEST_BYTES = 8 << 20;

  private static final int MAX_WRITTEN_FILE_COUNT = 16_384;
  private static final Counter FETCHED_BYTES = Counter.forName("disk_cache_fetched_bytes");

  private final DiskCache disk;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final Supplier<CacheMembers> members;
  private final PeerReader peerReader;
  private final FetchRegistry registry;

  /** Evicts in LRU order, because admission by frequency would reject the newest files. */
  private final Cache<Blob, NodeAddress> writersByBlob =
      CacheBuilder.newBuilder().maximumSize(MAX_WRITTEN_FILE_COUNT).build();

  PageFetcher(
      DiskCache disk,
      BlobStore blobStore,
      IoScheduler ioScheduler,
      Transport transport,
      Supplier<CacheMembers> members) {
    this.disk = disk;
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    this.members = members;
    peerReader = new PeerReader(disk, ioScheduler, transport);
    registry = new FetchRegistry(disk);
  }

  /** The future fails only if the blob store does. Pages can be missing when it completes. */
  CompletableFuture<Void> fetchPages(
      Section section, RoaringBitmap pages, Mode mode, IoClass ioClass, String jobId) {
    return registry.fetchOnce(
        section.blob(),
        pages,
        ioClass,
        missingPages ->
            fetchFromOwners(section, missingPages, mode, ioClass, jobId)
                .thenCompose(remainingPages ->
                    mode == Mode.CACHED_ONLY
                        ? CompletableFuture.allOf()
                        : fetchFromStore(section.blob(), remainingPages, ioClass, jobId)));
  }

  /** Copies the missing {@code pages} that {@code peer} has, at the lowest priority. */
  CompletableFuture<Void> copyFromPeer(NodeAddress peer, Section section, RoaringBitmap pages) {
    return registry.fetchOnce(
        section.blob(),
        pages,
        IoClass.REPLICATION,
        missingPages ->
            CompletableFuture.allOf(
                peerReader.copyPages(
                    peer,
                    new ReadPages(
                        section, missingPages.toArray(), false, IoClass.REPLICATION, ""))));
  }

  void suspectPeer(NodeAddress peer) {
    peerReader.suspectPeer(peer);
  }

  /** Records that the disk cache of {@code writer}, another worker, has all of {@code blob}. */
  void recordWriter(Blob blob, NodeAddress writer) {
    writersByBlob.put(blob, writer);
  }

  /** Copies {@code pages} from their writer, if it is a known member, and returns the others. */
  CompletableFuture<RoaringBitmap> copyFromWriter(
      Section section, RoaringBitmap pages, IoClass ioClass, String jobId) {
    NodeAddress writer = writersByBlob.getIfPresent(section.blob());
    return writer == null || !members.get().containsAddress(writer)
        ? CompletableFuture.completedFuture(pages)
        : peerReader.copyPages(
            writer, new ReadPages(section, pages.toArray(), false, ioClass, jobId));
  }

  /** Returns the pages that no worker supplied. Only an owner that precedes this worker fetches. */
  private CompletableFuture<RoaringBitmap> fetchFromOwners(
      Section section, RoaringBitmap pages, Mode mode, IoClass ioClass, String jobId) {
    CacheMembers currentMembers = members.get();
    CompletableFuture<RoaringBitmap> result = copyFromWriter(section, pages, ioClass, jobId);
    boolean precedesLocalWorker = true;
    for (Member owner : currentMembers.listOwners(section)) {
      if (currentMembers.isLocal(owner)) {
        precedesLocalWorker = false;
      } else {
        boolean mayFetch = precedesLocalWorker && mode == Mode.THROUGH_OWNERS;
        result =
            result.thenCompose(remainingPages ->
                peerReader.copyPages(
                    owner.address(),
                    new ReadPages(section, remainingPages.toArray(), mayFetch, ioClass, jobId)));
      }
    }
    return result;
  }

  private CompletableFuture<Void> fetchFromStore(
      Blob blob, RoaringBitmap pages, IoClass ioClass, String jobId) {
    return CompletableFuture.allOf(
        Pages.listRanges(blob, pages, MAX_GAP_BYTES, MAX_REQUEST_BYTES).stream()
            .map(range ->
                ioScheduler.runForLocation(
                    blob.location(), ioClass, jobId, () -> downloadRange(blob, range)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void downloadRange(Blob blob, ByteRange range) throws IOException {
    try (BlobReader reader = blobStore.openReader(blob.location(), blob.contentVersion())) {
      reader.readStream(
          range.offset(),
          range.length(),
          input -> {
            PageWriter writer = new PageWriter(disk, blob, range.offset());
            long byteCount = input.transferTo(writer);
            if (byteCount != range.length()) {
              throw new EOFException(
                  "the stream ended after %d of %d bytes".formatted(byteCount, range.length()));
            }
            writer.storeBuffer();
          });
    }
    FETCHED_BYTES.add(range.length());
  }
}
