package io.crossdock.bench.data;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Generated tables, each a subdirectory of Parquet files.
 *
 * @param tableDefinitions the CREATE TABLE statement of each table, by name
 */
public record Dataset(Path directory, Map<String, String> tableDefinitions) {
  /** Writes the tables into an empty directory. */
  public interface Generator {
    void writeTables(Path outputDirectory) throws IOException, SQLException, InterruptedException;
  }

  /**
   * Runs {@code generator} unless {@code directory} exists. It appears only when it is complete.
   */
  public static Dataset openOrGenerate(
      Path directory, List<String> definitions, Generator generator)
      throws IOException, SQLException, InterruptedException {
    if (Files.exists(directory)) {
      Progress.printStep("Reusing the data in %s", directory);
    } else {
      Progress.printStep("Generating %s", directory);
      Path parent = Files.createDirectories(requireNonNull(directory.getParent()));
      Path temporaryDirectory =
          Files.createDirectory(parent.resolve("incomplete-" + UUID.randomUUID()));
      try {
        generator.writeTables(temporaryDirectory);
        if (!Files.exists(directory)) {
          Files.move(temporaryDirectory, directory);
        }
      } finally {
        LocalCluster.deleteDirectory(temporaryDirectory);
      }
    }
    Map<String, String> definitionsByName = new LinkedHashMap<>();
    definitions.forEach(definition -> definitionsByName.put(definition.split(" ")[2], definition));
    return new Dataset(directory, definitionsByName);
  }

  /**
   * Returns a FROM item that reads {@code table} from a copy of the dataset at {@code location}.
   */
  public static String formatScan(String location, String table) {
    return "read_parquet(" + SqlResources.quoteLiteral(location + "/" + table + "/*.parquet") + ")";
  }

  public List<String> listLocalTables() {
    return tableDefinitions.keySet().stream()
        .filter(table -> Files.exists(directory.resolve(table)))
        .toList();
  }

  /** See {@link #loadTables}. */
  public String getServerLocation(@Nullable String serverRoot) {
    return serverRoot == null ? directory.toString() : serverRoot + "/" + directory.getFileName();
  }

  /**
   * Replaces the dataset's tables on a cluster.
   *
   * @param serverRoot where the workers see the parent of the directory, if not at the same path
   */
  public void loadTables(SqlClient client, @Nullable String serverRoot) throws SQLException {
    String location = getServerLocation(serverRoot);
    for (Map.Entry<String, String> entry : tableDefinitions.entrySet()) {
      String table = entry.getKey();
      Progress.printStep("Loading %s", table);
      client.executeSql("DROP TABLE IF EXISTS " + table);
      client.executeSql(entry.getValue());
      client.executeSql("INSERT INTO " + table + " SELECT * FROM " + formatScan(location, table));
    }
  }
}
