package io.crossdock.sqltests.stream;

import static io.crossdock.sqltests.stream.IncrementalViewTest.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.StreamTarget.Kind;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import io.crossdock.testing.NestedQueryGenerator;
import io.crossdock.vector.VectorHasher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which tables a query looks up and which revise it, while the table changes. */
class TableReadsTest {
  private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final int STEP_COUNT = 6;
  private static final String RECENT =
      " (SELECT * FROM x WHERE ts > now() - INTERVAL '150' SECOND) ";
  private static final String LATEST =
      " LEFT JOIN LATERAL (SELECT v FROM stored t WHERE t.k <= x.k ORDER BY t.k DESC, v LIMIT 1) r ON true";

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
        "SELECT t.k, u.v, count(a.ts) FROM stored t LEFT JOIN"
            + RECENT
            + "a ON a.k = t.k JOIN stored u ON u.s = t.s GROUP BY 1, 2",
        "SELECT t.k, u.v, a.v AS w FROM stored t FULL JOIN"
            + RECENT
            + "a ON a.k = t.k LEFT JOIN stored u ON u.s = t.s",
        "SELECT t.k, u.v FROM stored t JOIN stored u ON u.s = t.s WHERE NOT EXISTS (SELECT FROM"
            + RECENT
            + "a WHERE a.k = t.k)",
        "SELECT t.k FROM stored t WHERE t.k IN (SELECT k FROM"
            + RECENT
            + "a) AND t.s IN (SELECT s FROM stored)",
        "SELECT t.k, a.v FROM stored t LEFT JOIN"
            + RECENT
            + "a ON a.k = t.k JOIN (VALUES ('a'), ('b')) c (s) ON c.s = t.s",
        "SELECT k, (SELECT count(*) FROM x WHERE x.v <= t.v) FROM stored t",
        "SELECT t.k, r.v FROM stored t LEFT JOIN LATERAL (SELECT v FROM x WHERE x.k <= t.k ORDER BY v LIMIT 1) r ON true",
        "SELECT k FROM stored t WHERE v IN (SELECT v FROM x WHERE x.k <= t.k UNION SELECT 0)",
        "SELECT a.k, t.v FROM" + RECENT + "a JOIN stored t ON t.k = a.k",
        "SELECT a.k FROM" + RECENT + "a WHERE v IN (SELECT v FROM stored)",
        "SELECT a.k, t.v FROM (SELECT * FROM x WHERE NOT EXISTS (SELECT FROM y WHERE y.v = x.v AND y.k = x.k)) a JOIN stored t ON t.k = a.k",
        "SELECT a.k, t.v FROM (SELECT k, count(*) FROM x GROUP BY k) a JOIN stored t ON t.k = a.k",
        "SELECT x.k, t.v FROM x LEFT JOIN y ON y.v = x.v JOIN stored t ON t.k = y.k",
        "SELECT x.k, t.v FROM x, stored t, (SELECT k, max(v) AS m FROM y GROUP BY k) a WHERE x.k = a.k AND t.v = a.m",
        "SELECT n, r.v FROM (SELECT k, count(*) OVER (PARTITION BY s) AS n FROM x) x" + LATEST,
        "SELECT x.k, r.v FROM" + RECENT + "x" + LATEST
      })
  void revisesRowsWhenTheTableChanges(String sql) throws IOException {
    SimulatedOutput view = job.createOutput("revised", sql, SimulatedJob.VIEW);
    for (int step = 0; step < STEP_COUNT; step++) {
      commitStep(generateChanges(step));
      assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x.ts, r.v FROM x" + LATEST,
        "SELECT x.ts, r.v, u.s FROM x" + LATEST + " LEFT JOIN stored u ON u.v = r.v",
        "SELECT x.ts, r.v FROM (SELECT DISTINCT ts, k FROM x) x" + LATEST,
        "SELECT x.ts, r.v FROM (SELECT x.ts, u.k FROM x JOIN stored u ON u.s = x.s) x" + LATEST,
        "SELECT ts, (SELECT max(v) FROM stored t WHERE t.k <= x.k), (SELECT count(*) FROM stored t WHERE t.k > x.k) FROM x",
        "SELECT ts, (SELECT max((SELECT count(*) FROM stored u WHERE u.v < t.v + x.k)) FROM stored t WHERE t.k <= x.k) FROM x",
        "SELECT ts FROM x WHERE EXISTS (SELECT FROM stored t WHERE t.k < x.k HAVING count(*) > 2)",
        "SELECT ts FROM x WHERE v IN (SELECT v FROM stored t WHERE t.k <= x.k UNION SELECT 0)",
        "SELECT a.ts, u, t.v FROM (SELECT ts, (SELECT max(e) FROM unnest(ARRAY[k, 2]) e) AS u FROM x) a JOIN stored t ON t.k = u",
        "SELECT x.ts, t.v FROM x JOIN stored t ON t.k = x.k WHERE NOT EXISTS (SELECT FROM y WHERE y.v = x.v + 100)",
        "SELECT x.ts, t.v FROM x, stored t WHERE t.k = x.k AND x.v NOT IN (SELECT v + 100 FROM y)",
        "SELECT x.ts, t.v FROM x JOIN stored t ON t.k = x.k JOIN (SELECT count(*) >= 0 AS b FROM y) a ON b = (x.v >= 0)",
        "SELECT x.ts, t.v FROM stored t JOIN x ON t.k = x.k AND x.ts > now() - INTERVAL '1' DAY JOIN stored u ON u.s = x.s",
        "SELECT ts, (SELECT count(*) FROM stored t WHERE t.k = x.k), (SELECT max(v) FROM stored t WHERE t.s = x.s) FROM x WHERE ts > now() - INTERVAL '1' DAY AND k IN (SELECT k FROM stored)"
      })
  void looksUpTheTableForEachEvent(String sql) throws IOException {
    assertThat(checkLookups(sql, SimulatedJob.VIEW)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ts FROM x WHERE v IN (SELECT v FROM stored t WHERE t.k <= x.k UNION SELECT 0)",
        "SELECT ts, r.v FROM x, LATERAL (SELECT DISTINCT v FROM stored t WHERE t.k <= x.k) r"
      })
  void looksUpTheTableForEachEventOfASink(String sql) throws IOException {
    assertThat(checkLookups(sql, new StreamTarget(Kind.APPEND, 0, null))).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.ts, t.v FROM (SELECT ts + INTERVAL '0' DAY AS ts, k FROM x) a JOIN stored t ON t.k = a.k",
        "SELECT a.ts, t.v FROM stored t RIGHT JOIN TABLE(TUMBLE(TABLE x, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) a ON t.k = a.k",
        "SELECT x.ts, t.v FROM x, unnest(ARRAY[k, 1]) e JOIN stored t ON t.k = e"
      })
  void retentionKeepsLookups(String sql) throws IOException {
    assertThat(checkLookups(sql, new StreamTarget(Kind.VIEW, 100 * MINUTE_MICROS, null)))
        .isPositive();
  }

  /** A longer run: {@code -DfirstSeed=100 -DseedCount=200}. */
  @ParameterizedTest
  @MethodSource("io.crossdock.sqltests.stream.IncrementalViewTest#listSubquerySeeds")
  void randomSubqueriesLookUpTheTableForEachEvent(long seed) throws IOException {
    NestedQueryGenerator generator =
        new NestedQueryGenerator(new Random(VectorHasher.hashLong(seed)));
    String sql = "SELECT * FROM x";
    // A domain cannot read the result of a LIMIT again.
    for (int level = 0; level <= seed % 3 && !sql.contains("LIMIT"); level++) {
      sql =
          generator
              .generateSubqueries(List.of("stored"), 1)
              .replace("FULL", "LEFT")
              .replace("FROM stored a", "FROM (%s) a".formatted(sql));
    }
    checkLookups(sql, SimulatedJob.VIEW);
  }

  @Test
  void aRevisingTableKeepsTheBoundsOfAnEarlierJoin() {
    SimulatedOutput view =
        job.createOutput(
            "bounded",
            "SELECT a.ts, t.v FROM (SELECT * FROM x WHERE NOT EXISTS (SELECT FROM y WHERE y.k = x.k AND y.ts BETWEEN x.ts AND x.ts + INTERVAL '1' MINUTE)) a JOIN stored t USING (k)",
            new StreamTarget(Kind.VIEW, 0, MINUTE_MICROS));
    assertThat(view.getPlan().listStages(StageHead.TableChanges.class)).hasSize(1);
  }

  @Test
  void retentionKeepsTheUnmatchedRowsOfATable() throws IOException {
    String sql =
        "SELECT t.k, u.v, count(x.ts) FROM stored t LEFT JOIN x ON x.k = t.k JOIN stored u ON u.s = t.s GROUP BY 1, 2";
    SimulatedOutput view =
        job.createOutput("retained", sql, new StreamTarget(Kind.VIEW, 2 * MINUTE_MICROS, null));
    for (int step = 0; step < STEP_COUNT; step++) {
      commitStep(generateChanges(step));
      assertSameRows(
          view.readRows(),
          job.runQuery(
              "WITH x AS (SELECT * FROM x WHERE ts >= now() - INTERVAL '2' MINUTE) " + sql),
          "step " + step);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT window_start + INTERVAL '4' MINUTE AS e, count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM TABLE(TUMBLE(TABLE x, DESCRIPTOR(ts), INTERVAL '4' MINUTE)) GROUP BY window_start",
        "SELECT window_end AS e, k, count(*) FROM TABLE(TUMBLE(TABLE x, DESCRIPTOR(ts), INTERVAL '4' MINUTE)) GROUP BY window_end, ROLLUP (k)",
        "SELECT window_end AS e, array_agg(v ORDER BY v) FROM TABLE(HOP(TABLE x, DESCRIPTOR(ts), INTERVAL '2' MINUTE, INTERVAL '4' MINUTE)) GROUP BY 1 HAVING count(*) > 1",
        "SELECT window_end AS e, count(*) FROM TABLE(HOP(TABLE x, DESCRIPTOR(ts), INTERVAL '2' MINUTE, INTERVAL '4' MINUTE)) WHERE window_end > ts + INTERVAL '3' SECOND GROUP BY 1"
      })
  void retentionDeletesWholeWindows(String sql) throws IOException {
    SimulatedOutput view =
        job.createOutput("windows", sql, new StreamTarget(Kind.VIEW, MINUTE_MICROS, null));
    for (int step = 0; step < 2 * STEP_COUNT; step++) {
      commitStep(generateChanges(step));
      assertSameRows(
          view.readRows(),
          job.runQuery("SELECT * FROM (" + sql + ") a WHERE e > now() - INTERVAL '1' MINUTE"),
          "step " + step);
    }
    assertThat(view.readErrors()).isEmpty();
    commitStep(Map.of("x", List.of(TestRows.createRow(0L, 1L, "a", 1L, 0.0))));
    assertThat(view.readErrors()).isNotEmpty();
  }

  /**
   * Returns the row count. Requires that the query has the column {@code ts} of the events, and
   * treats each separately.
   */
  private int checkLookups(String sql, StreamTarget target) throws IOException {
    SimulatedOutput output = job.createOutput("lookups", sql, target);
    StreamPlan plan = output.getPlan();
    assertThat(plan.listStages(StageHead.TableChanges.class)).as(sql).isEmpty();
    List<List<Object>> expectedRows = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      Map<String, List<List<Object>>> changes = generateChanges(step);
      commitStep(Maps.filterKeys(changes, "stored"::equals));
      long eventMicros = nowMicros;
      commitStep(Maps.filterKeys(generateChanges(step), name -> !name.equals("stored")));
      job.runQuery(sql).stream()
          .filter(row -> (long) row.getFirst() == eventMicros)
          .forEach(expectedRows::add);
      assertSameRows(output.readRows(), expectedRows, "step %d: %s".formatted(step, sql));
    }
    return expectedRows.size();
  }

  /** The first step has no events, and the fifth deletes all rows of the table. */
  private Map<String, List<List<Object>>> generateChanges(int step) {
    Map<String, List<List<Object>>> changes = new HashMap<>();
    for (String source : List.of("x", "y")) {
      changes.put(source, Stream.generate(this::generateRow).limit(step == 0 ? 0 : 5).toList());
    }
    changes.put(
        "stored",
        Stream.concat(
                job.runQuery("SELECT * FROM stored").stream()
                    .filter(_ -> step == 4 || random.nextInt(3) == 0)
                    .map(row -> addWeight(row, -1)),
                Stream.generate(() -> addWeight(generateRow(), 1)).limit(step == 4 ? 0 : 4))
            .toList());
    return changes;
  }

  private List<Object> generateRow() {
    return TestRows.createRow(
        nowMicros, random.nextLong(6), random.nextBoolean() ? "a" : "b", random.nextLong(8), 0.0);
  }

  private static List<Object> addWeight(List<Object> row, long weight) {
    return Stream.concat(row.stream(), Stream.of(weight)).toList();
  }

  private void commitStep(Map<String, List<List<Object>>> changes) throws IOException {
    nowMicros += MINUTE_MICROS;
    if (random.nextInt(5) == 0) {
      job.abortStep(changes, new StepTime(nowMicros, nowMicros));
    }
    job.commitStep(changes, new StepTime(nowMicros, nowMicros));
  }
}
