package io.crossdock.protocol.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamStage;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The state of some key groups of a view, as of the last completed checkpoint.
 *
 * @param ranges empty unless that checkpoint has the first format version
 */
public record StoredState(List<StateFileManifest> files, List<RangeManifest> ranges) {
  /**
   * Returns the part that can have keys of the selected ones of the key groups of {@code stage}.
   */
  public StoredState selectKeyGroups(OutputSpec spec, StreamStage stage, IntPredicate isSelected) {
    int count = spec.getKeyGroupCount(stage);
    BiPredicate<Integer, Integer> hasSelected =
        (first, last) -> IntStream.rangeClosed(first, last).anyMatch(isSelected);
    return new StoredState(
        files.stream()
            .filter(file ->
                file.segment().stageId() == stage.id()
                    && hasSelected.test(
                        file.segment().getFirstKeyGroup(count),
                        file.segment().getLastKeyGroup(count)))
            .toList(),
        ranges.stream()
            .filter(range ->
                hasRehashedKeys(stage)
                    || hasSelected.test(
                        range.getFirstKeyGroup(count), range.getLastKeyGroup(count)))
            .toList());
  }

  /** The first format version hashed JSON by its text, so any range can have a key group's keys. */
  private static boolean hasRehashedKeys(StreamStage stage) {
    return requireNonNull(stage.findAggregation()).groupKeys().stream()
        .anyMatch(key -> key.type().isJson() || key.type().isNested());
  }
}
