package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.testing.TestRows;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares top-N and sessions with their batch queries on keys that span many blocks. */
class LargeKeyTest {
  private static final String RECENT = "(SELECT * FROM x WHERE ts > now() - INTERVAL '3' HOUR)";
  private static final String LATEST =
      "(SELECT DISTINCT ON (v) * FROM x ORDER BY v, ts DESC, k, s, d)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM " + RECENT + " a ORDER BY ts, k, s, v, d LIMIT 5",
        "SELECT * FROM " + LATEST + " a ORDER BY d DESC, v LIMIT 700 OFFSET 3",
        "SELECT s, v FROM " + LATEST + " a ORDER BY s, v LIMIT 5",
        "SELECT k, min(ts) FROM " + RECENT + " a GROUP BY k",
        "SELECT k, min(ts), max(ts), max_by(s, ts), min_by(v, d), count(*), avg(v) FROM "
            + RECENT
            + " a GROUP BY k",
        "SELECT max(d), min(d * (v % 3 - 1) * 0), max(ROW(d, v))::text, min(s) FILTER (WHERE v > 7990) FROM "
            + LATEST
            + " a",
        "SELECT max(nullif(v, 7999) / 100) FROM " + LATEST + " a",
        "SELECT DISTINCT ON (k) k, d FROM " + RECENT + " a ORDER BY k, d NULLS FIRST",
        "SELECT * FROM (SELECT *, dense_rank() OVER (PARTITION BY k ORDER BY v / 50 DESC) AS r FROM "
            + LATEST
            + " a) b WHERE r <= 3",
        "SELECT * FROM (SELECT v, rank() OVER (ORDER BY count(*) DESC) AS r FROM x GROUP BY v) b WHERE r = 1",
        "SELECT k, window_start, window_end, count(d), avg(v) FILTER (WHERE d > 9), min(s), sum(k) FROM TABLE(SESSION(TABLE x PARTITION BY k, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY 1, 2, 3",
        "SELECT window_end, count(*) FROM TABLE(SESSION(TABLE x, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY 1",
        "SELECT k, window_start, count(DISTINCT s) FROM TABLE(SESSION(TABLE x PARTITION BY k, DESCRIPTOR(ts), INTERVAL '15' SECOND)) GROUP BY 1, 2",
        "SELECT k, window_start, window_end, count(*) FROM TABLE(SESSION(TABLE "
            + LATEST
            + " PARTITION BY k, DESCRIPTOR(ts), INTERVAL '9' SECOND)) GROUP BY 1, 2, 3",
        "SELECT v, window_start, window_end FROM TABLE(SESSION(TABLE "
            + RECENT
            + " PARTITION BY k, DESCRIPTOR(ts), INTERVAL '4' SECOND))",
        "SELECT k, count(DISTINCT window_start) FROM TABLE(SESSION(TABLE x PARTITION BY k, DESCRIPTOR(ts), INTERVAL '4' SECOND)) GROUP BY 1"
      })
  void viewEqualsItsBatchQuery(String sql, @TempDir Path directory) throws IOException {
    Random random = new Random(Long.getLong("firstSeed", 0) + sql.length());
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("large", sql, SimulatedJob.VIEW);
      for (int step = 0; step < 10; step++) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.MINUTES.toMicros(30L * step);
        List<List<Object>> events =
            Stream.generate(() ->
                    TestRows.createRow(
                        nowMicros
                            - 250_000L * random.nextInt(random.nextInt(50) == 0 ? 100_000 : 12_000),
                        random.nextInt(4) == 0 ? null : 1L,
                        "common prefix " + random.nextInt(1000),
                        random.nextLong(8000),
                        random.nextInt(100) == 0 ? null : (double) random.nextInt(3000)))
                .limit(step % 2 == 0 ? 4000 : 6)
                .toList();
        if (random.nextInt(5) == 0) {
          job.restoreCheckpoint();
        }
        job.commitStep(Map.of("x", events), new SimulatedOutput.StepTime(nowMicros, nowMicros));
        IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ON (s) s, ts FROM " + RECENT + " a ORDER BY s, ts",
        "SELECT s, window_start, count(*) FROM TABLE(SESSION(TABLE x PARTITION BY s, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY 1, 2",
        "SELECT s, window_end, count(DISTINCT v) FROM TABLE(SESSION(TABLE x PARTITION BY s, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY 1, 2"
      })
  void keysWithOneHashStaySeparate(String sql, @TempDir Path directory) throws IOException {
    // Their hashes agree in the 40 bits by which state is sorted.
    List<String> keys = List.of("key 1306850", "key 1385568");
    Random random = new Random(Long.getLong("firstSeed", 0));
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("colliding", sql, SimulatedJob.VIEW);
      for (int step = 0; step < 8; step++) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.HOURS.toMicros(step);
        List<List<Object>> events =
            random
                .ints(3000, 0, 2)
                .mapToObj(key ->
                    TestRows.createRow(
                        nowMicros - TimeUnit.SECONDS.toMicros(random.nextInt(3600) + 5000L * key),
                        1L,
                        keys.get(key),
                        random.nextLong(9),
                        0.0))
                .toList();
        job.commitStep(Map.of("x", events), new SimulatedOutput.StepTime(nowMicros, nowMicros));
        IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
      }
    }
  }

  @Test
  void failureRemovesNoKeyWithTheSameHash(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(0))) {
      SimulatedOutput view =
          job.createOutput(
              "colliding",
              "SELECT s, ntile(v::int) OVER (PARTITION BY s ORDER BY ts) FROM x",
              SimulatedJob.VIEW);
      for (long step = 1; step <= 3; step++) {
        job.commitStep(
            Map.of(
                "x",
                List.of(
                    TestRows.createRow(step, 1L, "key 1306850", 0L, 0.0),
                    TestRows.createRow(step, 1L, "key 1385568", 1L, 0.0))),
            new SimulatedOutput.StepTime(0, 0));
        assertThat(view.readRows()).hasSize((int) step).containsOnly(List.of("key 1385568", 1L));
      }
    }
  }

  @Test
  void failsIfARowCountOverflows(@TempDir Path directory) throws IOException {
    try (SimulatedJob job = new SimulatedJob(directory, new Random(0))) {
      job.createOutput(
          "combinations",
          "SELECT count(*) FROM stored a JOIN stored b USING (k) JOIN stored c USING (k)",
          SimulatedJob.VIEW);
      List<Object> copies = TestRows.createRow(0L, 1L, "", 1L, 0.0, 1L << 22);
      assertThatThrownBy(() ->
              job.commitStep(Map.of("stored", List.of(copies)), new SimulatedOutput.StepTime(0, 0)))
          .hasMessageContaining("more than " + Long.MAX_VALUE + " times");
    }
  }

  @Test
  void failureRemovesOnlyItsSession(@TempDir Path directory) throws IOException {
    String sql =
        "SELECT window_start, count(DISTINCT 600 / %s) FROM TABLE(SESSION(TABLE x, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY 1";
    Random random = new Random(2);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("failing", sql.formatted("v"), SimulatedJob.VIEW);
      for (int step = 0; step < 4; step++) {
        List<List<Object>> events =
            Stream.generate(() ->
                    TestRows.createRow(
                        5_000_000L * random.nextInt(300), 1L, "", random.nextLong(100), 0.0))
                .limit(700)
                .toList();
        job.commitStep(
            Map.of("x", events), new SimulatedOutput.StepTime(SimulatedJob.START_MICROS, 0));
        IncrementalViewTest.assertSameRows(
            view.readRows(),
            job.runQuery(sql.formatted("nullif(v, 0)") + " HAVING min(v) > 0"),
            "step " + step);
      }
      assertThat(view.readErrors()).isNotEmpty();
    }
  }

  /** The key 1 exceeds the memory from the second step on, until {@code RECENT} has shrunk it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, v, s, lag(s) OVER (PARTITION BY k ORDER BY v, s) FROM x",
        "SELECT count(s) OVER (PARTITION BY k), sum(d) OVER (PARTITION BY k ORDER BY v / 4000) FROM "
            + RECENT
            + " a",
        "SELECT k, sum(d), stddev(d), sum(length(s) * d) FROM " + RECENT + " a GROUP BY k",
        "SELECT avg(d), bit_xor(v), bit_or(length(s)) FROM " + RECENT + " a"
      })
  void recomputesAKeyThatExceedsMemory(String sql, @TempDir Path directory) throws IOException {
    Random random = new Random(Long.getLong("firstSeed", 0) + sql.length());
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = createSmallView(job, sql);
      for (int step = 0; step < 7; step++) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.HOURS.toMicros(step);
        if (random.nextInt(4) == 0) {
          job.restoreCheckpoint();
        }
        job.commitStep(
            Map.of("x", createEvents(step < 2 ? 7000 : 20, nowMicros, random)),
            new SimulatedOutput.StepTime(nowMicros, nowMicros));
        IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
      }
    }
  }

  @Test
  void keyThatExceedsMemoryHasNoRowsWhileItFails(@TempDir Path directory) throws IOException {
    String sql =
        "SELECT k, s, nth_value(v, v::int + 1) OVER (PARTITION BY k ORDER BY d, s, v) FROM "
            + RECENT
            + " a";
    Random random = new Random(3);
    long startMicros = SimulatedJob.START_MICROS;
    SimulatedOutput.StepTime start = new SimulatedOutput.StepTime(startMicros, startMicros);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = createSmallView(job, sql);
      job.commitStep(Map.of("x", createEvents(12_000, startMicros, random)), start);
      // It is the last row of its partition, so the run fails after it has returned others.
      List<Object> invalidEvent =
          TestRows.createRow(startMicros - TimeUnit.HOURS.toMicros(2), 1L, "", -1L, 9e9);
      job.commitStep(Map.of("x", List.of(invalidEvent)), start);
      IncrementalViewTest.assertSameRows(
          view.readRows(), job.runQuery(sql + " WHERE k > 1"), "failed");
      assertThat(view.readErrors()).hasSize(1);

      long endMicros = startMicros + TimeUnit.HOURS.toMicros(2);
      job.commitStep(Map.of(), new SimulatedOutput.StepTime(endMicros, endMicros));
      IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "corrected");
    }
  }

  private static SimulatedOutput createSmallView(SimulatedJob job, String sql) {
    SimulatedOutput view = job.createOutput("oversized", sql, SimulatedJob.VIEW);
    view.limitKeyBytes(1 << 20);
    job.restoreCheckpoint();
    return view;
  }

  private static List<List<Object>> createEvents(int count, long micros, Random random) {
    return Stream.generate(() ->
            TestRows.createRow(
                micros,
                random.nextInt(10) == 0 ? random.nextLong(2, 50) : 1L,
                random.nextInt(1000) + "x".repeat(100),
                random.nextLong(8000),
                random.nextInt(3000) / 8.0))
        .limit(count)
        .toList();
  }

  @Test
  @ExpectedFailure("partition, group or session needs exceed")
  void collectsAKeyThatExceedsMemory(@TempDir Path directory) throws IOException {
    String sql = "SELECT k, md5(string_agg(s, '' ORDER BY s)) FROM x GROUP BY k";
    Random random = new Random(4);
    SimulatedOutput.StepTime time = new SimulatedOutput.StepTime(SimulatedJob.START_MICROS, 0);
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = createSmallView(job, sql);
      try {
        job.commitStep(Map.of("x", createEvents(12_000, time.nowMicros(), random)), time);
        job.commitStep(Map.of("x", createEvents(20, time.nowMicros(), random)), time);
      } catch (QueryException e) {
        throw new AssertionError(e.getMessage(), e);
      }
      IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "last step");
    }
  }

  @Test
  void onlyAViewThatNeedsItsWholeKeyFailsBeyondMemory(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    SimulatedOutput.StepTime time = new SimulatedOutput.StepTime(SimulatedJob.START_MICROS, 0);
    List<List<Object>> events =
        LongStream.range(0, 3000)
            .mapToObj(i -> {
              byte[] bytes = new byte[15_000];
              random.nextBytes(bytes);
              return TestRows.createRow(
                  time.nowMicros() + i / 2 * 5_000_000,
                  1L,
                  Base64.getEncoder().encodeToString(bytes),
                  i,
                  0.0);
            })
            .toList();
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput top =
          job.createOutput(
              "top",
              "SELECT v, s FROM " + RECENT + " a ORDER BY v DESC LIMIT 1",
              SimulatedJob.VIEW);
      SimulatedOutput sessions =
          job.createOutput(
              "sessions",
              "SELECT count(DISTINCT s) FROM TABLE(SESSION(TABLE x, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start",
              SimulatedJob.VIEW);
      SimulatedOutput extremes =
          job.createOutput(
              "extremes",
              "SELECT length(max_by(s, v)), length(min(s)), max(v), count(*) FROM " + RECENT + " a",
              SimulatedJob.VIEW);
      job.commitStep(Map.of("x", events.subList(0, 2999)), time);
      job.commitStep(Map.of("x", events.subList(2999, 3000)), time);

      assertThat(top.readRows()).extracting(List::getFirst).containsExactly(2999L);
      assertThat(extremes.readRows()).containsExactly(List.of(20_000L, 20_000L, 2999L, 3000L));
      assertThat(sessions.readRows()).hasSize(1500).containsOnly(List.of(2L));

      job.createOutput(
          "modes", "SELECT length(mode() WITHIN GROUP (ORDER BY s)) FROM x", SimulatedJob.VIEW);
      assertThatThrownBy(
              () -> {
                job.commitStep(Map.of(), time);
                job.commitStep(Map.of("x", events.subList(0, 1)), time);
              })
          .isInstanceOfSatisfying(
              QueryException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }
  }

  @Test
  void featureFlagsSelectTheGeneralPlans(@TempDir Path directory) throws IOException {
    checkGeneralPlan(
        FeatureFlag.SPLIT_EXTREMES,
        "SELECT k, min(ts), max(d), count(*) FROM " + RECENT + " a GROUP BY k",
        directory.resolve("extremes"));
    checkGeneralPlan(
        FeatureFlag.SESSION_MERGING,
        "SELECT window_end, count(*) FROM TABLE(SESSION(TABLE x, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY 1",
        directory.resolve("sessions"));
  }

  private static void checkGeneralPlan(FeatureFlag flag, String sql, Path directory)
      throws IOException {
    try (SimulatedJob job = new SimulatedJob(Files.createDirectory(directory), new Random(0))) {
      SimulatedOutput rewritten = job.createOutput("rewritten", sql, SimulatedJob.VIEW);
      SimulatedOutput general;
      try (Closeable _ = flag.disableTemporarily()) {
        general = job.createOutput("general", sql, SimulatedJob.VIEW);
      }
      for (long step = 0; step < 4; step++) {
        long micros = SimulatedJob.START_MICROS + step * step * 1_000_000;
        job.commitStep(
            Map.of("x", List.of(TestRows.createRow(micros, 1L, "s", step % 2, (double) -step))),
            new SimulatedOutput.StepTime(micros, SimulatedJob.START_MICROS));
        IncrementalViewTest.assertSameRows(general.readRows(), job.runQuery(sql), "step " + step);
      }
      assertThat(general.countStoredRows()).isNotEqualTo(rewritten.countStoredRows());
    }
  }
}
