package io.crossdock.exchange.channel;

import io.crossdock.vector.RowBatch;

/** What an {@link InputGate} delivers. */
public sealed interface GateEvent {
  /** Rows of one sender, valid until the next poll. */
  record Rows(int senderIndex, RowBatch batch) implements GateEvent {}

  /**
   * Every sender's barrier has arrived, and all rows before it have been delivered and none after
   * it.
   *
   * @param alignmentNanos the time from the first sender's barrier to the last one's
   * @param maxBufferedBytes the most undelivered bytes that the gate held since the previous
   *     barrier
   */
  record AlignedBarrier(long checkpointId, long alignmentNanos, long maxBufferedBytes)
      implements GateEvent {}
}
