package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.faulttests.TestCluster;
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

      // The partition loses its records and then grows past the committed offset, so only the
      // leader epoch shows that the offsets now belong to other records.
      TestCluster cluster = fixture.getCluster();
      cluster.killNode("broker-1");
      List<Path> partitionDirectories;
      try (Stream<Path> paths =
          Files.walk(Path.of(cluster.getCommands().getNode("broker-1").dataDirectory()))) {
        partitionDirectories = paths.filter(path -> path.endsWith("events-1")).toList();
      }
      assertThat(partitionDirectories).hasSize(1);
      LocalCluster.deleteDirectory(partitionDirectories.getFirst());
      cluster.startNodes("broker-1");
      try (var producer = fixture.createProducer(Map.of())) {
        for (String event : createEvents(20, 0)) {
          producer.send(StreamFixture.createRecord("events", 1, event)).get();
        }
      }
      assertThat(fixture.queryRows("SELECT count(*) FROM later_events")).containsExactly("20");
      fixture.executeSql("RESUME JOB totals");

      assertThat(fixture.waitForFailure("totals")).contains("partition 1", "truncated to offset 0");
      assertThat(fixture.queryRows("SELECT total FROM totals")).containsExactly("10003");

      fixture.executeSql("RESUME JOB totals SKIP MISSING OFFSETS");
      fixture.waitUntilCommitted("totals");
      fixture.assertRows("SELECT total FROM totals", "10023");

      checkTopicRecreatedWhileRunning(fixture);
    }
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
