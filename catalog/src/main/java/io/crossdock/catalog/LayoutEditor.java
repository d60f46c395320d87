package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;

/**
 * Applies ALTER TABLE SET. Existing files, and those of running writes, keep their partition spec.
 */
final class LayoutEditor {
  private static final String FIRST_SPEC_PROPERTY = "crossdock.first-spec-id";

  private LayoutEditor() {}

  /** See {@link io.crossdock.plan.table.WrittenFile#partitionSpecId}. */
  static PartitionSpec getSpec(TableMetadata metadata, @Nullable Integer specId) {
    PartitionSpec spec =
        metadata.spec(
            specId != null
                ? specId
                : metadata.propertyAsInt(FIRST_SPEC_PROPERTY, metadata.defaultSpecId()));
    if (spec == null) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "the partitioning was changed by a concurrent transaction");
    }
    return spec;
  }

  static void applyOptions(StagedTable staged, Map<String, String> options) {
    TableOptions.Layout layout = TableOptions.parseOptions(staged.current().schema(), options);
    staged.setProperties(layout.properties());
    if (layout.sortOrder() != null) {
      staged.commit(staged.current(), staged.current().replaceSortOrder(layout.sortOrder()));
    }
    if (layout.spec() != null) {
      staged.setProperties(
          Map.of(FIRST_SPEC_PROPERTY, Integer.toString(getSpec(staged.current(), null).specId())));
      replaceSpec(staged, layout.spec());
    }
  }

  /**
   * Removes all fields from specs that no manifest uses. Their ids remain, because an uncommitted
   * write can have one. Its files then count as unpartitioned.
   */
  static void clearSpecs(StagedTable staged, Set<Integer> specIds) {
    staged.editSpecs(specs -> {
      for (JsonNode spec : specs) {
        if (specIds.contains(spec.get("spec-id").asInt())) {
          ((ArrayNode) spec.get("fields")).removeAll();
        }
      }
    });
  }

  /** A field that both specs have keeps its id and its position. */
  private static void replaceSpec(StagedTable staged, PartitionSpec next) {
    TableMetadata metadata = staged.current();
    List<PartitionField> currentFields = metadata.spec().fields();
    List<PartitionField> earlierFields =
        metadata.specs().stream().flatMap(spec -> spec.fields().stream()).toList();
    UpdatePartitionSpec update = staged.getTable().updateSpec();
    currentFields.stream()
        .filter(field -> findEquivalent(next.fields(), field).isEmpty())
        .forEach(field -> update.removeField(field.name()));
    for (PartitionField field : next.fields()) {
      if (findEquivalent(currentFields, field).isEmpty()) {
        String name =
            findEquivalent(earlierFields, field)
                .map(PartitionField::name)
                .orElseGet(() ->
                    PartitionNames.findUnusedName(
                        field.name(),
                        candidate ->
                            earlierFields.stream()
                                .anyMatch(other -> other.name().equals(candidate))));
        update.addField(
            name,
            Expressions.transform(
                metadata.schema().findColumnName(field.sourceId()), field.transform()));
      }
    }
    update.commit();
  }

  static Optional<PartitionField> findEquivalent(
      List<PartitionField> fields, PartitionField field) {
    return fields.stream()
        .filter(other ->
            other.sourceId() == field.sourceId()
                && other.transform().toString().equals(field.transform().toString()))
        .findFirst();
  }
}
