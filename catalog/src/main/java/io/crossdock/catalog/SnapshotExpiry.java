package io.crossdock.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.io.FileIO;

/**
 * Removes old snapshots and finds the files that only they reach. The set difference is by path, so
 * a Puffin file is kept while any of its deletion vectors is live.
 */
final class SnapshotExpiry {
  private SnapshotExpiry() {}

  static Set<String> expireSnapshots(
      StagedTable table,
      int retainedSnapshotCount,
      Function<Snapshot, List<ManifestContents>> manifestLoader) {
    List<Snapshot> oldSnapshots = table.current().snapshots();
    table
        .getTable()
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .retainLast(retainedSnapshotCount)
        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
        .commit();
    List<Snapshot> expiredSnapshots =
        oldSnapshots.stream()
            .filter(snapshot -> table.current().snapshot(snapshot.snapshotId()) == null)
            .toList();
    Set<String> files = listReachableFiles(expiredSnapshots, table.io(), manifestLoader);
    files.removeAll(listReachableFiles(table.current().snapshots(), table.io(), manifestLoader));
    return files;
  }

  private static Set<String> listReachableFiles(
      List<Snapshot> snapshots,
      FileIO fileIo,
      Function<Snapshot, List<ManifestContents>> manifestLoader) {
    Set<String> files = new HashSet<>();
    Set<ManifestContents> visitedManifests = new HashSet<>();
    for (Snapshot snapshot : snapshots) {
      files.add(snapshot.manifestListLocation());
      snapshot.allManifests(fileIo).forEach(manifest -> files.add(manifest.path()));
      for (ManifestContents manifest : manifestLoader.apply(snapshot)) {
        if (visitedManifests.add(manifest)) {
          manifest.getDataFiles().forEach(file -> files.add(file.location()));
          manifest.getDeleteFiles().forEach(file -> files.add(file.location()));
        }
      }
    }
    return files;
  }
}
