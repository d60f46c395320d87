package io.crossdock.streaming.offset;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crossdock.kafka.KafkaClients;
import io.crossdock.kafka.LeaderClient;
import io.crossdock.kafka.LeaderClient.OffsetQuery;
import io.crossdock.kafka.StaleLeaderException;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the offsets of topics and accesses those of consumer groups. Thread-safe. Every method
 * blocks, and its timeout applies to each attempt of a request.
 */
public final class TopicInspector {
  /** The committed records of each partition. */
  record TopicState(String topicId, List<Split.Kafka> partitions) {}

  private interface AdminCall<T> {
    T call(Admin admin, String topic) throws ExecutionException, InterruptedException;
  }

  private interface LeaderCall<T> {
    T call(LeaderClient leaders, TopicDescription description) throws InterruptedException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TopicInspector.class);

  private final AdminClients clients;
  private final int maxAttemptCount;

  /**
   * A request that times out or reaches a stale leader is repeated with a new client, up to {@code
   * maxAttemptCount}.
   */
  public TopicInspector(AdminClients clients, int maxAttemptCount) {
    this.clients = clients;
    this.maxAttemptCount = maxAttemptCount;
  }

  /** Returns whether a method threw {@code error} because the topic is missing or inaccessible. */
  public static boolean isTopicUnavailable(QueryException error) {
    return error.getSqlState() == SqlState.UNDEFINED_OBJECT
        || error.getSqlState() == SqlState.IO_ERROR;
  }

  public String readClusterId(SourceDefinition source, Duration timeout) {
    return callAdmin(
        source,
        (admin, _) ->
            requireNonNullElse(
                admin
                    .describeCluster(
                        new DescribeClusterOptions().timeoutMs((int) timeout.toMillis()))
                    .clusterId()
                    .get(),
                ""));
  }

  /** Returns empty after an error. */
  public OptionalInt tryReadPartitionCount(SourceDefinition source, Duration timeout) {
    try {
      return OptionalInt.of(describeTopic(source, timeout).partitions().size());
    } catch (QueryException e) {
      LOGGER.debug("The partitions of source {} are unknown", source.name(), e);
      return OptionalInt.empty();
    }
  }

  /** Returns how long the topic keeps every record; zero if that is unknown. */
  public Duration readRetention(SourceDefinition source, Duration timeout) {
    ConfigResource topic =
        new ConfigResource(ConfigResource.Type.TOPIC, KafkaSettings.getTopic(source));
    Admin client = clients.acquireClient(source);
    try {
      Config config =
          requireNonNull(
              client
                  .describeConfigs(
                      List.of(topic),
                      new DescribeConfigsOptions().timeoutMs((int) timeout.toMillis()))
                  .all()
                  .get()
                  .get(topic));
      long millis = Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value());
      return config
                  .get(TopicConfig.CLEANUP_POLICY_CONFIG)
                  .value()
                  .contains(TopicConfig.CLEANUP_POLICY_COMPACT)
              || Long.parseLong(config.get(TopicConfig.RETENTION_BYTES_CONFIG).value()) >= 0
          ? Duration.ZERO
          : Duration.ofMillis(millis < 0 ? Long.MAX_VALUE : millis);
    } catch (ExecutionException e) {
      LOGGER.debug("The retention of source {} is unknown", source.name(), e);
      return Duration.ZERO;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Duration.ZERO;
    } finally {
      clients.releaseClient(client);
    }
  }

  String readTopicId(SourceDefinition source, Duration timeout) {
    return describeTopic(source, timeout).topicId().toString();
  }

  /**
   * Throws 42704 unless the sink's topic exists, and creates its progress topic unless that exists.
   */
  public void prepareSink(TopicTarget target, Duration timeout) {
    TopicDescription topic = describeTopic(target.connection(), timeout);
    try {
      Map<String, String> options = new TreeMap<>(target.connection().options());
      options.put("topic", target.progressTopic());
      // A login can have access to an existing topic without the permission to create it.
      describeTopic(target.connection().withOptions(options), timeout);
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
      callAdmin(
          target.connection(),
          (admin, _) -> {
            NewTopic progress =
                defineProgressTopic(
                    target.progressTopic(),
                    topic,
                    readDefaultReplicaCount(admin, target.progressTopic(), timeout));
            try {
              admin
                  .createTopics(
                      List.of(progress),
                      new CreateTopicsOptions().timeoutMs((int) timeout.toMillis()))
                  .all()
                  .get();
            } catch (ExecutionException failure) {
              if (!(failure.getCause() instanceof TopicExistsException)) {
                throw failure;
              }
            }
            return progress;
          });
    }
  }

  /** Returns 1 if the login may not know the default, or too few brokers are running for it. */
  private static int readDefaultReplicaCount(Admin admin, String topicName, Duration timeout)
      throws InterruptedException {
    try {
      return admin
          .createTopics(
              List.of(new NewTopic(topicName, Optional.of(1), Optional.empty())),
              new CreateTopicsOptions().validateOnly(true).timeoutMs((int) timeout.toMillis()))
          .replicationFactor(topicName)
          .get();
    } catch (ExecutionException _) {
      return 1;
    }
  }

  /**
   * Returns a progress topic that survives the loss of as many brokers as the sink's {@code topic}.
   * It has at least the brokers' {@code defaultReplicaCount}, which their min.insync.replicas
   * assumes.
   */
  static NewTopic defineProgressTopic(
      String name, TopicDescription topic, int defaultReplicaCount) {
    Optional<Short> replicaCount =
        topic.partitions().stream()
            .map(partition -> (short) partition.replicas().size())
            // A partition has further replicas while it is reassigned.
            .min(Comparator.naturalOrder())
            .filter(count -> count > defaultReplicaCount);
    // Kafka compacts only full segments, and each new publisher reads the whole topic.
    return new NewTopic(name, Optional.of(1), replicaCount)
        .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "1048576"));
  }

  TopicState inspectTopic(SourceDefinition source, Duration timeout) {
    return callLeaders(
        source,
        timeout,
        (leaders, description) -> {
          Map<Integer, ListOffsetsResultInfo> starts =
              leaders.listOffsets(description, _ -> true, OffsetQuery.LOG_START, timeout);
          String topicId = description.topicId().toString();
          List<Split.Kafka> partitions = new ArrayList<>();
          leaders
              .listOffsets(description, starts::containsKey, OffsetQuery.COMMITTED_END, timeout)
              .forEach((partitionId, end) ->
                  partitions.add(
                      new Split.Kafka(
                          topicId,
                          partitionId,
                          requireNonNull(starts.get(partitionId)).offset(),
                          end.offset(),
                          end.leaderEpoch().orElse(null))));
          return new TopicState(topicId, partitions);
        });
  }

  /**
   * Returns, for each key of {@code sources}, the end of the committed records, or no position
   * after an error. All requests are concurrent, so their timeouts do not add up. A stale leader
   * can report an earlier end, so the result serves only for monitoring.
   */
  public Map<String, SourceOffsets> readEndOffsets(
      Map<String, SourceDefinition> sources, Duration timeout) {
    Map<String, SourceOffsets> endOffsets = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      sources.forEach((key, source) ->
          executor.execute(() -> endOffsets.put(key, tryReadEndOffsets(source, timeout))));
    }
    return endOffsets;
  }

  private SourceOffsets tryReadEndOffsets(SourceDefinition source, Duration timeout) {
    try {
      TopicDescription description = describeTopic(source, timeout);
      Map<TopicPartition, OffsetSpec> request = new HashMap<>();
      for (TopicPartitionInfo partition : description.partitions()) {
        request.put(
            new TopicPartition(description.name(), partition.partition()), OffsetSpec.latest());
      }
      ListOffsetsOptions options =
          new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs((int) timeout.toMillis());
      Map<Integer, SourceOffsets.Position> ends = new TreeMap<>();
      callAdmin(source, (admin, _) -> admin.listOffsets(request, options).all().get())
          .forEach((partition, end) ->
              ends.put(partition.partition(), createPosition(end.offset(), end.leaderEpoch())));
      return new SourceOffsets(description.topicId().toString(), ends);
    } catch (QueryException e) {
      LOGGER.debug("The end offsets of source {} are unknown", source.name(), e);
      return SourceOffsets.UNRESOLVED;
    }
  }

  /** Returns the end of each partition, after any open transaction, with its leader's epoch. */
  Map<Integer, SourceOffsets.Position> readHighWatermarks(
      SourceDefinition source, TopicState topic, Duration timeout) {
    return listPositions(
        source,
        topic.partitions().stream().map(Split.Kafka::partitionId).toList(),
        OffsetQuery.HIGH_WATERMARK,
        timeout);
  }

  /**
   * Returns the first offset whose record has at least the timestamp, for each partition that has
   * one. The record can belong to an open transaction, or follow one.
   */
  Map<Integer, SourceOffsets.Position> findOffsetsAtTime(
      SourceDefinition source,
      Collection<Integer> partitionIds,
      long epochMillis,
      Duration timeout) {
    Map<Integer, SourceOffsets.Position> positions =
        listPositions(
            source,
            partitionIds,
            new OffsetQuery(epochMillis, IsolationLevel.READ_UNCOMMITTED),
            timeout);
    positions.values().removeIf(position -> position.nextOffset() < 0);
    return positions;
  }

  /**
   * Returns the offsets that a consumer group has committed in the topic. Fails if there are none.
   */
  Map<Integer, SourceOffsets.Position> readGroupOffsets(
      SourceDefinition source, String groupId, Duration timeout) {
    return callAdmin(
        source,
        (admin, topic) -> {
          Map<Integer, SourceOffsets.Position> offsets = new TreeMap<>();
          admin
              .listConsumerGroupOffsets(
                  groupId,
                  new ListConsumerGroupOffsetsOptions().timeoutMs((int) timeout.toMillis()))
              .partitionsToOffsetAndMetadata()
              .get()
              .forEach((partition, offset) -> {
                if (partition.topic().equals(topic) && offset != null) {
                  offsets.put(
                      partition.partition(), createPosition(offset.offset(), offset.leaderEpoch()));
                }
              });
          if (offsets.isEmpty()) {
            throw new QueryException(
                SqlState.UNDEFINED_OBJECT,
                "consumer group \"%s\" has no offsets in topic \"%s\"".formatted(groupId, topic));
          }
          return offsets;
        });
  }

  /**
   * Returns {@code positions}, with each one beyond a truncation moved to the offset from which the
   * log has other records. Only a consumer can compare leader epochs.
   */
  Map<Integer, SourceOffsets.Position> rewindTruncatedPositions(
      SourceDefinition source, Map<Integer, SourceOffsets.Position> positions, Duration timeout) {
    return callAdmin(
        source,
        (_, topic) -> {
          try (KafkaConsumer<byte[], byte[]> consumer =
              KafkaClients.createConsumer(
                  KafkaSettings.createConsumerProperties(
                      clients.getCipher().decryptOptions(source)),
                  new ByteArrayDeserializer(),
                  new ByteArrayDeserializer())) {
            consumer.assign(
                positions.keySet().stream().map(id -> new TopicPartition(topic, id)).toList());
            // This also loads the leaders, without which the consumer does not validate a position.
            consumer.endOffsets(consumer.assignment(), timeout).forEach(consumer::seek);
            return validatePositions(consumer, positions, timeout);
          }
        });
  }

  /** Seeks all partitions before it waits, so that the consumer sends one request per broker. */
  static Map<Integer, SourceOffsets.Position> validatePositions(
      Consumer<?, ?> consumer, Map<Integer, SourceOffsets.Position> positions, Duration timeout) {
    Map<TopicPartition, OffsetAndMetadata> unvalidated = new HashMap<>();
    for (TopicPartition partition : consumer.assignment()) {
      SourceOffsets.Position position = requireNonNull(positions.get(partition.partition()));
      if (position.leaderEpoch() >= 0) {
        unvalidated.put(
            partition,
            new OffsetAndMetadata(position.nextOffset(), Optional.of(position.leaderEpoch()), ""));
      }
    }
    Map<Integer, SourceOffsets.Position> rewound = new TreeMap<>(positions);
    while (!unvalidated.isEmpty()) {
      // The consumer keeps only one broker's truncations. Another seek repeats the other requests.
      unvalidated.forEach(consumer::seek);
      try {
        for (TopicPartition partition : List.copyOf(unvalidated.keySet())) {
          consumer.position(partition, timeout);
          unvalidated.remove(partition);
        }
      } catch (LogTruncationException e) {
        StaleLeaderException staleLeader = StaleLeaderException.detectStaleLeader(e);
        if (staleLeader != null) {
          throw staleLeader;
        }
        e.divergentOffsets()
            .forEach((partition, divergence) -> {
              long offset = divergence.offset();
              rewound.computeIfPresent(
                  partition.partition(), (_, position) -> position.withNextOffset(offset));
              // Otherwise the next validation would report this partition again.
              consumer.seek(partition, offset);
              unvalidated.remove(partition);
            });
      }
    }
    return rewound;
  }

  /** Fails while the group has members. */
  void writeGroupOffsets(
      SourceDefinition source, String groupId, Map<Integer, Long> offsets, Duration timeout) {
    callAdmin(
        source,
        (admin, topic) -> {
          Map<TopicPartition, OffsetAndMetadata> request = new HashMap<>();
          offsets.forEach((partitionId, offset) ->
              request.put(new TopicPartition(topic, partitionId), new OffsetAndMetadata(offset)));
          admin
              .alterConsumerGroupOffsets(
                  groupId,
                  request,
                  new AlterConsumerGroupOffsetsOptions().timeoutMs((int) timeout.toMillis()))
              .all()
              .get();
          return request;
        });
  }

  private TopicDescription describeTopic(SourceDefinition source, Duration timeout) {
    return callAdmin(source, (admin, topic) -> describeTopic(admin, topic, timeout));
  }

  private static TopicDescription describeTopic(Admin admin, String topic, Duration timeout)
      throws ExecutionException, InterruptedException {
    return requireNonNull(
        admin
            .describeTopics(
                List.of(topic), new DescribeTopicsOptions().timeoutMs((int) timeout.toMillis()))
            .allTopicNames()
            .get()
            .get(topic));
  }

  private static SourceOffsets.Position createPosition(long offset, Optional<Integer> leaderEpoch) {
    return new SourceOffsets.Position(offset, leaderEpoch.orElse(-1), System.currentTimeMillis());
  }

  private Map<Integer, SourceOffsets.Position> listPositions(
      SourceDefinition source,
      Collection<Integer> partitionIds,
      OffsetQuery query,
      Duration timeout) {
    Set<Integer> selectedIds = Set.copyOf(partitionIds);
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    callLeaders(
            source,
            timeout,
            (leaders, description) ->
                leaders.listOffsets(description, selectedIds::contains, query, timeout))
        .forEach(
            (id, info) -> positions.put(id, createPosition(info.offset(), info.leaderEpoch())));
    return positions;
  }

  /** Each attempt describes the topic again, because a stale broker can report a former topic. */
  private <T> T callLeaders(SourceDefinition source, Duration timeout, LeaderCall<T> call) {
    return callAdmin(
        source,
        (admin, topic) -> {
          TopicDescription description = describeTopic(admin, topic, timeout);
          try (LeaderClient leaders =
              new LeaderClient(
                  KafkaSettings.createClientProperties(
                      clients.getCipher().decryptOptions(source)))) {
            return call.call(leaders, description);
          }
        });
  }

  private <T> T callAdmin(SourceDefinition source, AdminCall<T> call) {
    String topic = KafkaSettings.getTopic(source);
    String servers = StreamOptions.getBootstrapServers(source);
    try {
      return callWithRetries(source, call);
    } catch (ExecutionException | KafkaException e) {
      Throwable cause = Failures.unwrap(e);
      if (cause instanceof UnknownTopicOrPartitionException) {
        throw new QueryException(
            SqlState.UNDEFINED_OBJECT,
            "topic \"%s\" does not exist at %s".formatted(topic, servers),
            cause);
      }
      throw new QueryException(
          SqlState.IO_ERROR,
          "cannot access the offsets of topic \"%s\" at %s: %s%s"
              .formatted(
                  topic,
                  servers,
                  cause.getMessage(),
                  cause instanceof TimeoutException
                      ? " (check bootstrap_servers and properties.security.protocol)"
                      : ""),
          cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new QueryException(
          SqlState.QUERY_CANCELED,
          "interrupted while reading the offsets of topic \"%s\"".formatted(topic),
          e);
    }
  }

  private <T> T callWithRetries(SourceDefinition source, AdminCall<T> call)
      throws ExecutionException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Admin admin = clients.acquireClient(source);
      try {
        return call.call(admin, KafkaSettings.getTopic(source));
      } catch (ExecutionException | KafkaException e) {
        boolean isRetriable =
            e instanceof StaleLeaderException || Failures.unwrap(e) instanceof TimeoutException;
        if (attempt == maxAttemptCount || !isRetriable) {
          throw e;
        }
        // The client may keep choosing an unreachable broker.
        clients.evictClient(admin);
      } finally {
        clients.releaseClient(admin);
      }
    }
  }
}
