package io.crossdock.rpc;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reassembles the frames that a {@link FrameWriter} wrote. Event loop only. */
final class FrameReader {
  /** Receives each complete message. */
  interface Listener {
    void onMessage(Lane lane, Envelope envelope, byte[] payload);
  }

  private static final Lane[] LANES = Lane.values();

  private final @Nullable PartialMessage[] partialMessages = new PartialMessage[LANES.length];
  private final Listener listener;

  FrameReader(Listener listener) {
    this.listener = listener;
  }

  /** Consumes one frame of {@code input}, if a complete one is present. */
  @SuppressWarnings("ByteBufferBackingArray") // Both buffers come from ByteBuffer.allocate.
  void readFrame(ByteBuf input) throws IOException {
    if (input.readableBytes() < FrameWriter.FRAME_HEADER_BYTES) {
      return;
    }
    int laneIndex = input.getUnsignedByte(input.readerIndex());
    int length = input.getInt(input.readerIndex() + 1);
    if (laneIndex >= LANES.length || length <= 0 || length > FrameWriter.MAX_FRAME_BYTES) {
      throw new IOException("invalid frame: lane %d, length %d".formatted(laneIndex, length));
    }
    if (input.readableBytes() < FrameWriter.FRAME_HEADER_BYTES + length) {
      return;
    }
    ByteBuf frame = input.skipBytes(FrameWriter.FRAME_HEADER_BYTES).readSlice(length);
    PartialMessage message = partialMessages[laneIndex];
    if (message == null) {
      if (length < 2 * Integer.BYTES) {
        throw new IOException("the first frame of a message has only %d bytes".formatted(length));
      }
      int envelopeLength = frame.readInt();
      int payloadLength = frame.readInt();
      if (envelopeLength < 0
          || payloadLength < 0
          || (long) envelopeLength + payloadLength > FrameWriter.MAX_MESSAGE_BYTES) {
        throw new IOException(
            "invalid message: envelope of %d bytes, payload of %d bytes"
                .formatted(envelopeLength, payloadLength));
      }
      message =
          new PartialMessage(
              ByteBuffer.allocate(envelopeLength), ByteBuffer.allocate(payloadLength));
    }
    copyAvailable(frame, message.envelope());
    copyAvailable(frame, message.payload());
    if (frame.isReadable()) {
      throw new IOException(
          "a frame has %d bytes beyond its message".formatted(frame.readableBytes()));
    }
    if (message.envelope().hasRemaining() || message.payload().hasRemaining()) {
      partialMessages[laneIndex] = message;
    } else {
      partialMessages[laneIndex] = null;
      listener.onMessage(
          LANES[laneIndex], Envelope.decode(message.envelope().array()), message.payload().array());
    }
  }

  private static void copyAvailable(ByteBuf source, ByteBuffer destination) {
    int length = Math.min(source.readableBytes(), destination.remaining());
    source.readBytes(destination.limit(destination.position() + length));
    destination.limit(destination.capacity());
  }

  private record PartialMessage(ByteBuffer envelope, ByteBuffer payload) {}
}
