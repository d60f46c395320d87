package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The documented semantics of views and sinks, on a real cluster and broker. Each test has its own
 * topic.
 */
class StreamSemanticsTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("stream-semantics", "--masters=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  private static String formatWindows(String source, String size) {
    return "TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL %s))".formatted(source, size);
  }

  private static void assertRows(String sql, String... expectedRows) throws SQLException {
    assertThat(fixture.queryRows(sql)).as(sql).containsExactlyInAnyOrder(expectedRows);
  }

  private static void assertSqlState(String sql, String expectedCode) {
    assertThatThrownBy(() -> fixture.executeSql(sql))
        .as(sql)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedCode));
  }

  @Test
  void updatesOpenWindowsAndLateEventsWithIdlePartitions() throws Exception {
    fixture.createSource("late", 3, "k INTEGER, v NUMERIC(10, 2)");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW late_view AS SELECT window_start, window_end, k, count(*) AS n, sum(v) AS total FROM "
            + formatWindows("late", "'1' HOUR")
            + " GROUP BY window_start, window_end, k");
    fixture.sendEvents("late", 0, "{'ts': '2026-03-01 10:15:00', 'k': 1, 'v': 1.50}");
    fixture.waitUntilCommitted("late_view");
    assertRows("SELECT * FROM late_view", "2026-03-01 10:00:00|2026-03-01 11:00:00|1|1|1.50");

    fixture.sendEvents(
        "late",
        0,
        "{'ts': '2027-03-01T10:15:00', 'k': 1}",
        "{'ts': '1969-12-31 23:59:59.5', 'unknown': [1], 'v': 2}");
    fixture.waitUntilCommitted("late_view");
    fixture.sendEvents("late", 0, "{'ts': '2026-03-01T12:59:59+02:00', 'k': 1, 'v': 2.25}");
    fixture.waitUntilCommitted("late_view");
    assertRows(
        "SELECT * FROM late_view",
        "1969-12-31 23:00:00|1970-01-01 00:00:00|null|1|2.00",
        "2026-03-01 10:00:00|2026-03-01 11:00:00|1|2|3.75",
        "2027-03-01 10:00:00|2027-03-01 11:00:00|1|1|null");
  }

  @Test
  void padsTheCharColumnsOfAView() throws Exception {
    fixture.createSource("codes", 1, "code TEXT");
    String query = "SELECT code::char(3), max(code::char(2)) AS prefix FROM codes GROUP BY 1";
    fixture.executeSql("CREATE MATERIALIZED VIEW codes_view AS " + query);
    fixture.sendEvents("codes", 0, "{'ts': '2026-03-01 10:00:00', 'code': 'a'}");
    fixture.waitUntilCommitted("codes_view");
    assertRows(query, "a  |a ");
    assertRows("SELECT * FROM codes_view", "a  |a ");
  }

  @Test
  void joinedCharColumnCanBeReplacedWithBpchar() throws Exception {
    fixture.createSource("depot_codes", 1, "code TEXT");
    fixture.executeSql("CREATE TABLE char_depots AS SELECT 'a'::char(3) AS code");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW depot_matches AS SELECT d.code FROM depot_codes e"
            + " JOIN char_depots d ON e.code = d.code WHERE d.code = 'b'");
    fixture.executeSql("CREATE OR REPLACE TABLE char_depots AS SELECT max('b'::char(3)) AS code");
    // The join reads the table at the start of a checkpoint interval.
    fixture.waitForCheckpoints("depot_matches", 2);
    fixture.sendEvents("depot_codes", 0, "{'ts': '2026-03-01 10:00:00', 'code': 'b'}");
    fixture.waitUntilCommitted("depot_matches");
    assertRows("SELECT code FROM depot_matches", "b  ");
  }

  @Test
  void paddedViewColumnHasNoLengthLimit() throws Exception {
    fixture.createSource("zone_codes", 1, "code TEXT");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW zone_labels AS"
            + " SELECT coalesce(code::char(3), 'unknown') AS label FROM zone_codes");
    fixture.sendEvents("zone_codes", 0, "{'ts': '2026-03-01 10:00:00'}");
    fixture.waitUntilCommitted("zone_labels");
    assertRows("SELECT label, label::char(3) FROM zone_labels", "unknown|unk");
    fixture.executeSql("CREATE TABLE zone_labels_copy AS SELECT * FROM zone_labels");
    fixture.executeSql("INSERT INTO zone_labels_copy SELECT * FROM zone_labels");
    assertRows("SELECT label FROM zone_labels_copy", "unknown", "unknown");
  }

  @Test
  void returnsTheSameFormOfEqualKeysInAnyOrder() throws Exception {
    fixture.createSource("forms", 1, "k INTEGER, x DOUBLE, duration INTERVAL");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW forms_view AS SELECT k, x::text, duration::text FROM forms GROUP BY k, forms.x, forms.duration");
    String distinctQuery =
        """
        SELECT k, count(DISTINCT duration), min(DISTINCT duration)::text, max(DISTINCT duration)::text,
          any_value(DISTINCT x)::text, sum(DISTINCT x)::text, avg(DISTINCT x)::text
        FROM forms GROUP BY k
        """;
    fixture.executeSql("CREATE MATERIALIZED VIEW distinct_forms_view AS " + distinctQuery);
    String first = "{'ts': '2026-03-01 10:00:00', 'k': %d, 'x': 0.0, 'duration': '1 day'}";
    String second = "{'ts': '2026-03-01 10:00:00', 'k': %d, 'x': -0.0, 'duration': '24 hours'}";
    fixture.sendEvents(
        "forms",
        0,
        first.formatted(1),
        second.formatted(1),
        first.formatted(2),
        second.formatted(3));
    fixture.waitUntilCommitted("forms_view");
    fixture.sendEvents("forms", 0, second.formatted(2), first.formatted(3));
    fixture.waitUntilCommitted("forms_view");
    assertRows("SELECT * FROM forms_view", "1|-0|24:00:00", "2|-0|24:00:00", "3|-0|24:00:00");
    fixture.waitUntilCommitted("distinct_forms_view");
    String expectedValues = "|1|24:00:00|1 day|-0|0|0";
    for (String query : List.of("SELECT * FROM distinct_forms_view", distinctQuery)) {
      assertRows(query, "1" + expectedValues, "2" + expectedValues, "3" + expectedValues);
    }
  }

  @Test
  void keepsRepeatedLocalHourDistinct() throws Exception {
    fixture.createSource("zoned", 1, "at TIMESTAMPTZ");
    fixture.executeSql(
        "SET TIME ZONE 'Europe/Berlin'",
        "CREATE MATERIALIZED VIEW zoned_view AS SELECT window_start, count(*) AS n FROM TABLE(TUMBLE(TABLE zoned, DESCRIPTOR(at), INTERVAL '1' HOUR)) GROUP BY window_start");
    fixture.sendEvents(
        "zoned",
        0,
        "{'ts': '2026-10-25 00:00:00', 'at': '2026-10-25T02:30:00+02:00'}",
        "{'ts': '2026-10-25 00:00:00', 'at': '2026-10-25T02:30:00+01:00'}");
    fixture.waitUntilCommitted("zoned_view");
    assertRows(
        "SELECT window_start AT TIME ZONE 'UTC', n FROM zoned_view",
        "2026-10-25 00:00:00|1",
        "2026-10-25 01:00:00|1");
  }

  @Test
  void equalsBatchQueryForEachSupportedShape() throws Exception {
    fixture.createSource("shapes", 4, "k INTEGER, label VARCHAR, v BIGINT, x DOUBLE");
    fixture.executeSql(
        "CREATE TABLE shape_names AS SELECT i AS k, 'name' || (i % 3) AS name FROM generate_series(1, 12) AS t(i)",
        "INSERT INTO shape_names VALUES (2, 'second')");
    String hop =
        " FROM TABLE(HOP(TABLE shapes, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)) ";
    List<String> queries =
        List.of(
            "SELECT window_start, window_end, k, count(*) AS n, avg(x) AS mean, max(label) AS label"
                + hop.formatted(10, 60)
                + "GROUP BY window_start, window_end, k",
            "SELECT window_end, label, sum(v) AS total"
                + hop.formatted(40, 100)
                + "GROUP BY window_end, label",
            "SELECT window_start, count(*) AS n" + hop.formatted(60, 20) + "GROUP BY window_start",
            "SELECT window_start, k, max(extract(second FROM ts - window_start)) AS seconds"
                + hop.formatted(30, 60)
                + "WHERE ts > window_start + INTERVAL '7' SECOND GROUP BY window_start, k",
            "SELECT k, count(*) AS n" + hop.formatted(30, 60) + "GROUP BY k",
            "SELECT label, count(DISTINCT v) AS vs, count(DISTINCT k) FILTER (WHERE v > 20) AS ks, sum(x) FILTER (WHERE k = 3) AS xs, stddev(x) AS s FROM shapes GROUP BY label",
            "SELECT k, sum(v) * 2 AS doubled FROM shapes WHERE v <> 7 GROUP BY k HAVING count(*) % 2 = 0",
            "SELECT count(*) AS n, min(ts) AS first_time FROM shapes",
            "SELECT count(*) AS n, sum(v) AS total FROM shapes WHERE v < 0",
            "SELECT DISTINCT k, label FROM shapes",
            "SELECT ts, upper(label) AS label, v + 1 AS w FROM shapes WHERE k > 10",
            "SELECT name, sum(v) AS total FROM shape_names JOIN shapes USING (k) GROUP BY name",
            "SELECT window_start, n.name, count(*) AS n FROM "
                + formatWindows("shapes", "'1' MINUTE")
                + " e LEFT JOIN shape_names n ON e.k = n.k AND e.v > 5 GROUP BY window_start, n.name",
            "SELECT label, count(*) AS n FROM shapes WHERE k IN (SELECT k FROM shape_names WHERE name = 'name1') GROUP BY label");
    List<String> views = IntStream.range(0, queries.size()).mapToObj(i -> "shape_" + i).toList();
    for (int i = 0; i < queries.size(); i++) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW %s WITH (update_mode = '%s') AS %s"
              .formatted(views.get(i), i == 1 ? "copy-on-write" : "merge-on-read", queries.get(i)));
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 6; round++) {
      fixture.sendEvents(
          "shapes",
          round % 4,
          Stream.generate(() ->
                  "{'ts': '2026-01-01 00:%02d:%02d', 'k': %s, 'label': 'l%d', 'v': %d, 'x': %s}"
                      .formatted(
                          random.nextInt(10),
                          random.nextInt(60),
                          random.nextInt(20) == 0 ? null : random.nextInt(16),
                          random.nextInt(7),
                          random.nextInt(50),
                          random.nextDouble()))
              .limit(round % 2 == 0 ? 3000 : 15)
              .toArray(String[]::new));
      fixture.waitUntilCommitted(views.toArray(String[]::new));
      for (int i = 0; i < queries.size(); i++) {
        assertThat(fixture.queryRows("SELECT * FROM " + views.get(i)))
            .as("round %d of %s", round, queries.get(i))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(fixture.queryRows(queries.get(i)));
      }
    }
    fixture.executeSql("DROP SOURCE shapes CASCADE");
  }

  @Test
  void writesOneErrorRowForEachInvalidEvent() throws Exception {
    fixture.createSource("invalid", 1, "v INTEGER, unused INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW invalid_view AS SELECT count(*) AS n, sum(100 / v) AS total FROM invalid",
        "CREATE TABLE invalid_rows (v INTEGER NOT NULL)",
        "CREATE SINK invalid_sink INTO invalid_rows AS SELECT v FROM invalid");
    fixture.sendEvents(
        "invalid",
        0,
        "{'ts': '2026-01-01 00:00:00', 'v': 10}",
        "{not json",
        null,
        "{'v': 1}",
        "{'ts': '2026-01-01 00:00:00', 'v': 1, 'unused': 'x'}",
        "{'ts': '2026-01-01 00:00:00', 'v': 0}",
        "{'ts': '2026-01-01 00:00:00'}",
        "{'ts': '2026-01-01 00:00:00', 'v': 50}");
    fixture.waitUntilCommitted("invalid_view", "invalid_sink");
    assertRows("SELECT * FROM invalid_view", "3|12");
    assertRows(
        "SELECT topic, partition, \"offset\" FROM invalid_view_errors",
        "invalid|0|1",
        "invalid|0|2",
        "invalid|0|3",
        "invalid|0|4",
        "invalid|0|5");
    assertRows(
        "SELECT payload FROM invalid_view_errors WHERE \"offset\" <= 2", "{not json", "null");
    assertRows("SELECT reason FROM invalid_view_errors WHERE \"offset\" = 5", "division by zero");
    assertRows("SELECT * FROM invalid_rows", "10", "0", "50");
    assertRows("SELECT \"offset\" FROM invalid_sink_errors", "1", "2", "3", "4", "6");
  }

  @Test
  void keepsOneErrorRowForEachFailingGroup() throws Exception {
    fixture.createSource("ratios", 1, "k INTEGER, v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW ratio_view AS SELECT k, 60 / sum(v) AS ratio FROM ratios GROUP BY k");
    String event = "{'ts': '2026-01-01 00:00:00', 'k': %d, 'v': %d}";
    fixture.sendEvents("ratios", 0, event.formatted(1, 0), event.formatted(2, 3));
    fixture.waitUntilCommitted("ratio_view");
    fixture.executeSql("PAUSE JOB ratio_view", "RESUME JOB ratio_view");
    fixture.sendEvents("ratios", 0, event.formatted(1, 0));
    fixture.waitUntilCommitted("ratio_view");
    assertRows("SELECT * FROM ratio_view", "2|20");
    assertRows(
        "SELECT \"offset\", payload, reason FROM ratio_view_errors", "null|k=1|division by zero");

    fixture.sendEvents("ratios", 0, event.formatted(1, 6), event.formatted(2, -3));
    fixture.waitUntilCommitted("ratio_view");
    assertRows("SELECT * FROM ratio_view", "1|10");
    assertRows("SELECT payload FROM ratio_view_errors", "k=2");
  }

  @Test
  void joinsCurrentTableSnapshotWithoutRevisingOutput() throws Exception {
    fixture.createSource("joined", 1, "k INTEGER");
    fixture.executeSql(
        "CREATE TABLE join_names (k INTEGER, name VARCHAR)",
        "CREATE MATERIALIZED VIEW left_view AS SELECT name, count(*) AS n FROM joined LEFT JOIN join_names USING (k) GROUP BY name",
        "CREATE MATERIALIZED VIEW inner_view AS SELECT name FROM joined JOIN join_names USING (k)",
        "CREATE MATERIALIZED VIEW unjoined_view AS SELECT count(*) AS n FROM joined");
    for (String change :
        List.of(
            "INSERT INTO join_names VALUES (1, 'old')",
            "INSERT OVERWRITE join_names VALUES (1, 'new')",
            "SELECT 1")) {
      fixture.sendEvents("joined", 0, "{'ts': '2026-01-01 00:00:00', 'k': 1}");
      fixture.waitUntilCommitted("left_view", "inner_view");
      fixture.executeSql(change);
      fixture.waitForCheckpoints("left_view", 2);
    }
    assertRows("SELECT * FROM left_view", "null|1", "old|1", "new|1");
    assertRows("SELECT * FROM inner_view", "old", "new");

    fixture.executeSql("DROP TABLE join_names");
    assertThat(fixture.waitForFailure("left_view")).contains("join_names");
    fixture.sendEvents("joined", 0, "{'ts': '2026-01-01 00:00:00', 'k': 1}");
    fixture.waitUntilCommitted("unjoined_view");
    assertRows("SELECT * FROM unjoined_view", "4");
  }

  @Test
  void expiresWindowsAndRejectsEventsBeyondRetention() throws Exception {
    fixture.createSource("retained", 1, "k INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW retained_view WITH (retention = '1 hour', parallelism = 1) AS SELECT window_start, k, count(*) AS n FROM "
            + formatWindows("retained", "'1' SECOND")
            + " GROUP BY window_start, k");
    Instant now = Instant.now();
    String event = "{'ts': '%s', 'k': %d}";
    fixture.sendEvents(
        "retained",
        0,
        event.formatted(now.minusSeconds(7200), 1),
        event.formatted(now.minusSeconds(3590), 2),
        event.formatted(now, 3));
    fixture.waitUntilCommitted("retained_view");
    assertRows(
        "SELECT reason LIKE '%retention%' FROM retained_view_errors WHERE \"offset\" = 0", "t");
    TestCluster.waitUntil(
        "the second window has expired",
        () -> fixture.queryRows("SELECT k, n FROM retained_view").equals(List.of("3|1")));
  }

  @Test
  void readsCommittedRecordsAndNewPartitions() throws Exception {
    fixture.createSource("committed", 1, "v INTEGER");
    fixture.executeSql("CREATE MATERIALIZED VIEW committed_view AS SELECT v FROM committed");
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.createProducer(Map.of("transactional.id", "test"))) {
      producer.initTransactions();
      for (int v = 1; v <= 4; v++) {
        producer.beginTransaction();
        producer
            .send(
                StreamFixture.createRecord(
                    "committed", 0, "{'ts': '2026-01-01 00:00:00', 'v': %d}".formatted(v)))
            .get();
        if (v % 2 == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    fixture
        .getAdmin()
        .createPartitions(Map.of("committed", NewPartitions.increaseTo(3)))
        .all()
        .get();
    fixture.sendEvents("committed", 2, "{'ts': '2026-01-01 00:00:00', 'v': 5}");
    TestCluster.waitUntil(
        "the new partition is read",
        () -> fixture.queryRows("SELECT * FROM committed_view").size() >= 3);
    fixture.waitUntilCommitted("committed_view");
    assertRows("SELECT * FROM committed_view", "1", "3", "5");
    assertRows("SELECT v FROM committed", "1", "3", "5");
  }

  @Test
  void startsViewsAndQueriesAtStartupOffsets() throws Exception {
    fixture.createTopic("started", 2);
    Instant startTime = Instant.ofEpochSecond(Instant.now().getEpochSecond() - 60);
    try (KafkaProducer<byte[], byte[]> producer = fixture.createProducer(Map.of())) {
      for (int v = 1; v <= 3; v++) {
        byte[] event = "{\"v\": %d}".formatted(v).getBytes(StandardCharsets.UTF_8);
        producer
            .send(
                new ProducerRecord<>(
                    "started", 0, startTime.plusSeconds(v).toEpochMilli(), null, event))
            .get();
      }
    }
    fixture
        .getAdmin()
        .alterConsumerGroupOffsets(
            "legacy", Map.of(new TopicPartition("started", 0), new OffsetAndMetadata(2)))
        .all()
        .get();
    String create =
        "CREATE SOURCE %s (v INTEGER) WITH (connector = 'kafka', bootstrap_servers = '"
            + fixture.getCluster().getBootstrapServers()
            + "', topic = 'started', %s)";
    fixture.executeSql(
        create.formatted(
            "from_latest", "startup_mode = 'latest', \"properties.client.id\" = 'test'"),
        create.formatted(
            "from_time",
            "startup_mode = 'timestamp', startup_timestamp = '%s'"
                .formatted(startTime.plusSeconds(2))),
        create.formatted("from_group", "startup_mode = 'group_offsets', group_id = 'legacy'"));
    fixture.sendEvents("started", 1, "{'v': 4}");
    for (Map.Entry<String, String> source :
        Map.of("from_latest", "4", "from_time", "9", "from_group", "7").entrySet()) {
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW %1$s_view AS SELECT sum(v) AS total FROM %1$s"
              .formatted(source.getKey()));
      fixture.waitUntilCommitted(source.getKey() + "_view");
      assertRows(
          "SELECT total FROM %1$s_view UNION SELECT sum(v) FROM %1$s".formatted(source.getKey()),
          source.getValue());
    }
    Map<TopicPartition, OffsetAndMetadata> expectedOffsets =
        Map.of(
            new TopicPartition("started", 0),
            new OffsetAndMetadata(3),
            new TopicPartition("started", 1),
            new OffsetAndMetadata(1));
    TestCluster.waitUntil(
        "the group has the committed offsets",
        () ->
            fixture
                .getAdmin()
                .listConsumerGroupOffsets("legacy")
                .partitionsToOffsetAndMetadata()
                .get()
                .equals(expectedOffsets));
    assertSqlState(create.formatted("unstarted", "startup_mode = 'timestamp'"), "22023");
    assertSqlState(
        create.formatted("unstarted", "startup_mode = 'group_offsets', group_id = 'absent'"),
        "42704");
    assertSqlState(create.formatted("unstarted", "\"properties.sasl.jaas.config\" = 'x'"), "0A000");
  }

  @Test
  void stopsOnlyTheViewWhoseOffsetsAreMissing() throws Exception {
    fixture.createSource("deleted", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW paused_view AS SELECT sum(v) AS total FROM deleted",
        "CREATE MATERIALIZED VIEW current_view AS SELECT sum(v) AS total FROM deleted");
    String event = "{'ts': '2026-01-01 00:00:00', 'v': %d}";
    fixture.sendEvents("deleted", 0, event.formatted(1));
    fixture.waitUntilCommitted("paused_view", "current_view");
    fixture.executeSql("PAUSE JOB paused_view");
    fixture.sendEvents(
        "deleted", 0, event.formatted(10), event.formatted(100), event.formatted(1000));
    fixture.waitUntilCommitted("current_view");
    fixture
        .getAdmin()
        .deleteRecords(Map.of(new TopicPartition("deleted", 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();
    fixture.executeSql("RESUME JOB paused_view");
    assertThat(fixture.waitForFailure("paused_view"))
        .contains("deleted")
        .containsPattern("\\b1\\b");
    assertRows("SELECT * FROM paused_view", "1");

    fixture.executeSql("RESUME JOB paused_view SKIP MISSING OFFSETS");
    fixture.waitUntilCommitted("paused_view", "current_view");
    assertRows("SELECT * FROM paused_view, current_view", "1001|1111");
  }

  @Test
  void stopsWhenTopicIsCreatedAgain() throws Exception {
    fixture.createSource("recreated", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW recreated_view AS SELECT count(*) AS n FROM recreated");
    String event = "{'ts': '2026-01-01 00:00:00'}";
    fixture.sendEvents("recreated", 0, event);
    fixture.waitUntilCommitted("recreated_view");
    fixture.executeSql("PAUSE JOB recreated_view");
    fixture.getAdmin().deleteTopics(List.of("recreated")).all().get();
    fixture.createTopic("recreated", 1);
    try (KafkaProducer<byte[], byte[]> producer = fixture.createProducer(Map.of())) {
      for (int i = 0; i < 3; i++) {
        producer.send(StreamFixture.createRecord("recreated", 0, event)).get();
      }
    }
    fixture.executeSql("RESUME JOB recreated_view");
    assertThat(fixture.waitForFailure("recreated_view")).contains("recreated");
    assertRows("SELECT * FROM recreated_view", "1");
  }

  @Test
  void sinkWritesFewFilesForManyInterleavedPartitions() throws Exception {
    int partitionCount = 200;
    int eventCount = 200_000;
    fixture.createSource("interleaved", 1, "v INTEGER");
    fixture.sendEvents(
        "interleaved",
        0,
        IntStream.range(0, eventCount)
            .mapToObj("{'ts': '2026-01-01 00:00:00', 'v': %d}"::formatted)
            .toArray(String[]::new));
    List<Path> directories =
        fixture.createTables(
            "CREATE TABLE by_hub (hub INTEGER, v INTEGER, note TEXT) WITH (partitioning = 'hub')");
    // The notes exceed the memory of the open files and of the sort.
    fixture.executeSql(
        "CREATE SINK by_hub_sink INTO by_hub AS SELECT v %% %d, v, repeat(md5(v::text), 40) FROM interleaved"
            .formatted(partitionCount));
    fixture.waitUntilCommitted("by_hub_sink");
    long checkpointCount =
        Long.parseLong(
            fixture
                .queryRows(
                    "SELECT count(*) FROM system.checkpoints WHERE  job_id IN (SELECT job_id FROM system.jobs WHERE name = 'by_hub_sink')")
                .getFirst());
    fixture.executeSql("DROP SINK by_hub_sink");

    assertThat(StreamFixture.countFiles(directories, ".parquet"))
        .isLessThanOrEqualTo(2 * checkpointCount * partitionCount);
    assertRows(
        "SELECT count(*), count(DISTINCT v), bool_and(note = repeat(md5(v::text), 40)) FROM by_hub",
        "200000|200000|t");
    assertRows("SELECT count(*), min(v), max(v) FROM by_hub WHERE hub = 150", "1000|150|199950");
  }

  @Test
  void compactsSinkFilesBesideInserts() throws Exception {
    fixture.createSource("appended", 2, "v INTEGER");
    List<Path> directories =
        fixture.createTables(
            "CREATE TABLE history (ts TIMESTAMP, v BIGINT, note VARCHAR) WITH (partitioning = 'day(ts)', sorted_by = 'v')");
    fixture.executeSql(
        "CREATE SINK history_sink INTO history (v, ts) AS SELECT v, ts FROM appended");
    int roundCount = 30;
    for (int v = 1; v <= roundCount; v++) {
      fixture.sendEvents("appended", 0, "{'ts': '2026-01-01 00:00:00', 'v': %d}".formatted(v));
      fixture.sendEvents("appended", 1, "{'ts': '2026-01-02 00:00:00', 'v': %d}".formatted(v));
      if (v % 10 == 0) {
        fixture.executeSql(
            "INSERT INTO history VALUES (TIMESTAMP '2026-01-01 00:00:00', 0, 'inserted')");
      }
      fixture.waitUntilCommitted("history_sink");
    }
    TestCluster.waitUntil(
        "the small files are merged and deleted",
        () -> StreamFixture.countFiles(directories, ".parquet") < roundCount * 3 / 2);
    assertRows("SELECT count(*), sum(v), count(note) FROM history", "63|930|3");
    fixture.executeSql("DROP SINK history_sink");
    assertRows("SELECT count(*) FROM history", "63");
    assertSqlState("SELECT * FROM history_sink_errors", "42P01");
  }

  @Test
  void renamesSwapsAndDropsViews() throws Exception {
    fixture.createSource("managed", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW first_view AS SELECT count(*) AS n FROM managed",
        "ALTER SOURCE managed ADD COLUMN w INTEGER",
        "CREATE MATERIALIZED VIEW second_view AS SELECT sum(w) AS n FROM managed",
        "ALTER MATERIALIZED VIEW first_view SWAP WITH second_view",
        "ALTER MATERIALIZED VIEW second_view RENAME TO count_view");
    fixture.sendEvents("managed", 0, "{'ts': '2026-01-01 00:00:00', 'w': 7}");
    fixture.waitUntilCommitted("first_view", "count_view");
    assertRows("SELECT * FROM first_view, count_view", "7|1");
    assertRows("SELECT * FROM count_view_errors");
    assertRows(
        "SELECT DISTINCT c.state FROM system.checkpoints c JOIN system.jobs j USING (job_id) WHERE j.name = 'count_view' AND c.error IS NULL",
        "completed");
    assertRows(
        """
        SELECT bool_and(acknowledgement_ms + metadata_ms + log_ms = duration_ms), sum(event_count) > 0, sum(file_count) > 0,
          max(keyed_wait_ms + keyed_compute_ms + keyed_write_ms) BETWEEN 1 AND max(acknowledgement_ms) + 1
        FROM system.checkpoints c JOIN system.jobs j USING (job_id) WHERE j.name = 'count_view' AND c.error IS NULL\
        """,
        "t|t|t|t");
    assertSqlState("CREATE MATERIALIZED VIEW first_view AS SELECT v FROM managed", "42P07");
    assertSqlState("DROP SOURCE managed", "2BP01");
    assertSqlState("DROP SINK first_view", "42809");
    assertThatThrownBy(() -> fixture.executeSql("INSERT INTO first_view VALUES (1)"))
        .isInstanceOf(SQLException.class);
    fixture.executeSql(
        "BEGIN",
        "DROP MATERIALIZED VIEW first_view",
        "ROLLBACK",
        "DROP MATERIALIZED VIEW IF EXISTS absent_view",
        "DROP MATERIALIZED VIEW first_view, count_view",
        "DROP SOURCE managed");
    assertSqlState("SELECT * FROM first_view", "42P01");
    assertRows("SELECT * FROM system.source_offsets WHERE topic = 'managed'");
  }

  @Test
  void refusesUnsupportedQueriesAndOptions() throws Exception {
    fixture.createSource("refused", 1, "k INTEGER");
    fixture.executeSql("CREATE TABLE refused_table (k BIGINT)");
    for (String query :
        List.of(
            "SELECT 1 AS k",
            "SELECT k FROM refused LIMIT 3",
            "SELECT k FROM refused UNION ALL SELECT k FROM generate_series(1, 100000) t (k)",
            "SELECT t.k FROM (VALUES (1), (2)) t (k) LEFT JOIN refused s ON t.k = s.k",
            "SELECT k FROM refused WHERE ts > now() OR k = 1",
            "SELECT k FROM refused WHERE ts = CURRENT_DATE",
            "SELECT k, max(now()) FROM refused GROUP BY k",
            "SELECT k, seen FROM refused, (VALUES (now())) clock (seen)",
            "SELECT k FROM refused WHERE ts::date IN (current_date, current_date - 1)",
            "SELECT k, day FROM refused, generate_series(localtimestamp, localtimestamp, INTERVAL '1 day') days (day)",
            "SELECT k FROM refused WHERE ts > 'yesterday'",
            "SELECT k, 'now'::timestamp AS seen FROM refused",
            "SELECT age(ts)::text FROM refused",
            "SELECT k FROM refused JOIN information_schema.tables ON table_name = k::text",
            "SELECT k FROM refused JOIN pg_class ON relname = k::text",
            "SELECT k FROM refused, system.nodes",
            "SELECT k FROM refused WHERE random() < 0.5")) {
      assertSqlState("CREATE MATERIALIZED VIEW refused_view AS " + query, "0A000");
    }
    assertSqlState(
        "CREATE SINK refused_sink INTO refused_table AS SELECT count(*) FROM refused", "0A000");
    assertSqlState(
        "CREATE MATERIALIZED VIEW refused_view WITH (allowed_lateness = '1 day') AS SELECT count(*) AS n FROM refused",
        "0A000");
    assertSqlState(
        "CREATE MATERIALIZED VIEW refused_view WITH (parallelism = 0) AS SELECT count(*) AS n FROM refused",
        "22023");
    assertSqlState(
        "CREATE SOURCE refused_source (k INTEGER) WITH (connector = 'kafka', topic = 'refused')",
        "22023");
  }

  @Test
  void targetOfASinkIsNeitherDroppedNorReplaced() throws Exception {
    fixture.createSource("guarded", 1, "k INTEGER");
    fixture.executeSql(
        "CREATE SCHEMA targets",
        "CREATE TABLE targets.t (k INTEGER)",
        "CREATE SINK guard INTO targets.t AS SELECT k FROM guarded");
    for (String sql :
        List.of(
            "DROP TABLE targets.t",
            "DROP SCHEMA targets CASCADE",
            "CREATE OR REPLACE TABLE targets.t AS SELECT 1 AS k")) {
      assertThatThrownBy(() -> fixture.executeSql(sql)).hasMessageContaining("appends to it");
    }
    fixture.executeSql("DROP SINK guard", "DROP TABLE targets.t");
  }

  @Test
  void groupsEqualKeysOfDifferentSpelling() throws Exception {
    fixture.createSource("spellings", 1, "document JSONB, original JSON, amount NUMERIC");
    String event =
        "{\"ts\": \"2026-03-15 10:00:00\", \"document\": %1$s, \"original\": %1$s, \"amount\": %2$s}";
    fixture.sendEvents(
        "spellings",
        0,
        event.formatted("{\"b\":2,\"a\":1}", "1.50"),
        event.formatted("{\"a\": 0, \"a\": 1, \"b\": 2}", "1.5"),
        event.formatted("[]", "1e19"));
    fixture.executeSql(
        "CREATE MATERIALIZED VIEW spelling_totals WITH (parallelism = 4) AS"
            + " SELECT document, amount, count(DISTINCT original) AS n, sum(amount) / 1e25 AS share FROM spellings GROUP BY 1, 2");
    fixture.waitUntilCommitted("spelling_totals");
    fixture.assertRows(
        "SELECT concat_ws(' ', document, amount, n, share) FROM spelling_totals",
        "{\"a\": 1, \"b\": 2} 1.5 1 0.00000000000000000000000030000000000000000000");
    // 1e19 does not fit a table column.
    fixture.assertRows("SELECT count(*) FROM spelling_totals_errors", "1");
  }
}
