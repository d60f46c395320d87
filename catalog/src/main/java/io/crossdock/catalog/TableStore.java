package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg tables and Parquet files on the blob store. Thread-safe; every method can block.
 *
 * <p>It holds no state except caches of immutable files. A change writes new metadata and returns
 * its location, and takes effect when the master swaps that location into its log.
 */
public final class TableStore implements ScanPlanner {
  private static final int MAX_CACHED_TABLE_COUNT = 1024;
  private static final Duration CACHE_IDLE_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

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
      String metadataLocation, List<String> writtenFiles, List<String> unreferencedFiles) {}

  private final BlobStore blobStore;
  private final MetadataFiles metadataFiles;
  private final MetadataListings metadataListings;
  private final StagedFileIo readOnlyIo;
  private final ParquetFileFinder parquetFileFinder;
  private final RowGroupSelector rowGroupSelector;
  private final TableSamples samples;
  private final AdoptedFileVersions adoptedFileVersions;
  private final Cache<String, IcebergTable> tables;
  private final UnaryOperator<String> directoryResolver;
  private final InstantSource confirmedClock;
  private final Function<Instant, Duration> clockOffset;

  private final LongAccumulator latestVersionMillis;

  public TableStore(BlobStore blobStore) {
    this(blobStore, _ -> {}, InstantSource.system(), _ -> Duration.ZERO);
  }

  /**
   * {@code writeListener} receives the metadata files of each version, by location, before they are
   * durable. {@code confirmedClock} ignores short steps of the wall clock, and {@code clockOffset}
   * corrects the dates of versions, given the latest date of a loaded one.
   */
  public TableStore(
      BlobStore blobStore,
      Consumer<Map<String, byte[]>> writeListener,
      InstantSource confirmedClock,
      Function<Instant, Duration> clockOffset) {
    this(
        blobStore,
        Runtime.getRuntime().maxMemory() / MANIFEST_CACHE_HEAP_DIVISOR,
        writeListener,
        confirmedClock,
        clockOffset);
  }

  TableStore(BlobStore blobStore, long manifestCacheBytes) {
    this(blobStore, manifestCacheBytes, _ -> {}, InstantSource.system(), _ -> Duration.ZERO);
  }

  private TableStore(
      BlobStore blobStore,
      long manifestCacheBytes,
      Consumer<Map<String, byte[]>> writeListener,
      InstantSource confirmedClock,
      Function<Instant, Duration> clockOffset) {
    this.blobStore = blobStore;
    this.confirmedClock = confirmedClock;
    this.clockOffset = clockOffset;
    latestVersionMillis = new LongAccumulator(Math::max, 0);
    this.metadataFiles =
        new MetadataFiles(blobStore, new ManifestCache(manifestCacheBytes), writeListener);
    metadataListings = new MetadataListings(metadataFiles);
    this.readOnlyIo = new StagedFileIo(metadataFiles);
    this.adoptedFileVersions = new AdoptedFileVersions(blobStore);
    this.parquetFileFinder = new ParquetFileFinder(blobStore);
    this.rowGroupSelector = new RowGroupSelector(blobStore);
    samples = new TableSamples(blobStore);
    this.tables =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .expireAfterAccess(CACHE_IDLE_TIMEOUT)
            .softValues()
            .build();
    this.directoryResolver = UnaryOperator.identity();
  }

  private TableStore(
      TableStore shared,
      UnaryOperator<String> directoryResolver,
      MetadataListings metadataListings) {
    this.blobStore = shared.blobStore;
    this.metadataFiles = shared.metadataFiles;
    this.readOnlyIo = shared.readOnlyIo;
    this.adoptedFileVersions = shared.adoptedFileVersions;
    this.parquetFileFinder = shared.parquetFileFinder;
    rowGroupSelector = shared.rowGroupSelector;
    samples = shared.samples;
    this.tables = shared.tables;
    this.directoryResolver = directoryResolver;
    this.metadataListings = metadataListings;
    confirmedClock = shared.confirmedClock;
    clockOffset = shared.clockOffset;
    latestVersionMillis = shared.latestVersionMillis;
  }

  /** Returns how far {@link #getCommitTime} is ahead of the wall clock. */
  public Duration getClockOffset() {
    return clockOffset.apply(Instant.ofEpochMilli(latestVersionMillis.get()));
  }

  /** Returns the date of a version that is written now. */
  public Instant getCommitTime() {
    return Instant.now().plus(getClockOffset()).truncatedTo(ChronoUnit.MICROS);
  }

  /**
   * Returns the time from which a retention counts back. That is {@code now}, unless the wall clock
   * has stepped forward: an expiry cannot be undone when it steps back.
   */
  public Instant getRetentionTime(Instant now) {
    return Comparators.min(now, confirmedClock.instant().plus(CLOCK_TOLERANCE));
  }

  /**
   * Returns a store with the same caches, whose commits write to the subdirectory that {@code
   * resolver} gives for a table's metadata directory.
   */
  public TableStore withMetadataDirectories(UnaryOperator<String> resolver) {
    return new TableStore(this, resolver, metadataListings);
  }

  /** Like {@link #withMetadataDirectories}, for commits that do not wait for a listing either. */
  public TableStore withStagedMetadata(UnaryOperator<String> resolver) {
    return new TableStore(this, resolver, metadataListings.withoutWait());
  }

  UnaryOperator<String> getDirectoryResolver() {
    return directoryResolver;
  }

  /** Returns the metadata, data and delete files of all snapshots of a version. */
  public Stream<String> streamReachableFiles(String metadataLocation) {
    TableMetadata metadata = loadTable(metadataLocation).getMetadata();
    Map<String, Manifest> manifests = new HashMap<>();
    metadata
        .snapshots()
        .forEach(snapshot ->
            Manifest.listManifests(metadata, snapshot, readOnlyIo)
                .forEach(manifest -> manifests.put(manifest.getFile().path(), manifest)));
    return Streams.concat(
        Stream.of(metadataLocation),
        metadata.snapshots().stream().map(Snapshot::manifestListLocation),
        manifests.keySet().stream(),
        Manifest.streamEntries(List.copyOf(manifests.values()), List.of())
            .flatMap(ManifestEntries::streamFiles)
            .map(file -> file.location()));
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

  /** Caches a file that the write listener of another store has received. Never blocks. */
  public void cacheMetadataFile(String location, byte[] bytes) {
    metadataFiles.cacheFile(location, bytes);
  }

  public IcebergTable loadTable(String metadataLocation) {
    IcebergTable table = tables.getIfPresent(metadataLocation);
    if (table == null && metadataLocation.startsWith(ScanSource.IcebergTable.FOREIGN_PREFIX)) {
      String fileLocation = metadataLocation.split(":", 3)[2];
      // A table that is created again can reuse a name such as v1.metadata.json.
      metadataFiles.invalidateFile(fileLocation);
      table = new IcebergTable(parseMetadata(fileLocation), readOnlyIo, true);
      tables.put(metadataLocation, table);
    } else if (table == null) {
      TableMetadata metadata = parseMetadata(metadataLocation);
      table = new IcebergTable(metadata, readOnlyIo);
      latestVersionMillis.accumulate(metadata.lastUpdatedMillis());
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

  /** Returns the root directories of the cached versions with {@code bucketed_by}. Never blocks. */
  public Set<String> listBucketedDirectories() {
    return tables.asMap().values().stream()
        .filter(table -> !table.getBucketKeys().isEmpty())
        .map(IcebergTable::getRootDirectory)
        .collect(Collectors.toSet());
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
   * Writes the version that a statement makes of {@code baseLocation}. It keeps the base as a
   * restore point, and expires every snapshot that is not one. Fails with 40001 if the edit names a
   * data file that the base does not have.
   *
   * @param isBaseCommitted false if the base has rows or columns that only its transaction sees
   * @param replacedAt when another table took this table's name; null if it has the name
   */
  public PreparedVersion prepareEdit(
      String baseLocation, TableEdit edit, boolean isBaseCommitted, @Nullable Instant replacedAt) {
    return edit instanceof TableEdit.WriteFiles(TableChange change, _) && change.isEmpty()
        ? new PreparedVersion(baseLocation, List.of(), List.of())
        : startVersion(baseLocation).writeEdit(edit, isBaseCommitted, replacedAt);
  }

  /** Prepares an edit of a table that has not been replaced. */
  public PreparedVersion prepareEdit(String baseLocation, TableEdit edit, boolean isBaseCommitted) {
    return prepareEdit(baseLocation, edit, isBaseCommitted, null);
  }

  /**
   * Writes the version that a stream makes of {@code baseLocation} and returns its location, or
   * returns {@code baseLocation} for an empty append.
   */
  public String prepareCommit(String baseLocation, TableChange change) {
    return change.isEmpty()
        ? baseLocation
        : startVersion(baseLocation).stageStreamChange(change).writeMetadata();
  }

  /** Like {@link #prepareCommit}, but keeps only the restore points and the newest snapshots. */
  public PreparedVersion prepareCommitAndExpire(
      String baseLocation, TableChange change, int retainedSnapshotCount) {
    return startVersion(baseLocation)
        .stageStreamChange(change)
        .writeAndExpire(retainedSnapshotCount);
  }

  /**
   * Like {@link #prepareCommitAndExpire}, with a separate snapshot for {@code compaction}, which
   * must change no row.
   */
  public PreparedVersion prepareCompaction(
      String baseLocation, TableChange change, TableChange compaction, int retainedSnapshotCount) {
    return startVersion(baseLocation)
        .stageStreamChange(change)
        .stageCompaction(compaction)
        .writeAndExpire(retainedSnapshotCount);
  }

  /**
   * Returns whether two versions of a relation have the same rows and columns; null is no table.
   */
  public boolean hasSameContent(@Nullable String earlierLocation, @Nullable String location) {
    return Objects.equals(earlierLocation, location)
        || (earlierLocation != null
            && location != null
            && loadTable(location).getHistory().hasSameContentAs(earlierLocation));
  }

  /**
   * Throws 58030 unless this process sees the local files that {@code change} adds. A worker on
   * which the warehouse is not mounted writes them to its own disk.
   */
  public void checkFilesVisible(TableChange change) {
    checkFilesVisible(change.listWrittenPaths());
  }

  /** Like {@link #checkFilesVisible(TableChange)}, for any files in the warehouse. */
  public void checkFilesVisible(List<String> locations) {
    locations.stream()
        .filter(location -> !BlobStores.isRemote(location))
        .forEach(location -> {
          try {
            // A NoSuchFileException would mean a damaged table, for which a stream stops retrying.
            var _ =
                blobStore.findInfo(location).orElseThrow(() -> new FileNotFoundException(location));
          } catch (IOException failure) {
            throw new QueryException(
                SqlState.IO_ERROR,
                "the master cannot find a file that a worker has written; check that every node has mounted the warehouse: "
                    + failure,
                failure);
          }
        });
  }

  MetadataFiles getMetadataFiles() {
    return metadataFiles;
  }

  BlobStore getBlobStore() {
    return blobStore;
  }

  /**
   * Returns the table's own files that store a dropped column. Reads their footers, because a write
   * that commits after the drop has the values but no metrics for them.
   */
  public List<String> findFilesWithDroppedColumn(IcebergTable table) {
    Set<Integer> droppedIds =
        table.getMetadata().schemas().stream()
            .flatMap(schema -> schema.columns().stream())
            .map(NestedField::fieldId)
            .filter(id -> table.getMetadata().schema().findField(id) == null)
            .collect(Collectors.toSet());
    if (droppedIds.isEmpty()) {
      return List.of();
    }
    return ConcurrentCalls.mapLazily(
            table
                .streamDataFiles()
                .filter(file -> file.location().startsWith(table.getRootDirectory()))
                .toList(),
            file ->
                Optional.of(file.location())
                    .filter(location ->
                        ParquetFooter.readFooter(blobStore, location, file.fileSizeInBytes())
                            .fields()
                            .stream()
                            .anyMatch(field -> droppedIds.contains(field.fieldId()))))
        .flatMap(Optional::stream)
        .toList();
  }

  private VersionWriter startVersion(String baseLocation) {
    return new VersionWriter(this, metadataFiles, metadataListings, baseLocation);
  }

  /** Returns the directory of the table for which this store wrote {@code metadataLocation}. */
  public static String getRootDirectory(String metadataLocation) {
    return metadataLocation.substring(0, metadataLocation.lastIndexOf("/metadata/"));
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

  public TableSamples getSamples() {
    return samples;
  }

  public RowGroupSelector getRowGroupSelector() {
    return rowGroupSelector;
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
    return planInput(scan).listSplits();
  }

  @Override
  public OptionalLong findRowCount(PlanNode.TableScan scan) {
    return findMatchingFiles(scan).map(MatchingFiles::countRows).orElse(OptionalLong.empty());
  }

  @Override
  public OptionalLong findThreshold(PlanNode.TableScan scan, SortKey key, long rowCount) {
    return findMatchingFiles(scan)
        .map(files -> files.findThreshold(key, rowCount))
        .orElse(OptionalLong.empty());
  }

  /** Only the metadata of a table's own files is trusted to replace a scan. */
  private Optional<MatchingFiles> findMatchingFiles(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.IcebergTable source
            && planInput(scan) instanceof ScanInput.SharedSplits
        ? Optional.of(new MatchingFiles(loadTable(source.metadataLocation()), scan))
        : Optional.empty();
  }

  @Override
  public ScanInput planInput(PlanNode.TableScan scan) {
    return switch (scan.source()) {
      case ScanSource.IcebergTable source -> {
        IcebergTable table = loadTable(source.metadataLocation());
        if (scan.filter() != null && !table.isForeign()) {
          adoptedFileVersions.verifyPartitions(table);
        }
        SplitPlanner planner = new SplitPlanner(table, scan);
        ScanInput input = table.isForeign() ? null : planner.selectSharedSplits();
        if (input == null) {
          input =
              ScanInput.ofSplits(
                  planner.planSplits(files -> adoptedFileVersions.findVersions(table, files)));
        }
        yield source.sampleInterval() == 0
            ? input
            : ScanInput.ofSplits(
                SplitPlanner.sampleSplits(input.listSplits(), source.sampleInterval()));
      }
      case ScanSource.ParquetFiles files ->
          ScanInput.ofSplits(openParquetFiles(files.pattern()).planSplits(scan));
      default ->
          throw new IllegalArgumentException(
              "source %s is not stored in files".formatted(scan.source()));
    };
  }
}
