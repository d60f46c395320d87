package io.crossdock.metastore.lease;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.MasterRegistration;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link JobOwnership} on the metadata log. */
public final class LeaseManager implements JobOwnership, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseManager.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** 10 s, in which a worker that has just started registers with every reachable master. */
  private static final int TRANSFER_DELAY_CHECK_COUNT = 40;

  private final MetadataLog log;
  private final String masterName;
  private final LongSupplier incarnation;
  private final AtomicLong nextJobNumber = new AtomicLong();
  private final PeriodicTask notifier = new PeriodicTask();
  private final PeriodicTask reassigner = new PeriodicTask();
  private final PeriodicTask transferTask = new PeriodicTask();
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
  private long transferCheckCount;

  private record Subscription(JobKind kind, Listener listener, Set<JobLease> heldLeases) {}

  public LeaseManager(MetadataLog log, String masterName, LongSupplier incarnation) {
    this.log = log;
    this.masterName = masterName;
    this.incarnation = incarnation;
  }

  public void start() {
    log.addListener(_ -> {
      notifier.requestRun();
      reassigner.requestRun();
    });
    notifier.start("lease-notifier", CHECK_INTERVAL, this::notifyListeners);
    reassigner.start("lease-reassigner", CHECK_INTERVAL, this::reassignLeases);
  }

  /**
   * Transfers this master's leases once {@code successors} has been non-empty for the transfer
   * delay.
   *
   * @param successors the masters that can run jobs while this one cannot; otherwise empty
   */
  public void startTransfers(Supplier<List<MasterRegistration>> successors) {
    transferTask.start("lease-transfer", CHECK_INTERVAL, () -> transferLeases(successors.get()));
  }

  @Override
  public String generateJobId() {
    return "%s-%d-%d"
        .formatted(masterName, incarnation.getAsLong(), nextJobNumber.incrementAndGet());
  }

  @Override
  public JobLease createLease(MetadataTransaction transaction, String jobId, JobKind kind) {
    JobLease lease = new JobLease(jobId, kind, masterName, incarnation.getAsLong(), 1);
    transaction.put(JobLease.KEYSPACE, jobId, lease);
    return lease;
  }

  @Override
  public void addListener(JobKind kind, Listener listener) {
    subscriptions.add(new Subscription(kind, listener, new LinkedHashSet<>()));
    notifier.requestRun();
  }

  private void notifyListeners() {
    Set<JobLease> owned = findOwnedLeases(log.getLocalSnapshot());
    for (Subscription subscription : subscriptions) {
      for (JobLease lease : List.copyOf(subscription.heldLeases())) {
        if (!owned.contains(lease)) {
          subscription.heldLeases().remove(lease);
          subscription.listener().onLeaseLost(lease);
        }
      }
      for (JobLease lease : owned) {
        if (lease.kind() == subscription.kind() && subscription.heldLeases().add(lease)) {
          subscription.listener().onLeaseAcquired(lease);
        }
      }
    }
  }

  private void reassignLeases() {
    if (!log.isLeader() || findOrphanedLeases(log.getLocalSnapshot()).isEmpty()) {
      return;
    }
    log.update(transaction ->
        assignLeases(
            transaction,
            findOrphanedLeases(transaction),
            MasterRegistration.listLive(transaction)));
  }

  private void transferLeases(List<MasterRegistration> successors) {
    transferCheckCount = successors.isEmpty() ? 0 : transferCheckCount + 1;
    if (transferCheckCount > TRANSFER_DELAY_CHECK_COUNT
        && !findOwnedLeases(log.getLocalSnapshot()).isEmpty()) {
      LOGGER.warn("Master {} has no worker, and transfers its jobs to {}", masterName, successors);
      log.update(
          transaction -> assignLeases(transaction, findOwnedLeases(transaction), successors));
    }
  }

  /** Assigns each of {@code movedLeases} to the candidate that has the fewest leases. */
  private static void assignLeases(
      MetadataTransaction transaction,
      Collection<JobLease> movedLeases,
      List<MasterRegistration> candidates) {
    for (JobLease lease : movedLeases) {
      Collection<JobLease> leases = transaction.list(JobLease.KEYSPACE).values();
      candidates.stream()
          .min(
              Comparator.comparingLong(master ->
                  leases.stream()
                      .filter(other -> other.masterName().equals(master.name()))
                      .count()))
          .ifPresent(owner ->
              transaction.put(
                  JobLease.KEYSPACE,
                  lease.jobId(),
                  new JobLease(
                      lease.jobId(),
                      lease.kind(),
                      owner.name(),
                      owner.incarnation(),
                      lease.epoch() + 1)));
    }
  }

  private Set<JobLease> findOwnedLeases(MetadataView view) {
    long currentIncarnation = incarnation.getAsLong();
    Set<JobLease> owned = new LinkedHashSet<>(view.list(JobLease.KEYSPACE).values());
    owned.removeIf(lease ->
        !lease.masterName().equals(masterName) || lease.masterIncarnation() != currentIncarnation);
    return owned;
  }

  private static List<JobLease> findOrphanedLeases(MetadataView view) {
    return view.list(JobLease.KEYSPACE).values().stream()
        .filter(lease ->
            !MasterRegistration.isCurrent(view, lease.masterName(), lease.masterIncarnation()))
        .toList();
  }

  @Override
  public void close() {
    notifier.close();
    reassigner.close();
    transferTask.close();
  }
}
