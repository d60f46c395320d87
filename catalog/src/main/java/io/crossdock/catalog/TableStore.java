package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/**
 * Iceberg tables and Parquet files on the blob store. Thread-safe; every method can block.
 *
 * <p>It holds no state except caches of immutable files. A change writes new metadata and returns
 * its location, and takes effect when the master swaps that location into its log.
 */
public final class TableStore implements ScanPlanner {
  private static final int MAX_CACHED_TABLE_COUNT = 1024;
  private static final Duration CACHE_IDLE_TIMEOUT = Duration.ofMinutes(30);

  /** Longer than a stream takes to expire a snapshot, for which it reads the old manifests. */
  private static final Duration RECENT_MANIFEST_TIMEOUT = Duration.ofMinutes(1);

  /** Cached manifests take about a tenth of the heap, at 4 KB for each file. */
  private static final long MAX_CACHED_FILE_COUNT = Runtime.getRuntime().maxMemory() / 10 / 4096;

  /**
   * The result of expiring snapshots.
   *
   * @param unreferencedFiles safe to delete once {@code metadataLocation} is committed and no query
   *     reads an expired snapshot
   */
  public record Expiry(String metadataLocation, List<String> unreferencedFiles) {}

  private final BlobStore blobStore;
  private final MetadataFiles metadataFiles;
  private final StagedFileIo readOnlyIo;
  private final ParquetFileFinder parquetFileFinder;
  private final Cache<String, IcebergTable> tables =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_TABLE_COUNT)
          .expireAfterAccess(CACHE_IDLE_TIMEOUT)
          .softValues()
          .build();

  /** By path. A view replaces its manifests every few seconds, so they do not stay long. */
  private final Cache<String, ManifestContents> recentManifests =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_FILE_COUNT)
          .<String, ManifestContents>weigher((_, contents) -> countEntries(contents))
          .expireAfterWrite(RECENT_MANIFEST_TIMEOUT)
          .build();

  /** The manifests of the version that was loaded last, by table directory and path. */
  private final Cache<String, Map<String, ManifestContents>> latestManifests =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_FILE_COUNT)
          .<String, Map<String, ManifestContents>>weigher(
              (_, byPath) -> 1 + byPath.values().stream().mapToInt(TableStore::countEntries).sum())
          .expireAfterAccess(CACHE_IDLE_TIMEOUT)
          .build();

  public TableStore(BlobStore blobStore) {
    this.blobStore = blobStore;
    this.metadataFiles = new MetadataFiles(blobStore);
    this.readOnlyIo = new StagedFileIo(metadataFiles);
    this.parquetFileFinder = new ParquetFileFinder(blobStore);
  }

  /**
   * Writes the metadata of an empty table and returns its location.
   *
   * @param rootDirectory a directory that no other table uses
   * @param options the {@code WITH} clause
   */
  public String createTable(
      String rootDirectory, List<TableColumn> columns, Map<String, String> options) {
    return new StagedTable(
            metadataFiles, TableOptions.createMetadata(rootDirectory, columns, options))
        .writeMetadata();
  }

  /**
   * Writes a version with one more column, which is NULL in existing rows, and returns its
   * location.
   */
  public String addColumn(String baseLocation, TableColumn column) {
    IcebergTable base = loadTable(baseLocation);
    StagedTable staged = new StagedTable(metadataFiles, base.getMetadata());
    staged.setProperties(IcebergTypes.addColumn(staged.getTable(), column));
    return staged.writeMetadata();
  }

  public IcebergTable loadTable(String metadataLocation) {
    IcebergTable table = tables.getIfPresent(metadataLocation);
    if (table == null) {
      TableMetadata metadata = parseMetadata(metadataLocation);
      table = new IcebergTable(metadata, () -> loadCurrentManifests(metadata));
      tables.put(metadataLocation, table);
      // A view has a new version every few seconds, and the earlier ones are rarely read again.
      long version = StagedTable.parseVersion(metadataLocation);
      tables
          .asMap()
          .values()
          .removeIf(cached ->
              cached.getRootDirectory().equals(metadata.location())
                  && StagedTable.parseVersion(cached.getMetadataLocation()) < version);
    }
    return table;
  }

  private TableMetadata parseMetadata(String location) {
    try {
      return TableMetadataParser.read(readOnlyIo, location);
    } catch (QueryException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "invalid table metadata %s: %s".formatted(location, failure.getMessage()),
          failure);
    }
  }

  private List<ManifestContents> loadCurrentManifests(TableMetadata metadata) {
    Snapshot snapshot = metadata.currentSnapshot();
    if (snapshot == null) {
      return List.of();
    }
    Map<String, ManifestContents> contents =
        loadManifests(metadata, readOnlyIo, snapshot.allManifests(readOnlyIo).reversed());
    latestManifests.put(metadata.location(), contents);
    return List.copyOf(contents.values());
  }

  /** Returns the contents of those of {@code files} that have live entries, in order, by path. */
  private Map<String, ManifestContents> loadManifests(
      TableMetadata metadata, FileIO fileIo, Collection<ManifestFile> files) {
    Map<String, ManifestContents> latest =
        Objects.requireNonNullElse(latestManifests.getIfPresent(metadata.location()), Map.of());
    Map<String, ManifestContents> contents = new LinkedHashMap<>();
    List<ManifestFile> missing = new ArrayList<>();
    for (ManifestFile file : files) {
      if (file.hasAddedFiles() || file.hasExistingFiles()) {
        ManifestContents cached =
            latest.getOrDefault(file.path(), recentManifests.getIfPresent(file.path()));
        // A null value reserves the manifest's position until it is loaded.
        contents.put(file.path(), cached);
        if (cached == null) {
          missing.add(file);
        }
      }
    }
    List<ManifestContents> loaded =
        ConcurrentCalls.mapAll(
            missing, manifest -> new ManifestContents(manifest, fileIo, metadata.specsById()));
    for (int i = 0; i < missing.size(); i++) {
      contents.put(missing.get(i).path(), loaded.get(i));
    }
    recentManifests.putAll(contents);
    return contents;
  }

  private static int countEntries(ManifestContents contents) {
    return 1 + contents.getDataFiles().size() + contents.getDeleteFiles().size();
  }

  /**
   * Writes the version that follows {@code baseLocation} and returns its location, or returns
   * {@code baseLocation} for an empty append. Fails with 40001 if the change names a data file that
   * the base does not have.
   */
  public String prepareCommit(String baseLocation, TableChange change) {
    return change.isEmpty()
        ? baseLocation
        : stageChange(loadTable(baseLocation), change).writeMetadata();
  }

  /**
   * Like {@link #prepareCommit}, but the new version has only the new snapshot. It takes one round
   * of writes and no listing, which keeps the interval short in which a commit can conflict.
   */
  public Expiry prepareCommitAndExpire(String baseLocation, TableChange change) {
    if (change.isEmpty()) {
      return new Expiry(baseLocation, List.of());
    }
    IcebergTable base = loadTable(baseLocation);
    return writeOnlyNewSnapshot(base, stageChange(base, change));
  }

  private Expiry writeOnlyNewSnapshot(IcebergTable base, StagedTable staged) {
    List<String> unreferencedFiles = new ArrayList<>(stageExpiry(staged, 1));
    // The metadata log of the new version holds only the base.
    base.getMetadata().previousFiles().stream()
        .map(TableMetadata.MetadataLogEntry::file)
        .filter(staged::ownsFile)
        .forEach(unreferencedFiles::add);
    return new Expiry(staged.writeMetadata(), unreferencedFiles);
  }

  private Set<String> stageExpiry(StagedTable staged, int retainedSnapshotCount) {
    return SnapshotExpiry.expireSnapshots(
            staged,
            retainedSnapshotCount,
            files -> List.copyOf(loadManifests(staged.current(), staged.io(), files).values()))
        .stream()
        .filter(staged::ownsFile)
        .collect(Collectors.toSet());
  }

  private StagedTable stageChange(IcebergTable base, TableChange change) {
    StagedTable staged = new StagedTable(metadataFiles, base.getMetadata());
    new SnapshotWriter(base).applyChange(staged.getTable(), change);
    staged.setProperties(
        DistinctCounts.mergeSketches(base.getMetadata().properties(), base.getColumns(), change));
    staged.setProperties(ImportedFiles.recordReplacements(base, change));
    return staged;
  }

  /**
   * Returns the metadata files that {@code preparedLocation} adds, to delete if it is never
   * committed.
   */
  public List<String> listCommitFiles(String baseLocation, String preparedLocation) {
    Set<String> files = listCurrentMetadataFiles(preparedLocation);
    files.removeAll(listCurrentMetadataFiles(baseLocation));
    return List.copyOf(files);
  }

  /** Returns every file that a scan of the version at {@code metadataLocation} can read. */
  public Set<String> listReadFiles(String metadataLocation) {
    Set<String> files = listCurrentMetadataFiles(metadataLocation);
    SnapshotExpiry.visitFiles(loadTable(metadataLocation).getManifests(), files::add);
    return files;
  }

  /** Returns the directory of the table for which this store wrote {@code metadataLocation}. */
  public static String getRootDirectory(String metadataLocation) {
    return metadataLocation.substring(0, metadataLocation.lastIndexOf("/metadata/"));
  }

  private Set<String> listCurrentMetadataFiles(String metadataLocation) {
    Set<String> files = new HashSet<>(Set.of(metadataLocation));
    Snapshot snapshot = parseMetadata(metadataLocation).currentSnapshot();
    if (snapshot != null) {
      files.add(snapshot.manifestListLocation());
      snapshot.allManifests(readOnlyIo).forEach(manifest -> files.add(manifest.path()));
    }
    return files;
  }

  /**
   * Writes a version that has only the newest snapshots, and deletes nothing. Returns {@code
   * baseLocation} and no files if there are no more than {@code retainedSnapshotCount}.
   */
  public Expiry expireSnapshots(String baseLocation, int retainedSnapshotCount) {
    IcebergTable base = loadTable(baseLocation);
    if (base.getSnapshotCount() <= retainedSnapshotCount) {
      return new Expiry(baseLocation, List.of());
    }
    return writeExpiry(
        baseLocation, new StagedTable(metadataFiles, base.getMetadata()), retainedSnapshotCount);
  }

  /**
   * Has the effect of {@link #prepareCommit} and then {@link #expireSnapshots}, with one round of
   * blob store requests instead of three.
   */
  public Expiry prepareCommitAndExpire(
      String baseLocation, TableChange change, int retainedSnapshotCount) {
    return change.isEmpty()
        ? expireSnapshots(baseLocation, retainedSnapshotCount)
        : writeExpiry(
            baseLocation, stageChange(loadTable(baseLocation), change), retainedSnapshotCount);
  }

  /**
   * Like {@link #prepareCommitAndExpire}, with a separate snapshot for {@code compaction}, which
   * must change no row.
   */
  public Expiry prepareCompaction(
      String baseLocation, TableChange change, TableChange compaction, int retainedSnapshotCount) {
    IcebergTable base = loadTable(baseLocation);
    StagedTable staged =
        change.isEmpty()
            ? new StagedTable(metadataFiles, base.getMetadata())
            : stageChange(base, change);
    new SnapshotWriter(base).applyCompaction(staged.getTable(), compaction);
    return writeExpiry(baseLocation, staged, retainedSnapshotCount);
  }

  private Expiry writeExpiry(String baseLocation, StagedTable staged, int retainedSnapshotCount) {
    String directory = staged.current().location() + "/metadata";
    CompletableFuture<List<BlobInfo>> listing =
        CompletableFuture.supplyAsync(() -> listDirectory(directory), Thread::startVirtualThread);
    Set<String> unreferencedFiles = new TreeSet<>(stageExpiry(staged, retainedSnapshotCount));
    String location = staged.writeMetadata();
    // Each retained snapshot had a version of its own, and perhaps one more from an expiry.
    long oldestRetainedVersion =
        StagedTable.parseVersion(baseLocation) - 2L * retainedSnapshotCount;
    for (BlobInfo file : listing.join()) {
      long version = StagedTable.parseVersion(file.location());
      if (version >= 0 && version < oldestRetainedVersion) {
        unreferencedFiles.add(file.location());
      }
    }
    return new Expiry(location, new ArrayList<>(unreferencedFiles));
  }

  private List<BlobInfo> listDirectory(String directory) {
    try {
      return blobStore.list(directory);
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not list %s: %s".formatted(directory, failure), failure);
    }
  }

  /**
   * Lists the files that match a path or a glob, or those of a directory that can have {@code
   * format}.
   */
  public List<BlobInfo> findFiles(String pattern, InputFormat format) {
    return parquetFileFinder.findFiles(pattern, format::acceptsFile);
  }

  /**
   * Writes the first metadata of a table that starts as the current snapshot of another program's
   * table, and returns its location. Later changes write only below {@code rootDirectory}.
   *
   * @param location the other table's directory or one of its metadata files
   */
  public String registerTable(String rootDirectory, String location) {
    String metadataLocation =
        MetadataFileFinder.findCurrentFile(
            location,
            parquetFileFinder,
            file -> {
              invalidateMetadata(file);
              return parseMetadata(file);
            });
    invalidateMetadata(metadataLocation);
    IcebergTable foreign = loadTable(metadataLocation);
    return TableImporter.stageRegistration(foreign, rootDirectory, metadataFiles, blobStore)
        .writeMetadata();
  }

  /** A table that another program creates again can reuse a name such as v1.metadata.json. */
  private void invalidateMetadata(String metadataLocation) {
    tables.invalidate(metadataLocation);
    metadataFiles.invalidateFile(metadataLocation);
  }

  /**
   * Like {@link #prepareCommitAndExpire}, for an append of Parquet files that stay where they are.
   */
  public Expiry prepareAddFiles(String baseLocation, ParquetFileSet files) {
    IcebergTable base = loadTable(baseLocation);
    return writeOnlyNewSnapshot(base, TableImporter.stageAddFiles(base, files, metadataFiles));
  }

  /** Lists the files that match a path, a directory or a glob, and reads their footers. */
  public ParquetFileSet openParquetFiles(String pattern) {
    return parquetFileFinder.openFiles(pattern);
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    return switch (source) {
      case ScanSource.IcebergTable table -> loadTable(table.metadataLocation()).getStatistics();
      case ScanSource.ParquetFiles files -> openParquetFiles(files.pattern()).getStatistics();
      default ->
          throw new IllegalArgumentException("source %s is not stored in files".formatted(source));
    };
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return switch (scan.source()) {
      case ScanSource.IcebergTable table ->
          new SplitPlanner(loadTable(table.metadataLocation()), scan).planSplits();
      case ScanSource.ParquetFiles files -> openParquetFiles(files.pattern()).planSplits(scan);
      default ->
          throw new IllegalArgumentException(
              "source %s is not stored in files".formatted(scan.source()));
    };
  }
}
