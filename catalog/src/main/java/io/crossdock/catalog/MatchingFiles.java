package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ScalarValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.types.Types.NestedField;

/** Derives facts about a scan's rows from the files whose rows all pass its filter. */
final class MatchingFiles {
  /** After this many files that match in part, the filter is not one that bounds decide. */
  private static final int MAX_PARTIAL_FILE_COUNT = 1000;

  private final IcebergTable table;
  private final FileSelector selector;

  MatchingFiles(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    selector = new FileSelector(table, scan);
  }

  /** See {@link io.crossdock.plan.ScanPlanner#findRowCount}. */
  OptionalLong countRows() {
    boolean hasDeletedRows = !table.listDeleteManifestPaths().isEmpty();
    Map<Boolean, List<Manifest>> byIsCounted =
        selector.listCandidates().stream()
            .collect(
                Collectors.partitioningBy(
                    manifest -> !hasDeletedRows && selector.matchesAllRows(manifest)));
    long[] rowCount = {
      requireNonNull(byIsCounted.get(true)).stream().mapToLong(Manifest::countRows).sum()
    };
    boolean isExact =
        visitMatchingFiles(
            requireNonNull(byIsCounted.get(false)),
            List.of(),
            (entries, index) -> rowCount[0] += countLiveRows(entries, index));
    return isExact ? OptionalLong.of(rowCount[0]) : OptionalLong.empty();
  }

  /**
   * See {@link io.crossdock.plan.ScanPlanner#findThreshold}. It uses each file's bound at the far
   * end of the order, so a bound need not be a value that the file has.
   */
  OptionalLong findThreshold(SortKey key, long rowCount) {
    NestedField field = selector.findIntegerField(key.column());
    if (field == null) {
      return OptionalLong.empty();
    }
    // The fewest files with rowCount rows, by their bounds in the key's order.
    TreeMap<Long, Long> rowCountsByBound =
        new TreeMap<>(
            key.isAscending() ? Comparator.<Long>naturalOrder() : Comparator.<Long>reverseOrder());
    long[] keptCount = {0};
    visitMatchingFiles(
        selector.listCandidates(),
        List.of(field),
        (entries, index) -> {
          ColumnBounds bounds = entries.getBounds(field, index);
          if ((bounds.mayHaveNulls() && field.isOptional())
              || !((key.isAscending() ? bounds.max() : bounds.min())
                  instanceof ScalarValue.LongValue(long bound))) {
            return;
          }
          long liveRowCount = countLiveRows(entries, index);
          rowCountsByBound.merge(bound, liveRowCount, Long::sum);
          keptCount[0] += liveRowCount;
          while (rowCountsByBound.size() > 1
              && keptCount[0] - rowCountsByBound.lastEntry().getValue() >= rowCount) {
            keptCount[0] -= rowCountsByBound.pollLastEntry().getValue();
          }
        });
    return rowCountsByBound.isEmpty() || keptCount[0] < rowCount
        ? OptionalLong.empty()
        : OptionalLong.of(rowCountsByBound.lastKey());
  }

  private long countLiveRows(ManifestEntries entries, int fileIndex) {
    DataFile file = entries.dataFiles().get(fileIndex);
    DeleteFile vector = table.findDeletionVector(file);
    return file.recordCount() - (vector == null ? 0 : vector.recordCount());
  }

  /** Returns false if it has omitted a file of which only some rows may pass the filter. */
  private boolean visitMatchingFiles(
      List<Manifest> manifests,
      List<NestedField> extraFields,
      ObjIntConsumer<ManifestEntries> visitor) {
    boolean isComplete = true;
    int partialCount = 0;
    Iterator<ManifestEntries> loaded =
        Manifest.streamEntries(manifests, selector.listLoadedFields(extraFields)).iterator();
    for (Manifest manifest : manifests) {
      ManifestEntries entries = loaded.next();
      boolean matchesAll = selector.matchesAllRows(manifest);
      BitSet selected = selector.matchFiles(manifest, entries);
      for (int index = selected.nextSetBit(0); index >= 0; index = selected.nextSetBit(index + 1)) {
        if (matchesAll || selector.matchesAllRows(entries, index)) {
          visitor.accept(entries, index);
        } else {
          isComplete = false;
          if (++partialCount > MAX_PARTIAL_FILE_COUNT) {
            return false;
          }
        }
      }
    }
    return isComplete;
  }
}
