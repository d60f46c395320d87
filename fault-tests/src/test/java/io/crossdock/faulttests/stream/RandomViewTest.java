package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares random views with their batch queries after each round of events. Between rounds the job
 * restores its state, sometimes after the loss of a worker and its disk. A longer run: {@code
 * -DfirstSeed=100 -DseedCount=50}.
 */
class RandomViewTest {
  private static final int VIEW_COUNT = 20;
  private static final int ROUND_COUNT = 4;
  private static final int PARTITION_COUNT = 3;

  @Test
  void viewsEqualTheirBatchQueries() throws Exception {
    try (StreamFixture fixture = new StreamFixture("stream-random", "--masters=1")) {
      fixture.executeSql("CREATE TABLE dimension AS " + RandomViewGenerator.DIMENSION_QUERY);
      long firstSeed = Long.getLong("firstSeed", 0);
      for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 2); seed++) {
        compareViews(fixture, seed);
      }
    }
  }

  private static void compareViews(StreamFixture fixture, long seed) throws Exception {
    RandomViewGenerator generator = new RandomViewGenerator(seed);
    Random random = new Random(seed);
    String source = "events_" + seed;
    fixture.createSource(source, PARTITION_COUNT, RandomViewGenerator.COLUMNS);
    Map<String, String> queries = new LinkedHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      // The last views start behind the others.
      while (queries.size() < (round < 2 ? VIEW_COUNT - 4 : VIEW_COUNT)) {
        String view = "view_" + queries.size();
        queries.put(view, generator.generateQuery(source, "dimension"));
        String sql =
            "CREATE MATERIALIZED VIEW %s WITH (%s) AS %s"
                .formatted(view, generator.generateOptions(), queries.get(view));
        assertThatCode(() -> fixture.executeSql(sql))
            .as("seed %d: %s", seed, sql)
            .doesNotThrowAnyException();
      }
      for (int send = 0; send < 3; send++) {
        fixture.sendEvents(
            source,
            random.nextInt(PARTITION_COUNT),
            Stream.generate(generator::generateEvent)
                .limit(1 + random.nextInt(random.nextBoolean() ? 10 : 1500))
                .toArray(String[]::new));
        if (send == 1 && round == 1 && seed % 4 == 0) {
          fixture.getCluster().destroyNode("worker-1");
          fixture.getCluster().startNodes("worker-1");
        } else if (random.nextInt(3) == 0) {
          fixture.executeSql("PAUSE JOB view_0", "RESUME JOB view_0");
        } else {
          fixture.waitForCheckpoints("view_0", 1);
        }
      }
      fixture.waitUntilCommitted(queries.keySet().toArray(String[]::new));
      for (Map.Entry<String, String> view : queries.entrySet()) {
        assertThat(fixture.queryRows("SELECT * FROM " + view.getKey()).stream().sorted().toList())
            .as("seed %d, round %d: %s", seed, round, view.getValue())
            .isEqualTo(fixture.queryRows(view.getValue()).stream().sorted().toList());
      }
    }
    assertThat(fixture.queryRows("SELECT reason FROM view_0_errors")).isEmpty();
    fixture.executeSql("DROP SOURCE %s CASCADE".formatted(source));
  }
}
