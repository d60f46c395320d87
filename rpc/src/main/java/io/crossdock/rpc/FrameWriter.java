package io.crossdock.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Splits queued messages into frames and writes the frames in lane priority order, only while the
 * socket accepts them. A message therefore waits for at most the socket's unsent bytes and one
 * frame of a later lane.
 *
 * <p>A frame is {@code lane:byte length:int bytes}. The frames of one message concatenate to {@code
 * envelopeLength:int payloadLength:int envelope payload}.
 */
final class FrameWriter {
  static final int FRAME_HEADER_BYTES = 5;
  static final int MAX_FRAME_BYTES = 64 * 1024;
  static final int MAX_MESSAGE_BYTES = 1 << 30;

  /** After this many consecutive frames of earlier lanes, a later lane sends one frame, in turn. */
  private static final int MAX_CONSECUTIVE_PREEMPTIONS = 16;

  private final List<Queue<ByteBuf>> queues =
      Arrays.stream(Lane.values()).<Queue<ByteBuf>>map(_ -> new ConcurrentLinkedQueue<>()).toList();
  private int preemptionCount;
  private int lastPromotedLane;

  static long countBytes(ByteBuffer[] payload) {
    long byteCount = 0;
    for (ByteBuffer buffer : payload) {
      byteCount += buffer.remaining();
    }
    return byteCount;
  }

  /** Queues the result of {@link #encodeMessage}. Thread-safe. */
  void enqueue(Lane lane, ByteBuf message) {
    queues.get(lane.ordinal()).add(message);
  }

  /** Returns a view of the message, which shares the bytes of {@code payload}. */
  static ByteBuf encodeMessage(Envelope envelope, ByteBuffer[] payload) {
    byte[] envelopeBytes = envelope.encode();
    long payloadLength = countBytes(payload);
    ByteBuffer[] parts = new ByteBuffer[payload.length + 2];
    System.arraycopy(payload, 0, parts, 2, payload.length);
    if (payloadLength + envelopeBytes.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message %s of %d bytes exceeds the limit of %d bytes"
              .formatted(
                  envelope.typeName(), payloadLength + envelopeBytes.length, MAX_MESSAGE_BYTES));
    }
    parts[0] =
        ByteBuffer.allocate(8).putInt(envelopeBytes.length).putInt((int) payloadLength).flip();
    parts[1] = ByteBuffer.wrap(envelopeBytes);
    return Unpooled.wrappedBuffer(parts);
  }

  /** Writes frames until none is queued or {@code channel} is not writable. Event loop only. */
  void writeFrames(Channel channel) {
    boolean needsFlush = false;
    while (channel.isWritable()) {
      int laneIndex = selectLane();
      if (laneIndex < 0) {
        break;
      }
      Queue<ByteBuf> queue = queues.get(laneIndex);
      ByteBuf message = queue.element();
      int length = Math.min(message.readableBytes(), MAX_FRAME_BYTES);
      ByteBuf frame =
          channel
              .alloc()
              .ioBuffer(FRAME_HEADER_BYTES + length)
              .writeByte(laneIndex)
              .writeInt(length)
              .writeBytes(message, length);
      if (!message.isReadable()) {
        queue.remove().release();
      }
      channel.write(frame, channel.voidPromise());
      needsFlush = true;
    }
    if (needsFlush) {
      channel.flush();
    }
  }

  private int selectLane() {
    int firstWaiting = -1;
    int nextPromoted = -1;
    for (int index = 0; index < queues.size(); index++) {
      if (queues.get(index).isEmpty()) {
        continue;
      }
      if (firstWaiting < 0) {
        firstWaiting = index;
      } else if (nextPromoted < 0
          || (nextPromoted <= lastPromotedLane && index > lastPromotedLane)) {
        nextPromoted = index;
      }
    }
    if (nextPromoted < 0) {
      preemptionCount = 0;
    } else if (++preemptionCount > MAX_CONSECUTIVE_PREEMPTIONS) {
      preemptionCount = 0;
      lastPromotedLane = nextPromoted;
      return nextPromoted;
    }
    return firstWaiting;
  }

  void clear() {
    queues.forEach(Queue::clear);
  }
}
