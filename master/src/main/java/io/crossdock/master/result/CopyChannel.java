package io.crossdock.master.result;

import io.crossdock.vector.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.List;

/** The client's side of COPY FROM STDIN and COPY TO STDOUT. The session's thread calls it. */
public interface CopyChannel {
  /** Asks the client for data, and copies all of it to {@code destination}. */
  void receiveData(int columnCount, OutputStream destination) throws IOException;

  /**
   * Asks the client for rows in the binary format, and writes them to {@code destination} in the
   * text format.
   */
  void receiveBinaryRows(List<DataType> types, OutputStream destination) throws IOException;

  /** Sends all rows of {@code result} in the binary format, and returns their count. */
  long sendBinaryRows(StatementResult result, ZoneId timeZone) throws IOException;

  void beginRows(int columnCount) throws IOException;

  /** Blocks while the client does not read. */
  void sendRow(byte[] lines, int offset, int length) throws IOException;

  void endRows() throws IOException;
}
