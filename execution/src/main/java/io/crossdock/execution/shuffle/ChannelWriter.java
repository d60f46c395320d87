package io.crossdock.execution.shuffle;

import io.crossdock.exchange.PartitionWriter;
import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.operator.Resources;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions rows by the hash of their keys, like {@link ShuffleWriteOperator}, and sends each
 * partition to a channel. Not thread-safe; no method blocks.
 */
public final class ChannelWriter implements AutoCloseable {
  private final List<OutputChannel> channels;
  private final ShuffleBuffer buffer;
  private final long bufferLimitBytes;
  private final MemoryReservation reservation;

  /** Takes ownership of {@code channels} and {@code reservation}. */
  public ChannelWriter(
      List<OutputChannel> channels,
      List<DataType> types,
      int[] keyIndexes,
      long bufferLimitBytes,
      MemoryReservation reservation) {
    this.channels = channels;
    this.bufferLimitBytes = bufferLimitBytes;
    this.reservation = reservation;
    PartitionWriter writer =
        new PartitionWriter() {
          @Override
          public void appendBatch(int partition, RowBatch batch) {
            appendRows(
                partition,
                batch,
                IntStream.range(0, batch.rowCount()).toArray(),
                0,
                batch.rowCount());
          }

          @Override
          public void appendRows(int partition, RowBatch batch, int[] rows, int offset, int count) {
            channels.get(partition).sendRows(batch, rows, offset, count);
          }
        };
    buffer =
        new ShuffleBuffer(
            types,
            new RowPartitioner(keyIndexes, channels.size(), false),
            bufferLimitBytes,
            writer);
  }

  /** Copies {@code batch}. Callers wait for {@link #getBlockingFuture} between batches. */
  public void addRows(RowBatch batch) {
    buffer.addRows(batch);
    writeFullGroups();
    // The estimate includes a whole batch, which has been sent by now.
    reservation.forceResize(Math.min(buffer.estimateRetainedBytes(), 3 * bufferLimitBytes));
  }

  /** Returns a future while a channel has too many blocks that wait for credits, or null. */
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    for (OutputChannel channel : channels) {
      CompletableFuture<?> future = channel.getBlockingFuture();
      if (future != null) {
        return future;
      }
    }
    return null;
  }

  /** Sends the buffered rows and then the barrier to every channel. */
  public void sendBarrier(long checkpointId) {
    buffer.markAllGroupsFull();
    writeFullGroups();
    channels.forEach(channel -> channel.sendBarrier(checkpointId));
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(channels), reservation);
  }

  private void writeFullGroups() {
    while (buffer.hasFullGroup()) {
      buffer.writeFullGroup();
    }
  }
}
