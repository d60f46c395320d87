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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Iceberg tables and Parquet files on the blob store. Thread-safe; every method can block.
 *
 * <p>It holds no state except caches of immutable files. A change writes new metadata and returns
 * its location, and takes effect when the master swaps that location into its log.
 */
public final class TableStore implements ScanPlanner {
  private static final int MAX_CACHED_TABLE_COUNT = 1024;
  private static final Duration CACHE_IDLE_TIMEOUT = Duration.ofMinutes(30);

  /** Decoded manifests take at most this fraction of the heap. */
  private static final int MANIFEST_CACHE_HEAP_DIVISOR = 8;

  /**
   * A durable version that the log does not reference yet.
   *
   * @param writtenFiles to delete if {@code metadataLocation} is never committed
   * @param unreferencedFiles safe to delete once {@code metadataLocation} is committed and no query
   *     reads an expired snapshot
   */
  public record PreparedVersion(
      String metadataLocation, List<String> writtenFiles, List<String> unreferencedFiles) {
    static PreparedVersion ofUnchanged(String metadataLocation) {
      return new PreparedVersion(metadataLocation, List.of(), List.of());
    }
  }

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

  public TableStore(BlobStore blobStore) {
    this(blobStore, Runtime.getRuntime().maxMemory() / MANIFEST_CACHE_HEAP_DIVISOR);
  }

  TableStore(BlobStore blobStore, long manifestCacheBytes) {
    this.blobStore = blobStore;
    this.metadataFiles = new MetadataFiles(blobStore, new ManifestCache(manifestCacheBytes));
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

  /** Writes a version with one more column, which is NULL in existing rows. */
  public PreparedVersion addColumn(String baseLocation, TableColumn column) {
    IcebergTable base = loadTable(baseLocation);
    StagedTable staged = new StagedTable(metadataFiles, base.getMetadata());
    staged.setProperties(IcebergTypes.addColumn(staged.getTable(), column));
    return writeOnlyNewSnapshot(base, staged);
  }

  public IcebergTable loadTable(String metadataLocation) {
    IcebergTable table = tables.getIfPresent(metadataLocation);
    if (table == null) {
      TableMetadata metadata = parseMetadata(metadataLocation);
      table = new IcebergTable(metadata, readOnlyIo);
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
  public PreparedVersion prepareCommitAndExpire(String baseLocation, TableChange change) {
    if (change.isEmpty()) {
      return PreparedVersion.ofUnchanged(baseLocation);
    }
    IcebergTable base = loadTable(baseLocation);
    return writeOnlyNewSnapshot(base, stageChange(base, change));
  }

  private PreparedVersion writeOnlyNewSnapshot(IcebergTable base, StagedTable staged) {
    List<String> unreferencedFiles = new ArrayList<>(stageExpiry(staged, 1));
    // The metadata log of the new version holds only the base.
    base.getMetadata().previousFiles().stream()
        .map(TableMetadata.MetadataLogEntry::file)
        .filter(staged::ownsFile)
        .forEach(unreferencedFiles::add);
    return staged.writeVersion(unreferencedFiles);
  }

  private static Set<String> stageExpiry(StagedTable staged, int retainedSnapshotCount) {
    ManifestClustering.clusterManifests(staged);
    return SnapshotExpiry.expireSnapshots(
        staged,
        SnapshotUtil.currentAncestorIds(staged.getTable()).stream()
            .limit(retainedSnapshotCount)
            .collect(Collectors.toSet()));
  }

  private StagedTable stageChange(IcebergTable base, TableChange change) {
    StagedTable staged = new StagedTable(metadataFiles, base.getMetadata());
    new SnapshotWriter(base).applyChange(staged, change);
    staged.setProperties(
        DistinctCounts.mergeSketches(base.getMetadata().properties(), base.getColumns(), change));
    staged.setProperties(ImportedFiles.recordReplacements(base, change));
    return staged;
  }

  /** Returns the directory of the table for which this store wrote {@code metadataLocation}. */
  public static String getRootDirectory(String metadataLocation) {
    return metadataLocation.substring(0, metadataLocation.lastIndexOf("/metadata/"));
  }

  /**
   * Writes a version that has only the newest snapshots, and deletes nothing. Returns {@code
   * baseLocation} and no files if there are no more than {@code retainedSnapshotCount}.
   */
  public PreparedVersion expireSnapshots(String baseLocation, int retainedSnapshotCount) {
    IcebergTable base = loadTable(baseLocation);
    if (base.getSnapshotCount() <= retainedSnapshotCount) {
      return PreparedVersion.ofUnchanged(baseLocation);
    }
    return writeExpiry(
        baseLocation, new StagedTable(metadataFiles, base.getMetadata()), retainedSnapshotCount);
  }

  /**
   * Has the effect of {@link #prepareCommit} and then {@link #expireSnapshots}, with one round of
   * blob store requests instead of three.
   */
  public PreparedVersion prepareCommitAndExpire(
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
  public PreparedVersion prepareCompaction(
      String baseLocation, TableChange change, TableChange compaction, int retainedSnapshotCount) {
    IcebergTable base = loadTable(baseLocation);
    StagedTable staged =
        change.isEmpty()
            ? new StagedTable(metadataFiles, base.getMetadata())
            : stageChange(base, change);
    // The append can have merged the manifests of the compacted files.
    new SnapshotWriter(staged.toVersion()).applyCompaction(staged.getTable(), compaction);
    return writeExpiry(baseLocation, staged, retainedSnapshotCount);
  }

  private PreparedVersion writeExpiry(
      String baseLocation, StagedTable staged, int retainedSnapshotCount) {
    String directory = staged.current().location() + "/metadata";
    CompletableFuture<List<BlobInfo>> listing =
        CompletableFuture.supplyAsync(() -> listDirectory(directory), Thread::startVirtualThread);
    Set<String> unreferencedFiles = new TreeSet<>(stageExpiry(staged, retainedSnapshotCount));
    PreparedVersion written = staged.writeVersion(List.of());
    // Each retained snapshot had a version of its own, and perhaps one more from an expiry.
    long oldestRetainedVersion =
        StagedTable.parseVersion(baseLocation) - 2L * retainedSnapshotCount;
    for (BlobInfo file : listing.join()) {
      long version = StagedTable.parseVersion(file.location());
      if (version >= 0 && version < oldestRetainedVersion) {
        unreferencedFiles.add(file.location());
      }
    }
    return new PreparedVersion(
        written.metadataLocation(), written.writtenFiles(), new ArrayList<>(unreferencedFiles));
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
  public PreparedVersion prepareAddFiles(String baseLocation, ParquetFileSet files) {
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
