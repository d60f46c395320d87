package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KafkaSourceTest {
  @Test
  void scansLargeRecordsAndDetectsATruncatedLog() throws Exception {
    try (StreamFixture fixture = new StreamFixture("kafka-source", "--masters=1")) {
      fixture.createSource("events", 2, "v INTEGER, note TEXT");
      fixture.executeSql("CREATE MATERIALIZED VIEW totals AS SELECT sum(v) AS total FROM events");
      fixture.sendEvents("events", 0, createEvents(10_000, 0));
      fixture.sendEvents("events", 1, createEvents(3, 700_000));
      fixture.sendEvents("events", 1, null, "not JSON");
      assertThat(fixture.queryRows("SELECT count(*), sum(length(note)) FROM events WHERE v = 1"))
          .containsExactly("10003|2100000");
      fixture.waitUntilCommitted("totals");
      fixture.executeSql("PAUSE JOB totals");
      fixture.executeSql(
          fixture.formatCreateSource(
              "later_events", "events", "v INTEGER", "startup_mode = 'latest'"));

      createViewsAtLogStart(fixture);

      // The partition loses its records and then grows past the committed offset, so only the
      // leader epoch shows that the offsets now belong to other records.
      TestCluster cluster = fixture.getCluster();
      cluster.killNode("broker-1");
      List<Path> partitionDirectories;
      try (Stream<Path> paths = Files.walk(cluster.getDataDirectory("broker-1"))) {
        partitionDirectories =
            paths.filter(path -> path.endsWith("events-1") || path.endsWith("expired-0")).toList();
      }
      assertThat(partitionDirectories).hasSize(2);
      for (Path directory : partitionDirectories) {
        LocalCluster.deleteDirectory(directory);
      }
      cluster.startNodes("broker-1");
      try (var producer = fixture.createProducer(Map.of())) {
        for (String event : createEvents(20, 0)) {
          producer.send(StreamFixture.createRecord("events", 1, event)).get();
          producer.send(StreamFixture.createRecord("expired", 0, event)).get();
        }
      }
      assertThat(fixture.queryRows("SELECT count(*) FROM later_events")).containsExactly("20");
      fixture.executeSql("RESUME JOB totals");

      assertThat(fixture.waitForFailure("totals")).contains("partition 1", "truncated to offset 0");
      assertThat(fixture.queryRows("SELECT total FROM totals")).containsExactly("10003");

      fixture.executeSql("RESUME JOB totals SKIP MISSING OFFSETS");
      fixture.waitUntilCommitted("totals");
      fixture.assertRows("SELECT total FROM totals", "10023");

      for (String view : List.of("skipped_total", "new_total")) {
        fixture.executeSql("RESUME JOB " + view);
        assertThat(fixture.waitForFailure(view)).contains("truncated");
        fixture.executeSql("RESUME JOB %s SKIP MISSING OFFSETS".formatted(view));
        fixture.waitUntilCommitted(view);
        fixture.assertRows("SELECT total FROM " + view, "20");
      }

      checkTopicRecreatedWhileRunning(fixture);
    }
  }

  /** Leaves two paused views at offset 5, with no consumed record that has a leader epoch. */
  private static void createViewsAtLogStart(StreamFixture fixture) throws Exception {
    String createView = "CREATE MATERIALIZED VIEW %s AS SELECT sum(v) AS total FROM expired";
    fixture.createSource("expired", 1, "v INTEGER, note TEXT");
    fixture.executeSql(createView.formatted("skipped_total"));
    fixture.executeSql("PAUSE JOB skipped_total");
    fixture.sendEvents("expired", 0, createEvents(5, 0));
    fixture.deleteRecordsBefore("expired", 0, 5);
    fixture.executeSql("RESUME JOB skipped_total SKIP MISSING OFFSETS");
    fixture.executeSql(createView.formatted("new_total"));
    fixture.waitUntilCommitted("skipped_total", "new_total");
    fixture.executeSql("PAUSE JOB skipped_total");
    fixture.executeSql("PAUSE JOB new_total");
  }

  private static void checkTopicRecreatedWhileRunning(StreamFixture fixture) throws Exception {
    for (int round = 0; round < 3; round++) {
      String topic = "recreated_" + round;
      fixture.createSource(topic, 1, "v INTEGER, note TEXT");
      fixture.executeSql(
          "CREATE MATERIALIZED VIEW %s_total AS SELECT sum(v) AS total FROM %s"
              .formatted(topic, topic));
      fixture.sendEvents(topic, 0, createEvents(1, 0));
      fixture.waitUntilCommitted(topic + "_total");
      fixture.getAdmin().deleteTopics(List.of(topic)).all().get();
      fixture.createTopic(topic, 1);
      try (var producer = fixture.createProducer(Map.of())) {
        for (String event : createEvents(20, 0)) {
          var _ = producer.send(StreamFixture.createRecord(topic, 0, event));
        }
      }
      assertThat(fixture.waitForFailure(topic + "_total")).contains(topic);
      assertThat(fixture.queryRows("SELECT total FROM %s_total".formatted(topic)))
          .containsExactly("1");
    }
  }

  private static String[] createEvents(int count, int noteLength) {
    return Collections.nCopies(
            count,
            "{'ts': '2026-01-01 00:00:00', 'v': 1, 'note': '%s'}".formatted("x".repeat(noteLength)))
        .toArray(String[]::new);
  }
}
