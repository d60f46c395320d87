package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bad event or a lost offset affects only what it must. Each test has its own topic. */
class StreamIsolationTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new StreamFixture(
            "stream-isolation", "--masters=1", "--workers=1", "--worker-memory=512MB");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void detectsTruncationOfAPartitionThatTheReaderHasNoRecordOf() throws Exception {
    fixture.createSource("idle", 2, "v INTEGER");
    fixture.sendValues("idle", 1, 2);
    fixture.sendEvents("idle", 1, "{}");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW restarted AS SELECT v FROM idle",
        fixture.formatCreateSource("idle_latest", "idle", "v INTEGER", "startup_mode = 'latest'"),
        "CREATE MATERIALIZED VIEW unstarted AS SELECT v FROM idle_latest",
        "PAUSE JOB unstarted",
        fixture.formatCreateSource("idle_shared", "idle", "v INTEGER"),
        "CREATE MATERIALIZED VIEW at_start AS SELECT v FROM idle_shared; PAUSE JOB at_start",
        "CREATE MATERIALIZED VIEW at_end AS SELECT v FROM idle_shared");
    fixture.waitUntilCommitted("restarted", "at_end");
    fixture.executeSql("PAUSE JOB restarted");
    fixture.sendEvents("idle", 1, "{}");
    fixture.executeSql("RESUME JOB restarted");
    fixture.waitUntilCommitted("restarted");
    fixture.executeSql("PAUSE JOB restarted");

    TestCluster cluster = fixture.getCluster();
    cluster.killNode("broker-1");
    fixture.executeSql("RESUME JOB at_start");
    waitUntilReadersMerged("at_end");
    startBrokerWithoutPartition("idle-0");
    sendCopies(StreamFixture.createRecord("idle", 0, "{}"), 3);
    assertThat(fixture.waitForFailure("at_end")).contains("partition 0", "truncated");
    fixture.waitUntilCommitted("at_start");
    for (String view : List.of("restarted", "unstarted")) {
      fixture.executeSql("RESUME JOB " + view);
      assertThat(fixture.waitForFailure(view)).contains("partition 0", "truncated to offset 0");
    }
  }

  @Test
  void queryFailsIfTheLogIsRewrittenAfterItsPlanning() throws Exception {
    fixture.createTopic("scanned", 1);
    fixture.sendValues("scanned", 1, 2);
    String brokerAddress = fixture.getCluster().getBootstrapServers();
    try (KafkaProxy proxy = new KafkaProxy(brokerAddress)) {
      fixture.executeSql(
          fixture
              .formatCreateSource("scanned", "scanned", "v INTEGER")
              .replace(brokerAddress, proxy.getAddress()));
      AtomicBoolean hasFetched = new AtomicBoolean();
      proxy.discardRequests(header -> {
        boolean isFetch = header.apiKey() == ApiKeys.FETCH;
        hasFetched.compareAndSet(false, isFetch);
        return isFetch;
      });
      FutureTask<List<String>> query =
          new FutureTask<>(() -> fixture.queryRows("SELECT v FROM scanned"));
      Thread.startVirtualThread(query);
      TestCluster.waitUntil("the scan has started", hasFetched::get);
      fixture.getCluster().killNode("broker-1");
      startBrokerWithoutPartition("scanned-0");
      sendCopies(StreamFixture.createRecord("scanned", 0, "{'v': 3}"), 3);
      proxy.discardRequests(_ -> false);
      assertThatThrownBy(query::get).hasMessageContaining("truncated");
    }
  }

  private static void startBrokerWithoutPartition(String partitionName) throws Exception {
    TestCluster cluster = fixture.getCluster();
    Path partitionDirectory;
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory("broker-1"))) {
      partitionDirectory =
          paths.filter(path -> path.endsWith(partitionName)).findFirst().orElseThrow();
    }
    LocalCluster.deleteDirectory(partitionDirectory);
    cluster.startNodes("broker-1");
  }

  @Test
  void failsOnlyTheOutputWhoseOffsetsAreMissing() throws Exception {
    fixture.createSource("merged", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW ahead AS SELECT v FROM merged",
        "CREATE MATERIALIZED VIEW behind AS SELECT v FROM merged",
        "PAUSE JOB behind");
    fixture.sendValues("merged", 1, 2);
    fixture.waitUntilCommitted("ahead");
    fixture.deleteRecordsBefore("merged", 0, 1);
    // The readers of both views merge at a checkpoint, before either has fetched a record.
    fixture.getCluster().signalNode("broker-1", "STOP");
    try {
      fixture.executeSql("RESUME JOB behind");
      waitUntilReadersMerged("ahead");
    } finally {
      fixture.getCluster().signalNode("broker-1", "CONT");
    }
    assertThat(fixture.waitForFailure("behind")).contains("offsets 0 to 0 were deleted");
    fixture.sendValues("merged", 3);
    fixture.waitUntilCommitted("ahead");
    fixture.assertRows("SELECT v FROM ahead", "1", "2", "3");
  }

  @Test
  void failsScanOfATopicThatWasCreatedAgainAfterPlanning() throws Exception {
    fixture.createSource("recreated", 1, "v INTEGER");
    fixture.sendValues("recreated", 1);
    String copy = "CREATE TABLE archived AS SELECT v FROM recreated";
    FutureTask<String> statement =
        new FutureTask<>(() -> {
          fixture.executeSql(copy);
          return copy;
        });
    fixture.getCluster().killNode("worker-1");
    try {
      Thread.startVirtualThread(statement);
      TestCluster.waitUntil(
          "the write is planned",
          () -> fixture.queryRows("SELECT sql FROM system.jobs").contains(copy));
      fixture.getAdmin().deleteTopics(List.of("recreated")).all().get();
      fixture.createTopic("recreated", 1);
      sendCopies(StreamFixture.createRecord("recreated", 0, "{}"), 2);
    } finally {
      fixture.getCluster().startNodes("worker-1");
    }
    assertThatThrownBy(statement::get).hasMessageContaining("was deleted and created again");
  }

  @Test
  void readsCompressedBacklogThatExceedsTheHeap() throws Exception {
    fixture.createTopic("compressed", 1);
    sendCopies(
        StreamFixture.createRecord(
            "compressed", 0, "{'v': 1, 'padding': '%s'}".formatted("x".repeat(200_000))),
        4000);
    fixture.executeSql(fixture.formatCreateSource("compressed", "compressed", "v INTEGER"));
    fixture.assertRows("SELECT sum(v) FROM compressed", "4000");
    fixture.executeSql("CREATE MATERIALIZED VIEW backlog AS SELECT sum(v) FROM compressed");
    fixture.waitUntilCommitted("backlog");
    fixture.assertRows("SELECT * FROM backlog", "4000");
  }

  @Test
  void rejectsEventWithAnInvalidPartitionValue() throws Exception {
    String columns = "v INTEGER, degrees NUMERIC(4, 1), wide NUMERIC(20, 0), clock TIME";
    fixture.createTopic("readings", 1);
    fixture.executeSql(
        fixture.formatCreateSource("readings", "readings", columns),
        "CREATE TABLE partitioned (%s) WITH (partitioning = 'truncate(v, 10), truncate(degrees, 100), truncate(wide, 100), clock')"
            .formatted(columns),
        "CREATE SINK partitioner INTO partitioned AS SELECT * FROM readings");
    fixture.sendEvents(
        "readings",
        0,
        "{'v': -2147483648}",
        "{'degrees': -999.9}",
        "{'wide': -99999999999999999999}",
        "{'clock': '24:00:00'}",
        "{'v': 1, 'degrees': -990.0, 'clock': '23:59:59.999999'}");
    fixture.waitUntilCommitted("partitioner");
    fixture.assertRows("SELECT v FROM partitioned", "1");
    fixture.assertRows("SELECT \"offset\" FROM partitioner_errors", "0", "1", "2", "3");
    fixture.assertRefused("INSERT INTO partitioned (degrees) VALUES (-999.9)", "22003");
    fixture.assertRefused("INSERT INTO partitioned (clock) VALUES ('24:00:00')", "22008");
  }

  @Test
  void isolatesEventThatAnAggregationCannotProcess() throws Exception {
    fixture.createTopic("extreme", 1);
    fixture.executeSql(
        fixture.formatCreateSource(
            "extreme",
            "extreme",
            "v INTEGER, tag JSON, amount NUMERIC, span INTERVAL, ratio FLOAT8"));
    List<String> queries =
        List.of(
            "tag, max(v) AS v FROM extreme GROUP BY tag",
            "v, count(DISTINCT tag) FROM extreme GROUP BY v",
            "v, approx_count_distinct(ARRAY[tag]) FROM extreme GROUP BY v",
            "v, stddev(amount)::float8 FROM extreme GROUP BY v",
            "v, sum(amount)::float8 FROM extreme GROUP BY v",
            "v, sum(span)::text FROM extreme GROUP BY v",
            "v, variance(ratio), sum(ratio), approx_percentile(ratio, 0.5) FROM extreme GROUP BY v");
    String large = "{'v': 2, 'amount': 9e131071, 'span': '2000000000 days', 'ratio': 1.7e308}";
    fixture.sendEvents(
        "extreme",
        0,
        "{'v': 1, 'tag': 1e9999999999, 'amount': 1e-9000, 'ratio': 'NaN'}",
        large,
        large,
        "{'v': 3, 'tag': 'a', 'amount': 1}");
    for (int i = 0; i < queries.size(); i++) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW extreme_%d AS SELECT %s".formatted(i, queries.get(i)));
    }
    for (int i = 0; i < queries.size(); i++) {
      fixture.waitUntilCommitted("extreme_" + i);
      fixture.assertRows("SELECT max(v) FROM extreme_" + i, "3");
    }
    fixture.assertRefused(
        "CREATE MATERIALIZED VIEW fractions AS SELECT approx_percentile(v, ratio) FROM extreme",
        "0A000");
  }

  @Test
  void keepsTheFormOfAKeyWithinItsWindows() throws Exception {
    fixture.createSource("scaled", 1, "v INTEGER, amount NUMERIC");
    String event = "{'ts': '2026-03-15 10:0%d:00', 'v': 1, 'amount': '%s'}";
    fixture.sendEvents("scaled", 0, event.formatted(1, "2.50"), event.formatted(2, "2.5"));
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW amounts AS SELECT window_end, amount::text AS form, count(DISTINCT v)
        FROM TABLE(HOP(TABLE scaled, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '2' MINUTE))
        GROUP BY window_end, amount\
        """);
    fixture.waitUntilCommitted("amounts");
    fixture.assertRows(
        "TABLE amounts",
        "2026-03-15 10:02:00|2.50|1",
        "2026-03-15 10:03:00|2.5|1",
        "2026-03-15 10:04:00|2.5|1");
  }

  @Test
  void ignoresEventBetweenTwoWindows() throws Exception {
    fixture.createSource("sampled", 1, "v INTEGER");
    String event = "{'ts': '%d-03-15 10:0%d:00', 'v': %d}";
    fixture.sendEvents(
        "sampled",
        0,
        event.formatted(2100, 1, 2),
        event.formatted(2100, 3, 0),
        event.formatted(2000, 1, 2));
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW samples WITH (retention = '1 day') AS SELECT window_end, sum(6 / v)
        FROM TABLE(HOP(TABLE sampled, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '2' MINUTE)) GROUP BY window_end\
        """);
    fixture.waitUntilCommitted("samples");
    fixture.assertRows("TABLE samples", "2100-03-15 10:02:00|3");
    fixture.assertRows("SELECT \"offset\" FROM samples_errors", "2");
  }

  @Test
  void survivesInvalidJoinedRowThatNoEventMatches() throws Exception {
    fixture.createSource("routed", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE hubs AS SELECT 1 AS v, '1' AS code",
        "CREATE MATERIALIZED VIEW unjoined AS SELECT v FROM routed",
        "CREATE MATERIALIZED VIEW joined AS SELECT v FROM routed JOIN hubs USING (v) WHERE code::int > 0");
    for (String change :
        List.of("INSERT INTO hubs VALUES (2, 'x')", "DELETE FROM hubs WHERE v = 2")) {
      fixture.executeSql(change);
      // The interval of the third checkpoint has begun after the change.
      for (int i = 0; i < 3; i++) {
        fixture.sendValues("routed", 1);
        fixture.waitUntilCommitted("unjoined");
      }
    }
    assertThat(fixture.queryRows("SELECT state FROM system.streams WHERE name = 'joined'"))
        .as("state of the view")
        .containsExactly("running");
    fixture.waitUntilCommitted("joined");
    fixture.assertRows("SELECT count(*) FROM joined", "6");
  }

  @Test
  void rejectsOnlyTheEventsThatMatchAnInvalidJoinedRow() throws Exception {
    fixture.createSource("zoned", 1, "v INTEGER");
    fixture.sendValues("zoned", 1, 2, 3, 4);
    fixture.executeSql(
        "CREATE TABLE zones AS SELECT * FROM (VALUES (1, '1'), (2, '0'), (3, 'x'), (5, 'y')) t(id, code)");
    List<Map.Entry<String, String>> expectedSums =
        List.of(
            Map.entry("JOIN zones ON v = id WHERE code::int > 0", "1"),
            Map.entry("JOIN zones ON v >= id AND v < id + 1 WHERE code::int > 0", "1"),
            Map.entry("LEFT JOIN zones ON v = id AND code::int > 0 WHERE id IS NULL", "6"),
            Map.entry("WHERE v IN (SELECT id FROM zones WHERE code::int > 0)", "1"),
            Map.entry("WHERE v NOT IN (SELECT id + 0 FROM zones WHERE code::int > 0)", "6"),
            Map.entry(
                "WHERE v IN (SELECT id FROM zones a JOIN zones b USING (id) WHERE a.code::int > 0 AND b.code::int < 9)",
                "1"));
    for (int i = 0; i < expectedSums.size(); i++) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW zoned_%d AS SELECT sum(v) FROM zoned %s"
              .formatted(i, expectedSums.get(i).getKey()));
    }
    for (int i = 0; i < expectedSums.size(); i++) {
      fixture.waitUntilCommitted("zoned_" + i);
      fixture.assertRows("TABLE zoned_" + i, expectedSums.get(i).getValue());
      fixture.assertRows("SELECT \"offset\" FROM zoned_%d_errors".formatted(i), "2");
    }
  }

  @Test
  void rejectsOnlyTheEventsThatMatchAFailedValueOrGroup() throws Exception {
    fixture.createSource("priced", 1, "v INTEGER");
    fixture.sendValues("priced", 1, 2, 3, 4);
    fixture.executeSql(
        "CREATE TABLE prices AS SELECT * FROM (VALUES (1, '10'), (1, '20'), (2, '0'), (3, '1'), (3, 'x'), (5, 'y')) t(v, code)",
        "CREATE TABLE items AS SELECT v AS id FROM generate_series(1, 5) g(v)");
    List<Map.Entry<String, String>> expectedResults =
        List.of(
            Map.entry("SELECT DISTINCT v, code::int AS total FROM prices", "3|30"),
            Map.entry("SELECT v, sum(code::int) AS total FROM prices GROUP BY v", "2|30"),
            Map.entry(
                "SELECT v, count(*) AS total FROM prices GROUP BY v HAVING sum(code::int) > 5",
                "1|2"),
            Map.entry(
                "SELECT v, count(*) AS total FROM prices WHERE code::int > 10 GROUP BY v", "1|1"),
            Map.entry(
                "SELECT id AS v, count(code) AS total FROM items LEFT JOIN prices ON id = v AND code::int > 0 GROUP BY id",
                "3|2"),
            Map.entry(
                "SELECT id AS v, count(*) AS total FROM items JOIN prices ON id = v AND code::int + id > 11 GROUP BY id",
                "1|1"),
            Map.entry(
                "SELECT v, sum(code::int) OVER (PARTITION BY v) AS total FROM prices", "3|60"),
            Map.entry(
                "SELECT DISTINCT ON (v) v, code::int AS total FROM prices ORDER BY v, code::int",
                "2|10"),
            Map.entry(
                "SELECT v, code::int AS total FROM prices UNION ALL SELECT id, 100 FROM items",
                "6|330"),
            Map.entry(
                "SELECT v, code::int AS total FROM prices UNION SELECT id, 0 FROM items", "5|30"));
    for (int i = 0; i < expectedResults.size(); i++) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW priced_%d AS SELECT count(*), sum(total) FROM priced JOIN (%s) p USING (v)"
              .formatted(i, expectedResults.get(i).getKey()));
    }
    for (int i = 0; i < expectedResults.size(); i++) {
      fixture.waitUntilCommitted("priced_" + i);
      fixture.assertRows("TABLE priced_" + i, expectedResults.get(i).getValue());
      fixture.assertRows(
          "SELECT \"offset\", reason LIKE 'invalid input syntax for type integer%%' FROM priced_%d_errors"
              .formatted(i),
          "2|t");
    }
  }

  /** The row with the code 'x' belongs to the event with offset 2. */
  @Test
  void continuesWithoutAJoinedRowThatAffectsOtherEvents() throws Exception {
    fixture.createSource("tiered", 1, "v INTEGER");
    fixture.sendValues("tiered", 1, 2, 3, 4);
    fixture.executeSql(
        "CREATE TABLE tiers AS SELECT * FROM (VALUES (1, '1'), (1, '2'), (2, '4'), (3, '3'), (3, 'x'), (5, 'y')) t(id, code)");
    record Case(String query, String totals, String... errors) {}
    String[] omittedRows = {"row|t"};
    String[] omittedRowsAndEvent = {"2|t", "row|t"};
    List<Case> cases =
        List.of(
            new Case(
                "LEFT JOIN (SELECT max(id) - 2 AS v, 100 / (min(id) - 1) AS rate FROM tiers) t USING (v), LATERAL (SELECT coalesce(rate, 1) AS total) c",
                "3|3",
                "2|f"),
            new Case(
                "JOIN (SELECT DISTINCT id, code::int AS total, (5 - id)::text::int AS high FROM tiers) t ON v = id AND v < high",
                "3|7"),
            new Case(
                "JOIN (SELECT code::int AS v, id AS total FROM tiers) t USING (v)",
                "4|7",
                omittedRows),
            new Case(
                "JOIN (SELECT code::int AS low, id AS total FROM tiers) t ON v > low",
                "6|8",
                omittedRows),
            new Case(
                "JOIN (SELECT id AS v, max(code::int) AS total FROM tiers GROUP BY 1) t USING (v) WHERE total > v + 1",
                "1|4",
                "2|t"),
            new Case(
                "JOIN (SELECT max(code::int) AS v, id AS total FROM tiers GROUP BY id) t USING (v)",
                "3|6",
                omittedRows),
            new Case(
                "JOIN (SELECT id AS v, code::int AS total FROM tiers ORDER BY 2 DESC LIMIT 3) t USING (v)",
                "2|6",
                omittedRowsAndEvent),
            new Case(
                "JOIN (SELECT id AS v, code::int AS total FROM tiers ORDER BY 2 LIMIT 3 OFFSET 1) t USING (v)",
                "2|6",
                omittedRowsAndEvent),
            new Case(
                "JOIN (SELECT id AS v, sum(code::int) OVER () AS total FROM tiers) t USING (v)",
                "3|30",
                omittedRowsAndEvent),
            new Case(
                "JOIN (SELECT id AS v, count(*) OVER (PARTITION BY id, code::int) AS total FROM tiers) t USING (v)",
                "3|3",
                "2|t"),
            new Case(
                "JOIN (SELECT id AS v, sum(code::int) AS total FROM tiers GROUP BY ROLLUP (1)) t USING (v)",
                "2|7",
                "2|t"),
            new Case(
                "JOIN (SELECT id AS v, code::int + n AS total FROM (SELECT * FROM tiers WHERE code::int > 1) f, unnest(ARRAY[id, 0]) u(n)) t USING (v)",
                "4|15",
                "2|t"),
            new Case(
                "JOIN (SELECT id AS v, 1 AS total FROM tiers a WHERE id NOT IN (SELECT code::int + 1 FROM tiers)) t USING (v)",
                "2|2",
                omittedRows),
            new Case(
                "JOIN (SELECT id AS v, count(*) + sum(CASE WHEN id = 3 THEN 1e308::float8 ELSE 0 END) AS total FROM tiers GROUP BY 1) t USING (v)",
                "2|3",
                "2|f"),
            new Case(
                "JOIN (SELECT id AS v, sum(CASE WHEN id = 3 THEN 1e308::float8 ELSE 1 END) OVER (PARTITION BY id) AS total FROM tiers) t USING (v)",
                "3|5",
                "2|f"));
    for (int i = 0; i < cases.size(); i++) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW tiered_%d AS SELECT count(*), sum(total)::int FROM tiered %s"
              .formatted(i, cases.get(i).query()));
    }
    for (int i = 0; i < cases.size(); i++) {
      fixture.waitUntilCommitted("tiered_" + i);
      fixture.assertRows("TABLE tiered_" + i, cases.get(i).totals());
      fixture.assertRows(
          "SELECT DISTINCT coalesce(\"offset\"::text, 'row'), reason LIKE 'invalid input syntax for type integer%%' FROM tiered_%d_errors ORDER BY 1, 2"
              .formatted(i),
          cases.get(i).errors());
    }
  }

  @Test
  void survivesInvalidRowBelowAJoinedLimit() throws Exception {
    fixture.createSource("graded", 1, "v INTEGER");
    fixture.sendValues("graded", 1);
    fixture.executeSql(
        "CREATE TABLE grades AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) t(v, code)",
        "CREATE MATERIALIZED VIEW summed AS SELECT total FROM graded JOIN (SELECT v, code::int AS total FROM grades ORDER BY 2 LIMIT 5) g USING (v)");
    fixture.waitUntilCommitted("summed");
    fixture.assertRows("TABLE summed", "1");
  }

  @Test
  void survivesInvalidRowBelowAJoinedAggregation() throws Exception {
    fixture.createSource("rated", 1, "v INTEGER");
    fixture.sendValues("rated", 1);
    fixture.executeSql(
        "CREATE TABLE rates AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) t(v, code)",
        "CREATE MATERIALIZED VIEW totalled AS SELECT total FROM rated JOIN (SELECT v, sum(code::int) AS total FROM rates GROUP BY v) r USING (v)");
    fixture.waitUntilCommitted("totalled");
    fixture.assertRows("TABLE totalled", "1");
  }

  @Test
  void resumesSinkAfterItsJoinedRowIsCorrectedUnlessItHasASuccessor() throws Exception {
    fixture.createSource("coded", 1, "v INTEGER");
    fixture.sendValues("coded", 1);
    String query = "SELECT coded.v FROM coded JOIN codes ON coded.v = code::int";
    fixture.executeSql(
        "CREATE TABLE codes AS SELECT 1 AS v, 'x' AS code",
        "CREATE TABLE corrected_rows (v INTEGER)",
        "CREATE TABLE succeeded_rows (v INTEGER)",
        "CREATE SINK corrected INTO corrected_rows AS " + query,
        "CREATE SINK succeeded INTO succeeded_rows AS " + query);
    fixture.waitForFailure("corrected");
    fixture.waitForFailure("succeeded");
    fixture.executeSql(
        fixture.formatCreateSource("coded_again", "coded", "v INTEGER"),
        "CREATE SINK successor INTO succeeded_rows AS SELECT v FROM coded_again",
        "UPDATE codes SET code = '1'");
    TestCluster.waitUntil(
        "the sink has resumed", () -> !fixture.queryRows("TABLE corrected_rows").isEmpty());
    fixture.assertRows("TABLE corrected_rows", "1");
    fixture.assertRows("SELECT state FROM system.streams WHERE name = 'succeeded'", "failed");
  }

  @Test
  void rejectsEventWhoseRowsExceedTheMemory() throws Exception {
    fixture.createSource("squared", 1, "items BIGINT[]");
    String event = "{'ts': '2026-03-15 10:00:00', 'items': [1%s]}";
    fixture.sendEvents("squared", 0, event.formatted(",1".repeat(20_000)), event.formatted(",2"));
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW products AS SELECT sum(a * b) AS total FROM squared, UNNEST(items) x(a), UNNEST(items) y(b)");
    fixture.waitUntilCommitted("products");
    fixture.assertRows("TABLE products", "9");
    fixture.assertRows("SELECT count(*) FROM products_errors", "1");
  }

  @Test
  void failsOnlyTheViewWhoseJoinedFileIsMissing(@TempDir Path directory) throws Exception {
    fixture.createSource("located", 1, "v INTEGER");
    Path file = directory.resolve("depots.parquet");
    try (Stream<Path> paths =
        Files.walk(fixture.createTables("CREATE TABLE first_depots AS SELECT 1 AS v").getFirst())) {
      Files.copy(
          paths.filter(path -> path.toString().endsWith(".parquet")).findFirst().orElseThrow(),
          file);
    }
    fixture.executeSql(
        "CREATE TABLE depots (v INTEGER)", "CALL system.add_files('depots', '%s')".formatted(file));
    Files.delete(file);
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW all_located AS SELECT v FROM located",
        "CREATE MATERIALIZED VIEW at_depot AS SELECT v FROM located JOIN depots USING (v)");
    fixture.sendValues("located", 1);
    assertThat(fixture.waitForFailure("at_depot")).contains("depots.parquet");
    fixture.waitUntilCommitted("all_located");
  }

  @Test
  void failsOnlyTheViewWhoseJoinedManifestIsMissing() throws Exception {
    fixture.createSource("listed", 1, "v INTEGER");
    Path directory = fixture.createTables("CREATE TABLE gates AS SELECT 1 AS v").getFirst();
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW all_listed AS SELECT v FROM listed",
        "CREATE MATERIALIZED VIEW at_gate AS SELECT v FROM listed JOIN gates USING (v)");
    // The master caches the manifests.
    fixture.getCluster().killNode("master-1");
    for (Path manifest : StreamFixture.listFiles(directory, "-m0.avro")) {
      Files.delete(manifest);
    }
    fixture.getCluster().startNodes("master-1");
    fixture.sendValues("listed", 1);
    assertThat(fixture.waitForFailure("at_gate")).contains("-m0.avro");
    fixture.waitUntilCommitted("all_listed");
  }

  @Test
  void failsOnlyTheViewWhoseOwnMetadataIsMissing() throws Exception {
    fixture.createSource("filed", 1, "v INTEGER");
    fixture.executeSql("CREATE MATERIALIZED VIEW intact AS SELECT v FROM filed");
    List<Path> directories =
        fixture.createTables("CREATE MATERIALIZED VIEW damaged AS SELECT v FROM filed");
    // The master caches the metadata files.
    fixture.getCluster().killNode("master-1");
    for (Path directory : directories) {
      for (Path metadataFile : StreamFixture.listFiles(directory, ".metadata.json")) {
        Files.delete(metadataFile);
      }
    }
    fixture.getCluster().startNodes("master-1");
    fixture.sendValues("filed", 1);
    assertThat(fixture.waitForFailure("damaged")).contains(".metadata.json");
    fixture.waitUntilCommitted("intact");
  }

  @Test
  void failsOnlyTheViewWhoseStateFileIsMissing() throws Exception {
    fixture.createSource("tallied", 1, "v INTEGER");
    fixture.executeSql("CREATE MATERIALIZED VIEW all_tallied AS SELECT v FROM tallied");
    List<Path> directories =
        fixture.createTables(
            "CREATE MATERIALIZED VIEW tallies AS SELECT v, count(*) FROM tallied GROUP BY v");
    fixture.sendValues("tallied", 1);
    fixture.waitUntilCommitted("tallies");
    // The worker has a copy of the state, and the master could delete files during the listing.
    fixture.getCluster().killNode("master-1");
    fixture.getCluster().destroyNode("worker-1");
    for (Path directory : directories) {
      for (Path segment : StreamFixture.listFiles(directory, ".segment")) {
        Files.delete(segment);
      }
    }
    fixture.getCluster().startNodes("master-1", "worker-1");
    fixture.sendValues("tallied", 1);
    assertThat(fixture.waitForFailure("tallies")).contains(".segment");
    fixture.waitUntilCommitted("all_tallied");
  }

  @Test
  void rejectsEventWhoseTextIsCastToARelativeTime() throws Exception {
    fixture.createSource("spelled", 1, "spelling TEXT");
    fixture.sendEvents("spelled", 0, "{'ts': '2026-03-15 10:00:00', 'spelling': 'now'}");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW spelled_times AS SELECT spelling::timestamptz AS t FROM spelled");
    fixture.waitUntilCommitted("spelled_times");
    assertThat(fixture.queryRows("SELECT t FROM spelled_times"))
        .as("rows with the creation time")
        .isEmpty();
    fixture.assertRows("SELECT count(*) FROM spelled_times_errors", "1");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW spelled_days AS SELECT max(spelling)::date AS d FROM spelled");
    fixture.waitUntilCommitted("spelled_days");
    fixture.assertRows("SELECT d FROM spelled_days");
    fixture.assertRows("SELECT count(*) FROM spelled_days_errors", "1");
  }

  /** Waits for a checkpoint of the epoch that has just begun, without a request to Kafka. */
  private static void waitUntilReadersMerged(String viewName) throws Exception {
    String lastCheckpoint =
        "SELECT max(checkpoint_id) FROM system.checkpoints JOIN system.streams USING (job_id) WHERE streams.name = '%s'"
            .formatted(viewName);
    long firstId = Long.parseLong(fixture.queryRows(lastCheckpoint).getFirst());
    TestCluster.waitUntil(
        "the readers have merged",
        () -> Long.parseLong(fixture.queryRows(lastCheckpoint).getFirst()) > firstId + 3);
  }

  private static void sendCopies(ProducerRecord<byte[], byte[]> record, int count) {
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.createProducer(Map.of("compression.type", "zstd"))) {
      for (int i = 0; i < count; i++) {
        var _ = producer.send(record);
      }
    }
  }
}
