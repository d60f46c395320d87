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

/** The expected contents of a view: a dense array of measures for each window. */
final class ViewState {
  private final ViewModel view;
  private final int measureCount;
  private final NavigableMap<Long, long[]> windowsByStart = new TreeMap<>();

  /** The windows of the slide that the previous event belonged to. */
  private final long[][] currentWindows;

  private long currentSlideStart = Long.MIN_VALUE;

  ViewState(ViewModel view) {
    this.view = view;
    this.measureCount = view.measures().size();
    this.currentWindows = new long[(int) view.getWindowsPerEvent()][];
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
                  _ -> new long[view.keyCount() * view.getGroupsPerKey() * measureCount]));
    }
    int offset =
        view.getGroupIndex(view.eventKey().applyAsInt(event), event.typeIndex()) * measureCount;
    for (int index = 0; index < measureCount; index++) {
      Measure measure = view.measures().get(index);
      long value = measure.eventValue().applyAsLong(event);
      for (long[] window : currentWindows) {
        window[offset + index] = measure.combineValues(window[offset + index], value);
      }
    }
  }

  /**
   * Returns a query that summarizes each window, so that a change to any group changes the result.
   */
  static String formatDigestQuery(ViewModel view) {
    return "SELECT window_start, count(*), sum(event_count * %s), %s FROM %s GROUP BY window_start ORDER BY window_start"
        .formatted(
            view.keyColumn(),
            view.measures().stream()
                .map(Measure::formatAggregate)
                .collect(Collectors.joining(", ")),
            view.relation());
  }

  /** Returns the number of events in the state that gave {@code digest}. */
  static long countDigestEvents(ViewModel view, QueryResult digest) {
    int eventCountColumn = 3;
    return IntStream.range(0, digest.rows().size())
            .mapToLong(row -> digest.getLong(row, eventCountColumn))
            .sum()
        / view.getWindowsPerEvent();
  }

  QueryResult computeDigest() {
    List<List<Object>> rows = new ArrayList<>();
    windowsByStart.forEach((windowStart, window) -> {
      long groupCount = 0;
      long keyWeightedCount = 0;
      long[] totals = new long[measureCount];
      for (int offset = 0; offset < window.length; offset += measureCount) {
        if (window[offset] > 0) {
          groupCount++;
          keyWeightedCount += window[offset] * getKey(offset);
          for (int index = 0; index < measureCount; index++) {
            totals[index] =
                view.measures().get(index).combineValues(totals[index], window[offset + index]);
          }
        }
      }
      List<Object> row =
          new ArrayList<>(
              List.of(Measure.convertMillis(windowStart), groupCount, keyWeightedCount));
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
    for (Map.Entry<Long, long[]> entry : windowsByStart.entrySet()) {
      long[] window = entry.getValue();
      boolean isRecent = entry.getKey() >= firstWindowMillis;
      for (int offset = 0; offset < window.length; offset += measureCount) {
        viewCount += window[offset];
        if (isRecent) {
          counts[getKey(offset)] += window[offset];
          totals[getKey(offset)] += window[offset + 1];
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

  private int getKey(int offset) {
    return offset / measureCount / view.getGroupsPerKey() + 1;
  }

  /** Returns the measures of a group, all 0 if it does not exist, and removes the group. */
  long[] removeGroup(long windowStart, int key, int typeIndex) {
    long[] window = windowsByStart.get(windowStart);
    if (window == null || key < 1 || key > view.keyCount() || typeIndex < 0) {
      return new long[measureCount];
    }
    int offset = view.getGroupIndex(key, typeIndex) * measureCount;
    long[] values = Arrays.copyOfRange(window, offset, offset + measureCount);
    Arrays.fill(window, offset, offset + measureCount, 0);
    return values;
  }

  long countGroups() {
    return windowsByStart.values().stream()
        .mapToLong(window ->
            IntStream.range(0, window.length / measureCount)
                .filter(group -> window[group * measureCount] > 0)
                .count())
        .sum();
  }
}
