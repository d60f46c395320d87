package io.crossdock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchTunerTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  private final Metrics metrics = new Metrics();
  private final MockConsumer<String, String> consumer =
      new MockConsumer<>("none") {
        @Override
        public synchronized Map<MetricName, ? extends Metric> metrics() {
          return metrics.metrics();
        }
      };
  private long nowNanos;
  private double throttleMillis;
  private final FetchTuner tuner = new FetchTuner(PARTITION.topic(), () -> nowNanos);
  private final Map<String, Object> defaultProperties = tuner.getProperties();

  @BeforeEach
  void assignBacklog() {
    consumer.assign(List.of(PARTITION));
    consumer.seek(PARTITION, 0);
    consumer.updateEndOffsets(Map.of(PARTITION, 100L));
    metrics.addMetric(metrics.metricName("fetch-rate", "fetch"), (Measurable) (_, _) -> 10);
    metrics.addMetric(
        metrics.metricName("fetch-throttle-time-max", "fetch"),
        (Measurable) (_, _) -> throttleMillis);
  }

  @Test
  void shrinksThrottledFetchesUntilTheThrottlingHasEnded() {
    throttleMillis = 300;
    for (int expectedBytes : List.of(2 << 20, 512 << 10, 128 << 10)) {
      assertThat(pollForOneInterval()).isTrue();
      assertThat(tuner.getProperties()).containsEntry("fetch.max.bytes", expectedBytes);
    }
    consumer.seek(PARTITION, 100);
    assertThat(pollForOneInterval()).isFalse();

    throttleMillis = 0;
    nowNanos += FetchTuner.ADAPTATION_PERIOD.toNanos();
    assertThat(pollForOneInterval()).isTrue();
    assertThat(tuner.getProperties()).isEqualTo(defaultProperties);
  }

  @Test
  void waitsLongerOnlyForAPartitionWithALagAndNoRecords() {
    for (int offset = 0; offset < 3; offset++) {
      consumer.addRecord(new ConsumerRecord<>(PARTITION.topic(), 0, offset, "", ""));
      tuner.recordProgress(PARTITION);
      assertThat(pollForOneInterval()).isFalse();
    }
    assertThat(pollForOneInterval()).isTrue();
    assertThat(tuner.getProperties()).containsEntry("fetch.max.wait.ms", 2500);
  }

  private boolean pollForOneInterval() {
    consumer.schedulePollTask(() -> nowNanos += SlowFetchDetector.CHECK_INTERVAL.toNanos());
    tuner.pollRecords(consumer, Duration.ZERO);
    return tuner.updateProperties(consumer);
  }
}
