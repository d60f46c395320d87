package io.crossdock.scheduler.membership;

import java.util.List;

/** The workers that this master considers alive. Thread-safe. */
public interface Membership {
  /** Receives changes in order, one at a time. Must not block. */
  interface Listener {
    void onWorkerJoined(LiveWorker worker);

    /** The worker is about to exit, and should get no new work. */
    default void onWorkerDraining(LiveWorker worker) {}

    /** The worker's connection closed or it was silent for too long; the connection is closed. */
    void onWorkerLost(LiveWorker worker);

    /** Most workers get only 1 / {@code factor} of the CPU time that their tasks need. */
    default void onStarvationChanged(int factor) {}
  }

  /** Returns the live workers in name order. */
  List<LiveWorker> getLiveWorkers();

  /**
   * Returns the epoch milliseconds in the latest heartbeat of each live worker that {@link
   * WorkerClockQuorum} selects. A worker of an earlier release reports 0.
   */
  List<Long> listWorkerClocks();

  /** Adds a listener, which first receives {@code onWorkerJoined} for each live worker. */
  void addListener(Listener listener);
}
