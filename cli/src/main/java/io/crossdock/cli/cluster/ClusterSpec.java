package io.crossdock.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crossdock.cli.command.CommandException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The stored description of a cluster.
 *
 * @param masterCount includes the masters in {@code droppedMasterNumbers}
 * @param engineCpus the CPUs that the workers divide and the masters share; empty for no pinning
 * @param masterCpus the CPUs of the masters; empty if they share {@code engineCpus}
 * @param serviceCpus the CPUs of the brokers and the blob store; empty for no pinning
 * @param nodeJvmOptions additional JVM options of the masters and workers
 * @param masterSettings additional options of the masters, without dashes in front
 * @param workerSettings the same for the workers
 * @param hosts the machine of each node, by role; empty if all nodes are on this machine
 */
record ClusterSpec(
    int formatVersion,
    int masterCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Set<Integer> droppedMasterNumbers,
    long masterMemoryBytes,
    int workerCount,
    int workerCores,
    long workerMemoryBytes,
    boolean isColumnCacheEnabled,
    int brokerCount,
    BlobStoreKind blobStore,
    int basePort,
    List<Integer> engineCpus,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> masterCpus,
    List<Integer> serviceCpus,
    List<String> nodeJvmOptions,
    Map<String, String> masterSettings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> workerSettings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<NodeRole, List<String>> hosts) {
  static final int FORMAT_VERSION = 1;
  private static final String LOOPBACK_HOST = "127.0.0.1";
  static final int GARAGE_REPLICA_COUNT = 3;
  private static final long MIN_MEMORY_BYTES = 256L << 20;
  private static final int MAX_PORT = 65_535;

  enum BlobStoreKind {
    LOCAL,
    GARAGE
  }

  ClusterSpec {
    checkRange("the cluster directory's format version", formatVersion, 1, FORMAT_VERSION);
    checkRange("--masters", masterCount, 1, Endpoint.MAX_NODES_PER_RANGE);
    checkRange("--brokers", brokerCount, 0, Endpoint.MAX_NODES_PER_RANGE);
    checkRange("--workers", workerCount, 1, 1000);
    checkRange("--worker-cores", workerCores, 1, 1024);
    checkRange(
        "--base-port", basePort, 1, MAX_PORT - Endpoint.WORKER_RPC.getPortOffset() - workerCount);
    hosts.forEach((role, roleHosts) -> {
      if (Set.copyOf(roleHosts).size() < roleHosts.size()) {
        throw new CommandException("--hosts lists a machine twice for the role " + role.getLabel());
      }
    });
    if (hosts.containsKey(NodeRole.BLOB_STORE)) {
      checkRange(
          "the number of blob-store machines",
          hosts.get(NodeRole.BLOB_STORE).size(),
          GARAGE_REPLICA_COUNT,
          1000);
    }
    if (Math.min(workerMemoryBytes, masterMemoryBytes) < MIN_MEMORY_BYTES) {
      throw new CommandException("--worker-memory and --master-memory must be at least 256MB");
    }
    if (!engineCpus.isEmpty() && engineCpus.size() < workerCount * workerCores) {
      throw new CommandException(
          "--cpus lists %d CPUs, but %d workers of %d cores need %d"
              .formatted(engineCpus.size(), workerCount, workerCores, workerCount * workerCores));
    }
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new CommandException(
          "%s must be between %d and %d, but is %d".formatted(name, minimum, maximum, value));
    }
  }

  /** Takes the count, size and CPUs of the workers from {@code updated}, if it has more workers. */
  ClusterSpec withAddedWorkers(ClusterSpec updated) {
    return updated.workerCount == workerCount
        ? this
        : new ClusterSpec(
            formatVersion,
            masterCount,
            droppedMasterNumbers,
            masterMemoryBytes,
            updated.workerCount,
            updated.workerCores,
            updated.workerMemoryBytes,
            isColumnCacheEnabled,
            brokerCount,
            blobStore,
            basePort,
            updated.engineCpus,
            masterCpus,
            serviceCpus,
            nodeJvmOptions,
            masterSettings,
            workerSettings,
            hosts);
  }

  ClusterSpec withMasters(int count, Set<Integer> droppedNumbers) {
    return new ClusterSpec(
        formatVersion,
        count,
        droppedNumbers,
        masterMemoryBytes,
        workerCount,
        workerCores,
        workerMemoryBytes,
        isColumnCacheEnabled,
        brokerCount,
        blobStore,
        basePort,
        engineCpus,
        masterCpus,
        serviceCpus,
        nodeJvmOptions,
        masterSettings,
        workerSettings,
        hosts);
  }

  List<Node> listNodes() {
    return Arrays.stream(NodeRole.values()).flatMap(role -> listNodes(role).stream()).toList();
  }

  /** An option without the prefix {@code ROLE:} applies to the masters and workers. */
  List<String> listJvmOptions(NodeRole role) {
    List<String> options = new ArrayList<>();
    for (String option : nodeJvmOptions) {
      if (option.matches("(?s)\\w+:.*")) {
        String[] parts = option.split(":", 2);
        if (NodeRole.parseLabel(parts[0]) == role) {
          options.add(parts[1]);
        }
      } else if (role != NodeRole.BROKER) {
        options.add(option);
      }
    }
    return options;
  }

  List<Node> listNodes(NodeRole role) {
    int nodeCount =
        switch (role) {
          case MASTER -> masterCount;
          case WORKER -> workerCount;
          case BROKER -> brokerCount;
          case BLOB_STORE -> blobStore == BlobStoreKind.GARAGE ? GARAGE_REPLICA_COUNT : 0;
        };
    if (isDistributed()) {
      nodeCount = hosts.getOrDefault(role, List.of()).size();
    }
    return IntStream.rangeClosed(1, nodeCount)
        .filter(number -> role != NodeRole.MASTER || !droppedMasterNumbers.contains(number))
        .mapToObj(number -> new Node(role, number))
        .toList();
  }

  Node getNode(String name) {
    return listNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                "the cluster has no node '%s'; its nodes are %s"
                    .formatted(name, listNodes().stream().map(Node::getName).toList())));
  }

  /** Returns whether the nodes run on the machines of {@code hosts}. */
  @JsonIgnore
  boolean isDistributed() {
    return !hosts.isEmpty();
  }

  String getHost(Node node) {
    List<String> roleHosts = hosts.get(node.role());
    return roleHosts == null ? LOOPBACK_HOST : roleHosts.get(node.number() - 1);
  }

  int getPort(Endpoint endpoint, Node node) {
    return basePort + endpoint.getPortOffset() + (isDistributed() ? 0 : node.number() - 1);
  }

  List<Integer> listPorts(Node node) {
    return Arrays.stream(Endpoint.values())
        .filter(endpoint -> endpoint.getRole() == node.role())
        .map(endpoint -> getPort(endpoint, node))
        .toList();
  }

  String getAddress(Endpoint endpoint, Node node) {
    return getHost(node) + ":" + getPort(endpoint, node);
  }

  /** Applies {@code format} to every node of {@code role} and joins the results with commas. */
  String joinNodes(NodeRole role, Function<Node, String> format) {
    return listNodes(role).stream().map(format).collect(Collectors.joining(","));
  }

  /** Returns the comma-separated addresses of all nodes that have {@code endpoint}. */
  String joinAddresses(Endpoint endpoint) {
    return joinNodes(endpoint.getRole(), node -> getAddress(endpoint, node));
  }

  /** Returns the CPUs to which {@code node} is pinned, or an empty list. */
  List<Integer> getCpus(Node node) {
    return switch (node.role()) {
      case MASTER -> masterCpus.isEmpty() ? engineCpus : masterCpus;
      case WORKER ->
          engineCpus.isEmpty()
              ? engineCpus
              : engineCpus.subList((node.number() - 1) * workerCores, node.number() * workerCores);
      case BROKER, BLOB_STORE -> serviceCpus;
    };
  }
}
