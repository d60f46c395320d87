package io.crossdock.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * Reads offsets from the leaders that the replicas of a partition confirm. Kafka's own clients
 * accept the reply of a broker that has not yet learned that it was replaced. Not thread-safe. See
 * journal/stall-after-broker-pause.md.
 */
public final class LeaderClient implements AutoCloseable {
  /** The offset that a request asks for. */
  public record OffsetQuery(
      long timestampMillis, IsolationLevel isolationLevel, boolean includesUnreplicatedRecords) {
    public OffsetQuery(long timestampMillis, IsolationLevel isolationLevel) {
      this(timestampMillis, isolationLevel, false);
    }

    public static final OffsetQuery LOG_START =
        new OffsetQuery(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);

    /** The end of the records that precede every open transaction. */
    public static final OffsetQuery COMMITTED_END =
        new OffsetQuery(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);

    public static final OffsetQuery HIGH_WATERMARK =
        new OffsetQuery(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);

    /** Also follows the records that a stalled follower keeps from consumers. */
    public static final OffsetQuery LOG_END =
        new OffsetQuery(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED, true);
  }

  /** A broker applies the high watermark only to the requests with a consumer's replica id. */
  private static final class RequestBuilder extends AbstractRequest.Builder<ListOffsetsRequest> {
    private final ListOffsetsRequest.Builder consumerBuilder;
    private final OffsetQuery query;

    RequestBuilder(ListOffsetsRequest.Builder consumerBuilder, OffsetQuery query) {
      super(
          consumerBuilder.apiKey(),
          consumerBuilder.oldestAllowedVersion(),
          consumerBuilder.latestAllowedVersion());
      this.consumerBuilder = consumerBuilder;
      this.query = query;
    }

    @Override
    public ListOffsetsRequest build(short version) {
      ListOffsetsRequest request = consumerBuilder.build(version);
      if (query.includesUnreplicatedRecords()) {
        request.data().setReplicaId(ListOffsetsRequest.DEBUGGING_REPLICA_ID);
      }
      return request;
    }
  }

  private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

  private final BrokerConnections connections;

  public LeaderClient(Map<String, Object> properties) {
    connections = new BrokerConnections(properties);
  }

  /**
   * Returns, by partition id, offsets that reflect every record that Kafka had acknowledged before
   * this call. The result includes the partitions that {@code topic} lacks because it is stale.
   *
   * @param partitionFilter accepts at least one partition of {@code topic}
   * @throws TimeoutException if a leader or the id of {@code topic} is not confirmed, or a leader
   *     does not reply
   */
  public Map<Integer, ListOffsetsResultInfo> listOffsets(
      TopicDescription topic, IntPredicate partitionFilter, OffsetQuery query, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<Integer, Node> replicas = new HashMap<>();
    topic.partitions().stream()
        .filter(partition -> partitionFilter.test(partition.partition()))
        .flatMap(partition -> partition.replicas().stream())
        .filter(replica -> !replica.isEmpty())
        .forEach(replica -> replicas.put(replica.id(), replica));
    MetadataRequest.Builder request = new MetadataRequest.Builder(List.of(topic.name()), false);
    do {
      ReplicaViews views =
          new ReplicaViews(
              topic,
              partitionFilter,
              connections.sendRequests(
                  Maps.toMap(replicas.values(), _ -> request),
                  MetadataResponse.class,
                  replies -> new ReplicaViews(topic, partitionFilter, replies).confirmsLeaders(),
                  deadlineNanos));
      if (views.confirmsLeaders()) {
        Map<Integer, ListOffsetsResultInfo> offsets =
            requestOffsets(topic.name(), views, query, deadlineNanos);
        if (offsets.size() == views.listPartitions().size()) {
          return offsets;
        }
      }
      views.listReplicas().forEach(replica -> replicas.put(replica.id(), replica));
      Thread.sleep(RETRY_BACKOFF);
    } while (deadlineNanos - System.nanoTime() > 0);
    throw new TimeoutException(
        "a partition of topic \"%s\" had no reply within %d ms from a leader that most of its in-sync replicas confirm"
            .formatted(topic.name(), timeout.toMillis()));
  }

  /** Returns true if most of {@code brokers} reply that they lack the topic. */
  public boolean confirmMissingTopic(String topicName, Collection<Node> brokers, Duration timeout)
      throws InterruptedException {
    MetadataRequest.Builder request = new MetadataRequest.Builder(List.of(topicName), false);
    Predicate<Map<Integer, MetadataResponse>> isConfirmed =
        replies ->
            2
                    * replies.values().stream()
                        .filter(reply ->
                            reply.errors().get(topicName) == Errors.UNKNOWN_TOPIC_OR_PARTITION)
                        .count()
                > brokers.size();
    return isConfirmed.test(
        connections.sendRequests(
            Maps.toMap(brokers, _ -> request),
            MetadataResponse.class,
            isConfirmed,
            System.nanoTime() + timeout.toNanos()));
  }

  /** Omits the partitions whose request can be repeated. */
  private Map<Integer, ListOffsetsResultInfo> requestOffsets(
      String topicName, ReplicaViews views, OffsetQuery query, long deadlineNanos)
      throws InterruptedException {
    Map<Node, List<ListOffsetsPartition>> partitionsByLeader = new HashMap<>();
    for (PartitionMetadata partition : views.listPartitions()) {
      partitionsByLeader
          .computeIfAbsent(requireNonNull(views.findLeader(partition)), _ -> new ArrayList<>())
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(partition.partition())
                  .setCurrentLeaderEpoch(partition.leaderEpoch.orElse(-1))
                  .setTimestamp(query.timestampMillis()));
    }
    int timeoutMillis = (int) Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
    Map<Node, RequestBuilder> requests =
        Maps.transformValues(
            partitionsByLeader,
            partitions ->
                new RequestBuilder(
                    ListOffsetsRequest.Builder.forConsumer(true, query.isolationLevel())
                        .setTimeoutMs(timeoutMillis)
                        .setTargetTimes(
                            List.of(
                                new ListOffsetsTopic()
                                    .setName(topicName)
                                    .setPartitions(partitions))),
                    query));
    Map<Integer, ListOffsetsResultInfo> offsets = new TreeMap<>();
    connections
        .sendRequests(Map.copyOf(requests), ListOffsetsResponse.class, _ -> false, deadlineNanos)
        .values()
        .stream()
        .flatMap(reply -> reply.topics().stream())
        .flatMap(topic -> topic.partitions().stream())
        .forEach(partition -> addOffset(offsets, partition));
    return offsets;
  }

  private static void addOffset(
      Map<Integer, ListOffsetsResultInfo> offsets, ListOffsetsPartitionResponse reply) {
    Errors error = Errors.forCode(reply.errorCode());
    if (error == Errors.NONE) {
      offsets.put(
          reply.partitionIndex(),
          new ListOffsetsResultInfo(
              reply.offset(),
              reply.timestamp(),
              Optional.of(reply.leaderEpoch()).filter(epoch -> epoch >= 0)));
    } else if (!(error.exception() instanceof RetriableException)) {
      throw error.exception();
    }
  }

  @Override
  public void close() {
    connections.close();
  }
}
