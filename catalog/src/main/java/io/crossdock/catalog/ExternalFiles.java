package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Predicates;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.vector.QueryException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The data files that the snapshots of another engine add to a table and remove from it. */
public final class ExternalFiles {
  /** Added files whose rows one statement copies. */
  public record Group(List<DataFile> files, boolean isSeparateAppend) {
    public long countRows() {
      return files.stream().mapToLong(DataFile::recordCount).sum();
    }
  }

  private final TableMetadata target;
  private final TableStore store;
  private final List<DataFile> addedFiles;
  private final Map<String, DataFile> removedFiles;
  private final Set<String> appendedLocations = new HashSet<>();
  private final List<Manifest> replacedManifests;
  private final Set<String> stagedLocations = new HashSet<>();

  /**
   * {@code parent} is the snapshot that {@code addedSnapshots} follow; null if they start from no
   * rows.
   */
  ExternalFiles(
      TableMetadata target,
      @Nullable Snapshot parent,
      List<Snapshot> addedSnapshots,
      StagingDirectory staging,
      TableStore store) {
    this.target = target;
    this.store = store;
    // The client's manifest lists must not decide what the shared cache holds for a manifest.
    StagedFileIo fileIo =
        new StagedFileIo(new MetadataFiles(store.getBlobStore(), new ManifestCache(0), _ -> {}));
    Set<Manifest> before =
        Set.copyOf(
            addedSnapshots.isEmpty() ? List.of() : Manifest.listManifests(target, parent, fileIo));
    Set<Manifest> after = before;
    Map<String, DataFile> newFiles = new LinkedHashMap<>();
    for (Snapshot snapshot : addedSnapshots) {
      addStagedFile(staging, String.valueOf(snapshot.manifestListLocation()));
      after = new LinkedHashSet<>(Manifest.listManifests(target, snapshot, fileIo));
      Set<Manifest> newManifests = Sets.difference(after, before);
      newManifests.forEach(manifest -> addStagedFile(staging, manifest.getFile().path()));
      Set<String> earlierLocations = newFiles.keySet();
      newFiles = readDataFiles(newManifests);
      if (DataOperations.APPEND.equals(snapshot.operation())) {
        appendedLocations.addAll(Sets.difference(newFiles.keySet(), earlierLocations));
      }
      newFiles.keySet().stream().filter(staging::containsFile).forEach(stagedLocations::add);
    }
    replacedManifests = List.copyOf(Sets.difference(before, after));
    Map<String, DataFile> oldFiles = readDataFiles(replacedManifests);
    removedFiles = Map.copyOf(Maps.filterKeys(oldFiles, Predicates.not(newFiles::containsKey)));
    checkDeleteFiles(replacedManifests, Sets.difference(after, before));
    newFiles.keySet().removeAll(oldFiles.keySet());
    newFiles.keySet().forEach(staging::checkContainsFile);
    addedFiles = List.copyOf(newFiles.values());
    for (DataFile file : addedFiles) {
      if (file.format() != FileFormat.PARQUET) {
        throw QueryException.createUnsupported("Iceberg data files in the format " + file.format());
      }
    }
  }

  private void addStagedFile(StagingDirectory staging, String location) {
    staging.checkContainsFile(location);
    stagedLocations.add(location);
  }

  /** A client may remove a deletion vector only together with its data file. */
  private void checkDeleteFiles(Collection<Manifest> before, Collection<Manifest> after) {
    if (!listRemainingDeletes(before).equals(listRemainingDeletes(after))) {
      throw QueryException.createUnsupported(
          "a commit that adds or removes Iceberg delete files; use copy-on-write");
    }
  }

  private Set<String> listRemainingDeletes(Collection<Manifest> manifests) {
    return Manifest.streamEntries(
            manifests.stream()
                .filter(manifest -> manifest.hasLiveFiles() && !manifest.isDataManifest())
                .toList(),
            List.of())
        .flatMap(entries -> entries.deleteFiles().stream())
        .filter(file ->
            file.contentOffset() == null || !removedFiles.containsKey(file.referencedDataFile()))
        .map(file -> file.location() + "#" + file.contentOffset())
        .collect(Collectors.toSet());
  }

  private static Map<String, DataFile> readDataFiles(Collection<Manifest> manifests) {
    List<Manifest> live =
        manifests.stream()
            .filter(manifest -> manifest.hasLiveFiles() && manifest.isDataManifest())
            .toList();
    Map<String, DataFile> files = new LinkedHashMap<>();
    IcebergTable.streamDataFiles(live).forEachOrdered(file -> files.put(file.location(), file));
    return files;
  }

  public boolean hasAddedFiles() {
    return !addedFiles.isEmpty();
  }

  List<DataFile> getAddedFiles() {
    return addedFiles;
  }

  /** Returns whether the client may have removed a file because of missing {@link NullCounts}. */
  public boolean removesUncountedFile(IcebergTable table) {
    return NullCounts.findUncountedFiles(
            table, replacedManifests.stream().filter(Manifest::isDataManifest).toList())
        .stream()
        .anyMatch(file -> removedFiles.containsKey(file.location()));
  }

  /**
   * Returns the added files. Those of appends that accompany a removal form a last group, because a
   * reader of appends would skip their rows in the removal's snapshot.
   */
  public List<Group> listAddedGroups() {
    Map<Boolean, List<DataFile>> filesByAppend =
        addedFiles.stream()
            .collect(
                Collectors.partitioningBy(file ->
                    !removedFiles.isEmpty() && appendedLocations.contains(file.location())));
    return Stream.of(false, true)
        .map(isAppend -> new Group(requireNonNull(filesByAppend.get(isAppend)), isAppend))
        .filter(group -> !group.files.isEmpty())
        .toList();
  }

  public Set<String> getRemovedLocations() {
    return removedFiles.keySet();
  }

  /**
   * Returns whether a removed file has rows that were written or deleted after {@code
   * sequenceNumber}.
   */
  public boolean removesRowsAfter(long sequenceNumber, IcebergTable table) {
    return removedFiles.values().stream()
        .anyMatch(file -> {
          DeleteFile vector = table.findDeletionVector(file);
          return (vector == null ? file.dataSequenceNumber() : vector.dataSequenceNumber())
              > sequenceNumber;
        });
  }

  public long getRemovedSizeBytes() {
    return removedFiles.values().stream().mapToLong(DataFile::fileSizeInBytes).sum();
  }

  public boolean addsUnpartitionedFile() {
    return addedFiles.stream().anyMatch(file -> file.partition().size() == 0);
  }

  Collection<DataFile> getRemovedFiles() {
    return removedFiles.values();
  }

  /** Returns the client's data and metadata files, which nothing needs after the commit. */
  public List<String> listStagedLocations() {
    return List.copyOf(stagedLocations);
  }

  /**
   * Writes a table of the files of {@code group}, and returns its metadata location. It has no
   * constraint, partition value or bound, so no result depends on what the client states about its
   * rows.
   *
   * @param keepsEncodings whether the files use the encodings of the existing table's columns
   */
  public String writeSourceTable(Group group, String rootDirectory, boolean keepsEncodings) {
    Schema schema =
        new Schema(target.schema().columns().stream().map(NestedField::asOptional).toList());
    StagedTable staged =
        new StagedTable(
            store.getMetadataFiles(),
            TableMetadata.buildFromEmpty(3)
                .assignUUID()
                .setLocation(rootDirectory)
                .setCurrentSchema(schema, target.lastColumnId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(
                    keepsEncodings
                        ? IcebergTypes.selectEncodingProperties(target.properties())
                        : Map.of())
                .build());
    AppendFiles append = staged.getTable().newAppend();
    for (DataFile file : group.files) {
      append.appendFile(
          SnapshotWriter.createFileBuilder(staged.current().spec(), List.of())
              .withPath(file.location())
              .withFileSizeInBytes(file.fileSizeInBytes())
              .withRecordCount(file.recordCount())
              .withSplitOffsets(file.splitOffsets())
              .build());
    }
    SnapshotWriter.commitUpdate(append);
    return staged.writeMetadata();
  }
}
