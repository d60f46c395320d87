package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.TestRows;
import java.io.IOException;
import java.nio.file.Path;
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

/** An aggregate with DISTINCT over revised rows needs only the changed values of a group. */
class RevisedDistinctTest {
  private static final String RECENT = "(SELECT * FROM x WHERE ts > now() - INTERVAL '1' HOUR) a";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT s) FROM %s",
        "SELECT k, count(DISTINCT v), sum(DISTINCT v), avg(DISTINCT v) FROM %s GROUP BY k",
        "SELECT count(DISTINCT k), count(DISTINCT v), count(DISTINCT 1), count(*), avg(v) FROM %s",
        "SELECT k, count(DISTINCT k), count(DISTINCT s) FILTER (WHERE v > 5), min(s), max_by(s, ts), max(d) FROM %s GROUP BY k",
        "SELECT s, sum(v) FILTER (WHERE k = 1) FROM %s GROUP BY ROLLUP (s) HAVING count(DISTINCT v) > 2",
        "SELECT window_start, count(DISTINCT s), count(*) FROM TABLE(HOP(TABLE (SELECT * FROM %s), DESCRIPTOR(ts), INTERVAL '10' MINUTE, INTERVAL '30' MINUTE)) GROUP BY 1"
      })
  void viewEqualsItsBatchQuery(String query, @TempDir Path directory) throws IOException {
    String sql = query.formatted(RECENT);
    Random random = new Random(sql.length());
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view = job.createOutput("counts", sql, SimulatedJob.VIEW);
      // The input is empty at the first step, and again at the last ones.
      for (int step = 0; step < 10; step++) {
        long nowMicros = SimulatedJob.START_MICROS + TimeUnit.MINUTES.toMicros(25L * step);
        List<List<Object>> events =
            Stream.generate(() ->
                    TestRows.createRow(
                        nowMicros - random.nextLong(TimeUnit.HOURS.toMicros(1)),
                        random.nextInt(4) == 0 ? null : random.nextLong(3),
                        "code " + random.nextInt(10),
                        random.nextInt(5) == 0 ? null : random.nextLong(12),
                        (double) random.nextInt(30)))
                .limit(step > 0 && step < 7 ? 30 : 0)
                .toList();
        if (step % 3 == 2) {
          job.restoreCheckpoint();
        }
        job.commitStep(Map.of("x", events), new SimulatedOutput.StepTime(nowMicros, nowMicros));
        IncrementalViewTest.assertSameRows(view.readRows(), job.runQuery(sql), "step " + step);
      }
    }
  }

  @Test
  void distinctValuesNeedNotFitInMemory(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    SimulatedOutput.StepTime time = new SimulatedOutput.StepTime(SimulatedJob.START_MICROS, 0);
    List<List<Object>> events =
        LongStream.range(0, 3000)
            .mapToObj(v -> TestRows.createRow(time.nowMicros(), 1L, v + "x".repeat(20_000), v, 0.0))
            .toList();
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      SimulatedOutput view =
          job.createOutput(
              "codes", "SELECT count(DISTINCT s), count(*) FROM " + RECENT, SimulatedJob.VIEW);
      job.commitStep(Map.of("x", events), time);
      job.commitStep(Map.of("x", events.subList(0, 1)), time);
      assertThat(view.readRows()).containsExactly(List.of(3000L, 3001L));
    }
  }
}
