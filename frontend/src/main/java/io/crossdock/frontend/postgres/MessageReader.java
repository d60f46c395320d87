package io.crossdock.frontend.postgres;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapBudget;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.memory.HeapLimitException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Reads framed messages. One thread reads; another may call {@link #isClientLost}. */
final class MessageReader {
  static final int MAX_MESSAGE_BYTES = 16 << 20;
  static final int MAX_LOGIN_MESSAGE_BYTES = 10_000;

  /** A body is copied several times until its text is decoded. */
  private static final long WORKING_BYTES_PER_BODY_BYTE = 6;

  private static final HeapBudget BUDGET =
      new HeapBudget(Runtime.getRuntime().maxMemory() / 4, 1 << 20, Duration.ofSeconds(10));

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final Socket socket;
  private final DataInputStream input;
  private final ReentrantLock inputLock = new ReentrantLock();
  private volatile long lastMessageNanos = System.nanoTime();
  private long consumedByteCount;

  /** That of the last message, which has been processed when the next one is requested. */
  private HeapBudget.@Nullable Reservation reservation;

  MessageReader(Socket socket) throws IOException {
    this.socket = socket;
    this.input =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
  }

  /** Reads a message without a type byte. */
  Message readStartupMessage() throws IOException {
    return new Message('\0', readBody(readBodyLength(MAX_LOGIN_MESSAGE_BYTES)));
  }

  Message readMessage(int maxBodyBytes) throws IOException {
    return readMessage(maxBodyBytes, Duration.ZERO);
  }

  /** Throws 25P03 unless a message starts within {@code idleTimeout}, of which zero is no limit. */
  Message readMessage(int maxBodyBytes, Duration idleTimeout) throws IOException {
    inputLock.lock();
    try {
      releaseMessage();
      char type = readType(idleTimeout);
      int bodyLength = readBodyLength(maxBodyBytes);
      consumedByteCount += HEADER_BYTES + bodyLength;
      long workingBytes = WORKING_BYTES_PER_BODY_BYTE * bodyLength;
      reservation = BUDGET.reserveBytes(workingBytes, () -> {});
      try {
        HeapGuard.checkAllocation(workingBytes);
      } catch (HeapLimitException refusal) {
        input.skipNBytes(bodyLength);
        return new Message(type, QueryException.from(refusal));
      }
      return new Message(type, readBody(bodyLength));
    } finally {
      lastMessageNanos = System.nanoTime();
      inputLock.unlock();
    }
  }

  /** Lets other connections use the memory of the last message. */
  void releaseMessage() {
    if (reservation != null) {
      reservation.close();
    }
  }

  private char readType(Duration idleTimeout) throws IOException {
    socket.setSoTimeout(Math.clamp(idleTimeout.toMillis(), 0, Integer.MAX_VALUE));
    try {
      return (char) input.readUnsignedByte();
    } catch (SocketTimeoutException exception) {
      throw new QueryException(
          SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          "terminating the connection: its transaction was idle for longer than idle_in_transaction_session_timeout (%d ms)"
              .formatted(idleTimeout.toMillis()),
          exception);
    } finally {
      socket.setSoTimeout(0);
    }
  }

  /** Returns the total size of the messages that {@link #readMessage} has returned. */
  long getConsumedByteCount() {
    return consumedByteCount;
  }

  /** Returns {@link #getConsumedByteCount} plus a lower bound of the bytes that wait to be read. */
  long countArrivedBytes() throws IOException {
    inputLock.lock();
    try {
      return consumedByteCount + input.available();
    } finally {
      inputLock.unlock();
    }
  }

  private int readBodyLength(int maxBodyBytes) throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES) {
      throw new QueryException(SqlState.PROTOCOL_VIOLATION, "invalid message length " + length);
    }
    int bodyLength = length - Integer.BYTES;
    if (bodyLength > maxBodyBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes exceeds the limit of %d bytes"
              .formatted(bodyLength, maxBodyBytes));
    }
    return bodyLength;
  }

  private byte[] readBody(int bodyLength) throws IOException {
    // readNBytes allocates as the bytes arrive, not what the header claims.
    byte[] body = input.readNBytes(bodyLength);
    if (body.length < bodyLength) {
      throw new EOFException("the connection ended inside a message");
    }
    return body;
  }

  /** Returns whether a message of {@code type} for the unnamed portal has already arrived next. */
  boolean isUnnamedPortalMessageNext(char type) throws IOException {
    inputLock.lock();
    try {
      if (input.available() <= HEADER_BYTES) {
        return false;
      }
      input.mark(HEADER_BYTES + 1);
      byte[] prefix = input.readNBytes(HEADER_BYTES + 1);
      input.reset();
      return prefix[0] == type && prefix[HEADER_BYTES] == 0;
    } finally {
      inputLock.unlock();
    }
  }

  /**
   * Returns whether the client has closed its socket while one of its messages has been in progress
   * for a second. Consumes no input and blocks for about a millisecond.
   */
  boolean isClientLost() {
    if (System.nanoTime() - lastMessageNanos < TimeUnit.SECONDS.toNanos(1)
        || !inputLock.tryLock()) {
      return false;
    }
    try {
      input.mark(BUFFER_BYTES);
      socket.setSoTimeout(1);
      try {
        return input.readNBytes(BUFFER_BYTES).length < BUFFER_BYTES;
      } finally {
        socket.setSoTimeout(0);
        input.reset();
      }
    } catch (SocketTimeoutException exception) {
      return false;
    } catch (IOException exception) {
      return true;
    } finally {
      inputLock.unlock();
    }
  }
}
