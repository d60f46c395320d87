package io.crossdock.bench.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the cluster under test: a new local one by default, or one that already runs. */
public final class ClusterOptions {
  enum Pinning {
    AUTO,
    NONE
  }

  @Option(names = "--workers", paramLabel = "N", description = "Workers of a new cluster.")
  int workerCount;

  @Option(names = "--worker-cores", paramLabel = "N", description = "Cores of each worker.")
  int workerCores;

  @Option(names = "--worker-memory", paramLabel = "SIZE", description = "Heap of each worker.")
  String workerMemory;

  @Option(
      names = "--master-cores",
      paramLabel = "N",
      description = "CPUs that only the masters use; with 0 they share the workers' CPUs.")
  int masterCores;

  @Option(names = "--brokers", paramLabel = "N", description = "Kafka brokers of a new cluster.")
  int brokerCount;

  @Option(
      names = "--blob-store",
      paramLabel = "local|garage",
      description = "Table storage of a new cluster.")
  String blobStore;

  @Option(
      names = "--column-cache",
      arity = "1",
      paramLabel = "true|false",
      defaultValue = "true",
      description = "Whether the workers cache columns (default: true).")
  boolean isColumnCacheEnabled;

  @Option(
      names = "--cpus",
      paramLabel = "auto|none",
      description =
          "auto pins the workers to the first allowed CPUs, and the services and the driver to the others.")
  Pinning pinning;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of a new cluster (default: a free range).")
  @Nullable Integer basePort;

  @Option(
      names = "--cluster-option",
      paramLabel = "OPTION",
      description = "Further argument of 'cluster start', such as --master-memory=2GB; repeatable.")
  List<String> additionalOptions = new ArrayList<>();

  @Option(
      names = "--disable-features",
      split = ",",
      paramLabel = "NAME",
      description = "Features that the nodes of a new cluster run without, to measure their gain.")
  List<String> disabledFeatures = new ArrayList<>();

  @Option(names = "--keep-cluster", description = "Leave a new cluster running, with its data.")
  boolean keepsCluster;

  @Option(
      names = "--table-directory",
      paramLabel = "DIRECTORY",
      description =
          "Keep a new cluster's tables here, so that later runs with the same data load nothing. Each run starts with empty workers.")
  @Nullable Path tableDirectory;

  @Option(
      names = "--cluster-directory",
      paramLabel = "DIRECTORY",
      description = "Use this running local cluster.")
  public @Nullable Path clusterDirectory;

  @Option(
      names = "--url",
      paramLabel = "JDBC_URL",
      description = "Use this remote cluster. The password can be in PGPASSWORD.")
  @Nullable String jdbcUrl;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT",
      description = "Kafka of the remote cluster.")
  @Nullable String bootstrapServers;

  @Option(
      names = "--resubmissions",
      paramLabel = "N",
      defaultValue = "0",
      description =
          "Times that a statement is sent again after it loses its connection to an existing cluster (default: 0).")
  int maxResubmissionCount;

  public boolean namesExistingCluster() {
    return jdbcUrl != null || clusterDirectory != null;
  }

  /** Returns whether loaded tables outlive the run. */
  public boolean keepsTables() {
    return namesExistingCluster() || tableDirectory != null;
  }

  /** Returns the options of a cluster of the same size, on free ports. */
  ClusterOptions createVariant(boolean hasColumnCache) {
    ClusterOptions variant = new ClusterOptions();
    variant.workerCount = workerCount;
    variant.workerCores = workerCores;
    variant.masterCores = masterCores;
    variant.workerMemory = workerMemory;
    variant.blobStore = blobStore;
    variant.pinning = pinning;
    variant.additionalOptions = additionalOptions;
    variant.isColumnCacheEnabled = hasColumnCache;
    return variant;
  }

  public void disableFeature(String name) {
    disabledFeatures.add(name);
  }

  public void addJvmOption(String option) {
    additionalOptions.addFirst("--jvm-option=" + option);
  }

  /** Sets an option of a new cluster's masters, unless {@code --cluster-option} overrides it. */
  public void addMasterSetting(String name, Object value) {
    additionalOptions.addFirst("--master-setting=" + name + "=" + value);
  }

  List<String> buildStartOptions(CpuAssignment cpus, boolean needsBrokers) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "--workers=" + workerCount,
                "--worker-cores=" + workerCores,
                "--worker-memory=" + workerMemory,
                // A later run on the same tables cannot add brokers.
                "--brokers=" + (needsBrokers || tableDirectory != null ? brokerCount : 0),
                "--blob-store=" + blobStore,
                "--column-cache=" + isColumnCacheEnabled,
                "--cpus=" + CpuAssignment.formatCpus(cpus.engineCpus()),
                "--service-cpus=" + CpuAssignment.formatCpus(cpus.serviceCpus())));
    if (!cpus.masterCpus().isEmpty()) {
      options.add("--master-cpus=" + CpuAssignment.formatCpus(cpus.masterCpus()));
    }
    if (basePort != null) {
      options.add("--base-port=" + basePort);
    }
    // A cluster directory keeps the JVM options of its last start unless they are replaced.
    if (!disabledFeatures.isEmpty() || tableDirectory != null) {
      options.add(
          "--jvm-option=-Dcrossdock.disabledFeatures=" + String.join(",", disabledFeatures));
    }
    options.addAll(additionalOptions);
    return options;
  }
}
