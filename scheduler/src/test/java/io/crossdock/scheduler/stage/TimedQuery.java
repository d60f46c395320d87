package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.JobCounters;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client of one simulated query, and what was measured of it. Times are in seconds. */
final class TimedQuery {
  final QueryModel model;
  final double submitTime;
  final long expectedRowCount;

  /** By stage, the time since the submission at which each worker finished its last task. */
  final Map<Integer, Map<String, Double>> endTimesByStage = new TreeMap<>();

  long scannedRowCount;
  long requestCount;

  /** The rows that another worker than their first replica has scanned. */
  long movedRowCount;

  double latency = Double.POSITIVE_INFINITY;
  @Nullable JobCounters counters;

  TimedQuery(QueryModel model, double submitTime, long expectedRowCount) {
    this.model = model;
    this.submitTime = submitTime;
    this.expectedRowCount = expectedRowCount;
  }

  boolean isFinished() {
    return counters != null;
  }

  /** Returns the time at which {@code fraction} of the workers had finished the stage. */
  double findEndTime(int stageId, double fraction) {
    return findQuantile(endTimesByStage.get(stageId).values().stream(), fraction);
  }

  static double findQuantile(Stream<Double> values, double fraction) {
    List<Double> sorted = values.sorted().toList();
    return sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1));
  }
}
