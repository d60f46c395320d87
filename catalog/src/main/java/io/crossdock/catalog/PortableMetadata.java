package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/** The form of a table's metadata that other Iceberg readers receive. */
public final class PortableMetadata {
  private PortableMetadata() {}

  /**
   * Returns {@code metadataJson} with file deletion disabled, which versions of earlier releases
   * permit, and with the transform void in each partition field by which a reader prunes matching
   * files.
   */
  public static String convertMetadata(IcebergTable table, String metadataJson) throws IOException {
    JsonNode root = JsonUtil.mapper().readTree(metadataJson);
    root.withObjectProperty("properties").put(TableProperties.GC_ENABLED, "false");
    for (JsonNode spec : root.path("partition-specs")) {
      for (JsonNode field : spec.path("fields")) {
        if (isPrunedWrongly(table.getMetadata(), field)) {
          ((ObjectNode) field).put("transform", "void");
        }
      }
    }
    return root.toString();
  }

  private static boolean isPrunedWrongly(TableMetadata metadata, JsonNode partitionField) {
    String transform = partitionField.path("transform").asText();
    return switch (metadata.schema().findType(partitionField.path("source-id").asInt())) {
      // Added files can lack the column, so their tables keep the partition, which supplies its
      // value.
      case Types.UUIDType _ ->
          transform.equals("identity") && !AdoptedFileVersions.mayHaveAddedFiles(metadata);
      // PyIceberg hashes the unscaled values -2^7, -2^15 and so on with an extra byte.
      case Types.DecimalType _ -> transform.startsWith("bucket");
      case null, default -> false;
    };
  }
}
