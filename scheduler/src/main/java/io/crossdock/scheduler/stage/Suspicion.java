package io.crossdock.scheduler.stage;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices within a fraction of a second that a worker does not answer. A query that is late probes
 * its workers, and any message counts as the answer. Time is counted in ticks, so a pause of this
 * master is not held against the worker. See journal/hedged-attempts.md.
 */
final class Suspicion {
  private static final int MAX_UNANSWERED_TICKS = 2;

  /** If more workers are silent, the cause is this master, the network or an overload. */
  private static final int WORKERS_PER_SUSPECTED_WORKER = 20;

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

  /** Call once per tick. Returns whether a suspicion has ended. */
  static boolean updateSuspicions(Collection<WorkerSlots> workers, boolean isStarved) {
    int silentCount = 0;
    boolean hasAlternative = false;
    for (WorkerSlots worker : workers) {
      boolean isSilent = worker.getSuspicion().handleTick();
      silentCount += isSilent ? 1 : 0;
      hasAlternative |= !isSilent && worker.isEligibleForLayout();
    }
    boolean allowsSuspicion =
        !isStarved
            && hasAlternative
            && silentCount <= Math.ceilDiv(workers.size(), WORKERS_PER_SUSPECTED_WORKER);
    List<NodeAddress> newSuspects = new ArrayList<>();
    boolean hasEndedSuspicion = false;
    for (WorkerSlots worker : workers) {
      Suspicion suspicion = worker.getSuspicion();
      boolean wasSuspected = suspicion.isSuspected;
      suspicion.isSuspected =
          allowsSuspicion && suspicion.unansweredTickCount.get() >= MAX_UNANSWERED_TICKS;
      hasEndedSuspicion |= wasSuspected && !suspicion.isSuspected;
      if (suspicion.isSuspected && !wasSuspected) {
        newSuspects.add(worker.getWorker().address());
      }
    }
    if (!newSuspects.isEmpty()) {
      EncodedMessage message = EncodedMessage.of(new MasterMessage.SuspectPeers(newSuspects));
      workers.forEach(worker -> worker.sendMessage(message));
    }
    return hasEndedSuspicion;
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
  private boolean handleTick() {
    return unansweredTickCount.updateAndGet(count -> count < 0 ? NOT_PROBED : count + 1)
        >= MAX_UNANSWERED_TICKS;
  }

  boolean isSuspected() {
    return isSuspected;
  }
}
