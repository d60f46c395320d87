package io.crossdock.bench.stream;

import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.query.QueryResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The expected contents of a view: the measures of each window's groups. */
final class ViewState {
  private final ViewModel view;
  private final int measureCount;
  private final NavigableMap<Long, WindowGroups> windowsByStart = new TreeMap<>();

  /** The windows of the slide that the previous event belonged to. */
  private final WindowGroups[] currentWindows;

  private long currentSlideStart = Long.MIN_VALUE;

  ViewState(ViewModel view) {
    this.view = view;
    this.measureCount = view.measures().size();
    this.currentWindows = new WindowGroups[(int) view.getWindowsPerEvent()];
  }

  void addEvent(ShipmentEvent event) {
    long slideStart = event.eventMillis() - Math.floorMod(event.eventMillis(), view.slideMillis());
    if (slideStart != currentSlideStart) {
      currentSlideStart = slideStart;
      Arrays.setAll(
          currentWindows,
          index ->
              windowsByStart.computeIfAbsent(
                  slideStart - index * view.slideMillis(),
                  _ -> new WindowGroups(view.keyCount() * view.getGroupsPerKey(), measureCount)));
    }
    int groupIndex = view.getGroupIndex(view.eventKey().applyAsInt(event), event.typeIndex());
    for (int index = 0; index < measureCount; index++) {
      Measure measure = view.measures().get(index);
      long value = measure.eventValue().applyAsLong(event);
      for (WindowGroups window : currentWindows) {
        int slot = window.getOrAddSlot(groupIndex);
        window.setValue(slot, index, measure.combineValues(window.getValue(slot, index), value));
      }
    }
  }

  /** Returns a query that summarizes windows, so that a change to any group changes the result. */
  static String formatDigestQuery(ViewModel view, DigestScope scope) {
    return "SELECT %1$s, count(*), sum(event_count * %2$s), %3$s FROM %4$s%5$s GROUP BY %1$s ORDER BY 1"
        .formatted(
            scope.formatRowKey(),
            view.keyColumn(),
            view.measures().stream()
                .map(Measure::formatAggregate)
                .collect(Collectors.joining(", ")),
            view.relation(),
            scope.formatWhereClause());
  }

  /** Returns the number of events in the state that gave {@code digest}. */
  static long countDigestEvents(ViewModel view, QueryResult digest) {
    int eventCountColumn = 3;
    return IntStream.range(0, digest.rows().size())
            .mapToLong(row -> digest.getLong(row, eventCountColumn))
            .sum()
        / view.getWindowsPerEvent();
  }

  QueryResult computeDigest(DigestScope scope) {
    // The measures, followed by the group count and the key-weighted event count.
    NavigableMap<Long, long[]> totalsByRow = new TreeMap<>();
    windowsByStart
        .subMap(scope.firstMillis(), scope.endMillis())
        .forEach((windowStart, window) -> {
          long[] totals =
              totalsByRow.computeIfAbsent(
                  scope.getRowMillis(windowStart), _ -> new long[measureCount + 2]);
          for (int slot = 0; slot < window.getSlotCount(); slot++) {
            if (window.getValue(slot, 0) > 0) {
              totals[measureCount]++;
              totals[measureCount + 1] += window.getValue(slot, 0) * getKey(window, slot);
              for (int index = 0; index < measureCount; index++) {
                totals[index] =
                    view.measures()
                        .get(index)
                        .combineValues(totals[index], window.getValue(slot, index));
              }
            }
          }
        });
    List<List<Object>> rows = new ArrayList<>();
    totalsByRow.forEach((rowMillis, totals) -> {
      List<Object> row =
          new ArrayList<>(
              List.of(
                  Measure.convertMillis(rowMillis),
                  totals[measureCount],
                  totals[measureCount + 1]));
      for (int index = 0; index < measureCount; index++) {
        row.add(view.measures().get(index).convertToSql(totals[index]));
      }
      rows.add(row);
    });
    return QueryResult.of(rows);
  }

  /**
   * Returns an analyst's query for the busiest keys of the recent windows. Its last column, the
   * view's total, identifies the checkpoint that the query has read.
   */
  static String formatTopKeysQuery(ViewModel view, long firstWindowMillis, int keyLimit) {
    return """
    SELECT %1$s, sum(event_count) AS recent_count, %2$s AS recent_total, \
    (SELECT sum(event_count) FROM %3$s) AS view_count FROM %3$s WHERE window_start >= TIMESTAMP '%4$s' \
    GROUP BY %1$s ORDER BY recent_count DESC, %1$s LIMIT %5$d\
    """
        .formatted(
            view.keyColumn(),
            view.measures().get(1).formatAggregate(),
            view.relation(),
            QueryRenderer.TIMESTAMP_FORMAT.format(Measure.convertMillis(firstWindowMillis)),
            keyLimit);
  }

  QueryResult computeTopKeys(long firstWindowMillis, int keyLimit) {
    long[] counts = new long[view.keyCount() + 1];
    long[] totals = new long[view.keyCount() + 1];
    long viewCount = 0;
    for (Map.Entry<Long, WindowGroups> entry : windowsByStart.entrySet()) {
      WindowGroups window = entry.getValue();
      boolean isRecent = entry.getKey() >= firstWindowMillis;
      for (int slot = 0; slot < window.getSlotCount(); slot++) {
        viewCount += window.getValue(slot, 0);
        if (isRecent) {
          counts[getKey(window, slot)] += window.getValue(slot, 0);
          totals[getKey(window, slot)] += window.getValue(slot, 1);
        }
      }
    }
    Long viewCountValue = viewCount;
    return QueryResult.of(
        IntStream.range(0, counts.length)
            .filter(key -> counts[key] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(key -> -counts[key]))
            .limit(keyLimit)
            .map(key ->
                List.of(
                    key,
                    counts[key],
                    view.measures().get(1).convertToSql(totals[key]),
                    viewCountValue))
            .toList());
  }

  private int getKey(WindowGroups window, int slot) {
    return window.getGroupIndex(slot) / view.getGroupsPerKey() + 1;
  }

  /** Returns the measures of a group, all 0 if it does not exist, and removes the group. */
  long[] removeGroup(long windowStart, int key, int typeIndex) {
    WindowGroups window = windowsByStart.get(windowStart);
    if (window == null || key < 1 || key > view.keyCount() || typeIndex < 0) {
      return new long[measureCount];
    }
    int slot = window.getOrAddSlot(view.getGroupIndex(key, typeIndex));
    long[] values = new long[measureCount];
    for (int index = 0; index < measureCount; index++) {
      values[index] = window.getValue(slot, index);
      window.setValue(slot, index, 0);
    }
    return values;
  }

  long countGroups() {
    return windowsByStart.values().stream()
        .mapToLong(window ->
            IntStream.range(0, window.getSlotCount())
                .filter(slot -> window.getValue(slot, 0) > 0)
                .count())
        .sum();
  }
}
