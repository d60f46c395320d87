package io.crossdock.bench.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.SqlClient;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays the events of a run, and checks one view's observed and final states against them. */
final class ViewVerifier {
  private static final int MAX_FAILURE_COUNT = 20;

  private final ViewModel view;
  private final List<Checkpoint> checkpoints;
  private final EventGenerator generator;
  private final ViewState state;
  private final long[] appliedOffsets;

  /** For each partition, the generated events that are beyond the current prefix. */
  private final List<Deque<ShipmentEvent>> pendingEvents;

  private final List<String> failures = new ArrayList<>();
  private Consumer<ShipmentEvent> eventConsumer;
  private long checkedStateCount;
  private long uncheckedStateCount;
  private long finalGroupCount;

  /**
   * The outcome for one view.
   *
   * @param uncheckedStateCount observations of a checkpoint that fell between two polls of the
   *     offsets; only their event counts were checked, against both neighbours
   */
  record Verdict(
      long checkedStateCount,
      long uncheckedStateCount,
      long finalGroupCount,
      List<String> failures) {}

  ViewVerifier(ViewModel view, EventSettings settings, List<Checkpoint> checkpoints) {
    this.view = view;
    this.checkpoints = checkpoints;
    this.generator = new EventGenerator(settings);
    this.state = new ViewState(view);
    this.eventConsumer = state::addEvent;
    this.appliedOffsets = new long[settings.partitionCount()];
    this.pendingEvents =
        Stream.<Deque<ShipmentEvent>>generate(ArrayDeque::new)
            .limit(appliedOffsets.length)
            .toList();
  }

  /** Passes each event to {@code listener} when it enters the view's state. */
  void addEventListener(Consumer<ShipmentEvent> listener) {
    eventConsumer = eventConsumer.andThen(listener);
  }

  /** Checks that each observation equals the view's query over the prefix of some checkpoint. */
  void checkObservations(List<Observation> observations) {
    NavigableMap<Integer, List<Observation>> observationsByCheckpoint = new TreeMap<>();
    for (Observation observation : observations) {
      findCheckpointIndex(observation)
          .ifPresent(index ->
              observationsByCheckpoint
                  .computeIfAbsent(index, _ -> new ArrayList<>())
                  .add(observation));
    }
    observationsByCheckpoint.forEach((index, checkpointObservations) -> {
      Checkpoint checkpoint = checkpoints.get(index);
      advanceState(checkpoint.offsets());
      for (Observation observation : checkpointObservations) {
        checkedStateCount++;
        requireNonNull(observation.execution().result())
            .findDifference(observation.expectedResult().apply(state))
            .ifPresent(difference ->
                addFailure(
                    observation,
                    "differs from checkpoint " + checkpoint.checkpointId() + ": " + difference));
      }
    });
  }

  /**
   * Identifies the checkpoint by its event count, among those that were current during the query.
   */
  private OptionalInt findCheckpointIndex(Observation observation) {
    Execution execution = observation.execution();
    int index = 0;
    while (index + 1 < checkpoints.size()
        && checkpoints.get(index + 1).seenSeconds() <= execution.startSeconds()) {
      index++;
    }
    long eventCount = observation.eventCount().orElse(checkpoints.get(index).getEventCount());
    if (eventCount < checkpoints.get(index).getEventCount()) {
      addFailure(
          observation,
          "is stale: it counts %d events after %d were committed"
              .formatted(eventCount, checkpoints.get(index).getEventCount()));
      return OptionalInt.empty();
    }
    while (index < checkpoints.size() && checkpoints.get(index).getEventCount() < eventCount) {
      index++;
    }
    if (index == checkpoints.size()
        || checkpoints.get(index).absentSeconds() > execution.endSeconds()) {
      addFailure(
          observation,
          "counts %d events, more than were committed when it ended".formatted(eventCount));
    } else if (checkpoints.get(index).getEventCount() == eventCount) {
      return OptionalInt.of(index);
    } else if (checkpoints.get(index).checkpointId()
        == checkpoints.get(index - 1).checkpointId() + 1) {
      addFailure(observation, "counts %d events, which no checkpoint has".formatted(eventCount));
    } else {
      uncheckedStateCount++;
    }
    return OptionalInt.empty();
  }

  private void advanceState(long[] offsets) {
    for (int partition = 0; partition < offsets.length; partition++) {
      Deque<ShipmentEvent> events = pendingEvents.get(partition);
      for (;
          appliedOffsets[partition] < offsets[partition] && !events.isEmpty();
          appliedOffsets[partition]++) {
        eventConsumer.accept(events.removeFirst());
      }
    }
    long missingCount = Arrays.stream(offsets).sum() - Arrays.stream(appliedOffsets).sum();
    while (missingCount > 0) {
      ShipmentEvent event = generator.generateEvent();
      int partition = ShipmentEvent.selectPartition(event.encodeKey(), offsets.length);
      if (appliedOffsets[partition] < offsets[partition]) {
        eventConsumer.accept(event);
        appliedOffsets[partition]++;
        missingCount--;
      } else {
        pendingEvents.get(partition).addLast(event);
      }
    }
  }

  /** Compares every group of the view with all events. Call it last: it consumes the state. */
  void checkFinalContents(SqlClient client, long[] endOffsets) throws SQLException {
    long[] committedOffsets = checkpoints.getLast().offsets();
    if (!Arrays.equals(committedOffsets, endOffsets)) {
      addFailure(
          "committed the offsets %s, but the topic ends at %s"
              .formatted(Arrays.toString(committedOffsets), Arrays.toString(endOffsets)));
      return;
    }
    advanceState(endOffsets);
    String measureList =
        view.measures().stream().map(Measure::expression).collect(Collectors.joining(", "));
    client.streamRows(
        "SELECT %s, window_start, window_end, %s%s FROM %s"
            .formatted(
                measureList,
                view.keyColumn(),
                view.isGroupedByType() ? ", event_type" : "",
                view.relation()),
        this::checkGroup);
    if (state.countGroups() > 0) {
      addFailure("lacks " + state.countGroups() + " groups");
    }
    long errorCount =
        client.executeSql("SELECT count(*) FROM " + view.jobName() + "_errors").getLong(0, 0);
    if (errorCount > 0) {
      addFailure("has " + errorCount + " rows in its error table");
    }
  }

  private void checkGroup(ResultSet row) throws SQLException {
    long[] actual = new long[view.measures().size()];
    for (int index = 0; index < actual.length; index++) {
      actual[index] = view.measures().get(index).readValue(row, index + 1);
    }
    long windowStart = Measure.readMillis(row, actual.length + 1);
    long windowEnd = Measure.readMillis(row, actual.length + 2);
    int key = row.getInt(actual.length + 3);
    int typeIndex =
        view.isGroupedByType()
            ? ShipmentEvent.EVENT_TYPES.indexOf(row.getString(actual.length + 4))
            : 0;
    long[] expected = state.removeGroup(windowStart, key, typeIndex);
    finalGroupCount++;
    if (expected[0] == 0
        || !Arrays.equals(expected, actual)
        || windowEnd != windowStart + view.sizeMillis()) {
      addFailure(
          "has %s for window %s to %s, key %d, type %d; expected %s (zeros: no such group, or a duplicate)"
              .formatted(
                  Arrays.toString(actual),
                  Measure.convertMillis(windowStart),
                  Measure.convertMillis(windowEnd),
                  key,
                  typeIndex,
                  Arrays.toString(expected)));
    }
  }

  private void addFailure(Observation observation, String description) {
    addFailure(
        "query %s at %.1f s %s"
            .formatted(
                observation.execution().query().name(),
                observation.execution().startSeconds(),
                description));
  }

  private void addFailure(String description) {
    if (failures.size() < MAX_FAILURE_COUNT) {
      failures.add(view.jobName() + " " + description);
    }
  }

  Verdict getVerdict() {
    return new Verdict(checkedStateCount, uncheckedStateCount, finalGroupCount, failures);
  }
}
