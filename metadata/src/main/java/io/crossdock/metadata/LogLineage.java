package io.crossdock.metadata;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the history that a replica has applied. Raft compares only terms and indexes, which
 * repeat in another cluster and after a restore. So each master logs a random marker when it joins.
 *
 * @param clusterId null until the first start is applied. Unlike markers, the logs of earlier
 *     releases have it
 * @param markerIndexes the log index of each of the latest markers
 */
public record LogLineage(
    long appliedIndex, @Nullable ClusterId clusterId, Map<String, Long> markerIndexes) {
  private static final Keyspace<Marker> MARKERS = new Keyspace<>("log_markers", Marker.class);
  static final int MAX_MARKER_COUNT = 1_000;

  record Marker(String masterName) {}

  public static LogLineage readFrom(MetadataSnapshot snapshot) {
    Map<String, Long> indexes = new HashMap<>();
    for (String key : snapshot.list(MARKERS).keySet()) {
      indexes.put(key, snapshot.getVersion(MARKERS.name(), key));
    }
    return new LogLineage(snapshot.getIndex(), ClusterId.findId(snapshot).orElse(null), indexes);
  }

  public static void addMarker(MetadataTransaction transaction, String masterName) {
    if (transaction.list(MARKERS).size() >= MAX_MARKER_COUNT) {
      Map<String, Long> indexes = readFrom(transaction.getSnapshot()).markerIndexes();
      transaction.remove(
          MARKERS, Collections.min(indexes.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    transaction.put(MARKERS, UUID.randomUUID().toString(), new Marker(masterName));
  }

  /** Returns true if neither history can be a prefix of the other. */
  public boolean divergesFrom(LogLineage other) {
    return (clusterId != null && other.clusterId != null && !clusterId.equals(other.clusterId))
        || lacksMarkerOf(other)
        || other.lacksMarkerOf(this);
  }

  private boolean lacksMarkerOf(LogLineage other) {
    long firstIndex =
        markerIndexes.size() < MAX_MARKER_COUNT ? 0 : Collections.min(markerIndexes.values());
    return other.markerIndexes.entrySet().stream()
        .filter(marker -> marker.getValue() >= firstIndex && marker.getValue() <= appliedIndex)
        .anyMatch(marker -> !markerIndexes.containsKey(marker.getKey()));
  }
}
