package io.crossdock.plan.stream;

/**
 * The position of a row in the order of a view's stored state. Rows with different keys can have
 * the same position.
 *
 * @param window the window number; 0 in a view without windows
 * @param hash the upper 62 bits of the keys' hash, so that a key group is an interval of hashes
 */
public record StateKey(long window, long hash) implements Comparable<StateKey> {
  /** The number of low bits of a 64-bit hash that {@link #hash} omits. */
  public static final int HASH_SHIFT = 2;

  public static final StateKey MIN = new StateKey(Long.MIN_VALUE, 0);
  public static final StateKey MAX = new StateKey(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns the smallest key that is greater than this one. */
  public StateKey getSuccessor() {
    return new StateKey(window, hash + 1);
  }

  public boolean isBefore(StateKey other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(StateKey other) {
    return window == other.window
        ? Long.compare(hash, other.hash)
        : Long.compare(window, other.window);
  }
}
