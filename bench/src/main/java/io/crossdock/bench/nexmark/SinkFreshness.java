package io.crossdock.bench.nexmark;

import com.google.common.base.CharMatcher;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.stream.EventTopic;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Measures the time from a send to a {@code read_committed} consumer, through three chained views
 * and a Kafka sink.
 */
final class SinkFreshness {
  private static final int EVENTS_PER_SECOND = 5000;
  private static final int WARMUP_SECONDS = 10;
  private static final int EVENT_COUNT = 40 * EVENTS_PER_SECOND;
  private static final int TIMEOUT_SECONDS = 100;

  private SinkFreshness() {}

  /** An event's time starts when it is due, and is infinite if its message does not arrive. */
  static Distribution measureFreshness(SqlClient client, String bootstrapServers)
      throws SQLException, InterruptedException {
    double[] delays = new double[EVENT_COUNT];
    Arrays.fill(delays, Double.POSITIVE_INFINITY);
    try (EventTopic input = EventTopic.create(bootstrapServers, "chain-input", 4, Map.of());
        EventTopic output = EventTopic.create(bootstrapServers, "chain-output", 1, Map.of());
        BacklogViews views = new BacklogViews(client, Map.of());
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", bootstrapServers),
                new StringSerializer(),
                new StringSerializer());
        KafkaConsumer<String, String> consumer =
            new KafkaConsumer<>(
                Map.of(
                    "bootstrap.servers",
                    bootstrapServers,
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      for (String statement : SqlResources.readStatements("nexmark/chain.sql")) {
        views.createObject(
            SqlResources.substituteParameters(
                statement, Map.of("bootstrap_servers", bootstrapServers)));
      }
      consumer.assign(List.of(new TopicPartition(output.getName(), 0)));
      RunClock clock = new RunClock();
      int sentCount = 0;
      int receivedCount = 0;
      while (receivedCount < EVENT_COUNT && clock.getSeconds() < TIMEOUT_SECONDS) {
        for (;
            sentCount < Math.min(EVENT_COUNT, clock.getSeconds() * EVENTS_PER_SECOND);
            sentCount++) {
          Future<?> _ =
              producer.send(
                  new ProducerRecord<>(
                      input.getName(), "{\"id\":%d,\"amount\":1}".formatted(sentCount)));
        }
        for (ConsumerRecord<String, String> message : consumer.poll(Duration.ofMillis(10))) {
          int id = Integer.parseInt(CharMatcher.inRange('0', '9').retainFrom(message.key()));
          delays[id] = clock.getSeconds() - (double) id / EVENTS_PER_SECOND;
          receivedCount++;
        }
      }
    }
    return Distribution.of(Arrays.stream(delays).skip((long) WARMUP_SECONDS * EVENTS_PER_SECOND));
  }
}
