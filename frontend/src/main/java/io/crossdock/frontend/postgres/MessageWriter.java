package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.memory.HeapGuard;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Buffers messages to a client. Only complete messages are ever sent. */
final class MessageWriter {
  private static final int FLUSH_THRESHOLD_BYTES = 64 << 10;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int INITIAL_CAPACITY = 2 * FLUSH_THRESHOLD_BYTES;

  private final OutputStream output;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY);
  private int completeLength;
  private long firstMessageNanos;

  MessageWriter(OutputStream output) {
    this.output = output;
  }

  /** Starts a message, and discards one that an error has left incomplete. */
  MessageWriter beginMessage(char type) {
    buffer.position(completeLength);
    return putByte(type).putInt(0);
  }

  void endMessage() {
    if (completeLength == 0) {
      firstMessageNanos = System.nanoTime();
    }
    buffer.putInt(completeLength + 1, buffer.position() - completeLength - 1);
    completeLength = buffer.position();
  }

  void writeEmptyMessage(char type) {
    beginMessage(type).endMessage();
  }

  /** Reserves the length of a value, and returns the offset for {@link #endValue}. */
  int beginValue() {
    return putInt(0).buffer.position();
  }

  void endValue(int valueOffset) {
    buffer.putInt(valueOffset - Integer.BYTES, buffer.position() - valueOffset);
  }

  MessageWriter putByte(int value) {
    ensureRemaining(1).put((byte) value);
    return this;
  }

  MessageWriter putShort(int value) {
    ensureRemaining(Short.BYTES).putShort((short) value);
    return this;
  }

  MessageWriter putInt(int value) {
    ensureRemaining(Integer.BYTES).putInt(value);
    return this;
  }

  MessageWriter putLong(long value) {
    ensureRemaining(Long.BYTES).putLong(value);
    return this;
  }

  MessageWriter putBytes(byte[] bytes) {
    return putBytes(bytes, 0, bytes.length);
  }

  MessageWriter putBytes(byte[] bytes, int offset, int length) {
    ensureRemaining(length).put(bytes, offset, length);
    return this;
  }

  /** Writes a zero-terminated string. A zero inside it would end the field, so it is escaped. */
  MessageWriter putString(String text) {
    return putBytes(text.replace("\0", "\\0").getBytes(UTF_8)).putByte(0);
  }

  void writeError(String severity, QueryException error) {
    beginReport('E', severity, error.getSqlState().getCode(), error.getMessage());
    if (error instanceof ClientStatement.ChangedResultTypeException) {
      putByte('R').putString(ClientStatement.ChangedResultTypeException.ROUTINE_NAME);
    }
    putByte(0).endMessage();
  }

  void writeNotice(String text) {
    beginReport('N', "NOTICE", "00000", text);
    putByte(0).endMessage();
  }

  private void beginReport(char type, String severity, String code, String text) {
    beginMessage(type).putByte('S').putString(severity).putByte('V').putString(severity);
    putByte('C').putString(code).putByte('M').putString(text);
  }

  /** Answers SSLRequest or GSSENCRequest with one byte, which is not a message. */
  void answerEncryptionRequest(boolean isAccepted) throws IOException {
    output.write(isAccepted ? 'S' : 'N');
  }

  /** Blocks while the client does not read, which is the backpressure on a result. */
  void flushIfFull() throws IOException {
    if (completeLength >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  /**
   * Sends messages that have waited for long. While pipelined input is pending, only a failed write
   * reveals that the client has gone.
   */
  void flushIfDelayed() throws IOException {
    if (completeLength > 0 && System.nanoTime() - firstMessageNanos > MAX_DELAY_NANOS) {
      flush();
    }
  }

  int getBufferedBytes() {
    return completeLength;
  }

  /** Sends the messages of {@code destination}, and then these, to its client. */
  void moveMessagesTo(MessageWriter destination) throws IOException {
    destination.flush();
    writeMessages(destination.output);
  }

  void flush() throws IOException {
    writeMessages(output);
  }

  private void writeMessages(OutputStream destination) throws IOException {
    destination.write(buffer.array(), buffer.arrayOffset(), completeLength);
    completeLength = 0;
    buffer =
        buffer.capacity() > INITIAL_CAPACITY
            ? ByteBuffer.allocate(INITIAL_CAPACITY)
            : buffer.clear();
  }

  private ByteBuffer ensureRemaining(int length) {
    if (buffer.remaining() < length) {
      int capacity = Math.max(2 * buffer.capacity(), Math.addExact(buffer.position(), length));
      HeapGuard.checkAllocation(capacity);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
