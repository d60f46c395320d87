package io.crossdock.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.S3Config;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one master process.
 *
 * @param name this master's key in {@code masters}
 * @param masters the node address of every master, this one included; Raft uses the same port
 * @param warehouseLocation the directory or {@code s3://} URL below which tables are created
 * @param adminUser the superuser that is created with the cluster, with {@code adminPassword}
 * @param tlsContext encrypts the connections between nodes; null for none
 */
public record MasterConfig(
    String name,
    Map<String, NodeAddress> masters,
    Path dataDirectory,
    String warehouseLocation,
    @Nullable S3Config s3,
    String nodeSecret,
    String adminUser,
    String adminPassword,
    StartupMode startupMode,
    AdmissionLimits admissionLimits,
    @Nullable SSLContext tlsContext) {

  /** What a starting master may assume about its disk. */
  public enum StartupMode {
    /** Compares its log with the other masters' before it takes part in Raft. */
    JOIN,
    /** Like JOIN, but also forms a new cluster if every master's log is empty. */
    CREATE_CLUSTER,
    /** Skips the comparison. Loses acknowledged writes if this disk was rolled back or replaced. */
    TRUST_LOCAL_LOG
  }

  /** Cluster-wide limits on concurrent jobs. A job beyond the queue is refused with 53000. */
  public record AdmissionLimits(int maxRunningQueries, int maxRunningBatchJobs, int maxQueuedJobs) {
    public static final AdmissionLimits DEFAULT = new AdmissionLimits(120, 12, 1200);
  }

  public MasterConfig {
    masters = Map.copyOf(masters);
    checkArgument(
        masters.containsKey(name),
        "master name %s is not among masters %s",
        name,
        masters.keySet());
  }

  public NodeAddress getLocalAddress() {
    return requireNonNull(masters.get(name));
  }

  /** Returns the location of {@code relativePath} below the warehouse. */
  public String resolveInWarehouse(String relativePath) {
    return warehouseLocation.replaceFirst("/+$", "") + "/" + relativePath;
  }

  /** Creates the settings of a node without TLS. */
  public MasterConfig(
      String name,
      Map<String, NodeAddress> masters,
      Path dataDirectory,
      String warehouseLocation,
      @Nullable S3Config s3,
      String nodeSecret,
      String adminUser,
      String adminPassword,
      StartupMode startupMode,
      AdmissionLimits admissionLimits) {
    this(
        name,
        masters,
        dataDirectory,
        warehouseLocation,
        s3,
        nodeSecret,
        adminUser,
        adminPassword,
        startupMode,
        admissionLimits,
        null);
  }

  @Override
  public String toString() {
    return "MasterConfig[name=%s, masters=%s, dataDirectory=%s, warehouseLocation=%s]"
        .formatted(name, masters, dataDirectory, warehouseLocation);
  }
}
