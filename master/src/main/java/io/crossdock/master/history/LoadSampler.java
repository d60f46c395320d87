package io.crossdock.master.history;

import com.google.common.collect.EvictingQueue;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.scheduler.membership.WorkerRegistry;
import io.crossdock.streaming.StreamService.Backlog;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** This master's rows of {@code system.load_samples}, for the last hour. Thread-safe. */
public final class LoadSampler {
  public static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_SAMPLE_COUNT = 360;
  private static final int MAX_LATENCY_COUNT = 100_000;

  /**
   * The queries are those that this master finished in the interval. The other values are the
   * cluster's.
   */
  public record LoadSample(
      Instant sampledAt,
      String masterName,
      int queryCount,
      long queryP95Ms,
      double busyCores,
      long streamBacklog,
      double streamLagSeconds) {}

  private final String masterName;
  private final WorkerRegistry workers;
  private final Queue<LoadSample> samples = EvictingQueue.create(MAX_SAMPLE_COUNT);
  private final BlockingQueue<Long> latenciesMillis = new LinkedBlockingQueue<>(MAX_LATENCY_COUNT);
  private Map<WorkerInfo, Long> cpuNanosByWorker = Map.of();
  private long lastSampleNanos = System.nanoTime();

  public LoadSampler(String masterName, WorkerRegistry workers) {
    this.masterName = masterName;
    this.workers = workers;
  }

  public void recordJob(JobSummary job) {
    if (job.kind() == JobKind.QUERY) {
      var _ = latenciesMillis.offer(job.elapsedMs());
    }
  }

  public synchronized void addSample(Backlog maxBacklog) {
    List<Long> latencies = new ArrayList<>();
    latenciesMillis.drainTo(latencies);
    Collections.sort(latencies);
    Map<WorkerInfo, Long> current = new HashMap<>();
    long usedNanos = 0;
    for (WorkerRegistry.WorkerStatus status : workers.listStatuses()) {
      if (status.heartbeat() != null) {
        long cpuNanos =
            status.heartbeat().usage().cpuNanos().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        current.put(status.worker(), cpuNanos);
        usedNanos += cpuNanos - cpuNanosByWorker.getOrDefault(status.worker(), cpuNanos);
      }
    }
    long nowNanos = System.nanoTime();
    samples.add(
        new LoadSample(
            Instant.now(),
            masterName,
            latencies.size(),
            latencies.isEmpty() ? 0 : latencies.get(Math.ceilDiv(latencies.size() * 95, 100) - 1),
            usedNanos / (double) Math.max(1, nowNanos - lastSampleNanos),
            maxBacklog.offsetCount(),
            maxBacklog.lagSeconds()));
    cpuNanosByWorker = current;
    lastSampleNanos = nowNanos;
  }

  public synchronized List<LoadSample> listSamples() {
    return List.copyOf(samples);
  }
}
