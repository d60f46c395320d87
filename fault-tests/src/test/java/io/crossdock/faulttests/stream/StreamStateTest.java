package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.faulttests.TestCluster;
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
  private static final int OLD_WINDOW_COUNT = 6;
  private static final String OLD_QUERY =
      """
      SELECT window_start, k, count(*) AS n
      FROM TABLE(TUMBLE(TABLE old_events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, k\
      """;
  private static final String OLD_CHECKSUM =
      "SELECT count(*), sum(n * (k + 1)), sum(n * extract(epoch FROM window_start)) FROM ";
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
  void evictsAndReloadsWindowsForLateEvents() throws Exception {
    try (StreamFixture fixture =
        new StreamFixture("stream-state", "--masters=1", "--worker-memory=320MB")) {
      fixture.createSource("events", 2, "k BIGINT, v BIGINT");
      List<Path> directories = fixture.createTables("CREATE MATERIALIZED VIEW totals AS " + QUERY);
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW unwindowed WITH (parallelism = 1) AS " + UNWINDOWED_QUERY);
      List<Path> oldDirectories = createOldWindows(fixture);
      // These two make one range span all later events, so it has to be split.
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

      fixture.sendEvents("old_events", 0, formatEvent(1_000_000, 1));
      // Once the watermark has passed them, the 2.4 million rows settle in one segment and one file
      // per range.
      TestCluster.waitUntil(
          "the cold ranges are compacted",
          () -> {
            fixture.sendEvents("events", 0, formatEvent(2_000_000_100, 1));
            return StreamFixture.countFiles(directories, ".segment") < 40
                && StreamFixture.countFiles(directories, ".parquet") < 60;
          });
      fixture.sendEvents("events", 1, formatEvent(0, 0));
      verifyView(fixture);
      verifyOldRangesMerge(fixture, oldDirectories);
      assertThat(
              fixture.queryRows(
                  "SELECT error FROM system.checkpoints WHERE error LIKE '%memory%' OR error LIKE '%heap%'"))
          .isEmpty();
    }
  }

  /** Creates a view with one range for each old window. */
  private static List<Path> createOldWindows(StreamFixture fixture) throws Exception {
    fixture.createSource("old_events", 1, "k BIGINT, v BIGINT");
    List<Path> directories =
        fixture.createTables(
            "CREATE MATERIALIZED VIEW old_totals WITH (parallelism = 1) AS " + OLD_QUERY);
    for (int window = 0; window < OLD_WINDOW_COUNT; window++) {
      long seconds = 60L * window;
      // A backlog takes few checkpoints, so a range with one segment also has one file.
      fixture.executeSql("PAUSE JOB old_totals");
      fixture.sendEvents(
          "old_events",
          0,
          LongStream.range(0, 100_000)
              .mapToObj(key -> formatEvent(seconds, key))
              .toArray(String[]::new));
      fixture.executeSql("RESUME JOB old_totals");
      fixture.waitUntilCommitted("old_totals");
    }
    return directories;
  }

  private static void verifyOldRangesMerge(StreamFixture fixture, List<Path> directories)
      throws Exception {

    fixture.waitUntilCommitted("old_totals");
    TestCluster.waitUntil(
        "the ranges are compact or have begun to merge",
        () -> StreamFixture.countFiles(directories, ".segment") <= OLD_WINDOW_COUNT + 1);
    // A restored range counts as idle, so the test need not wait ten minutes.
    fixture.executeSql("PAUSE JOB old_totals", "RESUME JOB old_totals");
    fixture.sendEvents("old_events", 0, formatEvent(1_000_000, 2));
    fixture.waitUntilCommitted("old_totals");
    // The latest window now has two segments.
    TestCluster.waitUntil(
        "old ranges have merged",
        () -> StreamFixture.countFiles(directories, ".segment") < OLD_WINDOW_COUNT + 2);
    fixture.sendEvents("old_events", 0, formatEvent(60, 5));
    fixture.waitUntilCommitted("old_totals");
    assertThat(fixture.queryRows(OLD_CHECKSUM + "old_totals"))
        .isEqualTo(fixture.queryRows(OLD_CHECKSUM + "(" + OLD_QUERY + ") AS expected"));
  }

  private static void verifyView(StreamFixture fixture) throws Exception {
    fixture.waitUntilCommitted("totals", "unwindowed");
    assertThat(fixture.queryRows(UNWINDOWED_CHECKSUM + "unwindowed"))
        .isEqualTo(
            fixture.queryRows(UNWINDOWED_CHECKSUM + "(" + UNWINDOWED_QUERY + ") AS expected"));
    assertThat(fixture.queryRows(CHECKSUM + "totals"))
        .isEqualTo(fixture.queryRows(CHECKSUM + "(" + QUERY + ") AS expected"));
  }
}
