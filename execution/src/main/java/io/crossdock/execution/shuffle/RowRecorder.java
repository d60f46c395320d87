package io.crossdock.execution.shuffle;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockEncoder;
import io.crossdock.vector.encoding.ByteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes its input on and keeps an encoded copy, which it drops if the pool needs the memory. */
public final class RowRecorder extends TransformOperator {
  private static final int BLOCK_OVERHEAD_BYTES = 32;

  private final boolean isSorted;
  private final BlockEncoder encoder;
  private final OperatorMemory memory;
  private final Consumer<EncodedRows> copyConsumer;
  private final ByteSink sink = new ByteSink();
  private @Nullable List<byte[]> blocks = new ArrayList<>();
  private long rowCount;
  private long sizeBytes = BLOCK_OVERHEAD_BYTES;

  /**
   * {@code copyConsumer} receives the copy when the operator is closed, and only if it has all
   * input rows.
   */
  public RowRecorder(
      List<DataType> types,
      boolean isSorted,
      OperatorContext context,
      Consumer<EncodedRows> copyConsumer) {
    this.isSorted = isSorted;
    this.copyConsumer = copyConsumer;
    encoder = new BlockEncoder(types);
    memory = new OperatorMemory(context);
    memory.setRevocable(true);
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    if (blocks != null) {
      sink.clear();
      encoder.encodeRange(batch, 0, batch.rowCount(), sink);
      blocks.add(sink.toByteArray());
      rowCount += batch.rowCount();
      sizeBytes += sink.getSize() + BLOCK_OVERHEAD_BYTES;
      if (!memory.tryReserve(sizeBytes)) {
        blocks = null;
        memory.forceReserve(0);
      }
    }
    return batch;
  }

  @Override
  public void close() {
    memory.close();
    if (blocks != null && isFinished()) {
      copyConsumer.accept(new EncodedRows(List.copyOf(blocks), rowCount, sizeBytes, isSorted));
    }
  }
}
