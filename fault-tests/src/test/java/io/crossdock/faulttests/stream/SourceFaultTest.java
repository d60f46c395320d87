package io.crossdock.faulttests.stream;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.testing.StreamFixture;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test has a new source {@code events}, which reads its topic through a proxy. */
@Timeout(400)
class SourceFaultTest {
  private static final int PARTITION_COUNT = 8;
  private static final String CREATE_TOTALS =
      "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS event_count FROM events";

  private static StreamFixture fixture;
  private static int topicCount;
  private KafkaProxy proxy;
  private String topic;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("source-faults", "--masters=1", "--workers=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void createSource() throws Exception {
    String brokerAddress = fixture.getCluster().getBootstrapServers();
    proxy = new KafkaProxy(brokerAddress);
    topic = "events_" + topicCount++;
    fixture.createTopic(topic, PARTITION_COUNT);
    fixture.sendValues(topic, 1);
    fixture.executeSql(
        fixture
            .formatCreateSource("events", topic, "v INTEGER")
            .replace(brokerAddress, proxy.getAddress()));
  }

  @AfterEach
  void dropSource() throws Exception {
    fixture.executeSql("DROP SOURCE IF EXISTS events CASCADE");
    proxy.close();
  }

  @Test
  void readsBacklogOverSlowLink() throws Exception {
    String[] events =
        Collections.nCopies(1_000, "{'v': 1, 'padding': '%s'}".formatted("x".repeat(1_000)))
            .toArray(String[]::new);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      fixture.sendEvents(topic, partition, events);
    }
    proxy.limitReplyRate(1_000_000);
    fixture.executeSql(CREATE_TOTALS);
    waitUntil("the backlog is committed", () -> readCommittedCount() == 8_001);
    fixture.assertRows("SELECT * FROM totals", "8001");
  }

  /** The record needs 7 s, which exceeds the initial request timeout. */
  @Test
  void readsLargeRecordOverSlowLink() throws Exception {
    fixture.sendEvents(topic, 1, "{'v': 1, 'padding': '%s'}".formatted("x".repeat(900_000)));
    proxy.limitReplyRate(125_000);
    fixture.executeSql(CREATE_TOTALS);
    waitUntil("the record is committed", () -> readCommittedCount() == 2);
  }

  @Test
  void lagGrowsWhileWorkerCannotFetch() throws Exception {
    fixture.executeSql(CREATE_TOTALS);
    fixture.waitUntilCommitted("totals");
    proxy.discardRequests(header -> header.apiKey() == ApiKeys.FETCH);
    // Without fetches, checkpoints continue. A lag that only follows their age does not count.
    waitUntil(
        "the lag exceeds the age of the last checkpoint",
        () -> {
          fixture.sendValues(topic, 2);
          long startNanos = System.nanoTime();
          fixture.waitForCheckpoints("totals", 3);
          long lagMillis =
              queryLong(
                  "SELECT coalesce(max(lag_seconds) * 1000, 0)::bigint FROM system.source_offsets");
          return lagMillis > Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + 2_000;
        });
    proxy.discardRequests(_ -> false);
    waitUntil(
        "the lag is 0",
        () ->
            fixture
                .queryRows("SELECT max(lag_seconds) = 0 FROM system.source_offsets")
                .equals(List.of("t")));
  }

  @Test
  void queryReplacesAdminClientThatGetsNoReply() throws Exception {
    fixture.assertRows("SELECT v FROM events", "1");
    Set<String> clientIds = proxy.listClientIds();
    assertThat(clientIds).isNotEmpty();
    proxy.discardRequests(
        header -> header.apiKey() == ApiKeys.LIST_OFFSETS && clientIds.contains(header.clientId()));
    fixture.assertRows("SELECT v + 1 FROM events", "2");
  }

  @Test
  void pausesAndResumesViewByQualifiedName() throws SQLException {
    fixture.executeSql(
        "CREATE SCHEMA mart",
        CREATE_TOTALS,
        CREATE_TOTALS.replace("totals", "mart.totals"),
        "PAUSE JOB mart.totals");
    fixture.assertRows(
        "SELECT schema_name, state FROM system.streams", "mart|paused", "public|running");
    fixture.executeSql("RESUME JOB mart.totals");
    fixture.assertRows("SELECT state FROM system.streams", "running", "running");
  }

  @Test
  void recreatedTopicHasNoNegativeBacklog() throws Exception {
    fixture.executeSql(CREATE_TOTALS);
    fixture.waitUntilCommitted("totals");
    fixture.getAdmin().deleteTopics(List.of(topic)).all().get();
    fixture.createTopic(topic, PARTITION_COUNT + 1);
    List<String> counts = new ArrayList<>();
    waitUntil(
        "the new topic is listed",
        () ->
            counts.addAll(
                fixture.queryRows(
                    "SELECT count(*) FILTER (WHERE end_offset < committed_offset) FROM system.source_offsets HAVING count(*) > "
                        + PARTITION_COUNT)));
    assertThat(counts).as("partitions with a negative backlog").containsExactly("0");
  }

  @Test
  void masterClosesClientOfDroppedSource() throws Exception {
    fixture.assertRows("SELECT v FROM events", "1");
    fixture.executeSql("DROP SOURCE events");
    waitUntil("the broker has no connection", () -> proxy.listClientIds().isEmpty());
  }

  @Test
  void refusesToDropSecretOfSource() throws Exception {
    fixture.executeSql(
        "CREATE SECRET kafka_password AS 'unused'",
        fixture.formatCreateSource(
            "secured",
            topic,
            "v INTEGER",
            "sasl_username = 'etl'",
            "sasl_password = SECRET kafka_password"),
        "ALTER SECRET kafka_password AS 'changed'");
    fixture.assertRefused("DROP SECRET kafka_password", "2BP01");
    fixture.executeSql("BEGIN", "DROP SOURCE secured", "DROP SECRET kafka_password", "COMMIT");
  }

  @Test
  void releasesMemoryOfLargeEvent() throws Exception {
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.createProducer(Map.of("compression.type", "gzip", "max.request.size", 20 << 20))) {
      String event = "{'v': 1, 'padding': '%s'}".formatted("x".repeat(8 << 20));
      producer.send(StreamFixture.createRecord(topic, 0, event)).get();
    }
    fixture.executeSql(CREATE_TOTALS);
    fixture.waitUntilCommitted("totals");
    fixture.waitForCheckpoints("totals", 5);
    waitUntil(
        "the stream has released its buffers",
        () -> queryLong("SELECT max(stream_memory_bytes) FROM system.nodes") < 64 << 20);
  }

  @Test
  void tableOwnerDropsSinkOfAnotherRole() throws Exception {
    fixture.executeSql(
        "CREATE USER bob PASSWORD 'bob'",
        "CREATE SCHEMA bob AUTHORIZATION bob",
        "CREATE TABLE other (v INTEGER)",
        "CREATE SINK other_sink INTO other AS SELECT v FROM events");
    String url = fixture.getCluster().getJdbcUrl() + "&user=bob&password=bob";
    try (SqlClient bob = new SqlClient(() -> DriverManager.getConnection(url))) {
      bob.executeSql("CREATE TABLE bob.history (v INTEGER)");
      fixture.executeSql("CREATE SINK ingest INTO bob.history AS SELECT v FROM events");
      assertSqlError(() -> bob.executeSql("DROP SINK public.other_sink"), "42501", "other table");
      bob.executeSql("DROP SINK public.ingest");
      bob.executeSql("DROP TABLE bob.history");
    }
    fixture.assertRows("SELECT name FROM system.streams", "other_sink");
  }

  /** The joined query has 10^12 rows, so it does not end during the test. */
  @Test
  void slowJoinDelaysNoOtherView() throws Exception {
    fixture.executeSql(
        "CREATE TABLE routes AS SELECT i AS id FROM generate_series(1, 10000) g(i)", CREATE_TOTALS);
    fixture.waitUntilCommitted("totals");
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW joined AS SELECT r.digest, count(*) AS event_count FROM events JOIN (
          SELECT a.id % 10 AS id, max(md5((a.id + b.id + c.id)::text)) AS digest
          FROM routes a, routes b, routes c GROUP BY 1) r ON r.id = v GROUP BY 1
        """);
    String cpuQuery = "SELECT max(stream_cpu_ms) FROM system.nodes";
    long startCpuMillis = queryLong(cpuQuery);
    waitUntil("the joined query runs", () -> queryLong(cpuQuery) > startCpuMillis + 2_000);
    fixture.sendValues(topic, 2);
    waitUntil("the plain view has the event", () -> readCommittedCount() == 2);
  }

  /** Each load takes seconds, and the joined table changes several times during it. */
  @Test
  void slowJoinAdvancesWhileItsTableChanges() throws Exception {
    fixture.executeSql(
        "CREATE TABLE hubs AS SELECT 1 AS id",
        CREATE_TOTALS,
        """
        CREATE MATERIALIZED VIEW matched AS SELECT v, id, digest FROM events LEFT JOIN (
          SELECT id, digest FROM hubs, (SELECT max(md5(i::text)) AS digest FROM generate_series(1, 20000000) g(i)) d
        ) h ON id = v
        """);
    AtomicInteger lastId = new AtomicInteger(1);

    // By the id of an unsent event, the view's checkpoints that were seen after its change.
    NavigableMap<Integer, Set<List<String>>> checkpointIds = new TreeMap<>();
    waitUntil(
        "the view has an event that followed a change",
        () -> {
          fixture.executeSql("INSERT INTO hubs VALUES (%d)".formatted(lastId.incrementAndGet()));
          checkpointIds.put(lastId.get(), new HashSet<>());
          // The plain view sets the rate of the changes, so that a load does not slow them.
          fixture.waitForCheckpoints("totals", 3);
          List<String> checkpointId =
              fixture.queryRows(
                  "SELECT max(checkpoint_id) FROM system.source_offsets WHERE view_name = 'matched'");
          checkpointIds.values().forEach(ids -> ids.add(checkpointId));
          // The interval of the third further checkpoint has begun after the change.
          while (!checkpointIds.isEmpty() && checkpointIds.firstEntry().getValue().size() > 3) {
            fixture.sendValues(topic, checkpointIds.pollFirstEntry().getKey());
          }
          return queryLong("SELECT count(*) FROM matched") > 1;
        });
    fixture.assertRows("SELECT v FROM matched WHERE id IS NULL");
    fixture.assertRows(
        "SELECT count(*) = max(v) AND count(*) = count(DISTINCT v) FROM matched", "t");
  }

  private static long readCommittedCount() throws SQLException {
    return fixture
        .queryRows("SELECT committed_offset FROM system.source_offsets WHERE view_name = 'totals'")
        .stream()
        .mapToLong(Long::parseLong)
        .sum();
  }

  private static long queryLong(String sql) throws SQLException {
    return Long.parseLong(fixture.queryRows(sql).getFirst());
  }
}
