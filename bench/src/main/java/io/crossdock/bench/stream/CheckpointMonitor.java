package io.crossdock.bench.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Polls {@code system.source_offsets} and records each change of a view's offsets. Thread-safe. */
final class CheckpointMonitor {
  private static final double POLL_INTERVAL_SECONDS = 0.2;
  private static final double ERROR_BACKOFF_SECONDS = 1;

  private record OffsetRow(String viewName, long checkpointId, int partition, long offset) {}

  private final String offsetsQuery;
  private final int partitionCount;
  private final Map<ViewModel, List<Checkpoint>> checkpointsByView = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();
  private double previousPollSeconds;

  CheckpointMonitor(List<ViewModel> views, String topic, int partitionCount) {
    this.offsetsQuery =
        "SELECT view_name, checkpoint_id, partition_id, committed_offset FROM system.source_offsets WHERE topic = "
            + SqlResources.quoteLiteral(topic);
    this.partitionCount = partitionCount;
    Checkpoint emptyCheckpoint =
        new Checkpoint(
            -1, new long[partitionCount], Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY);
    views.forEach(view -> checkpointsByView.put(view, new ArrayList<>(List.of(emptyCheckpoint))));
  }

  void pollUntil(BooleanSupplier isFinished, SqlClient client, RunClock clock)
      throws InterruptedException {
    while (!isFinished.getAsBoolean()) {
      double pollSeconds = clock.getSeconds();
      try {
        // The view's name may be qualified by its schema.
        List<OffsetRow> rows =
            client.mapRows(
                offsetsQuery,
                row ->
                    new OffsetRow(
                        row.getString(1).replaceFirst(".*\\.", ""),
                        row.getLong(2),
                        row.getInt(3),
                        row.getLong(4)));
        recordPoll(rows, pollSeconds, clock.getSeconds());
        clock.sleepUntil(pollSeconds + POLL_INTERVAL_SECONDS);
      } catch (SQLException exception) {
        Progress.printStep("Cannot read system.source_offsets: %s", exception);
        clock.sleepUntil(pollSeconds + ERROR_BACKOFF_SECONDS);
      }
    }
  }

  private synchronized void recordPoll(
      List<OffsetRow> rows, double startSeconds, double endSeconds) {
    checkpointsByView.forEach((view, checkpoints) -> {
      long[] offsets = new long[partitionCount];
      long checkpointId = -1;
      for (OffsetRow row : rows) {
        if (row.viewName().equals(view.jobName())) {
          offsets[row.partition()] = Math.max(0, row.offset());
          checkpointId = row.checkpointId();
        }
      }
      long[] previousOffsets = checkpoints.getLast().offsets();
      if (IntStream.range(0, partitionCount)
          .anyMatch(partition -> offsets[partition] < previousOffsets[partition])) {
        failures.add(
            "the committed offsets of %s decreased from %s to %s"
                .formatted(
                    view.jobName(), Arrays.toString(previousOffsets), Arrays.toString(offsets)));
      } else if (!Arrays.equals(offsets, previousOffsets)
          || checkpointId != checkpoints.getLast().checkpointId()) {
        checkpoints.add(new Checkpoint(checkpointId, offsets, previousPollSeconds, endSeconds));
      }
    });
    previousPollSeconds = startSeconds;
  }

  /** Returns the checkpoints in order. The first is the empty state. */
  synchronized List<Checkpoint> listCheckpoints(ViewModel view) {
    return List.copyOf(requireNonNull(checkpointsByView.get(view)));
  }

  /** Returns the number of events that are visible in the view that is furthest behind. */
  synchronized long getVisibleEventCount() {
    return checkpointsByView.values().stream()
        .mapToLong(checkpoints -> checkpoints.getLast().getEventCount())
        .min()
        .orElse(0);
  }

  synchronized List<String> listFailures() {
    return List.copyOf(failures);
  }
}
