package io.crossdock.metadata.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metadata.raft.RaftMessage.GetLogLineage;
import io.crossdock.metadata.raft.RaftMessage.GetReadState;
import io.crossdock.metadata.raft.RaftMessage.GetReplicaStatus;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import io.crossdock.metadata.raft.RaftMessage.ReplicaStatus;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This replica's view of the others. It opens the {@link RecoveryGuard}, maintains the {@link
 * RecoveryWitness}, and on the leader makes Raft's configuration follow the {@link MasterSet}.
 * Thread-safe.
 */
public final class ReplicaGroup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaGroup.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMPARISON_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration STOP_RECORD_TIMEOUT = Duration.ofSeconds(2);

  /** The comparison with all peers also detects a partial restore, so it gets 3 s first. */
  private static final int ROUNDS_BEFORE_WITNESS = 60;

  private static final int ROUNDS_BETWEEN_WARNINGS = 200;
  private static final int MAX_SILENT_PROBES = 8;

  private final MasterConfig config;
  private final Transport transport;
  private final MetadataStore store;
  private final RecoveryGuard guard;
  private final RecoveryWitness witness;
  private final CompletableFuture<RaftServer.Division> division = new CompletableFuture<>();

  /** What the peers with this log's history have reported since this process started. */
  private final Map<String, ReplicaStatus> startupStatuses = new ConcurrentHashMap<>();

  /** The last term in which each of those peers has reported to be the leader. */
  private final Map<String, Long> leaderTerms = new ConcurrentHashMap<>();

  private final Map<String, NodeAddress> reportedAddresses = new ConcurrentHashMap<>();
  private final Map<String, Integer> silentProbeCounts = new ConcurrentHashMap<>();
  private final Set<String> divergedPeerNames = ConcurrentHashMap.newKeySet();
  private final PeriodicTask comparison = new PeriodicTask();
  private final PeriodicTask prober = new PeriodicTask();
  private final PeriodicTask witnessUpdate = new PeriodicTask();
  private final PeriodicTask reconfiguration = new PeriodicTask();
  private volatile long startupCommitIndex;
  private volatile boolean isReportedRemoved;
  private volatile boolean isWitnessEnabled;
  private volatile boolean isBoundComplete;
  private int comparisonCount;

  ReplicaGroup(
      MasterConfig config,
      Transport transport,
      MetadataStore store,
      RecoveryGuard guard,
      RecoveryWitness witness) {
    this.config = config;
    this.transport = transport;
    this.store = store;
    this.guard = guard;
    this.witness = witness;
  }

  void start(RaftServer.Division startedDivision) {
    startupCommitIndex = startedDivision.getRaftLog().getLastCommittedIndex();
    division.complete(startedDivision);
    comparison.start("raft-log-comparison", COMPARISON_INTERVAL, this::compareLogs);
    prober.start("raft-prober", PROBE_INTERVAL, this::probePeers);
    reconfiguration.start("raft-reconfiguration", PROBE_INTERVAL, this::applyMasterSet);
  }

  /** Requires that this master has claimed the warehouse. */
  public void enableWitness() {
    isWitnessEnabled = true;
    witnessUpdate.start("raft-witness", PROBE_INTERVAL, this::updateWitness);
  }

  /** Ends all writes to the warehouse, which may now belong to a copy of this master. */
  public void disableWitness() {
    isWitnessEnabled = false;
    witnessUpdate.close();
  }

  public Voters getVoters() {
    return Voters.of(division.join().getRaftConf());
  }

  /** Returns the voting masters; empty while a change of the configuration is not committed. */
  public Optional<Set<String>> findCommittedVoters() {
    RaftConfiguration configuration = division.join().getRaftConf();
    return configuration.getPreviousPeers().isEmpty()
            && configuration.getLogEntryIndex()
                <= division.join().getRaftLog().getLastCommittedIndex()
        ? Optional.of(Voters.of(configuration).listNames())
        : Optional.empty();
  }

  /** Returns the address of every master that this replica has heard of, dropped ones included. */
  Map<String, NodeAddress> getAddresses() {
    Map<String, NodeAddress> addresses = new HashMap<>();
    division
        .join()
        .getRaftConf()
        .getAllPeers()
        .forEach(
            peer -> addresses.put(peer.getId().toString(), NodeAddress.parse(peer.getAddress())));
    addresses.putAll(reportedAddresses);
    addresses.putAll(getMasterSet().addresses());
    addresses.putAll(config.masters());
    return addresses;
  }

  @Nullable NodeAddress findAddress(String name) {
    NodeAddress configured = config.masters().get(name);
    return configured != null ? configured : getAddresses().get(name);
  }

  private MasterSet getMasterSet() {
    return MasterSet.readFrom(store.getSnapshot(), config);
  }

  /** Returns the status of the master at {@code address}; empty if its log has another history. */
  public CompletableFuture<Optional<ReplicaStatus>> compareWith(NodeAddress address) {
    return transport
        .getConnection(address)
        .request(Lane.CONTROL, new GetLogLineage(), LogLineage.class, REQUEST_TIMEOUT)
        .thenCombine(
            requestStatus(address),
            (lineage, status) ->
                Optional.of(status).filter(_ -> !lineage.message().divergesFrom(getLogLineage())));
  }

  private CompletableFuture<ReplicaStatus> requestStatus(NodeAddress address) {
    return transport
        .getReservedConnection(address)
        .request(Lane.CONTROL, new GetReplicaStatus(), ReplicaStatus.class, REQUEST_TIMEOUT)
        .thenApply(Response::message);
  }

  private void compareLogs() {
    try {
      Optional<LogPosition> bound = findBound();
      if (bound.isPresent() && !isReportedRemoved) {
        witness.revokeRestriction();
        guard.open(bound.get());
        comparison.close();
        return;
      }
    } catch (IOException | QueryException e) {
      LOGGER.warn("Waiting for the warehouse {}: {}", config.warehouseLocation(), e.toString());
      Uninterruptibles.sleepUninterruptibly(REQUEST_TIMEOUT);
    }
    Maps.filterKeys(getAddresses(), name -> !name.equals(config.name()))
        .forEach((name, address) ->
            compareWith(address).thenAccept(status -> recordComparison(name, status.orElse(null))));
    if (++comparisonCount % ROUNDS_BETWEEN_WARNINGS == 0) {
      LOGGER.warn(
          "Waiting to compare logs with the other masters of {}. A new cluster needs startup mode"
              + " CREATE_CLUSTER; TRUST_LOCAL_LOG skips the comparison",
          getAddresses());
    }
  }

  private void recordComparison(String peerName, @Nullable ReplicaStatus status) {
    if (status == null) {
      if (divergedPeerNames.add(peerName)) {
        LOGGER.error("The log of master {} has another history than this one", peerName);
      }
    } else if (status.name().equals(peerName)) {
      if (status.removedNames().contains(config.name())) {
        isReportedRemoved = true;
      }
      reportedAddresses.putAll(status.addresses());
      startupStatuses.put(peerName, status);
    }
  }

  private Optional<LogPosition> findBound() throws IOException {
    if (config.startupMode() == StartupMode.TRUST_LOCAL_LOG) {
      return Optional.of(LogPosition.EMPTY);
    }
    ReplicaStatus local = getLocalStatus();
    Map<String, ReplicaStatus> peers = Map.copyOf(startupStatuses);
    LogPosition bound =
        peers.values().stream()
            .map(ReplicaStatus::position)
            .reduce(LogPosition.EMPTY, LogPosition::mergeWith);
    isBoundComplete = RecoveryGuard.hasEnoughLogs(local, peers);
    if (RecoveryGuard.hasEnoughPeers(local, peers)
        && (!RecoveryGuard.needsLeaderStatus(local, peers) || hasLeaderStatus(peers, bound))) {
      return Optional.of(bound)
          .filter(_ ->
              !bound.isEmpty()
                  || !local.position().isEmpty()
                  || config.startupMode() == StartupMode.CREATE_CLUSTER);
    }
    if (comparisonCount == 0
        || comparisonCount % ROUNDS_BEFORE_WITNESS != 0
        || !RecoveryGuard.findLatestVoters(local, peers.values())
            .hasQuorum(Sets.union(peers.keySet(), Set.of(config.name())))) {
      return Optional.empty();
    }
    return witness
        .readRestriction()
        .filter(restriction ->
            restriction.matchesLog(local.position())
                && peers.keySet().containsAll(restriction.partnerNames()))
        .map(restriction -> bound.mergeWith(restriction.position()));
  }

  /**
   * Returns whether one of {@code peers} is the leader of the term of {@code bound}, or a later
   * one.
   */
  private boolean hasLeaderStatus(Map<String, ReplicaStatus> peers, LogPosition bound) {
    Map<String, NodeAddress> addresses = getAddresses();
    for (String name : peers.keySet()) {
      transport
          .getReservedConnection(requireNonNull(addresses.get(name)))
          .request(Lane.CONTROL, new GetReadState(), ReadState.class, REQUEST_TIMEOUT)
          .thenAccept(reply ->
              Optional.ofNullable(reply.message().leaderState())
                  .ifPresent(leader -> leaderTerms.merge(name, leader.term(), Math::max)));
    }
    return peers.keySet().stream()
        .anyMatch(name -> leaderTerms.getOrDefault(name, -1L) >= bound.currentTerm());
  }

  /** Returns whether the bound of the open guard covers every entry that was ever committed. */
  boolean isBoundComplete() {
    return isBoundComplete;
  }

  /** Includes a master that is being added, which must not be excluded while it catches up. */
  private Set<String> listPeerNames() {
    Set<String> names = new HashSet<>(getVoters().listNames());
    names.addAll(getMasterSet().addresses().keySet());
    names.remove(config.name());
    return names;
  }

  private void probePeers() {
    Map<String, NodeAddress> addresses = getAddresses();
    for (String name : listPeerNames()) {
      silentProbeCounts.merge(name, 1, Integer::sum);
      requestStatus(requireNonNull(addresses.get(name)))
          .thenAccept(status -> {
            if (guard.isOpen() && status.removedNames().contains(config.name())) {
              isReportedRemoved = true;
            }
            recordContact(status.name());
          });
    }
  }

  /** Records that {@code peerName} runs. Does not block. */
  void recordContact(String peerName) {
    silentProbeCounts.put(peerName, 0);
    if (!witness.allowsPeer(peerName)) {
      witnessUpdate.requestRun();
    }
  }

  private void updateWitness() {
    Set<String> peerNames = listPeerNames();
    // A leader that was added during a partition is not yet among the peers.
    Set<String> runningNames =
        Set.copyOf(
            Maps.filterValues(Map.copyOf(silentProbeCounts), count -> count <= MAX_SILENT_PROBES)
                .keySet());
    silentProbeCounts.keySet().retainAll(peerNames);
    try {
      if (!runningNames.stream().allMatch(witness::allowsPeer)) {
        witness.revokeRestriction();
      } else if (peerNames.stream()
              .anyMatch(name ->
                  silentProbeCounts.getOrDefault(name, 0) > MAX_SILENT_PROBES
                      && witness.allowsPeer(name))
          && getVoters().hasQuorum(Sets.union(runningNames, Set.of(config.name())))) {
        witness.restrictPeers(
            Sets.intersection(runningNames, peerNames), this::getAcknowledgedBound);
        LOGGER.info("This master can now restart with only the peers {}", runningNames);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "The update of the recovery witness failed and will be repeated: {}", e.toString());
      Uninterruptibles.sleepUninterruptibly(REQUEST_TIMEOUT);
    }
  }

  /** A log that is still being refilled is behind what earlier processes have acknowledged. */
  private LogPosition getAcknowledgedBound() {
    return getLogPosition().mergeWith(guard.getBound());
  }

  private void applyMasterSet() {
    MetadataSnapshot snapshot = store.getSnapshot();
    // A ready leader has applied all earlier terms, so the set is read afterwards.
    if (MasterSet.getVersion(snapshot) == 0 || !division.join().getInfo().isLeaderReady()) {
      return;
    }
    Map<String, NodeAddress> addresses = getMasterSet().addresses();
    if (findCommittedVoters().filter(names -> !names.equals(addresses.keySet())).isEmpty()) {
      return;
    }
    RaftServer server = division.join().getRaftServer();
    try {
      RaftClientReply reply =
          server.setConfiguration(
              new SetConfigurationRequest(
                  ClientId.randomId(),
                  server.getId(),
                  RaftMetadataLog.GROUP_ID,
                  0,
                  buildPeers(addresses)));
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
      LOGGER.info("The voting masters are now {}", addresses);
    } catch (IOException e) {
      LOGGER.warn(
          "The change of the voting masters to {} will be repeated: {}", addresses, e.toString());
    }
  }

  static List<RaftPeer> buildPeers(Map<String, NodeAddress> addresses) {
    return new TreeMap<>(addresses)
        .entrySet().stream()
            .map(entry ->
                RaftPeer.newBuilder()
                    .setId(entry.getKey())
                    .setAddress(entry.getValue().toString())
                    .build())
            .toList();
  }

  ReplicaStatus getLocalStatus() {
    // In this order, the configuration is no older than the position.
    LogPosition position = getLogPosition();
    return new ReplicaStatus(
        config.name(),
        position,
        getVoters(),
        guard.isCoveredBy(position),
        getAddresses(),
        listRemovedNames());
  }

  private Set<String> listRemovedNames() {
    Set<String> droppedNames = getMasterSet().droppedNames();
    return findCommittedVoters()
        .map(names -> Set.copyOf(Sets.difference(droppedNames, names)))
        .orElse(Set.of());
  }

  /** Fails while the entries that were committed before the start are being applied. */
  LogLineage getLogLineage() {
    checkState(
        division.join().getInfo().getLastAppliedIndex() >= startupCommitIndex,
        "the log is not applied up to index %s",
        startupCommitIndex);
    return LogLineage.readFrom(store.getSnapshot());
  }

  LogPosition getLogPosition() {
    RaftServer.Division replica = division.join();
    TermIndex last = replica.getRaftLog().getLastEntryTermIndex();
    if (last == null && replica.getStateMachine().getLatestSnapshot() != null) {
      last = replica.getStateMachine().getLatestSnapshot().getTermIndex();
    }
    long term = replica.getInfo().getCurrentTerm();
    return last == null
        ? new LogPosition(term, 0, -1)
        : new LogPosition(term, last.getTerm(), last.getIndex());
  }

  /** Returns why this replica does not belong to the group. */
  Optional<IOException> findFailure() {
    if (isReportedRemoved || listRemovedNames().contains(config.name())) {
      return Optional.of(
          new IOException("master %s was dropped from the cluster".formatted(config.name())));
    }
    if (divergedPeerNames.size() > config.masters().size() / 2) {
      return Optional.of(
          new IOException(
              "the metadata log in %s contradicts those of %s: it is from another cluster, or from before a restore. Start this master with an empty data directory"
                  .formatted(config.dataDirectory(), divergedPeerNames)));
    }
    return Optional.empty();
  }

  /** Leaves Raft, and waits a limited time for the witness to record the final position. */
  @Override
  public void close() {
    List.of(comparison, prober, witnessUpdate, reconfiguration).forEach(PeriodicTask::close);
    if (!isWitnessEnabled || getVoters().listNames().size() < 3) {
      return;
    }
    FutureTask<Boolean> write =
        new FutureTask<>(() -> {
          witness.restrictPeers(Set.of(), this::getAcknowledgedBound);
          return true;
        });
    MasterThreads.startThread("raft-witness", write);
    try {
      Uninterruptibles.getUninterruptibly(write, STOP_RECORD_TIMEOUT);
    } catch (ExecutionException | TimeoutException e) {
      LOGGER.warn(
          "The stop was not recorded, so the next start may need all other masters: {}",
          e.toString());
    }
  }
}
