package io.crossdock.execution.operator;

import com.google.common.base.Suppliers;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the batches of a source so that a flat copy of each has at most {@link
 * RowBatch#MAX_BYTES}, or one row. It precedes every operator that copies its input: a batch can
 * repeat a large value at the cost of an index. Other operators pass such values by reference.
 */
public final class SlicingSource implements SourceOperator {
  private final SourceOperator source;
  private final Supplier<RowSelector> selector;
  private @Nullable RowBatch input;
  private int nextRow;

  /** Takes ownership of {@code source}, whose columns have {@code types}. */
  public SlicingSource(SourceOperator source, List<DataType> types) {
    this.source = source;
    selector = Suppliers.memoize(() -> new RowSelector(types));
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch batch = input == null ? source.pollOutput() : input;
    if (batch == null) {
      return null;
    }
    int count = batch.countRowsWithin(nextRow, RowBatch.MAX_BYTES);
    if (count == batch.rowCount()) {
      return batch;
    }
    RowBatch slice = selector.get().selectRange(batch, nextRow, count);
    nextRow = (nextRow + count) % batch.rowCount();
    input = nextRow == 0 ? null : batch;
    return slice;
  }

  @Override
  public boolean isFinished() {
    return input == null && source.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return input == null ? source.getBlockingFuture() : null;
  }

  @Override
  public void close() {
    source.close();
  }
}
