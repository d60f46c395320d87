package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the 120,000 events have key 7. The 60,000 routes have the keys from 1 to 60,000. */
@Timeout(300)
class SkewedJoinTest {
  private static final int HOT_ROW_COUNT = 60_000;

  /**
   * The rows of {@code events} in a stage of two scans, which has several fixed tasks. A hot
   * partition is divided by producer, and one task can claim all shards of a single scan.
   */
  private static final String UNCLAIMED_EVENTS =
      "(SELECT * FROM events WHERE id <= 60000 UNION ALL SELECT * FROM events WHERE id > 60000) AS events";

  /** The stages are the two scans, the join and the final sum. */
  private static final Pattern JOIN_STAGE_PATTERN =
      Pattern.compile("Stage 2: tasks=.* max_task_input_rows=(\\d+)");

  private static InProcessCluster cluster;
  private static Session singleTask;
  private static Session distributed;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 1, 3);
    singleTask = cluster.openSession("master-1");
    distributed = cluster.openSession("master-1");
    runSql(distributed, "SET size_estimate_factor = 10000");
    runSql(distributed, "CREATE TABLE events (id BIGINT, key BIGINT)");
    for (int start = 0; start < 120_000; start += 10_000) {
      runSql(
          singleTask,
          "INSERT INTO events SELECT n, CASE WHEN n %% 2 = 0 THEN 7 ELSE n * 7919 %% 70001 END FROM generate_series(%d, %d) AS g(n)"
              .formatted(start + 1, start + 10_000));
    }
    runSql(
        singleTask,
        "CREATE TABLE routes AS SELECT n AS key, n % 13 AS cost FROM generate_series(1, 60000) AS g(n)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void noTaskReadsAllRowsOfTheHotKey() {
    String plan =
        String.join(
            "\n",
            runSql(
                distributed,
                "EXPLAIN ANALYZE SELECT sum(id * cost) FROM %s JOIN routes USING (key)"
                    .formatted(UNCLAIMED_EVENTS)));
    assertThat(plan).containsPattern("(?s)Stage 2\n.*HashJoin.*Stage 1: \\d+ partitions");

    assertThat(
            JOIN_STAGE_PATTERN
                .matcher(plan)
                .results()
                .map(match -> Integer.parseInt(match.group(1))))
        .as(plan)
        .singleElement()
        .matches(maxInputRowCount -> maxInputRowCount <= HOT_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(id * cost) FROM events JOIN routes USING (key)",
        "SELECT count(*), count(cost), sum(id) FROM events LEFT JOIN routes USING (key)",
        "SELECT count(*), count(id), sum(cost) FROM events RIGHT JOIN routes USING (key)",
        "SELECT count(*), count(id), count(cost) FROM events FULL JOIN routes USING (key)",
        "SELECT count(*), sum(id) FROM events WHERE key IN (SELECT key FROM routes)",
        "SELECT count(*), sum(id) FROM events e WHERE NOT EXISTS (SELECT 1 FROM routes r WHERE r.key = e.key AND r.cost < e.id % 20)",
        "SELECT count(*), sum(cost) FROM routes WHERE key IN (SELECT key FROM events)",
        "SELECT key, count(*), sum(cost) FROM events JOIN routes USING (key) GROUP BY key ORDER BY 2 DESC, 1 LIMIT 3",
        "SELECT max(position) FROM (SELECT row_number() OVER (PARTITION BY key ORDER BY id) AS position FROM events JOIN routes USING (key)) AS ranked",
        "SELECT id, cost FROM events JOIN routes USING (key) ORDER BY id + cost DESC, id LIMIT 5 OFFSET 3",
        "SELECT count(*), sum(cost) FROM (SELECT cost FROM events JOIN routes USING (key) UNION ALL SELECT count(*) FROM events GROUP BY key) AS combined"
      })
  void splittingDoesNotChangeTheAnswer(String sql) {
    assertThat(runSql(distributed, sql)).isEqualTo(runSql(singleTask, sql));
  }

  @Test
  void severalTasksWriteALargeTablePartitionButNotASmallOne() throws IOException {
    String options =
        " WITH (partitioning = 'is_hot', sorted_by = 'id') AS SELECT id, id % 100 > 0 AS is_hot";
    runSql(distributed, "CREATE TABLE narrow" + options + " FROM events");
    runSql(
        distributed,
        "CREATE TABLE wide"
            + options
            + ", ("
            + IntStream.range(0, 64)
                .mapToObj("md5((id * 64 + %d)::text)"::formatted)
                .collect(Collectors.joining(" || "))
            + ") AS padding FROM "
            + UNCLAIMED_EVENTS);
    assertThat(countFiles("narrow")).isEqualTo(2);
    assertThat(countFiles("wide")).isGreaterThan(3);
    assertThat(runSql(singleTask, "SELECT count(*), sum(id) FROM wide"))
        .isEqualTo(runSql(singleTask, "SELECT count(*), sum(id) FROM events"));
  }

  private static long countFiles(String tableName) throws IOException {
    Path metadata =
        Path.of(
            runSql(
                    singleTask,
                    "SELECT metadata_location FROM system.tables WHERE name = '%s'"
                        .formatted(tableName))
                .getFirst());
    try (Stream<Path> files = Files.walk(metadata.resolveSibling("../data"))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).count();
    }
  }
}
