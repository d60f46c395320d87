package io.crossdock.frontend.postgres;

import io.crossdock.master.result.CopyChannel;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.OutputStream;

/** The messages of COPY FROM STDIN and COPY TO STDOUT, always in text format. */
final class CopyProtocol implements CopyChannel {
  private final MessageReader reader;
  private final MessageWriter writer;

  CopyProtocol(MessageReader reader, MessageWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  @Override
  public void receiveData(int columnCount, OutputStream destination) throws IOException {
    writeResponse('G', columnCount);
    writer.flush();
    while (true) {
      Message message = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
      switch (message.getType()) {
        case 'd' -> destination.write(message.readRemainingBytes());
        case 'c' -> {
          return;
        }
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
  }

  @Override
  public void beginRows(int columnCount) {
    writeResponse('H', columnCount);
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

  private void writeResponse(char type, int columnCount) {
    writer
        .beginMessage(type)
        .putByte(0)
        .putShort(columnCount)
        .putBytes(new byte[columnCount * Short.BYTES])
        .endMessage();
  }
}
