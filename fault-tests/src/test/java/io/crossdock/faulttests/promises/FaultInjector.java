package io.crossdock.faulttests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.faulttests.promises.Operation.Kind;
import io.crossdock.faulttests.promises.Workload.Action;
import io.crossdock.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Injects one fault at a time. Each method repairs its fault, waits for the recovery, and records
 * which failures the fault permits. The loss of one node permits none, except on a lost master's
 * own connections, and the other nodes must resume all work before the repair.
 */
final class FaultInjector {
  /** Longer than the checkpoint interval, and much shorter than the failure detection timeout. */
  private static final Duration STALL_DURATION = Duration.ofMillis(700);

  /** Longer than the failure detection timeout. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(7);

  /** Longer than the time after which a partition without events is idle. */
  private static final Duration BROKER_OUTAGE_DURATION = Duration.ofSeconds(15);

  private static final int RESET_COUNT = 300;
  private static final String SEGMENT_PATTERN = "glob:**/segments/**";

  /** The step in which work is blocked when a fault occurs, by pausing the nodes that it needs. */
  enum Phase {
    ANY,
    /** Another worker sends no barrier and no shuffle output. */
    ALIGNMENT,
    /** Snapshots, data files and table metadata wait for the blob store. */
    UPLOAD,
    /** Checkpoints, table commits and jobs wait for a quorum of the log. */
    LOG_COMMIT
  }

  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final IsolatedCluster cluster;
  private final Workload workload;
  private final History history;
  private final Random random;

  FaultInjector(IsolatedCluster cluster, Workload workload, History history, long seed) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = history;
    random = new Random(seed);
  }

  IsolatedNode chooseWorker() {
    return chooseNode(cluster.getWorkers());
  }

  IsolatedNode chooseBroker() {
    return chooseNode(cluster.getBrokers());
  }

  /** Returns the broker that leads the first partition of the events. */
  IsolatedNode findEventLeader() throws Exception {
    return cluster.findPartitionLeader(workload.getTopicName());
  }

  IsolatedNode chooseBlobStore() {
    return chooseNode(cluster.getBlobStores());
  }

  IsolatedNode findLeader() throws Exception {
    return cluster.findLeader();
  }

  IsolatedNode chooseFollower() throws Exception {
    return chooseNode(excludeNode(cluster.getMasters(), findLeader()));
  }

  IsolatedNode getMaster(int index) {
    return cluster.getMasters().get(index);
  }

  /** Also saves the disk for {@link #restartWithOldDisk}. */
  void killNode(IsolatedNode node, Phase phase) throws Exception {
    loseNode("kill", node, phase, node::killProcess, node::saveDisk);
  }

  void restartWithOldDisk(IsolatedNode node, Phase phase) throws Exception {
    loseNode("restart with an old disk", node, phase, node::killProcess, node::restoreSavedDisk);
  }

  void destroyNode(IsolatedNode node, Phase phase) throws Exception {
    loseNode("kill with the disk lost", node, phase, node::killProcess, node::eraseDisk);
  }

  void restartWithCorruptLog(IsolatedNode master) throws Exception {
    loseNode(
        "restart with a corrupt log",
        master,
        Phase.ANY,
        master::killProcess,
        () -> master.corruptFiles("glob:**/log_*", random));
  }

  void pauseNode(IsolatedNode node, Phase phase) throws Exception {
    loseNode("pause", node, phase, () -> node.sendSignal("STOP"), () -> node.sendSignal("CONT"));
  }

  /**
   * Pauses {@code master} between the last acknowledgement of a checkpoint and its log entry: the
   * workers reach the blob store, but the master's table metadata does not. It continues that
   * commit after another master has completed later checkpoints.
   */
  void pauseDuringCheckpointCommit(IsolatedNode master) throws Exception {
    loseNode(
        "pause during its metadata uploads",
        master,
        Phase.ANY,
        () -> {
          dropPackets(master, cluster.getBlobStores(), Direction.OUTBOUND);
          Thread.sleep(STALL_DURATION.multipliedBy(2));
          master.sendSignal("STOP");
          master.restoreNetwork();
        },
        () -> master.sendSignal("CONT"));
  }

  /** Leaves the cluster healthy for long enough that a stalled stream violates the freshness. */
  void runWithoutFaults() throws InterruptedException {
    Thread.sleep(LatencyChecker.FRESHNESS_LIMIT.plusSeconds(10));
  }

  /** Clients still reach the node, except a broker: its stale metadata would block the producer. */
  void isolateNode(IsolatedNode node, Direction direction, Phase phase) throws Exception {
    loseNode(
        "drop packets " + direction,
        node,
        phase,
        () -> {
          dropPackets(node, excludeNode(cluster.getNodes(), node), direction);
          if (cluster.getBrokers().contains(node)) {
            node.dropPacketsTo(IsolatedNode.CLIENT_HOST);
          }
        },
        this::restoreNetwork);
  }

  /** A master may exit when its log fails, and is then started again. */
  void fillDisk(IsolatedNode node) throws Exception {
    loseNode(
        "fill the disk",
        node,
        Phase.ANY,
        () -> {
          node.fillDisk();
          Thread.sleep(OUTAGE_DURATION);
        },
        node::freeDisk);
  }

  /** The second worker is lost after the recovery from the first, which has not been replaced. */
  void destroyTwoWorkers() throws Exception {
    IsolatedNode first = chooseWorker();
    IsolatedNode second = chooseNode(excludeNode(cluster.getWorkers(), first));
    runFault(
        "destroy " + first + ", then " + second + " after the recovery",
        Set.of(),
        false,
        () -> {
          for (IsolatedNode worker : List.of(first, second)) {
            worker.killProcess();
            worker.eraseDisk();
            workload.waitForProgress();
          }
        });
  }

  /**
   * Kills two workers at once, and with them both copies of some shuffle output. The third worker's
   * write tasks have read that output and wait for the blob store, so its rerun must not be
   * combined with them.
   */
  void killTwoWorkersDuringUpload() throws Exception {
    IsolatedNode survivor = chooseWorker();
    runFault(
        "kill all workers but " + survivor + " in phase UPLOAD",
        Set.of(),
        true,
        () -> {
          List<IsolatedNode> pausedNodes = stallPhase(Phase.UPLOAD, survivor);
          // Lets more writes reach their last stage.
          Thread.sleep(STALL_DURATION.multipliedBy(2));
          excludeNode(cluster.getWorkers(), survivor).parallelStream()
              .forEach(IsolatedNode::killProcess);
          pausedNodes.forEach(node -> node.sendSignal("CONT"));
          workload.waitForService(Set.of());
        });
  }

  /** Kills a worker, and kills {@code second} during the recovery. */
  void killDuringRecovery(IsolatedNode second) throws Exception {
    IsolatedNode first = chooseNode(excludeNode(cluster.getWorkers(), second));
    runFault(
        "kill " + first + ", and " + second + " during the recovery",
        Set.of(),
        true,
        () -> {
          first.killProcess();
          Thread.sleep(random.nextInt(50, 500));
          second.killProcess();
          workload.waitForService(findLostAddresses(second));
        });
  }

  /** Corrupts one worker's segments, then kills another, so that readers need the replicas. */
  void corruptSegments() throws Exception {
    IsolatedNode holder = chooseWorker();
    IsolatedNode peer = chooseNode(excludeNode(cluster.getWorkers(), holder));
    Action corruption =
        () -> {
          AtomicInteger fileCount = new AtomicInteger();
          TestCluster.waitUntil(
              holder + " has had 100 corrupt segments",
              () -> fileCount.addAndGet(holder.corruptFiles(SEGMENT_PATTERN, random)) >= 100);
        };
    runFault("corrupt the segments of " + holder, Set.of(), false, corruption);
    runFault(
        "corrupt the replicas on " + holder + " and kill " + peer,
        Set.of(),
        true,
        () -> {
          corruption.runAction();
          peer.killProcess();
          workload.waitForService(Set.of());
        });
  }

  /** Corrupts one worker's segments during a query that reads its shuffle from the disks. */
  void corruptLargeShuffle() throws Exception {
    IsolatedNode holder = chooseWorker();
    workload.startLargeShuffle(Kind.BASELINE).get();
    runFault(
        "corrupt the segments of " + holder + " during a large shuffle",
        Set.of(),
        false,
        () -> {
          Future<Operation> query = workload.startLargeShuffle(Kind.QUERY);
          TestCluster.waitUntil(
              "the large shuffle has ended",
              () -> {
                holder.corruptFiles(SEGMENT_PATTERN, random);
                return query.isDone();
              });
          query.get();
        });
  }

  /** Cuts some links of a node that every other node still reaches. */
  void cutLinks(IsolatedNode node, IsolatedNode... peers) throws Exception {
    runFault(
        "cut " + node + " from " + List.of(peers),
        Set.of(),
        true,
        () -> {
          dropPackets(node, List.of(peers), Direction.BOTH);
          Thread.sleep(OUTAGE_DURATION);
          restoreNetwork();
        });
  }

  /** The producer still writes to the partitions that the workers cannot read. */
  void cutWorkersFromBroker(IsolatedNode broker) throws Exception {
    runFault(
        "cut " + broker + " from all workers",
        Set.of(),
        true,
        () -> {
          dropPackets(broker, cluster.getWorkers(), Direction.BOTH);
          Thread.sleep(BROKER_OUTAGE_DURATION);
          restoreNetwork();
        });
  }

  /**
   * Resumes a replaced leader that cannot reach the controllers, so that it still answers as the
   * leader. The loss of a worker then makes every job create new Kafka clients.
   */
  void resumeStaleBroker(IsolatedNode broker) throws Exception {
    IsolatedNode worker = chooseWorker();
    runFault(
        "pause " + broker + ", resume it without the other brokers, and kill " + worker,
        Set.of(),
        true,
        () -> {
          broker.sendSignal("STOP");
          dropPackets(broker, excludeNode(cluster.getBrokers(), broker), Direction.BOTH);
          broker.dropPacketsTo(IsolatedNode.CLIENT_HOST);
          workload.waitForService(Set.of());
          broker.sendSignal("CONT");
          worker.killProcess();
          Thread.sleep(OUTAGE_DURATION);
          restoreNetwork();
        });
  }

  /** Loses requests and replies in flight, so that followers send committed log entries again. */
  void resetLeaderConnections() throws Exception {
    IsolatedNode leader = findLeader();
    runFault(
        "reset the connections of " + leader + " to the other masters",
        Set.of(),
        true,
        () -> {
          AtomicLong resetCount = new AtomicLong();
          TestCluster.waitUntil(
              "connections were reset " + RESET_COUNT + " times",
              () -> {
                for (IsolatedNode follower : excludeNode(cluster.getMasters(), leader)) {
                  resetCount.addAndGet(leader.resetConnectionsTo(follower));
                }
                return resetCount.get() >= RESET_COUNT;
              });
        });
  }

  void cutWorkerLink() throws Exception {
    IsolatedNode worker = chooseWorker();
    cutLinks(worker, chooseNode(excludeNode(cluster.getWorkers(), worker)));
  }

  /**
   * Kills every process. If {@code areDisksLost}, all workers and the leading master lose theirs.
   */
  void restartCluster(Phase phase, boolean areDisksLost) throws Exception {
    IsolatedNode leader = findLeader();
    runFault(
        "restart the cluster in phase " + phase + (areDisksLost ? " with disks lost" : ""),
        Set.of(),
        true,
        () -> {
          stallPhase(phase, leader);
          cluster.getNodes().parallelStream().forEach(IsolatedNode::killProcess);
          if (areDisksLost) {
            cluster.getWorkers().forEach(IsolatedNode::eraseDisk);
            leader.eraseDisk();
          }
        });
  }

  /** Makes every source commit its checkpoints on the workers. */
  void stageCheckpoints() throws Exception {
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl());
        Statement statement = connection.createStatement()) {
      List<String> names = new ArrayList<>();
      try (ResultSet rows =
          statement.executeQuery("SELECT name FROM system.tables WHERE lower(kind) = 'source'")) {
        while (rows.next()) {
          names.add(rows.getString(1));
        }
      }
      assertThat(names).as("the sources of the workload").isNotEmpty();
      for (String name : names) {
        statement.execute("ALTER SOURCE %s SET (checkpoint_storage = 'workers')".formatted(name));
      }
    }
    workload.waitForProgress();
  }

  /** The checkpoints of the outage are on no worker and not in the store. */
  void destroyWorkersDuringStoreOutage(Duration outage) throws Exception {
    runFault(
        "pause the blob store for " + outage + ", and then destroy all workers",
        Set.of(),
        true,
        () -> {
          cluster.getBlobStores().forEach(node -> node.sendSignal("STOP"));
          Thread.sleep(outage);
          cluster.getWorkers().parallelStream().forEach(IsolatedNode::killProcess);
          cluster.getWorkers().forEach(IsolatedNode::eraseDisk);
          cluster.getBlobStores().forEach(node -> node.sendSignal("CONT"));
        });
  }

  /** Neither the writer nor its peer can upload the damaged batches. */
  void corruptStagedFiles() throws Exception {
    runFault(
        "corrupt the staged files of all workers in phase UPLOAD, and kill one",
        Set.of(),
        true,
        () -> {
          IsolatedNode worker = chooseWorker();
          List<IsolatedNode> pausedNodes = stallPhase(Phase.UPLOAD, worker);
          AtomicInteger fileCount = new AtomicInteger();
          TestCluster.waitUntil(
              "the workers have had 100 corrupt batches",
              () -> {
                for (IsolatedNode holder : cluster.getWorkers()) {
                  fileCount.addAndGet(holder.corruptFiles("glob:**/staged/*", random));
                }
                return fileCount.get() >= 100;
              });
          worker.killProcess();
          pausedNodes.forEach(node -> node.sendSignal("CONT"));
          workload.waitForService(Set.of());
        });
  }

  private void loseNode(
      String description, IsolatedNode node, Phase phase, Action injection, Action repair)
      throws Exception {
    Set<String> lostAddresses = findLostAddresses(node);
    Action loss =
        () -> {
          List<IsolatedNode> pausedNodes = stallPhase(phase, node);
          long startNanos = history.readNanos();
          injection.runAction();
          if (cluster.getWorkers().contains(node)) {
            history.addOperation(
                new Operation(
                    Kind.LOSE_WORKER,
                    node.getName(),
                    startNanos,
                    startNanos,
                    history.readNanos(),
                    node.getHost(),
                    "",
                    List.of(),
                    null));
          }
          pausedNodes.forEach(pausedNode -> pausedNode.sendSignal("CONT"));
          workload.waitForService(lostAddresses);
        };
    runFault(
        node + ": " + description + " in phase " + phase,
        lostAddresses,
        false,
        () -> {
          if (lostAddresses.isEmpty()) {
            loss.runAction();
            repair.runAction();
          } else {
            workload.probeLostMaster(IsolatedCluster.getSqlAddress(node), loss, repair);
          }
        });
  }

  private void runFault(
      String description, Set<String> lostAddresses, boolean isAnyFailurePermitted, Action action)
      throws Exception {
    Thread.sleep(random.nextInt(500));
    long startNanos = history.readNanos();
    System.out.printf("%.1f s, %s: %s%n", startNanos / 1e9, Instant.now(), description);
    try {
      action.runAction();
      System.out.printf("%.1f s: repairing%n", history.readNanos() / 1e9);
      for (IsolatedNode node : cluster.getNodes()) {
        if (!node.isRunning()) {
          node.startProcess();
        }
      }
      cluster.waitUntilHealthy();
      cluster.waitUntilBrokersInSync();
      workload.waitForProgress();
    } finally {
      history.addFault(
          new FaultInterval(
              description, startNanos, history.readNanos(), lostAddresses, isAnyFailurePermitted));
    }
  }

  /** Returns the paused nodes, which never include {@code target}. */
  private List<IsolatedNode> stallPhase(Phase phase, IsolatedNode target)
      throws InterruptedException {
    List<IsolatedNode> pausedNodes =
        switch (phase) {
          case ANY -> List.of();
          case ALIGNMENT -> List.of(chooseNode(excludeNode(cluster.getWorkers(), target)));
          case UPLOAD -> excludeNode(cluster.getBlobStores(), target);
          case LOG_COMMIT -> excludeNode(cluster.getMasters(), target);
        };
    if (!pausedNodes.isEmpty()) {
      pausedNodes.forEach(node -> node.sendSignal("STOP"));
      Thread.sleep(STALL_DURATION);
    }
    return pausedNodes;
  }

  private Set<String> findLostAddresses(IsolatedNode node) {
    return cluster.getMasters().contains(node)
        ? Set.of(IsolatedCluster.getSqlAddress(node))
        : Set.of();
  }

  private static void dropPackets(
      IsolatedNode node, List<IsolatedNode> peers, Direction direction) {
    peers.parallelStream()
        .forEach(peer -> {
          if (direction != Direction.INBOUND) {
            node.dropPacketsTo(peer.getHost());
          }
          if (direction != Direction.OUTBOUND) {
            peer.dropPacketsTo(node.getHost());
          }
        });
  }

  private void restoreNetwork() {
    cluster.getNodes().parallelStream().forEach(IsolatedNode::restoreNetwork);
  }

  private IsolatedNode chooseNode(List<IsolatedNode> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  private static List<IsolatedNode> excludeNode(List<IsolatedNode> nodes, IsolatedNode excluded) {
    return nodes.stream().filter(node -> !node.equals(excluded)).toList();
  }
}
