package io.crossdock.bench.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import java.io.IOException;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;

/**
 * Queries that repeat a few aggregations over sliding ranges that end now, and their oracle. The
 * sink's table continues the history, so each range has the end of the history and all of that
 * table. An expected result adds DuckDB's totals for the first to those of the replayed events.
 */
public final class DashboardLoad {
  public static final String QUERY_CLASS = "dashboard";

  private static final List<Integer> RANGE_HOURS = List.of(1, 24, 7 * 24, 30 * 24);
  private static final int ROW_LIMIT = 1000;
  private static final LocalDateTime HISTORY_END =
      FreightModel.FIRST_DAY.plusDays(FreightModel.DAY_COUNT).atStartOfDay();

  private record Totals(long eventCount, long valueSum) {
    Totals addTotals(Totals other) {
      return new Totals(eventCount + other.eventCount, valueSum + other.valueSum);
    }
  }

  private record TileRange(DashboardTile tile, int hourCount) {
    String formatStart(long second) {
      return "TIMESTAMP '%s'"
          .formatted(
              QueryRenderer.TIMESTAMP_FORMAT.format(
                  HISTORY_END.minusHours(hourCount).plusSeconds(second)));
    }

    String formatHistory(long second) {
      return "SELECT * FROM shipment_events WHERE event_time >= " + formatStart(second);
    }
  }

  private record Refresh(TileRange range, long second) {}

  /** Events of the history that are in a range up to {@code lastSecond} of the run. */
  private record HistoryGroup(String label, Totals totals, long lastSecond) {}

  private final long endSecond;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final Map<Query, Refresh> refreshes = new HashMap<>();
  private final Map<TileRange, List<HistoryGroup>> historyGroups = new HashMap<>();
  private final Map<DashboardTile, Map<String, String>> labelsByKey = new HashMap<>();
  private final IdentityHashMap<DashboardTile, Map<Object, Totals>> streamTotals =
      new IdentityHashMap<>();

  /** Draws Poisson arrivals before {@code endSeconds}; none if {@code queriesPerSecond} is 0. */
  public DashboardLoad(long seed, double queriesPerSecond, double endSeconds) {
    endSecond = (long) endSeconds;
    Random random = new Random(seed);
    for (double seconds :
        OpenLoopDriver.drawArrivalTimes(random.nextLong(), queriesPerSecond, endSeconds)) {
      DashboardTile tile = DashboardTile.TILES.get(random.nextInt(DashboardTile.TILES.size()));
      TileRange range = new TileRange(tile, RANGE_HOURS.get(random.nextInt(RANGE_HOURS.size())));
      // The last column identifies the checkpoint that the query has read.
      String sql =
          "SELECT %s, (SELECT count(*) FROM stream_history) %s GROUP BY %s ORDER BY 2 DESC, 1 LIMIT %d"
              .formatted(
                  tile.formatColumns(),
                  tile.formatInput(
                      range.formatHistory((long) seconds)
                          + " UNION ALL SELECT * FROM stream_history"),
                  tile.labelSql(),
                  ROW_LIMIT);
      Query query =
          new Query("dashboard_%s_%dh".formatted(tile.name(), range.hourCount()), QUERY_CLASS, sql);
      arrivals.add(new Arrival(seconds, query));
      refreshes.put(query, new Refresh(range, (long) seconds));
      streamTotals.putIfAbsent(tile, new HashMap<>());
    }
  }

  public List<Arrival> getArrivals() {
    return arrivals;
  }

  /** Prepares the expected results, with one query on the history per tile and range. */
  public void computeHistoryTotals(DuckDb oracle) throws SQLException, IOException {
    for (TileRange range : refreshes.values().stream().map(Refresh::range).distinct().toList()) {
      DashboardTile tile = range.tile();
      QueryResult result =
          oracle.getExpectedResult(
              "SELECT %s, least(%d, date_sub('second', %s, event_time)) %s GROUP BY 1, 4"
                  .formatted(
                      tile.formatColumns(),
                      endSecond,
                      range.formatStart(0),
                      tile.formatInput(range.formatHistory(0))));
      List<HistoryGroup> groups = new ArrayList<>();
      for (int row = 0; row < result.rows().size(); row++) {
        groups.add(
            new HistoryGroup(
                result.getText(row, 0),
                new Totals(result.getLong(row, 1), result.getLong(row, 2)),
                result.getLong(row, 3)));
      }
      historyGroups.put(range, groups);
      if (tile.dimension() != null && !labelsByKey.containsKey(tile)) {
        labelsByKey.put(tile, readLabels(oracle, tile.dimension(), tile.labelSql()));
      }
    }
  }

  private static Map<String, String> readLabels(
      DuckDb oracle, DashboardTile.Dimension dimension, String labelSql)
      throws SQLException, IOException {
    QueryResult result =
        oracle.getExpectedResult(
            "SELECT %s, %s FROM %s".formatted(dimension.keyColumn(), labelSql, dimension.table()));
    Map<String, String> labels = new HashMap<>();
    for (int row = 0; row < result.rows().size(); row++) {
      labels.put(result.getText(row, 0), result.getText(row, 1));
    }
    return labels;
  }

  /** Adds an event of the sink's table to the state that the observations are compared with. */
  void addEvent(ShipmentEvent event) {
    streamTotals.forEach((tile, totalsByLabel) -> {
      if (tile.condition().test(event)) {
        totalsByLabel.merge(
            findLabel(tile, tile.eventKey().apply(event)),
            new Totals(1, tile.eventValue().applyAsLong(event)),
            Totals::addTotals);
      }
    });
  }

  /** Returns {@code key} itself if the tile has no dimension. */
  private Object findLabel(DashboardTile tile, Object key) {
    return tile.dimension() == null
        ? key
        : requireNonNull(labelsByKey.get(tile)).getOrDefault(key.toString(), key.toString());
  }

  /** Returns nothing unless {@code execution} is an answered query of this load. */
  Optional<Observation> convertExecution(Execution execution) {
    Refresh refresh = refreshes.get(execution.query());
    QueryResult result = execution.result();
    if (refresh == null || result == null) {
      return Optional.empty();
    }
    OptionalLong eventCount =
        result.rows().isEmpty() ? OptionalLong.empty() : OptionalLong.of(result.getLong(0, 3));
    return Optional.of(
        new Observation(
            ViewModel.HISTORY,
            execution,
            eventCount,
            _ -> computeExpectedResult(refresh, eventCount.orElse(0))));
  }

  private QueryResult computeExpectedResult(Refresh refresh, long streamEventCount) {
    Map<String, Totals> totalsByLabel = new HashMap<>();
    for (HistoryGroup group : requireNonNull(historyGroups.get(refresh.range()))) {
      if (group.lastSecond() >= refresh.second()) {
        totalsByLabel.merge(group.label(), group.totals(), Totals::addTotals);
      }
    }
    requireNonNull(streamTotals.get(refresh.range().tile()))
        .forEach((label, totals) ->
            totalsByLabel.merge(DashboardTile.formatKey(label), totals, Totals::addTotals));
    return QueryResult.of(
        totalsByLabel.entrySet().stream()
            .sorted(
                Comparator.<Map.Entry<String, Totals>>comparingLong(
                        entry -> -entry.getValue().eventCount())
                    .thenComparing(Map.Entry::getKey))
            .limit(ROW_LIMIT)
            .map(entry ->
                List.<Object>of(
                    entry.getKey(),
                    entry.getValue().eventCount(),
                    entry.getValue().valueSum(),
                    streamEventCount))
            .toList());
  }
}
