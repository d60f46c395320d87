package io.crossdock.bench.data;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.ClassPath;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/**
 * A workload that consists of the resource directory {@code workloads/NAME}: {@code schema.sql}
 * creates the tables, {@code generate.sql} fills them in DuckDB, and each file of {@code
 * statements/} has one timed statement and then any number of untimed check queries. A {@link
 * ProbeMatrix} can replace that directory.
 */
public record ResourceWorkload(String name, List<Query> queries) {
  /** The class of the queries whose results are compared, but whose times are not reported. */
  public static final String CHECK_CLASS = "check";

  public static ResourceWorkload readWorkload(String name) throws IOException {
    String probesName = "workloads/" + name + "/probes.txt";
    if (ResourceWorkload.class.getClassLoader().getResource(probesName) != null) {
      return new ResourceWorkload(
          name, ProbeMatrix.expandProbes(SqlResources.readText(probesName), name));
    }
    String prefix = "workloads/" + name + "/statements/";
    List<Query> queries =
        ClassPath.from(ResourceWorkload.class.getClassLoader()).getResources().stream()
            .map(ClassPath.ResourceInfo::getResourceName)
            .filter(resourceName -> resourceName.startsWith(prefix))
            .sorted()
            .flatMap(resourceName -> readQueries(name, resourceName).stream())
            .toList();
    if (queries.isEmpty()) {
      throw new BenchmarkException(
          "unknown workload '%s': no resources in %s".formatted(name, prefix));
    }
    return new ResourceWorkload(name, queries);
  }

  private static List<Query> readQueries(String workloadName, String resourceName) {
    String queryName = MoreFiles.getNameWithoutExtension(Path.of(resourceName));
    List<Query> queries = new ArrayList<>();
    for (String sql : SqlResources.readStatements(resourceName)) {
      queries.add(new Query(queryName, queries.isEmpty() ? workloadName : CHECK_CLASS, sql));
    }
    return queries;
  }

  /** The directory name has a hash of the generator's SQL, so an edit never reuses stale data. */
  public Dataset openDataset(Path dataRoot, double scale, long seed)
      throws IOException, SQLException, InterruptedException {
    List<String> definitions = SqlResources.readStatements("workloads/" + name + "/schema.sql");
    String script =
        SqlResources.readGeneratorMacros(seed)
            + "CREATE MACRO count_rows(n) AS ceil(n * %s)::BIGINT;\n".formatted(scale)
            + String.join(";\n", definitions)
            + ";\n"
            + SqlResources.readText("workloads/" + name + "/generate.sql");
    return Dataset.openOrGenerate(
        dataRoot.resolve(
            "%s-scale-%s-seed-%d-%s"
                .formatted(name, scale, seed, Hashing.crc32c().hashUnencodedChars(script))),
        definitions,
        outputDirectory -> writeTables(script, outputDirectory));
  }

  private static void writeTables(String script, Path outputDirectory)
      throws IOException, SQLException {
    try (SqlClient client = new SqlClient(() -> DuckDb.openDatabase(new Properties()))) {
      client.executeSql(
          "SET temp_directory = " + SqlResources.quoteLiteral(outputDirectory.resolve("spill")));
      client.executeSql(script);
      for (String table : client.mapRows("SHOW TABLES", row -> row.getString(1))) {
        Path tableDirectory = Files.createDirectory(outputDirectory.resolve(table));
        client.executeSql(
            DuckDb.formatCopy("FROM " + table, tableDirectory.resolve("part.parquet")));
      }
    }
  }
}
