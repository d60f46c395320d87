package io.crossdock.scheduler.membership;

import io.crossdock.protocol.ClassUsage;
import java.util.List;

/**
 * How many times longer one worker's recent quanta took than their CPU time. If most workers lack
 * CPU, a late one has not failed, and repeating its work would slow the others further.
 * Thread-safe. See journal/recovery-budgets.md.
 */
final class CpuStarvation {
  /** A smaller cluster repeats too few tasks per false suspicion to overload itself. */
  private static final int MIN_WORKER_COUNT = 10;

  /** The compiler and the network threads alone can take half of a small worker's CPU. */
  private static final int MIN_FACTOR = 3;

  /** A sample loses half of its weight in 11 s. */
  private static final double DECAY_PER_HEARTBEAT = 0.97;

  /** Added to both sums, so that the ratio of an idle worker tends to 1. */
  private static final double PRIOR_NANOS = 5e7;

  private ClassUsage previousUsage = ClassUsage.NONE;
  private double elapsedNanos;
  private double cpuNanos;

  /** Returns the multiplier of each timeout that leads to repeated work: the median ratio, or 1. */
  static int computeFactor(List<CpuStarvation> workers) {
    if (workers.size() < MIN_WORKER_COUNT) {
      return 1;
    }
    double[] ratios = workers.stream().mapToDouble(CpuStarvation::getRatio).sorted().toArray();
    int factor = (int) ratios[ratios.length / 2];
    return factor < MIN_FACTOR ? 1 : factor;
  }

  synchronized void recordHeartbeat(ClassUsage usage) {
    elapsedNanos =
        elapsedNanos * DECAY_PER_HEARTBEAT
            + (double) (usage.quantumNanos() - previousUsage.quantumNanos());
    cpuNanos =
        cpuNanos * DECAY_PER_HEARTBEAT
            + (double) (usage.sumCpuNanos() - previousUsage.sumCpuNanos());
    previousUsage = usage;
  }

  private synchronized double getRatio() {
    return (elapsedNanos + PRIOR_NANOS) / (cpuNanos + PRIOR_NANOS);
  }
}
