package io.crossdock.frontend.postgres;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.ParallelRowWriter;
import io.crossdock.master.result.StatementResult;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.List;

/** The messages of COPY FROM STDIN and COPY TO STDOUT. */
final class CopyProtocol implements CopyChannel {
  private final MessageReader reader;
  private final MessageWriter writer;

  CopyProtocol(MessageReader reader, MessageWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  @Override
  public void receiveData(int columnCount, OutputStream destination) throws IOException {
    requestData(columnCount, false).transferTo(destination);
  }

  @Override
  public void receiveBinaryRows(List<DataType> types, OutputStream destination) throws IOException {
    BinaryCopyFormat.convertToText(
        new DataInputStream(requestData(types.size(), true)), types, destination);
  }

  private InputStream requestData(int columnCount, boolean isBinary) throws IOException {
    writeResponse('G', columnCount, isBinary);
    writer.flush();
    return new ClientData();
  }

  /** The bytes of the CopyData messages up to CopyDone. */
  private final class ClientData extends InputStream {
    private ByteBuffer data = ByteBuffer.allocate(0);
    private boolean isDone;

    @Override
    public int read() throws IOException {
      return fetchData() ? Byte.toUnsignedInt(data.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (length > 0 && !fetchData()) {
        return -1;
      }
      int count = Math.min(length, data.remaining());
      data.get(bytes, offset, count);
      return count;
    }

    /** Returns false at the end. */
    private boolean fetchData() throws IOException {
      while (!isDone && !data.hasRemaining()) {
        Message message = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
        switch (message.getType()) {
          case 'd' -> data = ByteBuffer.wrap(message.readRemainingBytes());
          case 'c' -> isDone = true;
          case 'f' ->
              throw new QueryException(
                  SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
          case 'H', 'S' -> {} // A driver sends these before it knows that the statement is a COPY.
          default ->
              throw new QueryException(
                  SqlState.PROTOCOL_VIOLATION,
                  "unexpected message type %d during COPY from stdin"
                      .formatted((int) message.getType()));
        }
      }
      return !isDone;
    }
  }

  /**
   * As in PostgreSQL, the header shares a message with the first row or the trailer. ADBC requires
   * that.
   */
  @Override
  public long sendBinaryRows(StatementResult result, ZoneId timeZone) throws IOException {
    writeResponse('H', requireNonNull(result.getColumns()).size(), true);
    long rowCount = 0;
    try (ParallelRowWriter rowWriter =
        new ParallelRowWriter(
            slice -> new RowEncoder(writer, slice > 0, 'd', FormatCodes.ALL_BINARY, timeZone))) {
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        int firstRow = 0;
        if (rowCount == 0 && batch.rowCount() > 0) {
          writer.beginMessage('d').putBytes(BinaryCopyFormat.createHeader());
          new RowEncoder(writer, false, 'd', FormatCodes.ALL_BINARY, timeZone)
              .finishRow(batch, firstRow++);
        }
        rowWriter.writeRows(batch, firstRow, batch.rowCount() - firstRow);
        rowCount += batch.rowCount();
      }
      rowWriter.finishRows();
    }
    writer
        .beginMessage('d')
        .putBytes(rowCount == 0 ? BinaryCopyFormat.createHeader() : new byte[0])
        .putShort(BinaryCopyFormat.TRAILER)
        .endMessage();
    endRows();
    return rowCount;
  }

  @Override
  public void beginRows(int columnCount) {
    writeResponse('H', columnCount, false);
  }

  @Override
  public void sendRow(byte[] lines, int offset, int length) throws IOException {
    writer.beginMessage('d').putBytes(lines, offset, length).endMessage();
    writer.flushIfFull();
  }

  @Override
  public void endRows() {
    writer.writeEmptyMessage('c');
  }

  private void writeResponse(char type, int columnCount, boolean isBinary) {
    int format = isBinary ? 1 : 0;
    writer.beginMessage(type).putByte(format).putShort(columnCount);
    for (int i = 0; i < columnCount; i++) {
      writer.putShort(format);
    }
    writer.endMessage();
  }
}
