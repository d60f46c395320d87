package io.crossdock.execution.operator;

import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Returns the batches of an iterator, none of which is empty. */
public final class BatchSource implements SourceOperator {
  private final Iterator<RowBatch> batches;

  public BatchSource(Iterator<RowBatch> batches) {
    this.batches = batches;
  }

  /** Returns {@code rowCount} rows, which {@code reader} produces in ranges. */
  public static BatchSource ofRanges(int rowCount, RangeReader reader) {
    int batchCount = Math.ceilDiv(rowCount, RowBatch.MAX_ROW_COUNT);
    return new BatchSource(
        new Iterator<>() {
          private int batchIndex;

          @Override
          public boolean hasNext() {
            return batchIndex < batchCount;
          }

          @Override
          public RowBatch next() {
            int offset = batchIndex++ * RowBatch.MAX_ROW_COUNT;
            return reader.readRange(offset, Math.min(RowBatch.MAX_ROW_COUNT, rowCount - offset));
          }
        });
  }

  public static BatchSource ofValues(PlanNode.Values values) {
    RowBuffer buffer = new RowBuffer(values.getOutputTypes());
    return ofRanges(
        values.rows().size(),
        (offset, count) -> {
          buffer.clear();
          values.rows().subList(offset, offset + count).forEach(buffer::appendValues);
          return buffer.getBatch();
        });
  }

  /** Produces a range of rows, valid until the next call. */
  public interface RangeReader {
    RowBatch readRange(int offset, int count);
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    return batches.hasNext() ? batches.next() : null;
  }

  @Override
  public boolean isFinished() {
    return !batches.hasNext();
  }
}
