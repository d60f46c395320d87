package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A Kafka sink publishes each committed message once, from its creation to its drop. */
class KafkaSinkLifecycleTest {
  private static final String RESUME = "startup_mode = 'resume'";
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("kafka-sink-lifecycle", "--masters=1", "--workers=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void publishesBacklogThatExceedsTheDeliveryTimeoutUnderAQuota() throws Exception {
    ClientQuotaAlteration quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "limited")),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0)));
    fixture.getAdmin().alterClientQuotas(List.of(quota)).all().get();
    fixture.createSource("bursts", 1, "v INTEGER");
    fixture.sendValues("bursts", 1);
    SinkTopic topic = new SinkTopic(fixture, "limited", 1);
    fixture.executeSql(
        "CREATE TABLE signatures AS SELECT 1 AS v, i, string_agg(md5(i || '/' || j), '') AS body FROM generate_series(1, 3600) AS i, generate_series(1, 32) AS j GROUP BY i",
        topic.formatCreateSink(
            "SELECT i, body FROM bursts JOIN signatures USING (v)",
            "key = 'i'",
            "\"properties.client.id\" = 'limited'"));
    assertThat(topic.readRecords().stream().map(ConsumerRecord::key))
        .hasSize(3600)
        .doesNotHaveDuplicates();
  }

  @Test
  void dropWaitsForThePublicationOfCommittedMessages() throws Exception {
    fixture.createSource("seeds", 1, "v INTEGER");
    fixture.sendValues("seeds", 1);
    SinkTopic topic = new SinkTopic(fixture, "drained", 1);
    fixture.executeSql(
        "CREATE TABLE numbers AS SELECT 1 AS v, i FROM generate_series(1, 200000) AS i",
        topic.formatCreateSink("SELECT i FROM seeds JOIN numbers USING (v)"));
    fixture.waitUntilCommitted("drained");
    fixture.executeSql("PAUSE JOB drained", "DROP SINK drained");
    assertThat(topic.readPublishedRecords().size()).isEqualTo(200_000);
  }

  @Test
  void dropDoesNotCommitIfItsSinkHasSinceCommittedMessages() throws Exception {
    fixture.createSource("pulses", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "busy", 1);
    fixture.executeSql(topic.formatCreateSink("SELECT v FROM pulses"));
    fixture.sendValues("pulses", 1);
    fixture.waitUntilCommitted("busy");
    try (Connection connection = fixture.getCluster().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; DROP SINK busy");
      // The commit meets a message that no publication can remove.
      loseProgress("busy", "pulses");
      assertThatThrownBy(() -> statement.execute("COMMIT"))
          .hasMessageContaining("has not published");
    }
    fixture.assertRows("SELECT state FROM system.streams WHERE name = 'busy'", "failed");
  }

  @Test
  void dropDiscardsUnpublishedMessagesOnlyIfItIsForced() throws Exception {
    fixture.createSource("blocked_events", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "blocked", 1);
    String query = "SELECT v FROM blocked_events";
    fixture.executeSql(topic.formatCreateSink(query));
    fixture.sendValues("blocked_events", 1);
    assertThat(topic.readMessages()).hasSize(1);
    loseProgress("blocked", "blocked_events");

    fixture.assertRefused("DROP SINK blocked", "55000");
    fixture.assertRefused("DROP SOURCE blocked_events CASCADE", "55000");
    fixture.executeSql("DROP SINK blocked FORCE");
    fixture.assertRefused(topic.formatCreateSink(query, RESUME), "0A000");
  }

  @Test
  void dropPausesARunningSinkUntilItsTransactionEnds() throws Exception {
    fixture.createSource("active_events", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "active", 1);
    String query = "SELECT v FROM active_events";
    String stateQuery = "SELECT state FROM system.streams WHERE name = 'active'";
    fixture.executeSql(topic.formatCreateSink(query));
    try (Connection connection = fixture.getCluster().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; DROP SINK active");
      assertThat(fixture.queryRows(stateQuery)).containsExactly("paused");
      statement.execute("ROLLBACK");
      assertThat(fixture.queryRows(stateQuery)).containsExactly("running");

      fixture.sendValues("active_events", 1);
      fixture.waitUntilCommitted("active");
      statement.execute("BEGIN; DROP SINK active");
      fixture.sendValues("active_events", 2);
      statement.execute("COMMIT");
    }
    fixture.executeSql(topic.formatCreateSink(query, RESUME));
    assertThat(topic.readMessages()).containsExactly("null {'v':1}", "null {'v':2}");
  }

  @Test
  void continuesADroppedSinkWithoutRepeatingMessages() throws Exception {
    fixture.createSource("notices", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "continued", 1);
    String query = "SELECT v FROM notices";
    fixture.assertRefused(topic.formatCreateSink(query, RESUME), "55000");
    fixture.executeSql(topic.formatCreateSink(query));
    fixture.sendValues("notices", 1);
    fixture.waitUntilCommitted("continued");
    fixture.executeSql("DROP SINK continued");
    fixture.sendValues("notices", 2);

    fixture.assertRefused(topic.formatCreateSink(query), "55000");
    fixture.executeSql(topic.formatCreateSink("SELECT -v AS v FROM notices", RESUME));
    assertThat(topic.readMessages()).containsExactly("null {'v':1}", "null {'v':-2}");
    fixture.executeSql(
        "DROP SINK continued", topic.formatCreateSink(query, "allow_duplicates = true"));
    assertThat(topic.readMessages()).hasSize(4);
  }

  @Test
  void upsertSinkWithStateNeedsANewTopicAfterItLosesItsProgress() throws Exception {
    fixture.createSource("parcels", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "counts", 1);
    String createSink =
        topic.formatCreateSink(
            "SELECT v, count(*) FROM parcels GROUP BY v", "envelope = 'upsert'", "key = 'v'");
    fixture.executeSql(createSink);
    fixture.sendValues("parcels", 1);
    assertThat(topic.readMessages()).hasSize(1);
    loseProgress("counts", "parcels");

    fixture.assertRefused("RESUME JOB counts SKIP MISSING OFFSETS", "55000");
    fixture.executeSql("RESUME JOB counts SKIP MISSING OFFSETS FORCE");
    assertThat(topic.readMessages()).hasSize(2);
    fixture.executeSql("DROP SINK counts");
    fixture.assertRefused(createSink, "55000");
    recreateTopic("counts");
    fixture.executeSql(createSink);
    assertThat(topic.readLatestValues()).hasSize(2);
  }

  @Test
  void sinkOfTablesNeedsANewTopicAfterItsDrop() throws Exception {
    SinkTopic topic = new SinkTopic(fixture, "hubs_copy", 1);
    String createSink =
        topic.formatCreateSink("SELECT v FROM hubs", "envelope = 'upsert'", "key = 'v'");
    fixture.executeSql("CREATE TABLE hubs AS SELECT 1 AS v", createSink);
    TestCluster.waitUntil("the row is published", () -> !topic.readMessages().isEmpty());
    fixture.executeSql("DROP SINK hubs_copy", "DELETE FROM hubs");
    fixture.assertRefused(createSink, "55000");
  }

  @Test
  void droppedSinkOfTablesBlocksOnlySinksOfItsRows() throws Exception {
    SinkTopic topic = new SinkTopic(fixture, "ledger", 1);
    String[] options = {"envelope = 'upsert'", "key = 'v'"};
    fixture.executeSql(
        "CREATE TABLE orders AS SELECT 1 AS v UNION ALL SELECT 3",
        "CREATE TABLE refunds AS SELECT 2 AS v");
    int messageCount = 0;
    for (String rows : List.of("orders WHERE v < 3", "refunds", "orders WHERE v >= 3")) {
      fixture.executeSql(topic.formatCreateSink("SELECT v FROM " + rows, options));
      int expectedCount = ++messageCount;
      TestCluster.waitUntil(
          rows + " is published", () -> topic.readMessages().size() == expectedCount);
      fixture.executeSql("DROP SINK ledger");
    }
    fixture.executeSql(
        "ALTER TABLE refunds RENAME TO credits",
        "CREATE MATERIALIZED VIEW credit_view AS TABLE credits");
    for (String rows : List.of("orders WHERE v = 1", "credits", "credit_view")) {
      fixture.assertRefused(topic.formatCreateSink("SELECT v FROM " + rows, options), "55000");
    }
  }

  @Test
  void droppedSinkDoesNotBlockADisjointFilter() throws Exception {
    fixture.createSource("weights", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "classes", 1);
    fixture.sendValues("weights", 1, 9);
    fixture.executeSql(topic.formatCreateSink("SELECT v FROM weights WHERE v < 5"));
    assertThat(topic.readMessages()).hasSize(1);
    fixture.executeSql(
        "DROP SINK classes", topic.formatCreateSink("SELECT v FROM weights WHERE v >= 5"));
    assertThat(topic.readMessages()).containsExactly("null {'v':1}", "null {'v':9}");
    fixture.executeSql("DROP SINK classes");
    fixture.assertRefused(topic.formatCreateSink("SELECT v FROM weights WHERE v = 1"), "55000");
  }

  @Test
  void eachSinkOfATopicResumesAtItsOwnOffsets() throws Exception {
    fixture.createSource("signals", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "plus", 1);
    String createPlus = topic.formatCreateSink("SELECT v FROM signals", RESUME);
    String createMinus =
        topic
            .formatCreateSink("SELECT -v AS v FROM signals", RESUME)
            .replace("SINK plus", "SINK minus");
    fixture.executeSql(
        createPlus.replace(", " + RESUME, ""), createMinus.replace(", " + RESUME, ""));
    fixture.sendValues("signals", 1);
    fixture.waitUntilCommitted("plus", "minus");
    fixture.executeSql("DROP SINK plus", createPlus);
    fixture.assertRefused(createPlus.replace("SINK plus", "SINK second_plus"), "55000");

    // The range of a resumed sink starts at the end of the other sink's range.
    fixture.executeSql("DROP SINK minus");
    fixture.sendValues("signals", 2);
    fixture.waitUntilCommitted("plus");
    fixture.executeSql("DROP SINK plus", createMinus, createPlus);
    fixture.waitUntilCommitted("minus");
    fixture.executeSql("DROP SINK minus");
    assertThat(topic.readMessages())
        .containsExactlyInAnyOrder(
            "null {'v':1}", "null {'v':-1}", "null {'v':2}", "null {'v':-2}");
  }

  /** The test writes the progress record that the original of a restored cluster would leave. */
  @Test
  void resumedSinkAndItsPredecessorShareTheirProgress() throws Exception {
    fixture.createSource("ticks", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "relayed", 1);
    fixture.createSource("tocks", 1, "v INTEGER");
    String query = "SELECT v FROM ticks UNION ALL SELECT v FROM tocks";
    String resume = topic.formatCreateSink(query, RESUME);
    fixture.executeSql(topic.formatCreateSink(query));
    fixture.sendValues("ticks", 1);
    assertThat(topic.readMessages()).hasSize(1);
    fixture.executeSql("DROP SINK relayed", resume);
    fixture.sendValues("ticks", 2);
    assertThat(topic.readMessages()).hasSize(2);
    List<ConsumerRecord<String, String>> progress = topic.readProgressRecords();
    assertThat(progress)
        .filteredOn(record -> record.key().equals(progress.getFirst().key()))
        .last()
        .satisfies(record -> assertThat(record.value()).contains("continued"));

    fixture.executeSql("DROP SINK relayed", resume, "DROP SINK relayed", resume);
    fixture.sendChange(
        "crossdock-progress-relayed",
        0,
        progress.getLast().key(),
        "-1 continued " + Long.MAX_VALUE);
    fixture.sendValues("ticks", 3);
    assertThat(fixture.waitForFailure("relayed")).contains("another copy of the cluster");
    fixture.executeSql("RESUME JOB relayed SKIP MISSING OFFSETS");
    assertThat(topic.readMessages()).hasSize(3);
  }

  @Test
  void eachSourceOfADroppedSinkCanHaveItsOwnSuccessor() throws Exception {
    fixture.createSource("east", 1, "v INTEGER");
    fixture.createSource("west", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "regions", 1);
    fixture.executeSql(topic.formatCreateSink("SELECT v FROM east UNION ALL SELECT v FROM west"));
    fixture.sendValues("east", 1);
    assertThat(topic.readMessages()).hasSize(1);
    fixture.executeSql(
        "DROP SINK regions",
        topic
            .formatCreateSink("SELECT v FROM west", RESUME)
            .replace("SINK regions", "SINK western"));
    fixture.sendValues("west", 2);
    fixture.waitUntilCommitted("western");
    fixture.executeSql("DROP SINK western", topic.formatCreateSink("SELECT v FROM east", RESUME));
    fixture.sendValues("east", 3);
    assertThat(topic.readMessages())
        .containsExactly("null {'v':1}", "null {'v':2}", "null {'v':3}");
  }

  @Test
  void secondSuccessorResumesAtItsOwnOffsetsAfterTheDropOfTheFirst() throws Exception {
    fixture.createSource("departures", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "split_signs", 1);
    String positives = "SELECT v FROM departures";
    String negatives = "SELECT -v AS v FROM departures_copy";
    fixture.sendValues("departures", 1);
    fixture.executeSql(
        fixture.formatCreateSource("departures_copy", "departures", "v INTEGER"),
        topic
            .formatCreateSink(positives + " UNION ALL " + negatives)
            .replace("SINK split_signs", "SINK first_signs"));
    fixture.waitUntilCommitted("first_signs");
    fixture.executeSql(
        "DROP SINK first_signs",
        topic.formatCreateSink(positives, RESUME).replace("SINK split_signs", "SINK first_signs"));
    fixture.sendValues("departures", 2);
    fixture.waitUntilCommitted("first_signs");
    fixture.executeSql("DROP SINK first_signs", topic.formatCreateSink(negatives, RESUME));
    assertThat(topic.readMessages())
        .as("the messages of both successors")
        .containsExactlyInAnyOrder(
            "null {'v':1}", "null {'v':-1}", "null {'v':2}", "null {'v':-2}");
  }

  @Test
  void eachSourceOfOneTopicCanHaveItsOwnSuccessor() throws Exception {
    fixture.createSource("arrivals", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "both_signs", 1);
    String positives = "SELECT v FROM arrivals";
    String negatives = "SELECT -v AS v FROM arrivals_copy";
    fixture.sendValues("arrivals", 1);
    fixture.executeSql(
        fixture.formatCreateSource("arrivals_copy", "arrivals", "v INTEGER"),
        topic.formatCreateSink(positives + " UNION ALL " + negatives));
    assertThat(topic.readMessages()).hasSize(2);
    String resumeNegatives = topic.formatCreateSink(negatives, RESUME);
    fixture.executeSql(
        "DROP SINK both_signs",
        resumeNegatives.replace("SINK both_signs", "SINK negatives"),
        topic.formatCreateSink(positives, RESUME));
    fixture.assertRefused(resumeNegatives.replace("SINK both_signs", "SINK repeated"), "55000");
    fixture.sendValues("arrivals", 2);
    fixture.waitUntilCommitted("negatives");
    fixture.executeSql("DROP SINK negatives");
    assertThat(topic.readMessages())
        .containsExactlyInAnyOrder(
            "null {'v':1}", "null {'v':-1}", "null {'v':2}", "null {'v':-2}");
  }

  /** The test repeats the records of one successor, as the original of a restored cluster would. */
  @Test
  void successorOfOneSourceFailsIfAnotherClusterHasContinuedThatSource() throws Exception {
    fixture.createSource("north", 1, "v INTEGER");
    fixture.createSource("south", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "poles", 1);
    fixture.executeSql(topic.formatCreateSink("SELECT v FROM north UNION ALL SELECT v FROM south"));
    fixture.sendValues("north", 1);
    assertThat(topic.readMessages()).hasSize(1);
    fixture.executeSql("DROP SINK poles", topic.formatCreateSink("SELECT v FROM north", RESUME));
    fixture.sendValues("north", 2);
    assertThat(topic.readMessages()).hasSize(2);
    String jobIdQuery = "SELECT job_id FROM system.jobs WHERE name = 'poles'";
    String northId = fixture.queryRows(jobIdQuery).getFirst();
    fixture.executeSql(
        "ALTER SINK poles RENAME TO northern",
        topic.formatCreateSink("SELECT v FROM south", RESUME));
    String southId = fixture.queryRows(jobIdQuery).getFirst();
    for (ConsumerRecord<String, String> record : topic.readProgressRecords()) {
      if (record.key().endsWith(northId)) {
        fixture.sendChange(
            "crossdock-progress-poles", 0, record.key().replace(northId, southId), record.value());
      }
    }
    fixture.executeSql("PAUSE JOB poles", "RESUME JOB poles");
    fixture.sendValues("south", 3);
    assertThat(fixture.waitForFailure("poles")).contains("another copy of the cluster");
  }

  @Test
  void mergeOfDroppedSinksRequiresEqualOffsets() throws Exception {
    fixture.createSource("kinds", 1, "v INTEGER");
    SinkTopic topic = new SinkTopic(fixture, "merged", 1);
    String query = "SELECT v FROM kinds";
    fixture.executeSql(
        topic.formatCreateSink(query + " WHERE v < 10"),
        topic.formatCreateSink(query + " WHERE v >= 10").replace("SINK merged", "SINK large"));
    fixture.sendValues("kinds", 1, 11);
    fixture.waitUntilCommitted("large");
    fixture.waitForRows(
        "SELECT unpublished_checkpoints FROM system.streams WHERE name = 'large'", "0");
    assertThat(topic.readMessages()).hasSize(2);
    fixture.executeSql("DROP SINK merged");
    fixture.sendValues("kinds", 2, 12);
    fixture.waitUntilCommitted("large");
    fixture.executeSql("DROP SINK large");
    String merge = topic.formatCreateSink(query, RESUME);
    fixture.assertRefused(merge, "55000");
    fixture.assertRefused(merge.replace("SINK merged", "SINK large"), "55000");

    fixture.executeSql(topic.formatCreateSink(query + " WHERE v < 10", RESUME));
    assertThat(topic.readMessages()).hasSize(4);
    fixture.executeSql("DROP SINK merged", merge);
    fixture.sendValues("kinds", 3, 13);
    assertThat(topic.readMessages()).hasSize(6).doesNotHaveDuplicates();
  }

  private static void recreateTopic(String topic) throws Exception {
    fixture.getAdmin().deleteTopics(List.of(topic)).all().get();
    TestCluster.waitUntil(
        "topic %s is deleted".formatted(topic),
        () -> !fixture.getAdmin().listTopics().names().get().contains(topic));
    fixture.createTopic(topic, 1);
  }

  /** Leaves the sink failed, with the unpublished message of the value 2. */
  private static void loseProgress(String sinkName, String sourceName) throws Exception {
    fixture.executeSql("PAUSE JOB " + sinkName);
    recreateTopic("crossdock-progress-" + sinkName);
    fixture.sendValues(sourceName, 2);
    fixture.executeSql("RESUME JOB " + sinkName);
    assertThat(fixture.waitForFailure(sinkName)).contains("progress record");
  }
}
