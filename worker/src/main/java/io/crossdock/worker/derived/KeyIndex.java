package io.crossdock.worker.derived;

import io.crossdock.plan.table.SplitHint;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Maps the hashes of one column of a file to granules of rows, in two to three bytes per row.
 * Immutable.
 *
 * <p>A hash selects a bucket and a fingerprint. A bucket is a sorted list of {@code fingerprint *
 * granuleCount + granule}, stored as varint differences, so a search reads about 2 KB. One search
 * in 128 returns a false granule.
 */
final class KeyIndex {
  /** Bounds the granule count, so that a bucket's values fit an int. */
  static final long MAX_ROW_COUNT = (1L << 27) - SplitHint.CandidateRows.GRANULE_ROW_COUNT - 1;

  private static final int BUCKET_ROW_COUNT = 1024;
  private static final int FINGERPRINT_COUNT = 128 * BUCKET_ROW_COUNT;
  private static final int BUCKETS_PER_PART = 32;

  /** The location of one row group of the indexed file. */
  record RowGroup(long startOffset, long firstRow, long rowCount) {}

  private final List<RowGroup> rowGroups;
  private final int granuleCount;
  private final int[] bucketOffsets;

  KeyIndex(List<RowGroup> rowGroups) {
    long rowCount = rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
    if (rowCount > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "rowCount %d exceeds %d".formatted(rowCount, MAX_ROW_COUNT));
    }
    this.rowGroups = rowGroups;
    granuleCount = (int) (rowCount / SplitHint.CandidateRows.GRANULE_ROW_COUNT) + 1;
    bucketOffsets = new int[(int) (rowCount / BUCKET_ROW_COUNT) + 2];
  }

  private int getBucket(long hash) {
    return VectorHasher.getPartition(hash, bucketOffsets.length - 1);
  }

  private int getFirstValue(long hash) {
    return (int) (hash & (FINGERPRINT_COUNT - 1)) * granuleCount;
  }

  /** The keys of a file that one shuffle partition has written share bits of their hash. */
  private static long remixHash(long hash) {
    return VectorHasher.hashLong(hash);
  }

  DerivedMessage.FileMatches findMatches(EntryFile file, long[] hashes) throws IOException {
    Set<Integer> granules = new TreeSet<>();
    for (long keyHash : hashes) {
      long hash = remixHash(keyHash);
      int bucket = getBucket(hash);
      int firstValue = getFirstValue(hash);
      ByteBuffer bytes =
          file.readRange(bucketOffsets[bucket], bucketOffsets[bucket + 1] - bucketOffsets[bucket]);
      int value = 0;
      int shift = 0;
      while (bytes.hasRemaining()) {
        byte next = bytes.get();
        value += (next & 0x7F) << shift;
        shift = next < 0 ? shift + 7 : 0;
        if (next >= 0 && value >= firstValue && value < firstValue + granuleCount) {
          granules.add(value - firstValue);
        }
      }
    }
    SplitHint.CandidateRows rows = new SplitHint.CandidateRows(List.copyOf(granules));
    return new DerivedMessage.FileMatches(
        rows,
        rowGroups.stream()
            .filter(group -> rows.overlapsRows(group.firstRow(), group.rowCount()))
            .map(RowGroup::startOffset)
            .toList());
  }

  /** Fills this index from the key of every row of the file, in order, before its first search. */
  final class Encoder implements EntryEncoder {
    private final VectorHasher hasher = new VectorHasher();
    private final long[] hashes = new long[RowBatch.MAX_ROW_COUNT];
    private final int[][] buckets = new int[bucketOffsets.length - 1][0];
    private final int[] bucketSizes = new int[buckets.length];
    private int rowCount;
    private int nextBucket;
    private ByteSink output = new ByteSink();

    @Override
    public void appendBatch(RowBatch batch) {
      hasher.hashRows(batch.columns(), batch.rowCount(), hashes);
      ColumnVector keys = batch.getColumn(0);
      boolean mayHaveNulls = keys.mayHaveNulls();
      for (int row = 0; row < batch.rowCount(); row++) {
        if (mayHaveNulls && keys.isNull(row)) {
          continue;
        }
        long hash = remixHash(hashes[row]);
        int bucket = getBucket(hash);
        int size = bucketSizes[bucket]++;
        if (size == buckets[bucket].length) {
          buckets[bucket] =
              Arrays.copyOf(buckets[bucket], Math.max(size, BUCKET_ROW_COUNT) / 4 * 5);
        }
        buckets[bucket][size] =
            getFirstValue(hash) + (rowCount + row) / SplitHint.CandidateRows.GRANULE_ROW_COUNT;
      }
      rowCount += batch.rowCount();
    }

    @Override
    public boolean finishNextPart() {
      for (int end = Math.min(buckets.length, nextBucket + BUCKETS_PER_PART);
          nextBucket < end;
          nextBucket++) {
        int[] values = buckets[nextBucket];
        Arrays.sort(values, 0, bucketSizes[nextBucket]);
        int startSize = output.getSize();
        for (int i = 0; i < bucketSizes[nextBucket]; i++) {
          if (i == 0 || values[i] != values[i - 1]) {
            output.writeVarint(i == 0 ? values[i] : values[i] - values[i - 1]);
          }
        }
        bucketOffsets[nextBucket + 1] =
            Math.addExact(bucketOffsets[nextBucket], output.getSize() - startSize);
      }
      return nextBucket == buckets.length;
    }

    @Override
    public List<ByteSink> takeOutput() {
      if (output.getSize() == 0) {
        return List.of();
      }
      ByteSink part = output;
      output = new ByteSink();
      return List.of(part);
    }

    @Override
    public long getRetainedBytes() {
      return 5L * BUCKET_ROW_COUNT * buckets.length;
    }
  }
}
