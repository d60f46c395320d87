package io.crossdock.bench.stream;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventProducer.Production;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.json.JsonMapper;

/**
 * A producer on another machine than the driver. Both derive the topic and the clock's origin from
 * {@code startTime}, and the producer returns its send times in a second topic.
 */
public record RemoteProducer(String bootstrapServers, Instant startTime) {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int MAX_REPORT_BYTES = 16 << 20;
  private static final double MAX_LAG_SECONDS = 120;

  String getEventTopicName() {
    return EventTopic.formatName(startTime);
  }

  private String getReportTopicName() {
    return getEventTopicName() + "-report";
  }

  /** Runs on the producer's machine, from {@code startTime}. */
  public void writeEvents(StreamOptions options, long seed, double durationSeconds, RunClock clock)
      throws InterruptedException {
    try (EventProducer producer =
            new EventProducer(bootstrapServers, getEventTopicName(), options.partitionCount);
        KafkaProducer<String, String> reporter =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", bootstrapServers, "max.request.size", MAX_REPORT_BYTES),
                new StringSerializer(),
                new StringSerializer())) {
      Production production =
          producer.writeEvents(
              options.createSettings(seed, startTime),
              options.countEvents(durationSeconds),
              true,
              clock);
      Tasks.awaitTask(
          reporter.send(
              new ProducerRecord<>(getReportTopicName(), JSON.writeValueAsString(production))));
    }
  }

  /** Runs on the driver's machine, from {@code startTime} until the producer has finished. */
  Production awaitProduction(EventSettings settings, double durationSeconds, RunClock clock)
      throws InterruptedException {
    try (EventTopic topic =
            EventTopic.create(
                bootstrapServers,
                getReportTopicName(),
                1,
                Map.of("max.message.bytes", Integer.toString(MAX_REPORT_BYTES)));
        KafkaConsumer<String, String> consumer =
            new KafkaConsumer<>(
                Map.of("bootstrap.servers", bootstrapServers, "auto.offset.reset", "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic.getName(), 0)));
      while (clock.getSeconds() < durationSeconds + MAX_LAG_SECONDS) {
        ConsumerRecords<String, String> reports = consumer.poll(Duration.ofSeconds(1));
        if (!reports.isEmpty()) {
          Production production =
              JSON.readValue(reports.iterator().next().value(), Production.class);
          if (!production.settings().equals(settings)) {
            throw new BenchmarkException(
                "'bench produce' used %s instead of %s".formatted(production.settings(), settings));
          }
          return production;
        }
      }
    }
    throw new BenchmarkException(
        "no 'bench produce' with --start-time %s has finished".formatted(startTime));
  }
}
