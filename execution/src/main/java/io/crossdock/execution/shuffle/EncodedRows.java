package io.crossdock.execution.shuffle;

import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockDecoder;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows in memory, as blocks of the exchange encoding. Immutable. */
public record EncodedRows(List<byte[]> blocks, long rowCount, long sizeBytes, boolean isSorted) {
  /** Returns a source of the rows of {@code lease}, which it takes ownership of. */
  public static SourceOperator openRows(
      JoinInputCache.Lease<EncodedRows> lease, List<DataType> types) {
    Iterator<byte[]> blocks = lease.value().blocks().iterator();
    BlockDecoder decoder = new BlockDecoder(types);
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        return blocks.hasNext() ? decoder.decode(blocks.next(), 0) : null;
      }

      @Override
      public boolean isFinished() {
        return !blocks.hasNext();
      }

      @Override
      public void close() {
        lease.close();
      }
    };
  }
}
