package io.crossdock.faulttests.promises;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes the expected rows of a stream output for one partition. */
final class StreamModel {
  private static final class Group {
    long eventCount;
    long sequenceSum;
    final BitSet distinctValues = new BitSet();
  }

  private final StreamOutput output;
  private final int partition;
  private final Map<Long, Group> groups = new HashMap<>();
  private long appliedCount;

  StreamModel(StreamOutput output, int partition) {
    this.output = output;
    this.partition = partition;
  }

  /** Returns sorted rows. Calls with increasing {@code prefixLength} apply each event once. */
  List<String> computeRows(long prefixLength) {
    if (prefixLength < appliedCount) {
      groups.clear();
      appliedCount = 0;
    }
    for (; appliedCount < prefixLength; appliedCount++) {
      Event event = new Event(partition, appliedCount);
      Group group = groups.computeIfAbsent(output.computeGroupId(event), _ -> new Group());
      group.eventCount++;
      group.sequenceSum += event.sequence();
      group.distinctValues.set(Math.toIntExact(output.computeDistinctValue(event)));
    }
    return groups.entrySet().stream()
        .map(entry ->
            "%d|%d|%d|%d|%d"
                .formatted(
                    partition,
                    entry.getKey(),
                    entry.getValue().eventCount,
                    entry.getValue().sequenceSum,
                    entry.getValue().distinctValues.cardinality()))
        .sorted()
        .toList();
  }
}
