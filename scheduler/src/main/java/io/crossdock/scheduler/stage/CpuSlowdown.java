package io.crossdock.scheduler.stage;

import io.crossdock.protocol.ClassUsage;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How much of its CPU one worker really gets: the elapsed time of its quanta, divided by their CPU
 * time. Unlike task durations, this ratio ignores cold caches and skewed inputs. A stage is as slow
 * as its slowest worker, so one that is far slower than the others gets no tasks for a period. See
 * journal/slow-workers.md.
 */
final class CpuSlowdown {
  private static final double MIN_SLOWDOWN_TO_MEDIAN = 2.5;
  private static final int MIN_SAMPLED_WORKER_COUNT = 4;
  private static final int WORKERS_PER_AVOIDED_WORKER = 8;

  /** The elapsed quantum time per core that a ratio needs, and over which it is averaged. */
  private static final double SAMPLE_NANOS_PER_CORE = 1e9;

  /** 60 s. The period doubles each time that the worker is still slow afterwards. */
  private static final int MIN_AVOIDANCE_HEARTBEAT_COUNT = 120;

  private static final int MAX_AVOIDANCE_HEARTBEAT_COUNT = 8 * MIN_AVOIDANCE_HEARTBEAT_COUNT;

  private final double sampleNanos;
  private ClassUsage previousUsage = ClassUsage.NONE;
  private double elapsedNanos;
  private double cpuNanos;

  /** Jobs read it without a lock. */
  private final AtomicInteger remainingHeartbeatCount = new AtomicInteger();

  private int avoidanceHeartbeatCount = MIN_AVOIDANCE_HEARTBEAT_COUNT;

  CpuSlowdown(int coreCount) {
    sampleNanos = SAMPLE_NANOS_PER_CORE * coreCount;
  }

  /** Starts to avoid the slowest of {@code workers}, if it is far slower than their median. */
  static void avoidSlowestWorker(List<CpuSlowdown> workers) {
    List<CpuSlowdown> sampled =
        workers.stream()
            .filter(worker -> worker.elapsedNanos >= worker.sampleNanos)
            .sorted(Comparator.comparingDouble(CpuSlowdown::getRatio))
            .toList();
    if (sampled.size() < MIN_SAMPLED_WORKER_COUNT) {
      return;
    }
    double maxRatio = MIN_SLOWDOWN_TO_MEDIAN * sampled.get(sampled.size() / 2).getRatio();
    for (CpuSlowdown worker : sampled) {
      if (worker.getRatio() <= maxRatio) {
        worker.avoidanceHeartbeatCount = MIN_AVOIDANCE_HEARTBEAT_COUNT;
      }
    }
    long avoidedCount = workers.stream().filter(CpuSlowdown::isAvoided).count();
    if (sampled.getLast().getRatio() > maxRatio
        && avoidedCount * WORKERS_PER_AVOIDED_WORKER < workers.size()) {
      sampled.getLast().startAvoidance();
    }
  }

  private void startAvoidance() {
    remainingHeartbeatCount.set(avoidanceHeartbeatCount);
    avoidanceHeartbeatCount = Math.min(2 * avoidanceHeartbeatCount, MAX_AVOIDANCE_HEARTBEAT_COUNT);
    elapsedNanos = 0;
    cpuNanos = 0;
  }

  void endAvoidance() {
    remainingHeartbeatCount.set(0);
  }

  boolean isAvoided() {
    return remainingHeartbeatCount.get() > 0;
  }

  /** Returns whether the heartbeat ends an avoidance. */
  boolean recordHeartbeat(ClassUsage usage) {
    ClassUsage previous = previousUsage;
    previousUsage = usage;
    if (isAvoided()) {
      return remainingHeartbeatCount.decrementAndGet() == 0;
    }
    double retainedFraction = elapsedNanos > sampleNanos ? sampleNanos / elapsedNanos : 1;
    elapsedNanos =
        Math.min(elapsedNanos, sampleNanos)
            + (double) (usage.quantumNanos() - previous.quantumNanos());
    cpuNanos =
        cpuNanos * retainedFraction + (double) (usage.sumCpuNanos() - previous.sumCpuNanos());
    return false;
  }

  private double getRatio() {
    return elapsedNanos / Math.max(1, cpuNanos);
  }
}
