package io.crossdock.kafka;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * All batches that one poll has fetched from a partition, also the aborted ones and the transaction
 * markers. Only compaction leaves gaps in their offsets. Not thread-safe. See
 * journal/bugs/output-skipped-compacted-events.md.
 */
public final class FetchedBatches {
  private final List<RecordBatch> batches = new ArrayList<>();
  private final Set<RecordBatch> committedBatches = Sets.newIdentityHashSet();
  private final Set<Long> abortedFirstOffsets = new HashSet<>();

  void addBatch(RecordBatch batch) {
    batches.add(batch);
  }

  void markCommitted(RecordBatch batch) {
    committedBatches.add(batch);
  }

  void addAbortedTransactions(List<AbortedTransaction> transactions) {
    transactions.forEach(transaction -> abortedFirstOffsets.add(transaction.firstOffset()));
  }

  /** Returns the end of the last gap in the range that can have had a committed record, or -1. */
  public long findGapEnd(long startOffset, long stopOffset) {
    int batchCount = 0;
    while (batchCount < batches.size() && getEndOffset(batchCount, startOffset) < stopOffset) {
      batchCount++;
    }
    for (int i = batchCount - 1; i >= 0; i--) {
      RecordBatch batch = batches.get(i);
      long gapStartOffset = getEndOffset(i, startOffset);
      long gapEndOffset = findGapEndInBatch(batch, stopOffset);
      if (gapEndOffset > gapStartOffset) {
        return gapEndOffset;
      }
      gapEndOffset = Math.min(batch.baseOffset(), stopOffset);
      if (gapEndOffset > gapStartOffset && !isAbortedGap(gapStartOffset, gapEndOffset)) {
        return gapEndOffset;
      }
    }
    return -1;
  }

  /** Returns the offset that follows the first {@code batchCount} batches. */
  private long getEndOffset(int batchCount, long startOffset) {
    return batchCount == 0
        ? startOffset
        : Math.max(startOffset, batches.get(batchCount - 1).nextOffset());
  }

  /** Returns the end of the last removed record of a committed {@code batch}, or -1. */
  private long findGapEndInBatch(RecordBatch batch, long stopOffset) {
    Integer recordCount = batch.countOrNull();
    if (recordCount == null
        || recordCount == batch.nextOffset() - batch.baseOffset()
        || !committedBatches.contains(batch)) {
      return -1;
    }
    long endOffset = Math.min(batch.nextOffset(), stopOffset);
    long nextOffset = batch.baseOffset();
    long gapEndOffset = -1;
    try (RecordCursor cursor = new RecordCursor()) {
      cursor.setBatches(List.of(batch));
      while (cursor.readRecord() && cursor.getOffset() < endOffset) {
        gapEndOffset = cursor.getOffset() > nextOffset ? cursor.getOffset() : gapEndOffset;
        nextOffset = cursor.getOffset() + 1;
      }
    }
    return nextOffset < endOffset ? endOffset : gapEndOffset;
  }

  /**
   * Returns true if an aborted transaction starts at each offset of the range. Kafka keeps no other
   * offset of a removed transaction, so any other can have had a committed record.
   */
  private boolean isAbortedGap(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset).allMatch(abortedFirstOffsets::contains);
  }
}
