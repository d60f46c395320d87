package io.crossdock.exchange;

import io.crossdock.rpc.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sealed segment and its copies. A reader tries its own worker, then {@code holders} in order,
 * then the blob store.
 *
 * @param holders workers that have the segment, or are about to receive its replica
 * @param inlineBytes the whole segment, if it is small and travels in messages instead of being
 *     stored
 */
public record SegmentRef(
    SegmentId id,
    List<NodeAddress> holders,
    @Nullable String blobLocation,
    byte @Nullable [] inlineBytes) {
  public static SegmentRef of(SegmentId id, List<NodeAddress> holders) {
    return new SegmentRef(id, holders, null, null);
  }

  public SegmentRef withHolders(List<NodeAddress> newHolders) {
    return new SegmentRef(id, List.copyOf(newHolders), blobLocation, inlineBytes);
  }

  public boolean isInline() {
    return inlineBytes != null;
  }
}
