package io.crossdock.cli.cluster;

import io.crossdock.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Uuid;

/** Runs the Kafka brokers of a local cluster. Each is also a KRaft controller. */
final class KafkaBrokers {
  private static final int MAX_REPLICATION_FACTOR = 3;
  private static final int PROBE_TIMEOUT_MILLIS = 2_000;

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final NodeProcesses processes;

  KafkaBrokers(ClusterDirectory directory, ClusterSpec spec, NodeProcesses processes) {
    this.directory = directory;
    this.spec = spec;
    this.processes = processes;
  }

  /** Returns the id of the Kafka cluster, which is generated on first use. */
  String getOrCreateClusterId() throws IOException {
    Path clusterIdFile = directory.getStateFile("kafka_cluster_id");
    if (!Files.exists(clusterIdFile)) {
      ClusterDirectory.writeFile(clusterIdFile, Uuid.randomUuid().toString());
    }
    return Files.readString(clusterIdFile);
  }

  /**
   * Starts {@code nodes}. One that has lost its directory starts after the others have taken over
   * its partitions. Kafka could otherwise make it their leader, and truncate the intact replicas.
   */
  void startBrokers(List<Node> nodes) throws IOException, InterruptedException {
    List<Node> intactNodes =
        spec.listNodes(NodeRole.BROKER).stream()
            .filter(
                node -> Files.exists(directory.getDataDirectory(node).resolve("meta.properties")))
            .toList();
    List<Node> emptyNodes = new ArrayList<>();
    for (Node node : nodes) {
      if (intactNodes.contains(node)) {
        startBroker(node);
      } else {
        emptyNodes.add(node);
      }
    }
    if (!emptyNodes.isEmpty() && intactNodes.size() > spec.brokerCount() / 2) {
      waitForTakeover(emptyNodes.getFirst(), processes.listRunningNodes(intactNodes));
    }
    for (Node node : emptyNodes) {
      startBroker(node);
    }
  }

  private void waitForTakeover(Node emptyNode, List<Node> runningNodes)
      throws IOException, InterruptedException {
    if (runningNodes.size() <= spec.brokerCount() / 2) {
      throw new CommandException(
          "%s has no data and must copy it; start the other brokers first, or in the same command"
              .formatted(emptyNode.getName()));
    }
    Set<Integer> runningIds = runningNodes.stream().map(Node::number).collect(Collectors.toSet());
    try (Admin admin = createAdmin(runningNodes.getFirst())) {
      processes.waitUntil(
          "the other brokers lead the partitions of " + emptyNode.getName(),
          () ->
              Set.copyOf(listBrokerIds(admin)).equals(runningIds)
                  && PartitionLeaders.electMissingLeaders(admin, runningIds));
    }
  }

  private void startBroker(Node node) throws IOException, InterruptedException {
    ClusterDirectory.writeProperties(directory.getConfigFile(node), buildConfig(node));
    List<String> jvmOptions =
        new ArrayList<>(
            List.of(
                "-Xmx1g",
                "-Xms128m",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                "-XX:+ExitOnOutOfMemoryError"));
    jvmOptions.addAll(spec.listJvmOptions(NodeRole.BROKER));
    processes.startProcess(
        node,
        Programs.buildJavaCommand(
            jvmOptions,
            directory.getLibraryDirectory("broker"),
            "io.crossdock.broker.BrokerMain",
            directory.getConfigFile(node).toString(),
            getOrCreateClusterId()));
  }

  private Map<String, Object> buildConfig(Node node) {
    int replicationFactor = Math.min(MAX_REPLICATION_FACTOR, spec.brokerCount());
    int minInSyncReplicas = replicationFactor / 2 + 1;
    String listener = "PLAINTEXT://" + spec.getAddress(Endpoint.KAFKA, node);
    Map<String, Object> config = new HashMap<>();
    config.put("process.roles", "broker,controller");
    config.put("node.id", node.number());
    config.put(
        "controller.quorum.voters",
        spec.joinNodes(
            NodeRole.BROKER,
            voter -> voter.number() + "@" + spec.getAddress(Endpoint.KAFKA_CONTROLLER, voter)));
    config.put(
        "listeners",
        listener + ",CONTROLLER://" + spec.getAddress(Endpoint.KAFKA_CONTROLLER, node));
    config.put("advertised.listeners", listener);
    config.put("controller.listener.names", "CONTROLLER");
    config.put("log.dirs", directory.getDataDirectory(node));
    config.put("auto.create.topics.enable", false);
    config.put("default.replication.factor", replicationFactor);
    config.put("min.insync.replicas", minInSyncReplicas);
    config.put("offsets.topic.replication.factor", replicationFactor);
    config.put("offsets.topic.num.partitions", 4);
    config.put("transaction.state.log.replication.factor", replicationFactor);
    config.put("transaction.state.log.min.isr", minInSyncReplicas);
    config.put("transaction.state.log.num.partitions", 4);
    // All replicas share one machine, so only an fsync makes an acknowledged record durable.
    config.put("log.flush.interval.messages", 1);
    config.put("log.segment.delete.delay.ms", 1_000);
    config.put("log.initial.task.delay.ms", 1_000);
    config.put("log.retention.check.interval.ms", 5_000);
    config.put("log.cleaner.dedupe.buffer.size", 16 << 20);
    config.put("group.initial.rebalance.delay.ms", 0);
    config.put("broker.heartbeat.interval.ms", 500);
    config.put("broker.session.timeout.ms", 6_000);
    config.put("socket.send.buffer.bytes", -1);
    config.put("socket.receive.buffer.bytes", -1);
    return config;
  }

  /** Waits until {@code node} answers and knows every running broker. */
  void waitUntilReady(Node node) throws IOException, InterruptedException {
    List<Integer> expectedIds =
        processes.listExpectedNodes(NodeRole.BROKER).stream().map(Node::number).toList();
    if (expectedIds.size() <= spec.brokerCount() / 2) {
      return; // The controllers have no quorum until further brokers are started.
    }
    try (Admin admin = createAdmin(node)) {
      processes.waitUntil(
          node.getName() + " is ready", () -> listBrokerIds(admin).containsAll(expectedIds));
    }
  }

  private Admin createAdmin(Node node) {
    return Admin.create(
        Map.of(
            "bootstrap.servers",
            spec.getAddress(Endpoint.KAFKA, node),
            "reconnect.backoff.max.ms",
            100,
            "enable.metrics.push",
            false));
  }

  private static List<Integer> listBrokerIds(Admin admin) throws InterruptedException {
    try {
      return admin
          .describeCluster(new DescribeClusterOptions().timeoutMs(PROBE_TIMEOUT_MILLIS))
          .nodes()
          .get()
          .stream()
          .map(org.apache.kafka.common.Node::id)
          .toList();
    } catch (ExecutionException exception) {
      return List.of();
    }
  }
}
