package io.crossdock.scheduler.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.scheduler.membership.JobLoad;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the jobs that run at once, with a queue per workload class and user. Admission needs no
 * message: a master may always use an equal share of the cluster's limits, and also what the other
 * masters last reported as unused. Thread-safe.
 */
public final class AdmissionController implements Membership.Listener {
  private static final int THROTTLE_DIVISOR = 4;

  /** A resource group with more jobs than this per core is a flood. */
  private static final int FLOOD_JOBS_PER_CORE = 2;

  /** One second, in calls of {@link #updateClusterState}. */
  private static final int RECENT_JOB_ROUNDS = 4;

  /** A group counts as active for one minute after its last job. */
  private static final int ACTIVE_GROUP_ROUNDS = 240;

  /** A job's position in the queue, and then its share of the running limit. */
  public final class Permit implements AutoCloseable {
    private final ClassQueue queue;
    private final String userName;
    private final boolean canBeRefused;

    /** The resource group whose limit applies, if any. */
    private final @Nullable String groupName;

    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private long admissionRound;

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
        if (admission.isDone()) {
          return null;
        } else if (isGroupFull(groupName)) {
          return "resource group %s runs its max_running_queries".formatted(groupName);
        }
        return queue.findSaturatedGroups().contains(groupName)
            ? "resource group %s runs one query per core beside other groups".formatted(groupName)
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
  private final Map<String, Long> lastRoundsByGroup = new HashMap<>();
  private long round;
  private long coreCount = Integer.MAX_VALUE;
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
    Permit permit = new Permit(queue, userName, canBeRefused, groupName);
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

  public synchronized void setCoreCount(long count) {
    coreCount = Math.max(1, count);
  }

  /** The jobs of a dropped group have the default options. */
  private ResourceGroup getGroup(String groupName) {
    return ResourceGroup.findGroup(metadata.get(), groupName).orElse(ResourceGroup.DEFAULT);
  }

  private boolean isGroupFull(@Nullable String groupName) {
    int limit = groupName == null ? 0 : getGroup(groupName).maxRunningQueries();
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
    round++;
    Stream.concat(
            jobCountsByGroup.elementSet().stream(),
            peerGroupLoads.stream().flatMap(loads -> loads.keySet().stream()))
        .forEach(name -> lastRoundsByGroup.put(name, round));
    lastRoundsByGroup.values().removeIf(lastRound -> round - lastRound > ACTIVE_GROUP_ROUNDS);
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

    /** The running jobs of this class. */
    private final Multiset<String> classCountsByGroup = HashMultiset.create();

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
        lastRoundsByGroup.put(permit.groupName, round);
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
          classCountsByGroup.remove(permit.groupName, runningChange);
        }
        if (jobs.queued().isEmpty() && jobs.running().isEmpty()) {
          users.remove(permit.userName);
        }
      }
    }

    /**
     * A resource group gets its weighted part of the limit even if other groups have reached it.
     */
    private boolean canRun(@Nullable String groupName, int runningLimit) {
      if (runningCount < runningLimit) {
        return !isGroupFull(groupName);
      }
      if (groupName == null
          || jobCountsByGroup.elementSet().size() == 1
          || isGroupFull(groupName)) {
        return false;
      }
      long totalWeight =
          jobCountsByGroup.elementSet().stream()
              .mapToLong(name -> getGroup(name).cpuWeight())
              .sum();
      return classCountsByGroup.count(groupName) * totalWeight
          < (long) runningLimit * getGroup(groupName).cpuWeight();
    }

    /**
     * Returns the floods that must start no query. Beside another active group, a flood runs one
     * recent query per core. More would not raise its throughput, but take the workers' slots and
     * heaps. Older queries do not count, so long ones block no others.
     */
    private Set<String> findSaturatedGroups() {
      if (workloadClass != WorkloadClass.INTERACTIVE || lastRoundsByGroup.size() < 2) {
        return Collections.emptySet();
      }
      Multiset<String> recentCounts = HashMultiset.create();
      for (UserJobs jobs : users.values()) {
        for (Permit permit : jobs.running()) {
          if (permit.groupName != null && round - permit.admissionRound < RECENT_JOB_ROUNDS) {
            recentCounts.add(permit.groupName);
          }
        }
      }
      return Sets.filter(
          recentCounts.elementSet(),
          name ->
              recentCounts.count(name) >= coreCount
                  && jobCountsByGroup.count(name) > FLOOD_JOBS_PER_CORE * coreCount);
    }

    /** Each free permit goes to the user with the fewest running jobs; equal users take turns. */
    void admitJobs() {
      while (queuedCount > 0 && hasWorkers.getAsBoolean()) {
        int runningLimit = getRunningLimit();
        Set<String> saturatedGroups = findSaturatedGroups();
        UserJobs jobs =
            users.values().stream()
                .filter(user ->
                    !user.queued().isEmpty()
                        && !saturatedGroups.contains(user.queued().getFirst().groupName)
                        && canRun(user.queued().getFirst().groupName, runningLimit))
                .min(Comparator.comparingInt(user -> user.running().size()))
                .orElse(null);
        if (jobs == null) {
          return;
        }
        Permit permit = jobs.queued().removeFirst();
        if (permit.groupName != null) {
          runningCountsByGroup.add(permit.groupName);
          classCountsByGroup.add(permit.groupName);
        }
        permit.admissionRound = round;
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
