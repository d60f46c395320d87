package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.Acknowledgement;
import io.crossdock.exchange.SegmentMessage.AppendReplica;
import io.crossdock.exchange.SegmentMessage.PushSlice;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.DirectWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends the frames of a segment to the owners of their partitions while it is written. Each owner
 * receives a slice: a segment with the same id and only some partitions. Not thread-safe.
 */
final class SegmentPusher {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Counter SENT_BYTES = Counter.forName("push_sent_bytes");

  private final Transport transport;
  private final SegmentId id;
  private final IoClass ioClass;
  private final PartitionPlacement placement;
  private final int localIndex;
  private final List<Slice> slices;

  SegmentPusher(Transport transport, SegmentId id, IoClass ioClass, PartitionPlacement placement) {
    this.transport = transport;
    this.id = id;
    this.ioClass = ioClass;
    this.placement = placement;
    localIndex = placement.owners().indexOf(transport.getLocalAddress());
    slices = IntStream.range(0, placement.owners().size()).mapToObj(Slice::new).toList();
  }

  void addFrame(int partition, byte[] bytes, int offset, int length) {
    int ownerIndex = placement.getOwnerIndex(partition);
    Slice slice =
        slices.get(ownerIndex == localIndex ? placement.getBackupIndex(ownerIndex) : ownerIndex);
    slice.index.addFrame(partition, slice.position + slice.chunk.getSize(), length);
    slice.chunk.write(bytes, offset, length);
    if (slice.chunk.getSize() >= SegmentWriter.CHUNK_BYTES) {
      slice.padChunk(0);
      slice.sendChunk(false);
    }
  }

  /** The future never fails, because the readers of a missing slice pull from the producer. */
  CompletableFuture<Void> finishSlices() {
    return CompletableFuture.allOf(
            slices.stream()
                .filter(slice -> slice.ownerIndex != localIndex)
                .map(Slice::sendTrailer)
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  private final class Slice {
    final int ownerIndex;
    final SegmentIndex.Builder index = new SegmentIndex.Builder();
    final ByteSink chunk = new ByteSink();
    long position;
    CompletableFuture<?> lastReply = CompletableFuture.completedFuture(true);

    Slice(int ownerIndex) {
      this.ownerIndex = ownerIndex;
    }

    void padChunk(int trailerBytes) {
      chunk.write(
          new byte[Math.floorMod(-(chunk.getSize() + trailerBytes), DirectWriter.ALIGNMENT_BYTES)]);
    }

    CompletableFuture<?> sendTrailer() {
      SegmentIndex frames = index.build();
      padChunk(frames.getTrailerBytes());
      frames.writeTrailer(chunk);
      sendChunk(true);
      return lastReply;
    }

    void sendChunk(boolean isLast) {
      int otherIndex =
          localIndex >= 0 && placement.getBackupIndex(localIndex) == ownerIndex
              ? localIndex
              : ownerIndex;
      PushSlice message =
          new PushSlice(
              new AppendReplica(id, transport.getLocalAddress(), position, isLast, ioClass),
              placement.getFirstPartition(Math.min(ownerIndex, otherIndex)),
              placement.getFirstPartition(Math.max(ownerIndex, otherIndex) + 1));
      byte[] bytes = chunk.toByteArray();
      position += bytes.length;
      chunk.clear();
      SENT_BYTES.add(bytes.length);
      lastReply =
          lastReply.thenCompose(_ ->
              transport
                  .getConnection(placement.owners().get(ownerIndex))
                  .request(
                      Lanes.getLane(ioClass),
                      message,
                      Acknowledgement.class,
                      TIMEOUT,
                      ByteBuffer.wrap(bytes)));
    }
  }
}
