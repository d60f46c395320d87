package io.crossdock.scheduler.placement;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.protocol.placement.ShardReport;
import io.crossdock.protocol.placement.UpdateMap;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each logged placement map to this master's scheduler and workers. On the leader, it also
 * logs the next one when workers join, drain, stay absent or have filled a replica. Thread-safe.
 */
public final class PlacementManager implements Membership.Listener, AutoCloseable {
  /** Covers the restart of a machine. Second replicas serve the worker's shards meanwhile. */
  static final Duration ABSENCE_TIMEOUT = Duration.ofMinutes(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementManager.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The delay after a change, which limits the maps to about 200 KB/s for each worker. */
  private static final Duration DELAY_PER_SHARD = Duration.ofNanos(50_000);

  private final MetadataLog log;
  private final Ticker ticker;
  private final Consumer<PlacementMap> mapListener;
  private final PeriodicTask task = new PeriodicTask();
  private final Set<LiveWorker> workers = new HashSet<>();
  private final Set<LiveWorker> drainingWorkers = new HashSet<>();
  private final Map<LiveWorker, ShardReport> reports = new HashMap<>();
  private final Map<String, Long> absenceStartNanosByWorker = new HashMap<>();
  private PlacementMap map = PlacementMap.EMPTY;

  /** {@code mapListener} receives each version in order, and must not block. */
  public PlacementManager(MetadataLog log, Ticker ticker, Consumer<PlacementMap> mapListener) {
    this.log = log;
    this.ticker = ticker;
    this.mapListener = mapListener;
    log.addListener(this::publishMap);
    publishMap(log.getLocalSnapshot());
  }

  public void start() {
    task.start(
        "placement",
        CHECK_INTERVAL,
        () -> {
          if (updatePlacement()) {
            Uninterruptibles.sleepUninterruptibly(
                DELAY_PER_SHARD.multipliedBy(getMap().getShardCount()));
          }
        });
  }

  public synchronized PlacementMap getMap() {
    return map;
  }

  private synchronized void publishMap(MetadataSnapshot snapshot) {
    PlacementMap logged = Placement.read(snapshot).map();
    if (logged.version() > map.version()) {
      map = logged;
      EncodedMessage message = EncodedMessage.of(new UpdateMap(logged));
      // A worker thus gets the map before the tasks that follow it.
      workers.forEach(worker -> worker.connection().send(Lane.CONTROL, message));
      mapListener.accept(logged);
    }
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    workers.add(worker);
    worker.connection().send(Lane.CONTROL, new UpdateMap(map));
  }

  @Override
  public synchronized void onWorkerDraining(LiveWorker worker) {
    drainingWorkers.add(worker);
    task.requestRun();
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
    drainingWorkers.remove(worker);
    workers.remove(worker);
    reports.remove(worker);
  }

  public synchronized void handleReport(LiveWorker worker, ShardReport report) {
    if (workers.contains(worker)) {
      ShardReport previous = reports.put(worker, report);
      if (previous == null
          || previous.hasData() != report.hasData()
          || !previous.filledShards().equals(report.filledShards())) {
        task.requestRun();
      }
    }
  }

  /** Returns whether this master has tried to log a change. Blocks. */
  boolean updatePlacement() {
    MetadataTransaction transaction = new MetadataTransaction(log.getLocalSnapshot());
    Placement current = Placement.read(transaction);
    Map<LiveWorker, ShardReport> currentReports = copyReports();
    if (!log.isLeader() || currentReports.isEmpty()) {
      absenceStartNanosByWorker.clear();
      return false;
    }
    Placement next =
        currentReports.values().stream().anyMatch(ShardReport::hasData)
            ? current.withData()
            : current;
    next =
        next.withHolders(listHolders(next, currentReports)).withStates(getStates(currentReports));
    if (next == current) {
      return false;
    }
    transaction.put(Placement.KEYSPACE, Placement.KEY, next);
    if (log.commit(transaction) && !next.holders().equals(current.holders())) {
      LOGGER.info(
          "Version {} of the placement map has {} shards on {} workers",
          next.map().version(),
          next.map().getShardCount(),
          next.holders().size());
    }
    return true;
  }

  private synchronized Map<LiveWorker, ShardReport> copyReports() {
    return Map.copyOf(reports);
  }

  private synchronized WorkerStates getStates(Map<LiveWorker, ShardReport> currentReports) {
    Map<String, ShardSet> filledShardsByWorker = new HashMap<>();
    currentReports.forEach(
        (worker, report) -> filledShardsByWorker.put(worker.name(), report.filledShards()));
    Set<String> drainingNames =
        drainingWorkers.stream().map(LiveWorker::name).collect(Collectors.toSet());
    filledShardsByWorker.keySet().removeAll(drainingNames);
    return new WorkerStates(filledShardsByWorker, drainingNames);
  }

  /** Returns the reporting workers and those that have not been absent for long, in name order. */
  private List<ShardHolder> listHolders(
      Placement placement, Map<LiveWorker, ShardReport> currentReports) {
    Map<String, ShardHolder> holders = new TreeMap<>();
    currentReports.forEach((worker, report) ->
        holders.put(
            worker.name(),
            new ShardHolder(
                worker.name(), worker.failureDomain(), worker.coreCount(), report.storeId())));
    absenceStartNanosByWorker.keySet().removeAll(holders.keySet());
    long nowNanos = ticker.read();
    for (ShardHolder holder : placement.holders()) {
      if (!holders.containsKey(holder.name())
          && nowNanos - absenceStartNanosByWorker.computeIfAbsent(holder.name(), _ -> nowNanos)
              < ABSENCE_TIMEOUT.toNanos()) {
        holders.put(holder.name(), holder);
      }
    }
    return List.copyOf(holders.values());
  }

  @Override
  public void close() {
    task.close();
  }
}
