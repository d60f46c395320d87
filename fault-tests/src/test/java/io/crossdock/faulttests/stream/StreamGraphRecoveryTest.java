package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Injects faults while a join of two sources feeds a second view and Kafka sinks. Table sinks of
 * both sources commit with them, so one query compares each view with its batch query.
 */
class StreamGraphRecoveryTest {
  private static final int EVENTS_PER_SEND = 20;
  private static final String JOIN =
      "SELECT seq, id, customer FROM %s LEFT JOIN %s ON order_id = id";
  private static final String TOTALS =
      "SELECT customer, count(*) AS n, max(seq) AS last_seq FROM joined GROUP BY customer";

  /** Returns the number of committed scans, and the number of wrong rows of each view. */
  private static final String STATE_QUERY =
      "SELECT (SELECT count(*) FROM scan_history), (%s), (%s)"
          .formatted(
              formatDifference("joined", JOIN.formatted("scan_history", "order_history")),
              formatDifference("totals", TOTALS));

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong verifiedCount = new AtomicLong();
  private StreamFixture fixture;
  private TestCluster cluster;
  private SinkTopic appended;
  private SinkTopic upserted;
  private SinkTopic ordered;
  private volatile boolean isStopping;
  private List<Future<?>> tasks;

  static String formatDifference(String view, String query) {
    return "SELECT count(*) FROM ((SELECT * FROM %1$s EXCEPT ALL (%2$s)) UNION ALL ((%2$s) EXCEPT ALL SELECT * FROM %1$s)) AS difference"
        .formatted(view, query);
  }

  @BeforeEach
  void startStreams() throws Exception {
    fixture = new StreamFixture("stream-graph-recovery", "--workers=3", "--worker-memory=256MB");
    cluster = fixture.getCluster();
    fixture.createSource("scans", 2, "seq BIGINT, order_id BIGINT");
    fixture.createSource("orders", 2, "id BIGINT, customer BIGINT");
    appended = new SinkTopic(fixture, "appended", 2);
    upserted = new SinkTopic(fixture, "upserted", 2);
    ordered = new SinkTopic(fixture, "ordered", 2);
    fixture.executeSql(
        "CREATE TABLE scan_history (seq BIGINT, order_id BIGINT)",
        "CREATE TABLE order_history (id BIGINT, customer BIGINT)",
        "CREATE SINK scan_sink INTO scan_history AS SELECT seq, order_id FROM scans",
        "CREATE SINK order_sink INTO order_history AS SELECT id, customer FROM orders",
        "CREATE MATERIALIZED VIEW joined AS " + JOIN.formatted("scans", "orders"),
        "CREATE MATERIALIZED VIEW totals AS " + TOTALS,
        appended.formatCreateSink("SELECT seq FROM scans JOIN orders ON order_id = id"),
        "CREATE TABLE even_labels AS SELECT 0 AS parity, 'even' AS label",
        ordered.formatCreateSink(
            "SELECT seq / %d %% 2 AS scan_partition, seq, label FROM scans LEFT JOIN even_labels ON seq %% 2 = parity"
                .formatted(EVENTS_PER_SEND),
            "key = 'scan_partition'"),
        upserted.formatCreateSink(
            "SELECT * FROM totals", "envelope = 'upsert'", "key = 'customer'"));
    // A new output is at the offsets of the others only after it has joined them.
    for (String name : List.of("appended", "ordered", "upserted")) {
      fixture.waitForCheckpoints(name, 1);
    }
    fixture.waitForCheckpoints("totals", 3);
    tasks = List.of(executor.submit(this::produceEvents), executor.submit(this::checkStates));
    waitForProgress();
  }

  @AfterEach
  void stopCluster() {
    isStopping = true;
    executor.shutdownNow();
    fixture.close();
  }

  @Test
  void survivesWorkerFaults() throws Exception {
    for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
      cluster.destroyNode(worker);
      waitForProgress();
      cluster.startNodes(worker);
    }
    fixture.executeSql(
        "ALTER MATERIALIZED VIEW joined SET (parallelism = 5)",
        "ALTER MATERIALIZED VIEW totals SET (parallelism = 2)");
    for (String worker : List.of("worker-1", "worker-2")) {
      cluster.signalNode(worker, "STOP");
      waitForProgress();
      cluster.signalNode(worker, "CONT");
      waitForProgress();
    }
    verifyFinalState();
  }

  @Test
  void survivesMasterBrokerAndClusterRestarts() throws Exception {
    for (String master : List.of("master-1", "master-2", "master-3")) {
      cluster.killNode(master);
      waitForProgress();
      cluster.startNodes(master);
    }
    cluster.killNode("broker-1");
    cluster.startNodes("broker-1");
    waitForProgress();
    cluster.restartCluster();
    waitForProgress();
    verifyFinalState();
  }

  /** Waits until a verified state includes events that are sent after this call. */
  private void waitForProgress() throws Exception {
    long requiredCount = sentCount.get() + 2 * EVENTS_PER_SEND;
    TestCluster.waitUntil(
        "a checkpoint covers " + requiredCount + " scans",
        () -> {
          for (Future<?> task : tasks) {
            if (task.isDone()) {
              task.get();
            }
          }
          return verifiedCount.get() >= requiredCount;
        });
  }

  private void verifyFinalState() throws Exception {
    isStopping = true;
    for (Future<?> task : tasks) {
      task.get();
    }
    fixture.waitUntilCommitted("scan_sink", "order_sink", "joined", "totals");
    fixture.assertRows(STATE_QUERY, sentCount + "|0|0");
    assertThat(appended.readRecords().stream().map(ConsumerRecord::value).sorted().toList())
        .isNotEmpty()
        .isEqualTo(queryJson("SELECT seq FROM joined WHERE id IS NOT NULL"));
    assertThat(upserted.readLatestValues())
        .containsExactlyInAnyOrderElementsOf(queryJson("SELECT * FROM totals"));
    // The count of a known customer only grows.
    assertThat(
            upserted.readMessages().stream()
                .filter(message -> !message.startsWith("{'customer':null}")))
        .doesNotHaveDuplicates()
        .noneMatch(message -> message.endsWith(" null"));
    verifyKeyOrder();
  }

  /** Each key has the scans of one partition, of which every second has no match in the table. */
  private void verifyKeyOrder() throws Exception {
    List<ConsumerRecord<String, String>> records = ordered.readRecords();
    for (int partition = 0; partition < 2; partition++) {
      String key = "{\"scan_partition\":%d}".formatted(partition);
      assertThat(
              records.stream()
                  .filter(record -> record.key().equals(key))
                  .map(ConsumerRecord::value)
                  .toList())
          .isEqualTo(
              fixture.queryRows(
                  """
                  SELECT to_json(result) FROM (SELECT seq / %d %% 2 AS scan_partition, seq, label
                    FROM scan_history LEFT JOIN even_labels ON seq %% 2 = parity) AS result
                  WHERE scan_partition = %d ORDER BY seq\
                  """
                      .formatted(EVENTS_PER_SEND, partition)));
    }
  }

  private List<String> queryJson(String query) throws SQLException {
    return fixture.queryRows("SELECT to_json(result) FROM (%s) AS result".formatted(query)).stream()
        .sorted()
        .toList();
  }

  /** About half of the scans precede their order, so the join retracts their first rows. */
  private @Nullable Void produceEvents() throws Exception {
    for (int round = 0; !isStopping; round++) {
      long first = sentCount.get();
      fixture.sendEvents(
          "scans",
          round % 2,
          formatEvents(
              first,
              seq -> "'seq': %d, 'order_id': %d".formatted(seq, seq + seq * 7919 % 800 - 400)));
      fixture.sendEvents(
          "orders",
          round % 2,
          formatEvents(first, id -> "'id': %d, 'customer': %d".formatted(id, id % 37)));
      sentCount.addAndGet(EVENTS_PER_SEND);
      Thread.sleep(50);
    }
    return null;
  }

  private static String[] formatEvents(long first, LongFunction<String> fields) {
    return LongStream.range(first, first + EVENTS_PER_SEND)
        .mapToObj(fields)
        .map("{'ts': '2026-01-01', %s}"::formatted)
        .toArray(String[]::new);
  }

  private @Nullable Void checkStates() throws InterruptedException {
    while (!isStopping) {
      try {
        String state = fixture.queryRows(STATE_QUERY).getFirst();
        assertThat(state).endsWith("|0|0");
        long count = Long.parseLong(state.split("\\|")[0]);
        assertThat(count).isGreaterThanOrEqualTo(verifiedCount.getAndSet(count));
      } catch (SQLException e) {
        assertThat(e.getSQLState())
            .as(e.getMessage())
            .isNotIn("58P01", "XX001")
            .doesNotStartWith("42");
      }
      Thread.sleep(100);
    }
    return null;
  }
}
