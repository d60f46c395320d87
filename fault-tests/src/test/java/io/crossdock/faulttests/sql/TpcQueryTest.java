package io.crossdock.faulttests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.TpchGenerator;
import io.crossdock.bench.query.DuckDb;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares the TPC-H and TPC-DS queries with DuckDB. The properties {@code crossdock.tpcScale},
 * {@code crossdock.workerMemory} and {@code crossdock.tpcQueries} (a regular expression for names)
 * change the run.
 */
class TpcQueryTest {
  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("crossdock.tpcScale", "0.1"));
  private static final Path DATA_ROOT =
      Path.of(System.getProperty("crossdock.dataDirectory", "target/data")).toAbsolutePath();

  @RegisterExtension
  static final SqlCluster CLUSTER =
      new SqlCluster("--worker-memory=" + System.getProperty("crossdock.workerMemory", "768MB"));

  @Test
  void tpchResultsEqualThoseOfDuckDb() throws Exception {
    compareQueries(
        TpchGenerator.openDataset(DATA_ROOT, SCALE_FACTOR),
        TpchGenerator.listQueries(SCALE_FACTOR));
  }

  @Test
  void tpcdsResultsEqualThoseOfDuckDb() throws Exception {
    compareQueries(TpcdsData.openDataset(DATA_ROOT, SCALE_FACTOR), TpcdsData.listQueries());
  }

  private static void compareQueries(Dataset dataset, List<Query> queries)
      throws IOException, SQLException {
    List<String> failures = new ArrayList<>();
    try (DuckDb duckDb = new DuckDb(dataset, 2, DATA_ROOT.resolve("spill"));
        SqlClient oracle = duckDb.createClient();
        SqlClient client = new SqlClient(CLUSTER::openConnection)) {
      oracle.executeSql("SET integer_division = true");
      oracle.executeSql("SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
      SqlCluster.useNewSchema(client.getConnection());
      dataset.loadTables(client, null);
      for (Query query : queries) {
        if (!query.name().matches(System.getProperty("crossdock.tpcQueries", ".*"))) {
          continue;
        }
        try {
          String sql =
              completeOrder(
                  query.sql(),
                  oracle
                      .getConnection()
                      .prepareStatement(query.sql())
                      .getMetaData()
                      .getColumnCount());
          QueryResult expected = oracle.executeSql(sql);
          long startNanos = System.nanoTime();
          client
              .executeSql(sql, 300)
              .findDifference(expected)
              .ifPresent(difference -> failures.add("\n" + query.name() + ": " + difference));
          System.out.printf(
              "%s: %d rows, %d ms%n",
              query.name(), expected.rows().size(), (System.nanoTime() - startNanos) / 1_000_000);
        } catch (SQLException error) {
          failures.add(
              "\n" + query.name() + ": " + error.getMessage().lines().findFirst().orElse(""));
        }
      }
      System.out.println(
          "Queries that have spilled: "
              + client
                  .executeSql(
                      "SELECT count(*) FROM system.jobs WHERE kind = 'query' AND spilled_bytes > 0")
                  .rows());
    }
    assertThat(failures).isEmpty();
  }

  /** Appends all columns to the final ORDER BY, so that ties have one correct order. */
  private static String completeOrder(String sql, int columnCount) {
    Matcher limit = Pattern.compile("(?i)\\s*(LIMIT \\d+)?\\s*\\z").matcher(sql);
    String body = limit.find() ? sql.substring(0, limit.start()) : sql;
    int orderIndex = body.toUpperCase(Locale.ROOT).lastIndexOf("ORDER BY");
    boolean hasOrder =
        orderIndex >= 0
            && body.chars()
                    .skip(orderIndex)
                    .map(character -> character == '(' ? 1 : character == ')' ? -1 : 0)
                    .sum()
                == 0;
    return body
        + (hasOrder ? "\n, " : "\nORDER BY ")
        + IntStream.rangeClosed(1, columnCount)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "))
        + limit.group();
  }
}
