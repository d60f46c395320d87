package io.crossdock.master.history;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.job.JobState;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.scheduler.membership.MasterGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lists the session jobs that a lost master was running. Each master periodically sends its long
 * jobs to the others, of which the first by name records them once the sender is fenced.
 * Thread-safe.
 */
public final class InterruptedJobs implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The jobs of one master process that have run for at least {@link #INTERVAL}. */
  public record RunningJobs(MasterRegistration master, List<JobSummary> jobs) {}

  /** The reply to {@link RunningJobs}. */
  public record RunningJobsStored() {}

  private final MetadataLog log;
  private final MasterGroup masters;
  private final JobRegistry registry;
  private final PeriodicTask exchange = new PeriodicTask();
  private final Map<MasterRegistration, List<JobSummary>> jobsByPeer = new ConcurrentHashMap<>();
  private boolean hasSentJobs;

  public InterruptedJobs(MasterContext context, MasterGroup masters, JobRegistry registry) {
    log = context.log();
    this.masters = masters;
    this.registry = registry;
    context
        .transport()
        .registerHandler(
            RunningJobs.class,
            (report, origin) -> {
              jobsByPeer.put(report.master(), report.jobs());
              origin.reply(new RunningJobsStored());
            });
  }

  public void start() {
    exchange.start(
        "running-job-exchange",
        INTERVAL,
        () -> {
          recordJobsOfLostPeers();
          sendRunningJobs();
        });
  }

  private synchronized void sendRunningJobs() {
    List<JobSummary> jobs =
        registry.listJobs().stream()
            .filter(
                job -> job.state() == JobState.RUNNING && job.elapsedMs() >= INTERVAL.toMillis())
            .toList();
    if (jobs.isEmpty() && !hasSentJobs) {
      return;
    }
    RunningJobs report =
        new RunningJobs(
            new MasterRegistration(masters.getLocalName(), masters.getIncarnation(), true), jobs);
    hasSentJobs =
        CompletableFuture.allOf(
                masters.getPeerConnections().stream()
                    .map(
                        peer -> peer.request(Lane.QUERY, report, RunningJobsStored.class, INTERVAL))
                    .toArray(CompletableFuture<?>[]::new))
            .handle((_, failure) -> failure != null || !jobs.isEmpty())
            .join();
  }

  private void recordJobsOfLostPeers() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    List<MasterRegistration> liveMasters = MasterRegistration.listLive(snapshot);
    jobsByPeer.forEach((peer, jobs) -> {
      // The local snapshot can precede the peer's registration.
      boolean hasRegistered =
          snapshot
              .get(MasterRegistration.KEYSPACE, peer.name())
              .filter(logged -> logged.incarnation() >= peer.incarnation())
              .isPresent();
      if (hasRegistered
          && !liveMasters.contains(peer)
          && jobsByPeer.remove(peer, jobs)
          && liveMasters.stream()
              .map(MasterRegistration::name)
              .filter(name -> !name.equals(peer.name()))
              .limit(1)
              .anyMatch(masters.getLocalName()::equals)) {
        jobs.forEach(job ->
            registry.recordInterruption(
                job,
                "master %s was lost while the job ran, so its outcome is unknown"
                    .formatted(peer.name())));
      }
    });
  }

  /** Withdraws the jobs that have ended during the drain. */
  @Override
  public void close() {
    exchange.close();
    sendRunningJobs();
  }
}
