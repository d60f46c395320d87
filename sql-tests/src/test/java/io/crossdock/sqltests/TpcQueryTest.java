package io.crossdock.sqltests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.TpcdsGenerator;
import io.crossdock.bench.data.TpchGenerator;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.serial.DuckDbEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares the TPC-H and TPC-DS queries with DuckDB. The properties {@code crossdock.tpcScale},
 * {@code crossdock.operatorMemoryKb} and {@code crossdock.tpcQueries} (a regular expression for
 * names) change the run.
 */
class TpcQueryTest {
  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("crossdock.tpcScale", "0.1"));
  private static final Path DATA_ROOT =
      Path.of(System.getProperty("crossdock.dataDirectory", "target/data")).toAbsolutePath();

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void tpchResultsEqualThoseOfDuckDb() throws Exception {
    compareQueries(
        TpchGenerator.openDataset(DATA_ROOT, SCALE_FACTOR),
        TpchGenerator.listQueries(SCALE_FACTOR));
  }

  @Test
  void tpcdsResultsEqualThoseOfDuckDb() throws Exception {
    compareQueries(
        TpcdsGenerator.openDataset(DATA_ROOT, SCALE_FACTOR), TpcdsGenerator.listQueries());
  }

  private static void compareQueries(Dataset dataset, List<Query> queries)
      throws IOException, SQLException {
    List<String> failures = new ArrayList<>();
    try (DuckDbEngine oracle = new DuckDbEngine(false, 2, DATA_ROOT);
        SqlClient client = new SqlClient(CLUSTER::openConnection)) {
      oracle.loadDataset(dataset);
      SqlCluster.useNewSchema(client.getConnection());
      dataset.loadTables(client, null);
      client.executeSql(
          "SET operator_memory_kb = " + Integer.getInteger("crossdock.operatorMemoryKb", 0));
      for (Query query : queries) {
        if (!query.name().matches(System.getProperty("crossdock.tpcQueries", ".*"))) {
          continue;
        }
        try {
          Query ordered = oracle.completeOrder(query);
          QueryResult expected = requireNonNull(oracle.runQuery(ordered).result(), query.name());
          long startNanos = System.nanoTime();
          client
              .executeSql(ordered.sql(), 300)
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
}
