package io.crossdock.master.result;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes copies of large batches on other threads, while its caller reads and sends further ones.
 * Rows are written in order. Not thread-safe.
 */
public final class ParallelRowWriter implements AutoCloseable {
  private static final int MAX_SLOT_COUNT = 8;

  /** The slots of all results. Each retains up to about 3 MB. */
  private static final Semaphore SLOT_PERMITS =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() >> 26));

  private static final int MIN_COPIED_ROWS = 250;
  private static final int MAX_COPIED_BYTES = 1 << 19;
  private static final int PREPARED_ROW_COUNT = 128;
  private static final int MAX_BUFFERED_BYTES = 1_000_000;

  /** A client that does not read keeps this buffer, of which every open result has one. */
  private static final int MAX_DIRECT_BUFFERED_BYTES = 32 << 10;

  /** Buffers encoded rows. One thread calls it at a time. */
  public interface Encoder {
    /** Precedes the calls of {@link #encodeRow} for these rows, or for the first of them. */
    default void prepareRows(RowBatch batch, int firstRow, int rowCount) {}

    void encodeRow(RowBatch batch, int row);

    int getBufferedBytes();

    /** Passes on the buffered rows. Runs on the thread of {@link #writeRows}. */
    void flushRows() throws IOException;
  }

  private record Slot(RowBuffer rows, Encoder encoder) {}

  /** {@code encodedRowCount} is less than the slot's rows if they have filled its buffer. */
  private record PendingRows(Slot slot, CompletableFuture<Integer> encodedRowCount) {}

  private final IntFunction<Encoder> encoderFactory;
  private final Encoder directEncoder;
  private final Queue<PendingRows> pendingRows = new ArrayDeque<>();
  private final Queue<Slot> freeSlots = new ArrayDeque<>();
  private int slotCount;

  /** {@code encoderFactory} receives 0 for the encoder that only the caller's thread uses. */
  public ParallelRowWriter(IntFunction<Encoder> encoderFactory) {
    this.encoderFactory = encoderFactory;
    directEncoder = encoderFactory.apply(0);
  }

  /** The rows are written by {@link #finishRows} at the latest. All batches have the same types. */
  public void writeRows(RowBatch batch, int firstRow, int rowCount) throws IOException {
    int endRow = firstRow + rowCount;
    for (int row = firstRow; row < endRow; ) {
      int count =
          rowCount < MIN_COPIED_ROWS
              ? rowCount
              : Math.min(endRow - row, batch.countRowsWithin(row, MAX_COPIED_BYTES));
      boolean isCopied = count >= MIN_COPIED_ROWS || (count > 1 && !pendingRows.isEmpty());
      Slot slot = isCopied ? acquireSlot(batch) : null;
      if (slot == null) {
        finishRows();
        writeRange(directEncoder, batch, row, row + count);
      } else {
        slot.rows().appendRange(batch, row, count);
        pendingRows.add(
            new PendingRows(
                slot,
                CompletableFuture.supplyAsync(
                    () -> encodeRows(slot.encoder(), slot.rows().getBatch(), 0, count))));
      }
      row += count;
    }
  }

  public void finishRows() throws IOException {
    while (!pendingRows.isEmpty()) {
      writeOldestSlot();
    }
  }

  /** Returns null if other results have all slots. */
  private @Nullable Slot acquireSlot(RowBatch batch) throws IOException {
    while (!pendingRows.isEmpty() && pendingRows.element().encodedRowCount().isDone()) {
      writeOldestSlot();
    }
    if (freeSlots.isEmpty() && slotCount < MAX_SLOT_COUNT && SLOT_PERMITS.tryAcquire()) {
      slotCount++;
      return new Slot(
          new RowBuffer(batch.columns().stream().map(ColumnVector::getType).toList()),
          encoderFactory.apply(slotCount));
    } else if (freeSlots.isEmpty() && !pendingRows.isEmpty()) {
      writeOldestSlot();
    }
    return freeSlots.poll();
  }

  private void writeOldestSlot() throws IOException {
    PendingRows oldest = pendingRows.remove();
    Slot slot = oldest.slot();
    int encodedRowCount;
    try {
      encodedRowCount = oldest.encodedRowCount().join();
    } catch (CompletionException e) {
      throw QueryException.from(e);
    }
    slot.encoder().flushRows();
    writeRange(slot.encoder(), slot.rows().getBatch(), encodedRowCount, slot.rows().getRowCount());
    slot.rows().clear();
    freeSlots.add(slot);
  }

  private static void writeRange(Encoder encoder, RowBatch batch, int startRow, int endRow)
      throws IOException {
    for (int row = startRow; row < endRow; row++) {
      encodeRow(encoder, batch, row, startRow, endRow);
      if (encoder.getBufferedBytes() >= MAX_DIRECT_BUFFERED_BYTES || row == endRow - 1) {
        encoder.flushRows();
      }
    }
  }

  /** Discards the rows that are not written yet. */
  @Override
  public void close() {
    SLOT_PERMITS.release(slotCount);
    slotCount = 0;
  }

  /** Stops at {@code endRow} or at a full buffer, and returns the next row. */
  private static int encodeRows(Encoder encoder, RowBatch batch, int startRow, int endRow) {
    int row = startRow;
    while (row < endRow && encoder.getBufferedBytes() < MAX_BUFFERED_BYTES) {
      encodeRow(encoder, batch, row++, startRow, endRow);
    }
    return row;
  }

  private static void encodeRow(
      Encoder encoder, RowBatch batch, int row, int startRow, int endRow) {
    if ((row - startRow) % PREPARED_ROW_COUNT == 0) {
      encoder.prepareRows(batch, row, Math.min(PREPARED_ROW_COUNT, endRow - row));
    }
    encoder.encodeRow(batch, row);
  }
}
