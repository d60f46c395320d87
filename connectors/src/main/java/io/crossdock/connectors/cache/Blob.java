package io.crossdock.connectors.cache;

import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.storage.BlobStores;

/**
 * One version of an object.
 *
 * @param contentVersion 0 if no other object ever has this location. Such a blob is identified
 *     without its size, which can be {@link #UNKNOWN_SIZE}
 * @param baseOffset where the blob starts, if it is only a range of the object
 */
public record Blob(String location, long sizeBytes, long contentVersion, long baseOffset) {
  /** Starts the locations of objects that exist only in the workers' shard stores. */
  public static final String DERIVED_PREFIX = "projection://";

  public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

  private static final int MIN_TAIL_BYTES = 64 << 10;
  private static final int MAX_TAIL_BYTES = 1 << 20;
  private static final int FILE_BYTES_PER_TAIL_BYTE = 512;

  public Blob(String location, long sizeBytes, long contentVersion) {
    this(location, sizeBytes, contentVersion, 0);
  }

  public boolean isSortedCopy() {
    return location.startsWith(SplitHint.SortedCopy.LOCATION_PREFIX);
  }

  public boolean isRemote() {
    return BlobStores.isRemote(location);
  }

  boolean isDerived() {
    return location.startsWith(DERIVED_PREFIX);
  }

  boolean hasSameContents(Blob other) {
    return contentVersion == other.contentVersion
        && baseOffset == other.baseOffset
        && (contentVersion == 0 || sizeBytes == other.sizeBytes)
        && location.equals(other.location);
  }

  /** Returns the end of a file, with a length that nearly always covers a Parquet footer. */
  static ByteRange computeTailRange(long sizeBytes) {
    int maxLength =
        Math.clamp(sizeBytes / FILE_BYTES_PER_TAIL_BYTE, MIN_TAIL_BYTES, MAX_TAIL_BYTES);
    int length = (int) Math.min(sizeBytes, maxLength);
    return new ByteRange(sizeBytes - length, length, 0);
  }
}
