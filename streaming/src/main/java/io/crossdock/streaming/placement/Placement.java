package io.crossdock.streaming.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.rpc.NodeAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses workers by rendezvous hashing, and keeps key groups where their state is. */
public final class Placement {
  private Placement() {}

  /** Returns at most {@code workerCount} of {@code liveWorkers}. */
  public static List<NodeAddress> selectWorkers(
      String jobId, Collection<NodeAddress> liveWorkers, int workerCount) {
    return liveWorkers.stream()
        .sorted(Comparator.comparingLong(worker -> computeScore(jobId, worker)))
        .limit(workerCount)
        .toList();
  }

  /**
   * Returns the index in {@code workers} of each key group. Those of a stage are in order. The key
   * groups of the outputs {@code runningIds} stay, and count towards the load.
   */
  public static Map<KeyGroupId, Integer> assignTasks(
      List<OutputSpec> outputs,
      List<NodeAddress> workers,
      Map<String, NodeAddress> owners,
      Set<String> runningIds) {
    Map<String, KeyGroupId> firstTasks = new HashMap<>();
    Map<String, Integer> keyGroupCounts = new HashMap<>();
    for (OutputSpec spec : outputs) {
      for (StreamStage stage : spec.plan().listStages(StageHead.Keyed.class)) {
        String stageName = spec.outputId() + "/" + stage.id();
        firstTasks.put(stageName, new KeyGroupId(spec.outputId(), stage.id(), 0));
        keyGroupCounts.put(stageName, spec.getKeyGroupCount(stage));
      }
    }
    Map<KeyGroupId, Integer> assignment = new LinkedHashMap<>();
    Map<String, NodeAddress> fixedOwners =
        Map.copyOf(
            Maps.filterKeys(
                owners, key -> runningIds.contains(key.substring(0, key.indexOf('/')))));
    assignKeyGroups(keyGroupCounts, workers, owners, fixedOwners)
        .forEach((stageName, workerIndexes) -> {
          KeyGroupId first = requireNonNull(firstTasks.get(stageName));
          for (int keyGroup = 0; keyGroup < workerIndexes.size(); keyGroup++) {
            assignment.put(
                new KeyGroupId(first.outputId(), first.stageId(), keyGroup),
                workerIndexes.get(keyGroup));
          }
        });
    return assignment;
  }

  /**
   * Returns the index in {@code workers} of each key group, by stage name. No worker gets more than
   * its share of one stage, rounded up. Within that limit, the workers' totals are even.
   *
   * @param owners the worker of each key group, which this method updates. Unless a worker without
   *     key groups joins, only those of missing workers move
   */
  public static Map<String, List<Integer>> assignKeyGroups(
      Map<String, Integer> keyGroupCounts,
      List<NodeAddress> workers,
      Map<String, NodeAddress> owners) {
    return assignKeyGroups(keyGroupCounts, workers, owners, Map.of());
  }

  private static Map<String, List<Integer>> assignKeyGroups(
      Map<String, Integer> keyGroupCounts,
      List<NodeAddress> workers,
      Map<String, NodeAddress> owners,
      Map<String, NodeAddress> fixedOwners) {
    owners.keySet().removeAll(fixedOwners.keySet());
    Map<String, List<String>> keysByStage = new TreeMap<>();
    keyGroupCounts.forEach((stageName, count) ->
        keysByStage.put(
            stageName,
            IntStream.range(0, count).mapToObj(keyGroup -> stageName + "/" + keyGroup).toList()));
    Set<String> allKeys =
        keysByStage.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    boolean hasSameKeys = owners.keySet().equals(allKeys);
    int previousWorkerCount = Set.copyOf(owners.values()).size();
    boolean hasLostWorker = owners.values().retainAll(Set.copyOf(workers));
    if (!hasSameKeys
        || (!hasLostWorker && previousWorkerCount < Math.min(workers.size(), allKeys.size()))) {
      owners.clear();
    }
    owners.putAll(fixedOwners);
    int evenLoad = (allKeys.size() + fixedOwners.size()) / workers.size();
    Multiset<NodeAddress> totalLoads = HashMultiset.create(owners.values());
    Map<String, List<Integer>> assignments = new TreeMap<>();
    keysByStage.forEach((stageName, keys) -> {
      int maxLoad = Math.ceilDiv(keys.size(), workers.size());
      Multiset<NodeAddress> loads =
          HashMultiset.create(keys.stream().map(owners::get).filter(Objects::nonNull).toList());
      for (String key : keys) {
        if (!owners.containsKey(key)) {
          NodeAddress owner =
              workers.stream()
                  .filter(worker -> loads.count(worker) < maxLoad)
                  .min(
                      Comparator.<NodeAddress>comparingInt(
                              worker -> Math.max(totalLoads.count(worker) + 1, evenLoad))
                          .thenComparingLong(worker -> computeScore(key, worker)))
                  .orElseThrow();
          loads.add(owner);
          totalLoads.add(owner);
          owners.put(key, owner);
        }
      }
      assignments.put(stageName, keys.stream().map(owners::get).map(workers::indexOf).toList());
    });
    return assignments;
  }

  private static long computeScore(String key, NodeAddress worker) {
    return Hashing.murmur3_128().hashUnencodedChars(key + "@" + worker).asLong();
  }
}
