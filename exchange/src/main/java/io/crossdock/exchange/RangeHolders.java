package io.crossdock.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import io.crossdock.rpc.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the partitions of a shuffle into one contiguous range per worker. Instead of one replica,
 * a large segment gets a copy of each range on that range's holder. If the holder then runs the
 * range's tasks, each byte crosses the network once.
 *
 * @param workers sorted by failure domain
 */
public record RangeHolders(List<NodeAddress> workers, int partitionCount) {
  /** Among the holders of a {@link SegmentRef}, stands for the copies of all its ranges. */
  public static final NodeAddress ADDRESS = new NodeAddress("range-holders.invalid", 1);

  /** A smaller copy costs more in requests and files than in bytes. */
  public static final int MIN_RANGE_BYTES = 96 << 10;

  /** The partitions from {@code firstPartition} to before {@code endPartition}. */
  public record Range(
      int firstPartition, int endPartition, NodeAddress firstHolder, NodeAddress secondHolder) {
    /** The second holder has the copy if the first is lost, or in the writer's failure domain. */
    List<NodeAddress> listHolders() {
      return List.of(firstHolder, secondHolder);
    }

    /** The id depends only on the contents, so it is also valid for a later division. */
    SegmentId getCopyId(SegmentId segment) {
      return new SegmentId(
          segment.jobId(), segment.name() + ".p" + firstPartition + "-" + endPartition);
    }
  }

  public RangeHolders {
    checkArgument(
        workers.size() >= 2 && workers.size() <= partitionCount,
        "%s workers cannot divide %s partitions",
        workers.size(),
        partitionCount);
  }

  public Range getRange(int index) {
    return new Range(
        getFirstPartition(index),
        getFirstPartition(index + 1),
        workers.get(index),
        workers.get((index + workers.size() / 2) % workers.size()));
  }

  private int getFirstPartition(int index) {
    return (int) Math.ceilDiv((long) index * partitionCount, workers.size());
  }

  public Range getRangeOf(int partition) {
    return getRange((int) ((long) partition * workers.size() / partitionCount));
  }

  /** Returns the range that has all these partitions, or null if none does. */
  @Nullable Range findRange(int firstPartition, int endPartition) {
    Range range = firstPartition < partitionCount ? getRangeOf(firstPartition) : null;
    return range != null && endPartition <= range.endPartition() ? range : null;
  }
}
