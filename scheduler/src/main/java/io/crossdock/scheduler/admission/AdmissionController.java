package io.crossdock.scheduler.admission;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MasterConfig;
import io.crossdock.scheduler.membership.JobLoad;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the jobs that run at once, with a queue per workload class and user. Admission needs no
 * message: a master may always use an equal share of the cluster's limits, and also what the other
 * masters last reported as unused. Thread-safe.
 */
public final class AdmissionController implements Membership.Listener {
  private static final int THROTTLE_DIVISOR = 4;

  /** A job's position in the queue, and then its share of the running limit. */
  public final class Permit implements AutoCloseable {
    private final ClassQueue queue;
    private final String userName;
    private final boolean canBeRefused;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();

    private Permit(ClassQueue queue, String userName, boolean canBeRefused) {
      this.queue = queue;
      this.userName = userName;
      this.canBeRefused = canBeRefused;
    }

    /** Fails with SQLSTATE 53000 if the job is removed from a full queue. */
    public CompletableFuture<Boolean> getAdmission() {
      return admission;
    }

    /** Returns why the job is queued, or null once it has left the queue. */
    public @Nullable String getQueueReason() {
      synchronized (AdmissionController.this) {
        return admission.isDone() ? null : queue.describeWait(userName);
      }
    }

    /** Leaves the queue or releases the permit. Idempotent. */
    @Override
    public void close() {
      synchronized (AdmissionController.this) {
        queue.removePermit(this);
        queue.admitJobs();
      }
    }
  }

  private record UserJobs(Set<Permit> running, LinkedHashSet<Permit> queued) {}

  private final MasterConfig.AdmissionLimits limits;
  private final BooleanSupplier hasWorkers;
  private final Map<WorkloadClass, ClassQueue> queues = new EnumMap<>(WorkloadClass.class);
  private List<Map<WorkloadClass, JobLoad>> peerLoads = List.of();
  private ThrottleLevel throttleLevel = ThrottleLevel.NONE;

  public AdmissionController(MasterConfig.AdmissionLimits limits, BooleanSupplier hasWorkers) {
    this.limits = limits;
    this.hasWorkers = hasWorkers;
  }

  /**
   * Enqueues a job. A full queue refuses the newest job of the user who has the most queued.
   *
   * @param canBeRefused false for an acknowledged job, which must run whatever the queue's length
   * @throws QueryException with SQLSTATE 53000 if this job is refused
   */
  public synchronized Permit requestAdmission(
      WorkloadClass workloadClass, String userName, boolean canBeRefused) {
    ClassQueue queue = queues.computeIfAbsent(workloadClass, ClassQueue::new);
    Permit permit =
        new Permit(queue, FeatureFlag.FAIR_QUEUES.isEnabled() ? userName : "*", canBeRefused);
    queue.addPermit(permit);
    queue.admitJobs();
    if (canBeRefused && !permit.admission.isDone() && queue.queuedCount > queue.getQueueLimit()) {
      Permit refused = queue.selectRefusedPermit(permit);
      QueryException error =
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "the queue is full with %d jobs: %s"
                  .formatted(queue.queuedCount - 1, queue.describeWait(refused.userName)));
      queue.removePermit(refused);
      if (refused == permit) {
        throw error;
      }
      refused.admission.completeExceptionally(error);
    }
    return permit;
  }

  public synchronized Map<WorkloadClass, JobLoad> getLoads() {
    Map<WorkloadClass, JobLoad> loads = new EnumMap<>(WorkloadClass.class);
    queues.forEach((workloadClass, queue) ->
        loads.put(workloadClass, new JobLoad(queue.runningCount, queue.queuedCount)));
    return loads;
  }

  /** Applies the loads of the other live masters and the throttle level. Running jobs continue. */
  public synchronized void updateClusterState(
      List<Map<WorkloadClass, JobLoad>> peerLoads, ThrottleLevel throttleLevel) {
    this.peerLoads = peerLoads;
    this.throttleLevel = throttleLevel;
    queues.values().forEach(ClassQueue::admitJobs);
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    queues.values().forEach(ClassQueue::admitJobs);
  }

  @Override
  public void onWorkerLost(LiveWorker worker) {}

  /** The jobs of one class. Guarded by the controller. */
  private final class ClassQueue {
    private final WorkloadClass workloadClass;

    /** The users that have jobs, in the order of their last admission or their arrival. */
    private final LinkedHashMap<String, UserJobs> users = new LinkedHashMap<>();

    private int runningCount;
    private int queuedCount;

    ClassQueue(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }

    void addPermit(Permit permit) {
      users
          .computeIfAbsent(
              permit.userName, _ -> new UserJobs(new HashSet<>(), new LinkedHashSet<>()))
          .queued()
          .add(permit);
      queuedCount++;
    }

    void removePermit(Permit permit) {
      UserJobs jobs = users.get(permit.userName);
      if (jobs != null) {
        queuedCount -= jobs.queued().remove(permit) ? 1 : 0;
        runningCount -= jobs.running().remove(permit) ? 1 : 0;
        if (jobs.queued().isEmpty() && jobs.running().isEmpty()) {
          users.remove(permit.userName);
        }
      }
    }

    /** Each free permit goes to the user with the fewest running jobs; equal users take turns. */
    void admitJobs() {
      while (queuedCount > 0 && hasWorkers.getAsBoolean() && runningCount < getRunningLimit()) {
        UserJobs jobs =
            users.values().stream()
                .filter(user -> !user.queued().isEmpty())
                .min(Comparator.comparingInt(user -> user.running().size()))
                .orElseThrow();
        Permit permit = jobs.queued().removeFirst();
        jobs.running().add(permit);
        users.putLast(permit.userName, jobs);
        queuedCount--;
        runningCount++;
        permit.admission.complete(true);
      }
    }

    Permit selectRefusedPermit(Permit arrival) {
      Permit refused = arrival;
      int longestQueueSize = requireNonNull(users.get(arrival.userName)).queued().size();
      for (UserJobs jobs : users.values()) {
        if (jobs.queued().size() > longestQueueSize) {
          for (Permit permit : jobs.queued().reversed()) {
            if (permit.canBeRefused) {
              refused = permit;
              longestQueueSize = jobs.queued().size();
              break;
            }
          }
        }
      }
      return refused;
    }

    String describeWait(String userName) {
      if (!hasWorkers.getAsBoolean()) {
        return "no worker is live";
      }
      UserJobs jobs = users.get(userName);
      return "this master runs its limit of %d %s jobs%s; user %s has %d running and %d queued"
          .formatted(
              getRunningLimit(),
              workloadClass.name().toLowerCase(Locale.ROOT),
              isThrottled() ? ", reduced because streams lag" : "",
              userName,
              jobs == null ? 0 : jobs.running().size(),
              jobs == null ? 0 : jobs.queued().size());
    }

    private boolean isThrottled() {
      return workloadClass == WorkloadClass.BATCH
          ? throttleLevel != ThrottleLevel.NONE
          : throttleLevel == ThrottleLevel.QUERIES;
    }

    /** Returns this master's max-min fair part of the limit, as far as its peers leave it free. */
    private int getRunningLimit() {
      int clusterLimit =
          Math.ceilDiv(
              workloadClass == WorkloadClass.BATCH
                  ? limits.maxRunningBatchJobs()
                  : limits.maxRunningQueries(),
              isThrottled() ? THROTTLE_DIVISOR : 1);
      List<JobLoad> peers = listPeerLoads();
      int unclaimedCount = clusterLimit;
      int claimantCount = peers.size() + 1;
      for (int demand :
          peers.stream()
              .mapToInt(peer -> peer.runningCount() + peer.queuedCount())
              .sorted()
              .toArray()) {
        unclaimedCount -= Math.min(demand, unclaimedCount / claimantCount--);
      }
      int unusedCount = clusterLimit - peers.stream().mapToInt(JobLoad::runningCount).sum();
      return Math.max(getEqualShare(clusterLimit), Math.min(unclaimedCount, unusedCount));
    }

    int getQueueLimit() {
      return Math.max(
          getEqualShare(limits.maxQueuedJobs()),
          limits.maxQueuedJobs() - listPeerLoads().stream().mapToInt(JobLoad::queuedCount).sum());
    }

    private int getEqualShare(int clusterLimit) {
      return Math.ceilDiv(clusterLimit, peerLoads.size() + 1);
    }

    private List<JobLoad> listPeerLoads() {
      return peerLoads.stream()
          .map(loads -> loads.getOrDefault(workloadClass, JobLoad.ZERO))
          .toList();
    }
  }
}
