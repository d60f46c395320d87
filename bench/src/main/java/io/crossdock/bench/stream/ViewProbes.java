package io.crossdock.bench.stream;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.runtime.RunClock;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Queries on the views of a running workload, which checks their results. Thread-safe. */
public final class ViewProbes {
  private static final double QUERY_TIMEOUT_SECONDS = 90;

  // A query on recent windows reads the events that were written between these times ago.
  private static final long RECENT_START_SECONDS = 30;
  private static final long RECENT_END_SECONDS = 20;

  private final EventSettings settings;
  private final RunClock clock;
  private final LongSupplier visibleEventCount;
  private final List<Observation> observations = new CopyOnWriteArrayList<>();
  private final List<Execution> failedQueries = new CopyOnWriteArrayList<>();

  ViewProbes(EventSettings settings, RunClock clock, LongSupplier visibleEventCount) {
    this.settings = settings;
    this.clock = clock;
    this.visibleEventCount = visibleEventCount;
  }

  /** Summarizes all windows of {@code view}. */
  void queryAllWindows(SqlClient client, ViewModel view) {
    recordDigest(view, getFullScope(), runDigestQuery(client, view, getFullScope()));
  }

  /**
   * Summarizes the windows of a constant number of recent events, in each view. Requires an event
   * time that is so accelerated that no later event changes them.
   */
  public List<Execution> queryRecentWindows(SqlClient client) {
    long visibleCount = visibleEventCount.getAsLong();
    long rate = settings.eventsPerSecond();
    List<Execution> executions = new ArrayList<>();
    if (visibleCount >= RECENT_START_SECONDS * rate) {
      // The bounds are whole seconds, as in the query's text.
      DigestScope scope =
          new DigestScope(
              settings.getScheduledMillis(visibleCount - RECENT_START_SECONDS * rate) / 1000 * 1000,
              settings.getScheduledMillis(visibleCount - RECENT_END_SECONDS * rate) / 1000 * 1000,
              true);
      for (ViewModel view : ViewModel.VIEWS) {
        executions.add(runDigestQuery(client, view, scope));
        recordDigest(view, scope, executions.getLast());
      }
    }
    return executions;
  }

  /** Starts a query on a view, and fetches all rows but the first at {@code endSeconds}. */
  public void holdOpenResult(SqlClient client, double endSeconds)
      throws SQLException, InterruptedException {
    ViewModel view = ViewModel.HUB_ACTIVITY;
    Query query =
        new Query("open_result", "check", ViewState.formatDigestQuery(view, getFullScope()));
    client.getConnection().setAutoCommit(false);
    double startSeconds = clock.getSeconds();
    try (Statement statement = client.getConnection().createStatement()) {
      statement.setFetchSize(1);
      try (ResultSet rows = statement.executeQuery(query.sql())) {
        double firstRowSeconds = clock.getSeconds();
        clock.sleepUntil(endSeconds);
        recordDigest(
            view,
            getFullScope(),
            new Execution(query, startSeconds, firstRowSeconds, QueryResult.readFrom(rows), null));
      }
    }
  }

  /** Returns how many of the first {@code eventCount} events are late, in a window of the run. */
  public long countLateEventsAfterStart(long eventCount) {
    return Stream.generate(new EventGenerator(settings)::generateEvent)
        .limit(eventCount)
        .filter(event ->
            event.eventMillis() >= settings.startMillis()
                && event.eventMillis()
                    <= settings.getScheduledMillis(event.eventId()) - settings.lateMillis())
        .count();
  }

  /** Returns the latencies of the queries on each view that started after {@code startSeconds}. */
  public Map<String, Distribution> summarizeLatencies(double startSeconds) {
    return observations.stream()
        .filter(observation -> observation.execution().startSeconds() >= startSeconds)
        .collect(
            Collectors.groupingBy(
                observation -> observation.view().jobName(),
                TreeMap::new,
                Collectors.collectingAndThen(
                    Collectors.mapping(Observation::execution, Collectors.toList()),
                    executions -> Distribution.ofLatencies(executions.stream()))));
  }

  List<Observation> getObservations() {
    return observations;
  }

  List<String> listFailures() {
    return failedQueries.stream()
        .map(execution -> execution.query().name() + " failed: " + execution.error())
        .toList();
  }

  private DigestScope getFullScope() {
    return settings.timeAcceleration() > 1 ? DigestScope.EACH_DAY : DigestScope.EACH_WINDOW;
  }

  private Execution runDigestQuery(SqlClient client, ViewModel view, DigestScope scope) {
    Query query =
        new Query("digest_" + view.jobName(), "check", ViewState.formatDigestQuery(view, scope));
    double startSeconds = clock.getSeconds();
    return Execution.runQuery(
        client, query, clock, startSeconds, startSeconds + QUERY_TIMEOUT_SECONDS);
  }

  private void recordDigest(ViewModel view, DigestScope scope, Execution execution) {
    QueryResult digest = execution.result();
    if (digest == null) {
      failedQueries.add(execution);
      return;
    }
    observations.add(
        new Observation(
            view,
            execution,
            scope.equals(getFullScope())
                ? OptionalLong.of(ViewState.countDigestEvents(view, digest))
                : OptionalLong.empty(),
            state -> state.computeDigest(scope)));
  }
}
