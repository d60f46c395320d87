package io.crossdock.exchange;

import io.crossdock.rpc.Lane;
import io.crossdock.storage.IoClass;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SegmentReader} reads of each segment, and how.
 *
 * @param endPartition exclusive; {@link Integer#MAX_VALUE} for all partitions
 * @param isOrdered true to return the segments in list order; false to read from all holders at
 *     once
 * @param prefetchBytes the bound on fetched blocks that the consumer has not yet taken
 * @param blockNumbers the ascending numbers, within the partitions, of the blocks to read; null for
 *     all
 * @param lane the network priority of remote reads
 * @param route the relays to try before the holders, or null
 * @param rangeHolders those that the segments' writers were given, or null
 * @param partitions if not null, the only partitions of the range to read, in ascending order
 */
public record ReadOptions(
    int firstPartition,
    int endPartition,
    IoClass ioClass,
    boolean isOrdered,
    int prefetchBytes,
    int @Nullable [] blockNumbers,
    Lane lane,
    @Nullable RelayRoute route,
    @Nullable RangeHolders rangeHolders,
    int @Nullable [] partitions) {
  public ReadOptions(
      int firstPartition,
      int endPartition,
      IoClass ioClass,
      boolean isOrdered,
      int prefetchBytes,
      int @Nullable [] blockNumbers) {
    this(
        firstPartition,
        endPartition,
        ioClass,
        isOrdered,
        prefetchBytes,
        blockNumbers,
        Lanes.getLane(ioClass),
        null,
        null,
        null);
  }

  public ReadOptions(
      int firstPartition, int endPartition, IoClass ioClass, boolean isOrdered, int prefetchBytes) {
    this(firstPartition, endPartition, ioClass, isOrdered, prefetchBytes, null);
  }

  public ReadOptions withLane(Lane newLane) {
    return new ReadOptions(
        firstPartition,
        endPartition,
        ioClass,
        isOrdered,
        prefetchBytes,
        blockNumbers,
        newLane,
        route,
        rangeHolders,
        partitions);
  }

  /** Relays and range copies serve only whole ranges, so the result uses neither. */
  public ReadOptions withPartitions(int[] selected) {
    return new ReadOptions(
        firstPartition,
        endPartition,
        ioClass,
        isOrdered,
        prefetchBytes,
        null,
        lane,
        null,
        null,
        selected);
  }

  public ReadOptions withRangeHolders(@Nullable RangeHolders holders) {
    return new ReadOptions(
        firstPartition,
        endPartition,
        ioClass,
        isOrdered,
        prefetchBytes,
        blockNumbers,
        lane,
        route,
        holders,
        partitions);
  }

  /** Ignores a route that lacks some of the partitions. */
  public ReadOptions withRoute(@Nullable RelayRoute newRoute) {
    return newRoute == null
            || newRoute.firstPartition() > firstPartition
            || newRoute.endPartition() < endPartition
        ? this
        : new ReadOptions(
            firstPartition,
            endPartition,
            ioClass,
            isOrdered,
            prefetchBytes,
            blockNumbers,
            lane,
            newRoute,
            rangeHolders,
            partitions);
  }

  /** Reads all partitions of all segments in order. */
  public static ReadOptions forAllInOrder(IoClass ioClass) {
    return new ReadOptions(0, Integer.MAX_VALUE, ioClass, true, 1 << 20);
  }
}
