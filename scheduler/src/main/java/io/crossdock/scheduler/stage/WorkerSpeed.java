package io.crossdock.scheduler.stage;

import io.crossdock.protocol.ClassUsage;
import io.crossdock.vector.WorkloadClass;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A worker's health score: the part of its cores' time that a task really gets. It is the CPU time
 * of its quanta divided by their elapsed time, less the part that streams take. Unlike task
 * durations, this ignores cold caches and skewed inputs. It decides only where fixed tasks go, and
 * a slow worker still claims shards. See journal/claims.md.
 */
final class WorkerSpeed {
  private static final double HEARTBEAT_INTERVAL_NANOS = 500e6;

  /** The elapsed quantum time per core that a score needs, and over which it is averaged. */
  private static final double SAMPLE_NANOS_PER_CORE = 1e9;

  private static final double STREAM_SMOOTHING_FACTOR = 0.1;
  private static final int MIN_SCORED_WORKER_COUNT = 4;

  /** A smaller gain in the speed of a stage would be within the noise of the scores. */
  private static final double MIN_GAIN = 1.25;

  private final int coreCount;
  private @Nullable ClassUsage previousUsage;
  private double elapsedNanos;
  private double cpuNanos;
  private double streamFraction;

  /** Jobs read it without a lock. */
  private volatile boolean isSlow;

  WorkerSpeed(int coreCount) {
    this.coreCount = coreCount;
  }

  /**
   * Marks the workers without which a stage of equal tasks ends sooner. On the {@code k} fastest
   * workers, its speed is {@code k} times that of the slowest of them.
   */
  static void markSlowWorkers(List<WorkerSpeed> workers) {
    List<WorkerSpeed> scored =
        workers.stream()
            .filter(worker -> worker.elapsedNanos >= SAMPLE_NANOS_PER_CORE * worker.coreCount)
            .sorted(Comparator.comparingDouble(WorkerSpeed::getScore))
            .toList();
    int slowCount = 0;
    if (scored.size() >= MIN_SCORED_WORKER_COUNT) {
      double bestSpeed = MIN_GAIN * workers.size() * scored.getFirst().getScore();
      for (int count = 1; count <= scored.size() / 2; count++) {
        double speed = (workers.size() - count) * scored.get(count).getScore();
        if (speed > bestSpeed) {
          bestSpeed = speed;
          slowCount = count;
        }
      }
    }
    Set<WorkerSpeed> slowWorkers = Set.copyOf(scored.subList(0, slowCount));
    workers.forEach(worker -> worker.isSlow = slowWorkers.contains(worker));
  }

  boolean isSlow() {
    return isSlow;
  }

  void recordHeartbeat(ClassUsage usage) {
    ClassUsage previous = Objects.requireNonNullElse(previousUsage, ClassUsage.NONE);
    if (previousUsage != null) {
      double sample =
          (double) (getStreamNanos(usage) - getStreamNanos(previous))
              / HEARTBEAT_INTERVAL_NANOS
              / coreCount;
      streamFraction += STREAM_SMOOTHING_FACTOR * (Math.min(1, sample) - streamFraction);
    }
    previousUsage = usage;
    double sampleNanos = SAMPLE_NANOS_PER_CORE * coreCount;
    double retainedFraction = elapsedNanos > sampleNanos ? sampleNanos / elapsedNanos : 1;
    elapsedNanos =
        Math.min(elapsedNanos, sampleNanos)
            + (double) (usage.quantumNanos() - previous.quantumNanos());
    cpuNanos =
        cpuNanos * retainedFraction + (double) (usage.sumCpuNanos() - previous.sumCpuNanos());
  }

  private static long getStreamNanos(ClassUsage usage) {
    return usage.cpuNanos().getOrDefault(WorkloadClass.STREAM, 0L);
  }

  private double getScore() {
    return Math.min(1, cpuNanos / elapsedNanos) * (1 - streamFraction);
  }
}
