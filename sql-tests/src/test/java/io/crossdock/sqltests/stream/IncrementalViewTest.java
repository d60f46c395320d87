package io.crossdock.sqltests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.sqltests.stream.SimulatedOutput.StepTime;
import io.crossdock.testing.NestedQueryGenerator;
import io.crossdock.vector.VectorHasher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    Random random = new Random(VectorHasher.hashLong(seed));
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    int keyCount = random.nextBoolean() ? 12 : 400;
    int depth = 1 + random.nextInt(3);
    int maxEventCount = depth == 1 ? 1500 : 60;
    Map<String, String> queries = new LinkedHashMap<>();
    try (SimulatedJob job = new SimulatedJob(directory, random)) {
      queries.put("base", generator.generateQuery(listInputs("x", "y", random), depth));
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
        Map<String, List<List<Object>>> events =
            Maps.toMap(
                List.of("x", "y"),
                _ ->
                    Stream.generate(() -> generator.generateEvent(time.nowMicros(), keyCount))
                        .limit(random.nextInt(random.nextBoolean() ? 4 : maxEventCount))
                        .toList());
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
