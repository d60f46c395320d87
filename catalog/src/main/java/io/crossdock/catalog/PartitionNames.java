package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;

/** Iceberg refuses a partition field that has the name of a column other than its source. */
final class PartitionNames {
  private PartitionNames() {}

  /** Returns {@code name}, with a numeric suffix if it is used. */
  static String findUnusedName(String name, Predicate<String> isUsed) {
    String candidate = name;
    for (int suffix = 2; isUsed.test(candidate); suffix++) {
      candidate = name + "_" + suffix;
    }
    return candidate;
  }

  /** Renames the partition fields called {@code name}. Readers match those of manifests by id. */
  static void releaseName(StagedTable staged, String name) {
    TableMetadata metadata = staged.current();
    Set<String> fieldNames =
        metadata.specs().stream()
            .flatMap(spec -> spec.fields().stream())
            .map(PartitionField::name)
            .collect(Collectors.toSet());
    if (!fieldNames.contains(name)) {
      return;
    }
    String newName =
        findUnusedName(
            name,
            other -> fieldNames.contains(other) || metadata.schema().findField(other) != null);
    // The library's own rename adds a spec, and keeps the conflicting one for the existing files.
    staged.editSpecs(specs -> {
      for (JsonNode field : specs.findParents("name")) {
        if (field.get("name").asText().equals(name)) {
          ((ObjectNode) field).put("name", newName);
        }
      }
    });
  }
}
