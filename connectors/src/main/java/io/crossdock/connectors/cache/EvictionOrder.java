package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.SectionSummary.REUSED_COUNT;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders sections by rank, and then by their last use. Lowest are those of shards that this worker
 * no longer holds, then those that were scanned never, once and repeatedly; of each, second
 * replicas are lower than first ones. Not thread-safe.
 */
final class EvictionOrder {
  static final int NO_RANK = -1;
  static final int RELEASED_RANK = 0;

  private static final int MIN_REUSED_RANK = computeRank(CacheMembers.Role.SECOND, REUSED_COUNT);
  private static final int RANK_COUNT = computeRank(CacheMembers.Role.FIRST, REUSED_COUNT) + 1;

  /** The rest of the capacity lets new data stay until its second scan. */
  private static final double MAX_REUSED_SHARE = 0.9;

  private final List<SequencedSet<StoredSection>> sectionsByRank =
      Stream.<SequencedSet<StoredSection>>generate(LinkedHashSet::new).limit(RANK_COUNT).toList();
  private long sizeBytes;
  private long reusedBytes;

  static int computeRank(CacheMembers.Role role, int useCount) {
    return switch (role) {
      case NONE -> RELEASED_RANK;
      case SECOND -> 2 * useCount + 1;
      case FIRST -> 2 * useCount + 2;
    };
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Makes {@code section} the last of {@code rank} to be evicted, and updates its weight. */
  void putSection(StoredSection section, int rank) {
    removeSection(section);
    section.rank = rank;
    section.weightBytes = section.computeWeightBytes();
    sectionsByRank.get(rank).add(section);
    addBytes(rank, section.weightBytes);
  }

  void removeSection(StoredSection section) {
    if (section.rank != NO_RANK) {
      sectionsByRank.get(section.rank).remove(section);
      addBytes(section.rank, -section.weightBytes);
      section.rank = NO_RANK;
    }
  }

  private void addBytes(int rank, long byteCount) {
    sizeBytes += byteCount;
    reusedBytes += rank >= MIN_REUSED_RANK ? byteCount : 0;
  }

  /** Returns the next section to evict, or null if there is none. */
  @Nullable StoredSection findVictim(long capacityBytes) {
    boolean evictsReused =
        reusedBytes > capacityBytes * MAX_REUSED_SHARE
            && sectionsByRank.get(RELEASED_RANK).isEmpty();
    return sectionsByRank.stream()
        .skip(evictsReused ? MIN_REUSED_RANK : 0)
        .filter(sections -> !sections.isEmpty())
        .findFirst()
        .map(SequencedSet::getFirst)
        .orElse(null);
  }

  /** Returns all sections, in the order of eviction. */
  List<StoredSection> listSections() {
    return sectionsByRank.stream().flatMap(SequencedSet::stream).toList();
  }
}
