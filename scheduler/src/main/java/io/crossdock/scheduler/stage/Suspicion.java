package io.crossdock.scheduler.stage;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices within a fraction of a second that a worker does not answer. A query that is late probes
 * its workers, and any message counts as the answer. Time is counted in ticks, so a pause of this
 * master is not held against the worker. See journal/hedged-attempts.md.
 */
final class Suspicion {
  private static final int MAX_UNANSWERED_TICKS = 2;

  private static final int NOT_PROBED = -1;

  /** A message has arrived since the last tick, which makes a probe unnecessary. */
  private static final int ANSWERED = -2;

  private final Connection connection;

  /** The ticks since the unanswered probe, or a negative constant. */
  private final AtomicInteger unansweredTickCount = new AtomicInteger(NOT_PROBED);

  private volatile boolean isSuspected;

  Suspicion(Connection connection) {
    this.connection = connection;
  }

  /** Sends a probe, unless one is unanswered. Thread-safe. */
  void probeWorker() {
    if (unansweredTickCount.compareAndSet(NOT_PROBED, 0)) {
      connection.send(Lane.CONTROL, new MasterMessage.Probe());
    }
  }

  /** Thread-safe. */
  void recordMessage() {
    unansweredTickCount.set(ANSWERED);
  }

  /** Returns whether the answer to a probe is overdue. */
  boolean handleTick() {
    return unansweredTickCount.updateAndGet(count -> count < 0 ? NOT_PROBED : count + 1)
        >= MAX_UNANSWERED_TICKS;
  }

  /** Returns whether the suspicion is new. */
  boolean updateSuspicion(boolean isAllowed) {
    boolean wasSuspected = isSuspected;
    isSuspected = isAllowed && unansweredTickCount.get() >= MAX_UNANSWERED_TICKS;
    return isSuspected && !wasSuspected;
  }

  boolean isSuspected() {
    return isSuspected;
  }
}
