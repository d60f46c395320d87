package io.crossdock.worker.stream;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;

/** Fails for a message that Kafka would refuse after its checkpoint has committed it. */
final class MessageSizeCheck extends TransformOperator {
  private final int maxBytes;

  MessageSizeCheck(TopicTarget topic) {
    maxBytes = topic.maxMessageBytes();
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    if (batch.getMaxRowBytes() > maxBytes) {
      for (int row = 0; row < batch.rowCount(); row++) {
        long byteCount = countBytes(batch.getColumn(0), row) + countBytes(batch.getColumn(1), row);
        if (byteCount > maxBytes) {
          throw new QueryException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the message has %d bytes, but max_message_bytes is %d"
                  .formatted(byteCount, maxBytes));
        }
      }
    }
    return batch;
  }

  private static long countBytes(ColumnVector column, int row) {
    return column.isNull(row)
        ? 0
        : ((BytesVector) column.getBase()).getLengths()[column.getBaseIndex(row)];
  }
}
