package io.crossdock.execution.hash;

/** Decides how sparse the array of a {@link GroupTable} may be before a hash index replaces it. */
final class ArrayLimits {
  private static final int MIN_LENGTH = 1024;
  private static final int MIN_RESERVED_LENGTH = 1 << 17;

  /**
   * An array that fits in the L2 cache beats a hash index even if it is sparse. A larger one must
   * not use more memory.
   */
  private static final int CACHED_LENGTH = 1 << 18;

  private static final int SPARSE_ENTRIES_PER_GROUP = 32;
  private static final int DENSE_ENTRIES_PER_GROUP = 6;
  private static final int MAX_LENGTH = 1 << 28;

  private final int maxLength;

  ArrayLimits(long maxBytes) {
    maxLength = Math.clamp(maxBytes / Integer.BYTES, CACHED_LENGTH, MAX_LENGTH);
  }

  static boolean allowsCachedArray(double codeCount, long groupCount) {
    return codeCount
        <= Math.clamp(groupCount * SPARSE_ENTRIES_PER_GROUP, MIN_LENGTH, CACHED_LENGTH);
  }

  /** {@code isReserved} is true for a table that is sized once, and then probed by many rows. */
  boolean allowsArray(double codeCount, long groupCount, boolean isReserved) {
    return (isReserved && codeCount <= MIN_RESERVED_LENGTH)
        || allowsCachedArray(codeCount, groupCount)
        || codeCount <= (double) Math.min(groupCount * DENSE_ENTRIES_PER_GROUP, maxLength);
  }

  /** Returns the code limit of a growing {@link PagedIndex}, whose pages later keys may fill. */
  long getPageLimit(long groupCount) {
    return Math.max(
        getReservedPageLimit(groupCount),
        Math.min(groupCount * SPARSE_ENTRIES_PER_GROUP, maxLength));
  }

  /** Returns the code limit of a {@link PagedIndex} whose keys are all known. */
  static long getReservedPageLimit(long groupCount) {
    return Math.min(groupCount * DENSE_ENTRIES_PER_GROUP, MAX_LENGTH);
  }
}
