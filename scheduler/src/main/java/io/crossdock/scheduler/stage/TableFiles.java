package io.crossdock.scheduler.stage;

import io.crossdock.plan.Split;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.PartitionCacheKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The splits of a whole table snapshot, and the cached versions of the table that a query on it can
 * read.
 */
final class TableFiles {
  /**
   * Each query shuffles the rows that were appended after the cached version. Beyond this share, a
   * new fill is cheaper.
   */
  private static final double MAX_APPENDED_ROW_SHARE = 0.05;

  private final List<Split> splits;
  private final Map<FileSetVersion, Boolean> usability = new HashMap<>();

  TableFiles(List<Split> splits) {
    this.splits = splits;
  }

  FileSetVersion computeVersion() {
    return FileSetVersion.ofSplits(splits);
  }

  /**
   * Returns whether the snapshot consists of the unchanged files of {@code version} and few other
   * rows.
   */
  boolean canUseVersion(FileSetVersion version) {
    return usability.computeIfAbsent(
        version,
        _ ->
            countRows(split -> !version.coversSplit(split))
                    <= MAX_APPENDED_ROW_SHARE * countRows(_ -> true)
                && FileSetVersion.ofSplits(splits, version.maxSequenceNumber()).equals(version));
  }

  /** Returns the newest usable key in {@code inventory} that {@code isCandidate} accepts. */
  Optional<PartitionCacheKey> findUsableKey(
      List<CachedPartitions> inventory, Predicate<PartitionCacheKey> isCandidate) {
    return inventory.stream()
        .map(CachedPartitions::key)
        .filter(isCandidate)
        .distinct()
        .sorted(Comparator.comparingLong(key -> -key.files().maxSequenceNumber()))
        .filter(key -> canUseVersion(key.files()))
        .findFirst();
  }

  private double countRows(Predicate<Split> isCounted) {
    return (double)
        splits.stream()
            .filter(isCounted)
            .mapToLong(split -> ((Split.File) split).file().rowCount())
            .sum();
  }
}
