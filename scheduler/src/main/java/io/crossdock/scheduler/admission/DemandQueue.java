package io.crossdock.scheduler.admission;

import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.storage.FeatureFlag;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Delays the large queries of this master while together they need more memory or uncached bytes
 * than the cluster's budget, so that they finish in turn instead of all spilling or all waiting for
 * the blob store. Thread-safe.
 *
 * <p>Towards a waiting query, a running one counts with at most the waiting one's demand. Large
 * queries therefore never delay a small one. A query also runs if no query of at least half its
 * demand does, so small queries never starve a large one.
 */
public final class DemandQueue {
  /** A query counts for this long at most, so that long queries do not block others for hours. */
  public static final Duration MAX_PERMIT_DURATION = Duration.ofSeconds(30);

  private static final int MEMORY_BUDGET_DIVISOR = 2;

  /** About a second of a worker's network bandwidth, which keeps the blob store busy. */
  private static final long UNCACHED_BYTES_PER_CORE = 32 << 20;

  /** The estimates are rough, and a single query leaves resources idle between its stages. */
  private static final int MIN_RUNNING_COUNT = 2;

  /** A position in the queue, and then a running query's share of the budget. */
  public final class Permit implements AutoCloseable {
    private final String userName;
    private final QueryDemand demand;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();

    private Permit(String userName, QueryDemand demand) {
      this.userName = userName;
      this.demand = demand;
    }

    public CompletableFuture<Boolean> getAdmission() {
      return admission;
    }

    public String describeWait() {
      return "the query needs about %d MB of memory and %d MB of uncached data, and other large queries are running"
          .formatted(demand.memoryBytes() >> 20, demand.uncachedBytes() >> 20);
    }

    /** Leaves the queue or returns the share. Idempotent. */
    @Override
    public void close() {
      synchronized (DemandQueue.this) {
        queued.remove(this);
        if (running.remove(this)) {
          admitQueries();
        }
      }
    }
  }

  private final Supplier<QueryDemand> budget;
  private final Set<Permit> running = new HashSet<>();
  private final Set<Permit> queued = new LinkedHashSet<>();

  public DemandQueue(Supplier<QueryDemand> budget) {
    this.budget = budget;
  }

  public static QueryDemand computeBudget(List<LiveWorker> workers) {
    return new QueryDemand(
        workers.stream().mapToLong(LiveWorker::memoryBytes).sum() / MEMORY_BUDGET_DIVISOR,
        workers.stream().mapToLong(LiveWorker::coreCount).sum() * UNCACHED_BYTES_PER_CORE);
  }

  public synchronized Permit requestPermit(String userName, QueryDemand demand) {
    Permit permit = new Permit(userName, demand);
    queued.add(permit);
    admitQueries();
    return permit;
  }

  /** Of the queries that fit, the oldest one of the user with the fewest running goes first. */
  private void admitQueries() {
    while (!queued.isEmpty()) {
      QueryDemand limit = budget.get();
      Optional<Permit> next =
          queued.stream()
              .filter(permit ->
                  !FeatureFlag.DEMAND_ADMISSION.isEnabled()
                      || (fitsBudget(permit.demand, limit, QueryDemand::memoryBytes)
                          && fitsBudget(permit.demand, limit, QueryDemand::uncachedBytes)))
              .min(Comparator.comparingLong(permit -> countRunning(permit.userName)));
      if (next.isEmpty()) {
        return;
      }
      queued.remove(next.get());
      running.add(next.get());
      next.get().admission.complete(true);
    }
  }

  private long countRunning(String userName) {
    return running.stream().filter(permit -> permit.userName.equals(userName)).count();
  }

  private boolean fitsBudget(
      QueryDemand demand, QueryDemand limit, ToLongFunction<QueryDemand> resource) {
    long limitBytes = resource.applyAsLong(limit);
    long neededBytes = Math.min(resource.applyAsLong(demand), limitBytes / MIN_RUNNING_COUNT);
    LongSummaryStatistics usedBytes =
        running.stream()
            .mapToLong(permit -> Math.min(resource.applyAsLong(permit.demand), neededBytes))
            .summaryStatistics();
    return usedBytes.getSum() + neededBytes <= limitBytes || usedBytes.getMax() < neededBytes / 2;
  }
}
