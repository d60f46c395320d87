package io.crossdock.worker;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.RelayRoute;
import io.crossdock.execution.operator.DriverGroup;
import io.crossdock.execution.operator.MorselQueue;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.protocol.CommitList;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskCommit;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.worker.context.Connectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the input of one task between its drivers. Thread-safe.
 *
 * <p>A stage's plan is correct for any division of its splits or partitions between tasks, so each
 * driver runs the whole plan on the morsels that it takes.
 */
final class TaskMorsels {
  /**
   * Each morsel of partitions has its own operators, and its own request to each holder. The
   * decoded rows and hash tables of a larger morsel leave the CPU cache.
   */
  private static final long PARTITION_MORSEL_BYTES = 1 << 20;

  /** A request costs as much CPU time as processing about this many bytes. */
  private static final long MORSEL_BYTES_PER_HOLDER = 16 << 10;

  private final int driverCount;
  private final int holderCount;
  private final boolean allowsStealing;
  private final Map<Integer, MorselQueue<ScanMorsel>> queuesByScanId = new HashMap<>();
  private final List<PartitionRange> partitions = new CopyOnWriteArrayList<>();
  private final Map<PartitionRange, Integer> morselIndexes = new ConcurrentHashMap<>();
  private final MorselQueue<PartitionRange> partitionQueue;
  private final @Nullable PlanNode partitionRoot;

  /** At most one is set, for an attempt that claims shards. */
  private final @Nullable ClaimedMorsels<ScanMorsel> claimedSplits;

  private final @Nullable ClaimedMorsels<PartitionRange> claimedPartitions;

  TaskMorsels(
      Connectors connectors,
      DeployedStage stage,
      StartStage message,
      TaskAssignment assignment,
      int maxDriverCount,
      Runnable claimSender) {
    PlanNode root = stage.root;
    ShardGrant grant = assignment.firstGrant();
    PlanNode.TableScan dividedScan =
        grant == null
            ? null
            : message.stage().getScans().stream()
                .filter(scan -> !scan.isReplicated())
                .findAny()
                .orElse(null);

    claimedSplits =
        grant == null || dividedScan == null
            ? null
            : new ClaimedMorsels<>(
                grant,
                next -> connectors.listMorsels(dividedScan, listSplits(stage, next)),
                TaskMorsels::getWeight,
                maxDriverCount,
                claimSender);
    claimedPartitions =
        grant == null || dividedScan != null
            ? null
            : new ClaimedMorsels<>(
                grant,
                next -> addPartitions(listPartitions(assignment, next)),
                _ -> 1,
                maxDriverCount,
                claimSender);
    // A written file has adjacent rows of its source, which keeps its bounds narrow.
    allowsStealing = !(root instanceof PlanNode.TableWrite);
    Map<Integer, List<ScanMorsel>> morselsByScanId = new HashMap<>();
    if (maxDriverCount > 1 && message.stage().ranges() == null) {
      for (PlanNode.TableScan scan : root.findNodes(PlanNode.TableScan.class)) {
        List<Split> splits = assignment.splits().get(scan.scanId());
        if (splits != null && !scan.isReplicated()) {
          morselsByScanId.put(scan.scanId(), connectors.listMorsels(scan, splits));
        }
      }
    }
    holderCount = countHolders(message, assignment);
    // A morsel must fit one core's memory, also if fewer drivers run than were assigned.
    if (claimedPartitions == null) {
      addPartitions(
          dividePartitions(
              message, assignment, Math.max(maxDriverCount, assignment.driverCount())));
    }
    int morselCount =
        Math.max(partitions.size(), morselsByScanId.values().stream().mapToInt(List::size).sum());
    driverCount = grant != null ? maxDriverCount : Math.min(maxDriverCount, morselCount);
    morselsByScanId.forEach((scanId, morsels) ->
        queuesByScanId.put(
            scanId,
            new MorselQueue<>(morsels, TaskMorsels::getWeight, driverCount, allowsStealing)));
    partitionQueue =
        new MorselQueue<>(
            partitions, range -> range.end() - range.first(), driverCount, allowsStealing);
    partitionRoot = partitions.size() == 1 ? null : findPartitionRoot(root);
  }

  private static List<Split> listSplits(DeployedStage stage, ShardGrant grant) {
    List<Split> splits = new ArrayList<>(grant.splits());
    if (grant.shards().length > 0) {
      splits.addAll(
          requireNonNull(stage.attachedSplits, "the stage has no attached splits")
              .listSplits(ShardSet.of(grant.shardCount(), Arrays.stream(grant.shards()))));
    }
    return splits;
  }

  /** The assignment of such an attempt has all partitions of the stage's inputs. */
  private static List<PartitionRange> listPartitions(TaskAssignment assignment, ShardGrant grant) {
    int partitionsPerShard = assignment.endPartition() / grant.shardCount();
    return Arrays.stream(grant.shards())
        .flatMap(
            shard -> IntStream.range(shard * partitionsPerShard, (shard + 1) * partitionsPerShard))
        .mapToObj(partition -> new PartitionRange(partition, partition + 1))
        .toList();
  }

  /** Returns {@code added}. Calls must not overlap. */
  private List<PartitionRange> addPartitions(List<PartitionRange> added) {
    int firstIndex = partitions.size();
    partitions.addAll(added);
    for (int index = 0; index < added.size(); index++) {
      morselIndexes.put(added.get(index), firstIndex + index);
    }
    return added;
  }

  /** Returns the index of {@code range} in {@link #getPartitions}, or -1. */
  int findMorselIndex(PartitionRange range) {
    return morselIndexes.getOrDefault(range, -1);
  }

  void addGrant(ShardGrant grant) {
    requireNonNull(claimedSplits != null ? claimedSplits : claimedPartitions).addGrant(grant);
  }

  private static int countHolders(StartStage message, TaskAssignment assignment) {
    Set<NodeAddress> holders = new HashSet<>();
    for (Map.Entry<Integer, CommitList> input : message.inputs().entrySet()) {
      RelayRoute route = assignment.relayRoutes().get(input.getKey());
      if (route != null) {
        holders.addAll(route.relays());
        continue;
      }
      for (TaskCommit commit : input.getValue().commits()) {
        if (commit.output() != null) {
          holders.addAll(commit.output().holders());
        }
      }
    }
    return holders.size();
  }

  /**
   * Returns the number of workers that relay an input, or held it or its replica at the deployment.
   */
  int getHolderCount() {
    return holderCount;
  }

  private static double getWeight(ScanMorsel morsel) {
    return Math.max(1.0, (double) morsel.split().estimateRowCount() / morsel.partCount());
  }

  /** Returns at least one range. */
  private List<PartitionRange> dividePartitions(
      StartStage message, TaskAssignment assignment, int driverCount) {
    int first = assignment.firstPartition();
    if (!assignment.producerRanges().isEmpty()) {
      // The drivers of a hot partition's piece share the reader of its probe side.
      return Collections.nCopies(driverCount, new PartitionRange(first, assignment.endPartition()));
    }
    long partitionCount = (long) assignment.endPartition() - first;
    boolean requiresSinglePartitions =
        message.stage().ranges() != null
            || message.projectionExchanges().keySet().stream()
                .anyMatch(id -> id != message.stage().id());
    long maxCount =
        requiresSinglePartitions
            ? Integer.MAX_VALUE
            : Math.max(
                driverCount,
                assignment.inputBytes()
                    / Math.max(PARTITION_MORSEL_BYTES, holderCount * MORSEL_BYTES_PER_HOLDER));
    int count = (int) Math.clamp(partitionCount, 1, maxCount);
    return IntStream.range(0, count)
        .mapToObj(index ->
            new PartitionRange(
                first + (int) (partitionCount * index / count),
                first + (int) (partitionCount * (index + 1) / count)))
        .toList();
  }

  /**
   * Returns the highest node that runs once per morsel of partitions, so that its tables stay small
   * and all its leaves read the same partitions. The nodes above it have one divided input, and
   * keep their state between morsels.
   */
  private static PlanNode findPartitionRoot(PlanNode node) {
    boolean isRoot =
        switch (node) {
          case PlanNode.Join join -> !join.isBroadcast();
          case PlanNode.Aggregate aggregate -> !aggregate.step().outputsStates();
          case PlanNode.Window _ -> true;
          default -> node.getInputs().size() != 1;
        };
    return isRoot ? node : findPartitionRoot(node.getInputs().getFirst());
  }

  int getDriverCount() {
    return driverCount;
  }

  /** Returns the morsels of partitions. Each grant adds to them. */
  List<PartitionRange> getPartitions() {
    return partitions;
  }

  DriverGroup createDriverGroup() {
    return new DriverGroup(driverCount, !allowsStealing);
  }

  /** Returns null unless the drivers share the splits of the scan, which is not replicated. */
  @Nullable SourceOperator tryScanMorsels(
      int scanId, int driverIndex, Function<MorselSource, SourceOperator> scanFactory) {
    if (claimedSplits != null) {
      return claimedSplits.repeatSource(
          driverIndex, poller -> scanFactory.apply(poller::pollMorsel));
    }
    MorselQueue<ScanMorsel> queue = queuesByScanId.get(scanId);
    return queue == null
        ? null
        : scanFactory.apply(
            (heldCount, isWaiting) -> queue.pollMorsel(driverIndex, heldCount, isWaiting));
  }

  boolean isPartitionRoot(PlanNode node) {
    return node == partitionRoot;
  }

  /**
   * Returns the rows of a source from {@code sourceFactory} for each morsel that the driver takes.
   */
  SourceOperator repeatForPartitions(
      int driverIndex, Function<PartitionRange, SourceOperator> sourceFactory) {
    Function<ClaimedMorsels.Poller<PartitionRange>, SourceOperator> sequenceFactory =
        poller ->
            new SequentialSource() {
              @Override
              protected @Nullable SourceOperator createNextSource() {
                PartitionRange next = poller.pollMorsel(0, false);
                return next == null ? null : sourceFactory.apply(next);
              }
            };
    return claimedPartitions != null
        ? claimedPartitions.repeatSource(driverIndex, sequenceFactory)
        : sequenceFactory.apply((_, _) -> partitionQueue.pollMorsel(driverIndex, 0, false));
  }
}
