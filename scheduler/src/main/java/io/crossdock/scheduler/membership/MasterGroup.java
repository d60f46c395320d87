package io.crossdock.scheduler.membership;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RpcException;
import io.crossdock.rpc.Transport;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this master in the log and watches the others. The leader logs a suspected master as
 * not live, which fences everything that it owns.
 *
 * <p>Silence is counted in probe rounds and not in time, so a pause of the observer is not held
 * against its peers.
 */
public final class MasterGroup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterGroup.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration INCARNATION_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_SILENT_ROUNDS = 20;
  private static final int MAX_REFUSED_PROBES = 2;

  /** The probe between masters. */
  public record GetMasterStatus() {}

  /** Asks a master for its {@link Incarnation}. */
  public record GetIncarnation() {}

  /** The result of {@link #getIncarnation}. */
  public record Incarnation(long value) {}

  /** The reply to a probe; see {@link SnapshotPins#getPinnedFiles}. */
  public record MasterStatus(
      SnapshotPins.PinnedFiles pinnedFiles,
      long memoryUsedBytes,
      long memoryLimitBytes,
      Map<WorkloadClass, JobLoad> jobLoads,
      Map<String, JobLoad> groupLoads,
      @Nullable List<JobDemand> jobDemands,
      MonitoringStatus monitoring) {}

  /**
   * What other masters need for {@code system.nodes} and for the transfer of leases.
   *
   * @param httpPort 0 until the web server listens
   * @param lostWorkers lets a restarted master list the workers that never registered with it
   */
  public record MonitoringStatus(int httpPort, int liveWorkerCount, List<WorkerInfo> lostWorkers) {}

  private static final class Peer {
    final AtomicInteger silentRounds = new AtomicInteger();
    final AtomicInteger refusedProbes = new AtomicInteger();
    final PinRetention pinRetention = new PinRetention();
    volatile @Nullable MasterStatus status;
    long observedIncarnation;

    void clearSuspicion() {
      silentRounds.set(0);
      refusedProbes.set(0);
    }

    boolean isSuspected() {
      return silentRounds.get() > MAX_SILENT_ROUNDS || refusedProbes.get() >= MAX_REFUSED_PROBES;
    }
  }

  private final MasterConfig config;
  private final Transport transport;
  private final MetadataLog log;
  private final SnapshotPins pins;
  private final Supplier<Map<WorkloadClass, JobLoad>> localJobLoads;
  private final Supplier<List<JobDemand>> localJobDemands;
  private final Supplier<MonitoringStatus> localMonitoring;
  private final Map<String, Peer> peers = new ConcurrentSkipListMap<>();
  private final PeriodicTask prober = new PeriodicTask();
  private final PeriodicTask registrar = new PeriodicTask();
  private final CompletableFuture<Boolean> firstRegistration = new CompletableFuture<>();
  private volatile long incarnation;
  private volatile Supplier<Map<String, JobLoad>> localGroupLoads = Map::of;
  private final Map<String, NodeAddress> knownAddresses = new ConcurrentHashMap<>();
  private long masterSetVersion = -1;

  public MasterGroup(
      MasterConfig config,
      Transport transport,
      MetadataLog log,
      SnapshotPins pins,
      Supplier<Map<WorkloadClass, JobLoad>> localJobLoads,
      Supplier<List<JobDemand>> localJobDemands,
      Supplier<MonitoringStatus> localMonitoring) {
    this.localJobDemands = localJobDemands;
    this.localMonitoring = localMonitoring;
    this.localJobLoads = localJobLoads;
    this.config = config;
    this.transport = transport;
    this.log = log;
    this.pins = pins;
    log.addListener(_ -> updatePeers());
    updatePeers();
    transport.registerHandler(
        GetMasterStatus.class,
        (_, context) -> {
          // Without replies, the leader fences this master and reassigns its jobs.
          if (!log.isDiskStalled()) {
            context.reply(getLocalStatus());
          }
        });
    transport.registerHandler(
        GetIncarnation.class, (_, context) -> context.reply(new Incarnation(incarnation)));
  }

  public MasterSet getMasterSet() {
    return MasterSet.readFrom(log.getLocalSnapshot(), config);
  }

  private synchronized void updatePeers() {
    long version = MasterSet.getVersion(log.getLocalSnapshot());
    if (version != masterSetVersion) {
      masterSetVersion = version;
      Map<String, NodeAddress> addresses = getMasterSet().addresses();
      knownAddresses.putAll(addresses);
      peers.keySet().retainAll(addresses.keySet());
      addresses.keySet().stream()
          .filter(name -> !name.equals(config.name()))
          .forEach(name -> peers.putIfAbsent(name, new Peer()));
    }
  }

  public void start() {
    prober.start("master-prober", PROBE_INTERVAL, this::probePeers);
    registrar.start(
        "master-registrar",
        PROBE_INTERVAL,
        () -> {
          registerIfNeeded();
          fenceSuspectedPeers();
        });
  }

  /**
   * Completes when this process has an incarnation, which implies that its replica has caught up.
   */
  public CompletableFuture<Boolean> getFirstRegistration() {
    return firstRegistration;
  }

  public String getLocalName() {
    return config.name();
  }

  /** Returns this process's latest incarnation, or 0 before its first registration. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns whether another master answers that it has registered since its start. Blocks. */
  public boolean hasRegisteredPeer() {
    return peers.keySet().stream()
        .anyMatch(name ->
            getConnection(name)
                .request(Lane.CONTROL, new GetIncarnation(), Incarnation.class, INCARNATION_TIMEOUT)
                .handle((response, failure) -> failure == null && response.message().value() > 0)
                .join());
  }

  /** Returns the last status that {@code masterName} reported. */
  public Optional<MasterStatus> findStatus(String masterName) {
    return masterName.equals(config.name())
        ? Optional.of(getLocalStatus())
        : Optional.ofNullable(peers.get(masterName)).map(peer -> peer.status);
  }

  /** Returns what the statements of {@code masterName} can still read. */
  public SnapshotPins.PinnedFiles getPinnedFiles(String masterName) {
    if (!masterName.equals(config.name())
        && !peers.containsKey(masterName)
        && isFenced(masterName)) {
      // It was dropped, or belongs to the cluster from whose backup this one was restored.

      return SnapshotPins.PinnedFiles.NONE;
    }
    Optional<SnapshotPins.PinnedFiles> reported =
        findStatus(masterName).map(MasterStatus::pinnedFiles);
    Peer peer = peers.get(masterName);
    return peer != null && isFenced(masterName)
        ? reported
            .filter(_ -> peer.pinRetention.retainsPins())
            .orElse(SnapshotPins.PinnedFiles.NONE)
        : reported.orElse(SnapshotPins.PinnedFiles.ALL);
  }

  private boolean isFenced(String masterName) {
    return log.getLocalSnapshot()
        .get(MasterRegistration.KEYSPACE, masterName)
        .filter(master -> !master.isLive())
        .isPresent();
  }

  /**
   * Returns the last reported job loads of each other live master; empty before its first reply.
   */
  public List<Map<WorkloadClass, JobLoad>> listPeerJobLoads() {
    return streamLivePeerStatuses()
        .map(status -> status.map(MasterStatus::jobLoads).orElse(Map.of()))
        .toList();
  }

  public void setLocalGroupLoads(Supplier<Map<String, JobLoad>> supplier) {
    localGroupLoads = supplier;
  }

  /** Like {@link #listPeerJobLoads}, by resource group. */
  public List<Map<String, JobLoad>> listPeerGroupLoads() {
    return streamLivePeerStatuses()
        .map(status -> status.map(MasterStatus::groupLoads).orElse(Map.of()))
        .toList();
  }

  /** Returns the last reported demands of the running jobs of the other live masters. */
  public List<JobDemand> listPeerJobDemands() {
    return streamLivePeerStatuses()
        .flatMap(status -> status.map(MasterStatus::jobDemands).orElse(List.of()).stream())
        .toList();
  }

  private Stream<Optional<MasterStatus>> streamLivePeerStatuses() {
    return MasterRegistration.listLive(log.getLocalSnapshot()).stream()
        .map(MasterRegistration::name)
        .filter(peers::containsKey)
        .map(this::findStatus);
  }

  /** Returns the connections to the other masters that are live and not suspected. */
  public List<Connection> getPeerConnections() {
    return streamResponsivePeers().map(master -> getConnection(master.name())).toList();
  }

  /** Returns the other masters that are live, are not suspected and last reported a worker. */
  public List<MasterRegistration> listPeersWithWorkers() {
    return streamResponsivePeers()
        .filter(master ->
            findStatus(master.name())
                .filter(status -> status.monitoring().liveWorkerCount() > 0)
                .isPresent())
        .toList();
  }

  private Stream<MasterRegistration> streamResponsivePeers() {
    return MasterRegistration.listLive(log.getLocalSnapshot()).stream()
        .filter(master -> {
          Peer peer = peers.get(master.name());
          return peer != null && !peer.isSuspected();
        });
  }

  public Connection getConnection(String masterName) {
    return transport.getConnection(requireNonNull(knownAddresses.get(masterName)));
  }

  private MasterStatus getLocalStatus() {
    Runtime runtime = Runtime.getRuntime();
    return new MasterStatus(
        pins.getPinnedFiles(),
        runtime.totalMemory() - runtime.freeMemory(),
        runtime.maxMemory(),
        localJobLoads.get(),
        localGroupLoads.get(),
        localJobDemands.get(),
        localMonitoring.get());
  }

  private void probePeers() {
    peers.forEach((name, peer) -> {
      peer.pinRetention.recordRound(isFenced(name));
      if (peer.silentRounds.incrementAndGet() % MAX_SILENT_ROUNDS == 0) {
        // TCP may not notice for minutes that the other host has restarted.
        transport.disconnect(requireNonNull(knownAddresses.get(name)));
      }
      getConnection(name)
          .request(
              Lane.CONTROL,
              new GetMasterStatus(),
              MasterStatus.class,
              PROBE_INTERVAL.multipliedBy(MAX_SILENT_ROUNDS))
          .whenComplete((response, failure) -> {
            peer.pinRetention.recordProbeResult(failure);
            if (failure == null) {
              peer.status = response.message();
              peer.clearSuspicion();
            } else if (Failures.unwrap(failure) instanceof RpcException e
                && e.getReason() == RpcException.Reason.CONNECTION_CLOSED) {
              peer.refusedProbes.incrementAndGet();
            }
          });
    });
  }

  private void registerIfNeeded() {
    if (MasterRegistration.isCurrent(log.getLocalSnapshot(), config.name(), incarnation)
        || getMasterSet().droppedNames().contains(config.name())) {
      return;
    }
    incarnation =
        log.updateAndGet(transaction -> {
          checkState(
              !MasterSet.readFrom(transaction, config).droppedNames().contains(config.name()),
              "master %s was dropped",
              config.name());
          long next =
              transaction
                      .get(MasterRegistration.KEYSPACE, config.name())
                      .map(MasterRegistration::incarnation)
                      .orElse(0L)
                  + 1;
          transaction.put(
              MasterRegistration.KEYSPACE,
              config.name(),
              new MasterRegistration(config.name(), next, true));
          LogLineage.addMarker(transaction, config.name());
          return next;
        });
    LOGGER.info("Master {} registered as incarnation {}", config.name(), incarnation);
    firstRegistration.complete(true);
  }

  private void fenceSuspectedPeers() {
    for (MasterRegistration master : MasterRegistration.listLive(log.getLocalSnapshot())) {
      Peer peer = peers.get(master.name());
      if (peer == null) {
        continue;
      }
      if (peer.observedIncarnation != master.incarnation()) {
        peer.observedIncarnation = master.incarnation();
        peer.clearSuspicion();
      }
      if (log.isLeader() && peer.isSuspected()) {
        log.update(transaction -> {
          // A leader that was cut off suspects all peers, and gets here once its links are back.
          if (MasterRegistration.isCurrent(transaction, master.name(), master.incarnation())
              && !isReachable(master.name(), peer)
              && log.isLeader()) {
            LOGGER.warn(
                "Fencing incarnation {} of master {}, which does not answer",
                master.incarnation(),
                master.name());
            transaction.put(
                MasterRegistration.KEYSPACE,
                master.name(),
                new MasterRegistration(master.name(), master.incarnation(), false));
          }
        });
      }
    }
  }

  /** Sends one more probe, which may take as long as {@code peer} may still be silent. */
  private boolean isReachable(String masterName, Peer peer) {
    int roundCount = Math.max(1, MAX_SILENT_ROUNDS - peer.silentRounds.get());
    return getConnection(masterName)
        .request(
            Lane.CONTROL,
            new GetMasterStatus(),
            MasterStatus.class,
            PROBE_INTERVAL.multipliedBy(roundCount))
        .handle((_, failure) -> failure == null || !peer.isSuspected())
        .join();
  }

  @Override
  public void close() {
    prober.close();
    registrar.close();
  }
}
