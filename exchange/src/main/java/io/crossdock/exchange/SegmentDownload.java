package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Fills an empty local segment from its copy in the blob store, one piece at a time. */
final class SegmentDownload {
  private static final int PIECE_BYTES = 16 * SegmentWriter.CHUNK_BYTES;

  private final StoredSegment segment;
  private final BlobStore blobStore;
  private final String location;
  private final IoScheduler ioScheduler;
  private long sizeBytes = -1;

  SegmentDownload(
      StoredSegment segment, BlobStore blobStore, String location, IoScheduler ioScheduler) {
    this.segment = segment;
    this.blobStore = blobStore;
    this.location = location;
    this.ioScheduler = ioScheduler;
  }

  /** Completes when the segment is on disk and sealed. Its readers verify the checksums. */
  CompletableFuture<Void> copyRemainingBytes() {
    if (segment.getSizeBytes() == sizeBytes) {
      segment.seal(null);
      return CompletableFuture.completedFuture(null);
    }
    return ioScheduler
        .runForLocation(
            location, segment.getOptions().ioClass(), segment.getId().jobId(), this::copyPiece)
        .thenCompose(_ -> awaitWrites())
        .thenCompose(_ -> copyRemainingBytes());
  }

  private CompletableFuture<Void> awaitWrites() {
    return segment.isFullyWritten()
        ? CompletableFuture.completedFuture(null)
        : segment.awaitNextWrite().thenCompose(_ -> awaitWrites());
  }

  private void copyPiece() throws IOException {
    long position = segment.getSizeBytes();
    byte[] piece;
    try (BlobReader reader = blobStore.openReader(location)) {
      sizeBytes = position == 0 ? reader.getSizeBytes() : sizeBytes;
      piece = new byte[(int) Math.min(PIECE_BYTES, sizeBytes - position)];
      reader.readFully(position, piece, 0, piece.length);
    }
    for (int start = 0; start < piece.length; start += SegmentWriter.CHUNK_BYTES) {
      int end = Math.min(piece.length, start + SegmentWriter.CHUNK_BYTES);
      segment.appendChunk(Arrays.copyOfRange(piece, start, end));
    }
  }
}
