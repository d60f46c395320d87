package io.crossdock.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Figures of different versions are comparable only while the generated workload stays the same.
 */
class WorkloadDefinitionTest {
  @Test
  void rendersTheReferenceQueries() {
    String mix =
        new QueryRenderer(new FreightModel(5, 1), 2)
            .renderMix(2_000).stream()
                .map(query -> query.sql() + "\n")
                .collect(Collectors.joining());
    assertThat(Hashing.sha256().hashString(mix, UTF_8).toString())
        .isEqualTo("e6e7ab5e16baf9bc283bd7701fa50a754e5d70045372cadc12b7e2481ea37d67");
    assertThat(OpenLoopDriver.drawArrivalTimes(1, 2, 300))
        .filteredOn(seconds -> seconds >= 60)
        .hasSize(495);
  }

  @Test
  void detectsWrongAnswers(@TempDir Path directory) throws Exception {
    FreightModel model = new FreightModel(0.002, 3);
    try (DuckDb oracle =
            new DuckDb(
                FreightGenerator.openDataset(directory, model), 2, directory.resolve("spill"));
        SqlClient client = oracle.createClient()) {
      List<Query> queries = new QueryRenderer(model, 1).renderRound();
      List<Execution> executions =
          queries.stream().map(query -> Execution.runQuery(client, query)).toList();
      assertThat(executions).allMatch(execution -> execution.result() != null);
      assertThat(oracle.findWrongResults(executions)).isEmpty();

      Execution truncated =
          new Execution(
              queries.getLast(),
              0,
              1,
              new QueryResult(executions.getLast().result().rows().subList(0, 99)),
              null);
      assertThat(oracle.findWrongResults(List.of(truncated)))
          .singleElement()
          .asString()
          .contains("expected 100 rows");
    }
  }

  @Test
  void toleratesRoundingOnlyWhereTheOracleIsFloatingPoint() {
    assertThat(isMatch(1.0 / 3, new BigDecimal("0.3333"))).isTrue();
    assertThat(isMatch(1.0 / 3, new BigDecimal("0.3334"))).isFalse();
    assertThat(isMatch(0.4, 0)).isFalse();
    assertThat(isMatch(new BigDecimal("1.50"), new BigDecimal("1.5"))).isTrue();
    assertThat(isMatch(10_000_000_000L, 10_000_000_001L)).isFalse();
    assertThat(isMatch("1", 1)).isFalse();
  }

  private static boolean isMatch(Object expected, Object actual) {
    return QueryResult.of(List.of(List.of(actual)))
        .findDifference(QueryResult.of(List.of(List.of(expected))))
        .isEmpty();
  }
}
