package io.crossdock.catalog;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the bounds that Iceberg's Java library writes and PyIceberg misreads: UUID ranges in
 * signed order, the 4-byte bounds of a column that was widened, and those without {@link
 * NullCounts}. The library has no interface for them, so this edits its staged Avro files.
 */
final class PortableBounds {
  private static final List<String> BOUND_FIELDS = List.of("lower_bounds", "upper_bounds");
  private static final String NULL_COUNTS_FIELD = "null_value_counts";

  /** The types whose partition ranges can exclude a value that a reader's order includes. */
  private static final Set<TypeID> UNORDERED_TYPES =
      Set.of(TypeID.UUID, TypeID.FLOAT, TypeID.DOUBLE);

  private final TableMetadata metadata;
  private final StagedFileIo fileIo;
  private final Map<Integer, Type> widenedTypes = new HashMap<>();
  private final Map<String, Map<Integer, Long>> nullCountsByLocation;

  PortableBounds(
      TableMetadata metadata,
      StagedFileIo fileIo,
      Map<String, Map<Integer, Long>> nullCountsByLocation) {
    this.nullCountsByLocation = nullCountsByLocation;
    this.metadata = metadata;
    this.fileIo = fileIo;
    metadata.schemas().stream()
        .filter(schema -> schema.schemaId() != metadata.currentSchemaId())
        .forEach(schema -> widenedTypes.putAll(findWidenedTypes(schema, metadata.schema())));
  }

  /**
   * Rewrites the data manifests if they can have bounds of a type of {@code earlier} that is now
   * wider.
   */
  static void rewriteNarrowBounds(StagedTable staged, Schema earlier) {
    if (staged.current().currentSnapshot() != null
        && !findWidenedTypes(earlier, staged.current().schema()).isEmpty()) {
      SnapshotWriter.commitUpdate(
          staged
              .getTable()
              .rewriteManifests()
              // The library needs the counts, which format version 1 can lack.
              .rewriteIf(
                  file -> file.addedFilesCount() != null && file.existingFilesCount() != null)
              .clusterBy(_ -> 0));
    }
  }

  /** Returns, by field id, the current types of the fields that had 4 bytes and now have 8. */
  private static Map<Integer, Type> findWidenedTypes(Schema earlier, Schema current) {
    Map<Integer, Type> types = new HashMap<>();
    TypeUtil.indexById(earlier.asStruct())
        .forEach((id, field) -> {
          Type type = current.findType(id);
          if (type != null && isWideType(type) && !type.equals(field.type())) {
            types.put(id, type);
          }
        });
    return types;
  }

  private static boolean isWideType(Type type) {
    return type.typeId() == TypeID.LONG || type.typeId() == TypeID.DOUBLE;
  }

  /** Edits the staged files of the current snapshot, which must not have been read yet. */
  void editStagedFiles() {
    if (editsEntries()
        || metadata.specs().stream()
            .flatMap(spec -> spec.partitionType().fields().stream())
            .anyMatch(field -> UNORDERED_TYPES.contains(field.type().typeId()))) {
      editRecords(metadata.currentSnapshot().manifestListLocation(), this::editManifest);
    }
  }

  private boolean editsEntries() {
    return !widenedTypes.isEmpty() || !nullCountsByLocation.isEmpty();
  }

  private void editManifest(GenericRecord manifest) {
    String location = manifest.get("manifest_path").toString();
    if (editsEntries() && fileIo.findStagedFile(location) != null) {
      editRecords(location, entry -> editDataFile((GenericRecord) entry.get("data_file")));
      manifest.put("manifest_length", fileIo.newInputFile(location).getLength());
    }
    List<NestedField> fields =
        metadata.spec((Integer) manifest.get("partition_spec_id")).partitionType().fields();
    List<GenericRecord> ranges = listRecords(manifest.get("partitions"));
    for (int i = 0; i < Math.min(ranges.size(), fields.size()); i++) {
      GenericRecord range = ranges.get(i);
      Type type = fields.get(i).type();
      widenBound(range, "lower_bound", type);
      widenBound(range, "upper_bound", type);
      // No range is valid in both orders, and one without bounds means that all values are NULL.
      if (type.typeId() == TypeID.UUID
          && !Objects.equals(range.get("lower_bound"), range.get("upper_bound"))) {
        manifest.put("partitions", null);
      } else if (Boolean.TRUE.equals(range.get("contains_nan"))) {
        // The upper bound excludes NaN, which Spark orders above all numbers.
        manifest.put("partitions", null);
      }
    }
  }

  private void editDataFile(GenericRecord file) {
    for (String name : BOUND_FIELDS) {
      listRecords(file.get(name))
          .forEach(
              bound -> widenBound(bound, "value", widenedTypes.get((Integer) bound.get("key"))));
    }
    Map<Integer, Long> nullCounts = nullCountsByLocation.get(file.get("file_path").toString());
    if (nullCounts != null) {
      addNullCounts(file, nullCounts);
    }
  }

  /** Also removes the bounds of the columns that still have no count. */
  private static void addNullCounts(GenericRecord file, Map<Integer, Long> nullCounts) {
    Map<Object, GenericRecord> counts = new LinkedHashMap<>();
    listRecords(file.get(NULL_COUNTS_FIELD)).forEach(count -> counts.put(count.get("key"), count));
    var countSchema =
        file.getSchema().getField(NULL_COUNTS_FIELD).schema().getTypes().getLast().getElementType();
    nullCounts.forEach((fieldId, count) ->
        counts.putIfAbsent(
            fieldId,
            new GenericRecordBuilder(countSchema).set("key", fieldId).set("value", count).build()));
    file.put(NULL_COUNTS_FIELD, List.copyOf(counts.values()));
    for (String name : BOUND_FIELDS) {
      file.put(
          name,
          listRecords(file.get(name)).stream()
              .filter(bound -> counts.containsKey(bound.get("key")))
              .toList());
    }
  }

  private static void widenBound(GenericRecord record, String fieldName, @Nullable Type type) {
    if (type != null
        && isWideType(type)
        && record.get(fieldName) instanceof ByteBuffer bound
        && bound.remaining() == Integer.BYTES) {
      record.put(
          fieldName, Conversions.toByteBuffer(type, Conversions.fromByteBuffer(type, bound)));
    }
  }

  private static List<GenericRecord> listRecords(@Nullable Object array) {
    return array == null
        ? List.of()
        : ((List<?>) array).stream().map(GenericRecord.class::cast).toList();
  }

  /** Does nothing unless the Avro file at {@code location} is staged. */
  private void editRecords(String location, Consumer<GenericRecord> editor) {
    byte[] bytes = fileIo.findStagedFile(location);
    if (bytes == null) {
      return;
    }
    try (DataFileStream<GenericRecord> reader = AvroFiles.openRecords(bytes);
        DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      reader.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> writer.setMeta(key, reader.getMeta(key)));
      writer.setCodec(CodecFactory.deflateCodec(CodecFactory.DEFAULT_DEFLATE_LEVEL));
      writer.create(reader.getSchema(), fileIo.newOutputFile(location).createOrOverwrite());
      for (GenericRecord record : reader) {
        editor.accept(record);
        writer.append(record);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
