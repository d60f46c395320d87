package io.crossdock.catalog;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Stages metadata that refers to files of other programs. It refuses what a scan would misread. */
final class TableImporter {
  private TableImporter() {}

  static StagedTable stageRegistration(
      IcebergTable foreign,
      String rootDirectory,
      MetadataFiles metadataFiles,
      BlobStore blobStore) {
    TableMetadata metadata = ClockSkew.limitTimestamps(foreign.getMetadata());
    Set<String> fileLocations = new HashSet<>();

    foreign
        .streamDataFiles()
        .forEach(file -> {
          if (file.format() != FileFormat.PARQUET) {
            throw QueryException.createUnsupported(
                "Iceberg data files in the format " + file.format());
          }
          // Row changes and deletion vectors identify a file by its location.
          if (!fileLocations.add(file.location())) {
            throw QueryException.createUnsupported(
                "an Iceberg table that lists the file %s more than once"
                    .formatted(file.location()));
          }
        });
    checkFieldIds(foreign, blobStore);
    new FooterComparison(foreign, blobStore).checkPartitions(_ -> true);
    Snapshot current = metadata.currentSnapshot();
    StagedTable staged =
        new StagedTable(
            metadataFiles,
            TableMetadata.buildFrom(metadata)
                .setLocation(rootDirectory)
                .removeSnapshots(
                    metadata.snapshots().stream()
                        .filter(snapshot -> !snapshot.equals(current))
                        .toList())
                .upgradeFormatVersion(Math.max(2, metadata.formatVersion()))
                .removeProperties(
                    Set.of(
                        TableProperties.WRITE_METADATA_LOCATION,
                        TableProperties.WRITE_DATA_LOCATION))
                .setProperties(TableOptions.MAINTENANCE_PROPERTIES)
                .setProperties(Map.of(AdoptedFileVersions.PARTITIONS_VERIFIED_PROPERTY, "true"))
                .discardChanges()
                .build());
    staged.removeProperties(name -> name.startsWith(TableHistory.PROPERTY_PREFIX));
    RegisteredChecksums.recordChecksums(staged, blobStore);
    PositionDeletes.convertFiles(foreign, staged, blobStore);
    ColumnTotals.recomputeTotals(staged);
    return staged;
  }

  /**
   * Without a name mapping, a scan finds a field that has no id by its current name. It takes
   * partition values from the manifest only for top-level columns. Footers are read only if the
   * metadata shows that either rule can fail.
   */
  private static void checkFieldIds(IcebergTable table, BlobStore blobStore) {
    TableMetadata metadata = table.getMetadata();
    boolean requiresIds =
        !metadata.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING)
            && hasChangedNames(metadata);
    var _ =
        ConcurrentCalls.mapAll(
            table.streamDataFiles().toList(),
            file -> {
              Set<Integer> nestedSourceIds =
                  new HashSet<>(metadata.spec(file.specId()).identitySourceIds());
              nestedSourceIds.removeIf(id ->
                  metadata.schema().findField(id) == null
                      || metadata.schema().asStruct().field(id) != null);
              if (requiresIds || !nestedSourceIds.isEmpty()) {
                Set<Integer> ids = new HashSet<>();
                collectFieldIds(
                    ParquetFooter.readFooter(blobStore, file.location(), file.fileSizeInBytes())
                        .fields(),
                    ids);
                if (requiresIds && ids.contains(TableColumn.NO_FIELD_ID)) {
                  throw QueryException.createUnsupported(
                      "an Iceberg table with renamed columns and no name mapping, whose file %s has no field ids"
                          .formatted(file.location()));
                } else if (!ids.containsAll(nestedSourceIds)) {
                  throw QueryException.createUnsupported(
                      "an Iceberg table partitioned by a nested field that file %s does not store"
                          .formatted(file.location()));
                }
              }
              return file;
            });
  }

  private static void collectFieldIds(List<ParquetField> fields, Set<Integer> ids) {
    for (ParquetField field : fields) {
      ids.add(field.fieldId());
      collectFieldIds(field.getComponents(), ids);
    }
  }

  /** Returns whether a field was renamed, or has the name of a field that was dropped. */
  private static boolean hasChangedNames(TableMetadata metadata) {
    Schema current = metadata.schema();
    return metadata.schemas().stream()
        .flatMap(schema -> schema.idToName().entrySet().stream())
        .anyMatch(entry ->
            !Objects.equals(
                current.findField(entry.getKey()), current.findField(entry.getValue())));
  }

  static void stageAddFiles(
      IcebergTable base, ParquetFileSet files, StagedTable staged, BlobStore blobStore) {
    ImportPartitioner partitioner = new ImportPartitioner(staged);
    FileMetrics compactor = new FileMetrics(base.getMetadata().schema());
    List<DataFile> dataFiles = new ArrayList<>();
    ImportedFiles importedFiles = new ImportedFiles(base);
    Iterator<ParquetFooter> footers = files.mapFooters((_, footer) -> footer).iterator();
    for (ParquetFileSet.File file : files.getFiles()) {
      ParquetFooter footer = footers.next();
      if (!importedFiles.addFile(file.info().location(), file.info().sizeBytes())) {
        throw new QueryException(
            SqlState.DUPLICATE_OBJECT,
            "file %s is already in the table".formatted(file.info().location()));
      }
      Metrics metrics = readMetrics(base, file, footer, compactor);
      // ADD COLUMN must give NULL, but a scan would match such a field by its name or id.
      List<ParquetField> extraFields = ParquetFileSet.findUnmatchedFields(file, base.getColumns());
      if (!extraFields.isEmpty()) {
        ParquetField field = extraFields.getFirst();
        throw createMismatch(
            file, TableColumn.of(field.name(), field.type()), "is not in the table");
      }
      dataFiles.add(
          partitioner
              .createFileBuilder(
                  metrics, ParquetFileSet.getPartitionValues(file, base.getColumns()))
              .withPath(file.info().location())
              .withFileSizeInBytes(file.info().sizeBytes())
              .withSplitOffsets(
                  footer.rowGroups().stream()
                      .map(RowGroupMetadata::startOffset)
                      .distinct()
                      .sorted()
                      .toList())
              .build());
    }
    staged.setProperties(
        Map.of(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappings.extendMapping(
                base,
                files.getFiles().stream()
                    .flatMap(file -> file.fields().stream())
                    .distinct()
                    .toList())));
    NameMappings.checkExtension(base, staged, blobStore);
    AppendFiles append = staged.getTable().newAppend();
    ManifestClustering.sortFiles(staged.current(), dataFiles).forEach(append::appendFile);
    SnapshotWriter.commitUpdate(append);
    ColumnTotals.updateTotals(staged, dataFiles, false);
  }

  private static Metrics readMetrics(
      IcebergTable table, ParquetFileSet.File file, ParquetFooter footer, FileMetrics compactor) {
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (TableColumn column : table.getColumns()) {
      checkColumn(file, column);
      ColumnBounds bounds =
          footer.rowGroups().stream()
              .map(rowGroup -> ParquetFileSet.findBounds(file, footer, rowGroup, column))
              .reduce((first, second) -> first.merge(column.type(), second))
              .orElse(ColumnBounds.UNKNOWN);
      ParquetField field = ParquetFooter.findField(file.fields(), column);
      if (!column.nullable()
          && (field == null || field.definitionLevel() > 0)
          && bounds.mayHaveNulls()
          && file.rowCount() > 0) {
        throw createMismatch(file, column, "can contain NULL");
      }
      if (!column.type().isNested()) {
        (bounds.mayHaveNulls() ? NullCounts.countNulls(footer, field) : OptionalLong.of(0))
            .ifPresent(count -> nullCounts.put(column.fieldId(), count));
      }
      Type type = table.getMetadata().schema().findType(column.fieldId());
      // Iceberg's bounds of floating-point columns need NaN counts, which footers lack.
      if (!column.type().isFloatingPoint()
          && nullCounts.containsKey(column.fieldId())
          && IcebergTypes.hasPortableBounds(type)
          && !bounds.min().isNull()
          && !bounds.max().isNull()) {
        lowerBounds.put(column.fieldId(), IcebergTypes.encodeBound(type, bounds.min()));
        upperBounds.put(column.fieldId(), IcebergTypes.encodeBound(type, bounds.max()));
      }
    }
    return new Metrics(
        file.rowCount(),
        AdoptedFileVersions.createFingerprint(file.info(), footer),
        null,
        compactor.compactMap(nullCounts),
        null,
        compactor.compactBounds(lowerBounds),
        compactor.compactBounds(upperBounds));
  }

  private static void checkColumn(ParquetFileSet.File file, TableColumn column) {
    ParquetField field = findByName(file.fields(), column);
    if (field == null && ParquetFileSet.getPartitionValues(file, List.of(column)).isEmpty()) {
      throw createMismatch(file, column, "is missing");
    } else if (field == null && column.type().isUnconstrainedNumeric()) {
      throw createMismatch(
          file, column, "is a directory value, which needs a NUMERIC with a precision and a scale");
    } else if (column.modifier() != null && !column.modifier().hasInferredScale()) {
      throw createMismatch(file, column, "cannot be checked against " + column.modifier());
    } else if (field != null && !hasSameFieldIds(field, column)) {
      throw createMismatch(file, column, "has the field ids of another table");
    } else if (field != null && !ParquetTypes.isImportableAs(field, column)) {
      throw createMismatch(
          file,
          column,
          "has type %s, which Iceberg does not promote to %s"
              .formatted(field.type(), column.type()));
    }
  }

  private static @Nullable ParquetField findByName(List<ParquetField> fields, TableColumn column) {
    return ParquetFooter.findField(fields, TableColumn.of(column.name(), column.type()));
  }

  private static boolean hasSameFieldIds(@Nullable ParquetField field, TableColumn column) {
    return field == null
        || ((field.fieldId() == TableColumn.NO_FIELD_ID || field.fieldId() == column.fieldId())
            && column.children().stream()
                .allMatch(
                    child -> hasSameFieldIds(findByName(field.getComponents(), child), child)));
  }

  private static QueryException createMismatch(
      ParquetFileSet.File file, TableColumn column, String problem) {
    return new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "column \"%s\" of file %s %s; copy the rows with INSERT and read_parquet"
            .formatted(column.name(), file.info().location(), problem));
  }
}
