package io.crossdock.streaming;

import io.crossdock.metadata.PeriodicTask;
import io.crossdock.scheduler.admission.AdmissionController;
import io.crossdock.scheduler.admission.ClusterBudget;
import io.crossdock.scheduler.admission.DemandQueue;
import io.crossdock.scheduler.admission.ThrottleLevel;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.scheduler.membership.WorkerRegistry;
import io.crossdock.scheduler.stage.QueryScheduler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the workers' resources, the other masters' loads and the streams' lag to admission and to
 * the scheduler.
 */
public final class OverloadController implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverloadController.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
  private static final Duration LAG_SAMPLE_INTERVAL = Duration.ofSeconds(2);

  private final MasterGroup masters;
  private final WorkerRegistry workers;
  private final StreamService streams;
  private final DemandQueue demandQueue;
  private final AdmissionController admission;
  private final QueryScheduler scheduler;
  private final StreamLagMonitor lagMonitor = new StreamLagMonitor();
  private final PeriodicTask updater = new PeriodicTask();
  private final PeriodicTask lagSampler = new PeriodicTask();

  public OverloadController(
      MasterGroup masters,
      WorkerRegistry workers,
      StreamService streams,
      AdmissionController admission,
      DemandQueue demandQueue,
      QueryScheduler scheduler) {
    this.masters = masters;
    this.workers = workers;
    this.demandQueue = demandQueue;
    this.streams = streams;
    this.admission = admission;
    this.scheduler = scheduler;
  }

  public void start() {
    updater.start("limit-updater", UPDATE_INTERVAL, this::updateLimits);
    lagSampler.start("stream-lag-sampler", LAG_SAMPLE_INTERVAL, this::sampleLag);
  }

  private void updateLimits() {
    ThrottleLevel level = lagMonitor.getLevel();
    ClusterBudget budget = ClusterBudget.ofWorkers(workers.listStatuses());
    admission.setCoreCount(budget.coreCount());
    admission.setPeerGroupLoads(masters.listPeerGroupLoads());
    admission.updateClusterState(masters.listPeerJobLoads(), level);
    demandQueue.updateClusterState(budget, masters.listPeerJobDemands());
    scheduler.setBatchThrottled(level != ThrottleLevel.NONE);
  }

  private void sampleLag() {
    ThrottleLevel previous = lagMonitor.getLevel();
    lagMonitor.addSamples(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), streams.listSourceProgress());
    if (lagMonitor.getLevel() != previous) {
      LOGGER.info(
          "Stream lag changes the throttle level from {} to {}", previous, lagMonitor.getLevel());
    }
  }

  @Override
  public void close() {
    updater.close();
    lagSampler.close();
  }
}
