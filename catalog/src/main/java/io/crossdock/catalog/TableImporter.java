package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.ColumnBounds;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;

/** Stages metadata that refers to files of other programs. It refuses what a scan would misread. */
final class TableImporter {
  private static final Pattern METADATA_FILE_NAME =
      Pattern.compile("/v?(\\d{1,18})(?:-[^/]*)?(?:\\.gz)?\\.metadata\\.json$");

  private TableImporter() {}

  /**
   * Returns {@code location} if it is a metadata file, and otherwise the directory's current one.
   */
  static String findMetadataFile(String location, ParquetFileFinder finder) {
    if (location.endsWith(".metadata.json")) {
      return finder.findFiles(location, "*").getFirst().location();
    }
    TreeMap<Long, List<String>> filesByVersion = new TreeMap<>();
    for (BlobInfo file :
        finder.findFiles(location.replaceFirst("/*$", "/metadata"), "*.metadata.json")) {
      Matcher name = METADATA_FILE_NAME.matcher(file.location());
      filesByVersion
          .computeIfAbsent(name.find() ? Long.parseLong(name.group(1)) : -1, _ -> new ArrayList<>())
          .add(file.location());
    }
    List<String> newest = filesByVersion.lastEntry().getValue();
    if (newest.size() > 1) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the metadata files %s have the same version; pass the current one".formatted(newest));
    }
    return newest.getFirst();
  }

  static StagedTable stageRegistration(
      IcebergTable foreign, String rootDirectory, MetadataFiles metadataFiles) {
    TableMetadata metadata = foreign.getMetadata();
    // Listing the files refuses equality deletes and position delete files.
    var _ = foreign.getStatistics();
    for (ManifestContents manifest : foreign.getManifests()) {
      for (DataFile file : manifest.getDataFiles()) {
        if (file.format() != FileFormat.PARQUET) {
          throw QueryException.createUnsupported(
              "Iceberg data files in the format " + file.format());
        }
      }
    }
    checkNameMapping(metadata);
    Snapshot current = metadata.currentSnapshot();
    return new StagedTable(
        metadataFiles,
        TableMetadata.buildFrom(metadata)
            .setLocation(rootDirectory)
            .removeSnapshots(
                metadata.snapshots().stream()
                    .filter(snapshot -> !snapshot.equals(current))
                    .toList())
            .upgradeFormatVersion(Math.max(2, metadata.formatVersion()))
            // The new table expires its own files, whatever the other one allows.
            .removeProperties(
                Set.of(
                    TableProperties.GC_ENABLED,
                    TableProperties.WRITE_METADATA_LOCATION,
                    TableProperties.WRITE_DATA_LOCATION))
            .setProperties(TableOptions.MAINTENANCE_PROPERTIES)
            .discardChanges()
            .build());
  }

  /**
   * A table with a name mapping has imported files. A scan finds their columns by the current name,
   * and does not take values from partition directories.
   */
  private static void checkNameMapping(TableMetadata metadata) {
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping != null
        && (metadata.specs().stream().anyMatch(spec -> !spec.identitySourceIds().isEmpty())
            || !NameMappingParser.fromJson(mapping)
                .asMappedFields()
                .equals(MappingUtil.create(metadata.schema()).asMappedFields()))) {
      throw QueryException.createUnsupported(
          "an Iceberg table with a name mapping and identity partitions or renamed columns");
    }
  }

  /** The files get a spec without partition fields, because each may span partitions. */
  static StagedTable stageAddFiles(
      IcebergTable base, ParquetFileSet files, MetadataFiles metadataFiles) {
    TableMetadata metadata = base.getMetadata();
    StagedTable staged = new StagedTable(metadataFiles, metadata);
    staged.commit(
        metadata,
        TableMetadata.buildFrom(metadata)
            .addPartitionSpec(PartitionSpec.builderFor(metadata.schema()).build())
            .setProperties(
                Map.of(
                    TableProperties.DEFAULT_NAME_MAPPING,
                    NameMappingParser.toJson(MappingUtil.create(metadata.schema()))))
            .build());
    PartitionSpec spec =
        staged.current().specs().stream()
            .filter(candidate -> candidate.fields().isEmpty())
            .findFirst()
            .orElseThrow();
    ImportedFiles importedFiles = new ImportedFiles(base);
    AppendFiles append = staged.getTable().newAppend();
    for (ParquetFileSet.File file : files.getFiles()) {
      if (!importedFiles.addFile(file.info().location(), file.info().sizeBytes())) {
        throw new QueryException(
            SqlState.DUPLICATE_OBJECT,
            "file %s is already in the table".formatted(file.info().location()));
      }
      Metrics metrics = readMetrics(base, file);
      // ADD COLUMN must give NULL, but a scan would match such a field by its name or id.
      List<ParquetField> extraFields = ParquetFileSet.findUnmatchedFields(file, base.getColumns());
      if (!extraFields.isEmpty()) {
        ParquetField field = extraFields.getFirst();
        throw createMismatch(
            file, TableColumn.of(field.name(), field.type()), "is not in the table");
      }
      append.appendFile(
          DataFiles.builder(spec)
              .withPath(file.info().location())
              .withFormat(FileFormat.PARQUET)
              .withFileSizeInBytes(file.info().sizeBytes())
              .withMetrics(metrics)
              .withSplitOffsets(
                  file.footer().rowGroups().stream()
                      .map(RowGroupMetadata::startOffset)
                      .distinct()
                      .sorted()
                      .toList())
              .build());
    }
    SnapshotWriter.commitUpdate(append);
    return staged;
  }

  private static Metrics readMetrics(IcebergTable table, ParquetFileSet.File file) {
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (TableColumn column : table.getColumns()) {
      ParquetField field = findCompatibleField(file, column);
      ColumnBounds bounds =
          file.footer().rowGroups().stream()
              .map(rowGroup -> ParquetFileSet.findBounds(file.footer(), rowGroup, column))
              .reduce((first, second) -> first.merge(column.type(), second))
              .orElse(ColumnBounds.UNKNOWN);
      if (!column.nullable()
          && field.definitionLevel() > 0
          && bounds.mayHaveNulls()
          && file.footer().rowCount() > 0) {
        throw createMismatch(file, column, "can contain NULL");
      }
      Type type = table.getMetadata().schema().findType(column.fieldId());
      // Iceberg's bounds of floating-point columns need NaN counts, which footers lack.
      if (!column.type().isFloatingPoint()
          && type.typeId() != Type.TypeID.FIXED
          && !bounds.min().isNull()
          && !bounds.max().isNull()) {
        lowerBounds.put(column.fieldId(), IcebergTypes.encodeBound(type, bounds.min()));
        upperBounds.put(column.fieldId(), IcebergTypes.encodeBound(type, bounds.max()));
      }
    }
    return new Metrics(file.footer().rowCount(), null, null, null, null, lowerBounds, upperBounds);
  }

  private static ParquetField findCompatibleField(ParquetFileSet.File file, TableColumn column) {
    ParquetField field =
        ParquetFooter.findField(
            file.footer().fields(), TableColumn.of(column.name(), column.type()));
    if (field == null) {
      throw createMismatch(file, column, "is missing");
    } else if (column.modifier() != null) {
      throw createMismatch(file, column, "cannot be checked against " + column.modifier());
    } else if (!hasSameFieldIds(field, column)) {
      throw createMismatch(file, column, "has the field ids of another table");
    } else if (!field.type().equals(column.type())
        && !ParquetFileSet.findWiderType(column, field.type(), file).equals(column.type())) {
      throw createMismatch(file, column, "has the wider type " + field.type());
    }
    return field;
  }

  private static boolean hasSameFieldIds(ParquetField field, TableColumn column) {
    return (field.fieldId() == TableColumn.NO_FIELD_ID || field.fieldId() == column.fieldId())
        && (column.type().kind() == TypeKind.MAP
            || IntStream.range(0, Math.min(field.children().size(), column.children().size()))
                .allMatch(i -> hasSameFieldIds(field.children().get(i), column.children().get(i))));
  }

  private static QueryException createMismatch(
      ParquetFileSet.File file, TableColumn column, String problem) {
    return new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "column \"%s\" of file %s %s; copy the rows with INSERT and read_parquet"
            .formatted(column.name(), file.info().location(), problem));
  }
}
