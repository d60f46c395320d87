package io.crossdock.master.job;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.MasterConfig;
import io.crossdock.master.cluster.LiveWorker;
import io.crossdock.master.cluster.Membership;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the jobs that run at once, with a FIFO queue per workload class. Each live master uses an
 * equal share of the cluster's limits, so admission needs no message. Thread-safe.
 */
public final class AdmissionController implements Membership.Listener {
  /** A position in the queue, and then a running job's permit. */
  public final class Ticket implements AutoCloseable {
    private final WorkloadClass workloadClass;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();

    private Ticket(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }

    public CompletableFuture<Boolean> getAdmission() {
      return admission;
    }

    /** Returns why the job is queued, or null once it has been admitted. */
    public @Nullable String getQueueReason() {
      return admission.isDone() ? null : describeQueue(workloadClass);
    }

    /** Leaves the queue or returns the permit. Idempotent. */
    @Override
    public void close() {
      releaseTicket(this);
    }
  }

  private record ClassState(Set<Ticket> running, LinkedHashSet<Ticket> queued) {}

  private final MasterConfig.AdmissionLimits limits;
  private final IntSupplier liveMasterCount;
  private final BooleanSupplier hasWorkers;
  private final Map<WorkloadClass, ClassState> states = new EnumMap<>(WorkloadClass.class);

  public AdmissionController(
      MasterConfig.AdmissionLimits limits,
      IntSupplier liveMasterCount,
      BooleanSupplier hasWorkers) {
    this.limits = limits;
    this.liveMasterCount = liveMasterCount;
    this.hasWorkers = hasWorkers;
  }

  /**
   * Enqueues a job.
   *
   * @param canBeRefused false for an acknowledged job, which must run whatever the queue's length
   * @throws QueryException with SQLSTATE 53000 if the queue is full
   */
  public synchronized Ticket requestAdmission(WorkloadClass workloadClass, boolean canBeRefused) {
    ClassState state =
        states.computeIfAbsent(
            workloadClass, _ -> new ClassState(new HashSet<>(), new LinkedHashSet<>()));
    Ticket ticket = new Ticket(workloadClass);
    state.queued().add(ticket);
    admitQueuedJobs();
    if (canBeRefused && state.queued().size() > getShare(limits.maxQueuedJobs())) {
      state.queued().remove(ticket);
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the queue is full with %d jobs: %s"
              .formatted(state.queued().size(), describeQueue(workloadClass)));
    }
    return ticket;
  }

  @Override
  public void onWorkerJoined(LiveWorker worker) {
    admitQueuedJobs();
  }

  @Override
  public void onWorkerLost(LiveWorker worker) {}

  private synchronized void admitQueuedJobs() {
    states.forEach((workloadClass, state) -> {
      while (!state.queued().isEmpty()
          && hasWorkers.getAsBoolean()
          && state.running().size() < getRunningLimit(workloadClass)) {
        Ticket ticket = state.queued().removeFirst();
        state.running().add(ticket);
        ticket.admission.complete(true);
      }
    });
  }

  private synchronized void releaseTicket(Ticket ticket) {
    ClassState state = requireNonNull(states.get(ticket.workloadClass));
    state.queued().remove(ticket);
    state.running().remove(ticket);
    admitQueuedJobs();
  }

  private String describeQueue(WorkloadClass workloadClass) {
    return hasWorkers.getAsBoolean()
        ? "this master runs its limit of %d %s jobs"
            .formatted(
                getRunningLimit(workloadClass), workloadClass.name().toLowerCase(Locale.ROOT))
        : "no worker is live";
  }

  private int getRunningLimit(WorkloadClass workloadClass) {
    return getShare(
        workloadClass == WorkloadClass.BATCH
            ? limits.maxRunningBatchJobs()
            : limits.maxRunningQueries());
  }

  private int getShare(int clusterLimit) {
    return Math.ceilDiv(clusterLimit, Math.max(1, liveMasterCount.getAsInt()));
  }
}
