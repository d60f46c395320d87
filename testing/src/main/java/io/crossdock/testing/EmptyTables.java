package io.crossdock.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Creates tables whose schema or partitioning CREATE TABLE cannot express. */
public final class EmptyTables {
  private EmptyTables() {}

  /** Writes the metadata to register in {@code directory}. */
  public static void registerTable(
      TestCluster cluster, String name, PartitionSpec spec, Path directory)
      throws IOException, SQLException {
    TableMetadata metadata =
        TableMetadata.newTableMetadata(spec.schema(), spec, directory.toString(), Map.of());
    Path file =
        Files.writeString(
            directory.resolve("v1.metadata.json"), TableMetadataParser.toJson(metadata));
    cluster.executeSql("CALL system.register_table('public', '%s', '%s')".formatted(name, file));
  }
}
