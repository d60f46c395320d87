package io.crossdock.bench.data;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A history that is {@code partCount} times the generated freight data. The cluster computes each
 * further part from the first, with other ids and tracking codes, and writes it to its own files.
 * Expected results follow from those on the first part, so neither the driver's disk use nor the
 * oracle's time grows with {@code partCount}.
 */
public record HistoryParts(int partCount) {
  /** Greater than every generated id. */
  private static final long ID_STRIDE = 10_000_000_000L;

  private static final int CONCURRENT_INSERT_COUNT = 12;
  private static final Map<String, String> PART_COLUMNS =
      SqlResources.readProperties("freight/part_tables.properties");
  private static final Map<String, String> MERGE_QUERIES =
      SqlResources.readProperties("freight/part_merges.properties");

  public HistoryParts {
    if (partCount < 1) {
      throw new BenchmarkException("--history-parts must be positive, but it is " + partCount);
    }
  }

  /** Appends all parts but the first to tables that hold the dataset at {@code location}. */
  public void appendParts(Supplier<SqlClient> clientFactory, String location)
      throws InterruptedException {
    Queue<String> inserts = new ConcurrentLinkedQueue<>();
    for (int partIndex = 1; partIndex < partCount; partIndex++) {
      for (String table : PART_COLUMNS.keySet()) {
        inserts.add(
            "INSERT INTO %s %s"
                .formatted(
                    table, formatPartQuery(table, Dataset.formatScan(location, table), partIndex)));
      }
    }
    List<Future<Boolean>> loaders = new ArrayList<>();
    for (int i = 0; i < Math.min(CONCURRENT_INSERT_COUNT, 2 * (partCount - 1)); i++) {
      loaders.add(
          Tasks.startTask(
              "loader",
              () -> {
                try (SqlClient client = clientFactory.get()) {
                  for (String sql = inserts.poll(); sql != null; sql = inserts.poll()) {
                    client.executeSql(sql);
                    Progress.printStep("Appended a part; %d have not started", inserts.size());
                  }
                }
                return true;
              }));
    }
    for (Future<Boolean> loader : loaders) {
      Tasks.awaitTask(loader);
    }
  }

  /** Returns a query for one part of {@code table}, whose first part is {@code source}. */
  static String formatPartQuery(String table, String source, int partIndex) {
    String columns =
        SqlResources.substituteParameters(
            requireNonNull(PART_COLUMNS.get(table)),
            Map.of("id_offset", partIndex * ID_STRIDE, "code_suffix", formatSuffix(partIndex)));
    return "SELECT %s FROM %s".formatted(columns, source);
  }

  /** Returns a DuckDB query on the first part for the result of {@code query} on all parts. */
  public String formatOracleQuery(Query query, NightlyJob nightlyJob) {
    String firstPartSql = nightlyJob.formatOracleQuery(query);
    if (partCount == 1) {
      return firstPartSql;
    }
    return """
    WITH first_result AS (%s), \
    part_results AS (FROM first_result, (VALUES %s) parts(id_offset, code_suffix)) %s\
    """
        .formatted(
            firstPartSql,
            IntStream.range(0, partCount)
                .mapToObj(index -> "(%d, %s)".formatted(index * ID_STRIDE, formatSuffix(index)))
                .collect(Collectors.joining(", ")),
            SqlResources.substituteParameters(
                requireNonNull(MERGE_QUERIES.get(query.name()), query.name()),
                Map.of("part_count", partCount)));
  }

  private static String formatSuffix(int partIndex) {
    return SqlResources.quoteLiteral(partIndex == 0 ? "" : "-" + partIndex);
  }
}
