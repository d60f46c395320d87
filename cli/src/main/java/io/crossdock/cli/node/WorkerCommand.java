package io.crossdock.cli.node;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.cli.command.ByteSizeConverter;
import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.worker.WorkerServer;
import io.crossdock.worker.context.WorkerConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a worker until it fails or receives a signal. */
@Command(
    name = "worker",
    description = "Run one worker in the foreground.",
    defaultValueProvider = NodeSettingsProvider.class)
public final class WorkerCommand implements Callable<Integer> {
  // The heap outside the memory pool holds operators' batches, messages and garbage, and the space
  // that G1 loses by rounding large arrays up to whole regions.
  private static final long RESERVED_HEAP_BYTES = 256L << 20;
  private static final double MIN_POOL_FRACTION = 0.35;
  private static final double HEAP_BYTES_PER_POOL_BYTE = 1.4;
  private static final double DEFAULT_DISK_FRACTION = 0.9;

  private static final double MIN_DISK_CACHE_FRACTION = 0.25;
  private static final double MAX_DISK_CACHE_FRACTION = 0.7;

  /** The cache's index is in the heap, with an entry for each 256 KiB to 8 MiB. */
  private static final int MAX_DISK_CACHE_BYTES_PER_POOL_BYTE = 64;

  @Mixin private NodeOptions node;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address to bind and to advertise (default: 127.0.0.1).")
  private String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "7070",
      description = "Default: 7070.")
  private int port;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Execution threads (default: the available processors).")
  private int coreCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--pool-memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "Capacity of the memory pool (default: (heap - 256MB) / 1.4, at least 35%% of the heap).")
  private long poolMemoryBytes = computePoolBytes(Runtime.getRuntime().maxMemory());

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Limit of the exchange store (default: 90%% of the free space).")
  private @Nullable Long diskLimitBytes;

  @Option(
      names = "--disk-cache",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "Limit of the local copies of S3 table files, and half the limit of derived data (default: a quarter of the free space, which the copies exceed up to 70%% while it is unused; at most 64 times the pool).")
  private @Nullable Long diskCacheBytes;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description =
          "Workers with equal values do not hold each other's replicas (default: --host).")
  private @Nullable String failureDomain;

  @Option(
      names = "--column-cache",
      arity = "1",
      paramLabel = "true|false",
      defaultValue = "true",
      description = "Whether to cache table columns (default: true).")
  private boolean isColumnCacheEnabled;

  /**
   * With 20, first executions took up to 17% less time. That is not the default because it delays
   * the replacement of a lost worker; use it for planned starts. See journal/task-drivers.md.
   */
  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "Time to run synthetic tasks before registering (default: 3).")
  private int warmUpSeconds = 3;

  /**
   * With 0.6, a long batch job takes under twice its time alone at any query load. That is not the
   * default because queries queue once they need over 40% of the CPU time; use it where batch jobs
   * have deadlines. See journal/cpu-scheduler.md.
   */
  @Option(
      names = "--batch-share",
      paramLabel = "FRACTION",
      description =
          "CPU share of batch jobs under a lasting query load, 0.05 to 0.6 (default: 0.2).")
  private double batchShare = CpuScheduler.DEFAULT_BATCH_SHARE;

  @Override
  public Integer call() throws IOException {
    long freeBytes = WorkerServer.reclaimDiskSpace(node.createDataDirectory());
    InliningDirectives.installDirectives(node.dataDirectory);
    WorkerServer worker =
        WorkerServer.start(
            new WorkerConfig(
                node.name,
                new NodeAddress(node.checkListenHost(host), port),
                List.copyOf(node.parseMasterAddresses().values()),
                node.dataDirectory,
                node.readNodeSecret(),
                coreCount,
                poolMemoryBytes,
                requireNonNullElse(diskLimitBytes, (long) (freeBytes * DEFAULT_DISK_FRACTION)),
                requireNonNullElse(failureDomain, host),
                node.readS3Config(),
                isColumnCacheEnabled,
                computeDiskCacheBytes(freeBytes, MIN_DISK_CACHE_FRACTION),
                computeDiskCacheBytes(freeBytes, MAX_DISK_CACHE_FRACTION)
                    - computeDiskCacheBytes(freeBytes, MIN_DISK_CACHE_FRACTION),
                node.tls.createContext(),
                batchShare),
            Duration.ofSeconds(warmUpSeconds));
    ResourceCounters.registerCounters(host, node.dataDirectory);
    HeapExhaustionHandler.installHandler(worker);
    HeartbeatWatchdog.startWatchdog(worker);
    CompletableFuture<Integer> signalExitCode = StopSignals.installHandlers();
    try (worker) {
      CompletableFuture.anyOf(signalExitCode, worker.getDisplacementFuture()).join();
      if (worker.getDisplacementFuture().isDone()) {
        return 1;
      }
      worker.drain();
      return signalExitCode.join();
    }
  }

  private long computeDiskCacheBytes(long freeBytes, double fraction) {
    return requireNonNullElse(
        diskCacheBytes,
        Math.min(
            (long) (freeBytes * fraction), poolMemoryBytes * MAX_DISK_CACHE_BYTES_PER_POOL_BYTE));
  }

  private static long computePoolBytes(long heapBytes) {
    return (long)
        Math.max(
            heapBytes * MIN_POOL_FRACTION,
            (heapBytes - RESERVED_HEAP_BYTES) / HEAP_BYTES_PER_POOL_BYTE);
  }
}
