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

  /** After this many consecutive frames of earlier lanes, the last waiting lane sends one frame. */
  private static final int MAX_CONSECUTIVE_PREEMPTIONS = 16;

  private final List<Queue<ByteBuf>> queues =
      Arrays.stream(Lane.values()).<Queue<ByteBuf>>map(_ -> new ConcurrentLinkedQueue<>()).toList();
  private int preemptionCount;

  /** Queues a message. Thread-safe. */
  void enqueue(Lane lane, Envelope envelope, ByteBuffer[] payload) {
    byte[] envelopeBytes = envelope.encode();
    long payloadLength = 0;
    ByteBuffer[] parts = new ByteBuffer[payload.length + 2];
    for (int index = 0; index < payload.length; index++) {
      payloadLength += payload[index].remaining();
      parts[index + 2] = payload[index];
    }
    if (payloadLength + envelopeBytes.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message %s of %d bytes exceeds the limit of %d bytes"
              .formatted(
                  envelope.typeName(), payloadLength + envelopeBytes.length, MAX_MESSAGE_BYTES));
    }
    parts[0] =
        ByteBuffer.allocate(8).putInt(envelopeBytes.length).putInt((int) payloadLength).flip();
    parts[1] = ByteBuffer.wrap(envelopeBytes);
    queues.get(lane.ordinal()).add(Unpooled.wrappedBuffer(parts));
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
    int lastWaiting = -1;
    for (int index = 0; index < queues.size(); index++) {
      if (!queues.get(index).isEmpty()) {
        firstWaiting = firstWaiting < 0 ? index : firstWaiting;
        lastWaiting = index;
      }
    }
    if (firstWaiting == lastWaiting || ++preemptionCount > MAX_CONSECUTIVE_PREEMPTIONS) {
      preemptionCount = 0;
      return lastWaiting;
    }
    return firstWaiting;
  }

  void clear() {
    queues.forEach(Queue::clear);
  }
}
