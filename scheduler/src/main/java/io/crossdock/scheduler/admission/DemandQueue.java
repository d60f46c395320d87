package io.crossdock.scheduler.admission;

import io.crossdock.scheduler.membership.JobDemand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the large jobs of this master while they and the running jobs of all masters exceed the
 * {@link ClusterBudget}, so that they finish in turn instead of filling the disks or all spilling.
 * Thread-safe.
 */
public final class DemandQueue {
  /**
   * After this time only a query's disk space counts. A shortage of memory costs only time, and two
   * long queries must not block all others of their size for hours.
   */
  private static final Duration MAX_EXCLUSIVE_DURATION = Duration.ofMinutes(2);

  /**
   * A query does not wait for the memory of its group's jobs that arrived this much later. Another
   * master reuses a freed share before this one hears of it, and could do so for ever.
   */
  private static final Duration MAX_OVERTAKING_DURATION = Duration.ofSeconds(2);

  /** A position in the queue, and then a running job's share of the budget. */
  public final class Permit implements AutoCloseable {
    private final String userName;
    private final JobDemand demand;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private final long submissionNanos = clock.getAsLong();
    private long admissionNanos;

    private Permit(String userName, JobDemand demand) {
      this.userName = userName;
      this.demand = demand;
    }

    public CompletableFuture<Boolean> getAdmission() {
      return admission;
    }

    /** Returns why the job is queued, or null once it is admitted. */
    public @Nullable String getQueueReason() {
      return admission.isDone()
          ? null
          : "the job needs about %d MB of memory and %d MB of disk space, and other large jobs are running"
              .formatted(
                  demand.memoryBytes() >> 20,
                  Math.min(demand.diskBytes(), budget.diskBytes()) >> 20);
    }

    /** Returns whether no other running job of any master has reserved disk space. */
    public boolean isAloneOnDisk() {
      synchronized (DemandQueue.this) {
        return Stream.concat(
                running.stream().filter(other -> other != this).map(other -> other.demand),
                peerDemands.stream())
            .allMatch(other -> budget.countDiskBytes(other) == 0);
      }
    }

    /** Leaves the queue or returns the share. Idempotent. */
    @Override
    public void close() {
      synchronized (DemandQueue.this) {
        if (queued.remove(this) || running.remove(this)) {
          admitJobs();
        }
      }
    }
  }

  private final LongSupplier clock;
  private final Set<Permit> running = new HashSet<>();
  private final Set<Permit> queued = new LinkedHashSet<>();
  private volatile ClusterBudget budget = new ClusterBudget(0, 0, 0, 0);
  private List<JobDemand> peerDemands = List.of();

  /** Admits every job until the first {@link #updateClusterState}. */
  public DemandQueue(LongSupplier clock) {
    this.clock = clock;
  }

  /** Enqueues a job. A batch job waits only for disk space, because it yields its memory. */
  public synchronized Permit requestPermit(String userName, JobDemand demand) {
    Permit permit = new Permit(userName, demand.isBatch() ? demand.withOnlyDisk() : demand);
    queued.add(permit);
    admitJobs();
    return permit;
  }

  /** {@code peerDemands} are the results of {@link #listDemands} on the other live masters. */
  public synchronized void updateClusterState(ClusterBudget budget, List<JobDemand> peerDemands) {
    this.budget = budget;
    this.peerDemands = peerDemands;
    admitJobs();
  }

  /** Returns what the running jobs of this master count with. */
  public synchronized List<JobDemand> listDemands() {
    long nowNanos = clock.getAsLong();
    List<JobDemand> demands = new ArrayList<>();
    for (Permit permit : running) {
      boolean isExpired = nowNanos - permit.admissionNanos > MAX_EXCLUSIVE_DURATION.toNanos();
      demands.add(
          (isExpired ? permit.demand.withOnlyDisk() : permit.demand)
              .withAgeNanos(nowNanos - permit.submissionNanos));
    }
    return demands;
  }

  private void admitJobs() {
    for (Permit next; !queued.isEmpty() && (next = selectPermit()) != null; ) {
      queued.remove(next);
      running.add(next);
      next.admissionNanos = clock.getAsLong();
      next.admission.complete(true);
    }
  }

  /**
   * Of the jobs that fit, selects the oldest one of the user with the fewest running. No job takes
   * disk space that an earlier one will get when the running queries end.
   */
  private @Nullable Permit selectPermit() {
    List<JobDemand> demands = listDemands();
    demands.addAll(peerDemands);
    Permit selected = null;
    boolean isDiskAwaited = false;
    for (Permit permit : queued) {
      JobDemand demand = permit.demand;
      boolean fitsDisk =
          isDiskAwaited ? budget.countDiskBytes(demand) == 0 : budget.fitsDisk(demand, demands);
      isDiskAwaited |= !fitsDisk && budget.fitsDiskAfterQueries(demand, demands);
      boolean fits = fitsDisk && budget.fitsMemory(demand, excludeLaterJobs(permit, demands));
      if (fits && (selected == null || countRunning(permit) < countRunning(selected))) {
        selected = permit;
      }
    }
    return selected;
  }

  private List<JobDemand> excludeLaterJobs(Permit waiting, List<JobDemand> demands) {
    long minAgeNanos =
        clock.getAsLong() - waiting.submissionNanos - MAX_OVERTAKING_DURATION.toNanos();
    return demands.stream()
        .filter(other ->
            other.ageNanos() >= minAgeNanos
                || !other.groupName().equals(waiting.demand.groupName()))
        .toList();
  }

  private long countRunning(Permit waiting) {
    return running.stream().filter(permit -> permit.userName.equals(waiting.userName)).count();
  }
}
