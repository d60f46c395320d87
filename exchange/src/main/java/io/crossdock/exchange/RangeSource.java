package io.crossdock.exchange;

import io.crossdock.exchange.RangeHolders.Range;
import io.crossdock.exchange.SegmentClient.BlockSource;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Lane;
import java.util.concurrent.CompletableFuture;

/** Reads segments from their copies of {@code range}, which has all the requested partitions. */
record RangeSource(BlockSource holder, Range range) implements BlockSource {
  @Override
  public CompletableFuture<BlockPage> readPage(ReadBlocks request, Lane lane) {
    return holder.readPage(
        request.withSegments(request.segments().stream().map(range::getCopyId).toList()), lane);
  }
}
