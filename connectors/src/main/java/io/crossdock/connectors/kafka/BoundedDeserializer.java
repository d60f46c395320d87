package io.crossdock.connectors.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Bounds the decompressed keys or values of one poll, for which the consumer has no setting. It
 * decompresses a record just before it deserializes it. If a deserializer throws, the poll returns
 * the earlier records, and the next poll deserializes the same record again. Not thread-safe.
 */
class BoundedDeserializer extends ByteBufferDeserializer {
  private static final int MAX_POLL_BYTES = 4 << 20;

  private long pollBytes;

  final void startPoll() {
    pollBytes = 0;
  }

  /** Accepts the first record of a poll, whatever its size. */
  @Override
  public final ByteBuffer deserialize(String topic, Headers headers, ByteBuffer data) {
    if (pollBytes >= MAX_POLL_BYTES) {
      throw new SerializationException("the poll has decompressed " + pollBytes + " bytes");
    }
    pollBytes += data.remaining();
    for (Header header : headers.toArray()) {
      pollBytes += header.value() == null ? 0 : header.value().length;
    }
    return super.deserialize(topic, headers, data);
  }
}
