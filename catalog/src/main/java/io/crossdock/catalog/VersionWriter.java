package io.crossdock.catalog;

import com.google.common.collect.Maps;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.FilePack;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes the one version that follows {@code base}, and finds the files that it no longer needs.
 */
final class VersionWriter {
  /** The properties that describe the rows, which a rollback restores with them. */
  private static final List<String> ROW_PROPERTY_PREFIXES =
      List.of(
          ColumnTotals.PROPERTY_PREFIX,
          DistinctCounts.PROPERTY_PREFIX,
          ImportedFiles.REPLACED_PROPERTY,
          TableHistory.STREAM_VERSION_PROPERTY);

  /** The number of the version that the last search for orphaned metadata files examined. */
  private static final String ORPHAN_SEARCH_PROPERTY = "crossdock.orphan-search-version.v1";

  private static final int VERSIONS_PER_ORPHAN_SEARCH = 128;

  /** The log entry of the checkpoint lists them. */
  private static final int MAX_ORPHANS_PER_SEARCH = 1000;

  private final TableStore store;
  private final MetadataFiles metadataFiles;
  private final MetadataListings listings;
  private final IcebergTable base;
  private final Duration clockOffset;
  private final StagedTable staged;
  private List<RestorePoint> restorePoints;
  private Set<String> readdedFiles = Set.of();

  VersionWriter(
      TableStore store,
      MetadataFiles metadataFiles,
      MetadataListings listings,
      String baseLocation) {
    this.listings = listings;
    this.store = store;
    this.metadataFiles = metadataFiles;
    base = store.loadTable(baseLocation);
    clockOffset = store.getClockOffset();
    staged = new StagedTable(metadataFiles, base.getMetadata(), clockOffset);
    staged.setDirectoryResolver(store.getDirectoryResolver());
    staged.setProperties(
        Maps.difference(TableOptions.MAINTENANCE_PROPERTIES, base.getMetadata().properties())
            .entriesOnlyOnLeft());
    restorePoints = base.getHistory().listReplacedVersions();
  }

  /** Stages the changes of a checkpoint. They add no restore point. */
  VersionWriter stageStreamChange(TableChange change) {
    if (!change.isEmpty()) {
      stageChange(change);
      staged.setProperties(base.getHistory().recordStreamCommit());
    }
    return this;
  }

  VersionWriter stageCompaction(TableChange compaction) {
    if (Objects.equals(staged.current().currentSnapshot(), base.getMetadata().currentSnapshot())) {
      staged.setProperties(base.getHistory().recordEqualVersion());
    }
    // A staged append can have merged the manifests of the compacted files.
    new SnapshotWriter(staged.toVersion()).applyCompaction(staged.getTable(), compaction);
    return this;
  }

  /** Writes the version without an expiry, and returns its location. */
  String writeMetadata() {
    recordStreamVersion();
    return staged.writeMetadata();
  }

  /** Writes the version with only its restore points and its newest snapshots. */
  TableStore.PreparedVersion writeAndExpire(int retainedSnapshotCount) {
    ManifestClustering.clusterManifests(staged);
    recordStreamVersion();
    Supplier<Optional<List<String>>> listing = listings.startListing(getMetadataDirectory());
    List<String> orphanedFiles = searchOrphansIfDue(listing);
    // Each retained snapshot had a version of its own, and perhaps one more from an expiry.
    long firstRetainedVersion = getBaseVersion() - 2L * retainedSnapshotCount;
    return writeVersion(
        retainedSnapshotCount,
        _ -> true,
        () ->
            Stream.concat(
                    selectVersionsBefore(listing.get().orElse(List.of()), firstRetainedVersion),
                    orphanedFiles.stream())
                .toList());
  }

  private void recordStreamVersion() {
    Snapshot snapshot = staged.current().currentSnapshot();
    if (snapshot != null && snapshot.sequenceNumber() > base.getMetadata().lastSequenceNumber()) {
      staged.setProperties(
          TableHistory.recordCurrentVersion(
              snapshot.snapshotId(), snapshot.snapshotId(), orderAfterBase(readClock())));
    }
  }

  private Instant readClock() {
    return Instant.now().plus(clockOffset).truncatedTo(ChronoUnit.MICROS);
  }

  private Instant orderAfterBase(Instant time) {
    return base.getHistory()
        .findCurrentVersion()
        .map(point -> ClockSkew.orderAfter(point.validFrom(), time))
        .orElse(time);
  }

  /**
   * Returns the manifests of attempts that never committed. The search reads the manifest list of
   * every snapshot, so it is rare.
   */
  private List<String> searchOrphansIfDue(Supplier<Optional<List<String>>> listing) {
    // A registered table has the property of its original, but starts at version 0.
    if (Math.abs(getBaseVersion() - base.getMetadata().propertyAsLong(ORPHAN_SEARCH_PROPERTY, 0))
            < VERSIONS_PER_ORPHAN_SEARCH
        || listing.get().isEmpty()) {
      return List.of();
    }
    staged.setProperties(Map.of(ORPHAN_SEARCH_PROPERTY, Long.toString(getBaseVersion())));
    try {
      return selectMetadataOutsideSnapshots(listing.get().orElseThrow()).stream()
          .filter(file -> StagedTable.parseVersion(file) < 0)
          .limit(MAX_ORPHANS_PER_SEARCH)
          .toList();
    } catch (QueryException e) {
      // A damaged restore point must not stop a stream. A statement that reads it reports the
      // error.
      return List.of();
    }
  }

  /** See {@link TableStore#prepareEdit}. */
  TableStore.PreparedVersion writeEdit(
      TableEdit edit, boolean isBaseCommitted, @Nullable Instant replacedAt) {
    TableEdit.Operation operation = stageEdit(edit, isBaseCommitted);
    if (!isBaseCommitted && mergesSnapshots(edit)) {
      readdedFiles = TransactionSnapshots.mergeSnapshots(staged, restorePoints);
    }
    ManifestClustering.clusterManifests(staged);
    Instant now =
        orderAfterBase(
            edit instanceof TableEdit.SetCommitTime commit ? commit.time() : readClock());
    if (edit instanceof TableEdit.SetCommitTime commit) {
      stageCommitTime(now, commit.committedLocation());
    }
    if (operation == null
        || (edit instanceof TableEdit.WriteFiles(TableChange change, _) && change.keepsRows())) {
      staged.setProperties(base.getHistory().recordEqualVersion());
    }
    if (operation != null) {
      restorePoints =
          replacedAt == null
              ? base.getHistory().addCurrentVersion(operation, now, isBaseCommitted)
              : base.getHistory()
                  .addCurrentVersion(TableEdit.Operation.REPLACE, replacedAt, isBaseCommitted);
    }
    recordCurrentVersion(edit, now);
    // A table that stays replaced has the retention of its successor.
    if (operation != null || replacedAt == null) {
      Instant cutoff =
          store.getRetentionTime(now).minus(new TableHistory(staged.current()).getRetention());
      retainPoints(point -> TableHistory.getRetentionStart(point).isAfter(cutoff));
    }
    staged.setProperties(base.getHistory().formatReplacedVersions(restorePoints));
    // Other edits list nothing, which keeps the interval short in which a commit can conflict.
    List<String> oldFiles =
        edit instanceof TableEdit.ExpireSnapshots
            ? selectMetadataOutsideSnapshots(metadataFiles.listFiles(getMetadataDirectory()))
            : base.getMetadata().previousFiles().stream()
                .map(TableMetadata.MetadataLogEntry::file)
                .filter(staged::ownsFile)
                .toList();
    return writeVersion(
        1,
        snapshot ->
            !(edit instanceof TableEdit.ExpireSnapshots(Instant cutoff)
                && Instant.ofEpochMilli(snapshot.timestampMillis()).isBefore(cutoff)),
        () -> oldFiles);
  }

  private boolean mergesSnapshots(TableEdit edit) {
    TableHistory history = base.getHistory();
    if (!(edit instanceof TableEdit.WriteFiles write)) {
      return edit instanceof TableEdit.AddFiles && history.keepsAncestors();
    }
    return !history.getRetention().isZero()
        && switch (write.merge()) {
          case DEFAULT -> history.keepsAncestors();
          case ALWAYS -> true;
          case UNLESS_READ_INCREMENTALLY -> !history.keepsAncestors();
        };
  }

  /** An edit that writes no rows keeps their snapshot id, even if it has rewritten manifests. */
  private void recordCurrentVersion(TableEdit edit, Instant now) {
    Snapshot snapshot = staged.current().currentSnapshot();
    if (snapshot == null) {
      return;
    }
    Optional<RestorePoint> previous = base.getHistory().findCurrentVersion();
    long snapshotId =
        switch (edit) {
          case TableEdit.WriteFiles _, TableEdit.AddFiles _ -> snapshot.snapshotId();
          case TableEdit.RollBack rollback -> rollback.target().snapshotId();
          case TableEdit.ColumnEdit _, TableEdit.Maintenance _ ->
              previous.orElseThrow().snapshotId();
        };
    staged.setProperties(
        TableHistory.recordCurrentVersion(
            snapshotId,
            snapshot.snapshotId(),
            edit instanceof TableEdit.Maintenance && !(edit instanceof TableEdit.SetCommitTime)
                ? previous.orElseThrow().validFrom()
                : now));
  }

  private void stageCommitTime(Instant time, @Nullable String committedLocation) {
    restorePoints = base.getHistory().listVersionsUntil(TableEdit.Operation.APPEND, time, false);
    Snapshot committed =
        committedLocation == null
            ? null
            : store.loadTable(committedLocation).getMetadata().currentSnapshot();
    staged.commit(
        staged.current(),
        ClockSkew.dateSnapshotLog(staged.current(), committed, time.minus(clockOffset)));
  }

  /** Returns null for {@link TableEdit.Maintenance}. */
  private TableEdit.@Nullable Operation stageEdit(TableEdit edit, boolean isBaseCommitted) {
    switch (edit) {
      case TableEdit.WriteFiles(TableChange change, _) -> {
        stageChange(change);
        return change.isAppend()
            ? TableEdit.Operation.APPEND
            : change.replacesAllFiles()
                ? TableEdit.Operation.OVERWRITE
                : TableEdit.Operation.ROW_CHANGE;
      }
      case TableEdit.AddFiles(ParquetFileSet files) -> {
        TableImporter.stageAddFiles(base, files, staged, store.getBlobStore());
        staged.setProperties(ImportedFiles.recordImport(staged.current(), isBaseCommitted));
        return TableEdit.Operation.APPEND;
      }
      case TableEdit.ColumnEdit columnEdit -> {
        new SchemaEditor(base, staged).applyEdit(columnEdit);
        return TableEdit.Operation.ALTER;
      }
      case TableEdit.RollBack rollback -> {
        stageRollback(rollback);
        return TableEdit.Operation.ROLLBACK;
      }
      case TableEdit.SetOptions(Map<String, String> options) ->
          LayoutEditor.applyOptions(staged, options);
      case TableEdit.ExpireSnapshots(Instant cutoff) -> {
        retainPoints(point -> point.endsAfter(cutoff));
        removeDeletedBounds();
      }
      case TableEdit.CompleteNullCounts _ ->
          NullCounts.completeCounts(base, staged, store.getBlobStore());
      case TableEdit.ApplyRetention _, TableEdit.SetCommitTime _ -> {}
    }
    return null;
  }

  private void stageChange(TableChange change) {
    if (!change.replacesAllFiles()) {
      // Verifies the manifest list, which Iceberg copies into the next snapshot.
      var _ = base.getDataManifests();
    }
    new SnapshotWriter(base).applyChange(staged, change);
    staged.setProperties(
        DistinctCounts.mergeSketches(base.getMetadata().properties(), base.getColumns(), change));
    staged.setProperties(ImportedFiles.recordReplacements(base, change));
  }

  private void stageRollback(TableEdit.RollBack rollback) {
    RestorePoint target = rollback.target();
    rollback.checkStreamCommits(base.getHistory().hasStreamCommitAfter(target));
    staged.commit(
        staged.current(),
        TableMetadata.buildFrom(staged.current())
            .setBranchSnapshot(target.storedSnapshotId(), SnapshotRef.MAIN_BRANCH)
            .build());
    staged.removeProperties(VersionWriter::isRowProperty);
    TableMetadata restored = store.loadTable(target.metadataLocation()).getMetadata();
    staged.setProperties(Maps.filterKeys(restored.properties(), VersionWriter::isRowProperty));
    PortableBounds.rewriteNarrowBounds(staged, restored.schema());
  }

  private static boolean isRowProperty(String name) {
    return ROW_PROPERTY_PREFIXES.stream().anyMatch(name::startsWith);
  }

  private void retainPoints(Predicate<RestorePoint> filter) {
    restorePoints = restorePoints.stream().filter(filter).toList();
  }

  private void removeDeletedBounds() {
    // The entry of a removed vector has its partition values. Any snapshot drops such a manifest.
    if (staged.listManifests(staged.current().currentSnapshot()).stream()
        .anyMatch(manifest -> !manifest.isDataManifest() && !manifest.hasLiveFiles())) {
      SnapshotWriter.commitUpdate(staged.getTable().newAppend());
    }
    if (staged.listManifests(staged.current().currentSnapshot()).stream()
        .map(Manifest::getFile)
        .anyMatch(this::hasDeletedEntries)) {
      SnapshotWriter.commitUpdate(
          staged
              .getTable()
              .rewriteManifests()
              .rewriteIf(this::hasDeletedEntries)
              .clusterBy(DataFile::manifestLocation));
    }
    ColumnTotals.recomputeTotals(staged);
  }

  private boolean hasDeletedEntries(ManifestFile manifest) {
    return manifest.content() == ManifestContent.DATA
        && manifest.hasDeletedFiles()
        && staged.ownsFile(manifest.path());
  }

  /** {@code ancestorFilter} ends the snapshots that are kept for incremental readers. */
  private TableStore.PreparedVersion writeVersion(
      int retainedSnapshotCount,
      Predicate<Snapshot> ancestorFilter,
      Supplier<List<String>> oldVersions) {
    Set<Long> retainedIds = new HashSet<>();
    SnapshotUtil.currentAncestorIds(staged.getTable()).stream()
        .limit(retainedSnapshotCount)
        .forEach(retainedIds::add);
    new TableHistory(staged.current())
        .streamRecentAncestors(store.getRetentionTime(Instant.now()))
        .takeWhile(ancestorFilter)
        .forEach(snapshot -> retainedIds.add(snapshot.snapshotId()));
    restorePoints.forEach(point -> retainedIds.add(point.storedSnapshotId()));
    Set<String> unreferencedFiles = SnapshotExpiry.expireSnapshots(staged, retainedIds);
    unreferencedFiles.removeAll(readdedFiles);
    TableStore.PreparedVersion written = staged.writeVersion();
    unreferencedFiles.addAll(oldVersions.get());
    base.getHistory()
        .listReplacedVersions()
        .forEach(point -> unreferencedFiles.add(point.metadataLocation()));
    restorePoints.forEach(point -> unreferencedFiles.remove(point.metadataLocation()));
    return new TableStore.PreparedVersion(
        written.metadataLocation(), written.writtenFiles(), List.copyOf(unreferencedFiles));
  }

  /**
   * Returns the versions and temporary files among {@code files}, and the manifests that no
   * snapshot has. An attempt that wrote one of those has another base than the staged version, and
   * so cannot commit after it.
   */
  private List<String> selectMetadataOutsideSnapshots(List<String> files) {
    Set<String> referencedNames = new HashSet<>();
    List<Snapshot> snapshots = staged.current().snapshots();
    snapshots.forEach(
        snapshot -> referencedNames.add(getFileName(snapshot.manifestListLocation())));
    ConcurrentCalls.mapLazily(snapshots, staged::listManifests)
        .flatMap(List::stream)
        .forEachOrdered(manifest -> referencedNames.add(getFileName(manifest.getFile().path())));
    // A listing omits the base while it is packed.
    return Stream.concat(
            files.stream(), Stream.of(base.getMetadataLocation()).filter(FilePack::isMember))
        .filter(file ->
            StagedTable.parseVersion(file) >= 0
                || file.endsWith(BlobStore.TEMPORARY_SUFFIX)
                || (file.endsWith(".avro") && !referencedNames.contains(getFileName(file))))
        .toList();
  }

  /** A location has several spellings, but its file name is unique. */
  private static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  /** These include the metadata files of attempts that never committed. */
  private static Stream<String> selectVersionsBefore(List<String> files, long version) {
    return files.stream()
        .filter(file ->
            StagedTable.parseVersion(file) >= 0 && StagedTable.parseVersion(file) < version);
  }

  private String getMetadataDirectory() {
    return base.getRootDirectory() + "/metadata";
  }

  private long getBaseVersion() {
    return StagedTable.parseVersion(base.getMetadataLocation());
  }
}
