package io.crossdock.rpc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The part of a message that precedes its payload.
 *
 * @param typeName the {@link TypeTag} of the record; empty in a reply, whose type the requester
 *     knows
 * @param body the encoded record, or the UTF-8 text of a failure
 */
record Envelope(Kind kind, long requestId, String typeName, byte[] body) {
  enum Kind {
    ONE_WAY,
    REQUEST,
    RESPONSE,
    FAILURE,
    COMPRESSED_ONE_WAY,
    FLOW_CONTROL
  }

  private static final int HEADER_BYTES = 11;
  private static final Kind[] KINDS = Kind.values();

  byte[] encode() {
    byte[] name = typeName.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(HEADER_BYTES + name.length + body.length)
        .put((byte) kind.ordinal())
        .putLong(requestId)
        .putShort((short) name.length)
        .put(name)
        .put(body)
        .array();
  }

  static Envelope decode(byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || Byte.toUnsignedInt(bytes[0]) >= KINDS.length
        || buffer.getChar(HEADER_BYTES - 2) > bytes.length - HEADER_BYTES) {
      throw new IOException("invalid envelope of %d bytes".formatted(bytes.length));
    }
    Kind kind = KINDS[buffer.get()];
    long requestId = buffer.getLong();
    int nameLength = buffer.getChar();
    String typeName = new String(bytes, buffer.position(), nameLength, StandardCharsets.UTF_8);
    return new Envelope(
        kind,
        requestId,
        typeName,
        Arrays.copyOfRange(bytes, buffer.position() + nameLength, bytes.length));
  }
}
