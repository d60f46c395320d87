package io.crossdock.scheduler.membership;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.raft.ReplicaGroup;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.protocol.MasterList;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Adds and drops masters. A change is one commit of the {@link MasterSet}, which any later leader
 * completes. Repeating a change only waits for it.
 */
public final class MasterChanges implements Membership.Listener {
  public static final int MAX_MASTER_COUNT = 5;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);

  private final MasterConfig config;
  private final MetadataLog log;
  private final ReplicaGroup replicas;
  private final AtomicLong announcedVersion = new AtomicLong();

  public MasterChanges(MasterConfig config, MetadataLog log, ReplicaGroup replicas) {
    this.config = config;
    this.log = log;
    this.replicas = replicas;
  }

  /** Sends the masters to each worker when it joins, and after each change. */
  public void startAnnouncements(Membership workers) {
    workers.addListener(this);
    log.addListener(snapshot -> {
      long version = MasterSet.getVersion(snapshot);
      if (announcedVersion.getAndSet(version) != version) {
        workers.getLiveWorkers().forEach(this::onWorkerJoined);
      }
    });
  }

  @Override
  public void onWorkerJoined(LiveWorker worker) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    if (MasterSet.getVersion(snapshot) > 0) {
      worker
          .connection()
          .send(
              Lane.CONTROL,
              new MasterList(
                  MasterSet.getVersion(snapshot),
                  List.copyOf(MasterSet.readFrom(snapshot, config).addresses().values())));
    }
  }

  @Override
  public void onWorkerLost(LiveWorker worker) {}

  /** Returns once the master has caught up and votes. */
  public void addMaster(String name, String addressText, Cancellation cancellation) {
    NodeAddress address = parseAddress(addressText);
    log.update(transaction -> {
      MasterSet current = readMasterSet(transaction);
      if (address.equals(current.addresses().get(name))) {
        return;
      }
      if (current.addresses().containsKey(name) || current.addresses().containsValue(address)) {
        throw new QueryException(
            SqlState.DUPLICATE_OBJECT,
            "the name %s or the address %s is already among the masters %s"
                .formatted(name, address, current.addresses()));
      } else if (current.droppedNames().contains(name)) {
        throw new QueryException(
            SqlState.DUPLICATE_OBJECT,
            "master %s was dropped, and its name cannot be used again".formatted(name));
      } else if (current.addresses().size() >= MAX_MASTER_COUNT) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a cluster can have at most %d masters".formatted(MAX_MASTER_COUNT));
      }
      checkNoOtherChange(current, name);
      if (!isRunning(name, address)) {
        throw createRefusal(
            "no master %s answers at %s. Start it first, with an empty data directory and itself in --masters"
                .formatted(name, address));
      }
      Map<String, NodeAddress> addresses = new TreeMap<>(current.addresses());
      addresses.put(name, address);
      new MasterSet(addresses, current.droppedNames()).writeTo(transaction);
    });
    waitForVoters(name, true, cancellation);
  }

  /**
   * Fences the master, and returns once it no longer votes. Also cancels an unfinished addition.
   */
  public void dropMaster(String name, Cancellation cancellation) {
    if (name.equals(config.name())) {
      throw createRefusal(
          "master %s cannot drop itself; connect to another master".formatted(name));
    }
    log.update(transaction -> {
      MasterSet current = readMasterSet(transaction);
      if (current.droppedNames().contains(name)) {
        return;
      }
      Map<String, NodeAddress> addresses = new TreeMap<>(current.addresses());
      if (addresses.remove(name) == null) {
        throw new QueryException(
            SqlState.UNDEFINED_OBJECT,
            "master %s is not among the masters %s".formatted(name, addresses.keySet()));
      }
      checkNoOtherChange(current, name);
      List<String> runningNames =
          addresses.entrySet().stream()
              .filter(entry -> isRunning(entry.getKey(), entry.getValue()))
              .map(Map.Entry::getKey)
              .toList();
      if (runningNames.size() <= addresses.size() / 2) {
        throw createRefusal(
            "the masters %s would have no quorum without %s, because only %s answer"
                .formatted(addresses.keySet(), name, runningNames));
      }
      new MasterSet(addresses, Set.copyOf(Sets.union(current.droppedNames(), Set.of(name))))
          .writeTo(transaction);
      transaction
          .get(MasterRegistration.KEYSPACE, name)
          .ifPresent(master ->
              transaction.put(
                  MasterRegistration.KEYSPACE,
                  name,
                  new MasterRegistration(name, master.incarnation(), false)));
    });
    waitForVoters(name, false, cancellation);
  }

  /** Before the first change, {@code --masters} can already list a master that does not vote. */
  private MasterSet readMasterSet(MetadataTransaction transaction) {
    MasterSet set = MasterSet.readFrom(transaction, config);
    return MasterSet.getVersion(transaction.getSnapshot()) > 0
        ? set
        : new MasterSet(
            Maps.filterKeys(set.addresses(), replicas.getVoters().listNames()::contains), Set.of());
  }

  private void checkNoOtherChange(MasterSet current, String name) {
    for (Set<String> voterNames : replicas.getVoters().groups()) {
      Set<String> pendingNames = Sets.symmetricDifference(voterNames, current.addresses().keySet());
      if (!Set.of(name).containsAll(pendingNames)) {
        throw createRefusal(
            "the addition or removal of the masters %s has not finished".formatted(pendingNames));
      }
    }
  }

  private boolean isRunning(String name, NodeAddress address) {
    return replicas
        .compareWith(address)
        .thenApply(status -> status.filter(replica -> replica.name().equals(name)).isPresent())
        .exceptionally(_ -> false)
        .join();
  }

  private void waitForVoters(String name, boolean isAdded, Cancellation cancellation) {
    long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
    while (replicas
        .findCommittedVoters()
        .filter(names -> names.contains(name) == isAdded)
        .isEmpty()) {
      cancellation.throwIfCancelled();
      if (isAdded
          && MasterSet.readFrom(log.getLocalSnapshot(), config).droppedNames().contains(name)) {
        throw createRefusal("master %s was dropped before it had caught up".formatted(name));
      } else if (System.nanoTime() - deadlineNanos >= 0) {
        throw new QueryException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the change of master %s has not finished after %d s and continues; repeat the statement to wait for it"
                .formatted(name, COMPLETION_TIMEOUT.toSeconds()));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static NodeAddress parseAddress(String text) {
    try {
      return NodeAddress.parse(text);
    } catch (IllegalArgumentException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the address '%s' does not have the form HOST:PORT".formatted(text),
          e);
    }
  }

  private static QueryException createRefusal(String message) {
    return new QueryException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
