package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.testing.NestedQueryGenerator;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.SQLException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares random views with their batch queries after each round of events. Between rounds the job
 * restores its state, sometimes after the loss of a worker and its disk, or with another
 * parallelism. A longer run: {@code -DfirstSeed=100 -DseedCount=50 -DviewCount=100}.
 */
class RandomViewTest {
  private static final int VIEW_COUNT = Integer.getInteger("viewCount", 20);
  private static final int ROUND_COUNT = 4;
  private static final int PARTITION_COUNT = 3;
  private static final String COUNT_LAGGING_VIEWS =
      "SELECT count(*) FROM system.streams WHERE (SELECT bool_and(committed_offset IS NOT DISTINCT FROM end_offset AND checkpoint_id IS NOT NULL) FROM system.source_offsets WHERE view_name = name) IS NOT TRUE";

  /**
   * The generators of one seed.
   *
   * @param queryGenerator receives the sources and the existing views
   */
  private record Workload(
      int sourceCount,
      String columns,
      BiFunction<List<String>, List<String>, String> queryGenerator,
      Supplier<String> optionGenerator,
      Supplier<String> eventGenerator) {}

  @Test
  void viewsEqualTheirBatchQueries() throws Exception {
    try (StreamFixture fixture = new StreamFixture("stream-random", "--masters=1")) {
      fixture.executeSql("CREATE TABLE dimension AS " + RandomViewGenerator.DIMENSION_QUERY);
      long firstSeed = Long.getLong("firstSeed", 0);
      for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 2); seed++) {
        compareViews(fixture, seed, createAggregations(seed));
        compareViews(fixture, seed, createNestedQueries(seed));
        System.out.printf("Seed %d: %d views equal their batch queries%n", seed, 2 * VIEW_COUNT);
      }
    }
  }

  /**
   * The views start with empty inputs. Each input revises its rows, so that the changes of the
   * table revise the result.
   */
  @Test
  void subqueriesEqualTheirBatchQueriesThroughTableChangesAndErasures() throws Exception {
    try (StreamFixture fixture = new StreamFixture("stream-random-tables", "--masters=1")) {
      long firstSeed = Long.getLong("firstSeed", 0);
      for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 1); seed++) {
        compareSubqueries(fixture, seed);
      }
    }
  }

  private static void compareSubqueries(StreamFixture fixture, long seed) throws Exception {
    NestedQueryGenerator generator = new NestedQueryGenerator(new Random(seed));
    Supplier<String> eventGenerator = createNestedQueries(seed).eventGenerator();
    String source = "subquery_events_" + seed;
    fixture.createSource(source, PARTITION_COUNT, NestedQueryGenerator.COLUMNS);
    fixture.executeSql(
        "CREATE TABLE stored (ts TIMESTAMP, %s)".formatted(NestedQueryGenerator.COLUMNS));
    List<String> inputs =
        List.of(
            "stored", "(SELECT * FROM %s WHERE ts > now() - INTERVAL '99' YEAR)".formatted(source));
    Map<String, String> queries = new LinkedHashMap<>();
    while (queries.size() < VIEW_COUNT / 2) {
      String view = "view_%d_%d".formatted(seed, queries.size());
      queries.put(view, generator.generateSubqueries(inputs, 1));
      fixture.executeSql("CREATE MATERIALIZED VIEW %s AS %s".formatted(view, queries.get(view)));
    }
    String insert = "INSERT INTO stored SELECT ts, k % 20, s, v, d FROM " + source;
    for (String change :
        List.of(insert, "UPDATE stored SET k = v % 7 WHERE v < 50", "DELETE FROM stored", insert)) {
      waitForEqualRows(fixture, queries);
      fixture.sendEvents(
          source, 0, Stream.generate(eventGenerator).limit(20).toArray(String[]::new));
      fixture.executeSql(change);
      if (change.startsWith("DELETE")) {
        waitForEqualRows(fixture, queries);
        for (String view : queries.keySet()) {
          fixture.executeSql("CALL system.expire_snapshots('%s')".formatted(view));
        }
      }
    }
    waitForEqualRows(fixture, queries);
    fixture.executeSql("DROP SOURCE %s CASCADE".formatted(source), "DROP TABLE stored CASCADE");
  }

  private static void waitForEqualRows(StreamFixture fixture, Map<String, String> queries)
      throws Exception {
    for (Map.Entry<String, String> view : queries.entrySet()) {
      String difference = StreamGraphRecoveryTest.formatDifference(view.getKey(), view.getValue());
      fixture.waitForRows(difference, "0");
    }
  }

  private static Workload createAggregations(long seed) {
    RandomViewGenerator generator = new RandomViewGenerator(seed);
    return new Workload(
        1,
        RandomViewGenerator.COLUMNS,
        (sources, _) -> generator.generateQuery(sources.getFirst(), "dimension"),
        generator::generateOptions,
        generator::generateEvent);
  }

  private static Workload createNestedQueries(long seed) {
    Random random = new Random(seed);
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    return new Workload(
        2,
        NestedQueryGenerator.COLUMNS,
        (sources, views) ->
            views.size() % 4 == 3
                ? generator.generateQuery(views, 1)
                : generator.generateQuery(sources, 2),
        new RandomViewGenerator(seed)::generateOptions,
        () -> {
          List<Object> values =
              generator.generateEvent(TimeUnit.MINUTES.toMicros(random.nextInt(60)), 400);
          return "{'ts': '%s', 'k': %s, 's': %s, 'v': %s, 'd': %s}"
              .formatted(
                  Instant.EPOCH.plusNanos(1000 * (long) values.get(0)),
                  values.get(1),
                  values.get(2) == null ? null : "'" + values.get(2) + "'",
                  values.get(3),
                  values.get(4));
        });
  }

  private static void compareViews(StreamFixture fixture, long seed, Workload workload)
      throws Exception {
    Random random = new Random(seed);
    Random rescaleRandom = new Random(~seed);
    List<String> sources =
        IntStream.range(0, workload.sourceCount())
            .mapToObj(index -> "events_%d_%d_%d".formatted(seed, workload.sourceCount(), index))
            .toList();
    for (String source : sources) {
      fixture.createSource(source, PARTITION_COUNT, workload.columns());
    }
    Map<String, String> queries = new LinkedHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      // The last views start behind the others.
      while (queries.size() < (round < 2 ? VIEW_COUNT - 4 : VIEW_COUNT)) {
        String view = "view_" + queries.size();
        queries.put(view, workload.queryGenerator().apply(sources, List.copyOf(queries.keySet())));
        String sql =
            "CREATE MATERIALIZED VIEW %s WITH (%s) AS %s"
                .formatted(view, workload.optionGenerator().get(), queries.get(view));
        assertThatCode(() -> fixture.executeSql(sql))
            .as("seed %d: %s", seed, sql)
            .doesNotThrowAnyException();
      }
      for (int send = 0; send < 3; send++) {
        fixture.sendEvents(
            sources.get((round + send) % sources.size()),
            random.nextInt(PARTITION_COUNT),
            Stream.generate(workload.eventGenerator())
                .limit(1 + random.nextInt(random.nextBoolean() ? 10 : 1500))
                .toArray(String[]::new));
        if (send == 1 && round == 1 && seed % 4 == 0) {
          fixture.getCluster().destroyNode("worker-1");
          fixture.getCluster().startNodes("worker-1");
        } else if (random.nextInt(3) == 0) {
          fixture.executeSql("PAUSE JOB view_0", "RESUME JOB view_0");
          for (String view : queries.keySet()) {
            if (rescaleRandom.nextInt(3) == 0) {
              fixture.executeSql(
                  "ALTER MATERIALIZED VIEW %s SET (parallelism = %d)"
                      .formatted(view, 1 + rescaleRandom.nextInt(7)));
            }
          }
        } else {
          fixture.waitForCheckpoints("view_0", 1);
        }
      }
      try (SqlClient client = new SqlClient(fixture.getCluster()::openConnection)) {
        // One query covers all views; a query per view would dominate a long run.
        TestCluster.waitUntil(
            "every view has committed every event",
            () -> querySortedRows(client, COUNT_LAGGING_VIEWS).equals(List.of("0")));
        for (Map.Entry<String, String> view : queries.entrySet()) {
          assertThat(querySortedRows(client, "SELECT * FROM " + view.getKey()))
              .as("seed %d, round %d: %s", seed, round, view.getValue())
              .isEqualTo(querySortedRows(client, view.getValue()));
        }
      }
    }
    assertThat(fixture.queryRows("SELECT reason FROM view_0_errors")).isEmpty();
    for (String source : sources) {
      fixture.executeSql("DROP SOURCE %s CASCADE".formatted(source));
    }
  }

  private static List<String> querySortedRows(SqlClient client, String sql) throws SQLException {
    return client.mapRows(sql, TestCluster::formatRow).stream().sorted().toList();
  }
}
