package io.crossdock.bench.profile;

import io.crossdock.bench.report.Distribution;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The durations in {@code system.checkpoints}, which are its columns that end with {@code _ms}. */
final class CheckpointPhases {
  private static final String SUFFIX = "_ms";

  private record Checkpoint(double endSeconds, Map<String, Double> secondsByPhase) {}

  private final Map<String, Checkpoint> checkpointsById = new HashMap<>();

  void addCheckpoint(ResultSet row, double endSeconds) throws SQLException {
    Map<String, Double> secondsByPhase = new LinkedHashMap<>();
    ResultSetMetaData columns = row.getMetaData();
    for (int index = 1; index <= columns.getColumnCount(); index++) {
      String name = columns.getColumnName(index);
      if (name.endsWith(SUFFIX) && row.getObject(index) != null) {
        secondsByPhase.put(
            name.substring(0, name.length() - SUFFIX.length()), row.getDouble(index) / 1e3);
      }
    }
    checkpointsById.put(
        row.getString("job_id") + "/" + row.getString("checkpoint_id"),
        new Checkpoint(endSeconds, secondsByPhase));
  }

  /** Covers the checkpoints that completed in the interval. */
  Map<String, Distribution> summarizePhases(double fromSeconds, double toSeconds) {
    Map<String, List<Double>> valuesByPhase = new LinkedHashMap<>();
    for (Checkpoint checkpoint : checkpointsById.values()) {
      if (checkpoint.endSeconds() >= fromSeconds && checkpoint.endSeconds() < toSeconds) {
        checkpoint
            .secondsByPhase()
            .forEach((phase, seconds) ->
                valuesByPhase.computeIfAbsent(phase, _ -> new ArrayList<>()).add(seconds));
      }
    }
    Map<String, Distribution> distributions = new LinkedHashMap<>();
    valuesByPhase.forEach((phase, values) ->
        distributions.put(
            phase, Distribution.of(values.stream().mapToDouble(Double::doubleValue))));
    return distributions;
  }
}
