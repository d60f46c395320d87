package io.crossdock.streaming.placement;

import com.google.common.collect.Maps;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the workers of one epoch that cannot reach a source which another worker reaches. Not
 * thread-safe.
 */
public final class KafkaReachability {
  /**
   * After an outage of Kafka itself, a worker's last request can still take one timeout to fail.
   */
  private static final long CONFIRMATION_MILLIS = KafkaSettings.REQUEST_TIMEOUT_MILLIS + 2_000;

  private final Map<Integer, Long> firstFailureMillis = new HashMap<>();

  /** Returns the indexes of the workers to avoid, given the reports of a checkpoint. */
  public Set<Integer> findIsolatedWorkers(
      List<StreamReport.SourceCheckpointed> reports, long nowMillis) {
    Set<String> reachableIds = new HashSet<>();
    reports.forEach(report ->
        reachableIds.addAll(
            Maps.filterValues(report.reachability(), Boolean::booleanValue).keySet()));
    for (StreamReport.SourceCheckpointed report : reports) {
      if (reachableIds.stream()
          .allMatch(sourceId -> report.reachability().getOrDefault(sourceId, true))) {
        firstFailureMillis.remove(report.workerIndex());
      } else {
        firstFailureMillis.putIfAbsent(report.workerIndex(), nowMillis);
      }
    }
    return Set.copyOf(
        Maps.filterValues(firstFailureMillis, millis -> nowMillis - millis >= CONFIRMATION_MILLIS)
            .keySet());
  }
}
