package io.crossdock.metastore.backup;

import com.google.common.collect.Maps;
import io.crossdock.catalog.FileLocations;
import io.crossdock.catalog.TableFileKind;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.ClusterId;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.backup.BackupManifest.CopiedFile;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.VersionRange;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.BlobWriter;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution of BACKUP TO. A pin keeps the files of one metadata snapshot while they are copied.
 * A file is found through a string of that snapshot, or of a file that was found, so a stored
 * record must name a warehouse file by its whole location.
 */
public final class BackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);

  /**
   * The state of processes and of the warehouse's owner, and that of files which are not copied.
   */
  private static final Set<String> OMITTED_KEYSPACES =
      Set.of(
          "claim_generation",
          "cluster",
          "command_parts",
          "commit_tickets",
          "deletion_index",
          "export_uploads",
          "garbage",
          "log_markers",
          "master_set",
          "pack_groups",
          "placement",
          "projection_parts",
          "reader_leases",
          "restore",
          "retained_versions",
          "stream_checkpoint_undo",
          "stream_pack_prefixes",
          "stream_pending_uploads",
          "stream_upload_holds",
          "takeover_intents",
          "worker_clocks");

  private static final String EXTERNAL_FILES = "external_files";

  /** {@code copiedFileCount} excludes the files that an earlier backup has copied. */
  public record Result(
      String manifestLocation, int fileCount, long copiedFileCount, long copiedBytes) {}

  private final BlobStore blobStore;
  private final TableStore tableStore;
  private final Cancellation cancellation;
  private final List<String> roots;
  private final String manifestLocation;
  private final String fileDirectory;
  private final boolean omitsExternalFiles;
  private final Map<String, String> tableNamesByDirectory = new HashMap<>();

  /** The locations of the required files that name a file outside the warehouse. */
  private final NavigableSet<String> externalReferrers = new ConcurrentSkipListSet<>();

  private final Map<String, CopiedFile> earlierFiles = new ConcurrentHashMap<>();
  private final Map<String, CopiedFile> files = new ConcurrentHashMap<>();

  /** Whether {@link #earlierFiles} can be of another history, and have other contents. */
  private boolean verifiesEarlierFiles;

  private BackupWriter(
      BlobStore blobStore,
      TableStore tableStore,
      Cancellation cancellation,
      List<String> roots,
      String manifestLocation,
      boolean omitsExternalFiles) {
    this.omitsExternalFiles = omitsExternalFiles;
    this.blobStore = blobStore;
    this.tableStore = tableStore;
    this.cancellation = cancellation;
    this.roots = roots;
    this.manifestLocation = manifestLocation;
    fileDirectory = BackupManifest.getFileDirectory(manifestLocation);
  }

  public static Result writeBackup(
      String location,
      Map<String, String> options,
      MasterConfig config,
      MetadataLog log,
      SnapshotPins pins,
      BlobStore blobStore,
      TableStore tableStore,
      Cancellation cancellation) {
    StreamOptions.checkOptionNames(options, Set.of(EXTERNAL_FILES));
    boolean omitsExternalFiles = StreamOptions.parseSwitch(options, EXTERNAL_FILES, "fail", "omit");
    if (!(location.startsWith("/") || BlobStores.isRemote(location))
        || FileLocations.isInside(location, config.warehouseLocation())
        || BackupManifest.listDirectories(location).stream()
            .anyMatch(directory ->
                FileLocations.isInside(directory, config.warehouseLocation())
                    || FileLocations.isInside(config.warehouseLocation(), directory))) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the backup location '%s' must be an absolute path or an s3:// URL outside the warehouse, and its directories files and manifests must not contain the warehouse"
              .formatted(location));
    }
    MasterRegistration master =
        log.readSnapshot().get(MasterRegistration.KEYSPACE, config.name()).orElseThrow();
    String pinKey = DurablePin.generateKey(master);
    try (SnapshotPins.Pin _ = pins.acquirePin()) {
      log.update(transaction -> {
        if (ClusterVersion.getVersion(transaction) >= VersionRange.VERSION_5) {
          BackupSeries.recordBackup(transaction, master);
        }
      });
      MetadataSnapshot snapshot =
          log.updateAndGet(transaction -> {
            // These versions can already be garbage, and their jobs can release them during the
            // copy.
            List<String> versions = DurablePin.listJobVersions(transaction);
            if (!versions.isEmpty()) {
              transaction.put(DurablePin.KEYSPACE, pinKey, new DurablePin(versions));
            }
            return transaction.getSnapshot();
          });
      BackupWriter writer =
          new BackupWriter(
              blobStore,
              tableStore,
              cancellation,
              listRoots(snapshot, config),
              BackupManifest.buildLocation(location, snapshot.getIndex()),
              omitsExternalFiles);
      Optional<String> earlierLocation = BackupManifest.findLatest(blobStore, location);
      if (earlierLocation.isPresent()) {
        // A concurrent backup can have a later snapshot than this one.
        writer.loadEarlierFiles(earlierLocation.get(), log.readSnapshot());
      }
      BackupManifest manifest = writer.copySnapshot(location, omitTemporaryTables(snapshot));
      if (!MasterRegistration.isCurrent(log.readSnapshot(), master.name(), master.incarnation())) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "master %s was fenced during the backup, so files may have been deleted; repeat the statement"
                .formatted(config.name()));
      }
      manifest.writeTo(blobStore, writer.manifestLocation);
      LongSummaryStatistics copied =
          manifest.files().stream()
              .filter(file -> !writer.earlierFiles.containsKey(file.path()))
              .mapToLong(CopiedFile::sizeBytes)
              .summaryStatistics();
      return new Result(
          writer.manifestLocation, manifest.files().size(), copied.getCount(), copied.getSum());
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "the backup to %s failed: %s".formatted(location, e), e);
    } finally {
      BackgroundUpdates.startUpdates(
          log, List.of(transaction -> transaction.remove(DurablePin.KEYSPACE, pinKey)));
    }
  }

  /** Throws 55000 if a copied manifest names a file outside the warehouse. */
  private void checkNoExternalFiles() {
    if (omitsExternalFiles || externalReferrers.isEmpty()) {
      return;
    }
    Set<String> tableNames = new TreeSet<>();
    tableNamesByDirectory.forEach((directory, name) -> {
      if (!externalReferrers.subSet(directory + '/', directory + (char) ('/' + 1)).isEmpty()) {
        tableNames.add(name);
      }
    });
    throw new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the backup would lack the original files of add_files or register_table in the tables %s; copy them into the warehouse with system.rewrite_data_files(table, true) and system.expire_snapshots(table), or back them up separately and add WITH (%s = 'omit')"
            .formatted(tableNames, EXTERNAL_FILES));
  }

  private static MetadataSnapshot omitTemporaryTables(MetadataSnapshot snapshot) {
    MetadataTransaction transaction = new MetadataTransaction(snapshot);
    snapshot
        .list(TemporarySchema.KEYSPACE)
        .values()
        .forEach(schema -> schema.dropSchema(transaction));
    return transaction.previewCommit();
  }

  /** A table keeps the spelling that the warehouse had at its creation. */
  private static List<String> listRoots(MetadataSnapshot snapshot, MasterConfig config) {
    return Stream.concat(
            Stream.of(config.resolveInWarehouse("")),
            RequiredFiles.streamRelations(snapshot)
                .flatMap(relation -> Stream.ofNullable(relation.directory()))
                .map(directory -> directory.substring(0, directory.lastIndexOf('/') + 1)))
        .distinct()
        .toList();
  }

  private BackupManifest copySnapshot(String location, MetadataSnapshot snapshot)
      throws IOException {
    ClusterId clusterId = ClusterId.findId(snapshot).orElseThrow();
    if (!BlobStores.isRemote(location) && !Files.exists(Path.of(location))) {
      Files.setPosixFilePermissions(
          Files.createDirectories(Path.of(location)), PosixFilePermissions.fromString("rwx------"));
    }
    claimLocation(location, clusterId);
    for (Relation relation : RequiredFiles.streamRelations(snapshot).toList()) {
      if (relation.directory() != null) {
        tableNamesByDirectory.put(relation.directory(), relation.getQualifiedName());
      }
    }
    Map<String, TableFileKind> currentVersions = new HashMap<>();
    RequiredFiles.streamTableVersions(snapshot)
        .forEach(version -> currentVersions.put(version, TableFileKind.METADATA));
    copyReachableFiles(currentVersions, true);

    List<MetadataSnapshot.StoredKeyspace> keyspaces =
        snapshot.exportKeyspaces().stream()
            .filter(keyspace -> !OMITTED_KEYSPACES.contains(keyspace.name()))
            .toList();
    Map<String, TableFileKind> references = new HashMap<>();
    keyspaces.stream()
        .filter(BackupManifest::hasLocations)
        .forEach(keyspace ->
            keyspace
                .entries()
                .forEach(entry -> references.putAll(listRecordReferences(entry.value()))));
    copyReachableFiles(references, false);
    Optional<String> missingLocation =
        RequiredFiles.streamFiles(snapshot, tableStore)
            .filter(file ->
                BackupManifest.findPath(roots, file)
                    .filter(path -> !files.containsKey(path))
                    .isPresent())
            .findFirst();
    if (missingLocation.isPresent()) {
      throw new NoSuchFileException(missingLocation.get());
    }
    return new BackupManifest(
        ClusterVersion.getVersion(snapshot),
        clusterId,
        roots,
        Stream.concat(keyspaces.stream(), exportGarbage(snapshot).stream()).toList(),
        List.copyOf(files.values()));
  }

  /**
   * Returns the garbage among the copied files, which a job has pinned. It can have erased rows.
   */
  private List<MetadataSnapshot.StoredKeyspace> exportGarbage(MetadataSnapshot snapshot)
      throws IOException {
    NavigableSet<String> paths = new TreeSet<>(files.keySet());
    Predicate<String> isCopied =
        file -> BackupManifest.findPath(roots, file).filter(paths::contains).isPresent();
    Predicate<String> hasCopiedFile =
        directory ->
            BackupManifest.findPath(roots, directory)
                .filter(path -> !paths.subSet(path + '/', path + (char) ('/' + 1)).isEmpty())
                .isPresent();
    MetadataTransaction copied = new MetadataTransaction(MetadataSnapshot.EMPTY);
    for (Garbage entry : snapshot.list(Garbage.KEYSPACE).values()) {
      entry
          .loadEntry(blobStore)
          .ifPresent(garbage -> {
            Garbage.addFiles(copied, garbage.files().stream().filter(isCopied).toList());
            // A directory with retained files has no other file that a pin can refer to.
            if (garbage.retainedFiles().isEmpty()) {
              garbage.directories().stream()
                  .filter(hasCopiedFile)
                  .forEach(directory -> Garbage.addDirectory(copied, directory));
            }
          });
    }
    return copied.previewCommit().exportKeyspaces();
  }

  /**
   * A cluster and its restored copy have the same file names. Each writes its claim before it lists
   * the others, so their first backups cannot both use one location.
   */
  private void claimLocation(String location, ClusterId clusterId) throws IOException {
    String directory = BackupManifest.getClaimDirectory(location);
    String claim = directory + clusterId.value();
    blobStore.writeAll(claim, new byte[0]);
    for (BlobInfo other : blobStore.list(directory)) {
      if (other.location().matches(".*/[0-9a-f-]{36}")
          && !other.location().endsWith(clusterId.value())) {
        blobStore.delete(claim);
        throw createClusterConflict(location);
      }
    }
  }

  private static QueryException createClusterConflict(String location) {
    return new QueryException(
        SqlState.OBJECT_IN_USE,
        "%s is a backup of another cluster; a restored cluster needs a new location too"
            .formatted(location));
  }

  private void loadEarlierFiles(String earlierLocation, MetadataSnapshot snapshot)
      throws IOException {
    BackupManifest earlier = BackupManifest.readFrom(blobStore, earlierLocation);
    if (!earlier.clusterId().equals(ClusterId.findId(snapshot).orElseThrow())) {
      throw createClusterConflict(earlierLocation);
    }
    if (BackupManifest.parseLogIndex(earlierLocation) > snapshot.getIndex()
        || !BackupSeries.containsBackups(snapshot, earlier)) {
      throw createHistoryConflict(earlierLocation);
    }
    verifiesEarlierFiles = earlier.decodeEntries(BackupSeries.KEYSPACE).isEmpty();
    earlier.files().forEach(file -> earlierFiles.put(file.path(), file));
  }

  private static QueryException createHistoryConflict(String location) {
    return new QueryException(
        SqlState.OBJECT_IN_USE,
        "%s is not from this cluster's history; a cluster that was put back to an earlier state needs a new backup location"
            .formatted(location));
  }

  /** Returns the entry of the earlier manifest, unless its copy is missing or damaged. */
  private @Nullable CopiedFile findReusableFile(String root, String path) throws IOException {
    CopiedFile earlier = earlierFiles.get(path);
    if (earlier == null) {
      return null;
    }
    if (verifiesEarlierFiles && !hasContent(root, earlier)) {
      throw createHistoryConflict(fileDirectory + path);
    }
    try {
      if (hasContent(fileDirectory, earlier)) {
        return earlier;
      }
    } catch (IOException e) {
      LOGGER.warn("Could not read {}{}: {}", fileDirectory, path, e.toString());
    }
    LOGGER.warn("Replacing the damaged copy {}{}", fileDirectory, path);
    earlierFiles.remove(path);
    return null;
  }

  private boolean hasContent(String directory, CopiedFile expected) throws IOException {
    AtomicBoolean isEqual = new AtomicBoolean();
    FileCopies.transferFile(
        blobStore,
        directory,
        expected.path(),
        expected.kind(),
        OutputStream.nullOutputStream(),
        cancellation::throwIfCancelled,
        actual -> isEqual.set(actual.equals(expected)));
    return isEqual.get();
  }

  /**
   * {@code isRequired} is false for references that can be directories, or belong to expired
   * snapshots.
   */
  private void copyReachableFiles(Map<String, TableFileKind> kindsByLocation, boolean isRequired)
      throws IOException {
    if (kindsByLocation.isEmpty()) {
      return;
    }
    Map<String, TableFileKind> references = new ConcurrentHashMap<>();
    FileCopies.runConcurrently(
        kindsByLocation.entrySet(),
        entry -> {
          cancellation.throwIfCancelled();
          Optional<String> path = BackupManifest.findPath(roots, entry.getKey());
          try {
            if (path.isPresent()) {
              Map<String, TableFileKind> found =
                  copyFile(entry.getKey(), path.get(), entry.getValue(), isRequired);
              references.putAll(found);
              if (isRequired
                  && found.keySet().stream()
                      .anyMatch(file -> BackupManifest.findPath(roots, file).isEmpty())) {
                externalReferrers.add(entry.getKey());
              }
            }
          } catch (NoSuchFileException e) {
            if (isRequired || blobStore.findInfo(entry.getKey()).isPresent()) {
              throw e;
            }
          }
        });
    checkNoExternalFiles();
    copyReachableFiles(
        Maps.filterValues(references, kind -> kind != TableFileKind.METADATA), isRequired);
    copyReachableFiles(
        Maps.filterValues(references, kind -> kind == TableFileKind.METADATA), false);
  }

  /** Returns the references of the file, unless it has been visited. */
  private Map<String, TableFileKind> copyFile(
      String location, String path, TableFileKind kind, boolean isRequired) throws IOException {
    String root = location.substring(0, location.length() - path.length());
    CopiedFile visited = files.get(path);
    // A record does not state the kind of a file, so a manifest can correct DATA later.
    if (visited == null
        ? !isRequired && blobStore.findInfo(location).isEmpty()
        : visited.kind().compareTo(kind) >= 0) {
      return Map.of();
    }
    CopiedFile file = visited == null ? findReusableFile(root, path) : visited;
    if (file == null) {
      try (BlobWriter writer = blobStore.createWriter(fileDirectory + path)) {
        FileCopies.transferFile(
            blobStore,
            root,
            path,
            kind,
            writer,
            cancellation::throwIfCancelled,
            copied -> {
              writer.commit();
              files.put(path, copied);
            });
      }
    } else {
      files.put(path, new CopiedFile(path, kind, file.sizeBytes(), file.checksum()));
    }
    if (BackupManifest.isStoredPlan(path)) {
      return listRecordReferences(blobStore.readAll(location));
    }
    return kind.compareTo(TableFileKind.MANIFEST) < 0
        ? Map.of()
        : kind.listReferences(location, blobStore.readAll(location));
  }

  private Map<String, TableFileKind> listRecordReferences(byte[] encoded) {
    Map<String, TableFileKind> references = new HashMap<>();
    var _ =
        RecordCodec.replaceStrings(
            encoded,
            text -> {
              if (BackupManifest.findPath(roots, text).isPresent()) {
                references.put(
                    text,
                    text.endsWith(".metadata.json") ? TableFileKind.METADATA : TableFileKind.DATA);
              }
              return text;
            });
    return references;
  }
}
