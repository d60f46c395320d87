package io.crossdock.faulttests.overload;

import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class StreamLagTest {
  private static final Pattern LEVEL_PATTERN =
      Pattern.compile("throttle level from \\w+ to (\\w+)");

  @Test
  void risingLagThrottlesBatchThenQueriesUntilTheViewCatchesUp() throws Exception {
    try (TestCluster cluster =
            TestCluster.start("stream-lag", "--masters=1", "--workers=1", "--brokers=1");
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all().get();
      ProducerRecord<String, String> event =
          new ProducerRecord<>("events", "{\"ts\": \"2026-01-01 00:00:00\", \"amount\": 1}");
      producer.send(event).get();
      AtomicInteger eventCount = new AtomicInteger(1);
      cluster.executeSql(
          """
          CREATE SOURCE events (ts TIMESTAMP, amount BIGINT, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
          WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'events', format = 'json')
          """
              .formatted(cluster.getBootstrapServers()),
          "CREATE MATERIALIZED VIEW totals AS SELECT amount, count(*) AS event_count FROM events GROUP BY amount");

      cluster.killNode("worker-1");
      waitUntil(
          "queries are throttled",
          () -> {
            producer.send(event).get();
            eventCount.incrementAndGet();
            return listThrottleLevels(cluster).contains("QUERIES");
          });
      cluster.startNodes("worker-1");
      cluster.executeSql(
          "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 1000000) AS g(n)");
      waitUntil("the throttle is released", () -> listThrottleLevels(cluster).contains("NONE"));
      assertThat(listThrottleLevels(cluster)).containsExactly("BATCH", "QUERIES", "NONE");
      waitUntil(
          "the view has every event",
          () ->
              cluster
                  .queryRows("SELECT event_count FROM totals")
                  .equals(List.of(eventCount.toString())));
    }
  }

  private static List<String> listThrottleLevels(TestCluster cluster) throws IOException {
    String log =
        Files.readString(cluster.getCommands().getDirectory().resolve("logs/master-1.log"));
    return LEVEL_PATTERN.matcher(log).results().map(match -> match.group(1)).toList();
  }
}
