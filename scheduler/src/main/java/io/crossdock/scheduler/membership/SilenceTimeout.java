package io.crossdock.scheduler.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The number of checks without a heartbeat after which a worker is lost. If many workers have been
 * late, the cluster is probably overloaded, and each false loss would add reruns and cache fills to
 * that load. The timeout is then longer. Not thread-safe. See journal/recovery-budgets.md.
 */
final class SilenceTimeout {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** 2 s, or four heartbeats. */
  private static final int LATE_CHECK_COUNT = 8;

  /** 5 s. */
  private static final int NORMAL_CHECK_COUNT = 20;

  /** 30 s, which leaves streams as long again to resume within the promised 60 s. */
  private static final int EXTENDED_CHECK_COUNT = 120;

  /** A worker counts as late for 60 s. */
  private static final int HISTORY_CHECK_COUNT = 240;

  private static final int MAX_INDEPENDENT_FAILURES = 9;
  private static final int WORKERS_PER_INDEPENDENT_FAILURE = 10;

  private final Map<String, Long> lastLateChecks = new HashMap<>();
  private long checkNumber;

  /** Records the state of one live worker in the current check. */
  void recordSilence(String workerName, int silentCheckCount) {
    if (silentCheckCount > LATE_CHECK_COUNT) {
      lastLateChecks.put(workerName, checkNumber);
    }
  }

  /** Ends the current check, and returns the most silent checks that a live worker may have. */
  int finishCheck(int workerCount, int starvationFactor) {
    checkNumber++;
    lastLateChecks.values().removeIf(number -> checkNumber - number > HISTORY_CHECK_COUNT);
    int maxLateCount =
        Math.max(MAX_INDEPENDENT_FAILURES, workerCount / WORKERS_PER_INDEPENDENT_FAILURE);
    return lastLateChecks.size() > maxLateCount
        ? EXTENDED_CHECK_COUNT
        : Math.min(EXTENDED_CHECK_COUNT, NORMAL_CHECK_COUNT * starvationFactor);
  }
}
