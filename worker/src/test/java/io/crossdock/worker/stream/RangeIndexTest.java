package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.stream.WindowLayout;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private final RangeIndex index = new RangeIndex(WindowLayout.ofSlices(1, 3), 100, "");

  private List<String> assignSlices(long firstRetainedWindow, long groupCount, long... slices) {
    NavigableMap<Long, Long> counts = new TreeMap<>();
    Arrays.stream(slices).forEach(slice -> counts.put(slice, groupCount));
    return formatRanges(index.assignWindows(counts, firstRetainedWindow));
  }

  private static List<String> formatRanges(Collection<WindowRange> ranges) {
    return ranges.stream().map(range -> range.firstWindow + ".." + range.lastWindow).toList();
  }

  @Test
  void startsRangeOnlyWhenNeighboursAreFull() {
    assertThat(assignSlices(Long.MIN_VALUE, 50, 10, 12))
        .containsExactly("8..9", "10..11", "12..12");
    assertThat(assignSlices(Long.MIN_VALUE, 1, 9, 1000))
        .containsExactly("7..7", "8..9", "12..1000");
    assertThat(assignSlices(Long.MIN_VALUE, 1, -500, 500)).containsExactly("-502..7", "12..1000");
  }

  @Test
  void skipsExpiredWindows() {
    assertThat(assignSlices(10, 1, 5, 11)).containsExactly("10..11");
    assertThat(index.findRangesBefore(10)).isEmpty();
    assertThat(index.findRangesBefore(11)).hasSize(1);
  }

  @Test
  void splitsIntoRangesThatAreNotOversized() {
    List<WindowRange> parts =
        index.createRanges(new TreeMap<>(Map.of(1L, 90L, 2L, 90L, 3L, 5000L, 4L, 1L, 900L, 1L)));
    assertThat(formatRanges(parts)).containsExactly("1..2", "3..3", "4..900");
    assertThat(parts).noneMatch(part -> index.isOversized(part, part.groupCount));
  }

  @Test
  void mergesAdjacentCandidatesOnceTheRunCannotGrow() {
    long[] sizes = {10, 60, 10, 10, 10, 30, 30, 30, 30, 10};
    for (int window = 0; window < sizes.length; window++) {
      WindowRange range = new WindowRange("", window);
      range.memoryBytes = sizes[window];
      index.addRange(range);
    }
    assertThat(formatRanges(index.findMergeableRanges(range -> range.firstWindow != 3, 100)))
        .containsExactly("4..4", "5..5", "6..6", "7..7");
    assertThat(index.findMergeableRanges(range -> range.firstWindow > 6, 100)).isEmpty();
    assertThat(index.findMergeableRanges(_ -> true, 1000)).hasSize(6);
  }
}
