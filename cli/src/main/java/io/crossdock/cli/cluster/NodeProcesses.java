package io.crossdock.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.crossdock.cli.command.CommandException;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Starts, finds and stops the operating system processes of a local cluster's nodes. */
final class NodeProcesses {
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int REPORTED_LOG_LINE_COUNT = 25;

  /** A condition that is evaluated repeatedly. */
  interface Probe {
    boolean isSatisfied() throws IOException, InterruptedException;
  }

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final Map<Node, Process> startedProcesses = new LinkedHashMap<>();

  NodeProcesses(ClusterDirectory directory, ClusterSpec spec) {
    this.directory = directory;
    this.spec = spec;
  }

  /**
   * Returns the live process of {@code node}. Its command line must name the node's configuration
   * file, which excludes a zombie and an unrelated process that has reused the pid.
   */
  Optional<ProcessHandle> findProcess(Node node) throws IOException {
    Process startedProcess = startedProcesses.get(node);
    if (startedProcess != null) {
      return Optional.of(startedProcess.toHandle()).filter(ProcessHandle::isAlive);
    }
    Path pidFile = directory.getPidFile(node);
    if (!Files.exists(pidFile)) {
      return Optional.empty();
    }
    String configPath = directory.getConfigFile(node).toString();
    return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
        .filter(process -> process.info().commandLine().orElse("").contains(configPath));
  }

  List<Node> listRunningNodes(List<Node> nodes) throws IOException {
    List<Node> runningNodes = new ArrayList<>();
    for (Node node : nodes) {
      if (findProcess(node).isPresent()) {
        runningNodes.add(node);
      }
    }
    return runningNodes;
  }

  /**
   * Returns the nodes of {@code role} that run, are on other machines, or were started by this
   * object. A started node counts after its exit too, so that its exit cannot satisfy a probe.
   */
  List<Node> listExpectedNodes(NodeRole role) throws IOException {
    List<Node> runningNodes = listRunningNodes(spec.listNodes(role));
    return spec.listNodes(role).stream()
        .filter(node ->
            spec.isDistributed()
                || startedProcesses.containsKey(node)
                || runningNodes.contains(node))
        .toList();
  }

  /** Runs {@code command} in its own session, so that it outlives this process and its terminal. */
  void startProcess(Node node, List<String> command) throws IOException, InterruptedException {
    for (int port : spec.listPorts(node)) {
      // A killed process closes its sockets only after it has released its memory.
      if (!pollUntil(PORT_RELEASE_TIMEOUT, () -> isPortFree(port))) {
        throw new CommandException(
            "port %d of %s is in use; free it, or create the cluster with another --base-port"
                .formatted(port, node.getName()));
      }
    }
    List<String> fullCommand = new ArrayList<>();
    Programs.findProgram("setsid").ifPresent(path -> fullCommand.add(path.toString()));
    if (!spec.getCpus(node).isEmpty()) {
      Path taskset =
          Programs.findProgram("taskset")
              .orElseThrow(
                  () -> new CommandException("CPU pinning needs taskset; install util-linux"));
      String cpuList =
          spec.getCpus(node).stream().map(String::valueOf).collect(Collectors.joining(","));
      fullCommand.addAll(List.of(taskset.toString(), "--cpu-list", cpuList));
    }
    fullCommand.addAll(command);
    Path logFile = directory.getLogFile(node);
    MoreFiles.createParentDirectories(logFile);
    Files.createDirectories(directory.getDataDirectory(node));
    ProcessBuilder builder =
        new ProcessBuilder(fullCommand)
            .directory(directory.getRoot().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // These variables would take precedence over the node's configuration file.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.matches("(CROSSDOCK|GARAGE)_.*") && !name.endsWith("_LOG_LEVEL"));
    if (node.role() == NodeRole.BLOB_STORE) {
      // Garage's request log has the access key id, and presigned URLs that are still valid.
      builder.environment().put("RUST_LOG", "garage=info,garage_api_common=error");
    }
    Process process = builder.start();
    startedProcesses.put(node, process);
    ClusterDirectory.writeFile(directory.getPidFile(node), Long.toString(process.pid()));
  }

  List<Node> listStartedNodes() {
    return List.copyOf(startedProcesses.keySet());
  }

  /** Waits for {@code probe}. Fails as soon as a process that this object started has exited. */
  void waitUntil(String condition, Probe probe) throws IOException, InterruptedException {
    boolean isSatisfied =
        pollUntil(
            STARTUP_TIMEOUT,
            () -> {
              checkStartedProcesses();
              return probe.isSatisfied();
            });
    if (!isSatisfied) {
      StringBuilder logTails = new StringBuilder();
      for (Node node : startedProcesses.keySet()) {
        logTails.append('\n').append(formatLogTail(node));
      }
      throw new CommandException(
          "timeout after %d s waiting until %s.%s"
              .formatted(STARTUP_TIMEOUT.toSeconds(), condition, logTails));
    }
  }

  private void checkStartedProcesses() throws IOException {
    for (Map.Entry<Node, Process> entry : startedProcesses.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new CommandException(
            "%s exited with code %d. %s"
                .formatted(
                    entry.getKey().getName(),
                    entry.getValue().exitValue(),
                    formatLogTail(entry.getKey())));
      }
    }
  }

  private String formatLogTail(Node node) throws IOException {
    Path logFile = directory.getLogFile(node);
    List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
    List<String> lastLines =
        lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT), lines.size());
    return "The end of %s:\n%s".formatted(logFile, String.join("\n", lastLines));
  }

  /** Sends SIGTERM to {@code nodes}, and SIGKILL to those that have not exited after a timeout. */
  void stopProcesses(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      findProcess(node).ifPresent(ProcessHandle::destroy);
    }
    if (!pollUntil(TERMINATION_TIMEOUT, () -> listRunningNodes(nodes).isEmpty())) {
      killProcesses(nodes);
    }
  }

  void killProcesses(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      findProcess(node).ifPresent(ProcessHandle::destroyForcibly);
    }
    if (!pollUntil(KILL_TIMEOUT, () -> listRunningNodes(nodes).isEmpty())) {
      throw new CommandException("still running after SIGKILL: " + listRunningNodes(nodes));
    }
  }

  static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  /** Returns false if {@code probe} is still not satisfied after {@code timeout}. */
  private static boolean pollUntil(Duration timeout, Probe probe)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!probe.isSatisfied()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
