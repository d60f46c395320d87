package io.crossdock.scheduler.derived;

import com.google.common.collect.Maps;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.scheduler.stage.FileIds;
import io.crossdock.storage.BlobLocations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The data files of one table snapshot, and the parts that are valid for it. Immutable. */
final class SnapshotFiles {
  /**
   * The most rows of a bucket, relative to the mean. An ordinary shuffle can split a larger one.
   */
  private static final double MAX_IMBALANCE = 2;

  /** A bucket may exceed that limit by one page of keys, which is never divided. */
  private static final long TOLERATED_ROW_COUNT = 4096;

  /** In the order in which the files were added. */
  final Map<FileId, Long> rowCountsByFile = new LinkedHashMap<>();

  final long rowCount;
  private final Map<String, FileId> idsByPath = new HashMap<>();

  /**
   * The only part of an id that can change within a snapshot, if an adopted file is overwritten.
   */
  private final Map<String, Long> contentVersionsByPath = new HashMap<>();

  SnapshotFiles(List<Split> splits) {
    EntryRequests.listFiles(splits).stream()
        .sorted(
            Comparator.comparingLong(file -> Objects.requireNonNullElse(file.sequenceNumber(), 0L)))
        .forEachOrdered(file -> {
          FileId id = FileIds.computeId(file);
          idsByPath.put(file.path(), id);
          contentVersionsByPath.put(file.path(), file.contentVersion());
          rowCountsByFile.put(id, file.rowCount());
        });
    rowCount = countRows(rowCountsByFile.keySet());
  }

  /**
   * Returns whether {@code split} has another content version than its file had in this listing.
   */
  boolean isOutdatedBy(Split split) {
    FileSplit file = ((Split.File) split).file();
    return contentVersionsByPath.getOrDefault(file.path(), file.contentVersion())
        != file.contentVersion();
  }

  /** Returns null for an overwritten file, and for all files of a table that lists a file twice. */
  @Nullable FileId findFile(Split split) {
    return isOutdatedBy(split) ? null : idsByPath.get(((Split.File) split).file().path());
  }

  Set<FileId> listFiles(List<Split> splits) {
    return splits.stream().map(this::findFile).filter(Objects::nonNull).collect(Collectors.toSet());
  }

  Set<Long> hashDirectories(Collection<FileId> files) {
    return Maps.filterValues(idsByPath, Set.copyOf(files)::contains).keySet().stream()
        .flatMap(path -> BlobLocations.streamPrefixes(path).skip(1))
        .distinct()
        .map(FileId::hashPath)
        .collect(Collectors.toUnmodifiableSet());
  }

  long countRows(Collection<FileId> files) {
    return files.stream().mapToLong(file -> rowCountsByFile.getOrDefault(file, 0L)).sum();
  }

  /**
   * Returns disjoint parts whose files are all in the snapshot, the most complete and newest first.
   */
  List<HeldPart> selectParts(Stream<HeldPart> candidates, List<LiveWorker> workers) {
    record RankedPart(HeldPart held, int bucketCount) {}
    List<HeldPart> selected = new ArrayList<>();
    Set<FileId> coveredFiles = new HashSet<>();
    candidates
        .filter(held -> rowCountsByFile.keySet().containsAll(held.part().files()))
        .map(held -> new RankedPart(held, held.listBuckets(workers).size()))
        .sorted(
            Comparator.comparingInt(RankedPart::bucketCount)
                .thenComparingLong(ranked -> ranked.held().part().createdMillis())
                .reversed())
        .map(RankedPart::held)
        .forEachOrdered(held -> {
          if (Collections.disjoint(coveredFiles, held.part().files())) {
            coveredFiles.addAll(held.part().files());
            selected.add(held);
          }
        });
    return selected;
  }

  /** Returns whether a hot key has made one bucket of {@code parts} too large for one task. */
  static boolean isSkewed(List<HeldPart> parts, List<LiveWorker> workers) {
    Map<Integer, Long> rowCounts = new HashMap<>();
    parts.forEach(held ->
        held.listBuckets(workers)
            .forEach((bucket, count) -> rowCounts.merge(bucket, count, Long::sum)));
    double meanRowCount =
        parts.stream()
            .mapToDouble(held -> (double) held.part().rowCount() / held.part().bucketCount())
            .sum();
    return rowCounts.values().stream()
        .anyMatch(count -> count > MAX_IMBALANCE * meanRowCount + TOLERATED_ROW_COUNT);
  }
}
