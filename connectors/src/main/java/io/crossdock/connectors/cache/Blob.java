package io.crossdock.connectors.cache;

import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.storage.BlobStores;

/**
 * One version of an object.
 *
 * @param contentVersion 0 if no other object ever has this location
 */
public record Blob(String location, long sizeBytes, long contentVersion) {
  private static final int MIN_TAIL_BYTES = 64 << 10;
  private static final int MAX_TAIL_BYTES = 1 << 20;
  private static final int FILE_BYTES_PER_TAIL_BYTE = 512;

  public boolean isSortedCopy() {
    return location.startsWith(SplitHint.SortedCopy.LOCATION_PREFIX);
  }

  public boolean isRemote() {
    return BlobStores.isRemote(location);
  }

  /** Returns the end of the file, with a length that nearly always covers a Parquet footer. */
  public ByteRange getTailRange() {
    int maxLength =
        Math.clamp(sizeBytes / FILE_BYTES_PER_TAIL_BYTE, MIN_TAIL_BYTES, MAX_TAIL_BYTES);
    int length = (int) Math.min(sizeBytes, maxLength);
    return new ByteRange(sizeBytes - length, length, 0);
  }
}
