package io.crossdock.storage;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each section of a file to two owners, by rendezvous hashing of the worker names. Masters
 * and workers compute the same owners without a message. When a worker leaves, each of its sections
 * passes to its second owner, and no other section changes its first owner. Thread-safe.
 */
public final class CachePlacement {
  /**
   * Two indexes into the list of workers, which are equal if there is only one worker.
   *
   * @param sectionHash orders sections independently of the workers
   */
  public record Owners(int firstIndex, int secondIndex, long sectionHash) {}

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private record LocationHash(String location, long hash) {}

  /** With fewer workers, computing the owners costs no more than a miss of the CPU cache. */
  private static final int MIN_WORKER_COUNT_FOR_MEMO = 64;

  private static final int MEMO_SIZE = 1 << 17;
  private static final LoadingCache<List<String>, CachePlacement> SHARED_PLACEMENTS =
      CacheBuilder.newBuilder()
          .maximumSize(8)
          .build(CacheLoader.from(names -> new CachePlacement(names, MEMO_SIZE)));

  private final long[] workerHashes;

  /** Recent results, indexed by their hash. A race only repeats a computation. */
  private final @Nullable Owners[] memo;

  /** The sections of a file are placed consecutively, and hashing its location dominates. */
  private volatile LocationHash lastLocation = hashLocation("");

  /** Requires at least one name. The order of the names does not affect the owners. */
  public CachePlacement(List<String> workerNames) {
    this(workerNames, 1);
  }

  /** Like the constructor, for a caller that looks up the same sections in each query. */
  public static CachePlacement getSharedPlacement(List<String> workerNames) {
    return workerNames.size() < MIN_WORKER_COUNT_FOR_MEMO
        ? new CachePlacement(workerNames)
        : SHARED_PLACEMENTS.getUnchecked(workerNames);
  }

  private CachePlacement(List<String> workerNames, int memoSize) {
    memo = new Owners[memoSize];
    workerHashes =
        workerNames.stream().mapToLong(name -> HASH.hashUnencodedChars(name).asLong()).toArray();
  }

  /** Returns the owners of the section of {@code location} that starts at {@code startOffset}. */
  public Owners findOwners(String location, long startOffset) {
    LocationHash hashed = lastLocation;
    if (!hashed.location().equals(location)) {
      hashed = hashLocation(location);
      lastLocation = hashed;
    }
    long sectionHash = mixBits(hashed.hash() + startOffset);
    int slot = (int) (sectionHash >>> 32) & (memo.length - 1);
    Owners owners = memo[slot];
    if (owners == null || owners.sectionHash() != sectionHash) {
      owners = computeOwners(sectionHash);
      memo[slot] = owners;
    }
    return owners;
  }

  private Owners computeOwners(long sectionHash) {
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

  private static LocationHash hashLocation(String location) {
    return new LocationHash(location, HASH.hashUnencodedChars(location).asLong());
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
  }
}
