package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Views whose state is much larger than the memory of their workers. */
class StreamStateTest {
  private static final int EVENT_COUNT = 600_000;
  private static final int EVENTS_PER_SEND = 50_000;
  private static final String QUERY =
      """
      SELECT window_start, k, count(*) AS n, sum(v) AS total, max(ts) AS last_time
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '40' SECOND)) GROUP BY window_start, k\
      """;
  private static final String DISTINCT_QUERY =
      """
      SELECT window_start, count(DISTINCT repeat('x', 100) || k) AS n, sum(DISTINCT v) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' MINUTE, INTERVAL '20' MINUTE)) GROUP BY window_start\
      """;
  private static final int OLD_WINDOW_COUNT = 6;
  private static final String OLD_QUERY =
      """
      SELECT window_start, k, count(*) AS n, sum(v) AS total, max(ts) AS last_time
      FROM TABLE(TUMBLE(TABLE old_events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, k\
      """;
  private static final String CHECKSUM =
      "SELECT count(*), sum(n), sum(total * (k + 1)), sum(n * extract(epoch FROM window_start)), sum(extract(epoch FROM last_time)) FROM ";

  private static final String UNWINDOWED_QUERY =
      "SELECT k, ts, repeat('x', 100) || k AS padding, count(*) AS n, avg(CAST(v AS DOUBLE)) AS mean FROM events GROUP BY 1, 2, 3";
  private static final String UNWINDOWED_CHECKSUM =
      "SELECT count(*), sum(n * k), sum(mean), sum(length(padding)) FROM ";

  private static String formatEvent(long seconds, long key) {
    return "{'ts': '%s', 'k': %d, 'v': %d}"
        .formatted(Instant.ofEpochSecond(1_767_225_600L + seconds), key, key % 97);
  }

  @Test
  void updatesStoredWindowsThroughRescalesAndWorkerLoss() throws Exception {
    try (StreamFixture fixture =
        new StreamFixture("stream-state", "--masters=1", "--worker-memory=320MB")) {
      fixture.createSource("events", 2, "k BIGINT, v BIGINT");
      List<Path> directories = fixture.createTables("CREATE MATERIALIZED VIEW totals AS " + QUERY);
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW unwindowed WITH (parallelism = 1) AS " + UNWINDOWED_QUERY);
      fixture.executeSql("CREATE MATERIALIZED VIEW distinct_keys AS " + DISTINCT_QUERY);
      // These two make one file overlap all later ones.
      fixture.sendEvents("events", 0, formatEvent(0, 1), formatEvent(2_000_000_000, 1));
      fixture.waitUntilCommitted("totals");
      fixture.executeSql("PAUSE JOB totals");
      for (int first = 0; first < EVENT_COUNT; first += EVENTS_PER_SEND) {
        fixture.sendEvents(
            "events",
            first / EVENTS_PER_SEND % 2,
            LongStream.range(first, first + EVENTS_PER_SEND)
                .mapToObj(i -> formatEvent(i / 500, i * 7919 % 1_000_003))
                .toArray(String[]::new));
      }
      fixture.executeSql("RESUME JOB totals");
      verifyView(fixture);

      for (int round = 0; round < 2; round++) {
        fixture.sendEvents(
            "events",
            1,
            LongStream.range(0, 200)
                .map(i -> i * (EVENT_COUNT / 200))
                .mapToObj(i -> formatEvent(i / 500, i * 7919 % 1_000_003))
                .toArray(String[]::new));
        if (round == 0) {
          fixture.executeSql(
              "ALTER MATERIALIZED VIEW totals SET (parallelism = 2)",
              "ALTER MATERIALIZED VIEW unwindowed SET (parallelism = 3)");
        } else {
          fixture.getCluster().destroyNode("worker-1");
        }
        verifyView(fixture);
      }

      TestCluster.waitUntil(
          "the 2.4 million rows have merged into few files",
          () -> {
            fixture.sendEvents("events", 0, formatEvent(2_000_000_100, 1));
            return StreamFixture.countFiles(directories, ".segment") < 40
                && StreamFixture.countFiles(directories, ".parquet") < 60;
          });
      fixture.sendEvents("events", 1, formatEvent(0, 0));
      verifyView(fixture);
      verifyOldWindowsMerge(fixture);
      assertThat(
              fixture.queryRows(
                  "SELECT error FROM system.checkpoints WHERE error LIKE '%memory%' OR error LIKE '%heap%'"))
          .isEmpty();
    }
  }

  /** Each window has its own checkpoints, so only a merge leaves fewer files than windows. */
  private static void verifyOldWindowsMerge(StreamFixture fixture) throws Exception {
    fixture.createSource("old_events", 1, "k BIGINT, v BIGINT");
    List<Path> directories =
        fixture.createTables(
            "CREATE MATERIALIZED VIEW old_totals WITH (parallelism = 1) AS " + OLD_QUERY);
    for (int window = 0; window < OLD_WINDOW_COUNT; window++) {
      long seconds = 60L * window;
      fixture.sendEvents(
          "old_events",
          0,
          LongStream.range(0, 100_000)
              .mapToObj(key -> formatEvent(seconds, key))
              .toArray(String[]::new));
      fixture.waitUntilCommitted("old_totals");
    }
    fixture.executeSql("PAUSE JOB old_totals", "RESUME JOB old_totals");
    TestCluster.waitUntil(
        "the old windows and the current one have at most " + OLD_WINDOW_COUNT + " files",
        () -> {
          fixture.sendEvents("old_events", 0, formatEvent(1_000_000, 1));
          fixture.waitUntilCommitted("old_totals");
          return StreamFixture.countFiles(directories, ".segment") <= OLD_WINDOW_COUNT;
        });
    assertThat(StreamFixture.countFiles(directories, ".segment")).isPositive();
    fixture.sendEvents("old_events", 0, formatEvent(60, 5));
    fixture.waitUntilCommitted("old_totals");
    assertThat(fixture.queryRows(CHECKSUM + "old_totals"))
        .isEqualTo(fixture.queryRows(CHECKSUM + "(" + OLD_QUERY + ") AS expected"));
  }

  private static void verifyView(StreamFixture fixture) throws Exception {
    fixture.waitUntilCommitted("totals", "unwindowed", "distinct_keys");
    assertThat(fixture.queryRows("SELECT * FROM distinct_keys"))
        .containsExactlyInAnyOrderElementsOf(fixture.queryRows(DISTINCT_QUERY));
    assertThat(fixture.queryRows(UNWINDOWED_CHECKSUM + "unwindowed"))
        .isEqualTo(
            fixture.queryRows(UNWINDOWED_CHECKSUM + "(" + UNWINDOWED_QUERY + ") AS expected"));
    assertThat(fixture.queryRows(CHECKSUM + "totals"))
        .isEqualTo(fixture.queryRows(CHECKSUM + "(" + QUERY + ") AS expected"));
  }
}
