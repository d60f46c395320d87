package io.crossdock.protocol.stream;

import io.crossdock.plan.stream.StateFileManifest;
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
  /** Returns the part that can have keys of the selected ones of {@code count} key groups. */
  public StoredState selectKeyGroups(int count, IntPredicate isSelected) {
    BiPredicate<Integer, Integer> hasSelected =
        (first, last) -> IntStream.rangeClosed(first, last).anyMatch(isSelected);
    return new StoredState(
        files.stream()
            .filter(file ->
                hasSelected.test(
                    file.segment().getFirstKeyGroup(count), file.segment().getLastKeyGroup(count)))
            .toList(),
        ranges.stream()
            .filter(range ->
                hasSelected.test(range.getFirstKeyGroup(count), range.getLastKeyGroup(count)))
            .toList());
  }
}
