package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.sort.TopNOperator;
import io.crossdock.master.session.Session;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A disabled feature is not used, and the result is the same. Other flags have their features'
 * tests.
 */
@Timeout(300)
final class FeatureFlagTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void createTables() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    runSql(
        session,
        """
        CREATE TABLE events AS SELECT i AS id, i % 31 AS dock_id FROM generate_series(1, 600000) t(i);
        CREATE TABLE docks AS SELECT i AS dock_id, i % 4 AS lane FROM generate_series(0, 20000) t(i)
        """);
    runSql(session, "CALL system.rewrite_data_files('events', true)");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ANALYSIS_REUSE | analysis_cache_hit_count | SELECT lane FROM docks WHERE dock_id = 7
          AGGREGATE_REUSE | aggregate_cache_hit_count | SELECT dock_id, sum(id) FROM events GROUP BY 1 ORDER BY 1
          ROW_GROUP_SELECTION | lookup_skipped_split_count | SELECT dock_id FROM events WHERE id IN (7, 300000) ORDER BY 1
          HASH_TABLE_CACHE | hash_table_cache_hit_count | SELECT max(id + lane) FROM events JOIN docks USING (dock_id)
          """)
  void disabledCacheHasNoHits(FeatureFlag flag, String counterName, String sql) throws IOException {
    List<String> expectedRows = runSql(session, sql);
    waitUntil(() -> countHits(counterName, sql, expectedRows) > 0);
    try (Closeable _ = flag.disableTemporarily()) {
      assertThat(countHits(counterName, sql, expectedRows)).isZero();
    }
  }

  private static long countHits(String counterName, String sql, List<String> expectedRows) {
    long initialCount = Counter.readValues().getOrDefault(counterName, 0L);
    assertThat(runSql(session, sql)).isEqualTo(expectedRows);
    return Counter.readValues().getOrDefault(counterName, 0L) - initialCount;
  }

  @Test
  void disabledTopNPruningGivesTheScanNoBound() throws IOException {
    Column id = new Column(1, "id", DataType.BIGINT);
    PlanNode.TopN node =
        new PlanNode.TopN(
            new PlanNode.Values(List.of(id), List.of()), List.of(SortKey.ofAscending(id)), 1);
    assertThat(TopNOperator.tryCreateBound(node)).isNotNull();
    try (Closeable _ = FeatureFlag.TOP_N_PRUNING.disableTemporarily()) {
      assertThat(TopNOperator.tryCreateBound(node)).isNull();
      assertThat(runSql(session, "SELECT id FROM events ORDER BY id DESC LIMIT 1"))
          .containsExactly("600000");
    }
  }
}
