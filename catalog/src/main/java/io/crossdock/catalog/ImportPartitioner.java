package io.crossdock.catalog;

import io.crossdock.vector.ScalarValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.JsonUtil;

/**
 * Gives added files their partitions. A file may span the table's own partitions, so its spec has
 * only the partition fields that its statistics prove constant, and the columns of its directory
 * names, whose values readers take from the manifest.
 */
final class ImportPartitioner {
  private record Field(int sourceId, String transform) {
    static Field of(PartitionField field) {
      return new Field(field.sourceId(), field.transform().toString());
    }
  }

  private final StagedTable staged;
  private final Map<List<Field>, PartitionSpec> specs = new HashMap<>();

  ImportPartitioner(StagedTable staged) {
    this.staged = staged;
  }

  /** {@code directoryValues} are by column name. */
  DataFiles.Builder createFileBuilder(Metrics metrics, Map<String, ScalarValue> directoryValues) {
    Map<Field, ScalarValue> values = new LinkedHashMap<>();
    for (PartitionField field : staged.current().spec().fields()) {
      findConstant(field, metrics).ifPresent(value -> values.put(Field.of(field), value));
    }
    directoryValues.forEach((name, value) ->
        values.put(
            new Field(staged.current().schema().asStruct().field(name).fieldId(), "identity"),
            value));
    return SnapshotWriter.createFileBuilder(
            specs.computeIfAbsent(List.copyOf(values.keySet()), this::stageSpec),
            List.copyOf(values.values()))
        .withMetrics(metrics);
  }

  private Optional<ScalarValue> findConstant(PartitionField field, Metrics metrics) {
    Type type = staged.current().schema().findType(field.sourceId());
    ByteBuffer lower = metrics.lowerBounds().get(field.sourceId());
    ByteBuffer upper = metrics.upperBounds().get(field.sourceId());
    if (lower == null
        || upper == null
        || !Long.valueOf(0).equals(metrics.nullValueCounts().get(field.sourceId()))
        || !PartitionBounds.isOrdered(field, type)) {
      return Optional.empty();
    }
    if (field.transform().isIdentity()) {
      return lower.equals(upper)
          ? Optional.of(IcebergTypes.decodeBound(type, lower))
          : Optional.empty();
    }
    Object first =
        IcebergTypes.applyTransform(
            field.transform(), type, Conversions.fromByteBuffer(type, lower));
    Object last =
        IcebergTypes.applyTransform(
            field.transform(), type, Conversions.fromByteBuffer(type, upper));
    return first.equals(last)
        ? Optional.of(IcebergTypes.toSqlValue(field.transform().getResultType(type), first))
        : Optional.empty();
  }

  private PartitionSpec stageSpec(List<Field> fields) {
    TableMetadata metadata = staged.current();
    Map<Field, PartitionField> existingFields = new HashMap<>();
    metadata
        .specs()
        .forEach(spec ->
            spec.fields().forEach(field -> existingFields.putIfAbsent(Field.of(field), field)));
    int lastFieldId = metadata.lastAssignedPartitionId();
    // Only the JSON form of a spec lets a caller choose the ids of its fields.
    List<Map<String, Object>> jsonFields = new ArrayList<>();
    for (Field field : fields) {
      PartitionField existing = existingFields.get(field);
      int fieldId = existing == null ? ++lastFieldId : existing.fieldId();
      String name =
          existing == null ? metadata.schema().findColumnName(field.sourceId()) : existing.name();
      jsonFields.add(
          Map.of(
              "name",
              name,
              "transform",
              field.transform(),
              "source-id",
              field.sourceId(),
              "field-id",
              fieldId));
    }
    PartitionSpec spec =
        PartitionSpecParser.fromJson(
            metadata.schema(),
            JsonUtil.mapper().valueToTree(Map.of("spec-id", 0, "fields", jsonFields)).toString());
    staged.commit(metadata, TableMetadata.buildFrom(metadata).addPartitionSpec(spec).build());
    return staged.current().specs().stream().filter(spec::compatibleWith).findFirst().orElseThrow();
  }
}
