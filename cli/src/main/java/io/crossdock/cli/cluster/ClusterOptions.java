package io.crossdock.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.cli.cluster.ClusterSpec.BlobStoreKind;
import io.crossdock.cli.command.ByteSizeConverter;
import io.crossdock.cli.command.CommandException;
import io.crossdock.cli.command.CpuListConverter;
import io.crossdock.cli.node.MasterCommand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. An omitted option keeps an existing cluster's value. */
final class ClusterOptions {
  private static final int FIRST_AUTOMATIC_PORT = 11_000;
  private static final int AUTOMATIC_PORT_RANGE_COUNT = 90;
  private static final int PORT_RANGE_SIZE = 100;

  @Option(names = "--workers", paramLabel = "N", description = "Worker count (default: 3).")
  private @Nullable Integer workerCount;

  @Option(
      names = "--worker-cores",
      paramLabel = "N",
      description = "Execution threads of each worker (default: 2).")
  private @Nullable Integer workerCores;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Heap size of each worker (default: 1GB).")
  private @Nullable Long workerMemoryBytes;

  @Option(
      names = "--column-cache",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether workers cache table columns (default: true).")
  private @Nullable Boolean isColumnCacheEnabled;

  @Option(names = "--masters", paramLabel = "N", description = "Master count (default: 3).")
  private @Nullable Integer masterCount;

  @Option(
      names = "--master-memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Maximum heap size of each master (default: 1GB).")
  private @Nullable Long masterMemoryBytes;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "Kafka broker count; 0 for none (default: 3).")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--blob-store",
      paramLabel = "local|garage",
      description = "Store tables in a directory or on three Garage processes (default: local).")
  private @Nullable BlobStoreKind blobStore;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First of 70 + N ports, for N workers (default: a free range).")
  private @Nullable Integer basePort;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description =
          "Pin each worker to its own CPUs of this list, such as 0-15, and the masters to all of them.")
  private @Nullable String engineCpus;

  @Option(
      names = "--master-cpus",
      paramLabel = "LIST",
      description = "Pin the masters to these CPUs instead of those of --cpus.")
  private @Nullable String masterCpus;

  @Option(
      names = "--service-cpus",
      paramLabel = "LIST",
      description = "Pin the brokers and the blob store to these CPUs.")
  private @Nullable String serviceCpus;

  @Option(
      names = "--jvm-option",
      paramLabel = "[ROLE:]OPTION",
      description =
          "Additional JVM option of the masters and workers, or of the role master, worker or broker; repeatable.")
  private @Nullable List<String> nodeJvmOptions;

  @Option(
      names = "--master-setting",
      paramLabel = "NAME=VALUE",
      description = "Additional option of the masters, such as max-queued-jobs=100; repeatable.")
  private @Nullable Map<String, String> masterSettings;

  @Option(
      names = "--worker-setting",
      paramLabel = "NAME=VALUE",
      description = "Additional option of the workers, such as disk-limit=5GB; repeatable.")
  private @Nullable Map<String, String> workerSettings;

  @Option(
      names = "--restore-from",
      paramLabel = "LOCATION",
      description =
          "Fill a new cluster from the latest backup at this location, or from this manifest.")
  private @Nullable String restoreLocation;

  /** Returns the description of a new cluster on this machine. */
  ClusterSpec createSpec() {
    return buildSpec(Map.of());
  }

  /** Returns the description of a new cluster with one node on each of {@code hosts}. */
  ClusterSpec createDistributedSpec(Map<NodeRole, List<String>> hosts) {
    if (masterCount != null || workerCount != null || brokerCount != null || blobStore != null) {
      throw new CommandException(
          "--hosts excludes --masters, --workers, --brokers and --blob-store");
    }
    if (!hosts
        .keySet()
        .containsAll(List.of(NodeRole.MASTER, NodeRole.WORKER, NodeRole.BLOB_STORE))) {
      throw new CommandException("--hosts must list the roles master, worker and blob-store");
    }
    masterCount = hosts.getOrDefault(NodeRole.MASTER, List.of()).size();
    workerCount = hosts.getOrDefault(NodeRole.WORKER, List.of()).size();
    brokerCount = hosts.getOrDefault(NodeRole.BROKER, List.of()).size();
    blobStore = BlobStoreKind.GARAGE;
    basePort = requireNonNullElse(basePort, FIRST_AUTOMATIC_PORT);
    return buildSpec(hosts);
  }

  private ClusterSpec buildSpec(Map<NodeRole, List<String>> hosts) {
    ClusterSpec spec =
        applyOptions(
            new ClusterSpec(
                ClusterSpec.FORMAT_VERSION,
                3,
                Set.of(),
                1L << 30,
                3,
                2,
                1L << 30,
                true,
                3,
                BlobStoreKind.LOCAL,
                FIRST_AUTOMATIC_PORT
                    + PORT_RANGE_SIZE * new Random().nextInt(AUTOMATIC_PORT_RANGE_COUNT),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                hosts));
    return basePort != null || hasFreePorts(spec) ? spec : buildSpec(hosts);
  }

  private static boolean hasFreePorts(ClusterSpec spec) {
    return spec.listNodes().stream()
        .flatMap(node -> spec.listPorts(node).stream())
        .allMatch(NodeProcesses::isPortFree);
  }

  /** Returns the description of an existing cluster after the changes that its data permits. */
  ClusterSpec updateSpec(ClusterSpec storedSpec) {
    ClusterSpec spec = applyOptions(storedSpec);
    checkUnchanged(
        "--masters",
        storedSpec.listNodes(NodeRole.MASTER).size(),
        spec.listNodes(NodeRole.MASTER).size());
    checkUnchanged("--brokers", storedSpec.brokerCount(), spec.brokerCount());
    checkUnchanged("--blob-store", storedSpec.blobStore(), spec.blobStore());
    checkUnchanged("--base-port", storedSpec.basePort(), spec.basePort());
    if (spec.isDistributed()) {
      checkUnchanged("--workers", storedSpec.workerCount(), spec.workerCount());
    }
    if (spec.workerCount() < storedSpec.workerCount()) {
      throw new CommandException(
          "--workers cannot decrease from %d to %d, because the workers store checkpoints"
              .formatted(storedSpec.workerCount(), spec.workerCount()));
    }
    return spec;
  }

  private static void checkUnchanged(String optionName, Object storedValue, Object value) {
    if (!storedValue.equals(value)) {
      throw new CommandException(
          "%s is fixed when a cluster is created; it is %s and cannot become %s"
              .formatted(optionName, storedValue, value));
    }
  }

  private ClusterSpec applyOptions(ClusterSpec base) {
    Map<String, String> settings =
        new LinkedHashMap<>(requireNonNullElse(masterSettings, base.masterSettings()));
    if (restoreLocation != null) {
      settings.put("restore-from", MasterCommand.resolveLocation(restoreLocation));
    }
    return new ClusterSpec(
        ClusterSpec.FORMAT_VERSION,
        masterCount == null ? base.masterCount() : masterCount + base.droppedMasterNumbers().size(),
        base.droppedMasterNumbers(),
        requireNonNullElse(masterMemoryBytes, base.masterMemoryBytes()),
        requireNonNullElse(workerCount, base.workerCount()),
        requireNonNullElse(workerCores, base.workerCores()),
        requireNonNullElse(workerMemoryBytes, base.workerMemoryBytes()),
        requireNonNullElse(isColumnCacheEnabled, base.isColumnCacheEnabled()),
        requireNonNullElse(brokerCount, base.brokerCount()),
        requireNonNullElse(blobStore, base.blobStore()),
        requireNonNullElse(basePort, base.basePort()),
        engineCpus == null ? base.engineCpus() : CpuListConverter.parseCpuList(engineCpus),
        masterCpus == null ? base.masterCpus() : CpuListConverter.parseCpuList(masterCpus),
        serviceCpus == null ? base.serviceCpus() : CpuListConverter.parseCpuList(serviceCpus),
        requireNonNullElse(nodeJvmOptions, base.nodeJvmOptions()),
        settings,
        requireNonNullElse(workerSettings, base.workerSettings()),
        base.hosts());
  }
}
