package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.connectors.cache.RangeRead;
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

  /** Local reads stay small, so that G1 does not allocate their buffers as humongous objects. */
  private static final int MAX_LOCAL_REQUEST_BYTES = 256 << 10;

  /** Covers most footers. A longer one takes a second read. */
  private static final int FOOTER_READ_BYTES = 64 << 10;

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
  private final PageArrays pageArrays = new PageArrays();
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
    this.inlineReader = new InlinePageReader(buffers);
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
    int length = (int) Math.min(file.sizeBytes(), FOOTER_READ_BYTES);
    return loadCached(
        new FooterKey(file),
        ParquetFooter.class,
        () ->
            readRange(
                Section.ofMetadata(file),
                new ByteRange(file.sizeBytes() - length, length, 0),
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
    return readRange(
        Section.ofMetadata(entry),
        new ByteRange(0, location.length(), 0),
        reader -> {
          byte[] bytes = new byte[location.length()];
          reader.readFully(0, bytes, 0, bytes.length);
          return DeletionVectors.decodeVector(bytes, location);
        });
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
    Blob file = section.blob();
    if (!file.isRemote()) {
      return submitLocalRead(file, action);
    }
    RangeRead read = new RangeRead(range.offset(), range.length(), new byte[range.length()]);
    LoadedRange reader = new LoadedRange(file.sizeBytes(), read);
    return readRemoteRanges(section, List.of(read))
        .thenApply(_ -> runRead(file, () -> reader, action))
        .exceptionallyCompose(failure -> {
          ByteRange requiredRange = reader.findRequiredRange();
          return requiredRange == null
              ? CompletableFuture.failedFuture(failure)
              : readRange(section, requiredRange, action);
        });
  }

  private CompletableFuture<Void> readRemoteRanges(Section section, List<RangeRead> reads) {
    return (isCancelled
            ? CompletableFuture.<Void>failedFuture(new IOException("the scan was closed"))
            : diskCache.readRanges(section, reads, ioClass, jobId))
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

  CompletableFuture<Void> readPages(RowGroupPlan plan) {
    plan.isDeferred = false;
    Blob file = plan.section.blob();
    Map<ByteRange, PageRun> runs = new HashMap<>();
    CompletableFuture<?> reads =
        file.isRemote()
            ? readRemotePages(plan, runs)
            : submitLocalRead(
                file,
                reader -> {
                  readRanges(reader, plan.getSortedRanges(), runs);
                  return runs;
                });
    return reads.thenRun(() -> plan.setPageRuns(runs));
  }

  private CompletableFuture<Void> readRemotePages(RowGroupPlan plan, Map<ByteRange, PageRun> runs) {
    List<RangeRead> reads = new ArrayList<>();
    for (ByteRange range : plan.getSortedRanges()) {
      byte[] bytes = pageArrays.takeArray(range.length());
      plan.pageArrays.add(bytes);
      reads.add(new RangeRead(range.offset(), range.length(), bytes));
      runs.put(range, new PageRun(bytes, 0, range.length(), range.firstRow()));
      readBytes.add(range.length());
    }
    return readRemoteRanges(plan.section, reads);
  }

  /** Lets later reads overwrite the pages of {@code plan}, which has been scanned. */
  void releasePages(RowGroupPlan plan) {
    pageArrays.returnArrays(plan.pageArrays);
  }

  /** Divides sorted ranges into requests. The ranges of one request do not overlap. */
  private static List<List<ByteRange>> coalesceRanges(List<ByteRange> ranges) {
    List<List<ByteRange>> requests = new ArrayList<>();
    for (ByteRange range : ranges) {
      long gapBytes =
          requests.isEmpty() ? -1 : range.offset() - requests.getLast().getLast().getEnd();
      if (gapBytes < 0
          || gapBytes > MAX_LOCAL_GAP_BYTES
          || range.getEnd() - requests.getLast().getFirst().offset() > MAX_LOCAL_REQUEST_BYTES) {
        requests.add(new ArrayList<>());
      }
      requests.getLast().add(range);
    }
    return requests;
  }

  private void readRanges(BlobReader reader, List<ByteRange> ranges, Map<ByteRange, PageRun> runs)
      throws IOException {
    for (List<ByteRange> request : coalesceRanges(ranges)) {
      long start = request.getFirst().offset();
      byte[] bytes = readBytes(reader, start, (int) (request.getLast().getEnd() - start));
      request.forEach(range ->
          runs.put(
              range,
              new PageRun(
                  bytes, (int) (range.offset() - start), range.length(), range.firstRow())));
    }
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

  /** Fails unless the worker that holds {@code copy} can read it now. */
  CompletableFuture<?> probeCopy(Blob copy) {
    return submitLocalRead(copy, reader -> readBytes(reader, 0, 0));
  }

  /** Reads a file that the shard store never has: a local one, or a sorted copy on any worker. */
  private <T> CompletableFuture<T> submitLocalRead(Blob file, ReadAction<T> action) {
    if (file.isSortedCopy()) {
      return submitRead(
          true, () -> runRead(file, () -> copyOpener.openCopy(file, ioClass), action));
    }
    return submitRead(
        false,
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
    return inlineReader.getRetainedBytes() + pageArrays.getRetainedBytes();
  }

  /** Makes the reads that have not started fail, and invalidates the pages of deferred plans. */
  void cancelReads() {
    inlineReader.close();
    isCancelled = true;
  }
}
