package io.crossdock.streaming.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Chooses workers by rendezvous hashing, so that after a loss most key groups restore from their
 * local disk.
 */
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

  /** Returns the index in {@code workers} of each key group. Those of a stage are in order. */
  public static Map<KeyGroupId, Integer> assignTasks(
      List<OutputSpec> outputs, List<NodeAddress> workers) {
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
    assignKeyGroups(keyGroupCounts, workers)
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
   */
  public static Map<String, List<Integer>> assignKeyGroups(
      Map<String, Integer> keyGroupCounts, List<NodeAddress> workers) {
    int totalCount = keyGroupCounts.values().stream().mapToInt(Integer::intValue).sum();
    int evenLoad = totalCount / workers.size();
    int[] totalLoads = new int[workers.size()];
    Map<String, List<Integer>> assignments = new TreeMap<>();
    new TreeMap<>(keyGroupCounts)
        .forEach((stageName, keyGroupCount) -> {
          int maxLoad = Math.ceilDiv(keyGroupCount, workers.size());
          int[] loads = new int[workers.size()];
          List<Integer> assignment = new ArrayList<>();
          for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
            String key = stageName + "/" + keyGroup;
            long[] scores =
                workers.stream().mapToLong(worker -> computeScore(key, worker)).toArray();
            int workerIndex =
                IntStream.range(0, loads.length)
                    .filter(i -> loads[i] < maxLoad)
                    .boxed()
                    .min(
                        Comparator.<Integer>comparingInt(i -> Math.max(totalLoads[i] + 1, evenLoad))
                            .thenComparingLong(i -> scores[i]))
                    .orElseThrow();
            loads[workerIndex]++;
            totalLoads[workerIndex]++;
            assignment.add(workerIndex);
          }
          assignments.put(stageName, assignment);
        });
    return assignments;
  }

  private static long computeScore(String key, NodeAddress worker) {
    return Hashing.murmur3_128().hashUnencodedChars(key + "@" + worker).asLong();
  }
}
