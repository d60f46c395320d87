package io.crossdock.scheduler.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.ResourceGroup;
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
import java.util.function.Supplier;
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

    /** The resource group whose limit applies, if any. */
    private final @Nullable String groupName;

    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();

    private Permit(
        ClassQueue queue, String userName, boolean canBeRefused, @Nullable String groupName) {
      this.groupName = groupName;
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
        return admission.isDone()
            ? null
            : isGroupFull(groupName)
                ? "resource group %s runs its max_running_queries".formatted(groupName)
                : queue.describeWait(userName);
      }
    }

    /** Leaves the queue or releases the permit. Idempotent. */
    @Override
    public void close() {
      synchronized (AdmissionController.this) {
        queue.removePermit(this);
        queues.values().forEach(ClassQueue::admitJobs);
      }
    }
  }

  private record UserJobs(Set<Permit> running, LinkedHashSet<Permit> queued) {}

  private final MasterConfig.AdmissionLimits limits;
  private final BooleanSupplier hasWorkers;
  private final Map<WorkloadClass, ClassQueue> queues = new EnumMap<>(WorkloadClass.class);
  private List<Map<WorkloadClass, JobLoad>> peerLoads = List.of();
  private ThrottleLevel throttleLevel = ThrottleLevel.NONE;
  private final Multiset<String> runningCountsByGroup = HashMultiset.create();
  private final Multiset<String> jobCountsByGroup = HashMultiset.create();
  private List<Map<String, JobLoad>> peerGroupLoads = List.of();
  private volatile Supplier<MetadataSnapshot> metadata = () -> MetadataSnapshot.EMPTY;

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
  public Permit requestAdmission(
      WorkloadClass workloadClass, String userName, boolean canBeRefused) {
    return enqueuePermit(workloadClass, userName, canBeRefused, resolveGroup(userName).name());
  }

  /** Enqueues a query of an acknowledged job that already counts towards its resource group. */
  public Permit requestNestedAdmission(WorkloadClass workloadClass, String userName) {
    return enqueuePermit(workloadClass, userName, false, null);
  }

  private synchronized Permit enqueuePermit(
      WorkloadClass workloadClass,
      String userName,
      boolean canBeRefused,
      @Nullable String groupName) {
    ClassQueue queue = queues.computeIfAbsent(workloadClass, ClassQueue::new);
    Permit permit =
        new Permit(
            queue, FeatureFlag.FAIR_QUEUES.isEnabled() ? userName : "*", canBeRefused, groupName);
    queue.addPermit(permit);
    queue.admitJobs();
    if (canBeRefused && !permit.admission.isDone() && queue.queuedCount > queue.getQueueLimit()) {
      Permit refused = queue.selectRefusedPermit(permit);
      QueryException error =
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "the queue is full with %d jobs: %s"
                  .formatted(queue.queuedCount - 1, refused.getQueueReason()));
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

  /** Sets the source of the resource groups. */
  public void setMetadata(Supplier<MetadataSnapshot> supplier) {
    metadata = supplier;
  }

  public ResourceGroup resolveGroup(String userName) {
    return ResourceGroup.resolveGroup(metadata.get(), userName);
  }

  public synchronized Map<String, JobLoad> getGroupLoads() {
    return Maps.toMap(
        jobCountsByGroup.elementSet(),
        name ->
            new JobLoad(
                runningCountsByGroup.count(name),
                jobCountsByGroup.count(name) - runningCountsByGroup.count(name)));
  }

  /**
   * Sets the {@link #getGroupLoads} of the other live masters, for the next {@link
   * #updateClusterState}.
   */
  public synchronized void setPeerGroupLoads(List<Map<String, JobLoad>> loads) {
    peerGroupLoads = loads;
  }

  private boolean isGroupFull(@Nullable String groupName) {
    int limit =
        groupName == null
            ? 0
            : ResourceGroup.findGroup(metadata.get(), groupName)
                .map(ResourceGroup::maxRunningQueries)
                .orElse(0);
    return limit > 0
        && runningCountsByGroup.count(groupName)
            >= computeLocalLimit(
                limit,
                peerGroupLoads.stream()
                    .map(loads -> loads.getOrDefault(groupName, JobLoad.ZERO))
                    .toList());
  }

  /** Returns this master's max-min fair part of a limit, as far as its peers leave it free. */
  private static int computeLocalLimit(int clusterLimit, List<JobLoad> peers) {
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
    return Math.max(
        Math.ceilDiv(clusterLimit, peers.size() + 1), Math.min(unclaimedCount, unusedCount));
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
      if (permit.groupName != null) {
        jobCountsByGroup.add(permit.groupName);
      }
    }

    void removePermit(Permit permit) {
      UserJobs jobs = users.get(permit.userName);
      if (jobs != null) {
        int queuedChange = jobs.queued().remove(permit) ? 1 : 0;
        int runningChange = jobs.running().remove(permit) ? 1 : 0;
        queuedCount -= queuedChange;
        runningCount -= runningChange;
        if (permit.groupName != null) {
          jobCountsByGroup.remove(permit.groupName, queuedChange + runningChange);
          runningCountsByGroup.remove(permit.groupName, runningChange);
        }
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
                .filter(user ->
                    !user.queued().isEmpty() && !isGroupFull(user.queued().getFirst().groupName))
                .min(Comparator.comparingInt(user -> user.running().size()))
                .orElse(null);
        if (jobs == null) {
          return;
        }
        Permit permit = jobs.queued().removeFirst();
        if (permit.groupName != null) {
          runningCountsByGroup.add(permit.groupName);
        }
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

    private int getRunningLimit() {
      int clusterLimit =
          Math.ceilDiv(
              workloadClass == WorkloadClass.BATCH
                  ? limits.maxRunningBatchJobs()
                  : limits.maxRunningQueries(),
              isThrottled() ? THROTTLE_DIVISOR : 1);
      return computeLocalLimit(clusterLimit, listPeerLoads());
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
