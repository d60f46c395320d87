package io.crossdock.scheduler.derived;

import io.crossdock.plan.Split;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.scheduler.stage.FileIds;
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
import org.jspecify.annotations.Nullable;

/** The data files of one table snapshot, and the parts that are valid for it. Immutable. */
final class SnapshotFiles {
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

  long countRows(Collection<FileId> files) {
    return files.stream().mapToLong(file -> rowCountsByFile.getOrDefault(file, 0L)).sum();
  }

  boolean hasFilesOf(CopyPart part) {
    return rowCountsByFile.keySet().containsAll(part.files());
  }

  long countRows(CopyPart part, Set<FileId> scannedFiles) {
    return countRows(part.files().stream().filter(scannedFiles::contains).toList());
  }

  /**
   * Returns disjoint parts with {@code columns} and some of {@code scannedFiles}, whose files are
   * all in the snapshot. It prefers those with the most scanned rows, and then the newest.
   */
  List<HeldPart> selectParts(
      List<HeldPart> candidates,
      int bucketCount,
      Collection<TableColumn> columns,
      Set<FileId> scannedFiles) {
    record RankedPart(HeldPart held, double rowCount) {}

    List<HeldPart> selected = new ArrayList<>();
    Set<FileId> coveredFiles = new HashSet<>();
    candidates.stream()
        .filter(held ->
            held.part().bucketCount() == bucketCount
                && held.part().columns().containsAll(columns)
                && !Collections.disjoint(scannedFiles, held.part().files())
                && hasFilesOf(held.part()))
        .map(held ->
            new RankedPart(held, countRows(held.part(), scannedFiles) * held.getHeldFraction()))
        .sorted(
            Comparator.comparingDouble(RankedPart::rowCount)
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
}
