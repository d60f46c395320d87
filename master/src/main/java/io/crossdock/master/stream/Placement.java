package io.crossdock.master.stream;

import com.google.common.hash.Hashing;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses workers by rendezvous hashing, so that after a loss most key groups restore from their
 * local disk.
 */
final class Placement {
  private Placement() {}

  /** Returns at most {@code workerCount} of {@code liveWorkers}. */
  static List<NodeAddress> selectWorkers(
      String jobId, Collection<NodeAddress> liveWorkers, int workerCount) {
    return liveWorkers.stream()
        .sorted(Comparator.comparingLong(worker -> computeScore(jobId, worker)))
        .limit(workerCount)
        .toList();
  }

  /**
   * Returns the index in {@code workers} for each key group. No worker gets more than its share,
   * rounded up.
   */
  static List<Integer> assignKeyGroups(OutputSpec spec, List<NodeAddress> workers) {
    int maxLoad = Math.ceilDiv(spec.keyGroupCount(), workers.size());
    int[] loads = new int[workers.size()];
    List<Integer> assignment = new ArrayList<>();
    for (int keyGroup = 0; keyGroup < spec.keyGroupCount(); keyGroup++) {
      String key = spec.outputId() + "/" + keyGroup;
      int workerIndex =
          IntStream.range(0, loads.length)
              .filter(i -> loads[i] < maxLoad)
              .boxed()
              .min(Comparator.comparingLong(i -> computeScore(key, workers.get(i))))
              .orElseThrow();
      loads[workerIndex]++;
      assignment.add(workerIndex);
    }
    return assignment;
  }

  private static long computeScore(String key, NodeAddress worker) {
    return Hashing.murmur3_128().hashUnencodedChars(key + "@" + worker).asLong();
  }
}
