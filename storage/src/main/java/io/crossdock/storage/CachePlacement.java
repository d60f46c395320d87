package io.crossdock.storage;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.List;

/**
 * Assigns each section of a file to two owners, by rendezvous hashing of the worker names. Masters
 * and workers compute the same owners without a message. When a worker leaves, each of its sections
 * passes to its second owner, and no other section changes its first owner. Immutable.
 */
public final class CachePlacement {
  /**
   * Two indexes into the list of workers, which are equal if there is only one worker.
   *
   * @param sectionHash orders sections independently of the workers
   */
  public record Owners(int firstIndex, int secondIndex, long sectionHash) {}

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private final long[] workerHashes;

  /** Requires at least one name. The order of the names does not affect the owners. */
  public CachePlacement(List<String> workerNames) {
    workerHashes =
        workerNames.stream().mapToLong(name -> HASH.hashUnencodedChars(name).asLong()).toArray();
  }

  /** Returns the owners of the section of {@code location} that starts at {@code startOffset}. */
  public Owners findOwners(String location, long startOffset) {
    long sectionHash = mixBits(HASH.hashUnencodedChars(location).asLong() + startOffset);
    int firstIndex = 0;
    int secondIndex = 0;
    long firstScore = Long.MIN_VALUE;
    long secondScore = Long.MIN_VALUE;
    for (int i = 0; i < workerHashes.length; i++) {
      long score = mixBits(sectionHash ^ workerHashes[i]);
      if (score > firstScore) {
        secondScore = firstScore;
        secondIndex = firstIndex;
        firstScore = score;
        firstIndex = i;
      } else if (score > secondScore) {
        secondScore = score;
        secondIndex = i;
      }
    }
    return new Owners(firstIndex, secondIndex, sectionHash);
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
  }
}
