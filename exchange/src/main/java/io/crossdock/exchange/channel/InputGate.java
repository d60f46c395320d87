package io.crossdock.exchange.channel;

import io.crossdock.exchange.channel.ChannelMessage.ChannelBarrier;
import io.crossdock.exchange.channel.ChannelMessage.ChannelData;
import io.crossdock.exchange.channel.ChannelMessage.ChannelId;
import io.crossdock.exchange.channel.ChannelMessage.CloseChannel;
import io.crossdock.exchange.channel.ChannelMessage.GrantCredits;
import io.crossdock.exchange.channel.ChannelMessage.OpenChannel;
import io.crossdock.exchange.channel.ChannelMessage.RequestCredits;
import io.crossdock.exchange.channel.ChannelMessage.ToGate;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.encoding.BlockDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of the channels of one task. One task polls it; no method blocks.
 *
 * <p>All channels share one pool of credits, which holds about as many blocks as the task consumes
 * in {@link #TARGET_DRAIN_NANOS}. A channel whose barrier has arrived gets no credit until every
 * channel's has, so alignment buffers nothing, and the whole pool serves the channels that are
 * behind.
 */
public final class InputGate implements AutoCloseable {
  private static final long TARGET_DRAIN_NANOS = 50_000_000;
  private static final int MIN_CREDITS = 2;
  private static final int MAX_CREDITS = 64;

  /** The gates of a worker share this limit on their credits, but each gets at least one. */
  private static final long MAX_WORKER_CREDIT_BYTES = 12 << 20;

  private static final class InputChannel {
    final ChannelId id;
    final Connection connection;
    final Deque<Long> barriers = new ArrayDeque<>();

    int requestedCreditCount;

    InputChannel(ChannelId id, Connection connection) {
      this.id = id;
      this.connection = connection;
    }
  }

  /** A block or an aligned barrier that awaits delivery. */
  private record Entry(int senderIndex, byte[] block, GateEvent.@Nullable AlignedBarrier barrier) {}

  private final IntSupplier workerGateCount;
  private final Runnable closeListener;
  private final Map<Integer, InputChannel> channels = new HashMap<>();

  /**
   * The channels that have requested credits and are not behind a barrier, in round-robin order.
   */
  private final LinkedHashSet<InputChannel> waitingChannels = new LinkedHashSet<>();

  private final Deque<Entry> entries = new ArrayDeque<>();
  private CompletableFuture<Void> readable = CompletableFuture.completedFuture(null);

  /** By sender; null until the task opens the gate. Senders may connect earlier. */
  private @Nullable List<BlockDecoder> decoders;

  private @Nullable QueryException failure;
  private int senderCount;
  private int blockedChannelCount;
  private int usedCreditCount;
  private long alignmentStartNanos;
  private long bufferedBytes;
  private long maxBufferedBytes;
  private int maxBlockBytes = 1;
  private long nanosPerBlock = TARGET_DRAIN_NANOS / 8;
  private long lastDeliveryNanos;
  private boolean isConsumingBlock;

  InputGate(IntSupplier workerGateCount, Runnable closeListener) {
    this.workerGateCount = workerGateCount;
    this.closeListener = closeListener;
  }

  synchronized void open(List<List<DataType>> senderTypes) {
    if (decoders != null) {
      throw new IllegalStateException("the gate is already open");
    }
    senderCount = senderTypes.size();
    Map<List<DataType>, BlockDecoder> decodersByTypes = new HashMap<>();
    decoders =
        senderTypes.stream()
            .map(types -> decodersByTypes.computeIfAbsent(types, BlockDecoder::new))
            .toList();
    completeAlignments();
    grantCredits();
  }

  /**
   * Returns the next event, or null if none is ready. Throws if a sender's connection has closed.
   */
  public @Nullable GateEvent poll() {
    Entry entry = takeEntry();
    if (entry == null) {
      return null;
    }
    return entry.barrier() != null
        ? entry.barrier()
        : new GateEvent.Rows(
            entry.senderIndex(),
            Objects.requireNonNull(decoders).get(entry.senderIndex()).decode(entry.block(), 0));
  }

  private synchronized @Nullable Entry takeEntry() {
    if (failure != null) {
      throw failure;
    }
    long nowNanos = System.nanoTime();
    if (isConsumingBlock) {
      nanosPerBlock += (nowNanos - lastDeliveryNanos - nanosPerBlock) / 8;
    }
    Entry entry = entries.poll();
    isConsumingBlock = entry != null && entry.barrier() == null;
    if (entry != null && isConsumingBlock) {
      lastDeliveryNanos = nowNanos;
      bufferedBytes -= entry.block().length;
      usedCreditCount--;
      grantCredits();
    }
    return entry;
  }

  /**
   * Returns a future if {@link #poll} would return null, and otherwise null. The future never
   * fails.
   */
  public synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    if (!entries.isEmpty() || failure != null) {
      return null;
    }
    if (readable.isDone()) {
      readable = new CompletableFuture<>();
    }
    return readable;
  }

  void handleMessage(ToGate message, MessageContext context) {
    synchronized (this) {
      int senderIndex = message.channel().senderIndex();
      InputChannel channel =
          channels.computeIfAbsent(
              senderIndex, _ -> new InputChannel(message.channel(), context.getConnection()));
      switch (message) {
        case OpenChannel _ -> {}
        case RequestCredits(_, int count) -> {
          channel.requestedCreditCount += count;
          enqueueIfWaiting(channel);
        }
        case ChannelData _ -> {
          entries.add(new Entry(senderIndex, context.getPayload(), null));
          maxBlockBytes = Math.max(maxBlockBytes, context.getPayload().length);
          bufferedBytes += context.getPayload().length;
          maxBufferedBytes = Math.max(maxBufferedBytes, bufferedBytes);
        }
        case ChannelBarrier(_, long checkpointId) -> addBarrier(channel, checkpointId);
        case CloseChannel _ -> {
          // An open gate keeps the channel, whose barriers still count.
          waitingChannels.remove(channel);
          if (decoders == null) {
            channels.remove(senderIndex);
            blockedChannelCount -= channel.barriers.isEmpty() ? 0 : 1;
          }
        }
      }
      grantCredits();
    }
    wakeReceiver();
  }

  private void enqueueIfWaiting(InputChannel channel) {
    if (channel.requestedCreditCount > 0 && channel.barriers.isEmpty()) {
      waitingChannels.add(channel);
    }
  }

  private void addBarrier(InputChannel channel, long checkpointId) {
    if (channel.barriers.isEmpty() && blockedChannelCount++ == 0) {
      alignmentStartNanos = System.nanoTime();
    }
    channel.barriers.add(checkpointId);
    completeAlignments();
  }

  private void completeAlignments() {
    while (senderCount > 0 && blockedChannelCount == senderCount) {
      TreeSet<Long> checkpointIds = new TreeSet<>();
      blockedChannelCount = 0;
      for (InputChannel channel : channels.values()) {
        checkpointIds.add(channel.barriers.remove());
        blockedChannelCount += channel.barriers.isEmpty() ? 0 : 1;
        enqueueIfWaiting(channel);
      }
      if (checkpointIds.size() > 1) {
        failure =
            new QueryException(
                SqlState.INTERNAL_ERROR, "the senders' next barriers differ: " + checkpointIds);
      }
      long nowNanos = System.nanoTime();
      entries.add(
          new Entry(
              -1,
              new byte[0],
              new GateEvent.AlignedBarrier(
                  checkpointIds.first(), nowNanos - alignmentStartNanos, maxBufferedBytes)));

      alignmentStartNanos = nowNanos;
      maxBufferedBytes = bufferedBytes;
    }
  }

  private int getCreditLimit() {

    long gateBytes = MAX_WORKER_CREDIT_BYTES / Math.max(1, workerGateCount.getAsInt());
    return Math.clamp(
        gateBytes / maxBlockBytes,
        1,
        Math.clamp(TARGET_DRAIN_NANOS / Math.max(1, nanosPerBlock), MIN_CREDITS, MAX_CREDITS));
  }

  private void grantCredits() {
    int creditCount = getCreditLimit();
    while (decoders != null && usedCreditCount < creditCount && !waitingChannels.isEmpty()) {
      InputChannel channel = waitingChannels.removeFirst();
      int count =
          Math.clamp(
              (creditCount - usedCreditCount) / (waitingChannels.size() + 1),
              1,
              channel.requestedCreditCount);
      channel.requestedCreditCount -= count;
      usedCreditCount += count;
      channel.connection.send(Lane.STREAM, new GrantCredits(channel.id, count));
      enqueueIfWaiting(channel);
    }
  }

  void handleDisconnection(Connection connection) {
    synchronized (this) {
      if (failure == null
          && channels.values().stream().anyMatch(channel -> channel.connection == connection)) {
        failure =
            new QueryException(
                SqlState.CONNECTION_FAILURE,
                ChannelManager.describeDisconnection(connection.getRemoteAddress()));
      }
    }
    wakeReceiver();
  }

  /** Returns true if neither a task nor a connected sender uses this gate. */
  synchronized boolean isUnused() {
    return decoders == null
        && channels.values().stream().allMatch(channel -> channel.connection.isClosed());
  }

  private void wakeReceiver() {
    CompletableFuture<Void> future;
    synchronized (this) {
      if (entries.isEmpty() && failure == null) {
        return;
      }
      future = readable;
    }
    future.complete(null);
  }

  /** Discards the undelivered events. The senders block until the job's coordinator stops them. */
  @Override
  public void close() {
    closeListener.run();
  }
}
