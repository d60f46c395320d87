package io.crossdock.worker.context;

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
 * @param tlsContext encrypts the connections between nodes; null for none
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
    @Nullable SSLContext tlsContext) {
  private static final long MIN_MEMORY_BYTES = 32 << 20;

  public WorkerConfig {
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
        null);
  }

  @Override
  public String toString() {
    return "WorkerConfig[name=%s, address=%s, masters=%s, dataDirectory=%s, coreCount=%d, memoryBytes=%d]"
        .formatted(name, address, masters, dataDirectory, coreCount, memoryBytes);
  }
}
