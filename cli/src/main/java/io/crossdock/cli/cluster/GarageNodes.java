package io.crossdock.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.net.InetAddresses;
import io.crossdock.cli.cluster.ClusterDirectory.Secret;
import io.crossdock.cli.command.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs Garage processes as a replicated S3 store with one bucket. */
final class GarageNodes {
  static final String BUCKET = "crossdock";
  static final String REGION = "us-east-1";
  private static final String KEY_NAME = "crossdock";
  private static final String NODE_CAPACITY = "1T";
  private static final Pattern NODE_ID_PATTERN = Pattern.compile("([0-9a-f]{64})@");

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final NodeProcesses processes;
  private final Path executable;

  GarageNodes(ClusterDirectory directory, ClusterSpec spec, NodeProcesses processes)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.spec = spec;
    this.processes = processes;
    this.executable = GarageInstaller.findOrInstallGarage();
  }

  static String joinEndpoints(ClusterSpec spec) {
    return spec.joinNodes(
        NodeRole.BLOB_STORE, node -> "http://" + spec.getAddress(Endpoint.S3, node));
  }

  /** Starts {@code nodes} and returns when they serve the bucket. */
  void startNodes(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      if (spec.isDistributed()) {
        GarageNodeKeys.installKey(directory, node);
      }
      ClusterDirectory.writeFile(directory.getConfigFile(node), buildConfig(node));
      processes.startProcess(node, buildCommand(node, "server"));
    }
    for (Node node : nodes) {
      waitUntilSuccessful(node, "status");
      syncMetadataFiles(node);
    }
    List<Node> runningNodes = processes.listRunningNodes(spec.listNodes(NodeRole.BLOB_STORE));
    Map<Node, String> nodeIds = new LinkedHashMap<>();
    for (Node node : processes.listExpectedNodes(NodeRole.BLOB_STORE)) {
      nodeIds.put(
          node,
          spec.isDistributed()
              ? GarageNodeKeys.readNodeId(directory, node)
              : extractGroup(NODE_ID_PATTERN, runGarage(node, "node", "id", "-q")));
    }
    // Without this, peers take about 25 s to reconnect to a restarted node.
    for (Node node : runningNodes) {
      for (Node peer : nodeIds.keySet()) {
        if (!peer.equals(node)) {
          String peerAddress = resolveAddress(Endpoint.GARAGE_RPC, peer);
          waitUntilSuccessful(node, "node", "connect", nodeIds.get(peer) + "@" + peerAddress);
        }
      }
    }
    if (!spec.isDistributed() || nodes.getFirst().number() == 1) {
      updateLayout(nodeIds);
    }
    if (nodeIds.size() > ClusterSpec.GARAGE_REPLICA_COUNT / 2) {
      for (Node node : nodes) {
        waitForBucket(node);
      }
    }
    for (Node node : runningNodes) {
      syncMetadataFiles(node);
    }
  }

  /**
   * Garage does not fsync its key, layout and marker files, and cannot start if a power loss
   * empties them.
   */
  private void syncMetadataFiles(Node node) throws IOException {
    Path metadataDirectory = directory.getDataDirectory(node).resolve("metadata");
    for (Path path : MoreFiles.listFiles(metadataDirectory)) {
      ClusterDirectory.syncPath(path);
    }
    ClusterDirectory.syncPath(metadataDirectory);
    Path blockDirectory = directory.getDataDirectory(node).resolve("data");
    ClusterDirectory.syncPath(blockDirectory.resolve("garage-marker"));
    ClusterDirectory.syncPath(blockDirectory);
    ClusterDirectory.syncPath(directory.getDataDirectory(node));
  }

  /** Garage accepts no host name as a listen address. */
  private String resolveAddress(Endpoint endpoint, Node node) throws IOException {
    return InetAddresses.toUriString(InetAddress.getByName(spec.getHost(node)))
        + ":"
        + spec.getPort(endpoint, node);
  }

  private String buildConfig(Node node) throws IOException {
    Path dataDirectory = directory.getDataDirectory(node);
    String rpcAddress = resolveAddress(Endpoint.GARAGE_RPC, node);
    return """
    metadata_dir = %s
    data_dir = %s
    db_engine = "lmdb"
    replication_factor = %d
    consistency_mode = "consistent"
    metadata_fsync = true
    data_fsync = true
    compression_level = "none"
    rpc_bind_addr = "%s"
    rpc_public_addr = "%s"
    rpc_secret_file = %s
    # With the defaults, requests to healthy nodes time out while they wait for a frozen one.
    rpc_timeout_msec = 3000
    rpc_ping_timeout_msec = 2000

    [s3_api]
    s3_region = "%s"
    api_bind_addr = "%s"
    """
        .formatted(
            quotePath(dataDirectory.resolve("metadata")),
            quotePath(dataDirectory.resolve("data")),
            ClusterSpec.GARAGE_REPLICA_COUNT,
            rpcAddress,
            rpcAddress,
            quotePath(directory.getSecretFile(Secret.GARAGE_RPC_SECRET)),
            REGION,
            resolveAddress(Endpoint.S3, node));
  }

  /** A JSON string is also a TOML basic string. */
  private static String quotePath(Path path) {
    return ClusterDirectory.JSON.writeValueAsString(path.toString());
  }

  /** Adds each node with a new id to the layout. A node has a new id after it lost its disk. */
  private void updateLayout(Map<Node, String> nodeIds) throws IOException, InterruptedException {
    Map<Node, String> previousIds = new HashMap<>();
    for (Node node : nodeIds.keySet()) {
      if (Files.exists(getNodeIdFile(node))) {
        previousIds.put(node, Files.readString(getNodeIdFile(node)));
      }
    }
    Map<Boolean, List<Node>> nodesByUnchangedId =
        nodeIds.keySet().stream()
            .collect(
                Collectors.partitioningBy(
                    node -> Objects.equals(nodeIds.get(node), previousIds.get(node))));
    List<Node> newNodes = requireNonNull(nodesByUnchangedId.get(false));
    if (newNodes.isEmpty()) {
      return;
    }
    Node layoutNode =
        requireNonNull(nodesByUnchangedId.get(true)).stream()
            .findFirst()
            .orElse(newNodes.getFirst());
    for (Node node : newNodes) {
      List<String> arguments = new ArrayList<>(List.of("layout", "assign"));
      arguments.add(requireNonNull(nodeIds.get(node)));
      arguments.addAll(List.of("-z", node.getName(), "-c", NODE_CAPACITY));
      if (previousIds.containsKey(node)) {
        arguments.addAll(List.of("--replace", previousIds.get(node)));
      }
      runGarage(layoutNode, arguments.toArray(String[]::new));
    }
    String version =
        extractGroup(
            Pattern.compile("layout apply --version (\\d+)"),
            runGarage(layoutNode, "layout", "show"));
    runGarage(layoutNode, "layout", "apply", "--version", version);
    for (Node node : newNodes) {
      ClusterDirectory.writeFile(getNodeIdFile(node), requireNonNull(nodeIds.get(node)));
    }
    if (!previousIds.isEmpty()) {
      // This exits with an error when the layout already needs no acknowledgement from a dead node.
      Programs.runProgram(
          buildCommand(layoutNode, "layout", "skip-dead-nodes", "--version", version));
      for (Node node : newNodes) {
        runGarage(node, "repair", "--all-nodes", "--yes", "tables");
        runGarage(node, "repair", "--yes", "blocks");
      }
    }
  }

  private Path getNodeIdFile(Node node) {
    return directory.getStateFile(node.getName() + ".id");
  }

  /** Waits until {@code node} serves the bucket. The first node also creates it and its key. */
  private void waitForBucket(Node node) throws IOException, InterruptedException {
    String keyId = directory.readSecret(Secret.S3_ACCESS_KEY_ID);
    processes.waitUntil(
        node.getName() + " serves the bucket",
        () -> {
          if (Programs.runProgram(buildCommand(node, "bucket", "info", BUCKET))
              .output()
              .contains(keyId)) {
            return true;
          }
          if (node.number() == 1) {
            createBucket(node, keyId);
          }
          return false;
        });
  }

  /** Ignores errors, because an earlier call may have completed some of the steps. */
  private void createBucket(Node node, String keyId) throws IOException, InterruptedException {
    Programs.runProgram(buildCommand(node, "bucket", "create", BUCKET));
    // 'key import' would put the secret in the process list.
    Programs.runProgram(
        buildCommand(node, "json-api", "ImportKey", "-"),
        ClusterDirectory.JSON.writeValueAsString(
            Map.of(
                "name",
                KEY_NAME,
                "accessKeyId",
                keyId,
                "secretAccessKey",
                directory.readSecret(Secret.S3_SECRET_ACCESS_KEY))));
    Programs.runProgram(
        buildCommand(
            node, "bucket", "allow", "--read", "--write", "--owner", BUCKET, "--key", keyId));
  }

  private static String extractGroup(Pattern pattern, String output) {
    Matcher matcher = pattern.matcher(output);
    if (!matcher.find()) {
      throw new CommandException("Garage's output does not match " + pattern + ":\n" + output);
    }
    return matcher.group(1);
  }

  private void waitUntilSuccessful(Node node, String... arguments)
      throws IOException, InterruptedException {
    processes.waitUntil(
        "'garage %s' succeeds on %s".formatted(String.join(" ", arguments), node.getName()),
        () -> isSuccessful(node, arguments));
  }

  private boolean isSuccessful(Node node, String... arguments)
      throws IOException, InterruptedException {
    return Programs.runProgram(buildCommand(node, arguments)).exitCode() == 0;
  }

  private String runGarage(Node node, String... arguments)
      throws IOException, InterruptedException {
    return Programs.readProgramOutput(buildCommand(node, arguments));
  }

  private List<String> buildCommand(Node node, String... arguments) {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(executable.toString(), "-c", directory.getConfigFile(node).toString()));
    command.addAll(List.of(arguments));
    return command;
  }
}
