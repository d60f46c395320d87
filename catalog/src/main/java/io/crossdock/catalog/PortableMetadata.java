package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/** The form of a table's metadata that other Iceberg readers receive. */
public final class PortableMetadata {
  private PortableMetadata() {}

  /**
   * Returns {@code metadataJson} with the transform void in place of each identity partition of
   * UUIDs, by which PyIceberg and Spark prune matching files. Added files can lack the column, so
   * their tables keep the partition, which supplies its value.
   */
  public static String hideUuidPartitions(IcebergTable table, String metadataJson)
      throws IOException {
    TableMetadata metadata = table.getMetadata();
    Set<Integer> sourceIds =
        metadata.specs().stream()
            .flatMap(spec -> spec.identitySourceIds().stream())
            .filter(id -> Types.UUIDType.get().equals(metadata.schema().findType(id)))
            .collect(Collectors.toSet());
    if (sourceIds.isEmpty() || AdoptedFileVersions.mayHaveAddedFiles(metadata)) {
      return metadataJson;
    }
    JsonNode root = JsonUtil.mapper().readTree(metadataJson);
    for (JsonNode spec : root.path("partition-specs")) {
      for (JsonNode field : spec.path("fields")) {
        if (field.path("transform").asText().equals("identity")
            && sourceIds.contains(field.path("source-id").asInt())) {
          ((ObjectNode) field).put("transform", "void");
        }
      }
    }
    return root.toString();
  }
}
