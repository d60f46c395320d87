package io.crossdock.sqltests.stream;

import static io.crossdock.sqltests.stream.IncrementalViewTest.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views equal their queries while an expression of {@code now()} falls. */
class FallingThresholdTest {
  private static final String LOCAL_TIME = "(now() AT TIME ZONE 'Europe/London')";
  private static final Instant END_OF_SUMMER_TIME = Instant.parse("2026-10-25T01:00:00Z");
  private static final int STEP_COUNT = 16;
  private static final StreamTarget SINK = new StreamTarget(StreamTarget.Kind.APPEND, 0, null);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM x WHERE ts > %s",
        "SELECT * FROM x WHERE ts < %s",
        "SELECT DISTINCT k FROM x WHERE ts < %s",
        "SELECT x.* FROM x LEFT JOIN stored USING (k) WHERE x.ts < %s",
        "SELECT k, count(*), max(v) FROM x WHERE ts <= %s GROUP BY k",
        "SELECT k FROM x GROUP BY k HAVING max(ts) < %s",
        "SELECT * FROM (SELECT DISTINCT ON (k) * FROM x ORDER BY k, v, ts) a WHERE ts >= %s",
        "SELECT * FROM x WHERE ts < %1$s AND ts > %1$s - INTERVAL '30' MINUTE",
        "SELECT * FROM x WHERE ts > (now() - INTERVAL '10' MINUTE) AT TIME ZONE 'Europe/London'"
      })
  void viewFollowsLocalTimeInAutumn(String query) throws IOException {
    checkView(
        query.formatted(LOCAL_TIME),
        END_OF_SUMMER_TIME,
        END_OF_SUMMER_TIME.plus(Duration.ofMinutes(30)),
        Duration.ofMinutes(11));
  }

  @Test
  void viewFollowsTheEndOfAShorterMonth() throws IOException {
    checkView(
        "SELECT * FROM x WHERE ts > now() - INTERVAL '1' MONTH",
        Instant.parse("2026-03-30T00:00:00Z"),
        Instant.parse("2026-02-28T12:00:00Z"),
        Duration.ofHours(7));
  }

  @Test
  void viewFollowsAFallThatLastsFiveMinutes() throws IOException {
    checkView(
        "SELECT * FROM x WHERE ts > date_trunc('hour', %s + INTERVAL '5' MINUTE)"
            .formatted(LOCAL_TIME),
        END_OF_SUMMER_TIME,
        END_OF_SUMMER_TIME.plus(Duration.ofMinutes(30)),
        Duration.ofMinutes(2));
  }

  @Test
  void viewFollowsTheLeapDay() throws IOException {
    checkView(
        "SELECT * FROM x WHERE ts > now() - INTERVAL '1' YEAR",
        Instant.parse("2028-02-29T00:00:00Z"),
        Instant.parse("2027-02-28T12:00:00Z"),
        Duration.ofHours(7));
  }

  @Test
  void refusesAFallBeforeALookup() {
    assertThatThrownBy(() ->
            viewFollowsLocalTimeInAutumn(
                "SELECT a.* FROM (SELECT * FROM x WHERE ts < %s) a LEFT JOIN stored USING (k)"))
        .hasMessageContainingAll("before the lookup of a table", "now() - INTERVAL '24 hours'");
  }

  /** The last step is past all events, so each reader then has its query's whole result. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE due",
        "SELECT k FROM due",
        "SELECT 1 FROM due",
        "SELECT DISTINCT k FROM due WHERE v > 500 UNION ALL SELECT k FROM y",
        "SELECT a.v, b.v AS w FROM due a JOIN due b USING (k) WHERE a.v < 50",
        "SELECT k FROM due WHERE ts < now()"
      })
  void sinkAppendsAReturningRowOnce(String query) throws IOException {
    String dueQuery = "SELECT * FROM x WHERE ts < " + LOCAL_TIME;
    Random random = new Random(query.hashCode());
    long stepMicros = TimeUnit.MINUTES.toMicros(11);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      job.createOutput("due", dueQuery, SimulatedJob.VIEW);
      SimulatedOutput reader = job.createOutput("reader", query, SimulatedJob.VIEW);
      List<SimulatedOutput> sinks = new ArrayList<>();
      for (int step = 0; step <= STEP_COUNT; step++) {
        if (step == 0 || step == STEP_COUNT / 2 + 1) {
          sinks.add(job.createOutput("direct" + step, query, SINK));
          sinks.add(job.createOutput("indirect" + step, "TABLE reader", SINK));
        }
        long nowMicros = toMicros(END_OF_SUMMER_TIME) + (step - STEP_COUNT / 2) * stepMicros;
        runStep(
            job,
            random,
            nowMicros,
            END_OF_SUMMER_TIME.plus(Duration.ofMinutes(30)),
            stepMicros,
            /* eventCount= */ 100);
        assertSameRows(reader.readRows(), job.runQuery(query), "step " + step);
        if (step < STEP_COUNT / 2 || step == STEP_COUNT) {
          for (SimulatedOutput sink : sinks) {
            assertSameRows(sink.readRows(), reader.readRows(), "sink at step " + step);
          }
        }
      }
      sinks.forEach(sink -> assertThat(sink.getPlan().isAppendOnly()).isTrue());
    }
  }

  /** The steps surround {@code fallTime}, and the events {@code eventTime}. */
  private void checkView(String sql, Instant fallTime, Instant eventTime, Duration stepDuration)
      throws IOException {
    Random random = new Random(1);
    long stepMicros = TimeUnit.MICROSECONDS.convert(stepDuration);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("falling", sql, SimulatedJob.VIEW);
      for (int step = 0; step < STEP_COUNT; step++) {
        long nowMicros = toMicros(fallTime) + (step - STEP_COUNT / 2) * stepMicros;
        runStep(job, random, nowMicros, eventTime, stepMicros, /* eventCount= */ 10);
        assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
      }
    }
  }

  private static void runStep(
      SimulatedJob job,
      Random random,
      long nowMicros,
      Instant eventTime,
      long stepMicros,
      int eventCount)
      throws IOException {
    Map<String, List<List<Object>>> events =
        Map.of(
            "x",
            Stream.generate(() ->
                    List.<Object>of(
                        toMicros(eventTime) + random.nextLong(-4 * stepMicros, 4 * stepMicros),
                        random.nextLong(30),
                        "",
                        random.nextLong(1000),
                        0.0))
                .limit(eventCount)
                .toList());
    StepTime time = new StepTime(nowMicros, Long.MIN_VALUE);
    if (random.nextInt(3) == 0) {
      job.abortStep(events, time);
    }
    job.commitStep(events, time);
  }

  private static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
