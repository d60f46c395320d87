package io.crossdock.kafka;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * All batches that one poll has fetched from a partition, also the aborted ones and the transaction
 * markers. Only compaction leaves gaps in their offsets. Not thread-safe. See
 * journal/bugs/output-skipped-compacted-events.md.
 */
public final class FetchedBatches {
  private final List<RecordBatch> batches = new ArrayList<>();
  private final Set<RecordBatch> committedBatches = Sets.newIdentityHashSet();
  private final List<AbortedTransaction> abortedTransactions = new ArrayList<>();

  void addBatch(RecordBatch batch) {
    batches.add(batch);
  }

  void markCommitted(RecordBatch batch) {
    committedBatches.add(batch);
  }

  void addAbortedTransactions(List<AbortedTransaction> transactions) {
    abortedTransactions.addAll(transactions);
  }

  /**
   * Returns the end of the last gap within the range of offsets, or -1.
   *
   * @param ignoresAborts whether to omit the gaps that start or end with an aborted transaction,
   *     although they can also have had records of other producers
   */
  public long findGapEnd(long startOffset, long stopOffset, boolean ignoresAborts) {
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
      if (batch.baseOffset() > gapStartOffset
          && !(ignoresAborts && isAbortedGap(gapStartOffset, batch))) {
        return Math.min(batch.baseOffset(), stopOffset);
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

  /** Kafka lists an aborted transaction until the compaction after that of its last record. */
  private boolean isAbortedGap(long gapStartOffset, RecordBatch nextBatch) {
    long firstAbortedOffset = -1;
    for (AbortedTransaction transaction : abortedTransactions) {
      if (transaction.firstOffset() == gapStartOffset) {
        return true;
      }
      if (transaction.producerId() == nextBatch.producerId()
          && transaction.firstOffset() <= nextBatch.baseOffset()) {
        firstAbortedOffset = Math.max(firstAbortedOffset, transaction.firstOffset());
      }
    }
    return isAborted(nextBatch) && firstAbortedOffset < gapStartOffset;
  }

  private boolean isAborted(RecordBatch batch) {
    if (!batch.isControlBatch()) {
      return !committedBatches.contains(batch);
    }
    // The batch of an expired marker has no record.
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        return true;
      }
    }
    return false;
  }
}
