package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.memory.HeapLimitException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * One manifest of a snapshot. It holds none of its entries: they are read on demand, for the
 * requested columns only, through the {@link ManifestCache}. Thread-safe.
 */
final class Manifest {
  private static final List<String> FILE_COLUMNS =
      List.of(
          "content",
          "file_path",
          "file_format",
          "partition",
          "record_count",
          "file_size_in_bytes",
          "key_metadata",
          "split_offsets",
          "sort_order_id",
          "first_row_id");
  private static final List<String> FILE_AND_METRIC_COLUMNS =
      Stream.concat(
              FILE_COLUMNS.stream(),
              Stream.of("null_value_counts", "nan_value_counts", "lower_bounds", "upper_bounds"))
          .toList();

  private final ManifestFile file;
  private final Map<Integer, PartitionSpec> specs;
  private final boolean mayHaveFingerprints;
  private final FileIO fileIo;
  private final ManifestCache cache;
  private final Map<Integer, ColumnBounds> partitionBounds = new ConcurrentHashMap<>();

  private Manifest(ManifestFile file, TableMetadata metadata, FileIO fileIo, ManifestCache cache) {
    this.file = file;
    this.specs = metadata.specsById();
    this.mayHaveFingerprints = AdoptedFileVersions.mayHaveAddedFiles(metadata);
    this.fileIo = fileIo;
    this.cache = cache;
  }

  /** Returns the manifests of {@code snapshot}, roughly from the oldest to the newest. */
  static List<Manifest> listManifests(
      TableMetadata metadata, @Nullable Snapshot snapshot, StagedFileIo fileIo) {
    return snapshot == null
        ? List.of()
        : readManifestList(snapshot, fileIo).reversed().stream()
            .map(file -> new Manifest(file, metadata, fileIo, fileIo.getManifestCache()))
            .toList();
  }

  private static List<ManifestFile> readManifestList(Snapshot snapshot, FileIO fileIo) {
    List<ManifestFile> files;
    try {
      files = snapshot.allManifests(fileIo);
    } catch (QueryException | HeapLimitException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      throw MetadataIntegrity.createCorruption(snapshot.manifestListLocation(), failure.toString());
    }
    // A list without a checksum that ends after its header is a valid Avro file.
    if (files.isEmpty()
        && snapshot.summary() != null
        && PropertyUtil.propertyAsLong(snapshot.summary(), SnapshotSummary.TOTAL_DATA_FILES_PROP, 0)
            > 0) {
      throw MetadataIntegrity.createCorruption(
          snapshot.manifestListLocation(), "it lists no manifest, but its snapshot has data files");
    }
    return files;
  }

  /** Loads {@code manifests} concurrently, and holds only the few that have not been consumed. */
  static Stream<ManifestEntries> streamEntries(
      List<Manifest> manifests, Collection<NestedField> fields) {
    return manifests.stream().allMatch(manifest -> manifest.findCachedEntries(fields) != null)
        ? manifests.stream().map(manifest -> manifest.loadEntries(fields))
        : ConcurrentCalls.mapLazily(manifests, manifest -> manifest.loadEntries(fields));
  }

  ManifestFile getFile() {
    return file;
  }

  ManifestCache getCache() {
    return cache;
  }

  PartitionSpec getSpec() {
    return requireNonNull(specs.get(file.partitionSpecId()));
  }

  boolean isDataManifest() {
    return file.content() == ManifestContent.DATA;
  }

  boolean hasLiveFiles() {
    return file.hasAddedFiles() || file.hasExistingFiles();
  }

  /** Manifest lists of format version 1 can lack the counts. */
  long countFiles() {
    return file.addedFilesCount() == null || file.existingFilesCount() == null
        ? loadEntries(List.of()).streamFiles().count()
        : (long) file.addedFilesCount() + file.existingFilesCount();
  }

  /** Returns the stored rows of the data files, or the deleted rows of the deletion vectors. */
  long countRows() {
    return file.addedRowsCount() == null || file.existingRowsCount() == null
        ? loadEntries(List.of()).streamFiles().mapToLong(entry -> entry.recordCount()).sum()
        : file.addedRowsCount() + file.existingRowsCount();
  }

  /** Returns what is known about {@code field} without reading the manifest. */
  ColumnBounds getKnownBounds(NestedField field) {
    ColumnSummary summary = cache.findSummary(file.path(), field);
    return summary == null ? getPartitionBounds(field) : summary.bounds();
  }

  /** Returns the bounds of {@code field} that the manifest list's partition ranges imply. */
  ColumnBounds getPartitionBounds(NestedField field) {
    return partitionBounds.computeIfAbsent(
        field.fieldId(), _ -> PartitionBounds.computeBounds(file, getSpec(), field));
  }

  @Nullable ManifestEntries findCachedEntries(Collection<NestedField> fields) {
    ManifestEntries cached = cache.findEntries(file.path());
    return cached != null
            && cached.partitionType().equals(getSpec().partitionType())
            && Objects.equals(cached.firstRowId(), file.firstRowId())
            && cached.fileBounds().keySet().containsAll(fields)
        ? cached
        : null;
  }

  /** Returns the live files, with at least the bounds of {@code fields}, which are primitive. */
  ManifestEntries loadEntries(Collection<NestedField> fields) {
    ManifestEntries entries = findCachedEntries(fields);
    if (entries != null) {
      return entries;
    }
    Lock lock = cache.getLoadLock(file.path());
    lock.lock();
    try {
      entries = findCachedEntries(fields);
      if (entries == null) {
        entries = readEntries(fields);
        cache.putEntries(file.path(), entries);
      }
      return entries;
    } finally {
      lock.unlock();
    }
  }

  private ManifestEntries readEntries(Collection<NestedField> fields) {
    ManifestEntries previous = findCachedEntries(List.of());
    Map<NestedField, List<ColumnBounds>> fileBounds =
        new HashMap<>(previous == null ? Map.of() : previous.fileBounds());
    fields.forEach(field -> fileBounds.put(field, new ArrayList<>()));
    List<DataFile> dataFiles = new ArrayList<>();
    List<DeleteFile> deleteFiles = new ArrayList<>();
    if (isDataManifest()) {
      readDataFiles(
          fields,
          dataFile -> {
            HeapGuard.checkAllocation(ManifestEntries.estimateFileBytes(dataFile));
            dataFiles.add(AdoptedFileVersions.copyWithFingerprint(dataFile));
          },
          (field, bounds) -> requireNonNull(fileBounds.get(field)).add(bounds));
    } else {
      visitEntries(
          () -> ManifestFiles.readDeleteManifest(file, fileIo, specs),
          deleteFile -> deleteFiles.add(deleteFile.copyWithoutStats()));
    }
    return new ManifestEntries(
        getSpec().partitionType(),
        file.firstRowId(),
        dataFiles,
        deleteFiles,
        fileBounds,
        new ConcurrentHashMap<>());
  }

  /** Returns the summary of each of {@code fields}, without keeping anything per file. */
  Map<NestedField, ColumnSummary> summarizeColumns(Collection<NestedField> fields) {
    Map<NestedField, ColumnSummary> summaries = new HashMap<>();
    for (NestedField field : fields) {
      ColumnSummary summary = cache.findSummary(file.path(), field);
      if (summary == null) {
        return readDataFiles(fields, _ -> {}, (_, _) -> {});
      }
      summaries.put(field, summary);
    }
    return summaries;
  }

  /** Passes each data file with at least the metrics of {@code fields}, which are primitive. */
  void visitFilesWithMetrics(Collection<NestedField> fields, Consumer<DataFile> visitor) {
    readDataFiles(fields, visitor, (_, _) -> {});
  }

  /** Passes each data file with everything that its entry stores. */
  void visitCompleteFiles(Consumer<DataFile> visitor) {
    visitEntries(() -> ManifestFiles.read(file, fileIo, specs), visitor);
  }

  /** Returns the summaries of {@code fields}, which are distinct, and caches them. */
  private Map<NestedField, ColumnSummary> readDataFiles(
      Collection<NestedField> fields,
      Consumer<DataFile> fileVisitor,
      BiConsumer<NestedField, ColumnBounds> boundsVisitor) {
    NestedField[] columns = fields.toArray(NestedField[]::new);
    ColumnSummary[] totals = new ColumnSummary[columns.length];
    Arrays.fill(totals, ColumnSummary.EMPTY);
    List<String> selectedColumns =
        new ArrayList<>(fields.isEmpty() ? FILE_COLUMNS : FILE_AND_METRIC_COLUMNS);
    if (mayHaveFingerprints) {
      // Iceberg's reader drops the sizes unless counts or bounds are selected too.
      selectedColumns.addAll(List.of("column_sizes", "nan_value_counts"));
    }
    visitEntries(
        () -> ManifestFiles.read(file, fileIo, specs).select(selectedColumns),
        dataFile -> {
          fileVisitor.accept(dataFile);
          for (int i = 0; i < columns.length; i++) {
            ColumnSummary summary = ColumnSummary.decodeMetrics(dataFile, columns[i]);
            boundsVisitor.accept(columns[i], summary.bounds());
            totals[i] = totals[i].merge(columns[i], summary);
          }
        });
    Map<NestedField, ColumnSummary> summaries = new HashMap<>();
    for (int i = 0; i < columns.length; i++) {
      cache.putSummary(file.path(), columns[i], totals[i]);
      summaries.put(columns[i], totals[i]);
    }
    return summaries;
  }

  private <T> void visitEntries(Supplier<CloseableIterable<T>> opener, Consumer<T> visitor) {
    try (CloseableIterable<T> reader = opener.get()) {
      reader.forEach(visitor);
    } catch (QueryException | HeapLimitException failure) {
      throw failure;
    } catch (IOException | RuntimeException failure) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "invalid manifest %s: %s".formatted(file.path(), failure),
          failure);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Manifest manifest && file.path().equals(manifest.file.path());
  }

  @Override
  public int hashCode() {
    return file.path().hashCode();
  }
}
