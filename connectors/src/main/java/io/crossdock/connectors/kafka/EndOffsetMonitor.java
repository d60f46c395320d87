package io.crossdock.connectors.kafka;

import com.google.common.collect.Maps;
import io.crossdock.kafka.LeaderClient;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the confirmed leaders of some partitions for their ends, on a thread that starts with the
 * first such partition. A consumer cannot tell an idle partition from a silent or stale leader. One
 * thread calls it at a time.
 */
final class EndOffsetMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EndOffsetMonitor.class);
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_HEALTHY_LATENCY = Duration.ofSeconds(4);

  private final SourceDefinition source;
  private final Supplier<TopicDescription> descriptionSupplier;
  private volatile Set<Integer> partitionIds = Set.of();
  private volatile ConfirmedEnds confirmedEnds = ConfirmedEnds.NONE;
  private long availableSinceNanos = System.nanoTime();
  private @Nullable Thread thread;

  EndOffsetMonitor(SourceDefinition source, Supplier<TopicDescription> descriptionSupplier) {
    this.source = source;
    this.descriptionSupplier = descriptionSupplier;
  }

  void setPartitionIds(Set<Integer> newPartitionIds) {
    partitionIds = Set.copyOf(newPartitionIds);
    if (thread == null && !newPartitionIds.isEmpty()) {
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("kafka-end-offsets-" + source.name())
              .start(this::requestUntilInterrupted);
    }
  }

  ConfirmedEnds getConfirmedEnds() {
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
      // The reader is closed.
    }
  }

  private void requestEnds(LeaderClient leaders, Set<Integer> selectedIds)
      throws InterruptedException {
    long requestNanos = System.nanoTime();
    try {
      Map<Integer, ListOffsetsResultInfo> ends =
          leaders.listOffsets(
              descriptionSupplier.get(),
              selectedIds::contains,
              LeaderClient.OffsetQuery.HIGH_WATERMARK,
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
