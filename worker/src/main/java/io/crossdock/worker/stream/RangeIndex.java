package io.crossdock.worker.stream;

import io.crossdock.plan.stream.WindowLayout;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The ranges of one key group, by window. A new window joins the range before it until that has
 * enough groups, so the number of ranges, and of their files, follows the number of groups and not
 * the number of windows. Not thread-safe.
 */
final class RangeIndex {

  /** The number of parts among which the groups of a predecessor are assumed to spread evenly. */
  private static final int PREDECESSOR_PART_COUNT = 16;

  private static final int MAX_MERGED_RANGE_COUNT = 6;

  private final NavigableMap<Long, WindowRange> ranges = new TreeMap<>();
  private final WindowLayout layout;
  private final long targetGroupCount;
  private final String idPrefix;
  private long createdCount;

  /** {@code idPrefix} differs in each key group and epoch. */
  RangeIndex(WindowLayout layout, long targetGroupCount, String idPrefix) {
    this.layout = layout;
    this.targetGroupCount = targetGroupCount;
    this.idPrefix = idPrefix;
  }

  void addRange(WindowRange range) {
    ranges.put(range.firstWindow, range);
  }

  void removeRange(WindowRange range) {
    ranges.remove(range.firstWindow, range);
  }

  /** Returns the ranges that have a window before {@code window}. */
  List<WindowRange> findRangesBefore(long window) {
    return List.copyOf(ranges.headMap(window).values());
  }

  /**
   * Gives a range to each window from {@code firstRetainedWindow} on that contains one of the
   * slices, and returns those ranges.
   */
  Set<WindowRange> assignWindows(
      NavigableMap<Long, Long> groupCountsBySlice, long firstRetainedWindow) {
    Set<WindowRange> assigned = new LinkedHashSet<>();
    long nextWindow = firstRetainedWindow;
    for (Map.Entry<Long, Long> slice : groupCountsBySlice.entrySet()) {
      for (long window = Math.max(nextWindow, layout.getFirstWindow(slice.getKey()));
          window <= layout.getLastWindow(slice.getKey());
          window++) {
        assigned.add(assignWindow(window, slice.getValue()));
        nextWindow = window + 1;
      }
    }
    return assigned;
  }

  /** Returns an upper bound on the groups that the slices add to each window of {@code range}. */
  NavigableMap<Long, Long> countAddedGroups(
      WindowRange range, NavigableMap<Long, Long> groupCountsBySlice) {
    NavigableMap<Long, Long> groupCountsByWindow = new TreeMap<>();
    groupCountsBySlice
        .subMap(
            layout.getFirstSlice(range.firstWindow),
            true,
            layout.getLastSlice(range.lastWindow),
            true)
        .forEach((slice, groupCount) -> {
          long lastWindow = Math.min(range.lastWindow, layout.getLastWindow(slice));
          for (long window = Math.max(range.firstWindow, layout.getFirstWindow(slice));
              window <= lastWindow;
              window++) {
            groupCountsByWindow.merge(window, groupCount, Long::sum);
          }
        });
    return groupCountsByWindow;
  }

  /**
   * Returns true if a range of {@code groupCount} groups is so large that loading it for one event
   * is wasteful, and it can be split.
   */
  boolean isOversized(WindowRange range, long groupCount) {
    return groupCount > 4 * targetGroupCount && range.firstWindow < range.lastWindow;
  }

  /** Adds new ranges for the given windows, which no range covers, and returns them. */
  List<WindowRange> createRanges(SortedMap<Long, Long> groupCountsByWindow) {
    List<WindowRange> created = new ArrayList<>();
    groupCountsByWindow.forEach((window, groupCount) -> {
      if (created.isEmpty() || created.getLast().groupCount + groupCount > 2 * targetGroupCount) {
        created.add(createRange(window));
      }
      created.getLast().lastWindow = window;
      created.getLast().groupCount += groupCount;
    });
    return created;
  }

  /**
   * Returns the first run of adjacent candidates that has {@link #MAX_MERGED_RANGE_COUNT} ranges,
   * or at least two and cannot grow within {@code maxBytes}; otherwise no ranges. A range of more
   * than half that size is complete, so a group is merged only a few times.
   */
  List<WindowRange> findMergeableRanges(Predicate<WindowRange> isCandidate, long maxBytes) {
    List<WindowRange> run = new ArrayList<>();
    long runBytes = 0;
    for (WindowRange range : ranges.values()) {
      boolean isComplete = range.memoryBytes > maxBytes / 2;
      boolean isFull = isComplete || runBytes + range.memoryBytes > maxBytes;
      if (isFull && run.size() > 1) {
        return run;
      }
      if (isFull || !isCandidate.test(range)) {
        run.clear();
        runBytes = 0;
      }
      if (!isComplete && isCandidate.test(range)) {
        run.add(range);
        runBytes += range.memoryBytes;
      }
      if (run.size() == MAX_MERGED_RANGE_COUNT) {
        return run;
      }
    }
    return List.of();
  }

  /** Adds a range with the windows of the adjacent {@code parts}, which have been removed. */
  WindowRange createMergedRange(List<WindowRange> parts) {
    WindowRange merged = createRange(parts.getFirst().firstWindow);
    merged.lastWindow = parts.getLast().lastWindow;
    merged.groupCount = parts.stream().mapToLong(part -> part.groupCount).sum();
    return merged;
  }

  /**
   * Adds ranges that cover the windows of {@code predecessors}, which overlap each other, and
   * returns them. Requires an empty index.
   *
   * @param keyShare the largest fraction of a predecessor's groups that belongs to this key group
   */
  List<WindowRange> createSuccessors(List<WindowRange> predecessors, double keyShare) {
    SortedMap<Long, Long> groupCountsByWindow = new TreeMap<>();
    for (WindowRange source : predecessors) {
      long partCount = (long) ((double) source.groupCount * keyShare / PREDECESSOR_PART_COUNT);
      long partWidth = (source.lastWindow - source.firstWindow + 1) / PREDECESSOR_PART_COUNT;
      for (int part = 0; part < PREDECESSOR_PART_COUNT; part++) {
        groupCountsByWindow.merge(source.firstWindow + part * partWidth, partCount, Long::sum);
      }
      groupCountsByWindow.putIfAbsent(source.lastWindow, 0L);
    }
    List<WindowRange> successors = createRanges(groupCountsByWindow);
    for (int i = 1; i < successors.size(); i++) {
      successors.get(i - 1).lastWindow = successors.get(i).firstWindow - 1;
    }
    for (WindowRange source : predecessors) {
      ranges
          .subMap(ranges.floorKey(source.firstWindow), true, source.lastWindow, true)
          .values()
          .forEach(range -> range.predecessors.add(source));
    }
    successors.stream().filter(range -> range.predecessors.isEmpty()).forEach(this::removeRange);
    return List.copyOf(ranges.values());
  }

  private WindowRange assignWindow(long window, long groupCount) {
    Map.Entry<Long, WindowRange> floor = ranges.floorEntry(window);
    if (floor != null && floor.getValue().lastWindow >= window) {
      return floor.getValue();
    }
    WindowRange range =
        floor != null && floor.getValue().groupCount < targetGroupCount
            ? floor.getValue()
            : extendSuccessor(window);
    range.lastWindow = Math.max(range.lastWindow, window);
    range.groupCount += groupCount;
    return range;
  }

  /** Keeps the ranges few when events arrive in descending order of time. */
  private WindowRange extendSuccessor(long window) {
    Map.Entry<Long, WindowRange> higher = ranges.higherEntry(window);
    if (higher == null || higher.getValue().groupCount >= targetGroupCount) {
      return createRange(window);
    }
    WindowRange range = higher.getValue();
    removeRange(range);
    range.firstWindow = window;
    addRange(range);
    return range;
  }

  private WindowRange createRange(long window) {
    WindowRange range = new WindowRange(idPrefix + createdCount++, window);
    addRange(range);
    return range;
  }
}
