package io.crossdock.scheduler.stage;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Decides which live workers get no new tasks. Each rule is limited to a minority of them. */
final class WorkerAvoidance {
  /** Queries and batch jobs lose at most a tenth of the workers to streams. */
  private static final int WORKERS_PER_RESERVED_WORKER = 10;

  /** If more workers are silent, the cause is this master, the network or an overload. */
  private static final int WORKERS_PER_SUSPECTED_WORKER = 20;

  private WorkerAvoidance() {}

  /** Call once per tick. Returns whether a worker has become available. */
  static boolean updateAvoidance(Collection<WorkerSlots> workers, boolean isStarved) {
    List<WorkerSlots> active = workers.stream().filter(WorkerSlots::isActive).toList();
    List<WorkerSlots> avoided = active.stream().filter(worker -> !worker.isAvailable()).toList();
    List<WorkerSlots> avoidedHolders =
        avoided.stream().filter(worker -> !worker.isAvailableForBucketTasks()).toList();
    reserveStreamWorkers(active);
    avoidSlowWorkers(active);
    suspectSilentWorkers(workers, isStarved);
    return avoided.stream().anyMatch(WorkerSlots::isAvailable)
        || avoidedHolders.stream().anyMatch(WorkerSlots::isAvailableForBucketTasks);
  }

  /**
   * Keeps tasks off the workers that run streams, if those are few. A wide stage is as slow as its
   * slowest worker, and streams take precedence on theirs. See journal/scaling.md.
   */
  private static void reserveStreamWorkers(List<WorkerSlots> active) {
    long busyCount = active.stream().filter(worker -> worker.getStreamLoad().isBusy()).count();
    boolean reserves = busyCount * WORKERS_PER_RESERVED_WORKER <= active.size();
    active.forEach(
        worker -> worker.setReservedForStreams(reserves && worker.getStreamLoad().isBusy()));
  }

  private static void avoidSlowWorkers(List<WorkerSlots> active) {
    if (2 * active.stream().filter(WorkerSlots::isInService).count() < active.size()) {
      // So many others have left that the slow workers are needed.
      active.forEach(worker -> worker.getCpuSlowdown().endAvoidance());
    } else {
      CpuSlowdown.avoidSlowestWorker(active.stream().map(WorkerSlots::getCpuSlowdown).toList());
    }
  }

  private static void suspectSilentWorkers(Collection<WorkerSlots> workers, boolean isStarved) {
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
    for (WorkerSlots worker : workers) {
      if (worker.getSuspicion().updateSuspicion(allowsSuspicion)) {
        newSuspects.add(worker.getWorker().address());
      }
    }
    if (!newSuspects.isEmpty()) {
      EncodedMessage message = EncodedMessage.of(new MasterMessage.SuspectPeers(newSuspects));
      workers.forEach(worker -> worker.sendMessage(message));
    }
  }
}
