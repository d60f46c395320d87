package io.crossdock.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What several brokers report about the partitions of one topic. A new leader comes from the
 * in-sync replicas, and each replica that has its records knows its epoch. So the latest epoch that
 * a majority of them report covers all acknowledged records.
 */
final class ReplicaViews {
  private static final Comparator<PartitionMetadata> EPOCH_ORDER =
      Comparator.comparingInt(partition -> partition.leaderEpoch.orElse(-1));

  private final Map<Integer, PartitionMetadata> latestPartitions = new TreeMap<>();
  private final Map<Integer, Set<Integer>> reporterIdsByPartition = new HashMap<>();
  private final Map<Integer, Node> brokers = new HashMap<>();

  /** Ignores the {@code replies}, by broker id, that lack the topic or have another id for it. */
  ReplicaViews(
      TopicDescription topic,
      IntPredicate partitionFilter,
      Map<Integer, MetadataResponse> replies) {
    replies.forEach((brokerId, reply) -> {
      brokers.putAll(reply.brokersById());
      for (TopicMetadata metadata : reply.topicMetadata()) {
        if (metadata.error() == Errors.NONE && metadata.topicId().equals(topic.topicId())) {
          metadata.partitionMetadata().stream()
              .filter(partition -> partitionFilter.test(partition.partition()))
              .forEach(partition -> addReport(brokerId, partition));
        }
      }
    });
  }

  private void addReport(int brokerId, PartitionMetadata partition) {
    latestPartitions.merge(partition.partition(), partition, BinaryOperator.maxBy(EPOCH_ORDER));
    reporterIdsByPartition
        .computeIfAbsent(partition.partition(), _ -> new HashSet<>())
        .add(brokerId);
  }

  /** Returns the report with the latest leader epoch of each partition. */
  List<PartitionMetadata> listPartitions() {
    return List.copyOf(latestPartitions.values());
  }

  /** Returns the replicas of these partitions that some broker knows to be running. */
  List<Node> listReplicas() {
    Set<Integer> replicaIds = new HashSet<>();
    latestPartitions.values().forEach(partition -> replicaIds.addAll(partition.replicaIds));
    return brokers.values().stream().filter(broker -> replicaIds.contains(broker.id())).toList();
  }

  @Nullable Node findLeader(PartitionMetadata partition) {
    return partition.leaderId.map(brokers::get).orElse(null);
  }

  /** Returns true if each partition has a leader, and reports of most of its in-sync replicas. */
  boolean confirmsLeaders() {
    return !latestPartitions.isEmpty()
        && latestPartitions.values().stream()
            .allMatch(partition -> findLeader(partition) != null && hasMajority(partition));
  }

  private boolean hasMajority(PartitionMetadata partition) {
    Set<Integer> reporterIds = reporterIdsByPartition.getOrDefault(partition.partition(), Set.of());
    return 2 * partition.inSyncReplicaIds.stream().filter(reporterIds::contains).count()
        > partition.inSyncReplicaIds.size();
  }
}
