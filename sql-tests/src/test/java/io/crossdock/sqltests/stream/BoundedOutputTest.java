package io.crossdock.sqltests.stream;

import static io.crossdock.sqltests.stream.IncrementalViewTest.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.StreamTarget.Kind;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import io.crossdock.testing.NestedQueryGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the options that bound state, and the rows that go to the error table. */
class BoundedOutputTest {
  private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** The generator's events are at most 10 minutes late. */
  private static final long LATENESS_MICROS = 10 * MINUTE_MICROS;

  private static final int STEP_COUNT = 50;
  private static final int EVENTS_PER_STEP = 40;
  private static final String NEAR =
      " b.k = a.k AND b.ts BETWEEN a.ts - INTERVAL '2' MINUTE AND a.ts + INTERVAL '12' MINUTE";
  private static final String TUMBLE =
      " TABLE(TUMBLE(TABLE x, DESCRIPTOR(ts), INTERVAL '7' MINUTE)) ";

  private final Random random = new Random(Long.getLong("firstSeed", 0));
  private SimulatedJob job;
  private long nowMicros = SimulatedJob.START_MICROS;

  @BeforeEach
  void startJob(@TempDir Path directory) throws IOException {
    job = new SimulatedJob(directory, random);
  }

  @AfterEach
  void closeJob() {
    job.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.ts, b.v FROM x a JOIN y b ON" + NEAR,
        "SELECT a.ts, b.v FROM x a LEFT JOIN y b ON" + NEAR,
        "SELECT * FROM x a WHERE EXISTS (SELECT FROM y b WHERE" + NEAR + ")",
        "SELECT * FROM x a WHERE NOT EXISTS (SELECT FROM y b WHERE" + NEAR + ")",
        "SELECT a.ts, b.v FROM (SELECT a.* FROM x a JOIN y b ON a.s = b.s AND"
            + NEAR
            + ") a LEFT JOIN y b ON"
            + NEAR,
        "SELECT a.ts, c.v FROM x a JOIN y b ON"
            + NEAR
            + " JOIN y c ON c.k = b.k AND c.ts BETWEEN b.ts AND b.ts + INTERVAL '1' MINUTE",
        "SELECT DISTINCT ts, k FROM x",
        "SELECT DISTINCT ON (ts, k) ts, k FROM x",
        "SELECT DISTINCT ON (window_end, k) window_end, k, v FROM"
            + TUMBLE
            + "ORDER BY window_end, k, v"
      })
  void expiresStateThatNoTimelyEventNeeds(String sql) throws IOException {
    assertThat(runSink(sql).countStoredRows()).isLessThan(STEP_COUNT * EVENTS_PER_STEP / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT window_start, k, count(*) FROM" + TUMBLE + "GROUP BY 1, 2",
        "SELECT date_trunc('hour', a.ts), min(b.v), max_by(b.s, b.ts), count(*) FROM x a LEFT JOIN y b ON"
            + NEAR
            + " GROUP BY 1",
        "SELECT window_start, sum(v) FROM TABLE(HOP(TABLE x, DESCRIPTOR(ts), INTERVAL '4' MINUTE, INTERVAL '10' MINUTE)) GROUP BY window_start",
        "SELECT date_trunc('hour', a.ts), max(b.v) FROM x a LEFT JOIN y b ON"
            + NEAR
            + " GROUP BY 1",
        "SELECT ts, k, v FROM (SELECT *, row_number() OVER (PARTITION BY k, v ORDER BY ts) AS r FROM x) a WHERE r = 1"
      })
  void appendsRowsOnceTheyAreFinal(String sql) throws IOException {
    assertThat(runSink(sql).getPlan().isAppendOnly()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT * FROM x",
        "SELECT k, max(ts) FROM x GROUP BY k",
        "SELECT ts, count(*) FROM x GROUP BY ts",
        "SELECT x.ts, y.v FROM x LEFT JOIN y USING (k)"
      })
  void retractsEventsBeyondTheRetention(String sql) throws IOException {
    SimulatedOutput view =
        job.createOutput("recent", sql, new StreamTarget(Kind.VIEW, 25 * MINUTE_MICROS, null));
    commitEvents();
    String recent = " WHERE ts >= now() - INTERVAL '25' MINUTE)";
    assertSameRows(
        view.readRows(),
        job.runQuery(
            "WITH x AS (SELECT * FROM x" + recent + ", y AS (SELECT * FROM y" + recent + sql),
        sql);
    assertThat(view.readRows()).isNotEmpty();
    commitLateEvent();
    for (int step = 0; step < 100; step++) {
      commitStep(Map.of());
    }
    assertThat(view.readRows()).isEmpty();
    assertThat(view.readErrors()).hasSize(1);
    // The newest runs of an idle store merge only in an erasure.
    assertThat(view.countStoredRows()).isLessThan(STEP_COUNT * EVENTS_PER_STEP / 4);
    view.restoreCheckpoint(1, false, true, new StepTime(nowMicros, nowMicros));
    commitStep(Map.of());
    assertThat(view.countStoredRows()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.k FROM x a JOIN x b ON a.k = b.k AND 8 / (a.v + b.v) > 0",
        "SELECT k FROM (SELECT k, ntile(v::integer) OVER (PARTITION BY k) AS n FROM x) a WHERE n = 1",
        "SELECT max(k) FROM (SELECT k FROM x GROUP BY k HAVING 8 / sum(v) > 0) a GROUP BY k % 5",
        "SELECT k FROM (SELECT DISTINCT ON (k) * FROM x ORDER BY k, ts) a WHERE 8 / v > 0"
      })
  void isolatesARowThatFails(String sql) throws IOException {
    SimulatedOutput view = job.createOutput("partial", sql, SimulatedJob.VIEW);
    commitStep(
        Map.of(
            "x",
            LongStream.range(0, 3)
                .mapToObj(value -> TestRows.createRow(nowMicros, value, "", value, 0.0))
                .toList()));
    assertThat(view.readRows()).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    assertThat(view.readErrors()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT t.v FROM stored t WHERE t.k = x.s::integer)",
        "(SELECT count(*) FROM stored t WHERE t.k <= coalesce(x.s, 'none')::integer)",
        "(SELECT sum(t.v) / x.v FROM stored t WHERE t.k = x.k)",
        "(SELECT max(e) FROM unnest(ARRAY[x.s::integer, 0]) e)",
        "(SELECT count(*) FROM y WHERE y.k = 1 / x.v)",
        "(EXISTS (SELECT FROM stored t WHERE t.v / x.v > 1))::integer",
        "(k IN (SELECT t.k FROM stored t WHERE t.v = 5 / x.v))::integer"
      })
  void caseGuardsASubquery(String subquery) throws IOException {
    String sql = "SELECT s, CASE WHEN s ~ '^[0-9]+$' THEN %s END FROM x".formatted(subquery);
    SimulatedOutput view = job.createOutput("guarded", sql, SimulatedJob.VIEW);
    commitStep(Map.of("stored", List.of(TestRows.createRow(nowMicros, 1L, "", 5L, 0.0, 1L))));
    commitStep(
        Map.of(
            "x",
            List.of(
                TestRows.createRow(nowMicros, 1L, "1", 1L, 0.0),
                TestRows.createRow(nowMicros, 1L, "depot", 0L, 0.0),
                TestRows.createRow(nowMicros, 1L, null, 0L, 0.0))));
    assertThat(view.readErrors()).isEmpty();
    assertSameRows(view.readRows(), job.runQuery(sql), sql);
  }

  @Test
  void appendsTheFinalRowsOfGroupingSetsThatAllHaveTheWindow() throws IOException {
    runSink("SELECT window_start, k, count(*) FROM" + TUMBLE + "GROUP BY 1, ROLLUP (k)", 2);
  }

  @Test
  void retractsAnAggregateWithoutAnOrder() throws IOException {
    SimulatedOutput view =
        job.createOutput("lists", "SELECT k, array_agg(v) FROM x GROUP BY k", SimulatedJob.VIEW);
    commitEvents();
    assertSameRows(
        view.readRows(),
        job.runQuery("SELECT k, array_agg(v ORDER BY v) FROM x GROUP BY k"),
        "array_agg");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.s, count(*) FROM x JOIN t USING (k) WHERE %s GROUP BY 1",
        "SELECT t.s, count(*) FROM x LEFT JOIN t ON t.k = x.k + 1 JOIN t u ON u.v = x.v WHERE %s GROUP BY 1",
        "SELECT count(*) FROM x, t WHERE x.k = t.k AND %s",
        "SELECT count(*) FROM x JOIN t ON x.k = t.k AND %s",
        "SELECT s FROM x WHERE k IN (SELECT k FROM t) AND %s"
      })
  void joinsTablesBeforeTheClockRetractsRows(String sql) {
    job.createOutput("t", "SELECT k, s, v FROM y", SimulatedJob.VIEW);
    for (SimulatedOutput view :
        List.of(
            job.createOutput(
                "filtered",
                sql.formatted("ts BETWEEN now() - INTERVAL '1' HOUR AND current_date + 1"),
                SimulatedJob.VIEW),
            job.createOutput(
                "recent",
                sql.formatted("true"),
                new StreamTarget(Kind.VIEW, MINUTE_MICROS, null)))) {
      assertThat(view.getPlan().stages().getFirst().transform().findNodes(PlanNode.Join.class))
          .isNotEmpty();
    }
  }

  /** Checks that the sink ends with the rows of its query, and then rejects a late event. */
  private SimulatedOutput runSink(String sql) throws IOException {
    return runSink(sql, 1);
  }

  /** The simulation has an error for each of the {@code lateRowCount} rows of the late event. */
  private SimulatedOutput runSink(String sql, int lateRowCount) throws IOException {
    SimulatedOutput sink =
        job.createOutput("bounded", sql, new StreamTarget(Kind.APPEND, 0, LATENESS_MICROS));
    commitEvents();
    assertThat(sink.readRows()).isNotEmpty();
    nowMicros += 100 * MINUTE_MICROS;
    commitStep(Map.of());
    List<List<Object>> expectedRows = job.runQuery(sql);
    assertThat(sink.readErrors()).isEmpty();
    commitLateEvent();
    assertSameRows(sink.readRows(), expectedRows, sql);
    assertThat(sink.readErrors()).hasSize(lateRowCount);
    return sink;
  }

  private void commitEvents() throws IOException {
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % 17 == 16) {
        job.restoreCheckpoint();
      }
      commitStep(
          Maps.toMap(
              List.of("x", "y"),
              _ ->
                  Stream.generate(() -> generator.generateEvent(nowMicros, 40))
                      .limit(EVENTS_PER_STEP)
                      .toList()));
    }
  }

  private void commitLateEvent() throws IOException {
    commitStep(
        Map.of("x", List.of(TestRows.createRow(SimulatedJob.START_MICROS, 1L, "late", 1L, 0.0))));
  }

  private void commitStep(Map<String, List<List<Object>>> events) throws IOException {
    nowMicros += 8 * MINUTE_MICROS;
    job.commitStep(events, new StepTime(nowMicros, nowMicros));
  }
}
