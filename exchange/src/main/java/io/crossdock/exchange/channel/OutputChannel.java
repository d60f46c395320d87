package io.crossdock.exchange.channel;

import io.crossdock.exchange.channel.ChannelMessage.ChannelBarrier;
import io.crossdock.exchange.channel.ChannelMessage.ChannelData;
import io.crossdock.exchange.channel.ChannelMessage.ChannelId;
import io.crossdock.exchange.channel.ChannelMessage.CloseChannel;
import io.crossdock.exchange.channel.ChannelMessage.OpenChannel;
import io.crossdock.exchange.channel.ChannelMessage.RequestCredits;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockEncoder;
import io.crossdock.vector.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel. One task calls it; no method blocks. Blocks wait in a short queue
 * for credits, and barriers keep their position among them. After the connection closes, every
 * method but {@code close} throws a {@link QueryException}.
 */
public final class OutputChannel implements AutoCloseable {
  private static final int MAX_QUEUED_BLOCKS = 4;

  private sealed interface Entry {}

  private record QueuedBlock(byte[] bytes) implements Entry {}

  private record QueuedBarrier(long checkpointId) implements Entry {}

  private final ChannelId id;
  private final NodeAddress receiver;
  private final Connection connection;
  private final Runnable closeListener;
  private final BlockEncoder encoder;
  private final ByteSink sink = new ByteSink();
  private final Deque<Entry> queue = new ArrayDeque<>();
  private int queuedBlockCount;
  private int requestedCreditCount;
  private CompletableFuture<Void> writable = CompletableFuture.completedFuture(null);

  OutputChannel(
      ChannelId id,
      NodeAddress receiver,
      Connection connection,
      List<DataType> types,
      Runnable closeListener) {
    this.id = id;
    this.receiver = receiver;
    this.connection = connection;
    this.closeListener = closeListener;
    encoder = new BlockEncoder(types);
    connection.send(Lane.STREAM, new OpenChannel(id));
  }

  Connection getConnection() {
    return connection;
  }

  /**
   * Queues a copy of the rows {@code rows[offset]} to {@code rows[offset + count - 1]} of {@code
   * batch}. Callers wait for {@link #getBlockingFuture} between batches.
   */
  public void sendRows(RowBatch batch, int[] rows, int offset, int count) {
    for (int done = 0; done < count; done += RowBatch.MAX_ROW_COUNT) {
      sink.clear();
      encoder.encodeRows(
          batch, rows, offset + done, Math.min(count - done, RowBatch.MAX_ROW_COUNT), sink);
      enqueue(new QueuedBlock(sink.toByteArray()));
    }
  }

  /** Queues a barrier behind all earlier rows. Always succeeds. */
  public void sendBarrier(long checkpointId) {
    enqueue(new QueuedBarrier(checkpointId));
  }

  /** Returns a future if the queue is full, and otherwise null. */
  public synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    throwIfDisconnected();
    if (queuedBlockCount < MAX_QUEUED_BLOCKS) {
      return null;
    }
    if (writable.isDone()) {
      writable = new CompletableFuture<>();
    }
    return writable;
  }

  private synchronized void enqueue(Entry entry) {
    throwIfDisconnected();
    queue.add(entry);
    if (entry instanceof QueuedBlock) {
      queuedBlockCount++;
    }
    advanceQueue();
  }

  /**
   * Sends the barriers at the head of the queue and requests credits for the blocks before the next
   * barrier. The sender thus never holds an unused credit, which another channel might need.
   */
  private void advanceQueue() {
    while (queue.peek() instanceof QueuedBarrier(long checkpointId)) {
      queue.remove();
      connection.send(Lane.STREAM, new ChannelBarrier(id, checkpointId));
    }
    int readyCount = (int) queue.stream().takeWhile(entry -> entry instanceof QueuedBlock).count();
    if (readyCount > requestedCreditCount) {
      connection.send(Lane.STREAM, new RequestCredits(id, readyCount - requestedCreditCount));
      requestedCreditCount = readyCount;
    }
  }

  void addCredits(int count) {
    synchronized (this) {
      for (int credit = 0;
          credit < count && queue.poll() instanceof QueuedBlock(byte[] bytes);
          credit++) {
        connection.send(Lane.STREAM, new ChannelData(id), ByteBuffer.wrap(bytes));
        queuedBlockCount--;
        requestedCreditCount--;
      }
      advanceQueue();
    }
    wakeSender();
  }

  void wakeSender() {
    CompletableFuture<Void> future;
    synchronized (this) {
      future = writable;
    }
    future.complete(null);
  }

  private void throwIfDisconnected() {
    if (connection.isClosed()) {
      throw new ReceiverUnreachableException(receiver);
    }
  }

  /** Discards the queue. The gate is not failed: the job's coordinator stops it. */
  @Override
  public void close() {
    synchronized (this) {
      queue.clear();
      connection.send(Lane.STREAM, new CloseChannel(id));
    }
    closeListener.run();
  }
}
