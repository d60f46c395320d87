package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class KafkaSinkTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("kafka-sink", "--masters=1", "--workers=2");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void appendsJsonObjectsAndIsolatesRowsThatKafkaWouldRefuse() throws Exception {
    fixture.createSource("scans", 1, "v INTEGER, note TEXT, price NUMERIC(10, 2), tags TEXT[]");
    SinkTopic topic = new SinkTopic(fixture, "alerts", 1);
    fixture.executeSql(
        topic.formatCreateSink(
            "SELECT 10 / v AS share, ts, note, price, tags FROM scans",
            "key = 'Share'",
            "max_message_bytes = 200"));
    fixture.sendEvents(
        "scans",
        0,
        "{'ts': '2026-01-01 00:00:01.5', 'v': 5, 'note': 'é', 'price': 1.5, 'tags': ['a']}",
        "{'ts': '2026-01-01', 'v': 1, 'note': '%s'}".formatted("x".repeat(200)));
    fixture.sendValues("scans", 0, 2);
    assertThat(topic.readMessages())
        .containsExactly(
            "{'share':2} {'share':2,'ts':'2026-01-01T00:00:01.5','note':'é','price':1.50,'tags':['a']}",
            "{'share':5} {'share':5,'ts':'2026-01-01T00:00:00','note':null,'price':null,'tags':null}");
    fixture.assertRows(
        "SELECT \"offset\", reason LIKE '%max_message_bytes%' FROM alerts_errors", "1|t", "2|f");
    fixture.executeSql("DROP SOURCE scans CASCADE");
  }

  @Test
  void upsertsTheNetChangeOfEachKey() throws Exception {
    fixture.createSource("amounts", 1, "v INTEGER");
    SinkTopic sums = new SinkTopic(fixture, "sums", 1);
    SinkTopic ranks = new SinkTopic(fixture, "ranks", 1);
    String query =
        "SELECT abs(v) % 2 AS parity, sum(v) AS total FROM amounts GROUP BY 1 HAVING sum(v) > 0";
    fixture.executeSql(
        sums.formatCreateSink(query, "envelope = 'upsert'", "key = 'parity'"),
        ranks.formatCreateSink(query, "envelope = 'upsert'", "key = 'total'"));
    for (int value : List.of(1, 2, 0, 1, -3)) {
      fixture.sendValues("amounts", value);
      fixture.waitUntilCommitted("sums", "ranks");
    }
    assertThat(sums.readMessages())
        .containsExactly(
            "{'parity':1} {'parity':1,'total':1}",
            "{'parity':0} {'parity':0,'total':2}",
            "{'parity':1} {'parity':1,'total':2}",
            "{'parity':1} null");
    // A key is absent while it has two rows.
    assertThat(ranks.readMessages())
        .containsExactly(
            "{'total':1} {'parity':1,'total':1}",
            "{'total':2} {'parity':0,'total':2}",
            "{'total':1} null",
            "{'total':2} null",
            "{'total':2} {'parity':0,'total':2}");
    fixture.executeSql("DROP SOURCE amounts CASCADE");
  }

  @Test
  void keepsTheOrderOfEventsThroughStatelessOperators() throws Exception {
    fixture.createSource("steps", 1, "v INTEGER");
    fixture.sendValues("steps", IntStream.range(0, 300).toArray());
    fixture.executeSql("CREATE TABLE odd AS SELECT 1 AS remainder, 7 AS w");
    List<String> inputs =
        List.of(
            "steps LEFT JOIN odd ON v % 2 = remainder",
            "odd RIGHT JOIN steps ON v % 2 >= remainder",
            "TABLE(HOP(TABLE steps, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '3' MINUTE))");
    for (String input : inputs) {
      SinkTopic topic = new SinkTopic(fixture, "steps_" + inputs.indexOf(input), 1);
      String query = "SELECT v FROM " + input;
      fixture.executeSql(topic.formatCreateSink(query));
      assertThat(topic.readMessages())
          .as(query)
          .isEqualTo(
              fixture.queryRows(query + " ORDER BY v").stream()
                  .map("null {'v':%s}"::formatted)
                  .toList());
    }
    fixture.executeSql("DROP SOURCE steps CASCADE");
  }

  @Test
  void keepsTheOrderOfTheRowsThatAViewHasAppended() throws Exception {
    fixture.createSource("versions", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "statuses", 1);
    fixture.executeSql("CREATE MATERIALIZED VIEW all_versions AS SELECT v FROM versions");
    for (int version = 0; version < 12; version++) {
      fixture.sendValues("versions", version);
      fixture.waitUntilCommitted("all_versions");
      if (version == 5) {
        fixture.executeSql(topic.formatCreateSink("SELECT v FROM all_versions"));
        assertThat(topic.readMessages()).hasSize(6);
        fixture.executeSql("PAUSE JOB statuses");
      }
    }
    fixture.executeSql("RESUME JOB statuses");
    assertThat(topic.readMessages())
        .isEqualTo(IntStream.range(0, 12).mapToObj("null {'v':%d}"::formatted).toList());
    fixture.executeSql("DROP SOURCE versions CASCADE");
  }

  @Test
  void givesEqualUpsertKeysTheSameText() throws Exception {
    fixture.createSource(
        "tariffs", 1, "v INTEGER, n NUMERIC, d DOUBLE PRECISION, i INTERVAL, j JSONB");
    SinkTopic topic = new SinkTopic(fixture, "latest_tariffs", 1);
    fixture.executeSql(
        topic.formatCreateSink(
            "SELECT DISTINCT ON (n) n, d, i, j, ARRAY[d] AS a, v FROM tariffs ORDER BY n, v DESC",
            "envelope = 'upsert'",
            "key = 'n, d, i, j, a'"));
    for (String fields :
        List.of(
            "'v': 1, 'n': 7, 'd': 0, 'i': '1 day', 'j': {'1.0': [10, 0.05]}",
            "'v': 2, 'n': 7.0, 'd': -0.0, 'i': '24 hours', 'j': {'1.0': [10.0, 0.0500]}")) {
      fixture.sendEvents("tariffs", 0, "{'ts': '2026-01-01', %s}".formatted(fields));
      fixture.waitUntilCommitted("latest_tariffs");
    }
    assertThat(topic.readRecords())
        .hasSize(2)
        .allMatch(record -> record.value() != null)
        .extracting(record -> record.key().replace('"', '\''))
        .containsOnly("{'n':7,'d':0,'i':'1 day','j':{'1.0': [10, 0.05]},'a':[0]}");
    fixture.executeSql("DROP SOURCE tariffs CASCADE");
  }

  /** An earlier release's sink can give equal keys different texts. */
  @Test
  void publishesTheTombstonesOfACheckpointFirst() throws Exception {
    fixture.createSource("levels", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "lowest_level", 1);
    fixture.executeSql(
        topic.formatCreateSink(
            "SELECT min(v) AS v FROM levels HAVING count(*) > 0",
            "envelope = 'upsert'",
            "key = 'v'"));
    for (int level : new int[] {9, 1}) {
      fixture.sendValues("levels", level);
      fixture.waitUntilCommitted("lowest_level");
    }
    assertThat(topic.readMessages())
        .containsExactly("{'v':9} {'v':9}", "{'v':9} null", "{'v':1} {'v':1}");
    fixture.executeSql("DROP SOURCE levels CASCADE");
  }

  @Test
  void refusesInvalidStatements() throws Exception {
    fixture.createSource("checked", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "refused", 1);
    String query = "SELECT v FROM checked";
    fixture.assertRefused(topic.formatCreateSink(query, "envelope = 'upsert'"), "22023");
    fixture.assertRefused(topic.formatCreateSink(query, "sasl_password = 'text'"), "22023");
    fixture.assertRefused(topic.formatCreateSink(query, "key = 'w'"), "42703");
    fixture.assertRefused(topic.formatCreateSink(query, "format = 'avro'"), "0A000");
    fixture.assertRefused(topic.formatCreateSink("SELECT v, v FROM checked"), "42701");
    fixture.assertRefused(topic.formatCreateSink("SELECT count(*) FROM checked"), "0A000");
    fixture.assertRefused(topic.formatCreateSink(query).replace("'refused'", "'missing'"), "42704");
  }

  @Test
  void failsIfKafkaHasLostItsProgress() throws Exception {
    fixture.createSource("numbers", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "copies", 1);
    List<Path> directories = fixture.createTables(topic.formatCreateSink("SELECT v FROM numbers"));
    fixture.sendValues("numbers", 1);
    assertThat(topic.readMessages()).hasSize(1);
    fixture.executeSql("PAUSE JOB copies");
    fixture.getAdmin().deleteTopics(List.of("crossdock-progress-copies")).all().get();
    fixture.createTopic("crossdock-progress-copies", 1);
    fixture.sendValues("numbers", 2);
    fixture.executeSql("RESUME JOB copies");
    assertThat(fixture.waitForFailure("copies")).contains("SKIP MISSING OFFSETS");
    fixture.executeSql("RESUME JOB copies SKIP MISSING OFFSETS");
    assertThat(topic.readMessages()).containsExactly("null {'v':1}", "null {'v':2}");
    TestCluster.waitUntil(
        "the published files are deleted",
        () -> StreamFixture.countFiles(directories, ".parquet") == 0);
    fixture.executeSql("DROP SOURCE numbers CASCADE");
  }

  @Test
  void continuesALargeBatchAfterItsLastTransaction() throws Exception {
    fixture.createSource("seeds", 1, "v INTEGER");
    fixture.sendValues("seeds", IntStream.range(0, 2000).toArray());
    SinkTopic topic = new SinkTopic(fixture, "large", 1);
    setMaxMessageBytes("large", 100_000);
    // Only the message of the last event does not compress to the topic's limit. It follows 40 MB.
    fixture.executeSql(
        "CREATE TABLE noise AS SELECT 1999 AS v, string_agg(md5(i::text), '') AS body FROM generate_series(1, 10000) AS i",
        topic.formatCreateSink(
            "SELECT v, coalesce(body, repeat('x', 20000)) AS body FROM seeds LEFT JOIN noise USING (v) WHERE v IS NOT NULL",
            "key = 'v'"));
    assertThat(fixture.waitForFailure("large")).contains("cannot publish to topic");
    setMaxMessageBytes("large", 1_000_000);
    fixture.executeSql("RESUME JOB large");
    assertThat(topic.readRecords().stream().map(ConsumerRecord::key))
        .hasSize(2000)
        .doesNotHaveDuplicates();
    fixture.executeSql("DROP SOURCE seeds CASCADE");
  }

  @Test
  void stopsTakingInputDuringALongOutageOfItsTopic() throws Exception {
    fixture.createSource("ticks", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "delayed", 1);
    fixture.executeSql(
        "ALTER SOURCE ticks SET (checkpoint_interval = '100 milliseconds')",
        topic.formatCreateSink("SELECT v FROM ticks"),
        "CREATE MATERIALIZED VIEW no_ticks AS SELECT v FROM ticks WHERE v < 0");
    fixture.getAdmin().deleteTopics(List.of("delayed")).all().get();
    AtomicInteger sentCount = new AtomicInteger();
    String backlog = "SELECT unpublished_checkpoints FROM system.streams WHERE name = 'delayed'";
    TestCluster.waitUntil(
        "the sink is suspended",
        () -> {
          fixture.sendValues("ticks", sentCount.getAndIncrement());
          return fixture.queryRows(backlog).equals(List.of("128"));
        });
    fixture.sendValues("ticks", sentCount.getAndIncrement());
    fixture.waitUntilCommitted("no_ticks");
    fixture.assertRows(backlog, "128");
    fixture.assertRows(
        "SELECT state, error LIKE '%does not exist' FROM system.jobs WHERE name = 'delayed'",
        "running|t");
    fixture.createTopic("delayed", 1);
    assertThat(topic.readMessages())
        .isEqualTo(
            IntStream.range(0, sentCount.get()).mapToObj("null {'v':%d}"::formatted).toList());
    fixture.executeSql("DROP SOURCE ticks CASCADE");
  }

  private static void setMaxMessageBytes(String topic, int byteCount) throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(
            new ConfigEntry("max.message.bytes", Integer.toString(byteCount)),
            AlterConfigOp.OpType.SET);
    fixture
        .getAdmin()
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }
}
