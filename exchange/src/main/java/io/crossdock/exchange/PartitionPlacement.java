package io.crossdock.exchange;

import io.crossdock.rpc.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/** Divides the partitions of a pushed shuffle into one contiguous range per owner. */
public record PartitionPlacement(List<NodeAddress> owners, int partitionCount) {
  int getOwnerIndex(int partition) {
    return partition * owners.size() / partitionCount;
  }

  public int getFirstPartition(int ownerIndex) {
    return Math.ceilDiv(ownerIndex * partitionCount, owners.size());
  }

  /** Returns the adjacent owner that gets the second copy of what an owner produces for itself. */
  int getBackupIndex(int ownerIndex) {
    return ownerIndex + 1 < owners.size() ? ownerIndex + 1 : ownerIndex - 1;
  }

  /** Adds the workers to which {@code partition} was pushed to the holders of {@code segment}. */
  public SegmentRef addHolders(SegmentRef segment, int partition) {
    int ownerIndex = getOwnerIndex(partition);
    boolean isProducer = segment.holders().contains(owners.get(ownerIndex));
    NodeAddress holder = owners.get(isProducer ? getBackupIndex(ownerIndex) : ownerIndex);
    return segment.withHolders(
        Stream.concat(segment.holders().stream(), Stream.of(holder)).toList());
  }
}
