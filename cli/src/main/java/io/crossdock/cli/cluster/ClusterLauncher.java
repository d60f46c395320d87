package io.crossdock.cli.cluster;

import io.crossdock.cli.cluster.ClusterDirectory.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts and stops the nodes of a local cluster. The caller holds the directory's lock. */
final class ClusterLauncher {
  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final NodeProcesses processes;

  ClusterLauncher(ClusterDirectory directory, ClusterSpec spec) {
    this.directory = directory;
    this.spec = spec;
    this.processes = new NodeProcesses(directory, spec);
  }

  /**
   * Starts those of {@code nodes} that are not running. If no node runs on this machine, the jars
   * are taken from {@code buildDirectory}; otherwise all nodes keep running the same build.
   */
  void startCluster(Path buildDirectory, List<Node> nodes)
      throws IOException, InterruptedException {
    if (processes.listRunningNodes(spec.listNodes()).isEmpty()) {
      directory.installLibraries(buildDirectory, "cli");
      directory.installLibraries(buildDirectory, "broker");
    }
    generateSecrets();
    startNodes(nodes);
  }

  /** Generates everything on which the machines of a distributed cluster must agree. */
  void createSharedState() throws IOException {
    generateSecrets();
    new KafkaBrokers(directory, spec, processes).getOrCreateClusterId();
    for (Node node : spec.listNodes(NodeRole.BLOB_STORE)) {
      GarageNodeKeys.generateKey(directory, node);
    }
  }

  private void generateSecrets() throws IOException {
    for (Secret secret : Secret.values()) {
      directory.generateSecret(secret);
    }
  }

  /** Starts those of {@code nodes} that are not running. On failure, kills what it has started. */
  void startNodes(List<Node> nodes) throws IOException, InterruptedException {
    List<Node> stoppedNodes = new ArrayList<>(nodes);
    stoppedNodes.removeAll(processes.listRunningNodes(nodes));
    directory.restrictDataDirectories();
    try {
      launchNodes(stoppedNodes);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      processes.killProcesses(processes.listStartedNodes());
      throw exception;
    }
  }

  private void launchNodes(List<Node> nodes) throws IOException, InterruptedException {
    KafkaBrokers brokers = new KafkaBrokers(directory, spec, processes);
    EngineNodes engineNodes = new EngineNodes(directory, spec, processes);
    brokers.startBrokers(selectNodes(nodes, NodeRole.BROKER));
    // Masters and workers need the S3 key, which exists once Garage runs.
    List<Node> garageNodes = selectNodes(nodes, NodeRole.BLOB_STORE);
    if (!garageNodes.isEmpty()) {
      new GarageNodes(directory, spec, processes).startNodes(garageNodes);
    }
    List<Node> masters = selectNodes(nodes, NodeRole.MASTER);
    for (Node node : masters) {
      engineNodes.startMaster(node);
    }
    List<Node> workers = selectNodes(nodes, NodeRole.WORKER);
    for (Node node : workers) {
      engineNodes.startWorker(node);
    }
    for (Node node : selectNodes(nodes, NodeRole.BROKER)) {
      brokers.waitUntilReady(node);
    }
    // Hundreds of worker machines would overload the masters by polling them.
    if (!masters.isEmpty() || (!workers.isEmpty() && !spec.isDistributed())) {
      engineNodes.waitUntilReady();
    }
  }

  private static List<Node> selectNodes(List<Node> nodes, NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Stops the masters first, so that they do not start to recover from the loss of the others. */
  void stopCluster() throws IOException, InterruptedException {
    processes.stopProcesses(spec.listNodes(NodeRole.MASTER));
    // SIGTERM would make a worker drain, which is pointless when no other node remains.
    processes.killProcesses(spec.listNodes(NodeRole.WORKER));
    processes.stopProcesses(spec.listNodes());
  }
}
