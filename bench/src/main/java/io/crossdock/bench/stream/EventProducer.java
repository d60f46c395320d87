package io.crossdock.bench.stream;

import io.crossdock.bench.BenchmarkException;
import io.crossdock.bench.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes events to an empty topic. It is the only writer and is idempotent, so the n-th event of a
 * partition has offset n, which lets the oracle reconstruct any prefix without reading the topic.
 */
final class EventProducer implements AutoCloseable {
  private static final double MARKER_INTERVAL_SECONDS = 0.1;

  /** Events at or beyond {@code nextOffsets} were sent, and so appended, after {@code seconds}. */
  record Marker(double seconds, long[] nextOffsets) {}

  /** {@code maxLagSeconds} is the most by which the producer fell behind its schedule. */
  record Production(
      EventSettings settings, List<Marker> markers, long[] endOffsets, double maxLagSeconds) {
    long getEventCount() {
      return Arrays.stream(endOffsets).sum();
    }
  }

  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  private final AtomicReference<@Nullable Exception> sendFailure = new AtomicReference<>();

  EventProducer(String bootstrapServers, String topic) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "acks",
            "all",
            "enable.idempotence",
            true,
            "compression.type",
            "lz4",
            "batch.size",
            256 << 10,
            "linger.ms",
            20,
            "buffer.memory",
            128L << 20,
            "enable.metrics.push",
            false);
    this.producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    this.topic = topic;
    producer.partitionsFor(topic);
  }

  /**
   * Writes {@code eventCount} events; if throttled, at the settings' rate from time 0 of the clock.
   */
  Production writeEvents(
      EventSettings settings, long eventCount, boolean isThrottled, RunClock clock)
      throws InterruptedException {
    Callback callback =
        (_, exception) -> {
          if (exception != null) {
            sendFailure.compareAndSet(null, exception);
          }
        };
    EventGenerator generator = new EventGenerator(settings);
    EventEncoder encoder = new EventEncoder();
    long[] nextOffsets = new long[settings.partitionCount()];
    List<Marker> markers = new ArrayList<>();
    long eventsPerStep = Math.clamp(settings.eventsPerSecond() / 1000, 1, 256);
    double maxLagSeconds = 0;
    long recordTimestamp = 0;
    for (long index = 0; index < eventCount; index++) {
      if (index % eventsPerStep == 0) {
        checkSendFailure();
        if (isThrottled) {
          double scheduledSeconds = (double) index / (double) settings.eventsPerSecond();
          clock.sleepUntil(scheduledSeconds);
          maxLagSeconds = Math.max(maxLagSeconds, clock.getSeconds() - scheduledSeconds);
        }
        if (markers.isEmpty()
            || clock.getSeconds() >= markers.getLast().seconds() + MARKER_INTERVAL_SECONDS) {
          markers.add(new Marker(clock.getSeconds(), nextOffsets.clone()));
        }
        recordTimestamp = System.currentTimeMillis();
      }
      ShipmentEvent event = generator.generateEvent();
      byte[] key = event.encodeKey();
      int partition = ShipmentEvent.selectPartition(key, nextOffsets.length);
      nextOffsets[partition]++;
      producer.send(
          new ProducerRecord<>(topic, partition, recordTimestamp, key, encoder.encodeEvent(event)),
          callback);
    }
    producer.flush();
    checkSendFailure();
    return new Production(settings, markers, nextOffsets, maxLagSeconds);
  }

  private void checkSendFailure() {
    Exception failure = sendFailure.get();
    if (failure != null) {
      throw new BenchmarkException("a write to topic " + topic + " failed: " + failure, failure);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
