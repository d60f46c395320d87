package io.crossdock.cli.cluster;

import io.crossdock.cli.command.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Manage a cluster on this machine, or a benchmark cluster on several.")
public final class ClusterCommand {
  private static final String STATUS_FORMAT = "%-14s %-11s %-8s %-8s %s%n";

  /** The option that all subcommands share. */
  static final class DirectoryOption {
    @Option(
        names = {"-d", "--directory"},
        required = true,
        paramLabel = "DIRECTORY",
        description = "The cluster's data, configuration, secrets and logs.")
    private Path path;

    ClusterDirectory openDirectory() throws IOException {
      return new ClusterDirectory(path);
    }
  }

  /** One element of the output of {@code status --json}. A stopped node has no pid. */
  record NodeStatus(
      String name,
      String role,
      @Nullable Long pid,
      String state,
      String dataDirectory,
      String logFile) {}

  @Spec private CommandSpec commandSpec;

  @Command(
      name = "create",
      description =
          "Write the directory of a benchmark cluster on separate machines, whose traffic is not encrypted. Copy it to each machine, and run 'cluster start --host' there.")
  void createCluster(
      @Mixin DirectoryOption directoryOption,
      @Mixin ClusterOptions options,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "ROLE=HOST,...",
              description =
                  "The machines of the role master, worker, broker or blob-store; repeatable.")
          Map<String, String> hostLists,
      @Option(names = "--allow-plaintext", description = "Confirm that the network is trusted.")
          boolean allowsPlaintext)
      throws IOException {
    if (!allowsPlaintext) {
      throw new CommandException(
          "this cluster has no TLS and its brokers have no authentication; on a trusted network, pass --allow-plaintext");
    }
    Map<NodeRole, List<String>> hosts = new EnumMap<>(NodeRole.class);
    hostLists.forEach(
        (label, list) -> hosts.put(NodeRole.parseLabel(label), List.of(list.split(","))));
    ClusterSpec spec = options.createDistributedSpec(hosts);
    ClusterDirectory directory = directoryOption.openDirectory();
    if (directory.findSpec().isPresent()) {
      throw new CommandException(directory.getRoot() + " already has a cluster");
    }
    directory.createRoot();
    directory.writeSpec(spec);
    new ClusterLauncher(directory, spec).createSharedState();
  }

  @Command(
      name = "start",
      description =
          "Start every process and return when a query can run. An existing directory restarts with its data.")
  void startCluster(
      @Mixin DirectoryOption directoryOption,
      @Mixin ClusterOptions options,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "This machine's name in the --hosts of 'cluster create'.")
          @Nullable String host,
      @Option(
              names = "--build",
              paramLabel = "DIRECTORY",
              defaultValue = "${env:CROSSDOCK_LIB}",
              description =
                  "Run the nodes from the output of another checkout's 'bin/crossdock build'.")
          @Nullable String buildDirectory)
      throws IOException, InterruptedException {
    if (buildDirectory == null) {
      throw new CommandException("CROSSDOCK_LIB is not set; run this command with bin/crossdock");
    }
    ClusterDirectory directory = directoryOption.openDirectory();
    directory.createRoot();
    try (FileChannel _ = directory.acquireLock()) {
      Optional<ClusterSpec> storedSpec = directory.findSpec();
      ClusterSpec spec = storedSpec.map(options::updateSpec).orElseGet(options::createSpec);
      List<Node> nodes =
          spec.listNodes().stream()
              .filter(
                  node -> host == null ? !spec.isDistributed() : spec.getHost(node).equals(host))
              .toList();
      if (nodes.isEmpty()) {
        throw new CommandException(
            "--host must name a machine of 'cluster create --hosts', but is " + host);
      }
      directory.writeSpec(spec);
      try {
        new ClusterLauncher(directory, spec).startCluster(Path.of(buildDirectory), nodes);
      } catch (IOException | RuntimeException failure) {
        // An invalid option would otherwise fail every later start. Added workers must stay in the
        // spec, because they can already store checkpoints.
        directory.writeSpec(storedSpec.map(stored -> stored.withAddedWorkers(spec)).orElse(spec));
        throw failure;
      }
      getOutput()
          .printf(
              "The cluster is running (masters: %d, workers: %d, brokers: %d). To connect:%n"
                  + "  eval \"$(bin/crossdock cluster env --directory %s)\" && psql%n",
              spec.listNodes(NodeRole.MASTER).size(),
              spec.workerCount(),
              spec.brokerCount(),
              quoteShellWord(directory.getRoot().toString()));
    }
  }

  @Command(
      name = "start-node",
      description = "Start stopped nodes, with their data or an empty directory.")
  void startNodes(
      @Mixin DirectoryOption directoryOption,
      @Parameters(
              paramLabel = "NAME",
              arity = "1..*",
              description = "A name from 'cluster status'.")
          List<String> names)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    ClusterSpec spec = directory.readSpec();
    try (FileChannel _ = directory.acquireLock()) {
      new ClusterLauncher(directory, spec)
          .startNodes(names.stream().distinct().map(spec::getNode).toList());
    }
  }

  @Command(
      name = "add-master",
      description = "Start another master, and add it to the running cluster.")
  void addMaster(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "NAME", description = "The next unused name, such as master-4.")
          String name)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    MasterReplacement replacement = new MasterReplacement(directory);
    try (FileChannel _ = directory.acquireLock()) {
      replacement.addMaster(name);
    }
  }

  @Command(
      name = "drop-master",
      description = "Stop a master, and remove it from the running cluster.")
  void dropMaster(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "NAME", description = "A name from 'cluster status'.") String name)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    MasterReplacement replacement = new MasterReplacement(directory);
    try (FileChannel _ = directory.acquireLock()) {
      replacement.dropMaster(name);
    }
  }

  @Command(name = "stop", description = "Stop every process. The data stays.")
  void stopCluster(@Mixin DirectoryOption directoryOption)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    ClusterSpec spec = directory.readSpec();
    try (FileChannel _ = directory.acquireLock()) {
      new ClusterLauncher(directory, spec).stopCluster();
    }
  }

  @Command(name = "env", description = "Print the connection settings as shell export lines.")
  void printEnvironment(@Mixin DirectoryOption directoryOption) throws IOException {
    ClusterEnvironment.readVariables(directoryOption.path)
        .forEach(
            (name, value) -> getOutput().println("export " + name + "=" + quoteShellWord(value)));
  }

  @Command(
      name = "send-events",
      description =
          "Append each line of standard input to a Kafka topic, which is created if it is missing.")
  void sendEvents(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              defaultValue = "1",
              description = "The partitions of a new topic.")
          int partitionCount)
      throws IOException, InterruptedException {
    ClusterSpec spec = directoryOption.openDirectory().readSpec();
    if (spec.brokerCount() == 0) {
      throw new CommandException("the cluster was created with --brokers 0");
    }
    long eventCount =
        new EventLoader(spec.joinAddresses(Endpoint.KAFKA), topic)
            .sendLines(System.in, partitionCount);
    getOutput().printf("Events sent to topic %s: %d%n", topic, eventCount);
  }

  @Command(name = "status", description = "List the nodes and their processes.")
  void printStatus(
      @Mixin DirectoryOption directoryOption,
      @Option(names = "--json", description = "Print a JSON array.") boolean printsJson)
      throws IOException {
    ClusterDirectory directory = directoryOption.openDirectory();
    ClusterSpec spec = directory.readSpec();
    NodeProcesses processes = new NodeProcesses(directory, spec);
    List<NodeStatus> statuses = new ArrayList<>();
    for (Node node : spec.listNodes()) {
      Long pid = processes.findProcess(node).map(ProcessHandle::pid).orElse(null);
      statuses.add(
          new NodeStatus(
              node.getName(),
              node.role().getLabel(),
              pid,
              pid == null ? "stopped" : "running",
              directory.getDataDirectory(node).toString(),
              directory.getLogFile(node).toString()));
    }
    if (printsJson) {
      getOutput().println(ClusterDirectory.JSON.writeValueAsString(statuses));
      return;
    }
    getOutput().printf(STATUS_FORMAT, "NAME", "ROLE", "PID", "STATE", "DATA DIRECTORY");
    for (NodeStatus status : statuses) {
      getOutput()
          .printf(
              STATUS_FORMAT,
              status.name(),
              status.role(),
              Objects.toString(status.pid(), "-"),
              status.state(),
              status.dataDirectory());
    }
  }

  private PrintWriter getOutput() {
    return commandSpec.commandLine().getOut();
  }

  static String quoteShellWord(String word) {
    return word.matches("[\\w.,:/-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
