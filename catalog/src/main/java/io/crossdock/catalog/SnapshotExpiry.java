package io.crossdock.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Removes snapshots and finds the files that only they reach. It reads only the manifests in which
 * expired and retained snapshots differ. The set difference is by path, so a Puffin file is kept
 * while any of its deletion vectors is live.
 */
final class SnapshotExpiry {
  private final StagedTable table;

  /** By path: the manifests of expired snapshots that no examined retained snapshot lists. */
  private final Map<String, Manifest> unlistedManifests = new HashMap<>();

  /** How many expired snapshots list each manifest, by path. */
  private final Map<String, Integer> listingCounts = new HashMap<>();

  private final List<Snapshot> expiredSnapshots;

  private SnapshotExpiry(StagedTable table, List<Snapshot> expiredSnapshots) {
    this.table = table;
    this.expiredSnapshots = expiredSnapshots;
  }

  /** Keeps only the snapshots {@code retainedIds}, and returns the table's unreferenced files. */
  static Set<String> expireSnapshots(StagedTable table, Set<Long> retainedIds) {
    List<Snapshot> expired =
        table.current().snapshots().stream()
            .filter(snapshot -> !retainedIds.contains(snapshot.snapshotId()))
            .toList();
    table.commit(
        table.current(), TableMetadata.buildFrom(table.current()).removeSnapshots(expired).build());
    Set<String> files = new SnapshotExpiry(table, expired).findUnreferencedFiles();
    files.removeIf(file -> !table.ownsFile(file));
    return files;
  }

  private Set<String> findUnreferencedFiles() {
    Set<String> files = new HashSet<>();
    for (Snapshot snapshot : expiredSnapshots) {
      files.add(snapshot.manifestListLocation());
      for (Manifest manifest : table.listManifests(snapshot)) {
        unlistedManifests.put(manifest.getFile().path(), manifest);
        listingCounts.merge(manifest.getFile().path(), 1, Integer::sum);
      }
    }
    removeListed(table.listManifests(table.current().currentSnapshot()));
    removeListed(
        listRetainedManifests(
            unlistedManifests.values().stream()
                .mapToLong(manifest -> manifest.getFile().sequenceNumber())
                .min()
                .orElse(Long.MAX_VALUE)));
    files.addAll(unlistedManifests.keySet());
    files.addAll(findUnreferencedContent());
    return files;
  }

  private void removeListed(Collection<Manifest> manifests) {
    manifests.forEach(manifest -> unlistedManifests.remove(manifest.getFile().path()));
  }

  /**
   * A snapshot reaches nothing that was added with a higher sequence number than its own. If it is
   * newer than all expired ones, it shares with them only what its parent has.
   */
  private Collection<Manifest> listRetainedManifests(long minSequenceNumber) {
    Map<String, Manifest> manifests = new HashMap<>();
    long lastExpiredNumber =
        expiredSnapshots.stream().mapToLong(Snapshot::sequenceNumber).max().orElse(0);
    ConcurrentCalls.mapLazily(
            table.current().snapshots().stream()
                .filter(snapshot -> snapshot.sequenceNumber() >= minSequenceNumber)
                .filter(snapshot ->
                    snapshot.sequenceNumber() <= lastExpiredNumber
                        || snapshot.parentId() == null
                        || table.current().snapshot(snapshot.parentId()) == null)
                .toList(),
            table::listManifests)
        .flatMap(List::stream)
        .forEachOrdered(manifest -> manifests.putIfAbsent(manifest.getFile().path(), manifest));
    return manifests.values();
  }

  private Set<String> findUnreferencedContent() {
    Map<String, Long> sequenceNumbers = new HashMap<>();
    Manifest.streamEntries(
            unlistedManifests.values().stream().filter(Manifest::hasLiveFiles).toList(), List.of())
        .flatMap(ManifestEntries::streamFiles)
        .filter(file -> table.ownsFile(file.location()))
        .forEachOrdered(file -> sequenceNumbers.put(file.location(), file.dataSequenceNumber()));
    // After a merge of manifests, the current snapshot has all candidates.
    removeLiveFiles(sequenceNumbers, table.listManifests(table.current().currentSnapshot()));
    removeLiveFiles(
        sequenceNumbers,
        listRetainedManifests(
            sequenceNumbers.values().stream()
                .min(Comparator.naturalOrder())
                .orElse(Long.MAX_VALUE)));
    return sequenceNumbers.keySet();
  }

  /** {@code candidates} maps the location of a file to its data sequence number. */
  private void removeLiveFiles(Map<String, Long> candidates, Collection<Manifest> manifests) {
    NavigableSet<Long> sequenceNumbers = new TreeSet<>(candidates.values());
    List<Manifest> searched = new ArrayList<>();
    for (Manifest manifest : manifests) {
      ManifestFile file = manifest.getFile();
      Long next = sequenceNumbers.ceiling(file.minSequenceNumber());
      // A snapshot has a data file once, and an expired one has each candidate in another manifest.
      boolean isInAllExpired =
          manifest.isDataManifest()
              && listingCounts.getOrDefault(file.path(), 0) == expiredSnapshots.size();
      if (manifest.hasLiveFiles()
          && !isInAllExpired
          && next != null
          && next <= file.sequenceNumber()) {
        searched.add(manifest);
      }
    }
    Manifest.streamEntries(searched, List.of())
        .flatMap(ManifestEntries::streamFiles)
        .forEachOrdered(file -> candidates.remove(file.location()));
  }
}
