package io.crossdock.master.statement.query;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The hashes of the rows that a client has received from one segment. They let its result continue
 * in a recomputed segment, whose rows can have another order. Not thread-safe.
 */
final class ReturnedRows {
  /** For all results of this process. A result that would exceed it stops recording. */
  private static final long MAX_HASH_COUNT = Runtime.getRuntime().maxMemory() / 32 / Long.BYTES;

  private static final AtomicLong TOTAL_CAPACITY = new AtomicLong();

  private long[] hashes = new long[0];
  private int hashCount;
  private boolean isRecording;

  /** At the first index of each hash in the sorted prefix, how often it has been removed. */
  private int[] removalCounts = new int[0];

  private int remainingRemovalCount;

  /** Forgets all rows, and frees their memory. */
  void reset(boolean recordsRows) {
    TOTAL_CAPACITY.addAndGet(-hashes.length);
    hashes = new long[0];
    hashCount = 0;
    removalCounts = new int[0];
    remainingRemovalCount = 0;
    isRecording = recordsRows;
  }

  /** Returns whether all rows since {@link #reset} are known. */
  boolean isComplete() {
    return isRecording;
  }

  void addRows(RowBatch batch) {
    if (isRecording && hashCount + batch.rowCount() > hashes.length) {
      growHashes(2L * (hashCount + batch.rowCount()));
    }
    for (int row = 0; isRecording && row < batch.rowCount(); row++) {
      hashes[hashCount++] = VectorHasher.hashRowRepresentation(batch.columns(), row);
    }
  }

  private void growHashes(long capacity) {
    long addedCount = capacity - hashes.length;
    if (TOTAL_CAPACITY.addAndGet(addedCount) <= Math.min(MAX_HASH_COUNT, 1 << 30)) {
      hashes = Arrays.copyOf(hashes, (int) capacity);
      return;
    }
    TOTAL_CAPACITY.addAndGet(-addedCount);
    isRecording = false;
    if (remainingRemovalCount == 0) {
      reset(false);
    }
  }

  /** Makes {@link #removeRows} remove each row that has been added so far, once. */
  void startRemoval() {
    Arrays.sort(hashes, 0, hashCount);
    removalCounts = new int[hashCount];
    remainingRemovalCount = hashCount;
  }

  boolean hasRemovedAllRows() {
    return remainingRemovalCount == 0;
  }

  /** Returns the rows of {@code batch} that the client lacks, which may be none. */
  RowBatch removeRows(RowBatch batch) {
    if (hasRemovedAllRows()) {
      return batch;
    }
    int[] keptRows = new int[batch.rowCount()];
    int keptCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!tryRemoveHash(VectorHasher.hashRowRepresentation(batch.columns(), row))) {
        keptRows[keptCount++] = row;
      }
    }
    List<ColumnVector> columns = new ArrayList<>();
    for (ColumnVector column : batch.columns()) {
      DictionaryVector selection = new DictionaryVector(column.getType());
      System.arraycopy(keptRows, 0, selection.reset(column.copy(), keptCount), 0, keptCount);
      columns.add(selection);
    }
    return new RowBatch(columns, keptCount);
  }

  private boolean tryRemoveHash(long hash) {
    int sortedCount = removalCounts.length;
    int firstIndex = 0;
    for (int endIndex = sortedCount; firstIndex < endIndex; ) {
      int middleIndex = (firstIndex + endIndex) >>> 1;
      if (hashes[middleIndex] < hash) {
        firstIndex = middleIndex + 1;
      } else {
        endIndex = middleIndex;
      }
    }
    int index = firstIndex < sortedCount ? firstIndex + removalCounts[firstIndex] : sortedCount;
    if (index == sortedCount || hashes[index] != hash) {
      return false;
    }
    removalCounts[firstIndex]++;
    remainingRemovalCount--;
    return true;
  }
}
