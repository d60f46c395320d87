package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** A message from a client. Reading past its end is a protocol violation. */
final class Message {
  private final char type;
  private final ByteBuffer body;
  private @Nullable QueryException refusal;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  /** Creates a message whose body was skipped. Reading it throws {@code refusal}. */
  Message(char type, QueryException refusal) {
    this(type, new byte[0]);
    this.refusal = refusal;
  }

  char getType() {
    return type;
  }

  char readChar() {
    return (char) requireBytes(1).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(requireBytes(Short.BYTES).getShort());
  }

  int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  byte[] readBytes(int length) {
    requireBytes(length);
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }

  byte[] readRemainingBytes() {
    return readBytes(body.remaining());
  }

  /** Reads a zero-terminated string. */
  String readString() {
    int length = 0;
    while (requireBytes(length + 1).get(body.position() + length) != 0) {
      length++;
    }
    byte[] bytes = readBytes(length);
    body.get();
    return decodeText(bytes);
  }

  static String decodeText(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding UTF8",
          exception);
    }
  }

  private ByteBuffer requireBytes(int length) {
    if (refusal != null) {
      throw refusal;
    }
    if (length < 0 || length > body.remaining()) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "invalid message: a field needs %d bytes, but %d remain"
              .formatted(length, body.remaining()));
    }
    return body;
  }
}
