package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/** Appends each {@link Event} once, with an idempotent producer that retries without limit. */
final class EventSender implements AutoCloseable {
  /** The delay between two calls of {@link #sendEvents}. */
  static final Duration SEND_DELAY = Duration.ofMillis(100);

  private static final int EVENTS_PER_SEND = 25;

  private final KafkaProducer<String, String> producer;
  private final String topic;
  private final History history;
  private volatile long acknowledgedCount;

  EventSender(String bootstrapServers, String topic, History history) {
    this.topic = topic;
    this.history = history;
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "enable.idempotence",
                true,
                "enable.metrics.push",
                false,
                "max.in.flight.requests.per.connection",
                1,
                "request.timeout.ms",
                5_000,
                "delivery.timeout.ms",
                Integer.MAX_VALUE,
                "max.block.ms",
                Integer.MAX_VALUE),
            new StringSerializer(),
            new StringSerializer());
  }

  /** Returns the number of events that every partition holds. */
  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Appends the next events to every partition and waits for the brokers. For one thread. */
  void sendEvents() throws InterruptedException, ExecutionException {
    long startNanos = history.readNanos();
    long endSequence = acknowledgedCount + EVENTS_PER_SEND;
    Map<Event, Future<RecordMetadata>> results = new LinkedHashMap<>();
    for (long sequence = acknowledgedCount; sequence < endSequence; sequence++) {
      for (int partition = 0; partition < Event.PARTITION_COUNT; partition++) {
        Event event = new Event(partition, sequence);
        results.put(
            event, producer.send(new ProducerRecord<>(topic, partition, null, event.formatJson())));
      }
    }
    List<String> mismatches = new ArrayList<>();
    for (Map.Entry<Event, Future<RecordMetadata>> result : results.entrySet()) {
      Event event = result.getKey();
      RecordMetadata metadata = result.getValue().get();
      if (metadata.hasOffset() && metadata.offset() != event.sequence()) {
        mismatches.add(event.partition() + "|" + event.sequence() + "|" + metadata.offset());
      }
    }
    acknowledgedCount = endSequence;
    recordOperation(Kind.SEND_EVENTS, startNanos, mismatches);
  }

  /** Records that no more events follow. */
  void recordFinalCount() {
    recordOperation(
        Kind.CLOSE_PRODUCER, history.readNanos(), List.of(Long.toString(acknowledgedCount)));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private void recordOperation(Kind kind, long startNanos, List<String> rows) {
    history.addOperation(
        new Operation(
            kind,
            Long.toString(acknowledgedCount),
            startNanos,
            startNanos,
            history.readNanos(),
            topic,
            "",
            rows,
            null));
  }
}
