package io.crossdock.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.plan.Column;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.TableStatistics.ColumnStatistics;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** One version of a table. Immutable and thread-safe. It holds nothing per data file. */
public final class IcebergTable {
  private final TableMetadata metadata;
  private final List<TableColumn> columns;
  private final Supplier<List<Manifest>> manifests;
  private final Supplier<List<Manifest>> dataManifests =
      Suppliers.memoize(() -> selectManifests(true));
  private final Supplier<List<FileProjection.FieldMapping>> nameMapping;
  private final Supplier<Map<String, DeleteFile>> deletionVectors =
      Suppliers.memoize(this::indexDeletionVectors);
  private final Supplier<Map<Long, String>> recentImports;
  private final Supplier<TableStatistics> statistics = Suppliers.memoize(this::computeStatistics);

  /** Whether another catalog owns the table, so that no file follows Crossdock's conventions. */
  private final boolean isForeign;

  private final Supplier<ForeignDeletes> foreignDeletes =
      Suppliers.memoize(() -> new ForeignDeletes(this));

  IcebergTable(TableMetadata metadata, StagedFileIo fileIo) {
    this(metadata, fileIo, false);
  }

  IcebergTable(TableMetadata metadata, StagedFileIo fileIo, boolean isForeign) {
    this.isForeign = isForeign;
    this.metadata = metadata;
    this.columns = IcebergTypes.toColumns(metadata.schema().columns(), metadata.properties());
    this.manifests =
        Suppliers.memoize(
            () -> Manifest.listManifests(metadata, metadata.currentSnapshot(), fileIo));
    // A file's sequence number can be null, which a TreeMap refuses.
    this.recentImports =
        Suppliers.memoize(() -> new HashMap<>(ImportedFiles.readRecentImports(metadata)));
    this.nameMapping = Suppliers.memoize(() -> NameMappings.createScanMapping(metadata));
  }

  public String getMetadataLocation() {
    return metadata.metadataFileLocation();
  }

  /** Returns the directory that holds all metadata and data files. */
  public String getRootDirectory() {
    return metadata.location();
  }

  boolean isForeign() {
    return isForeign;
  }

  /** Returns the delete files other than deletion vectors, which only a foreign table has. */
  public ForeignDeletes getForeignDeletes() {
    return foreignDeletes.get();
  }

  public List<TableColumn> getColumns() {
    return columns;
  }

  public Optional<TableColumn> findColumn(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  public TableHistory getHistory() {
    return new TableHistory(metadata);
  }

  /**
   * Returns whether {@code scan} of an earlier version, with {@code splits}, would read the same
   * rows of this one.
   *
   * @param ignoresDeletions whether it may also read fewer rows; the caller excludes a rollback
   */
  public boolean hasSameScanInput(
      PlanNode.TableScan scan, List<Split> splits, boolean ignoresDeletions) {
    if (scan.columns().stream()
        .map(PlanNode.ScanColumn::source)
        .anyMatch(scanned ->
            columns.stream()
                .anyMatch(
                    column -> column.fieldId() == scanned.fieldId() && !column.equals(scanned)))) {
      return false;
    }
    Set<ScannedFile> before = listScannedFiles(splits, ignoresDeletions);
    Set<ScannedFile> after =
        listScannedFiles(
            new SplitPlanner(this, scan).planSplits(files -> new long[files.size()]),
            ignoresDeletions);
    return ignoresDeletions ? before.containsAll(after) : before.equals(after);
  }

  private record ScannedFile(
      String path, long sizeBytes, @Nullable DeletionVectorLocation deletionVector) {}

  private static Set<ScannedFile> listScannedFiles(List<Split> splits, boolean omitsVectors) {
    return splits.stream()
        .map(split -> ((Split.File) split).file())
        .map(file ->
            new ScannedFile(
                file.path(), file.fileSizeBytes(), omitsVectors ? null : file.deletionVector()))
        .collect(Collectors.toSet());
  }

  /** Returns whether a row change writes deletion vectors, and not the changed files again. */
  public boolean isMergeOnRead() {
    return PortableMetadata.allowsDeletionVectors(metadata)
        && TableOptions.isMergeOnRead(metadata, countStoredRows());
  }

  public TableStatistics getStatistics() {
    return statistics.get();
  }

  /** See {@link io.crossdock.plan.ScanPlanner#listKeyBounds}. */
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return new FileSelector(this, scan).listKeyBounds(key);
  }

  /** See {@link io.crossdock.plan.ScanPlanner#isClustered}. */
  public boolean isClustered(PlanNode.TableScan scan, Column key) {
    int fieldId =
        scan.columns().stream()
            .filter(column -> column.column().equals(key))
            .findFirst()
            .orElseThrow()
            .source()
            .fieldId();
    if (metadata.spec().getFieldsBySourceId(fieldId).stream()
            .anyMatch(field -> field.transform().preservesOrder() || field.transform().isIdentity())
        || metadata.sortOrder().fields().stream()
            .limit(1)
            .anyMatch(field -> field.sourceId() == fieldId)) {
      return true;
    }
    // Rows usually arrive in the order of a time column. Other columns do not repay the listing.
    if (!EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)
        .contains(key.type().kind())) {
      return false;
    }
    List<KeyBounds> files = listKeyBounds(scan, key);
    double tableWidth =
        files.stream().mapToDouble(file -> (double) file.maximum()).max().orElse(0)
            - files.stream().mapToDouble(file -> (double) file.minimum()).min().orElse(0);
    return files.stream()
            .mapToDouble(file -> (double) file.maximum() - (double) file.minimum())
            .average()
            .orElse(0)
        < tableWidth / 3;
  }

  /** See {@link io.crossdock.plan.ScanPlanner#findFileBuckets}. */
  public @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    return new FileSelector(this, scan).findFileBuckets(key);
  }

  /** Returns a target whose files go to the directory {@code data/<writeId>} of the table. */
  public WriteTarget createWriteTarget(String writeId) {
    return createWriteTarget(getRootDirectory() + "/data", writeId);
  }

  public WriteTarget createWriteTarget(String dataDirectory, String writeId) {
    for (NestedField field : metadata.schema().columns()) {
      if (field.writeDefault() != null) {
        throw QueryException.createUnsupported(
            "writing to an Iceberg table whose column \"%s\" has a write default; copy the table with CREATE TABLE AS"
                .formatted(field.name()));
      }
    }
    return TableOptions.createWriteTarget(metadata, columns, dataDirectory + "/" + writeId);
  }

  /** Returns the highest sequence number that a file of this version can have. */
  public long getSequenceNumber() {
    return metadata.lastSequenceNumber();
  }

  /** Returns nothing for a table that never had a row. */
  public OptionalLong findSnapshotId() {
    Snapshot snapshot = metadata.currentSnapshot();
    return snapshot == null ? OptionalLong.empty() : OptionalLong.of(snapshot.snapshotId());
  }

  /** Returns the {@code WITH} options that give a new table the layout of this one. */
  public Map<String, String> getOptions() {
    return TableOptions.formatOptions(metadata);
  }

  /** Returns the columns of the option {@code bucketed_by}, if any. */
  public List<TableColumn> getBucketKeys() {
    return TableOptions.getBucketKeyIds(metadata).stream()
        .flatMap(id -> getColumns().stream().filter(column -> column.fieldId() == id))
        .toList();
  }

  /** Returns a text that differs for each partition spec that the table can have. */
  public String getPartitionSpecKey() {
    return metadata.defaultSpecId()
        + metadata.spec().fields().stream()
            .map(field -> field.transform() + " " + field.sourceId())
            .toList()
            .toString();
  }

  public long countDataFiles() {
    return getDataManifests().stream().mapToLong(Manifest::countFiles).sum();
  }

  /** Returns the data files, roughly from the oldest to the newest. Reads every manifest. */
  public List<DataFileInfo> listDataFiles() {
    return listNewestFiles(Integer.MAX_VALUE, _ -> true);
  }

  /** Returns the files with an accepted path among about the {@code fileCount} newest ones. */
  public List<DataFileInfo> listNewestFiles(int fileCount, Predicate<String> pathFilter) {
    List<Manifest> all = getDataManifests();
    int firstIndex = all.size();
    for (long count = 0; firstIndex > 0 && count < fileCount; ) {
      count += all.get(--firstIndex).countFiles();
    }
    return streamDataFiles(all.subList(firstIndex, all.size()))
        .filter(file -> pathFilter.test(file.location()))
        .map(this::describeFile)
        .toList();
  }

  /** Returns those of the data files at {@code paths} that this version has. */
  public List<DataFileInfo> describeFiles(Set<String> paths) {
    return findDataFiles(paths).stream().map(this::describeFile).toList();
  }

  /** Returns the location of every file that a scan of this version can read. */
  public Stream<String> streamReadFiles() {
    return Streams.concat(
        Stream.of(getMetadataLocation()),
        Stream.ofNullable(metadata.currentSnapshot()).map(Snapshot::manifestListLocation),
        manifests.get().stream().map(manifest -> manifest.getFile().path()),
        streamDataFiles().map(DataFile::location),
        streamDeleteFiles().map(DeleteFile::location));
  }

  DataFileInfo describeFile(DataFile file) {
    List<ScalarValue> partitionValues = new ArrayList<>();
    for (NestedField field : metadata.spec(file.specId()).partitionType().fields()) {
      partitionValues.add(
          IcebergTypes.toSqlValue(
              field.type(), file.partition().get(partitionValues.size(), Object.class)));
    }
    return new DataFileInfo(
        file.location(),
        file.fileSizeInBytes(),
        file.recordCount(),
        partitionValues,
        findDeletionVectorLocation(file),
        file.firstRowId(),
        file.dataSequenceNumber());
  }

  /**
   * A commit removes files that its planning has loaded or that were added recently, so this
   * searches the cached manifests and then the others, the newest first, until it has all paths.
   */
  List<DataFile> findDataFiles(Set<String> paths) {
    List<Manifest> cached = new ArrayList<>();
    List<Manifest> uncached = new ArrayList<>();
    for (Manifest manifest : getDataManifests().reversed()) {
      (manifest.findCachedEntries(List.of()) == null ? uncached : cached).add(manifest);
    }
    List<DataFile> files = new ArrayList<>();
    for (List<Manifest> group :
        Iterables.concat(
            Lists.partition(cached, 1),
            Lists.partition(uncached, ConcurrentCalls.MAX_CONCURRENCY))) {
      if (files.size() >= paths.size()) {
        break;
      }
      streamDataFiles(group)
          .filter(file -> paths.contains(file.location()))
          .forEachOrdered(files::add);
    }
    return files;
  }

  Stream<DataFile> streamDataFiles() {
    return streamDataFiles(getDataManifests());
  }

  static Stream<DataFile> streamDataFiles(List<Manifest> selected) {
    return Manifest.streamEntries(selected, List.of())
        .flatMap(entries -> entries.dataFiles().stream());
  }

  Stream<DeleteFile> streamDeleteFiles() {
    return Manifest.streamEntries(selectManifests(false), List.of())
        .flatMap(entries -> entries.deleteFiles().stream());
  }

  /**
   * Returns the cache version of {@code file} unless {@link AdoptedFileVersions} uses the blob
   * store's. The path of a file outside the table's directory can be reused, so its version differs
   * for each import, also for one that gets the sequence number of a rolled-back import. It is not
   * negative, so readers do not verify it.
   */
  long getCacheVersion(ContentFile<?> file) {
    if (isForeign) {
      String identity = metadata.uuid() + "@" + file.fileSequenceNumber();
      return Hashing.murmur3_128().hashUnencodedChars(identity).asLong() & Long.MAX_VALUE;
    }
    return file.location().startsWith(getRootDirectory())
        ? 0
        : Hashing.murmur3_128()
                .hashUnencodedChars(
                    getRootDirectory()
                        + "@"
                        + file.fileSequenceNumber()
                        + "@"
                        + recentImports.get().get(file.fileSequenceNumber()))
                .asLong()
            & Long.MAX_VALUE;
  }

  /**
   * Returns null for the table's own files, which have field ids and store their partition columns.
   */
  @Nullable FileProjection findProjection(DataFile file) {
    if (!isForeign && file.location().startsWith(getRootDirectory())) {
      return null;
    }
    Map<String, ScalarValue> constants = new HashMap<>();
    for (NestedField field : metadata.schema().columns()) {
      if (field.initialDefault() != null) {
        constants.put(field.name(), IcebergTypes.toSqlValue(field.type(), field.initialDefault()));
      }
    }
    List<PartitionField> partitionFields = metadata.spec(file.specId()).fields();
    for (int i = 0; i < partitionFields.size(); i++) {
      NestedField field = metadata.schema().asStruct().field(partitionFields.get(i).sourceId());
      if (field != null && partitionFields.get(i).transform().isIdentity()) {
        constants.put(
            field.name(),
            IcebergTypes.toSqlValue(field.type(), file.partition().get(i, Object.class)));
      }
    }
    if (isForeign) {
      getForeignDeletes().addPartitionKey(file, constants);
    }
    return FileProjection.of(constants, nameMapping.get());
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  /** Returns those with live files, roughly from the oldest to the newest. */
  List<Manifest> getDataManifests() {
    return dataManifests.get();
  }

  /** Returns a list that is equal for versions with the same deletion vectors. */
  List<String> listDeleteManifestPaths() {
    return selectManifests(false).stream().map(manifest -> manifest.getFile().path()).toList();
  }

  private List<Manifest> selectManifests(boolean isData) {
    return manifests.get().stream()
        .filter(manifest -> manifest.hasLiveFiles() && manifest.isDataManifest() == isData)
        .toList();
  }

  /** Includes the rows that deletion vectors mark. */
  public long countStoredRows() {
    return getDataManifests().stream().mapToLong(Manifest::countRows).sum();
  }

  /** Returns the size of the data files. Reads every manifest. */
  public long getSizeBytes() {
    return streamDataFiles().mapToLong(DataFile::fileSizeInBytes).sum();
  }

  public long countRows() {
    return countStoredRows() - selectManifests(false).stream().mapToLong(Manifest::countRows).sum();
  }

  @Nullable DeleteFile findDeletionVector(DataFile file) {
    return deletionVectors.get().get(file.location());
  }

  @Nullable DeletionVectorLocation findDeletionVectorLocation(DataFile file) {
    DeleteFile vector = findDeletionVector(file);
    return vector == null ? null : getLocation(vector);
  }

  /** Returns the vectors of those data files at {@code paths} that have one. */
  public Map<String, DeletionVectorLocation> findDeletionVectors(Set<String> paths) {
    Map<String, DeletionVectorLocation> locations = new HashMap<>();
    for (String path : paths) {
      DeleteFile vector = deletionVectors.get().get(path);
      if (vector != null) {
        locations.put(path, getLocation(vector));
      }
    }
    return locations;
  }

  /** Returns the data files that have a deletion vector. */
  public List<DataFileInfo> listFilesWithDeletedRows() {
    return describeFiles(deletionVectors.get().keySet());
  }

  static DeletionVectorLocation getLocation(DeleteFile vector) {
    return new DeletionVectorLocation(
        vector.location(),
        vector.contentOffset(),
        Math.toIntExact(vector.contentSizeInBytes()),
        vector.recordCount());
  }

  private Map<String, DeleteFile> indexDeletionVectors() {
    Map<String, DeleteFile> vectors = new HashMap<>();
    streamDeleteFiles()
        .filter(file -> file.format() == FileFormat.PUFFIN)
        .forEachOrdered(file -> vectors.put(file.referencedDataFile(), file));
    return vectors;
  }

  private TableStatistics computeStatistics() {
    // An equality delete can match any number of rows.
    long rowCount = isForeign ? countStoredRows() : countRows();
    ColumnTotals totals = ColumnTotals.loadTotals(this);
    Map<String, ColumnStatistics> columnStatistics = new HashMap<>();
    for (TableColumn column : columns) {
      if (!column.type().isNested()) {
        NestedField field = metadata.schema().findField(column.fieldId());
        ColumnBounds bounds = totals.getBounds(field).convertFromStored(column.type());
        long distinctCount =
            Math.min(
                rowCount,
                DistinctCounts.estimateDistinctCount(metadata.properties(), column.fieldId()));
        columnStatistics.put(
            column.name(),
            new ColumnStatistics(
                bounds.limitDistinctCount(distinctCount),
                Math.round(totals.getNullFraction(field) * rowCount),
                bounds.min(),
                bounds.max()));
      }
    }
    return new TableStatistics(rowCount, Map.copyOf(columnStatistics));
  }
}
