package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The form of a table's metadata that other Iceberg readers receive. */
public final class PortableMetadata {
  private PortableMetadata() {}

  /**
   * Returns the metadata of {@code table} with file deletion disabled, which versions of earlier
   * releases permit, and with the transform void in each partition field by which a reader prunes
   * matching files.
   *
   * @param stagingLocation the directory below which the client writes; null if a stream maintains
   *     the table
   * @param hasOutdatedCache see {@link LoadedVersion#resolveIn}
   */
  public static String formatMetadata(
      IcebergTable table, @Nullable String stagingLocation, boolean hasOutdatedCache) {
    JsonNode root = JsonUtil.parse(TableMetadataParser.toJson(table.getMetadata()), node -> node);
    root.withObjectProperty("properties").put(TableProperties.GC_ENABLED, "false");
    if (stagingLocation != null) {
      getWriterProperties(LoadedVersion.of(table).resolveIn(stagingLocation, hasOutdatedCache))
          .forEach(root.withObjectProperty("properties")::put);
      // A registered table can select delete files, which commits refuse.
      root.withObjectProperty("properties")
          .remove(
              List.of(
                  TableProperties.DELETE_MODE,
                  TableProperties.UPDATE_MODE,
                  TableProperties.MERGE_MODE));
      if (!needsVersion3(table)) {
        ((ObjectNode) root).put(TableProperties.FORMAT_VERSION, 2).remove("next-row-id");
      }
    }
    for (JsonNode spec : root.path("partition-specs")) {
      for (JsonNode field : spec.path("fields")) {
        if (isPrunedWrongly(table.getMetadata(), field)) {
          ((ObjectNode) field).put("transform", "void");
        }
      }
    }
    return root.toString();
  }

  /**
   * A commit reads the client's manifests only to find the changed files, so merging them is
   * useless.
   */
  static Map<String, String> getWriterProperties(String stagingLocation) {
    return Map.of(
        TableProperties.WRITE_DATA_LOCATION,
        stagingLocation,
        TableProperties.WRITE_METADATA_LOCATION,
        stagingLocation,
        TableProperties.MANIFEST_MERGE_ENABLED,
        "false");
  }

  /** Returns whether a client derives the table {@code t.name} from the metadata of {@code t}. */
  public static boolean isMetadataTableName(String name) {
    return MetadataTableType.from(name) != null;
  }

  /** PyIceberg 0.11 cannot write version 3, and Trino 476 cannot read it. */
  private static boolean needsVersion3(IcebergTable table) {
    return table.streamDeleteFiles().findAny().isPresent()
        || table.getMetadata().schemas().stream()
            .flatMap(schema -> schema.columns().stream())
            .anyMatch(field -> field.initialDefault() != null || field.writeDefault() != null);
  }

  /**
   * Spark reads the partition values of files with a vector. It fails on the bucket of a decimal,
   * whose hidden transform gives it the wrong type.
   */
  static boolean allowsDeletionVectors(TableMetadata metadata) {
    return metadata.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .noneMatch(field ->
            metadata.schema().findType(field.sourceId()) instanceof Types.DecimalType
                && field.transform().toString().startsWith("bucket"));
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
