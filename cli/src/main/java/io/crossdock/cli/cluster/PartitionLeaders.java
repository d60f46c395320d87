package io.crossdock.cli.cluster;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** Moves the leadership of Kafka partitions away from a broker that has lost its directory. */
final class PartitionLeaders {
  private PartitionLeaders() {}

  /**
   * Returns true if {@code brokerIds} lead every partition of which they have a replica. Otherwise
   * starts elections, which must be unclean if only the lost replica is eligible.
   */
  static boolean electMissingLeaders(Admin admin, Set<Integer> brokerIds)
      throws InterruptedException {
    try {
      Set<String> names =
          admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      Set<TopicPartition> leaderless = new HashSet<>();
      for (TopicDescription topic : admin.describeTopics(names).allTopicNames().get().values()) {
        for (TopicPartitionInfo partition : topic.partitions()) {
          if ((partition.leader() == null || !brokerIds.contains(partition.leader().id()))
              && partition.replicas().stream().anyMatch(node -> brokerIds.contains(node.id()))) {
            leaderless.add(new TopicPartition(topic.name(), partition.partition()));
          }
        }
      }
      if (!leaderless.isEmpty()) {
        admin.electLeaders(ElectionType.UNCLEAN, leaderless).partitions().get();
      }
      return leaderless.isEmpty();
    } catch (ExecutionException _) {
      return false;
    }
  }
}
