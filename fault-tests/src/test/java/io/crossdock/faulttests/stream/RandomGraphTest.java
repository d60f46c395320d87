package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Applies random statements to a changing graph of views and Kafka sinks while events arrive, and
 * compares each output with its batch query. Every relation has the columns k and v.
 */
class RandomGraphTest {
  private static final long SEED = Long.getLong("crossdock.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("crossdock.roundCount", 5);
  private static final int STATEMENTS_PER_ROUND = 25;
  private static final List<String> SOURCES = List.of("s0", "s1", "s2");
  private static final List<String> REVISED_INPUTS = List.of("upserts", "t0", "t1");
  private static final List<String> QUERIES =
      List.of(
          "SELECT k, v FROM %s WHERE v %% 3 <> 0",
          "SELECT k, count(*) AS v FROM %s GROUP BY k",
          "SELECT v %% 7 AS k, max(k + v) AS v FROM %s GROUP BY 1 HAVING count(*) %% 3 > 0",
          "SELECT min(k) AS k, count(*) AS v FROM %s",
          "SELECT DISTINCT k, v %% 5 AS v FROM %s",
          "SELECT DISTINCT ON (k) k, v FROM %s ORDER BY k, v DESC",
          "SELECT k, v FROM %s UNION ALL SELECT v %% 9, k FROM %s WHERE k < 9",
          "SELECT a.k, count(b.v) AS v FROM %s a LEFT JOIN %s b ON a.v = b.v GROUP BY a.k",
          "SELECT k, v FROM %s a WHERE NOT EXISTS (SELECT 1 FROM %s b WHERE b.v = a.v + 1)");

  private final Random random = new Random(SEED);
  private final Map<String, String> queries = new LinkedHashMap<>();
  private final Map<String, SinkTopic> topics = new LinkedHashMap<>();
  private final Set<String> tableReaderNames = new HashSet<>(Set.of("t0", "t1"));
  private final List<String> statements = new ArrayList<>();
  private StreamFixture fixture;

  @Test
  void everyOutputEqualsItsQuery() throws Exception {
    try (StreamFixture started = new StreamFixture("random-graph", "--masters=1", "--workers=3")) {
      fixture = started;
      for (String source : SOURCES) {
        fixture.createSource(source, 2, "k BIGINT, v BIGINT");
      }
      fixture.createTopic("upserts", 2);
      fixture.executeSql(
          fixture.formatCreateSource(
              "upserts", "upserts", "k BIGINT PRIMARY KEY, v BIGINT", "envelope = 'upsert'"),
          "CREATE TABLE t0 (k BIGINT, v BIGINT) WITH (update_mode = 'merge-on-read')",
          "CREATE TABLE t1 (k BIGINT, v BIGINT)");
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int i = 0; i < STATEMENTS_PER_ROUND; i++) {
          sendEvents();
          changeRows();
          executeSql(generateStatement());
          queries.keySet().retainAll(fixture.queryRows("SELECT name FROM system.streams"));
          // The next statement then aborts some checkpoints, and follows others.
          Thread.sleep(random.nextInt(600));
        }
        verifyOutputs();
      }
    }
  }

  private void sendEvents() throws Exception {
    fixture.sendEvents(
        pickElement(SOURCES),
        random.nextInt(2),
        Stream.generate(() ->
                "{'ts': '2026-01-01', 'k': %d, 'v': %d}"
                    .formatted(random.nextInt(30), random.nextInt(300)))
            .limit(12)
            .toArray(String[]::new));
  }

  private void changeRows() throws Exception {
    for (int i = 0; i < 4; i++) {
      fixture.sendChange(
          "upserts",
          random.nextInt(2),
          Integer.toString(random.nextInt(30)),
          random.nextInt(4) == 0 ? null : "{'v': %d}".formatted(random.nextInt(300)));
    }
    fixture.executeSql(
        pickElement(
                List.of(
                    "INSERT INTO %s SELECT n, n * %d FROM generate_series(1, 30) t (n)",
                    "UPDATE %s SET v = v + 1 WHERE k = %d", "DELETE FROM %s WHERE v %% 11 = %d"))
            .formatted(pickElement(List.of("t0", "t1")), random.nextInt(10)));
  }

  private String generateStatement() throws Exception {
    List<String> views =
        queries.keySet().stream().filter(name -> !topics.containsKey(name)).toList();
    List<String> outputs = List.copyOf(queries.keySet());
    return switch (views.isEmpty() ? -1 : random.nextInt(12)) {
      case 0, 1 -> "PAUSE JOB " + pickElement(outputs);
      case 2 -> "RESUME JOB " + pickElement(outputs);
      case 3, 4 ->
          "ALTER MATERIALIZED VIEW %s SET (parallelism = %d)"
              .formatted(pickElement(views), 1 + random.nextInt(4));
      case 5 -> "CALL system.expire_snapshots('%s')".formatted(pickElement(views));
      case 6, 7 -> "DROP MATERIALIZED VIEW %s CASCADE".formatted(pickElement(views));
      case 8 -> generateCreate(REVISED_INPUTS);
      default -> generateCreate((views.isEmpty() || random.nextInt(3) == 0) ? SOURCES : views);
    };
  }

  private String generateCreate(List<String> inputs) throws Exception {
    String name = "output_" + statements.size();
    List<String> inputNames = List.of(pickElement(inputs), pickElement(inputs));
    String query = pickElement(QUERIES).formatted(inputNames.toArray());
    if (!Collections.disjoint(inputNames, tableReaderNames)) {
      tableReaderNames.add(name);
    }
    // A sink of plain events would publish the last row of each key.
    if (random.nextInt(4) > 0 || query.matches("SELECT k, v FROM s. WHERE.*")) {
      queries.put(name, query);
      return "CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query);
    }
    queries.put(
        name,
        "SELECT to_json(r) FROM (SELECT k, max(v) AS v FROM (%s) q GROUP BY k HAVING count(*) = 1) r"
            .formatted(query));
    topics.put(name, new SinkTopic(fixture, name, 2));
    return topics.get(name).formatCreateSink(query, "envelope = 'upsert'", "key = 'k'");
  }

  private void verifyOutputs() throws Exception {
    fixture.assertRows("SELECT name, error FROM system.streams WHERE state = 'failed'");
    for (String name :
        fixture.queryRows("SELECT name FROM system.streams WHERE state = 'paused' ORDER BY name")) {
      executeSql("RESUME JOB " + name);
    }
    for (String name : queries.keySet()) {
      // A table has no offsets that show whether an output has its last commit.
      Multiset<String> expectedRows = HashMultiset.create(fixture.queryRows(queries.get(name)));
      Callable<Collection<String>> reader =
          () ->
              topics.containsKey(name)
                  ? topics.get(name).readLatestValues()
                  : fixture.queryRows("SELECT * FROM " + name);
      String description = "%s with seed %d, after %s".formatted(name, SEED, statements);
      if (tableReaderNames.contains(name)) {
        TestCluster.waitUntil(
            description + " has the rows " + expectedRows,
            () -> HashMultiset.create(reader.call()).equals(expectedRows));
        continue;
      }
      // An output of empty topics has their end offsets before its first checkpoint.
      fixture.waitForCheckpoints(name, 1);
      fixture.waitUntilCommitted(name);
      assertThat(reader.call()).as(description).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  private void executeSql(String sql) throws Exception {
    statements.add(sql);
    try {
      fixture.executeSql(sql);
    } catch (SQLException e) {
      // An erasure commits, and then names the paused outputs.
      if (!String.valueOf(e.getMessage()).contains("the snapshots have expired")) {
        throw e;
      }
    }
  }

  private String pickElement(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
