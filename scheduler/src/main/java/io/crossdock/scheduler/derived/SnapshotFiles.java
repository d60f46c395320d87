package io.crossdock.scheduler.derived;

import com.google.common.base.Suppliers;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The data files of one table snapshot, and the parts that are valid for it. Immutable. */
final class SnapshotFiles {
  /** {@code rowCount} counts the scanned rows that its held buckets have. */
  private record RankedPart(HeldPart held, double rowCount) {}

  final FileIndex index;
  final long rowCount;
  private final Supplier<Set<FileId>> allFiles;

  SnapshotFiles(List<Split> splits) {
    this(FileIndex.EMPTY.createSuccessor(ScanInput.ofSplits(splits)));
  }

  SnapshotFiles(FileIndex index) {
    this.index = index;
    rowCount = index.countRows();
    allFiles = Suppliers.memoize(() -> new LinkedHashSet<>(index.listIds()));
  }

  /** Returns the files in the order in which they were added. The first call visits all of them. */
  Set<FileId> listAllFiles() {
    return allFiles.get();
  }

  /**
   * Returns whether {@code split} has another content version than its file had in this listing.
   * That is the only part of an id that can change within a snapshot, if an adopted file is
   * overwritten.
   */
  boolean isOutdatedBy(Split split) {
    FileSplit file = ((Split.File) split).file();
    FileIndex.IndexedFile listed = index.findFile(file.path());
    return listed != null && listed.contentVersion() != file.contentVersion();
  }

  /** Returns null for an overwritten file, and for all files of a table that lists a file twice. */
  @Nullable FileId findFile(Split split) {
    FileSplit file = ((Split.File) split).file();
    FileIndex.IndexedFile listed = index.findFile(file.path());
    return listed != null && listed.contentVersion() == file.contentVersion() ? listed.id() : null;
  }

  Set<FileId> listFiles(List<Split> splits) {
    return splits.stream().map(this::findFile).filter(Objects::nonNull).collect(Collectors.toSet());
  }

  long countRows(Collection<FileId> files) {
    return files.stream()
        .map(index::findFile)
        .filter(Objects::nonNull)
        .mapToLong(FileIndex.IndexedFile::rowCount)
        .sum();
  }

  boolean hasFilesOf(ProjectionPart part) {
    return part.files().stream().allMatch(id -> index.findFile(id) != null);
  }

  long countRows(ProjectionPart part, Set<FileId> scannedFiles) {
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
    List<RankedPart> ranked =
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
                    .thenComparingLong(part -> part.held().part().createdMillis())
                    .reversed())
            .toList();
    List<RankedPart> selected = selectDisjointParts(ranked);
    if (selected.size() < ranked.size()) {
      // A mix of old parts and their replacements leaves gaps where their boundaries differ.
      List<HeldPart> parts = ranked.stream().map(RankedPart::held).toList();
      List<RankedPart> current =
          selectDisjointParts(
              ranked.stream()
                  .filter(part -> !ProjectionPolicy.isSuperseded(part.held().part(), parts))
                  .toList());
      selected = sumRowCounts(current) >= sumRowCounts(selected) ? current : selected;
    }
    return selected.stream().map(RankedPart::held).toList();
  }

  private static List<RankedPart> selectDisjointParts(List<RankedPart> ranked) {
    List<RankedPart> selected = new ArrayList<>();
    Set<FileId> coveredFiles = new HashSet<>();
    for (RankedPart part : ranked) {
      if (Collections.disjoint(coveredFiles, part.held().part().files())) {
        coveredFiles.addAll(part.held().part().files());
        selected.add(part);
      }
    }
    return selected;
  }

  private static double sumRowCounts(List<RankedPart> parts) {
    return parts.stream().mapToDouble(RankedPart::rowCount).sum();
  }
}
