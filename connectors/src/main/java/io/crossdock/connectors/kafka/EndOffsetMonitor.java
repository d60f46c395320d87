package io.crossdock.connectors.kafka;

import com.google.common.collect.Maps;
import io.crossdock.kafka.LeaderClient;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the confirmed leaders of some partitions for their ends, on a thread that starts with the
 * first such partition. A consumer cannot tell an idle partition from a silent or stale leader. It
 * outlives the readers of its source, which a slow load of joined tables replaces each time. One
 * thread calls it at a time.
 */
public final class EndOffsetMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EndOffsetMonitor.class);
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_HEALTHY_LATENCY = Duration.ofSeconds(4);

  private final SourceDefinition source;
  private volatile @Nullable TopicDescription description;
  private volatile Set<Integer> partitionIds = Set.of();
  private volatile ConfirmedEnds confirmedEnds = ConfirmedEnds.NONE;
  private long availableSinceNanos = System.nanoTime();
  private @Nullable Thread thread;

  public EndOffsetMonitor(SourceDefinition source) {
    this.source = source;
  }

  /** Takes the leaders from {@code reader}, if Kafka has described the topic to it. */
  public void updateLeaders(TopicReader reader) {
    TopicDescription current = reader.getDescription();
    if (current != null) {
      description = current;
    }
  }

  /** Sets the partitions whose ends are confirmed repeatedly, once their leaders are known. */
  public void setPartitionIds(Set<Integer> newPartitionIds) {
    if (description == null) {
      return;
    }
    partitionIds = Set.copyOf(newPartitionIds);
    if (thread == null && !newPartitionIds.isEmpty()) {
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("kafka-end-offsets-" + source.name())
              .start(this::requestUntilInterrupted);
    }
  }

  public ConfirmedEnds getConfirmedEnds() {
    return confirmedEnds;
  }

  /** Stops without waiting for the thread. */
  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void requestUntilInterrupted() {
    try (LeaderClient leaders = new LeaderClient(KafkaSettings.createClientProperties(source))) {
      while (true) {
        Set<Integer> selectedIds = partitionIds;
        if (!selectedIds.isEmpty()) {
          requestEnds(leaders, selectedIds);
        }
        Thread.sleep(REQUEST_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    }
  }

  private void requestEnds(LeaderClient leaders, Set<Integer> selectedIds)
      throws InterruptedException {
    long requestNanos = System.nanoTime();
    try {
      Map<Integer, ListOffsetsResultInfo> ends =
          leaders.listOffsets(
              Objects.requireNonNull(description),
              selectedIds::contains,
              LeaderClient.OffsetQuery.LOG_END,
              TIMEOUT);
      if (System.nanoTime() - requestNanos > MAX_HEALTHY_LATENCY.toNanos()) {
        availableSinceNanos = System.nanoTime();
      }
      confirmedEnds =
          new ConfirmedEnds(
              requestNanos,
              availableSinceNanos,
              Map.copyOf(Maps.transformValues(ends, ListOffsetsResultInfo::offset)));
    } catch (KafkaException e) {
      availableSinceNanos = System.nanoTime();
      // The reader reports the errors that last.
      LOGGER.debug("The end offsets of source {} are not confirmed", source.name(), e);
    }
  }
}
