package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of one call's argument from {@link SpilledPages}. The index of a value is the
 * number of values before it in the partition; with IGNORE NULLS, a NULL is not counted as one.
 */
final class SpilledValues implements AutoCloseable {
  private record Page(int number, long firstIndex, int rowCount, long maxValueBytes) {}

  private final SpilledPages pages;
  private final BlockLayout layout;
  private final Evaluator argument;
  private final ArgumentWidth width;
  private final boolean ignoresNulls;

  private final @Nullable PageValueCache cache;

  // A page without values is replaced by the next page.
  private final NavigableMap<Long, Page> pagesByFirstIndex = new TreeMap<>();
  private final LongVector firstIndexesByBlock = new LongVector(DataType.BIGINT);
  private int pageCount;
  private long valueCount;
  private long maxValueBytes;

  private long[] requestedIndexes = new long[0];

  /** The values of a prefix of {@code requestedIndexes}. */
  private final FlatVector loadedValues;

  private @Nullable SourceOperator reader;
  private long readerIndex;

  /** The values that {@code reader} has returned, if its page is to be cached. */
  private @Nullable FlatVector readerValues;

  private int readerPage;

  SpilledValues(
      WindowCall call,
      Evaluator argument,
      ArgumentWidth width,
      SpilledPages pages,
      BlockLayout layout,
      @Nullable PageValueCache cache) {
    this.pages = pages;
    this.layout = layout;
    this.argument = argument;
    this.width = width;
    ignoresNulls = call.ignoresNulls();
    this.cache = cache;
    loadedValues = FlatVector.create(call.output().type());
  }

  /** Sees each page once, in order. {@code firstRow} is its position in the partition. */
  void indexPage(RowBatch rows, long firstRow) {
    Page page = new Page(pageCount++, valueCount, rows.rowCount(), width.getMaxRowBytes(rows));
    pagesByFirstIndex.put(valueCount, page);
    maxValueBytes = Math.max(maxValueBytes, page.maxValueBytes());
    ColumnVector values = ignoresNulls ? argument.evaluate(rows) : null;
    for (int row = 0; row < rows.rowCount(); row++) {
      if (layout.isBlockStart(firstIndexesByBlock.getSize(), firstRow + row)) {
        firstIndexesByBlock.appendLong(valueCount);
      }
      valueCount += values != null && values.isNull(row) ? 0 : 1;
    }
  }

  long getValueCount() {
    return valueCount;
  }

  /** Requires that a block starts at {@code position}. */
  long countValuesBefore(long position) {
    return firstIndexesByBlock.getLong(layout.findBlock(position));
  }

  long getMaxValueBytes() {
    return maxValueBytes;
  }

  /** Returns an upper bound of the size of the value at {@code index}. */
  long getMaxValueBytes(long index) {
    return findPage(index).maxValueBytes();
  }

  private Page findPage(long index) {
    return Objects.requireNonNull(pagesByFirstIndex.floorEntry(index)).getValue();
  }

  /** Replaces a request that is loaded. {@code indexes} are distinct and ascending. */
  void requestValues(long[] indexes) {
    if (!Arrays.equals(indexes, requestedIndexes)) {
      requestedIndexes = indexes;
      loadedValues.clear();
    }
  }

  /** Reads at most one page, and returns whether all requested values are loaded. */
  boolean loadValues() {
    if (reader == null && cache != null) {
      copyCachedValues(cache);
    }
    if (reader != null || !isLoaded()) {
      readPage();
    }
    return reader == null && isLoaded();
  }

  private void copyCachedValues(PageValueCache source) {
    FlatVector values = null;
    long firstIndex = 0;
    while (!isLoaded()) {
      long index = requestedIndexes[loadedValues.getSize()];
      if (values == null || index - firstIndex >= values.getSize()) {
        Page page = findPage(index);
        values = source.findValues(page.number());
        firstIndex = page.firstIndex();
      }
      if (values == null) {
        return;
      }
      loadedValues.appendRow(values, (int) (index - firstIndex));
    }
  }

  private boolean isLoaded() {
    return loadedValues.getSize() == requestedIndexes.length;
  }

  private void readPage() {
    if (reader == null) {
      Page page = findPage(requestedIndexes[loadedValues.getSize()]);
      reader = pages.openPage(page.number());
      readerIndex = page.firstIndex();
      readerPage = page.number();
      boolean isCached =
          cache != null && page.maxValueBytes() * page.rowCount() <= RowBatch.MAX_BYTES;
      readerValues = isCached ? FlatVector.create(loadedValues.getType()) : null;
    }
    RowBatch rows = reader.pollOutput();
    if (rows != null) {
      copyRequestedValues(rows);
    }
    if (reader.isFinished()) {
      reader.close();
      reader = null;
      if (cache != null && readerValues != null) {
        cache.addValues(readerPage, readerValues);
      }
    }
  }

  private void copyRequestedValues(RowBatch rows) {
    ColumnVector values = ignoresNulls ? argument.evaluate(rows) : null;
    int[] valueRows =
        IntStream.range(0, rows.rowCount())
            .filter(row -> values == null || !values.isNull(row))
            .toArray();
    if (readerValues != null) {
      readerValues.appendRange(
          argument.evaluate(rows, valueRows, valueRows.length), 0, valueRows.length);
    }
    long firstIndex = readerIndex;
    readerIndex += valueRows.length;
    int[] selectedRows =
        Arrays.stream(requestedIndexes, loadedValues.getSize(), requestedIndexes.length)
            .takeWhile(index -> index < readerIndex)
            .mapToInt(index -> valueRows[(int) (index - firstIndex)])
            .toArray();
    loadedValues.appendRange(
        argument.evaluate(rows, selectedRows, selectedRows.length), 0, selectedRows.length);
  }

  /** Requires that {@code index} was requested and is loaded. */
  void appendValue(long index, FlatVector target) {
    target.appendRow(loadedValues, Arrays.binarySearch(requestedIndexes, index));
  }

  @Nullable CompletableFuture<?> getBlockingFuture() {
    return reader == null ? null : reader.getBlockingFuture();
  }

  long getRetainedBytes() {
    return loadedValues.getRetainedBytes() + firstIndexesByBlock.getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(reader, cache);
  }
}
