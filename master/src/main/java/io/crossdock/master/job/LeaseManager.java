package io.crossdock.master.job;

import io.crossdock.master.cluster.MasterRegistration;
import io.crossdock.master.cluster.PeriodicTask;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.metadata.MetadataView;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Implements {@link JobOwnership} on the metadata log. */
public final class LeaseManager implements JobOwnership, AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final MetadataLog log;
  private final String masterName;
  private final LongSupplier incarnation;
  private final AtomicLong nextJobNumber = new AtomicLong();
  private final PeriodicTask notifier = new PeriodicTask();
  private final PeriodicTask reassigner = new PeriodicTask();
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();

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
    long currentIncarnation = incarnation.getAsLong();
    Set<JobLease> owned =
        new LinkedHashSet<>(log.getLocalSnapshot().list(JobLease.KEYSPACE).values());
    owned.removeIf(lease ->
        !lease.masterName().equals(masterName) || lease.masterIncarnation() != currentIncarnation);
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
    log.update(transaction -> {
      for (JobLease lease : findOrphanedLeases(transaction)) {
        Collection<JobLease> leases = transaction.list(JobLease.KEYSPACE).values();
        MasterRegistration.listLive(transaction).stream()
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
    });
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
  }
}
