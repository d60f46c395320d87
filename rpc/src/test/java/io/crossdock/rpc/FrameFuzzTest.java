package io.crossdock.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded tests of the frame decoder. A failure names its seed. */
class FrameFuzzTest {
  private static final int SEED_COUNT = 300;

  private record Message(Lane lane, long requestId, ByteBuffer payload) {}

  private static List<Message> createMessages(Random random) {
    return LongStream.range(0, 1 + random.nextInt(12))
        .mapToObj(requestId -> {
          byte[] payload =
              new byte
                  [random.nextBoolean()
                      ? random.nextInt(20)
                      : random.nextInt(3 * FrameWriter.MAX_FRAME_BYTES)];
          random.nextBytes(payload);
          return new Message(
              Lane.values()[random.nextInt(Lane.values().length)],
              requestId,
              ByteBuffer.wrap(payload));
        })
        .toList();
  }

  private static byte[] encodeMessages(List<Message> messages) throws IOException {
    FrameWriter writer = new FrameWriter();
    messages.forEach(message ->
        writer.enqueue(
            message.lane(),
            FrameWriter.encodeMessage(
                new Envelope(Envelope.Kind.REQUEST, message.requestId(), "type", new byte[3]),
                new ByteBuffer[] {message.payload()})));
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, Integer.MAX_VALUE));
    writer.writeFrames(channel);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
      frame.readBytes(bytes, frame.readableBytes());
      frame.release();
    }
    return bytes.toByteArray();
  }

  /** Feeds {@code bytes} to a reader in pieces of random size. */
  private static List<Message> decodeMessages(byte[] bytes, Random random) throws IOException {
    List<Message> messages = new ArrayList<>();
    FrameReader reader =
        new FrameReader((lane, envelope, payload) ->
            messages.add(new Message(lane, envelope.requestId(), ByteBuffer.wrap(payload))));
    ByteBuf input = Unpooled.wrappedBuffer(bytes).writerIndex(0);
    while (input.writerIndex() < bytes.length) {
      input.writerIndex(
          Math.min(
              bytes.length,
              input.writerIndex() + 1 + random.nextInt(random.nextBoolean() ? 8 : 50_000)));
      int previousIndex;
      do {
        previousIndex = input.readerIndex();
        reader.readFrame(input);
      } while (input.readerIndex() != previousIndex);
    }
    return messages;
  }

  @Test
  void reassemblesEachLaneInOrderWhereverTheStreamIsCut() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Message> messages = createMessages(random);
      List<Message> decoded = decodeMessages(encodeMessages(messages), random);
      assertThat(decoded.stream().collect(Collectors.groupingBy(Message::lane)))
          .as("seed %d", seed)
          .isEqualTo(messages.stream().collect(Collectors.groupingBy(Message::lane)));
    }
  }

  @Test
  void damagedHeadersCauseOnlyIoException() throws IOException {
    int rejectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encodeMessages(createMessages(random));
      bytes[random.nextInt(24)] = (byte) random.nextInt();
      try {
        decodeMessages(bytes, random);
      } catch (IOException e) {
        rejectedCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(rejectedCount).isPositive();
  }
}
