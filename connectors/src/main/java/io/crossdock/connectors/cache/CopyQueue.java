package io.crossdock.connectors.cache;

import io.crossdock.rpc.NodeAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies offered pages from other workers, one request at a time and at a limited rate. */
final class CopyQueue implements AutoCloseable {
  /** Pages that {@code peer} has, and whether scans reuse them. */
  record Copy(NodeAddress peer, Section section, RoaringBitmap pages, boolean isReused) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyQueue.class);

  private static final int MAX_QUEUED_COPY_COUNT = 16_384;

  /** A request of a query waits behind at most this many pages on the network interface. */
  private static final int PAGES_PER_REQUEST = 32;

  private final DiskCache disk;
  private final PageFetcher fetcher;
  private final LongSupplier bytesPerSecond;
  private final BlockingQueue<Copy> copies = new LinkedBlockingQueue<>(MAX_QUEUED_COPY_COUNT);
  private final Thread thread;

  CopyQueue(DiskCache disk, PageFetcher fetcher, LongSupplier bytesPerSecond) {
    this.disk = disk;
    this.fetcher = fetcher;
    this.bytesPerSecond = bytesPerSecond;
    thread = Thread.ofVirtual().name("cache-copy").start(this::runCopies);
  }

  /** A full queue discards the copy: its pages are offered again, or fetched when they are read. */
  void addCopy(Copy copy) {
    copies.offer(copy);
  }

  private void runCopies() {
    try {
      while (true) {
        runCopy(copies.take());
      }
    } catch (InterruptedException e) {
      LOG.debug("The cache is closed with {} queued copies", copies.size());
    }
  }

  private void runCopy(Copy copy) throws InterruptedException {
    Blob blob = copy.section().blob();
    RoaringBitmap remainingPages = disk.findMissingPages(blob, copy.pages());
    while (!remainingPages.isEmpty()) {
      RoaringBitmap pages = remainingPages.limit(PAGES_PER_REQUEST);
      remainingPages.andNot(pages);
      long endNanos =
          System.nanoTime()
              + TimeUnit.SECONDS.toNanos(Pages.countBytes(pages)) / bytesPerSecond.getAsLong();
      // The failure of a shared fetch is reported to the scan that started it.
      fetcher.copyFromPeer(copy.peer(), copy.section(), pages).handle((_, _) -> true).join();
      if (disk.findCachedPages(blob, pages).isEmpty()) {
        return;
      }
      if (copy.isReused()) {
        disk.protectPages(blob, pages);
      }
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
