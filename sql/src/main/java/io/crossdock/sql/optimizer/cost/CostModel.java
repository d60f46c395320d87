package io.crossdock.sql.optimizer.cost;

import com.google.common.primitives.Doubles;
import io.crossdock.plan.Column;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import java.util.List;

/**
 * The relative CPU and network costs of joins and exchanges on one cluster, in units of one hash
 * probe.
 */
public final class CostModel {
  /** One task handles this many rows in about the time that another stage takes to start. */
  public static final double SINGLE_TASK_ROW_COUNT = 150_000;

  /** Row estimates are often low, and a single task is slow if they are. */
  private static final double ESTIMATE_MARGIN = 10;

  private static final double MAX_TASK_ROW_COUNT = 4e6;
  private static final double SCAN_ROW_COST = 0.3;
  private static final double BUILD_ROW_COST = 3;
  private static final double SHUFFLE_ROW_COST = 1;
  private static final double COPY_BYTE_COST = 1.0 / 32;

  /**
   * A core's share of a network interface is about 35 MB/s, and encoding leaves a third of the
   * estimated bytes.
   */
  private static final double NETWORK_BYTE_COST = 0.5;

  private static final double CACHED_BUILD_ROW_COUNT = 2e6;
  private static final double LONG_BUILD_ROW_COUNT = 500_000;
  private static final double HASH_ENTRY_BYTES = 24;
  private static final long MAX_BROADCAST_BYTES = 512L << 20;
  private static final long CACHE_PARTITION_BYTES = 4L << 20;
  private static final long SHARED_CACHE_PARTITION_BYTES = 32L << 20;
  private static final long MAX_PARTITION_BYTES = 128L << 20;

  /** A key range is a task of its own. A large cluster may have {@link #MIN_WAVE_LIMIT} waves. */
  private static final int MAX_RANGE_COUNT = 8192;

  private static final int MIN_WAVE_LIMIT = 8;
  private static final double MAX_CACHE_PARTITIONS_PER_CORE = 4;

  /**
   * Every core reads a bucket of a projection, and a smaller one does not pay a driver's overhead.
   */
  private static final double MIN_BUCKET_ROW_COUNT = 20_000;

  /** A build shuffles all scanned rows, which this many executions must be able to repay. */
  private static final int MAX_PAYBACK_EXECUTION_COUNT = 16;

  /** A producer copies each row once for up to this many partitions, and otherwise twice. */
  private static final int SINGLE_PASS_PARTITION_COUNT = 64;

  /**
   * A producer divides its buffer between the partitions. With less memory than this for each, a
   * block has a few rows, and it is cheaper to let the consumers spill.
   */
  private static final int CORE_BYTES_PER_PARTITION = 32 << 10;

  private static final int MIN_PARTITION_LIMIT = 256;

  /** This much input pays for a task on a further worker. */
  private static final long MIN_WORKER_PARTITION_BYTES = 256 << 10;

  /** Workers cache the hash table of a small table, so that several executions share its cost. */
  private static final double EXECUTIONS_PER_CACHED_BUILD = 4;

  /** One task sorts fewer rows in about the time of the stages that would divide them. */
  private static final double MIN_HOT_ROW_COUNT = 500_000;

  /** Dividing the rows of a key costs about this many times their work. */
  private static final double HOT_CORE_SHARES = 3;

  private final OptimizerSettings settings;

  public CostModel(OptimizerSettings settings) {
    this.settings = settings;
  }

  /** The row count and row width of a join input. */
  public record InputSize(double rowCount, double rowBytes) {}

  /** Returns the cost of a join in its cheaper distribution, without the cost of its output. */
  public double getJoinCost(InputSize probe, InputSize build, boolean isScannedLocally) {
    return probe.rowCount()
        + Math.min(
            getBroadcastCost(build, isScannedLocally),
            getPartitionedCost(getShuffleCost(probe), build));
  }

  public double getOutputCost(InputSize output) {
    return output.rowCount() * output.rowBytes() * COPY_BYTE_COST;
  }

  public boolean prefersBroadcast(
      InputSize probe, InputSize build, boolean isScannedLocally, boolean isProbePartitioned) {
    return build.rowCount() * build.rowBytes() < (1 << 20)
        || getBroadcastCost(build, isScannedLocally)
            < getPartitionedCost(isProbePartitioned ? 0 : getShuffleCost(probe), build);
  }

  /**
   * Returns the partition count for exchanges that deliver {@code byteCount} bytes to one stage.
   */
  public int choosePartitionCount(double byteCount) {
    double coreMemoryBytes =
        (double) settings.workerMemoryBytes() * settings.workerCount() / settings.coreCount();
    double forMemory = byteCount / Math.clamp(coreMemoryBytes / 8, 1 << 20, MAX_PARTITION_BYTES);
    double forCache =
        Math.min(
            byteCount / CACHE_PARTITION_BYTES,
            Math.max(
                getMaxCachePartitionCount(),
                Math.min(byteCount / SHARED_CACHE_PARTITION_BYTES, MIN_PARTITION_LIMIT)));
    // The coordinator merges partitions that turn out small, so the minimum allows for a low
    // estimate.
    int minimum = Math.min(settings.coreCount(), SINGLE_PASS_PARTITION_COUNT);
    double forWidth =
        Math.min(
            byteCount / MIN_WORKER_PARTITION_BYTES, settings.workerCount() / minimum * minimum);
    return (int)
        Math.min(
            Math.max(coreMemoryBytes / CORE_BYTES_PER_PARTITION, MIN_PARTITION_LIMIT),
            minimum * Math.ceil(Math.max(1, Doubles.max(forMemory, forCache, forWidth) / minimum)));
  }

  /** Returns true if the partial results are too few to be worth a parallel final step. */
  public boolean prefersSingleFinalStep(double groupCount, double inputRowCount) {
    return Math.min(
            ESTIMATE_MARGIN * Math.max(inputRowCount, groupCount),
            groupCount * settings.coreCount())
        <= SINGLE_TASK_ROW_COUNT;
  }

  /** Returns what a join saves if equal keys of its inputs are already in the same task. */
  public double getExchangeCost(
      InputSize probe, InputSize build, boolean isScannedLocally, boolean allowsBroadcast) {
    double probeCost = getShuffleCost(probe);
    return SINGLE_TASK_ROW_COUNT
        + getShuffleCost(build)
        + (allowsBroadcast
            ? Math.min(probeCost, getBroadcastCost(build, isScannedLocally) - getBuildCost(build))
            : probeCost);
  }

  /**
   * Returns true if reading {@code scannedRowCount} rows of a projection costs less than a shuffle.
   */
  public boolean prefersProjection(double scannedRowCount, InputSize shuffledRows) {
    return shuffledRows.rowCount()
            >= Math.max(SINGLE_TASK_ROW_COUNT, MIN_BUCKET_ROW_COUNT * settings.coreCount())
        && shuffledRows.rowCount() * MAX_PAYBACK_EXECUTION_COUNT >= scannedRowCount
        && getScanCost(scannedRowCount) < getShuffleCost(shuffledRows);
  }

  private double getMaxCachePartitionCount() {
    return Math.max(
        SINGLE_PASS_PARTITION_COUNT, MAX_CACHE_PARTITIONS_PER_CORE * settings.coreCount());
  }

  /** Returns the rows from which one key of an input of {@code rowCount} rows delays its stage. */
  public double getMinHotRowCount(double rowCount) {
    return settings.isEnabled(Rewrite.HOT_KEYS)
        ? Math.max(MIN_HOT_ROW_COUNT, HOT_CORE_SHARES * rowCount / settings.coreCount())
        : Double.POSITIVE_INFINITY;
  }

  public int getCoreCount() {
    return settings.coreCount();
  }

  public double getScanCost(double rowCount) {
    return rowCount * SCAN_ROW_COST;
  }

  public double getAggregationCost(double rowCount, List<Column> keys) {
    return rowCount * (1 + 2 * CardinalityEstimator.getRowBytes(keys) * COPY_BYTE_COST);
  }

  /** Returns the rows that the tasks of a partial aggregation output, for uniform keys. */
  public double estimatePartialRowCount(double inputRowCount, double groupCount) {
    double taskCount =
        Math.max(
            Math.min(2.0 * settings.coreCount(), inputRowCount / SINGLE_TASK_ROW_COUNT + 1),
            inputRowCount / MAX_TASK_ROW_COUNT);
    double slotCount = taskCount * groupCount;
    return slotCount * -Math.expm1(-inputRowCount / slotCount);
  }

  /** Returns the waves of one task per core for hash tables of {@code stateBytes} to fit memory. */
  public int countWaves(double stateBytes, double minTaskCount) {
    double forMemory = 4 * stateBytes / settings.workerMemoryBytes() / settings.workerCount();
    return (int)
        Math.clamp(
            Math.ceil(Math.max(forMemory, minTaskCount / settings.coreCount())),
            1,
            Math.max(MIN_WAVE_LIMIT, MAX_RANGE_COUNT / settings.coreCount()));
  }

  public int getTaskCount(int waveCount) {
    return waveCount * settings.coreCount();
  }

  /**
   * Returns true if a cached hash table of {@code table} should replace one of {@code build} in
   * each execution.
   */
  public boolean prefersCachedBuild(InputSize table, InputSize build) {
    // Without the cached table, an execution must not be much slower than with the smaller build.
    return table.rowCount() <= 4 * build.rowCount()
        && getHashTableBytes(table)
            <= (double) settings.workerMemoryBytes() * settings.workerCount() / 16;
  }

  /**
   * Returns true if a scan on every worker, which then caches the columns, costs no more than a
   * broadcast of its {@code result}.
   */
  public boolean prefersLocalScan(double scannedRowCount, InputSize result) {
    return scannedRowCount <= 2 * Math.max(SINGLE_TASK_ROW_COUNT, result.rowCount())
        || (getScanCost(scannedRowCount) <= getNetworkCost(result)
            && fitsBroadcast(new InputSize(scannedRowCount, result.rowBytes())));
  }

  public static double getHashTableBytes(InputSize rows) {
    return rows.rowCount() * (rows.rowBytes() + HASH_ENTRY_BYTES);
  }

  public boolean fitsBroadcast(InputSize build) {
    return build.rowCount() <= getMaxBroadcastRowCount(build.rowBytes());
  }

  public double getMaxBroadcastRowCount(double rowBytes) {
    return (double) Math.min(MAX_BROADCAST_BYTES, settings.workerMemoryBytes() / 8)
        / getHashTableBytes(new InputSize(1, rowBytes));
  }

  /** Returns true if a build side should be partitioned even if that needs a costlier join. */
  public boolean requiresPartitioning(InputSize build) {
    return settings.coreCount() > 1
        && (!fitsBroadcast(build) || build.rowCount() > CACHED_BUILD_ROW_COUNT);
  }

  /** {@code isScannedLocally} is true if each worker scans the build side from its own cache. */
  private double getBroadcastCost(InputSize build, boolean isScannedLocally) {
    if (!fitsBroadcast(build)) {
      return Double.POSITIVE_INFINITY;
    }
    // Every worker builds the table on one core, while its other cores wait or run other jobs.
    // A large table also misses the CPU cache, which the partitions of a shuffle do not.
    boolean isLarge = build.rowCount() > CACHED_BUILD_ROW_COUNT;
    double cacheFactor =
        isLarge
            ? 2
            : isScannedLocally && settings.hostCount() > 1 ? 1 / EXECUTIONS_PER_CACHED_BUILD : 1;
    // A shuffle uses every core, so a long build counts every core that waits. A short one overlaps
    // other stages, and that of a local scan is often cached.
    boolean isLong = isLarge || (!isScannedLocally && build.rowCount() > LONG_BUILD_ROW_COUNT);
    double occupiedCoreCount = settings.coreCount() / (isLong ? 1.0 : 4.0);
    return getBuildCost(build) * cacheFactor * Math.max(settings.workerCount(), occupiedCoreCount)
        + (isScannedLocally ? 0 : settings.workerCount() * getNetworkCost(build));
  }

  private double getPartitionedCost(double probeShuffleCost, InputSize build) {
    return probeShuffleCost + getShuffleCost(build) + getBuildCost(build);
  }

  private static double getBuildCost(InputSize build) {
    return build.rowCount() * (BUILD_ROW_COST + build.rowBytes() * COPY_BYTE_COST);
  }

  public double getShuffleCost(InputSize input) {
    return input.rowCount() * (SHUFFLE_ROW_COST + 4 * input.rowBytes() * COPY_BYTE_COST)
        + getNetworkCost(input);
  }

  /** Returns the cost of sending each row to one worker, which may be on the same machine. */
  public double getNetworkCost(InputSize input) {
    return input.rowCount()
        * input.rowBytes()
        * NETWORK_BYTE_COST
        * (1 - 1.0 / settings.hostCount());
  }
}
