package io.crossdock.faulttests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares random queries with PostgreSQL. The properties {@code crossdock.seed} and {@code
 * crossdock.randomQueries} select the first seed and the number of queries.
 */
class RandomQueryTest {
  private static final long FIRST_SEED = Long.getLong("crossdock.seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("crossdock.randomQueries", 500);
  private static final int QUERIES_PER_DATASET = 250;

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void resultsEqualThoseOfPostgres() throws IOException, SQLException {
    List<String> differences = new ArrayList<>();
    int comparedCount = 0;
    try (PostgresServer postgres = new PostgresServer();
        Connection oracle = postgres.openConnection();
        Connection connection = CLUSTER.openConnection()) {
      Outcome.requireSuccess(oracle, "SET statement_timeout = '2s'");
      for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
        if (seed == FIRST_SEED || seed % QUERIES_PER_DATASET == 0) {
          for (Connection target : List.of(oracle, connection)) {
            SqlCluster.useNewSchema(target);
            new QueryGenerator(seed / QUERIES_PER_DATASET)
                .generateTables()
                .forEach(sql -> Outcome.requireSuccess(target, sql));
          }
        }
        String sql = new QueryGenerator(seed).generateQuery();
        Outcome expected = Outcome.executeSql(oracle, sql);
        if (expected.error() != null) {
          continue;
        }
        comparedCount++;
        Outcome actual = Outcome.executeSql(connection, sql);
        if (actual.error() != null || !actual.getLines(true).equals(expected.getLines(true))) {
          differences.add(
              "\nseed %d: %s\n  expected %s\n  actual   %s"
                  .formatted(
                      seed,
                      sql,
                      summarizeRows(expected),
                      actual.error() == null ? summarizeRows(actual) : actual.describeError()));
        }
      }
    }
    System.out.printf("%d queries compared, %d differences%n", comparedCount, differences.size());
    assertThat(
            differences.stream().sorted(Comparator.comparingInt(String::length)).limit(20).toList())
        .isEmpty();
    assertThat(comparedCount).isGreaterThanOrEqualTo(QUERY_COUNT * 8 / 10);
  }

  private static String summarizeRows(Outcome outcome) {
    return outcome.rows().size() + " rows " + outcome.getLines(true).stream().limit(15).toList();
  }
}
