package io.crossdock.master.result;

import java.io.IOException;
import java.io.OutputStream;

/** The client's side of COPY FROM STDIN and COPY TO STDOUT. The session's thread calls it. */
public interface CopyChannel {
  /** Asks the client for data, and copies all of it to {@code destination}. */
  void receiveData(int columnCount, OutputStream destination) throws IOException;

  void beginRows(int columnCount) throws IOException;

  /** Blocks while the client does not read. */
  void sendRow(byte[] lines, int offset, int length) throws IOException;

  void endRows() throws IOException;
}
