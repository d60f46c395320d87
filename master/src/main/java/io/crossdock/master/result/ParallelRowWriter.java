package io.crossdock.master.result;

import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Encodes slices of a large batch on several threads, and writes them in order. Not thread-safe.
 */
public final class ParallelRowWriter {
  /** Four threads encode about as fast as one connection or file takes the bytes. */
  private static final int MAX_SLICE_COUNT =
      FeatureFlag.PARALLEL_ENCODING.isEnabled()
          ? Math.min(4, Runtime.getRuntime().availableProcessors())
          : 1;

  private static final int MIN_SLICE_ROWS = 500;
  private static final int PREPARED_ROW_COUNT = 128;
  private static final int MAX_BUFFERED_BYTES = 1 << 19;

  /** Buffers encoded rows. One thread calls it at a time. */
  public interface Encoder {
    /** Precedes the calls of {@link #encodeRow} for these rows, or for the first of them. */
    default void prepareRows(RowBatch batch, int firstRow, int rowCount) {}

    void encodeRow(RowBatch batch, int row);

    int getBufferedBytes();

    /** Passes on the buffered rows. Runs on the thread of {@link #writeRows}. */
    void flushRows() throws IOException;
  }

  private final IntFunction<Encoder> encoderFactory;
  private final List<Encoder> encoders = new ArrayList<>();

  /** {@code encoderFactory} receives the index of a slice. */
  public ParallelRowWriter(IntFunction<Encoder> encoderFactory) {
    this.encoderFactory = encoderFactory;
  }

  public void writeRows(RowBatch batch, int firstRow, int rowCount) throws IOException {
    int sliceCount = Math.clamp(rowCount / MIN_SLICE_ROWS, 1, MAX_SLICE_COUNT);
    while (encoders.size() < sliceCount) {
      encoders.add(encoderFactory.apply(encoders.size()));
    }
    int[] starts =
        IntStream.rangeClosed(0, sliceCount)
            .map(i -> firstRow + rowCount * i / sliceCount)
            .toArray();
    int[] nextRows =
        IntStream.range(0, sliceCount)
            .parallel()
            .map(i -> encodeRows(encoders.get(i), batch, starts[i], starts[i + 1]))
            .toArray();
    for (int i = 0; i < sliceCount; i++) {
      Encoder encoder = encoders.get(i);
      encoder.flushRows();
      while (nextRows[i] < starts[i + 1]) {
        nextRows[i] = encodeRows(encoder, batch, nextRows[i], starts[i + 1]);
        encoder.flushRows();
      }
    }
  }

  /** Stops at {@code endRow} or at a full buffer, and returns the next row. */
  private static int encodeRows(Encoder encoder, RowBatch batch, int startRow, int endRow) {
    int row = startRow;
    while (row < endRow && encoder.getBufferedBytes() < MAX_BUFFERED_BYTES) {
      if ((row - startRow) % PREPARED_ROW_COUNT == 0) {
        encoder.prepareRows(batch, row, Math.min(PREPARED_ROW_COUNT, endRow - row));
      }
      encoder.encodeRow(batch, row++);
    }
    return row;
  }
}
