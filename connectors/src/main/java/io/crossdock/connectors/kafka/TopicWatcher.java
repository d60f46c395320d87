package io.crossdock.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.crossdock.kafka.KafkaClients;
import io.crossdock.kafka.LeaderClient;
import io.crossdock.kafka.LeaderClient.OffsetQuery;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Follows a topic's partition count, and detects that it was deleted or created again. */
final class TopicWatcher implements AutoCloseable {
  private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  // A broker that has just started may not know the topic or its id yet.
  private static final int MAX_UNKNOWN_TOPIC_REPLIES = 10;

  private final Map<String, Object> properties;
  private final String topic;
  private final Consumer<Boolean> replyListener;
  private Admin admin;
  private @Nullable String topicId;
  private @Nullable TopicDescription latestDescription;
  private @Nullable KafkaFuture<TopicDescription> request;
  private @Nullable KafkaFuture<?> leaderProbe;
  private @Nullable KafkaFuture<Config> configRequest;
  private boolean hasConfig;
  private boolean reachesLeaders = true;
  private long nextRequestNanos = System.nanoTime();
  private long nextConfigRequestNanos = System.nanoTime();
  private long tombstoneRetentionMillis = Duration.ofDays(1).toMillis();
  private int unknownTopicCount;
  private int partitionCount;

  /**
   * {@code replyListener} gets false for each timeout, and with each description of the topic
   * whether all its leaders have answered their last probe.
   */
  TopicWatcher(
      SourceDefinition source, @Nullable String expectedTopicId, Consumer<Boolean> replyListener) {
    this.replyListener = replyListener;
    properties = KafkaSettings.createClientProperties(source);
    properties.put("default.api.timeout.ms", (int) TIMEOUT.toMillis());
    admin = KafkaClients.createAdmin(properties);
    topic = KafkaSettings.getTopic(source);
    topicId = expectedTopicId;
  }

  /** Returns the partition count, or 0 while it is unknown. Blocks only in that case. */
  int refreshPartitionCount() throws InterruptedException {
    if (partitionCount == 0) {
      TimeUnit.NANOSECONDS.sleep(nextRequestNanos - System.nanoTime());
    }
    if (request == null && System.nanoTime() - nextRequestNanos >= 0) {
      request = describeTopic();
      nextRequestNanos = System.nanoTime() + REFRESH_NANOS;
    }
    if (request != null && (partitionCount == 0 || request.isDone())) {
      readReply(request);
      request = null;
    }
    return partitionCount;
  }

  /** Blocks until a request that is sent after this call has confirmed the topic's id. */
  void verifyTopicId() throws InterruptedException {
    while (!readReply(describeTopic())) {
      TimeUnit.NANOSECONDS.sleep(REFRESH_NANOS);
    }
  }

  @Nullable String getTopicId() {
    return topicId;
  }

  /** Returns the latest description that had the topic's id. */
  @Nullable TopicDescription getDescription() {
    return latestDescription;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private KafkaFuture<TopicDescription> describeTopic() {
    return requireNonNull(admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
  }

  /**
   * Asks every leader for an offset, because a consumer waits for an unreachable one without an
   * error. All readers of a topic ask the same leaders, so their results are comparable.
   */
  private void probeLeaders(TopicDescription description) throws InterruptedException {
    if (leaderProbe != null) {
      if (!leaderProbe.isDone()) {
        return;
      }
      try {
        leaderProbe.get();
        reachesLeaders = true;
      } catch (ExecutionException e) {
        reachesLeaders = !(e.getCause() instanceof TimeoutException);
      }
    }
    Set<Integer> leaderIds = new HashSet<>();
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    for (TopicPartitionInfo partition : description.partitions()) {
      if (partition.leader() != null && leaderIds.add(partition.leader().id())) {
        partitions.put(new TopicPartition(topic, partition.partition()), OffsetSpec.latest());
      }
    }
    leaderProbe = admin.listOffsets(partitions).all();
  }

  /** Returns false if the request failed and can be repeated. */
  private boolean readReply(KafkaFuture<TopicDescription> reply) throws InterruptedException {
    try {
      TopicDescription description = reply.get();
      probeLeaders(description);
      replyListener.accept(reachesLeaders);
      String currentId = description.topicId().toString();
      if (currentId.equals(SourceOffsets.ZERO_TOPIC_ID)) {
        if (++unknownTopicCount < MAX_UNKNOWN_TOPIC_REPLIES) {
          return false;
        }
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, SourceOffsets.describeMissingTopicId(topic));
      }
      if (topicId != null
          && !topicId.equals(SourceOffsets.ZERO_TOPIC_ID)
          && !topicId.equals(currentId)) {
        if (!isConfirmed(description)) {
          replaceAdmin();
          return false;
        }
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "topic \"%s\" was deleted and created again: its id is %s, but the offsets belong to %s"
                .formatted(topic, currentId, topicId));
      }
      topicId = currentId;
      latestDescription = description;
      partitionCount = Math.max(partitionCount, description.partitions().size());
      unknownTopicCount = 0;
      return true;
    } catch (ExecutionException e) {
      boolean isUnknown = e.getCause() instanceof UnknownTopicOrPartitionException;
      if (isUnknown && ++unknownTopicCount >= MAX_UNKNOWN_TOPIC_REPLIES && confirmMissingTopic()) {
        throw new QueryException(
            SqlState.UNDEFINED_OBJECT, "topic \"%s\" does not exist".formatted(topic), e);
      }
      if (!(e.getCause() instanceof RetriableException)) {
        throw new QueryException(
            SqlState.IO_ERROR,
            "cannot describe topic \"%s\": %s".formatted(topic, e.getMessage()),
            e);
      }
      if (e.getCause() instanceof TimeoutException) {
        replyListener.accept(false);
      }
      if (isUnknown || e.getCause() instanceof TimeoutException) {
        replaceAdmin();
      }
      return false;
    }
  }

  /** A stale broker lacks the topics that were created since it lost its controller. */
  private boolean confirmMissingTopic() throws InterruptedException {
    try (LeaderClient brokers = new LeaderClient(properties)) {
      return brokers.confirmMissingTopic(topic, admin.describeCluster().nodes().get(), TIMEOUT);
    } catch (ExecutionException e) {
      return !(e.getCause() instanceof RetriableException);
    }
  }

  /** A stale broker describes the topic that it knew before that was created again. */
  private boolean isConfirmed(TopicDescription description) throws InterruptedException {
    return findOffset(description, 0, OffsetQuery.LOG_START).isPresent();
  }

  /** Returns the end of the committed records, unless no confirmed leader replies in time. */
  Optional<ListOffsetsResultInfo> findCommittedEnd(int partitionId) throws InterruptedException {
    return findOffset(requireNonNull(latestDescription), partitionId, OffsetQuery.COMMITTED_END);
  }

  /** Returns the topic's {@code delete.retention.ms}, or Kafka's default if it is not readable. */
  long readTombstoneRetentionMillis() throws InterruptedException {
    while (System.nanoTime() - nextConfigRequestNanos >= 0 && !readConfig(describeConfig())) {
      verifyTopicId();
    }
    return tombstoneRetentionMillis;
  }

  /** Like {@link #readTombstoneRetentionMillis}, but blocks only for the first reply. */
  long refreshTombstoneRetentionMillis() throws InterruptedException {
    if (!hasConfig) {
      return readTombstoneRetentionMillis();
    }
    if (configRequest == null && System.nanoTime() - nextConfigRequestNanos >= 0) {
      configRequest = describeConfig();
    }
    if (configRequest != null && configRequest.isDone()) {
      readConfig(configRequest);
    }
    return tombstoneRetentionMillis;
  }

  private KafkaFuture<Config> describeConfig() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return requireNonNull(admin.describeConfigs(List.of(resource)).values().get(resource));
  }

  /** Returns false if the request failed and can be repeated. */
  private boolean readConfig(KafkaFuture<Config> reply) throws InterruptedException {
    configRequest = null;
    try {
      ConfigEntry entry = reply.get().get(TopicConfig.DELETE_RETENTION_MS_CONFIG);
      if (entry != null && entry.value() != null) {
        tombstoneRetentionMillis = Long.parseLong(entry.value());
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RetriableException) {
        return false;
      }
      // The login lacks the permission, or the broker has no such request.
    }
    hasConfig = true;
    nextConfigRequestNanos = System.nanoTime() + REFRESH_NANOS;
    return true;
  }

  private Optional<ListOffsetsResultInfo> findOffset(
      TopicDescription description, int partitionId, OffsetQuery query)
      throws InterruptedException {
    try (LeaderClient leaders = new LeaderClient(properties)) {
      return Optional.ofNullable(
          leaders
              .listOffsets(description, id -> id == partitionId, query, TIMEOUT)
              .get(partitionId));
    } catch (TimeoutException _) {
      return Optional.empty();
    }
  }

  /** A client may keep choosing an unreachable or stale broker. A new one picks at random. */
  private void replaceAdmin() {
    admin.close(Duration.ZERO);
    admin = KafkaClients.createAdmin(properties);
    request = null;
    configRequest = null;
  }
}
