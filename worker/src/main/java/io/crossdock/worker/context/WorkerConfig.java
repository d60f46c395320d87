package io.crossdock.worker.context;

import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.S3Config;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker process.
 *
 * @param address the host to bind and to advertise, and the port
 * @param memoryBytes the capacity of the memory pool; the heap should be about 1.4 times this plus
 *     256 MB
 * @param diskLimitBytes the most that the exchange store may keep in {@code dataDirectory}
 * @param failureDomain workers with equal values do not hold each other's snapshot replicas: the
 *     host, or the worker's name in a local cluster
 * @param diskCacheBytes the limit of the copies of S3 objects in {@code dataDirectory}; 0 for none
 * @param diskCacheGrowthBytes the further bytes that those copies may take while the disk has room
 * @param tlsContext encrypts the connections between nodes; null for none
 * @param batchShare the fraction of the CPU time that batch jobs get under a lasting load
 */
public record WorkerConfig(
    String name,
    NodeAddress address,
    List<NodeAddress> masters,
    Path dataDirectory,
    String nodeSecret,
    int coreCount,
    long memoryBytes,
    long diskLimitBytes,
    String failureDomain,
    @Nullable S3Config s3,
    boolean isColumnCacheEnabled,
    long diskCacheBytes,
    long diskCacheGrowthBytes,
    @Nullable SSLContext tlsContext,
    double batchShare) {
  private static final long MIN_MEMORY_BYTES = 32 << 20;

  private static final double MIN_BATCH_SHARE = 0.05;

  /** Beside saturated streams, this leaves 15% to queries. */
  private static final double MAX_BATCH_SHARE = 0.6;

  public WorkerConfig {
    if (!(batchShare >= MIN_BATCH_SHARE && batchShare <= MAX_BATCH_SHARE)) {
      throw new IllegalArgumentException(
          "the batch share must be between %s and %s, but is %s"
              .formatted(MIN_BATCH_SHARE, MAX_BATCH_SHARE, batchShare));
    }
    masters = List.copyOf(masters);
    if (masters.isEmpty()
        || coreCount < 1
        || memoryBytes < MIN_MEMORY_BYTES
        || diskLimitBytes < 1) {
      throw new IllegalArgumentException(
          "a worker needs a master, a core, %d bytes of memory and disk space, but masters=%s, coreCount=%d, memoryBytes=%d, diskLimitBytes=%d"
              .formatted(MIN_MEMORY_BYTES, masters, coreCount, memoryBytes, diskLimitBytes));
    }
  }

  /** Creates the settings of a node without TLS and without a disk cache. */
  public WorkerConfig(
      String name,
      NodeAddress address,
      List<NodeAddress> masters,
      Path dataDirectory,
      String nodeSecret,
      int coreCount,
      long memoryBytes,
      long diskLimitBytes,
      String failureDomain,
      @Nullable S3Config s3,
      boolean isColumnCacheEnabled) {
    this(
        name,
        address,
        masters,
        dataDirectory,
        nodeSecret,
        coreCount,
        memoryBytes,
        diskLimitBytes,
        failureDomain,
        s3,
        isColumnCacheEnabled,
        0,
        0,
        null,
        CpuScheduler.DEFAULT_BATCH_SHARE);
  }

  @Override
  public String toString() {
    return "WorkerConfig[name=%s, address=%s, masters=%s, dataDirectory=%s, coreCount=%d, memoryBytes=%d]"
        .formatted(name, address, masters, dataDirectory, coreCount, memoryBytes);
  }
}
