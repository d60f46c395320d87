package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which events an output with {@code allowed_lateness} rejects. Its name is {@code result}. */
@Timeout(300)
class AllowedLatenessTest {
  private static final String CREATE_VIEW =
      "CREATE MATERIALIZED VIEW result WITH (allowed_lateness = '1 minute') AS ";
  private static final String COUNT_BY_HOUR =
      "SELECT window_start, count(*) AS n FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY 1";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
  private StubKafkaBroker scans;
  private StubKafkaBroker orders;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startBrokers() throws IOException {
    scans = new StubKafkaBroker();
    orders = new StubKafkaBroker();
    session = cluster.openSession("master-1");
    runSql(session, "CREATE SCHEMA s%1$d; SET search_path = s%1$d".formatted(++schemaCount));
    createSource("scans", scans, "1 hour");
    createSource("orders", orders, "0 seconds");
  }

  @AfterEach
  void stopBrokers() throws IOException {
    if (!runSql(
            session,
            "SELECT 1 FROM pg_tables WHERE tablename = 'final_times' AND schemaname = current_schema()")
        .isEmpty()) {
      runSql(session, "DROP SINK IF EXISTS result FORCE");
    }
    runSql(session, "DROP SOURCE scans CASCADE; DROP SOURCE orders CASCADE");
    session.close();
    scans.close();
    orders.close();
  }

  @Test
  void idleSourceKeepsItsDelayAndFollowsOtherSourceAfterRestart() {
    runSql(
        session,
        """
        CREATE TABLE final_times (ts timestamp, n bigint);
        CREATE SINK result INTO final_times WITH (allowed_lateness = '1 minute') AS
        SELECT ts, count(*) FROM (SELECT ts FROM scans UNION ALL SELECT ts FROM orders) u GROUP BY 1
        """);
    sendEvent(scans, "2020-01-01 08:00");
    sendEvent(orders, "2020-01-01 12:00");
    runSql(session, "PAUSE JOB result; RESUME JOB result");
    waitUntil(() -> !runSql(session, "TABLE final_times").isEmpty());
    sendEvent(scans, "2020-01-01 11:10");
    sendEvent(scans, "2020-01-01 10:50");
    assertThat(listRejectedTimes()).containsExactly("2020-01-01 10:50");
  }

  /** A load of over 3 s replaces the output's readers. A faster one only misses that case. */
  @Test
  void idleSourceFollowsOtherSourceWhileSlowLookupIsLoadedRepeatedly() {
    runSql(
        session,
        """
        CREATE TABLE routes AS SELECT id::text AS name FROM generate_series(1, 1000000) id;
        CREATE TABLE final_times (ts timestamp, n bigint);
        CREATE SINK result INTO final_times WITH (allowed_lateness = '1 minute') AS
        SELECT ts, count(digest) FROM (SELECT ts FROM scans UNION ALL SELECT ts FROM orders) u
        CROSS JOIN (SELECT max(md5(repeat(name, 300))) AS digest FROM routes) r GROUP BY 1
        """);
    sendEvent(scans, "2020-01-01 08:00");
    sendEvent(orders, "2020-01-01 12:00");
    waitUntil(() -> {
      runSql(session, "INSERT INTO routes VALUES ('new')");
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      return !runSql(session, "TABLE final_times").isEmpty();
    });
    assertThat(runSql(session, "SELECT n FROM final_times")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH (allowed_lateness = '1 minute') AS SELECT ts, count(*) FROM orders GROUP BY 1",
        "WITH (allowed_lateness = '1 minute') AS SELECT DISTINCT ON (ts::date) ts, 1 FROM orders ORDER BY ts::date, ts",
        "AS SELECT ts, 1 FROM orders WHERE ts < now() - INTERVAL '1000000 hours'"
      })
  void dropOfASinkWithPendingRowsNeedsForce(String definition) {
    runSql(session, "CREATE TABLE final_times (ts timestamp, n bigint)");
    runSql(session, "CREATE SINK result INTO final_times " + definition);
    sendEvent(orders, "2020-01-01 12:00");
    for (String sql : List.of("DROP SINK result", "DROP SOURCE orders CASCADE")) {
      assertThatThrownBy(() -> runSql(session, sql)).hasMessageContaining("pending rows");
    }
    runSql(session, "DROP SINK result FORCE");
  }

  @Test
  void sinkWhoseRowsAreAllFinalNeedsNoForce() {
    runSql(
        session,
        """
        CREATE TABLE final_times (ts timestamp, n bigint);
        CREATE SINK result INTO final_times WITH (allowed_lateness = '1 minute') AS
        SELECT ts, count(*) FROM orders WHERE extract(hour FROM ts) < 13 GROUP BY 1
        """);
    sendEvent(orders, "2020-01-01 12:00");
    sendEvent(orders, "2020-01-01 14:00");
    waitUntil(() -> !runSql(session, "TABLE final_times").isEmpty());
    runSql(session, "DROP SINK result");
  }

  @Test
  void futureEventDoesNotAdvanceWatermark() {
    runSql(session, CREATE_VIEW + COUNT_BY_HOUR);
    sendEvent(scans, "2020-01-01 12:00");
    sendEvent(scans, "2999-01-01 00:00");
    sendEvent(scans, "2020-01-01 11:10");
    sendEvent(scans, "2020-01-01 08:00");
    assertThat(listRejectedTimes()).containsExactly("2020-01-01 08:00");
  }

  @Test
  void eventThatIsLateForOneHopWindowIsInNone() {
    runSql(
        session,
        CREATE_VIEW
            + "SELECT window_end, array_agg(ts) AS times FROM TABLE(HOP(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '10' MINUTE)) GROUP BY 1");
    sendEvent(orders, "2020-01-01 12:00");
    sendEvent(orders, "2020-01-01 11:55");
    assertThat(listRejectedTimes()).containsExactly("2020-01-01 11:55");
    assertThat(runSql(session, "SELECT sum(cardinality(times)) FROM result")).containsExactly("10");
  }

  @Test
  void joinedViewDoesNotHoldWatermark() {
    runSql(session, "CREATE TABLE limits AS SELECT 1::bigint AS n");
    runSql(session, "CREATE MATERIALIZED VIEW open_limits AS TABLE limits");
    runSql(
        session,
        CREATE_VIEW + "SELECT * FROM (%s) c JOIN open_limits USING (n)".formatted(COUNT_BY_HOUR));
    sendEvent(scans, "2020-01-01 12:00");
    sendEvent(scans, "2020-01-01 08:00");
    assertThat(listRejectedTimes()).containsExactly("2020-01-01 08:00");
  }

  private void createSource(String name, StubKafkaBroker broker, String delay) {
    runSql(
        session,
        "CREATE SOURCE %s (ts timestamp, WATERMARK FOR ts AS ts - INTERVAL '%s') WITH (%s, checkpoint_interval = '100 milliseconds')"
            .formatted(name, delay, broker.formatSourceOptions()));
  }

  /** Returns once the watermark that follows from the event applies to the next one. */
  private void sendEvent(StubKafkaBroker broker, String time) {
    broker.appendEvent("{\"ts\": \"%s\"}".formatted(time));
    String offsets = " FROM system.source_offsets WHERE view_name = 'result'";
    waitUntil(() ->
        runSql(session, "SELECT bool_and(committed_offset = end_offset)::text" + offsets)
            .equals(List.of("true")));
    Set<List<String>> checkpointIds = new HashSet<>();
    waitUntil(() -> {
      checkpointIds.add(runSql(session, "SELECT max(checkpoint_id)" + offsets));
      return checkpointIds.size() > 2;
    });
  }

  private List<String> listRejectedTimes() {
    return runSql(session, "SELECT payload::jsonb ->> 'ts' FROM result_errors");
  }
}
