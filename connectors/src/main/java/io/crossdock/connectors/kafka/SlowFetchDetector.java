package io.crossdock.connectors.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/**
 * Detects a broker that keeps sending data although none of its fetches completes. The consumer's
 * request timeout covers a whole reply, so on a slow link it discards and repeats the same fetch.
 * It reports that only through its metrics. Not thread-safe.
 */
final class SlowFetchDetector {
  /** The consumer's {@code metrics.sample.window.ms} must have this value. */
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** More than the replies to other requests amount to in one interval. */
  private static final int MIN_INTERVAL_BYTES = 128 << 10;

  private static final String METRIC_GROUP = "consumer-node-metrics";

  private final Map<MetricName, Double> receivedBytes = new HashMap<>();

  /** One occurrence for each consecutive interval in which the condition has held. */
  private final Multiset<MetricName> suspectedBrokers = HashMultiset.create();

  private final long timeoutIntervalCount;
  private long lastCheckNanos = System.nanoTime();

  SlowFetchDetector(int requestTimeoutMillis) {
    timeoutIntervalCount = requestTimeoutMillis / CHECK_INTERVAL.toMillis();
  }

  /** Returns true if the condition has held for one broker for longer than the request timeout. */
  boolean detectSlowFetch(Consumer<?, ?> consumer) {
    if (System.nanoTime() - lastCheckNanos < CHECK_INTERVAL.toNanos()) {
      return false;
    }
    lastCheckNanos = System.nanoTime();
    Map<MetricName, ? extends Metric> metrics = consumer.metrics();
    for (Metric metric : metrics.values()) {
      MetricName name = metric.metricName();
      if (name.group().equals(METRIC_GROUP) && name.name().equals("incoming-byte-total")) {
        double totalBytes = (Double) metric.metricValue();
        double intervalBytes = totalBytes - receivedBytes.getOrDefault(name, 0.0);
        receivedBytes.put(name, totalBytes);
        // Only a completed fetch records this latency, which is NaN without a recent sample.
        Metric latency =
            metrics.get(new MetricName("request-latency-max", METRIC_GROUP, "", name.tags()));
        if (intervalBytes < MIN_INTERVAL_BYTES
            || latency == null
            || !((Double) latency.metricValue()).isNaN()) {
          suspectedBrokers.setCount(name, 0);
        } else if (suspectedBrokers.add(name, 1) >= timeoutIntervalCount) {
          return true;
        }
      }
    }
    return false;
  }
}
