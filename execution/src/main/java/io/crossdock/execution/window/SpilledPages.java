package io.crossdock.execution.window;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link SpilledPartition} on disk, in numbered pages that can be read separately.
 */
final class SpilledPages implements AutoCloseable {
  static final int MAX_PAGE_BYTES = RowBatch.MAX_BYTES / 8;

  /** A page is one partition of a spill file, whose partition count is fixed. */
  private static final int PAGES_PER_FILE = 1024;

  private final List<DataType> types;
  private final OperatorContext context;
  private final List<SpillFile> files = new ArrayList<>();
  private final LongVector startPositions = new LongVector(DataType.BIGINT);
  private int pageCount;
  private long rowCount;

  SpilledPages(List<DataType> types, OperatorContext context) {
    this.types = types;
    this.context = context;
    files.add(context.createSpillFile(types, PAGES_PER_FILE));
  }

  void appendPage(RowBatch rows) {
    if (pageCount == files.size() * PAGES_PER_FILE) {
      seal();
      files.add(context.createSpillFile(types, PAGES_PER_FILE));
    }
    files.getLast().append(pageCount++ % PAGES_PER_FILE, rows);
    startPositions.appendLong(rowCount);
    rowCount += rows.rowCount();
  }

  /** Returns the page that contains the row at {@code position}. */
  int findPage(long position) {
    int index = Arrays.binarySearch(startPositions.getValues(), 0, pageCount, position);
    return index >= 0 ? index : -index - 2;
  }

  long getStartPosition(int page) {
    return startPositions.getLong(page);
  }

  /** Returns a future while too many bytes wait for the disk, and otherwise null. */
  @Nullable CompletableFuture<?> getBlockingFuture() {
    return files.getLast().getBlockingFuture();
  }

  void seal() {
    files.getLast().seal();
  }

  SourceOperator openPage(int page) {
    return files.get(page / PAGES_PER_FILE).openPartition(page % PAGES_PER_FILE);
  }

  SourceOperator openAllPages() {
    return new SequentialReader();
  }

  @Override
  public void close() {
    files.forEach(SpillFile::close);
  }

  private final class SequentialReader implements SourceOperator {
    private int fileIndex;
    private SourceOperator reader = files.getFirst().openPartitions(0, PAGES_PER_FILE);

    @Override
    public @Nullable RowBatch pollOutput() {
      if (reader.isFinished() && !isFinished()) {
        reader.close();
        reader = files.get(++fileIndex).openPartitions(0, PAGES_PER_FILE);
      }
      return reader.pollOutput();
    }

    @Override
    public boolean isFinished() {
      return fileIndex == files.size() - 1 && reader.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return reader.getBlockingFuture();
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
