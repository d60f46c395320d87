package io.crossdock.sqltests.stream;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import io.crossdock.testing.NestedQueryGenerator;
import io.crossdock.vector.VectorHasher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random views, and views on them, with their batch queries after each checkpoint, through
 * late events, aborted checkpoints, rescales, rewrites and small memory budgets. A longer run:
 * {@code -DfirstSeed=100 -DseedCount=2000}.
 */
class IncrementalViewTest {
  private static final int STEP_COUNT = 12;

  /** Nested joins can multiply rows without bound. */
  private static final int MAX_INPUT_ROW_COUNT = 3000;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void viewsEqualTheirBatchQueries(long seed, @TempDir Path directory) throws IOException {
    compareViews(seed, directory, "x", "y", List.of("x", "y"));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(longs = {1109, 1174, 1297, 1427})
  void viewsOfUpsertsAndTablesEqualTheirBatchQueries(long seed, @TempDir Path directory)
      throws IOException {
    switch ((int) (seed % 4)) {
      case 0 -> compareViews(seed, directory, "upserts", "x", List.of("upserts", "x"));
      case 1 ->
          compareViews(
              seed,
              directory,
              "(SELECT * FROM stored UNION ALL SELECT * FROM x)",
              "y",
              List.of("stored", "x", "y"));
      default -> compareViews(seed, directory, "upserts", "stored", List.of("upserts", "stored"));
    }
  }

  static LongStream listSubquerySeeds() {
    return listSeeds().limit(Long.getLong("seedCount", 16));
  }

  /** Each input revises its rows, so that the table's changes revise the result. */
  @ParameterizedTest
  @MethodSource("listSubquerySeeds")
  void subqueriesOfChangingTablesEqualTheirBatchQueries(long seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(VectorHasher.hashLong(seed));
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    String sql =
        generator.generateSubqueries(
            List.of("stored", "(SELECT * FROM x WHERE ts > now() - INTERVAL '90' SECOND)"),
            1 + random.nextInt(2));
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = createView(job, "base", Map.of("base", sql), seed);
      for (int step = 0; step < STEP_COUNT / 2; step++) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.MINUTES.toMicros(step);
        Map<String, List<List<Object>>> events = new HashMap<>();
        for (String name : List.of("stored", "x")) {
          List<List<Object>> rows =
              Stream.generate(() -> generator.generateEvent(nowMicros, 12))
                  .limit(random.nextBoolean() ? 0 : random.nextInt(30))
                  .toList();
          events.put(name, generateEvents(job, name, rows, step, nowMicros, random));
        }
        job.commitStep(events, new StepTime(nowMicros, nowMicros));
        assertSameRows(
            view.readRows(), job.runQuery(sql), "seed %d, step %d: %s".formatted(seed, step, sql));
        if (random.nextInt(3) == 0) {
          job.eraseState();
        }
      }
    }
  }

  private static List<List<Object>> generateEvents(
      SimulatedJob job,
      String name,
      List<List<Object>> rows,
      int step,
      long nowMicros,
      Random random) {
    List<List<Object>> events = new ArrayList<>();
    for (List<Object> row : rows) {
      List<Object> event = new ArrayList<>(row);
      if (name.equals("stored")) {
        event.add(1L);
      } else if (name.equals("upserts")) {
        event.set(1, requireNonNullElse(row.get(1), 0L));
        // The partition, the offset, the timestamp and whether the key is deleted.
        event.addAll(
            List.of(
                random.nextLong(3),
                step * 10_000L + events.size(),
                nowMicros + TimeUnit.SECONDS.toMicros(30 * random.nextLong(3)),
                random.nextInt(4) == 0));
      }
      events.add(event);
    }
    if (name.equals("stored")) {
      job.runQuery("SELECT * FROM stored").stream()
          .filter(_ -> random.nextInt(4) == 0)
          .forEach(row -> events.add(Stream.concat(row.stream(), Stream.of(-1L)).toList()));
    }
    return events;
  }

  private static void compareViews(
      long seed, Path directory, String firstInput, String secondInput, List<String> changingNames)
      throws IOException {
    Random random = new Random(VectorHasher.hashLong(seed));
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    int keyCount = random.nextBoolean() ? 12 : 400;
    int depth = 1 + random.nextInt(3);
    int maxEventCount = depth == 1 ? 1500 : 60;
    Map<String, String> queries = new LinkedHashMap<>();
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      queries.put(
          "base", generator.generateQuery(listInputs(firstInput, secondInput, random), depth));
      SimulatedOutput base = createView(job, "base", queries, seed);
      int chainStep = random.nextInt(2 * STEP_COUNT);
      long nowMicros = SimulatedJob.START_MICROS;
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step == chainStep && depth > 1 && base.readRows().size() < MAX_INPUT_ROW_COUNT) {
          queries.put("chained", generator.generateQuery(listInputs("base", "base", random), 1));
          createView(job, "chained", queries, seed);
        }
        nowMicros += TimeUnit.SECONDS.toMicros(random.nextInt(60));
        StepTime time = new StepTime(nowMicros, nowMicros);
        int stepIndex = step;
        Map<String, List<List<Object>>> events =
            Maps.toMap(
                changingNames,
                name ->
                    generateEvents(
                        job,
                        name,
                        Stream.generate(() -> generator.generateEvent(time.nowMicros(), keyCount))
                            .limit(random.nextInt(random.nextBoolean() ? 4 : maxEventCount))
                            .toList(),
                        stepIndex,
                        time.nowMicros(),
                        random));
        String description = "seed %d, step %d: %s".formatted(seed, step, queries);
        assertThatCode(
                () -> {
                  if (random.nextInt(7) == 0) {
                    job.abortStep(events, time);
                  }
                  job.commitStep(events, time);
                })
            .as(description)
            .doesNotThrowAnyException();
        queries.forEach((name, sql) ->
            assertSameRows(
                job.runQuery("SELECT * FROM " + name),
                job.runQuery(sql),
                name + ", " + description));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM x, y",
        "SELECT k, count(*) > 1 OR k IN (SELECT k + 1 FROM y), 4 NOT IN (SELECT nullif(k, 1) FROM y WHERE y.k = x.k) FROM x GROUP BY k",
        "SELECT k FROM x WHERE k NOT IN (SELECT k FROM y WHERE v > 5)",
        "SELECT k, v IN (SELECT v FROM y WHERE y.k = x.k) FROM x",
        "SELECT k, nullif(k, 2) IN (SELECT nullif(k, 3) FROM y WHERE ts > now() - INTERVAL '30' SECOND) FROM x",
        "SELECT k, count(*) NOT IN (SELECT count(*) FROM y GROUP BY k) FROM x GROUP BY k",
        "SELECT k FROM x WHERE v > 5 OR EXISTS (SELECT FROM y WHERE y.k = x.k AND y.s = x.s)",
        "SELECT k, EXISTS (SELECT FROM y WHERE v > 3), 4 IN (SELECT k FROM y) FROM x",
        "SELECT k, EXISTS (SELECT FROM y WHERE v < 0) FROM x",
        "SELECT k FROM x WHERE v > 50 OR NOT EXISTS (SELECT FROM y WHERE v > 90)",
        "SELECT k, CASE WHEN EXISTS (SELECT FROM y WHERE y.v > 90 AND x.k > 1) THEN v END FROM x",
        "SELECT x.k, x.ts, r.v FROM x LEFT JOIN LATERAL (SELECT v FROM y WHERE y.k = x.k AND y.ts <= x.ts ORDER BY y.ts DESC, v LIMIT 1) r ON true",
        "SELECT x.*, r.v AS rate FROM x, LATERAL (SELECT * FROM y WHERE y.k = x.k AND y.ts <= x.ts ORDER BY y.ts DESC LIMIT 1) r",
        "SELECT k, (SELECT v FROM y WHERE y.ts > x.ts ORDER BY y.ts, v LIMIT 1) FROM x",
        "SELECT k FROM x WHERE EXISTS (SELECT FROM y WHERE v > 3)",
        "SELECT k FROM x WHERE NOT EXISTS (SELECT FROM y WHERE v > 3)",
        "WITH w AS (SELECT k, count(*) AS n FROM x GROUP BY k) SELECT k FROM w WHERE n = (SELECT max(n) FROM w)",
        "WITH w AS (SELECT k FROM upserts UNION SELECT k FROM x) SELECT a.k FROM w a JOIN w b ON a.k = b.k + 1",
        "SELECT row_number() OVER () FROM x",
        "SELECT count(*) FROM (SELECT DISTINCT k FROM x) a",
        "SELECT count(*) FROM (SELECT DISTINCT ON (k) * FROM x) a",
        "SELECT x.k, x.k AS copy, y.k AS other FROM x FULL JOIN y ON x.k = y.k AND x.k = y.v::integer",
        "SELECT k FROM x ORDER BY k FETCH FIRST 3 ROWS WITH TIES",
        "SELECT v FROM x ORDER BY v OFFSET 2",
        "SELECT k, (SELECT count(*) FROM y WHERE y.k = x.k) FROM x",
        "SELECT k, s, grouping(k, s), count(*), max(v) FROM (SELECT DISTINCT ON (v) * FROM x ORDER BY v, ts, k, s) a GROUP BY CUBE (k, s)",
        "SELECT k FROM x UNION ALL SELECT 7 UNION ALL SELECT count(*) FROM y",
        "SELECT approx_percentile(v, 0.5), approx_count_distinct(v), corr(v, d) FROM (SELECT * FROM x WHERE ts > localtimestamp - INTERVAL '100' SECOND) a",
        "SELECT x.k, y.v FROM x LEFT JOIN y ON x.k = y.k AND y.ts > date_trunc('minute', now()) - INTERVAL '1' MINUTE",
        "SELECT k FROM x WHERE NOT EXISTS (SELECT FROM y WHERE y.k = x.k AND y.ts > now() - INTERVAL '1' MINUTE)",
        "SELECT window_start, count(*) FROM TABLE(HOP(TABLE (SELECT ts FROM x UNION ALL SELECT max(ts) FROM y), DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '50' SECOND)) GROUP BY 1"
      })
  void unusualPlansEqualTheirBatchQueries(String sql, @TempDir Path directory) throws IOException {
    Random random = new Random(1);
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("unusual", sql, SimulatedJob.VIEW);
      for (int step : IntStream.range(0, 6).toArray()) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.MINUTES.toMicros(step);
        job.commitStep(
            Maps.toMap(
                List.of("x", "y"),
                _ ->
                    Stream.generate(() -> generator.generateEvent(nowMicros, 12))
                        .limit(4L * step)
                        .toList()),
            new StepTime(nowMicros, nowMicros));
        assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
        job.restoreCheckpoint();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT count(*) FROM stored), (SELECT count(*) FROM upserts)",
        "SELECT (SELECT max(v) FROM stored), (SELECT count(DISTINCT v) FROM stored), (SELECT count(*) FROM upserts)",
        "SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM stored), (SELECT count(*) FROM upserts)",
        "SELECT min(v), max(v), count(*) FROM stored UNION ALL SELECT 1, 2, 3",
        "SELECT k, count(*), max(v) FROM stored GROUP BY ROLLUP (k)",
        "SELECT n, avg(n) OVER () FROM (SELECT coalesce(avg(v), 0) AS n FROM stored) a"
      })
  void erasureKeepsTheRowOfAnEmptyAggregation(String sql, @TempDir Path directory)
      throws IOException {
    StepTime time = new StepTime(SimulatedJob.START_MICROS, SimulatedJob.START_MICROS);
    try (SimulatedJob job = new SimulatedJob(directory, new Random(1))) {
      SimulatedOutput view = job.createOutput("totals", sql, SimulatedJob.VIEW);
      for (long weight : new long[] {1, -1, 1, -1}) {
        job.commitStep(
            Map.of("stored", List.of(TestRows.createRow(0L, 1L, "a", 5L, 0.0, weight))), time);
        assertSameRows(view.readRows(), job.runQuery(sql), "weight " + weight);
        job.eraseState();
        job.commitStep(Map.of(), time);
        job.restoreCheckpoint();
        job.commitStep(Map.of(), time);
        assertSameRows(view.readRows(), job.runQuery(sql), "erasure after weight " + weight);
      }
    }
  }

  static void assertSameRows(
      List<List<Object>> actual, List<List<Object>> expected, String description) {
    Map<List<Object>, Long> excessCounts = new HashMap<>(TestRows.countRows(actual));
    expected.forEach(row -> excessCounts.merge(row, -1L, Long::sum));
    assertThat(excessCounts.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(6))
        .as(description)
        .isEmpty();
  }

  private static SimulatedOutput createView(
      SimulatedJob job, String name, Map<String, String> queries, long seed) {
    try {
      return job.createOutput(name, queries.get(name), SimulatedJob.VIEW);
    } catch (RuntimeException e) {
      throw new AssertionError("seed %d: %s".formatted(seed, queries), e);
    }
  }

  private static List<String> listInputs(String first, String second, Random random) {
    String operator = List.of("<", "<=", ">", ">=").get(random.nextInt(4));
    return List.of(
        first,
        first,
        second,
        second,
        "(SELECT * FROM %s WHERE ts %s now() - INTERVAL '90' SECOND)".formatted(first, operator));
  }
}
