package io.crossdock.bench.stream;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** A new Kafka topic with the brokers' default replication. Closing it deletes it. */
public final class EventTopic implements AutoCloseable {
  private static final int SEGMENT_BYTES = 64 << 20;
  private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(1);

  private final Admin admin;
  private final String name;

  private EventTopic(Admin admin, String name) {
    this.admin = admin;
    this.name = name;
  }

  /** Returns when every partition accepts writes. {@code config} has Kafka's topic settings. */
  public static EventTopic create(
      String bootstrapServers, String name, int partitionCount, Map<String, String> config)
      throws InterruptedException {
    Admin admin =
        Admin.create(Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false));
    Tasks.awaitTask(
        admin
            .createTopics(
                List.of(
                    new NewTopic(name, Optional.of(partitionCount), Optional.empty())
                        .configs(config)))
            .all());
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    IntStream.range(0, partitionCount)
        .forEach(
            partition -> request.put(new TopicPartition(name, partition), OffsetSpec.latest()));
    // A broker reports an unknown topic until it has applied the controller's record.
    Instant deadline = Instant.now().plus(CREATION_TIMEOUT);
    while (true) {
      try {
        admin.listOffsets(request).all().get();
        return new EventTopic(admin, name);
      } catch (ExecutionException exception) {
        if (Instant.now().isAfter(deadline)) {
          throw new BenchmarkException(
              "topic " + name + " has no leaders: " + exception.getCause(), exception);
        }
        Thread.sleep(100);
      }
    }
  }

  static String formatName(Instant startTime) {
    return "crossdock-bench-" + startTime.toEpochMilli();
  }

  static EventTopic create(String bootstrapServers, String name, StreamOptions options)
      throws InterruptedException {
    return create(
        bootstrapServers,
        name,
        options.partitionCount,
        Map.of(
            "retention.ms",
            Long.toString(options.retentionSeconds * 1000),
            "segment.ms",
            Long.toString(options.retentionSeconds * 1000),
            "segment.bytes",
            Integer.toString(SEGMENT_BYTES),
            "flush.messages",
            Long.toString(options.isFsyncEnabled ? 1 : Long.MAX_VALUE)));
  }

  public String getName() {
    return name;
  }

  @Override
  public void close() {
    admin.deleteTopics(List.of(name));
    admin.close(CREATION_TIMEOUT);
  }
}
