package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.storage.Counter;
import io.crossdock.vector.memory.MemoryClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries that reuse partial aggregates with the same queries without reuse. */
@Timeout(600)
class AggregateReuseTest {
  private static final int ROWS_PER_FILE = 60_000;
  private static final int INITIAL_FILE_COUNT = 8;

  /** {@code $range} stands for a condition on the event time. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(amount), min(label), avg(ratio), stddev(ratio) FROM events WHERE $range",
          "SELECT label, count(*) FILTER (WHERE amount > 40), max(id) FROM events WHERE $range AND hub_id <> 3 GROUP BY 1",
          "SELECT date_trunc('day', created), sum(amount) FROM events WHERE $range GROUP BY 1",
          "SELECT label, hub_id, sum(amount) FROM events WHERE $range GROUP BY ROLLUP (1, 2)",
          "SELECT region, sum(amount) FROM events JOIN hubs USING (hub_id) WHERE $range AND region <> 'r1' GROUP BY 1",
          "SELECT region, sum(amount) FROM (SELECT hub_id, amount FROM events WHERE $range UNION ALL SELECT dock_id, 1 FROM events) u JOIN hubs USING (hub_id) GROUP BY 1",
          "SELECT region, label, count(*) FROM events LEFT JOIN hubs USING (hub_id) WHERE $range GROUP BY 1, 2",
          "SELECT sum(amount) FROM events WHERE $range AND hub_id NOT IN (SELECT hub_id FROM hubs WHERE region = 'r2')");

  private enum Change {
    APPEND,
    DELETE,
    UPDATE,
    UPDATE_DIMENSION,
    REPLACE_COLUMN,
    SWAP_COLUMN_NAMES,
    ROLL_BACK_SNAPSHOT,
    ROLL_BACK_TRANSACTION,
    REWRITE_FILES,
    TIME_ZONE,
    WORKER_LOSS
  }

  @TempDir Path directory;
  private InProcessCluster cluster;
  private Session session;

  /** A limit on operator memory disables the reuse. */
  private Session referenceSession;

  private int rowCount;

  @BeforeEach
  void createTables() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    referenceSession = cluster.openSession("master-1");
    runSql(referenceSession, "SET operator_memory_kb = 1000000");
    runSql(
        session,
        """
        CREATE TABLE events (id int, created timestamptz, hub_id int, dock_id int, label text, amount numeric(9, 2), ratio float8, due text);
        CREATE TABLE hubs AS SELECT i AS hub_id, 'r' || i % 4 AS region FROM generate_series(0, 40) t(i)
        """);
    for (int i = 0; i < INITIAL_FILE_COUNT; i++) {
      appendFile();
    }
  }

  @AfterEach
  void stopCluster() {
    session.close();
    referenceSession.close();
    cluster.close();
  }

  private void appendFile() {
    runSql(
        session,
        """
        INSERT INTO events (id, created, hub_id, dock_id, label, amount, ratio, due)
        SELECT i, to_timestamp(i), nullif(i %% 47, 5), i %% 31, nullif('l' || i %% 7, 'l0'), i %% 997 * 0.1, sqrt(i::float8), 'now'
        FROM generate_series(%d, %d) t(i)
        """
            .formatted(rowCount, rowCount + ROWS_PER_FILE - 1));
    rowCount += ROWS_PER_FILE;
  }

  private static long getHitCount() {
    return Counter.readValues().getOrDefault("aggregate_cache_hit_count", 0L);
  }

  /** Returns the number of cache hits. */
  private long compareResults(String sql) {
    long initialHitCount = getHitCount();
    List<String> expectedRows = runSql(referenceSession, sql);
    assertThat(runSql(session, sql).stream().sorted().toList())
        .as(sql)
        .isEqualTo(expectedRows.stream().sorted().toList());
    return getHitCount() - initialHitCount;
  }

  private long repeatQuery(String sql) {
    long hitCount = 0;
    for (int i = 0; i < 5; i++) {
      hitCount += compareResults(sql);
    }
    return hitCount;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void returnsEqualResultsAcrossChanges(long seed) throws IOException {
    Random random = new Random(seed + Long.getLong("crossdock.seed", 0));
    List<Change> changes = new ArrayList<>(List.of(Change.values()));
    Collections.shuffle(changes, random);
    changes.addFirst(Change.APPEND);
    for (Change change : changes) {
      applyChange(change, random);
      for (String query : QUERIES) {
        long hitCount = 0;
        for (int i = 0; i < 3 || (hitCount == 0 && i < 10); i++) {
          String range =
              "created >= to_timestamp(%d) AND created < to_timestamp(%d)"
                  .formatted(
                      random.nextInt(2 * ROWS_PER_FILE) - ROWS_PER_FILE / 2,
                      rowCount + ROWS_PER_FILE / 2 - random.nextInt(ROWS_PER_FILE));
          // A rewrite can spread each time range over all files.
          hitCount +=
              compareResults(
                  query.replace(
                      "$range", i < 3 ? range : "created >= to_timestamp(-%d)".formatted(i)));
        }
        assertThat(hitCount).as("hits after %s: %s", change, query).isPositive();
      }
    }
  }

  private void applyChange(Change change, Random random) throws IOException {
    String someRows = "id / 5000 = " + random.nextInt(rowCount / 5000);
    switch (change) {
      case APPEND -> appendFile();
      case DELETE -> runSql(session, "DELETE FROM events WHERE " + someRows);
      case UPDATE -> runSql(session, "UPDATE events SET amount = amount + 1 WHERE " + someRows);
      case UPDATE_DIMENSION ->
          runSql(session, "UPDATE hubs SET region = 'r2' WHERE hub_id % 5 = " + random.nextInt(5));
      case REPLACE_COLUMN ->
          runSql(
              session,
              "ALTER TABLE events DROP COLUMN ratio; ALTER TABLE events ADD COLUMN ratio float8");
      case SWAP_COLUMN_NAMES ->
          runSql(
              session,
              """
              ALTER TABLE events RENAME COLUMN hub_id TO swapped_id;
              ALTER TABLE events RENAME COLUMN dock_id TO hub_id;
              ALTER TABLE events RENAME COLUMN swapped_id TO dock_id
              """);
      case ROLL_BACK_SNAPSHOT -> {
        String snapshotId =
            runSql(
                    session,
                    "SELECT snapshot_id FROM \"events$snapshots\" WHERE valid_until IS NULL")
                .getFirst();
        runSql(session, "DELETE FROM events WHERE " + someRows);
        repeatQuery(QUERIES.getFirst().replace("$range", "created >= to_timestamp(0)"));
        runSql(session, "CALL system.rollback_to_snapshot('events', %s)".formatted(snapshotId));
      }
      case ROLL_BACK_TRANSACTION -> {
        runSql(
            session,
            "BEGIN; DELETE FROM hubs WHERE hub_id < 9; DELETE FROM events WHERE " + someRows);
        for (int i = 0; i < 2; i++) {
          QUERIES.forEach(
              query -> runSql(session, query.replace("$range", "created >= to_timestamp(0)")));
        }
        runSql(session, "ROLLBACK");
      }
      case REWRITE_FILES -> runSql(session, "INSERT OVERWRITE events SELECT * FROM events");
      case TIME_ZONE -> {
        runSql(session, "SET TIME ZONE 'Asia/Kolkata'");
        runSql(referenceSession, "SET TIME ZONE 'Asia/Kolkata'");
      }
      case WORKER_LOSS -> {
        cluster.stopWorker("worker-1");
        cluster.startWorker("worker-3");
      }
    }
  }

  @Test
  void reusesTheFilesInsideASlidingRange() {
    long hitCount = 0;
    for (int start = 1; start <= 5; start++) {
      hitCount =
          Math.max(
              hitCount,
              compareResults(
                  QUERIES
                      .getFirst()
                      .replace("$range", "created >= to_timestamp(%d)".formatted(start))));
    }
    assertThat(hitCount).isGreaterThanOrEqualTo(INITIAL_FILE_COUNT / 2);
  }

  @Test
  void doesNotReuseUnderALimitOnOperatorMemory() {
    long initialHitCount = getHitCount();
    for (int i = 0; i < 5; i++) {
      runSql(referenceSession, "SELECT sum(amount) FROM events");
    }
    assertThat(getHitCount()).isEqualTo(initialHitCount);
  }

  @Test
  void countsOtherInputsOnce() {
    for (String input :
        List.of(
            "SELECT 7",
            "SELECT hub_id FROM hubs",
            "SELECT max(id) FROM events",
            "SELECT * FROM generate_series(1, 300000)")) {
      repeatQuery(
          "SELECT count(*), sum(id) FROM (SELECT id FROM events UNION ALL %s) u".formatted(input));
    }
    repeatQuery("SELECT region, count(*) FROM events FULL JOIN hubs USING (hub_id) GROUP BY 1");
    repeatQuery("SELECT count(*) FROM (SELECT id FROM events LIMIT 100000) t");
  }

  @Test
  void finishesAJoinWithAnEmptyBuild() {
    runSql(session, "SET statement_timeout = '20s'");
    repeatQuery(
        "SELECT count(*), sum(amount) FROM events JOIN hubs USING (hub_id) WHERE region = 'r15'");
  }

  @Test
  void doesNotStoreManyGroups() {
    assertThat(
            repeatQuery(
                "SELECT id % 20000, sum(amount) FROM events GROUP BY 1 HAVING max(id) % 999 = 0"))
        .isZero();
  }

  @Test
  void doesNotReuseValuesOfAnotherTime() {
    for (String expression :
        List.of(
            "due::timestamptz", "now() - created", "ratio + random()", "ARRAY[due]::timestamp[]")) {
      List<String> results = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        results.addAll(
            runSql(
                session, "SELECT max(%s) FROM events WHERE id %% 999 = 0".formatted(expression)));
      }
      assertThat(results).as(expression).doesNotHaveDuplicates();
    }
    assertThat(repeatQuery("SELECT count(age(created)) FROM events WHERE id % 999 = 0")).isZero();
  }

  @Test
  void appliesThePrivilegesAndTheNameOfEachRole() {
    runSql(
        session,
        """
        CREATE USER l1 PASSWORD 'first-password';
        CREATE VIEW own_events AS SELECT amount FROM events WHERE current_user IN (label, 'admin');
        GRANT SELECT ON own_events TO l1
        """);
    assertThat(repeatQuery("SELECT sum(amount) FROM events")).isPositive();
    assertThat(repeatQuery("SELECT sum(amount) FROM own_events")).isPositive();
    try (Session user = cluster.openSession("master-1", "l1")) {
      assertSqlState(user, "SELECT sum(amount) FROM events", "42501");
      for (int i = 0; i < 4; i++) {
        assertThat(runSql(user, "SELECT sum(amount) FROM own_events"))
            .isEqualTo(
                runSql(referenceSession, "SELECT sum(amount) FROM events WHERE label = 'l1'"));
      }
    }
  }

  @Test
  void erasureRemovesTheStates() {
    assertThat(repeatQuery(QUERIES.get(5).replace("$range", "true"))).isPositive();
    runSql(session, "TRUNCATE hubs; TRUNCATE events");
    runSql(session, "CALL system.expire_snapshots('hubs'); CALL system.expire_snapshots('events')");
    waitUntil(() -> getCacheBytes("worker-1") + getCacheBytes("worker-2") == 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE events, docks",
        "TRUNCATE events, docks; CALL system.expire_snapshots('events'); CALL system.expire_snapshots('docks')"
      })
  void deletionRemovesColumnsStatesAndHashTables(String statements) {
    runSql(
        session,
        "CREATE TABLE docks AS SELECT i AS dock_id, i % 4 AS lane FROM generate_series(0, 20000) t(i)");
    long initialHitCount = Counter.readValues().getOrDefault("hash_table_cache_hit_count", 0L);
    repeatQuery("SELECT lane, sum(amount) FROM events JOIN docks USING (dock_id) GROUP BY 1");
    assertThat(Counter.readValues().get("hash_table_cache_hit_count"))
        .isGreaterThan(initialHitCount);
    for (String statement : statements.split("; ", -1)) {
      runSql(session, statement);
    }
    waitUntil(() -> getCacheBytes("worker-1") + getCacheBytes("worker-2") == 0);
  }

  private long getCacheBytes(String workerName) {
    return cluster.getWorker(workerName).getContext().memoryPool().getUsedBytes(MemoryClass.CACHE);
  }
}
