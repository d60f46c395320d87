package io.crossdock.connectors.kafka;

import io.crossdock.plan.stream.KafkaSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts the fetch settings of a reader whose brokers return no records with the default ones.
 * Kafka reports none of these cases as an error. Not thread-safe. See journal/real-services.md.
 */
final class FetchTuner {
  private static final Logger LOG = LoggerFactory.getLogger(FetchTuner.class);
  private static final int MIN_FETCH_BYTES = 128 << 10;
  private static final int FETCH_SIZE_DIVISOR = 4;
  private static final long CHECK_INTERVAL_NANOS = SlowFetchDetector.CHECK_INTERVAL.toNanos();

  /** A quota or a tiered backlog can end, so the default settings are tried again after this. */
  static final Duration ADAPTATION_PERIOD = Duration.ofMinutes(5);

  private final String topic;
  private final LongSupplier nanoClock;
  private int requestTimeoutMillis = KafkaSettings.REQUEST_TIMEOUT_MILLIS;
  private SlowFetchDetector slowFetchDetector = new SlowFetchDetector(requestTimeoutMillis);
  private int linkFetchBytes = KafkaSettings.MAX_FETCH_BYTES;
  private int quotaFetchBytes = KafkaSettings.MAX_FETCH_BYTES;
  private boolean hasLongFetchWait;
  private long lastSymptomNanos;

  /** The time in polls since the last check. It excludes backpressure. */
  private long pollNanos;

  /** The partitions that had a lag at the last check, and no record since. */
  private final Set<TopicPartition> stalledPartitions = new HashSet<>();

  FetchTuner(String topic, LongSupplier nanoClock) {
    this.topic = topic;
    this.nanoClock = nanoClock;
  }

  /** Returns the consumer properties that replace those of {@link KafkaSettings}. */
  Map<String, Object> getProperties() {
    Map<String, Object> properties = new HashMap<>();
    properties.put("fetch.max.bytes", Math.min(linkFetchBytes, quotaFetchBytes));
    properties.put("request.timeout.ms", requestTimeoutMillis);
    properties.put("metrics.sample.window.ms", SlowFetchDetector.CHECK_INTERVAL.toMillis());
    if (hasLongFetchWait) {
      // The first record ends the wait, so that it adds no latency.
      properties.put("fetch.min.bytes", 1);
      properties.put("fetch.max.wait.ms", KafkaSettings.REQUEST_TIMEOUT_MILLIS / 2);
    }
    return properties;
  }

  <K, V> ConsumerRecords<K, V> pollRecords(Consumer<K, V> consumer, Duration timeout) {
    long startNanos = nanoClock.getAsLong();
    ConsumerRecords<K, V> records = consumer.poll(timeout);
    pollNanos += nanoClock.getAsLong() - startNanos;
    return records;
  }

  /** Reports that a poll has advanced the position of {@code partition}. */
  void recordProgress(TopicPartition partition) {
    stalledPartitions.remove(partition);
  }

  /**
   * Returns whether {@link #getProperties} has changed, so that the caller needs a new consumer.
   */
  boolean updateProperties(Consumer<?, ?> consumer) {
    boolean isLinkSlow = slowFetchDetector.detectSlowFetch(consumer);
    if (!isLinkSlow && pollNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    Map<String, Object> previous = getProperties();
    String cause = isLinkSlow ? adaptToSlowLink() : adaptToEmptyReplies(consumer);
    pollNanos = 0;
    stalledPartitions.clear();
    if (previous.equals(getProperties())) {
      consumer.assignment().stream()
          .filter(partition -> consumer.currentLag(partition).orElse(0) > 0)
          .forEach(stalledPartitions::add);
      stalledPartitions.removeAll(consumer.paused());
      return false;
    }
    LOG.warn("Fetches of topic {} {}, so their settings are now {}", topic, cause, getProperties());
    slowFetchDetector = new SlowFetchDetector(requestTimeoutMillis);
    return true;
  }

  /** The timeout grows too, because a reply has at least one record batch of any size. */
  private String adaptToSlowLink() {
    linkFetchBytes = Math.max(MIN_FETCH_BYTES, linkFetchBytes / FETCH_SIZE_DIVISOR);
    requestTimeoutMillis *= 2;
    return "time out";
  }

  private String adaptToEmptyReplies(Consumer<?, ?> consumer) {
    if (readFetchMetric(consumer, "fetch-throttle-time-max") > 0) {
      // A broker discards a reply that exceeds the rest of the user's quota.
      quotaFetchBytes = Math.max(MIN_FETCH_BYTES, quotaFetchBytes / FETCH_SIZE_DIVISOR);
      lastSymptomNanos = nanoClock.getAsLong();
      return "are throttled";
    }
    if (!stalledPartitions.isEmpty() && readFetchMetric(consumer, "fetch-rate") > 0) {
      // Before Kafka 3.8, the end of a fetch's wait cancels its read from tiered storage.
      hasLongFetchWait = true;
      lastSymptomNanos = nanoClock.getAsLong();
      return "return no records of a partition that has a lag";
    }
    if (nanoClock.getAsLong() - lastSymptomNanos > ADAPTATION_PERIOD.toNanos()) {
      quotaFetchBytes = KafkaSettings.MAX_FETCH_BYTES;
      hasLongFetchWait = false;
    }
    return "have succeeded for %d minutes".formatted(ADAPTATION_PERIOD.toMinutes());
  }

  /** Returns NaN or 0 without a recent sample. */
  private static double readFetchMetric(Consumer<?, ?> consumer, String name) {
    return consumer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .mapToDouble(metric -> (Double) metric.metricValue())
        .sum();
  }
}
