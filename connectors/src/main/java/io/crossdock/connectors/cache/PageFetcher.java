package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.Pages.PAGE_BYTES;

import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads pages from the local disk, the other replicas or else the blob store, and stores them if
 * this worker is a replica. While the first replica of a section responds, only that worker reads
 * it from the blob store. Thread-safe; no method blocks.
 */
final class PageFetcher {
  /** 256 KB. Reading such a gap costs less than another request to the blob store. */
  private static final int MAX_GAP_PAGE_COUNT = 64;

  private static final int MAX_REQUEST_PAGE_COUNT = 2048;

  /** A file up to this size is fetched whole with its footer, in one request. */
  private static final int SMALL_FILE_BYTES = 512 << 10;

  private static final Counter READ_BYTES = Counter.forName("disk_cache_read_bytes");
  private static final Counter NON_REPLICA_BYTES = Counter.forName("non_replica_read_bytes");
  private static final Counter FETCHED_BYTES = Counter.forName("disk_cache_fetched_bytes");

  /** {@code isForPeer} keeps a request from being forwarded twice. */
  private record Request(Section section, IoClass ioClass, String jobId, boolean isForPeer) {
    Blob getBlob() {
      return section.blob();
    }
  }

  private final LocalSections disk;
  private final PeerReader peerReader;
  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final FetchRegistry registry;

  PageFetcher(
      LocalSections disk, PeerReader peerReader, BlobStore blobStore, IoScheduler ioScheduler) {
    this.disk = disk;
    this.peerReader = peerReader;
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    registry = new FetchRegistry(disk);
  }

  /** Passes at least {@code pages} to {@code sink}. {@code neededBytes} is for the counters. */
  CompletableFuture<Void> readPages(
      Section section,
      RoaringBitmap pages,
      long neededBytes,
      PageSink sink,
      IoClass ioClass,
      String jobId) {
    Request request = new Request(section, ioClass, jobId, false);
    if (disk.getMembers().findRole(section) == CacheMembers.Role.NONE) {
      NON_REPLICA_BYTES.add(neededBytes);
    }
    return readLocalPages(request, pages, sink)
        .thenCompose(missingPages -> {
          READ_BYTES.add(Math.max(0, neededBytes - Pages.countBytes(missingPages)));
          if (missingPages.isEmpty() || !shouldStore(section, missingPages)) {
            return fetchPages(request, missingPages, sink, false);
          }
          // Pages that a concurrent reader has fetched are usually on the disk afterwards.
          return fetchAndStore(request, missingPages, sink)
              .thenCompose(fetchedPages ->
                  readLocalPages(request, RoaringBitmap.andNot(missingPages, fetchedPages), sink))
              .thenCompose(remainingPages -> fetchPages(request, remainingPages, sink, false));
        })
        .thenRun(() -> disk.recordRead(section.blob(), pages));
  }

  /** Brings the missing {@code pages} to the local disk, if this worker stores them. */
  CompletableFuture<?> fetchForPeer(ReadPages request, RoaringBitmap pages) {
    return shouldStore(request.section(), pages)
        ? fetchAndStore(
            new Request(request.section(), request.ioClass(), request.jobId(), true),
            pages,
            PageSink.DISCARD)
        : CompletableFuture.allOf();
  }

  /** Only the reconciler copies a derived object, because it copies all of it. */
  private boolean shouldStore(Section section, RoaringBitmap pages) {
    return !section.blob().isDerived()
        && disk.getMembers().findRole(section) != CacheMembers.Role.NONE
        && disk.canStore(Pages.countBytes(pages));
  }

  /** Gives the pages that the local disk has not supplied. */
  private CompletableFuture<RoaringBitmap> readLocalPages(
      Request request, RoaringBitmap pages, PageSink sink) {
    return pages.equals(disk.findMissingPages(request.getBlob(), pages))
        ? CompletableFuture.completedFuture(pages)
        : ioScheduler.submitLocal(
            request.ioClass(),
            request.jobId(),
            () -> disk.readPages(request.getBlob(), pages, sink));
  }

  /** Gives the pages that this call has fetched and passed to {@code sink}. */
  private CompletableFuture<RoaringBitmap> fetchAndStore(
      Request request, RoaringBitmap pages, PageSink sink) {
    PageSink storingSink = sink.andThen(disk.createWriter(request.section(), 1));
    CacheMembers members = disk.getMembers();
    List<String> replicas = members.listLiveReplicas(request.section().placementHash());
    FetchRegistry.Kind localKind =
        replicas.isEmpty() || replicas.getFirst().equals(members.localName)
            ? FetchRegistry.Kind.LOCAL
            : FetchRegistry.Kind.DELEGATED;
    return registry.fetchOnce(
        request.getBlob(),
        pages,
        request.ioClass(),
        request.isForPeer() ? FetchRegistry.Kind.FOR_PEER : localKind,
        missingPages -> fetchPages(request, missingPages, storingSink, true));
  }

  /** Only a replica that precedes this worker fetches from the blob store for it. */
  private CompletableFuture<Void> fetchPages(
      Request request, RoaringBitmap pages, PageSink sink, boolean isStored) {
    if (pages.isEmpty()) {
      return CompletableFuture.allOf();
    }
    CacheMembers members = disk.getMembers();
    CompletableFuture<RoaringBitmap> result = CompletableFuture.completedFuture(pages);
    boolean precedesLocalWorker = true;
    for (String replica : members.listLiveReplicas(request.section().placementHash())) {
      if (replica.equals(members.localName)) {
        precedesLocalWorker = false;
      } else {
        boolean mayFetch = precedesLocalWorker && !request.isForPeer();
        result =
            result.thenCompose(remainingPages ->
                peerReader.readPages(
                    members.getAddress(replica),
                    new ReadPages(
                        request.section(),
                        Pages.listRuns(remainingPages),
                        mayFetch,
                        request.ioClass(),
                        request.jobId()),
                    sink));
      }
    }
    return result.thenCompose(remainingPages ->
        remainingPages.isEmpty()
            ? CompletableFuture.allOf()
            : request.getBlob().isDerived()
                ? fetchFromSlowReplicas(request, remainingPages, sink)
                : fetchFromStore(
                    request,
                    isStored
                        ? addPrefetchedPages(request.getBlob(), remainingPages)
                        : remainingPages,
                    sink));
  }

  /** A miss of a derived object costs a scan of its source files, which exceeds any such wait. */
  private CompletableFuture<Void> fetchFromSlowReplicas(
      Request request, RoaringBitmap pages, PageSink sink) {
    CompletableFuture<RoaringBitmap> result = CompletableFuture.completedFuture(pages);
    for (NodeAddress peer : disk.getMembers().listPeerReplicas(request.section().placementHash())) {
      result =
          result.thenCompose(remainingPages ->
              peerReader.readPagesFromLastSource(
                  peer,
                  new ReadPages(
                      request.section(),
                      Pages.listRuns(remainingPages),
                      false,
                      request.ioClass(),
                      request.jobId()),
                  sink));
    }
    return result.thenCompose(remainingPages ->
        remainingPages.isEmpty()
            ? CompletableFuture.allOf()
            : CompletableFuture.failedFuture(
                new NoSuchFileException(
                    request.getBlob().location(), null, "no replica has supplied it")));
  }

  /** Adds all of a small file, and the probable rest of a footer. */
  private RoaringBitmap addPrefetchedPages(Blob blob, RoaringBitmap pages) {
    ByteRange tail = Blob.computeTailRange(blob.sizeBytes());
    boolean isSmall = blob.sizeBytes() <= SMALL_FILE_BYTES;
    return isSmall || (pages.last() + 1L) * PAGE_BYTES >= blob.sizeBytes()
        ? RoaringBitmap.or(
            pages,
            disk.findMissingPages(
                blob, Pages.coverRange(isSmall ? 0 : tail.offset(), blob.sizeBytes())))
        : pages;
  }

  private CompletableFuture<Void> fetchFromStore(
      Request request, RoaringBitmap pages, PageSink sink) {
    Blob blob = request.getBlob();
    return CompletableFuture.allOf(
        Pages.listRuns(pages, MAX_GAP_PAGE_COUNT, MAX_REQUEST_PAGE_COUNT).stream()
            .map(run ->
                ioScheduler.runForLocation(
                    blob.location(),
                    request.ioClass(),
                    request.jobId(),
                    () -> downloadPages(blob, run, sink)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void downloadPages(Blob blob, Pages.Run run, PageSink sink) throws IOException {
    int length =
        (int) Math.min((long) run.getPageCount() * PAGE_BYTES, blob.sizeBytes() - run.getOffset());
    try (BlobReader reader = blobStore.openReader(blob.location(), blob.contentVersion())) {
      reader.readStream(
          blob.baseOffset() + run.getOffset(),
          length,
          input -> {
            byte[] bytes =
                new byte[Math.min(run.getPageCount(), Pages.TRANSFER_PAGE_COUNT) * PAGE_BYTES];
            for (int done = 0; done < length; done += bytes.length) {
              int count = Math.min(bytes.length, length - done);
              BlobReader.readExactly(input, bytes, 0, count);
              Arrays.fill(bytes, count, bytes.length, (byte) 0);
              int firstPage = run.firstPage() + done / PAGE_BYTES;
              sink.acceptPages(
                  new Pages.Run(firstPage, firstPage + Math.ceilDiv(count, PAGE_BYTES)),
                  ByteBuffer.wrap(bytes),
                  PAGE_BYTES);
            }
          });
    }
    FETCHED_BYTES.add(length);
  }
}
