package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.BloomFilter;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.pruning.PageIndex;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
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

  /** One version of a file. */
  record FileKey(String path, long sizeBytes, long modifiedEpochMillis) {
    static FileKey of(FileSplit split) {
      return new FileKey(split.path(), split.fileSizeBytes(), split.modifiedEpochMillis());
    }

    boolean isRemote() {
      return path.startsWith("s3:");
    }
  }

  private record RangeKey(FileKey file, long offset) {}

  private record PageIndexKey(FileKey file) {}

  private final BlobStore blobStore;
  private final IoScheduler ioScheduler;
  private final IoClass ioClass;
  private final FileCache cache;
  private final LongAdder readBytes = new LongAdder();
  private volatile boolean isCancelled;

  FileLoader(BlobStore blobStore, IoScheduler ioScheduler, IoClass ioClass, FileCache cache) {
    this.blobStore = blobStore;
    this.ioScheduler = ioScheduler;
    this.ioClass = ioClass;
    this.cache = cache;
  }

  CompletableFuture<ParquetFooter> loadFooter(FileKey file) {
    return loadCached(
        file,
        ParquetFooter.class,
        () -> ParquetFooter.readFooter(blobStore, file.path(), file.sizeBytes()),
        footer -> (long) footer.encodedSizeBytes() * FOOTER_EXPANSION);
  }

  CompletableFuture<RoaringBitmap> loadDeletionVector(DeletionVectorLocation location) {
    return loadCached(
        location,
        RoaringBitmap.class,
        () -> DeletionVectors.readVector(blobStore, location),
        RoaringBitmap::getLongSizeInBytes);
  }

  CompletableFuture<BloomFilter> loadBloomFilter(FileKey file, long offset, int length) {
    return loadCached(
        new RangeKey(file, offset),
        BloomFilter.class,
        () ->
            withReader(
                file,
                reader -> BloomFilter.parseFilter(readBytes(reader, offset, length), 0, length)),
        BloomFilter::getSizeBytes);
  }

  CompletableFuture<PageIndex> loadPageIndex(FileKey file, ParquetFooter footer) {
    return loadCached(
        new PageIndexKey(file),
        PageIndex.class,
        () -> {
          ByteRange range = PageIndex.findRange(footer, file.sizeBytes());
          return range == null
              ? PageIndex.EMPTY
              : withReader(
                  file,
                  reader ->
                      new PageIndex(range, readBytes(reader, range.offset(), range.length())));
        },
        PageIndex::getSizeBytes);
  }

  private <T> CompletableFuture<T> loadCached(
      Object key, Class<T> type, Callable<T> loader, ToLongFunction<T> weigher) {
    T cached = cache.findValue(key, type);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return submitRead(() -> {
      T value = loader.call();
      cache.putValue(key, value, weigher.applyAsLong(value));
      return value;
    });
  }

  /** Reads ranges of pages, with nearby ranges in one request. Remote requests run concurrently. */
  CompletableFuture<Map<ByteRange, PageRun>> readPages(FileKey file, List<ByteRange> ranges) {
    boolean isRemote = file.isRemote();
    List<List<ByteRange>> requests = coalesceRanges(ranges, isRemote);
    Map<ByteRange, PageRun> runs = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    int requestsPerOperation = isRemote ? 1 : requests.size();
    for (int i = 0; i < requests.size(); i += requestsPerOperation) {
      List<List<ByteRange>> operation = requests.subList(i, i + requestsPerOperation);
      reads.add(
          submitRead(() ->
              withReader(
                  file,
                  reader -> {
                    for (List<ByteRange> request : operation) {
                      readRequest(reader, request, runs);
                    }
                    return runs;
                  })));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> runs);
  }

  private static List<List<ByteRange>> coalesceRanges(List<ByteRange> ranges, boolean isRemote) {
    List<List<ByteRange>> requests = new ArrayList<>();
    for (ByteRange range :
        ranges.stream().sorted(Comparator.comparingLong(ByteRange::offset)).toList()) {
      boolean startsRequest =
          requests.isEmpty()
              || range.offset() - requests.getLast().getLast().getEnd()
                  > (isRemote ? MAX_REMOTE_GAP_BYTES : MAX_LOCAL_GAP_BYTES)
              || range.getEnd() - requests.getLast().getFirst().offset()
                  > (isRemote ? MAX_REMOTE_REQUEST_BYTES : MAX_LOCAL_REQUEST_BYTES);
      if (startsRequest) {
        requests.add(new ArrayList<>());
      }
      requests.getLast().add(range);
    }
    return requests;
  }

  private void readRequest(BlobReader reader, List<ByteRange> request, Map<ByteRange, PageRun> runs)
      throws IOException {
    long start = request.getFirst().offset();
    long end = request.stream().mapToLong(ByteRange::getEnd).max().orElseThrow();
    byte[] bytes = readBytes(reader, start, (int) (end - start));
    request.forEach(range ->
        runs.put(
            range,
            new PageRun(bytes, (int) (range.offset() - start), range.length(), range.firstRow())));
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

  private <T> T withReader(FileKey file, ReadAction<T> action) {
    try (BlobReader reader = blobStore.openReader(file.path())) {
      return action.read(reader);
    } catch (IOException | RuntimeException failure) {
      throw ParquetFormatException.describeFailure(file.path(), failure);
    }
  }

  private <T> CompletableFuture<T> submitRead(Callable<T> read) {
    return ioScheduler.submit(
        ioClass,
        () -> {
          if (isCancelled) {
            throw new IOException("the scan was closed");
          }
          return read.call();
        });
  }

  long getReadBytes() {
    return readBytes.sum();
  }

  /** Makes the reads that have not started fail. */
  void cancelReads() {
    isCancelled = true;
  }
}
