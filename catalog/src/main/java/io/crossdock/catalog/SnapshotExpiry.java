package io.crossdock.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManifestFile;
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
      Function<Collection<ManifestFile>, List<ManifestContents>> manifestLoader) {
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
    Map<String, ManifestFile> retainedManifests =
        indexManifests(table.current().snapshots(), table.io());
    Map<String, ManifestFile> expiredManifests = indexManifests(expiredSnapshots, table.io());
    expiredManifests.keySet().removeAll(retainedManifests.keySet());

    Set<String> files = new HashSet<>();
    visitFiles(manifestLoader.apply(expiredManifests.values()), files::add);
    // After an append that merged no manifests, there is no candidate to look for.
    if (!files.isEmpty()) {
      visitFiles(manifestLoader.apply(retainedManifests.values()), files::remove);
    }
    files.addAll(expiredManifests.keySet());
    expiredSnapshots.forEach(snapshot -> files.add(snapshot.manifestListLocation()));
    return files;
  }

  private static Map<String, ManifestFile> indexManifests(List<Snapshot> snapshots, FileIO fileIo) {
    Map<String, ManifestFile> manifests = new HashMap<>();
    snapshots.forEach(snapshot ->
        snapshot
            .allManifests(fileIo)
            .forEach(manifest -> manifests.put(manifest.path(), manifest)));
    return manifests;
  }

  static void visitFiles(List<ManifestContents> manifests, Consumer<String> visitor) {
    for (ManifestContents manifest : manifests) {
      manifest.getDataFiles().forEach(file -> visitor.accept(file.location()));
      manifest.getDeleteFiles().forEach(file -> visitor.accept(file.location()));
    }
  }
}
