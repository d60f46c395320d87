package io.crossdock.cli.cluster;

import com.google.common.collect.Range;
import io.crossdock.cli.cluster.ClusterDirectory.Secret;
import io.crossdock.worker.DataDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the masters and workers of a local cluster. */
final class EngineNodes {
  private static final String MAIN_CLASS_NAME = "io.crossdock.cli.Main";

  /** In a heap up to this size G1 marks continuously, and a full collection is short anyway. */
  private static final long MAX_PARALLEL_GC_HEAP_BYTES = 768L << 20;

  private static final Range<Long> MEDIUM_HEAP_BYTES = Range.closed(2500L << 20, 8L << 30);

  /**
   * The caches keep the heap above G1's default threshold, so each array of half a region would
   * start a marking cycle; see journal/dense-run.md. Such arrays also exhaust the default reserve,
   * and the failed evacuation then causes a full collection; see journal/time-outside-tasks.md.
   */
  private static final List<String> MEDIUM_HEAP_OPTIONS =
      List.of(
          "-XX:G1HeapRegionSize=8m",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=80",
          "-XX:G1ReservePercent=25");

  /**
   * Most of a master's code runs a few times per query. These options compile it early and without
   * profiling overhead, and leave the optimizing compiler to hot loops; see
   * journal/query-fixed-cost.md. {@code bin/crossdock master} has the same ones.
   */
  private static final List<String> MASTER_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=20",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=12000",
          "-XX:Tier4CompileThreshold=300000",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-C1ProfileVirtualCalls",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCheckcasts",
          "-XX:-C1ProfileInlinedCalls",
          "-XX:TypeProfileLevel=0");

  /**
   * A kernel loops over one batch. With the default thresholds it is compiled twice, first for
   * on-stack replacement; see journal/dense-run.md. {@code bin/crossdock worker} has the same
   * options.
   */
  private static final List<String> WORKER_COMPILER_OPTIONS =
      List.of("-XX:Tier4MinInvocationThreshold=100", "-XX:Tier4BackEdgeThreshold=1000000");

  /**
   * On one or two cores, the optimizing compiler displaces the tasks. On more, running profiled
   * code for longer costs more than it saves; see journal/runtime-overhead.md.
   */
  private static final List<String> SMALL_WORKER_COMPILER_OPTIONS =
      List.of("-XX:Tier4InvocationThreshold=30000", "-XX:Tier4CompileThreshold=100000");

  static final String ADMIN_USER = "admin";
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final NodeProcesses processes;

  /** A worker's incarnation is at least its start time, so this excludes its earlier processes. */
  private final long minIncarnation = System.currentTimeMillis();

  EngineNodes(ClusterDirectory directory, ClusterSpec spec, NodeProcesses processes) {
    this.directory = directory;
    this.spec = spec;
    this.processes = processes;
  }

  void startMaster(Node node) throws IOException, InterruptedException {
    Map<String, Object> config = buildCommonConfig(node);
    config.put("listen-host", spec.getHost(node));
    config.put("sql-port", spec.getPort(Endpoint.SQL, node));
    config.put("http-port", spec.getPort(Endpoint.HTTP, node));
    config.put(
        "warehouse",
        spec.blobStore() == ClusterSpec.BlobStoreKind.GARAGE
            ? "s3://" + GarageNodes.BUCKET + "/warehouse"
            : Files.createDirectories(directory.getBlobDirectory()));
    config.put("admin-user", ADMIN_USER);
    config.put("admin-password-file", directory.getSecretFile(Secret.ADMIN_PASSWORD));
    config.put("startup-mode", Files.exists(getCreationMarker()) ? "join" : "create_cluster");
    config.putAll(spec.masterSettings());
    // Compiler and collector threads of three masters would otherwise compete with the workers.
    int processorCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
    startNode(
        node,
        config,
        Stream.concat(
                Stream.of(
                    "-Xmx" + spec.masterMemoryBytes() / 1024 + "k",
                    "-Xms256m",
                    "-XX:+UseG1GC",
                    "-XX:MaxGCPauseMillis=20",
                    "-XX:+ExitOnOutOfMemoryError",
                    "-XX:ActiveProcessorCount=" + processorCount),
                MASTER_COMPILER_OPTIONS.stream())
            .toList());
  }

  void startWorker(Node node) throws IOException, InterruptedException {
    // A displaced worker would otherwise keep an incarnation below minIncarnation.
    DataDirectory.clearDisplacement(directory.getDataDirectory(node));
    Map<String, Object> config = buildCommonConfig(node);
    config.put("host", spec.getHost(node));
    config.put("port", spec.getPort(Endpoint.WORKER_RPC, node));
    config.put("cores", spec.workerCores());
    config.put("failure-domain", node.getName());
    config.put("column-cache", spec.isColumnCacheEnabled());
    if (!spec.isDistributed()) {
      // The default share of the free space is too much for several workers on one disk.
      config.put("disk-cache", "2GB");
    }
    config.putAll(spec.workerSettings());
    long heapKilobytes = spec.workerMemoryBytes() / 1024;
    List<String> jvmOptions = new ArrayList<>(WORKER_COMPILER_OPTIONS);
    if (spec.workerCores() <= 2) {
      jvmOptions.addAll(SMALL_WORKER_COMPILER_OPTIONS);
    }
    jvmOptions.add("-Xms" + heapKilobytes + "k");
    jvmOptions.add("-Xmx" + heapKilobytes + "k");
    jvmOptions.add(
        spec.workerMemoryBytes() <= MAX_PARALLEL_GC_HEAP_BYTES
            ? "-XX:+UseParallelGC"
            : "-XX:+UseG1GC");
    if (MEDIUM_HEAP_BYTES.contains(spec.workerMemoryBytes())) {
      jvmOptions.addAll(MEDIUM_HEAP_OPTIONS);
    }
    jvmOptions.add("-XX:+AlwaysPreTouch");
    jvmOptions.add("-XX:ActiveProcessorCount=" + spec.workerCores());
    if (System.getProperty("os.name").equals("Linux")) {
      jvmOptions.add("-XX:+UseTransparentHugePages");
    }
    startNode(node, config, jvmOptions);
  }

  private Map<String, Object> buildCommonConfig(Node node) {
    Map<String, Object> config = new HashMap<>();
    config.put("name", node.getName());
    config.put("allow-plaintext", spec.isDistributed());
    config.put("data-directory", directory.getDataDirectory(node));
    config.put("node-secret-file", directory.getSecretFile(Secret.NODE_SECRET));
    config.put(
        "masters",
        spec.joinNodes(
            NodeRole.MASTER,
            master -> master.getName() + "=" + spec.getAddress(Endpoint.MASTER_RPC, master)));
    if (spec.blobStore() == ClusterSpec.BlobStoreKind.GARAGE) {
      config.put("s3-endpoints", GarageNodes.joinEndpoints(spec));
      config.put("s3-region", GarageNodes.REGION);
      config.put("s3-access-key-id-file", directory.getSecretFile(Secret.S3_ACCESS_KEY_ID));
      config.put("s3-secret-access-key-file", directory.getSecretFile(Secret.S3_SECRET_ACCESS_KEY));
    }
    return config;
  }

  private void startNode(Node node, Map<String, Object> config, List<String> roleJvmOptions)
      throws IOException, InterruptedException {
    ClusterDirectory.writeProperties(directory.getConfigFile(node), config);
    List<String> jvmOptions = new ArrayList<>(roleJvmOptions);
    jvmOptions.add("--add-modules=jdk.incubator.vector");
    jvmOptions.addAll(spec.listJvmOptions(node.role()));
    processes.startProcess(
        node,
        Programs.buildJavaCommand(
            jvmOptions,
            directory.getLibraryDirectory("cli"),
            MAIN_CLASS_NAME,
            node.role().getLabel(),
            "--config",
            directory.getConfigFile(node).toString()));
  }

  /**
   * Waits until each running master is ready and knows every running worker. Returns at once if too
   * few masters run to form a quorum.
   */
  void waitUntilReady() throws IOException, InterruptedException {
    List<Node> masters = processes.listExpectedNodes(NodeRole.MASTER);
    if (masters.size() <= spec.listNodes(NodeRole.MASTER).size() / 2) {
      System.err.println("The masters have no quorum; start the others to run queries.");
      return;
    }
    // A master that is paused or dies meanwhile must not delay the start of another node.
    List<Node> startedMasters =
        masters.stream().filter(processes.listStartedNodes()::contains).toList();
    if (!startedMasters.isEmpty() && masters.size() < spec.listNodes(NodeRole.MASTER).size()) {
      System.err.println(
          "Some masters are stopped. Start them too if a started master does not become ready.");
      return;
    }
    long startedWorkerCount =
        processes.listStartedNodes().stream()
            .filter(node -> node.role() == NodeRole.WORKER)
            .count();
    try (HttpClient client =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      processes.waitUntil(
          "the masters are ready and every worker has registered",
          () -> {
            int workerCount = processes.listExpectedNodes(NodeRole.WORKER).size();
            List<Node> readyMasters = new ArrayList<>();
            for (Node master : masters) {
              if (isMasterReady(client, master, 0, workerCount)
                  && isMasterReady(client, master, minIncarnation, startedWorkerCount)) {
                readyMasters.add(master);
              }
            }
            return readyMasters.size() > spec.listNodes(NodeRole.MASTER).size() / 2
                && readyMasters.containsAll(startedMasters);
          });
    }
    ClusterDirectory.writeFile(getCreationMarker(), "");
  }

  /** Once this file exists, masters with empty disks no longer form a new cluster. */
  private Path getCreationMarker() {
    return directory.getStateFile("cluster_created");
  }

  private boolean isMasterReady(
      HttpClient client, Node master, long firstIncarnation, long workerCount)
      throws InterruptedException {
    URI uri =
        URI.create(
            "http://"
                + spec.getAddress(Endpoint.HTTP, master)
                + "/health?min_incarnation="
                + firstIncarnation);
    try {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(uri).timeout(PROBE_TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200
          && ClusterDirectory.JSON.readTree(response.body()).path("worker_count").asInt()
              >= workerCount;
    } catch (IOException exception) {
      return false;
    }
  }
}
