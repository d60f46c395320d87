package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.cache.CachedReader;
import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.BloomFilterLayout;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.MetadataChecksums;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.pruning.PageIndex;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.rpc.Failures;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The asynchronous reads of one scan. Thread-safe. A cache hit returns a completed future. */
final class FileLoader {
  /** Reading a gap of this size costs less than another request. */
  private static final int MAX_LOCAL_GAP_BYTES = 16 << 10;

  private static final int MAX_REMOTE_GAP_BYTES = 512 << 10;

  /** Local reads stay small, so that G1 does not allocate their buffers as humongous objects. */
  private static final int MAX_LOCAL_REQUEST_BYTES = 256 << 10;

  private static final int MAX_REMOTE_REQUEST_BYTES = 8 << 20;

  /** A parsed footer is about this many times as large as its encoding. */
  private static final int FOOTER_EXPANSION = 10;

  private record FooterKey(Blob file) implements FileCache.BlobKey {}

  private record BloomLayoutKey(Blob file, long offset) implements FileCache.BlobKey {}

  private record BloomPartKey(Blob file, long offset) implements FileCache.BlobKey {}

  private record PageIndexKey(Blob file) implements FileCache.BlobKey {}

  private final BlobStore blobStore;
  private final BlobCache diskCache;
  private final CopyOpener copyOpener;
  private final IoScheduler ioScheduler;
  private final IoClass ioClass;
  private final String jobId;
  private final FileCache cache;
  private final InlinePageReader inlineReader;
  private final LongAdder readBytes = new LongAdder();
  private volatile boolean isCancelled;

  FileLoader(
      BlobStore blobStore,
      BlobCache diskCache,
      CopyOpener copyOpener,
      IoScheduler ioScheduler,
      IoClass ioClass,
      String jobId,
      FileCache cache,
      ReadBuffers buffers) {
    this.inlineReader = new InlinePageReader(diskCache, buffers);
    this.blobStore = blobStore;
    this.diskCache = diskCache;
    this.copyOpener = copyOpener;
    this.ioScheduler = ioScheduler;
    this.ioClass = ioClass;
    this.jobId = jobId;
    this.cache = cache;
  }

  /** Counts a scan of {@code section}, and returns whether this worker will probably repeat it. */
  boolean recordScan(Section section) {
    return diskCache.recordScan(section, ioClass);
  }

  static @Nullable ParquetFooter findCachedFooter(FileCache cache, Blob file) {
    return cache.findValue(new FooterKey(file), ParquetFooter.class);
  }

  CompletableFuture<ParquetFooter> loadFooter(Blob file) {
    return loadCached(
        new FooterKey(file),
        ParquetFooter.class,
        () ->
            readRange(
                Section.ofMetadata(file),
                file.getTailRange(),
                reader -> ParquetFooter.readFooter(reader, file.location(), file.sizeBytes())),
        footer -> (long) footer.encodedSizeBytes() * FOOTER_EXPANSION);
  }

  CompletableFuture<RoaringBitmap> loadDeletionVector(DeletionVectorLocation location) {
    return loadCached(
        location,
        RoaringBitmap.class,
        () ->
            BlobStores.isRemote(location.path())
                ? readRemoteVector(location)
                : submitRead(false, () -> DeletionVectors.readVector(blobStore, location)),
        RoaringBitmap::getLongSizeInBytes);
  }

  private CompletableFuture<RoaringBitmap> readRemoteVector(DeletionVectorLocation location) {
    Blob entry = DeletionVectors.toCacheEntry(location);
    Callable<RoaringBitmap> read =
        () -> {
          byte[] bytes = new byte[location.length()];
          return diskCache.tryRead(entry, 0, bytes, 0, bytes.length)
              ? DeletionVectors.decodeVector(bytes, location)
              : DeletionVectors.readVector(blobStore, location);
        };
    return diskCache.copyFromOwners(entry, ioClass).thenCompose(_ -> submitRead(true, read));
  }

  /** Gives false if the Bloom filter of {@code chunk} has none of {@code hashes}. */
  CompletableFuture<Boolean> testBloomFilter(
      Section section, ColumnMetaData chunk, List<Long> hashes) {
    return loadBloomLayout(section, chunk, hashes)
        .thenCompose(layout -> {
          Map<Integer, CompletableFuture<byte[]>> parts = new HashMap<>();
          CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
          for (long hash : hashes) {
            result =
                result.thenCombine(
                    parts.computeIfAbsent(
                        layout.findPart(hash), part -> loadBloomPart(section, chunk, layout, part)),
                    (mayMatch, bytes) -> mayMatch || layout.mayContain(hash, bytes));
          }
          return result;
        });
  }

  /** A filter whose layout is not in the footer is read and verified whole, once. */
  private CompletableFuture<BloomFilterLayout> loadBloomLayout(
      Section section, ColumnMetaData chunk, List<Long> hashes) {
    BloomFilterLayout storedLayout = MetadataChecksums.findBloomLayout(chunk);
    if (storedLayout != null) {
      return CompletableFuture.completedFuture(storedLayout);
    }
    long offset = chunk.bloom_filter_offset;
    int length = chunk.bloom_filter_length;
    ReadAction<BloomFilterLayout> action =
        reader -> {
          byte[] bytes = readBytes(reader, offset, length);
          MetadataChecksums.verifyBloomFilter(chunk, bytes);
          BloomFilterLayout layout = BloomFilterLayout.computeLayout(bytes, length);
          for (long hash : hashes) {
            int start = layout.getPartOffset(layout.findPart(hash));
            cache.putValue(
                new BloomPartKey(section.blob(), offset + start),
                Arrays.copyOfRange(bytes, start, start + layout.getPartBytes()),
                layout.getPartBytes());
          }
          return layout;
        };
    return loadCached(
        new BloomLayoutKey(section.blob(), offset),
        BloomFilterLayout.class,
        () -> readRange(section, new ByteRange(offset, length, 0), action),
        layout -> (long) layout.checksums().length() * Integer.BYTES);
  }

  private CompletableFuture<byte[]> loadBloomPart(
      Section section, ColumnMetaData chunk, BloomFilterLayout layout, int part) {
    ByteRange range =
        new ByteRange(
            chunk.bloom_filter_offset + layout.getPartOffset(part), layout.getPartBytes(), 0);
    ReadAction<byte[]> action =
        reader -> {
          byte[] bytes = readBytes(reader, range.offset(), range.length());
          layout.verifyPart(part, bytes);
          return bytes;
        };
    return loadCached(
        new BloomPartKey(section.blob(), range.offset()),
        byte[].class,
        () -> readRange(section, range, action),
        bytes -> bytes.length);
  }

  CompletableFuture<PageIndex> loadPageIndex(Blob file, ParquetFooter footer) {
    return loadCached(
        new PageIndexKey(file),
        PageIndex.class,
        () -> {
          ByteRange range = PageIndex.findRange(footer, file.sizeBytes());
          return range == null
              ? CompletableFuture.completedFuture(PageIndex.EMPTY)
              : readRange(
                  Section.ofMetadata(file),
                  range,
                  reader -> {
                    byte[] bytes = readBytes(reader, range.offset(), range.length());
                    MetadataChecksums.verifyPageIndex(footer, bytes, range.length());
                    return new PageIndex(range, bytes);
                  });
        },
        PageIndex::getSizeBytes);
  }

  private <T> CompletableFuture<T> loadCached(
      Object key, Class<T> type, Supplier<CompletableFuture<T>> loader, ToLongFunction<T> weigher) {
    T cached = cache.findValue(key, type);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return loader
        .get()
        .thenApply(value -> {
          cache.putValue(key, value, weigher.applyAsLong(value));
          return value;
        });
  }

  /** Runs {@code action}, which is expected to read {@code range}. */
  private <T> CompletableFuture<T> readRange(
      Section section, ByteRange range, ReadAction<T> action) {
    return loadToDisk(section, List.of(range))
        .thenCompose(isLocal -> submitRead(section.blob(), isLocal, action));
  }

  /** Gives whether {@code ranges} can be read from a local disk. */
  private CompletableFuture<Boolean> loadToDisk(Section section, List<ByteRange> ranges) {
    if (!section.blob().isRemote()) {
      return CompletableFuture.completedFuture(true);
    }
    return diskCache
        .loadRanges(section, ranges, ioClass, jobId)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                Failures.unwrap(failure) instanceof Exception cause
                    ? ParquetFormatException.describeFailure(section.blob().location(), cause)
                    : failure));
  }

  /** Starts to read the pages of {@code plan}, or leaves that to {@link #tryReadDeferredPages}. */
  CompletableFuture<Void> requestPages(RowGroupPlan plan) {
    plan.isDeferred = inlineReader.shouldDefer(plan.section.blob(), plan.getSortedRanges());
    return plan.isDeferred ? CompletableFuture.completedFuture(null) : readPages(plan);
  }

  /** Invalidates the pages of the previous deferred plan. Only the task's thread calls it. */
  boolean tryReadDeferredPages(RowGroupPlan plan) {
    Map<ByteRange, PageRun> runs =
        inlineReader.tryReadPages(plan.section.blob(), plan.getSortedRanges());
    if (runs != null) {
      plan.setPageRuns(runs);
      runs.keySet().forEach(range -> readBytes.add(range.length()));
    }
    return runs != null;
  }

  /** Reads ranges of pages. Local reads are one operation; remote requests run concurrently. */
  CompletableFuture<Void> readPages(RowGroupPlan plan) {
    plan.isDeferred = false;
    Section section = plan.section;
    List<ByteRange> sorted = plan.getSortedRanges();
    Map<ByteRange, PageRun> runs = new ConcurrentHashMap<>();
    return loadToDisk(section, sorted)
        .thenCompose(isLocal -> {
          List<CompletableFuture<?>> reads = new ArrayList<>();
          for (List<ByteRange> operation :
              isLocal
                  ? List.of(sorted)
                  : coalesceRanges(sorted, MAX_REMOTE_GAP_BYTES, MAX_REMOTE_REQUEST_BYTES)) {
            reads.add(
                submitRead(
                    section.blob(),
                    isLocal,
                    reader -> {
                      if (isLocal) {
                        readRanges(reader, operation, runs);
                      } else {
                        streamRanges(reader, operation, runs);
                      }
                      return runs;
                    }));
          }
          return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
        })
        .thenRun(() -> plan.setPageRuns(runs));
  }

  /** Divides sorted ranges into requests. The ranges of one request do not overlap. */
  private static List<List<ByteRange>> coalesceRanges(
      List<ByteRange> ranges, int maxGapBytes, int maxRequestBytes) {
    List<List<ByteRange>> requests = new ArrayList<>();
    for (ByteRange range : ranges) {
      long gapBytes =
          requests.isEmpty() ? -1 : range.offset() - requests.getLast().getLast().getEnd();
      if (gapBytes < 0
          || gapBytes > maxGapBytes
          || range.getEnd() - requests.getLast().getFirst().offset() > maxRequestBytes) {
        requests.add(new ArrayList<>());
      }
      requests.getLast().add(range);
    }
    return requests;
  }

  private void readRanges(BlobReader reader, List<ByteRange> ranges, Map<ByteRange, PageRun> runs)
      throws IOException {
    for (List<ByteRange> request :
        coalesceRanges(ranges, MAX_LOCAL_GAP_BYTES, MAX_LOCAL_REQUEST_BYTES)) {
      long start = request.getFirst().offset();
      byte[] bytes = readBytes(reader, start, (int) (request.getLast().getEnd() - start));
      request.forEach(range ->
          runs.put(
              range,
              new PageRun(
                  bytes, (int) (range.offset() - start), range.length(), range.firstRow())));
    }
  }

  /** Reads one request into an array per range, so that the gaps take no memory. */
  private void streamRanges(
      BlobReader reader, List<ByteRange> request, Map<ByteRange, PageRun> runs) throws IOException {
    long start = request.getFirst().offset();
    int length = (int) (request.getLast().getEnd() - start);
    reader.readStream(
        start,
        length,
        input -> {
          long position = start;
          for (ByteRange range : request) {
            byte[] bytes = new byte[range.length() + LittleEndian.PADDING_BYTES];
            input.skipNBytes(range.offset() - position);
            BlobReader.readExactly(input, bytes, 0, range.length());
            runs.put(range, new PageRun(bytes, 0, range.length(), range.firstRow()));
            position = range.getEnd();
          }
        });
    readBytes.add(length);
  }

  private byte[] readBytes(BlobReader reader, long offset, int length) throws IOException {
    byte[] bytes = new byte[length + LittleEndian.PADDING_BYTES];
    reader.readFully(offset, bytes, 0, length);
    readBytes.add(length);
    return bytes;
  }

  private interface ReadAction<T> {
    T read(BlobReader reader) throws IOException;
  }

  private <T> CompletableFuture<T> submitRead(Blob file, boolean isLocal, ReadAction<T> action) {
    if (!isLocal || !file.isRemote()) {
      return submitUncachedRead(file, action);
    }
    CachedReader reader = new CachedReader(diskCache, file);
    return submitRead(false, () -> runRead(file, () -> reader, action))
        .exceptionallyCompose(failure ->
            reader.hasMissed()
                ? submitUncachedRead(file, action)
                : CompletableFuture.failedFuture(failure));
  }

  /** Fails unless the worker that holds {@code copy} can read it now. */
  CompletableFuture<?> probeCopy(Blob copy) {
    return submitUncachedRead(copy, reader -> readBytes(reader, 0, 0));
  }

  private <T> CompletableFuture<T> submitUncachedRead(Blob file, ReadAction<T> action) {
    if (file.isSortedCopy()) {
      return submitRead(
          true, () -> runRead(file, () -> copyOpener.openCopy(file, ioClass), action));
    }
    return submitRead(
        file.isRemote(),
        () ->
            runRead(
                file, () -> blobStore.openReader(file.location(), file.contentVersion()), action));
  }

  private static <T> T runRead(Blob file, Callable<BlobReader> opener, ReadAction<T> action) {
    try (BlobReader reader = opener.call()) {
      return action.read(reader);
    } catch (Exception failure) {
      throw ParquetFormatException.describeFailure(file.location(), failure);
    }
  }

  private <T> CompletableFuture<T> submitRead(boolean isRemote, Callable<T> read) {
    Callable<T> action =
        () -> {
          if (isCancelled) {
            throw new IOException("the scan was closed");
          }
          return read.call();
        };
    return isRemote
        ? ioScheduler.submitRemote(ioClass, jobId, action)
        : ioScheduler.submitLocal(ioClass, jobId, action);
  }

  long getReadBytes() {
    return readBytes.sum();
  }

  long getRetainedBytes() {
    return inlineReader.getRetainedBytes();
  }

  /** Makes the reads that have not started fail, and invalidates the pages of deferred plans. */
  void cancelReads() {
    inlineReader.close();
    isCancelled = true;
  }
}
