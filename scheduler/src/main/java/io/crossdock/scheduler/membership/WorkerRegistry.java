package io.crossdock.scheduler.membership;

import io.crossdock.metadata.PeriodicTask;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.Register;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the workers that are registered with this master. A worker is lost when its connection
 * closes, or after a {@link SilenceTimeout}. Silence is counted in checks and not in time, so a
 * pause of this master is not held against the workers.
 */
public final class WorkerRegistry implements Membership, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRegistry.class);

  private static final int MAX_WORKERS_FOR_IMMEDIATE_BROADCAST = 32;

  /** A worker's last known state, which outlives its registration. */
  public record WorkerStatus(WorkerInfo worker, boolean isLive, @Nullable Heartbeat heartbeat) {}

  private static final class Registration {
    final WorkerInfo info;
    final LiveWorker worker;
    final AtomicInteger silentChecks = new AtomicInteger();
    final AtomicLong heartbeatCount = new AtomicLong();
    final Map<WorkerInfo, Long> heartbeatCountsAtRefusal = new HashMap<>();
    final CpuStarvation starvation = new CpuStarvation();
    volatile @Nullable Heartbeat heartbeat;

    /** The worker's epoch milliseconds minus the monotonic time at which they arrived. */
    volatile @Nullable Long clockOriginMillis;

    boolean isDraining;
    boolean hasDrained;

    Registration(WorkerInfo info, Connection connection) {
      this.info = info;
      worker =
          new LiveWorker(
              info.name(),
              info.incarnation(),
              info.address(),
              info.failureDomain(),
              info.coreCount(),
              info.memoryBytes(),
              connection);
    }
  }

  private final Map<Connection, Registration> byConnection = new ConcurrentHashMap<>();
  private final Map<String, Registration> latestByName = new TreeMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private final PeriodicTask checker = new PeriodicTask();
  private volatile List<LiveWorker> liveWorkers = List.of();
  private volatile List<WorkerInfo> lostWorkers = List.of();
  private final List<WorkerInfo> unsentJoins = new ArrayList<>();
  private final List<String> unsentLosses = new ArrayList<>();
  private final SilenceTimeout silenceTimeout = new SilenceTimeout();
  private int starvationFactor = 1;
  private volatile Supplier<List<Long>> clockSelector = this::listReportedClocks;

  public void start() {
    checker.start("worker-checker", SilenceTimeout.CHECK_INTERVAL, this::checkWorkers);
  }

  @Override
  public List<LiveWorker> getLiveWorkers() {
    return liveWorkers;
  }

  @Override
  public List<Long> listWorkerClocks() {
    return clockSelector.get();
  }

  /** {@code selector} returns those of {@link #listReportedClocks} that may confirm a time. */
  public void setClockSelector(Supplier<List<Long>> selector) {
    clockSelector = selector;
  }

  public List<Long> listReportedClocks() {
    return byConnection.values().stream()
        .flatMap(registration -> Stream.ofNullable(registration.heartbeat))
        .map(Heartbeat::epochMillis)
        .toList();
  }

  /** Returns a lower bound of the current epoch milliseconds of each worker that reports them. */
  public List<Long> estimateWorkerClocks() {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    return byConnection.values().stream()
        .flatMap(registration -> Stream.ofNullable(registration.clockOriginMillis))
        .map(originMillis -> originMillis + monotonicMillis)
        .toList();
  }

  @Override
  public synchronized void addListener(Listener listener) {
    listeners.add(listener);
    liveWorkers.forEach(listener::onWorkerJoined);
  }

  /** Returns the worker that registered on {@code connection}, unless it has been lost. */
  public Optional<LiveWorker> findWorker(Connection connection) {
    return Optional.ofNullable(byConnection.get(connection))
        .map(registration -> registration.worker);
  }

  public synchronized List<WorkerStatus> listStatuses() {
    return latestByName.values().stream()
        .map(registration ->
            new WorkerStatus(registration.info, isLive(registration), registration.heartbeat))
        .toList();
  }

  /** Returns the workers that were lost before the end of any drain. Takes no lock. */
  public List<WorkerInfo> getLostWorkers() {
    return lostWorkers;
  }

  /** Accepts a worker, or closes its connection. */
  public synchronized void handleRegister(Register message, Connection connection) {
    WorkerInfo info = message.worker();
    Registration current = latestByName.get(info.name());
    if (current != null
        && isLive(current)
        && WorkerInfo.INCARNATION_ORDER.compare(info, current.info) < 0) {
      refusePredecessor(info, connection, current);
      return;
    }
    for (Registration other : List.copyOf(byConnection.values())) {
      if (other.info.name().equals(info.name()) || other.info.address().equals(info.address())) {
        removeWorker(other, "it registered again");
      }
    }
    Registration registration = new Registration(info, connection);
    latestByName.put(info.name(), registration);
    byConnection.put(connection, registration);
    updateLiveWorkers();
    LOGGER.info("Worker {} joined at {}", info.name(), info.address());
    connection.send(
        Lane.CONTROL,
        new MasterMessage.WorkerList(
            streamLiveRegistrations().map(live -> live.info).toList(), listDrainingNames()));
    unsentJoins.add(info);
    broadcastInSmallCluster();
    listeners.forEach(listener -> listener.onWorkerJoined(registration.worker));
    connection
        .getCloseFuture()
        .whenCompleteAsync(
            (_, _) -> removeWorker(registration, "its connection closed"),
            Thread::startVirtualThread);
  }

  /**
   * Stops {@code predecessor} once a heartbeat shows that both processes run. Until then it
   * retries: after a clock step, it can be the replacement of a process whose crash is not yet
   * detected.
   */
  private static void refusePredecessor(
      WorkerInfo predecessor, Connection connection, Registration successor) {
    long heartbeatCount = successor.heartbeatCount.get();
    if (successor.heartbeatCountsAtRefusal.computeIfAbsent(predecessor, _ -> heartbeatCount)
        == heartbeatCount) {
      connection.close();
    } else {
      LOGGER.warn("Stopping {}: {} has the same name", predecessor, successor.info);
      connection.send(Lane.CONTROL, new MasterMessage.WorkerDisplaced(successor.info));
    }
  }

  public void handleHeartbeat(Heartbeat heartbeat, Connection connection) {
    Registration registration = byConnection.get(connection);
    if (registration != null) {
      registration.heartbeat = heartbeat;
      if (heartbeat.epochMillis() > 0) {
        registration.clockOriginMillis =
            heartbeat.epochMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }
      registration.silentChecks.set(0);
      registration.starvation.recordHeartbeat(heartbeat.usage());
      registration.heartbeatCount.incrementAndGet();
      if (heartbeat.isDraining()) {
        markDraining(registration);
      }
    }
  }

  public synchronized void handleDrainEnded(Connection connection) {
    Registration registration = byConnection.get(connection);
    if (registration != null) {
      registration.hasDrained = true;
    }
  }

  private synchronized void markDraining(Registration registration) {
    if (!registration.isDraining && isLive(registration)) {
      registration.isDraining = true;
      broadcastChange();
      listeners.forEach(listener -> listener.onWorkerDraining(registration.worker));
    }
  }

  private synchronized void checkWorkers() {
    List<Registration> registrations = List.copyOf(byConnection.values());
    registrations.forEach(registration ->
        silenceTimeout.recordSilence(
            registration.info.name(), registration.silentChecks.incrementAndGet()));
    updateStarvation(registrations);
    int maxSilentChecks = silenceTimeout.finishCheck(registrations.size(), starvationFactor);
    for (Registration registration : registrations) {
      if (registration.silentChecks.get() > maxSilentChecks) {
        removeWorker(
            registration,
            "it sent no heartbeat for %d s"
                .formatted(
                    SilenceTimeout.CHECK_INTERVAL.multipliedBy(maxSilentChecks).toSeconds()));
      }
    }
    if (!unsentJoins.isEmpty() || !unsentLosses.isEmpty()) {
      broadcastChange();
    }
  }

  private void updateStarvation(List<Registration> registrations) {
    int factor =
        CpuStarvation.computeFactor(
            registrations.stream().map(registration -> registration.starvation).toList());
    if (factor != starvationFactor) {
      if (Math.min(factor, starvationFactor) == 1) {
        LOGGER.info(
            "The workers' CPU starvation factor, which multiplies their timeouts, is {}", factor);
      }
      starvationFactor = factor;
      listeners.forEach(listener -> listener.onStarvationChanged(factor));
    }
  }

  private synchronized void removeWorker(Registration registration, String reason) {
    if (byConnection.remove(registration.worker.connection(), registration)) {
      LOGGER.warn("Worker {} is lost: {}", registration.info.name(), reason);
      registration.worker.connection().close();
      updateLiveWorkers();
      unsentJoins.remove(registration.info);
      unsentLosses.add(registration.info.name());
      broadcastInSmallCluster();
      listeners.forEach(listener -> listener.onWorkerLost(registration.worker));
    }
  }

  private boolean isLive(Registration registration) {
    return byConnection.get(registration.worker.connection()) == registration;
  }

  private Stream<Registration> streamLiveRegistrations() {
    return latestByName.values().stream().filter(this::isLive);
  }

  private void updateLiveWorkers() {
    liveWorkers = streamLiveRegistrations().map(registration -> registration.worker).toList();
    lostWorkers =
        latestByName.values().stream()
            .filter(registration -> !isLive(registration) && !registration.hasDrained)
            .map(registration -> registration.info)
            .toList();
  }

  private Set<String> listDrainingNames() {
    return streamLiveRegistrations()
        .filter(registration -> registration.isDraining)
        .map(registration -> registration.info.name())
        .collect(Collectors.toSet());
  }

  /** A large cluster waits for the next check, so that n changes do not cost n * n messages. */
  private void broadcastInSmallCluster() {
    if (liveWorkers.size() <= MAX_WORKERS_FOR_IMMEDIATE_BROADCAST) {
      broadcastChange();
    }
  }

  /** Sends only the difference: whole lists would be 80 MB per change at 1,000 workers. */
  private void broadcastChange() {
    EncodedMessage change =
        EncodedMessage.of(
            new MasterMessage.WorkerListChange(
                List.copyOf(unsentJoins), List.copyOf(unsentLosses), listDrainingNames()));
    unsentLosses.clear();
    unsentJoins.clear();
    liveWorkers.forEach(worker -> worker.connection().send(Lane.CONTROL, change));
  }

  @Override
  public void close() {
    checker.close();
  }
}
