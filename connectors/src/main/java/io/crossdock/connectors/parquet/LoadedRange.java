package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.RangeRead;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.storage.BlobReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a file from one range that is in memory, and records a read outside that range. */
final class LoadedRange implements BlobReader {
  private final long fileSizeBytes;
  private final RangeRead range;
  private volatile @Nullable ByteRange missedRange;

  LoadedRange(long fileSizeBytes, RangeRead range) {
    this.fileSizeBytes = fileSizeBytes;
    this.range = range;
  }

  /** Returns a range that covers the loaded one and a failed read, or null if none has failed. */
  @Nullable ByteRange findRequiredRange() {
    return missedRange;
  }

  @Override
  public long getSizeBytes() {
    return fileSizeBytes;
  }

  @Override
  public void readFully(long position, byte[] destination, int offset, int length)
      throws IOException {
    long start = Math.min(position, range.offset());
    long coveringLength = Math.max(position + length, range.getEnd()) - start;
    if (coveringLength > range.length()) {
      missedRange = new ByteRange(start, Math.toIntExact(coveringLength), 0);
      throw new IOException("%d bytes at position %d are not loaded".formatted(length, position));
    }
    System.arraycopy(range.destination(), (int) (position - start), destination, offset, length);
  }

  @Override
  public void close() {}
}
