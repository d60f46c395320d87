package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.plan.table.FileProjection.FieldMapping;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** Reads and extends a table's name mapping, which gives field ids to files that have none. */
final class NameMappings {
  private NameMappings() {}

  /** Returns an empty list if the files' names are the columns' current names. */
  static List<FieldMapping> createScanMapping(TableMetadata metadata) {
    List<FieldMapping> mapping = readMapping(metadata.properties());
    return mapping.equals(createDefaultMapping(metadata)) ? List.of() : mapping;
  }

  static boolean mapsToOtherField(Map<String, String> properties, String name, int fieldId) {
    return readMapping(properties).stream()
        .filter(field -> field.fieldId() != fieldId)
        .flatMap(field -> field.names().stream())
        .anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Returns the table's mapping as JSON, with the columns' names as {@code fileFields} spell them:
   * other readers compare names exactly.
   */
  static String extendMapping(IcebergTable table, List<ParquetField> fileFields) {
    return NameMappingParser.toJson(
        NameMapping.of(
            extendFields(
                readMapping(table.getMetadata().properties()), table.getColumns(), fileFields)));
  }

  /**
   * Throws 0A000 if the mapping of {@code staged} gives an id to a field that a file of {@code
   * base} stores, but that the table has not read so far. Reads footers only if the mapping has
   * changed.
   */
  static void checkExtension(IcebergTable base, StagedTable staged, BlobStore blobStore) {
    List<FieldMapping> stored = readMapping(base.getMetadata().properties());
    List<FieldMapping> previous =
        stored.isEmpty() ? createDefaultMapping(base.getMetadata()) : stored;
    List<FieldMapping> extended = readMapping(staged.current().properties());
    if (previous.equals(extended)) {
      return;
    }
    // A file with a fingerprint is from add_files, which refuses fields that the table lacks.
    List<String> locations =
        staged
            .streamForeignFiles()
            .filter(file -> !AdoptedFileVersions.hasFingerprint(file))
            .map(DataFile::location)
            .distinct()
            .toList();
    var _ =
        ConcurrentCalls.mapAll(
            locations,
            location -> {
              List<ParquetField> fields = readFields(blobStore, location);
              if (!ParquetField.applyMapping(fields, previous)
                  .equals(ParquetField.applyMapping(fields, extended))) {
                throw QueryException.createUnsupported(
                    "add_files whose column names would make the name mapping expose another column of the file %s; copy the rows with INSERT and read_parquet"
                        .formatted(location));
              }
              return location;
            });
  }

  /** Returns nothing for a missing file, such as one that only a replaced snapshot lists. */
  private static List<ParquetField> readFields(BlobStore blobStore, String location) {
    try {
      return blobStore
          .findInfo(location)
          .map(info -> ParquetFooter.readFooter(blobStore, info).fields())
          .orElse(List.of());
    } catch (IOException failure) {
      throw ParquetFormatException.describeFailure(location, failure);
    }
  }

  private static List<FieldMapping> createDefaultMapping(TableMetadata metadata) {
    return convertFields(MappingUtil.create(metadata.schema()).asMappedFields());
  }

  private static List<MappedField> extendFields(
      List<FieldMapping> mapping, List<TableColumn> columns, List<ParquetField> fileFields) {
    Map<Integer, FieldMapping> remaining = new LinkedHashMap<>();
    mapping.forEach(field -> remaining.put(field.fieldId(), field));
    List<MappedField> result = new ArrayList<>();
    for (TableColumn column : columns) {
      if (mapping.stream()
          .anyMatch(field ->
              field.fieldId() != column.fieldId() && field.names().contains(column.name()))) {
        throw QueryException.createUnsupported(
            "add_files on a table whose name mapping gives the name \"%s\" to another column"
                .formatted(column.name()));
      }
      FieldMapping existing = remaining.remove(column.fieldId());
      Set<String> names = new LinkedHashSet<>(existing == null ? List.of() : existing.names());
      names.add(column.name());
      List<ParquetField> fileChildren = new ArrayList<>();
      for (ParquetField field : fileFields) {
        if (field.name().equals(column.name())
            || (field.name().equalsIgnoreCase(column.name())
                && columns.stream().noneMatch(other -> other.name().equals(field.name())))) {
          names.add(field.name());
          fileChildren.addAll(field.getComponents());
        }
      }
      result.add(
          createField(
              column.fieldId(),
              names,
              extendFields(
                  existing == null ? List.of() : existing.children(),
                  column.children(),
                  fileChildren)));
    }
    // Files still store the columns that were dropped.
    remaining
        .values()
        .forEach(field ->
            result.add(
                createField(
                    field.fieldId(),
                    field.names(),
                    extendFields(field.children(), List.of(), List.of()))));
    return result;
  }

  private static MappedField createField(
      int fieldId, Collection<String> names, List<MappedField> children) {
    return MappedField.of(fieldId, names, children.isEmpty() ? null : MappedFields.of(children));
  }

  private static List<FieldMapping> readMapping(Map<String, String> properties) {
    String json = properties.get(TableProperties.DEFAULT_NAME_MAPPING);
    return json == null
        ? List.of()
        : convertFields(NameMappingParser.fromJson(json).asMappedFields());
  }

  private static List<FieldMapping> convertFields(@Nullable MappedFields fields) {
    return fields == null
        ? List.of()
        : fields.fields().stream()
            .filter(field -> field.id() != null)
            .map(field ->
                new FieldMapping(
                    field.id(), List.copyOf(field.names()), convertFields(field.nestedMapping())))
            .toList();
  }
}
