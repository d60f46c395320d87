package io.crossdock.plan.scan;

import com.google.common.math.LongMath;
import io.crossdock.plan.Split;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The splits of one manifest, which all scans share while the manifest and its deletion vectors are
 * unchanged. What a scheduler reads of every split is in arrays. Immutable; equal only to itself.
 */
public final class SplitBlock {
  /** A split with its boxed numbers and array elements. A file's splits share its path. */
  public static final int BYTES_PER_SPLIT = 200;

  private static final AtomicLong NEXT_ID = new AtomicLong();

  private final long id = NEXT_ID.incrementAndGet();
  private final List<Split> splits;
  private final long[] placementHashes;
  private final long[] rowCounts;
  private final long totalRowCount;

  public SplitBlock(List<Split> splits) {
    this.splits = List.copyOf(splits);
    placementHashes = splits.stream().mapToLong(Split::getPlacementHash).toArray();
    rowCounts = splits.stream().mapToLong(Split::estimateRowCount).toArray();
    totalRowCount = Arrays.stream(rowCounts).reduce(0, LongMath::saturatedAdd);
  }

  /** Returns a number that no other block of this process has. */
  public long getId() {
    return id;
  }

  public List<Split> getSplits() {
    return splits;
  }

  public long getPlacementHash(int splitIndex) {
    return placementHashes[splitIndex];
  }

  public long getRowCount(int splitIndex) {
    return rowCounts[splitIndex];
  }

  /** Returns the indexes of the splits in {@code shards}. */
  public int[] findIndexes(ShardSet shards) {
    IntStream.Builder indexes = IntStream.builder();
    for (int index = 0; index < placementHashes.length; index++) {
      if (shards.containsHash(placementHashes[index])) {
        indexes.add(index);
      }
    }
    return indexes.build().toArray();
  }

  long getTotalRowCount() {
    return totalRowCount;
  }
}
