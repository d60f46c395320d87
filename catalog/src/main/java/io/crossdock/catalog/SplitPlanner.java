package io.crossdock.catalog;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** Cuts the files that one scan of an Iceberg table reads into splits. */
final class SplitPlanner {
  /** Up to this size, which is 262,144 full row groups, a table has a split for each row group. */
  private static final long MAX_ROWS_FOR_SINGLE_ROW_GROUPS = 1L << 35;

  /** Each step moves most row groups of a growing table to other shards, so steps are rare. */
  private static final int SPLIT_GROWTH_FACTOR = 8;

  private static final int MAX_ROW_GROUPS_PER_SPLIT = 512;

  private final IcebergTable table;
  private final FileSelector selector;
  private final int rowGroupsPerSplit;

  SplitPlanner(IcebergTable table, PlanNode.TableScan scan) {
    this.table = table;
    selector = new FileSelector(table, scan);
    rowGroupsPerSplit = getRowGroupsPerSplit(table.getMetadata());
  }

  /** Depends on the table and not on the scan, because a split's offset selects its shard. */
  static int getRowGroupsPerSplit(TableMetadata metadata) {
    Snapshot snapshot = metadata.currentSnapshot();
    long rowCount =
        snapshot == null || snapshot.summary() == null
            ? 0
            : PropertyUtil.propertyAsLong(
                snapshot.summary(), SnapshotSummary.TOTAL_RECORDS_PROP, 0);
    int rowGroupCount = 1;
    while (rowGroupCount < MAX_ROW_GROUPS_PER_SPLIT
        && rowCount > MAX_ROWS_FOR_SINGLE_ROW_GROUPS * rowGroupCount) {
      rowGroupCount *= SPLIT_GROWTH_FACTOR;
    }
    return rowGroupCount;
  }

  /**
   * Returns a selection of the manifests' shared blocks, or null if a manifest has a file outside
   * the table's directory.
   */
  @Nullable ScanInput selectSharedSplits() {
    List<String> deleteManifestPaths = table.listDeleteManifestPaths();
    List<Manifest> candidates = selector.listCandidates();
    Map<Manifest, ManifestSplits> wholeManifests = new HashMap<>();
    for (Manifest manifest : candidates) {
      ManifestSplits cached = manifest.getCache().findSplits(createKey(manifest));
      if (cached != null
          && cached.deleteManifestPaths().equals(deleteManifestPaths)
          && selector.matchesAllRows(manifest)) {
        wholeManifests.put(manifest, cached);
      }
    }
    List<SplitSelection> selections = new ArrayList<>();
    List<Manifest> loadedManifests =
        candidates.stream().filter(manifest -> !wholeManifests.containsKey(manifest)).toList();
    try (Stream<ManifestEntries> stream =
        Manifest.streamEntries(loadedManifests, selector.listLoadedFields(List.of()))) {
      Iterator<ManifestEntries> loaded = stream.iterator();
      for (Manifest manifest : candidates) {
        ManifestSplits splits = wholeManifests.get(manifest);
        BitSet fileIndexes = null;
        if (splits == null) {
          ManifestEntries entries = loaded.next();
          fileIndexes = selector.matchFiles(manifest, entries);
          if (fileIndexes.isEmpty()) {
            continue;
          }
          splits = loadSplits(manifest, entries.dataFiles(), deleteManifestPaths);
        }
        if (splits.block() == null) {
          return null;
        }
        selections.add(splits.selectFiles(fileIndexes));
      }
    }
    return new ScanInput.SharedSplits(selections);
  }

  private ManifestSplits.Key createKey(Manifest manifest) {
    ManifestFile file = manifest.getFile();
    return new ManifestSplits.Key(
        file.path(), table.getRootDirectory(), file.firstRowId(), rowGroupsPerSplit);
  }

  /** Keeps the cached block unless a deletion vector of {@code files} has changed. */
  private ManifestSplits loadSplits(
      Manifest manifest, List<DataFile> files, List<String> deleteManifestPaths) {
    ManifestSplits.Key key = createKey(manifest);
    ManifestSplits cached = manifest.getCache().findSplits(key);
    if (cached != null && cached.deleteManifestPaths().equals(deleteManifestPaths)) {
      return cached;
    }
    // This can read delete manifests, so it precedes the lock.
    Map<Integer, DeletionVectorLocation> vectors = new HashMap<>();
    for (int index = 0; index < files.size(); index++) {
      DeletionVectorLocation vector = table.findDeletionVectorLocation(files.get(index));
      if (vector != null) {
        vectors.put(index, vector);
      }
    }
    Lock lock = manifest.getCache().getLoadLock(key.manifestPath());
    lock.lock();
    try {
      cached = manifest.getCache().findSplits(key);
      ManifestSplits splits =
          cached != null && cached.vectorsByFileIndex().equals(vectors)
              ? new ManifestSplits(
                  cached.block(),
                  cached.firstSplitIndexes(),
                  cached.vectorsByFileIndex(),
                  deleteManifestPaths)
              : createSplits(files, vectors, deleteManifestPaths);
      manifest.getCache().putSplits(key, splits);
      return splits;
    } finally {
      lock.unlock();
    }
  }

  private ManifestSplits createSplits(
      List<DataFile> files,
      Map<Integer, DeletionVectorLocation> vectors,
      List<String> deleteManifestPaths) {
    if (!files.stream()
        .allMatch(file ->
            file.format() == FileFormat.PARQUET
                && file.location().startsWith(table.getRootDirectory()))) {
      return new ManifestSplits(null, new int[0], vectors, deleteManifestPaths);
    }
    List<Split> splits = new ArrayList<>();
    int[] firstSplitIndexes = new int[files.size() + 1];
    for (int index = 0; index < files.size(); index++) {
      addSplits(files.get(index), 0, splits);
      firstSplitIndexes[index + 1] = splits.size();
    }
    return new ManifestSplits(
        new SplitBlock(splits), firstSplitIndexes, vectors, deleteManifestPaths);
  }

  /** {@code versionFinder} returns the content version of each of the selected files. */
  List<Split> planSplits(Function<List<DataFile>, long[]> versionFinder) {
    List<DataFile> files = selector.selectFiles();
    long[] versions = versionFinder.apply(files);
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      addSplits(files.get(index), versions[index], splits);
    }
    return splits;
  }

  private void addSplits(DataFile file, long cacheVersion, List<Split> splits) {
    if (file.format() != FileFormat.PARQUET) {
      throw QueryException.createUnsupported("Iceberg data files in the format " + file.format());
    }
    DeletionVectorLocation vector = table.findDeletionVectorLocation(file);
    long liveRowCount = file.recordCount() - (vector == null ? 0 : vector.deletedRowCount());
    List<Long> offsets = getSplitOffsets(file);
    long sizeBytes = file.fileSizeInBytes();

    FileProjection projection = table.findProjection(file);
    for (int i = 0; i < offsets.size() && liveRowCount > 0; i += rowGroupsPerSplit) {
      long start = i == 0 ? 0 : offsets.get(i);
      long end =
          i + rowGroupsPerSplit < offsets.size() ? offsets.get(i + rowGroupsPerSplit) : sizeBytes;
      long rowCount = (long) Math.ceil((double) liveRowCount * (end - start) / sizeBytes);
      splits.add(
          new Split.File(
              new FileSplit(
                      file.location(),
                      sizeBytes,
                      cacheVersion,
                      start,
                      end,
                      rowCount,
                      vector,
                      projection,
                      file.firstRowId(),
                      file.dataSequenceNumber())
                  .withRowGroupIndex(i)));
    }
  }

  private static List<Long> getSplitOffsets(DataFile file) {
    List<Long> offsets = file.splitOffsets();
    return offsets == null || offsets.isEmpty() ? List.of(0L) : offsets;
  }

  /** Returns one of each {@code interval} consecutive splits. */
  static List<Split> sampleSplits(List<Split> splits, int interval) {

    // A fixed step could match a period of the data, such as the time of day.
    SplittableRandom random = new SplittableRandom(0);
    List<Split> sample = new ArrayList<>();
    for (int start = 0; start < splits.size(); start += interval) {
      sample.add(splits.get(random.nextInt(start, Math.min(splits.size(), start + interval))));
    }
    return sample;
  }
}
