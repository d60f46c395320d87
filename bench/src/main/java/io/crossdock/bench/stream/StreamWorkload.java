package io.crossdock.bench.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventProducer.Production;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The streaming part of a benchmark. Call create, startEvents, awaitCompletion and verifyViews. */
public final class StreamWorkload implements AutoCloseable {
  public static final String LIVE_QUERY_CLASS = "live";
  private static final int LIVE_KEY_LIMIT = 20;
  private static final long LIVE_RANGE_SECONDS = 60;

  /** How long the views may make no progress after the last event before the run ends. */
  private static final double STALL_TIMEOUT_SECONDS = 90;

  private record LiveQuery(ViewModel view, long firstWindowMillis) {}

  private record Run(
      EventSettings settings,
      long eventCount,
      RunClock clock,
      Future<Production> production,
      Future<?> polling,
      ViewProbes probes,
      Future<?> digests) {}

  private final TargetCluster cluster;
  private final StreamOptions options;
  private final List<ViewModel> views = new ArrayList<>(ViewModel.VIEWS);
  private final EventTopic topic;
  private final EventProducer producer;
  private final @Nullable RemoteProducer remoteProducer;
  private final CheckpointMonitor monitor;
  private final Map<Query, LiveQuery> liveQueries = new HashMap<>();

  private final List<Observation> dashboardObservations = new ArrayList<>();
  private Consumer<ShipmentEvent> historyListener = _ -> {};
  private @Nullable Run run;
  private volatile boolean isSamplingFinished;
  private volatile boolean isPollingFinished;

  /** Creates the topic, the source, the views and the sink. */
  public StreamWorkload(TargetCluster cluster, StreamOptions options)
      throws SQLException, InterruptedException {
    this(cluster, options, null);
  }

  /** Without a {@code remoteProducer}, this process writes the events. */
  public StreamWorkload(
      TargetCluster cluster, StreamOptions options, @Nullable RemoteProducer remoteProducer)
      throws SQLException, InterruptedException {
    if (options.eventsPerSecond < 1 || options.partitionCount < 1) {
      throw new BenchmarkException("--event-rate and --partitions must be positive");
    }
    Progress.printStep("Creating the topic, the source and the views");
    this.cluster = cluster;
    this.options = options;
    this.remoteProducer = remoteProducer;
    this.topic =
        EventTopic.create(
            cluster.getBootstrapServers(),
            remoteProducer == null
                ? EventTopic.formatName(Instant.now())
                : remoteProducer.getEventTopicName(),
            options);
    List<String> statements = new ArrayList<>(SqlResources.readStatements("freight/streams.sql"));
    if (options.hasHistorySink) {
      views.add(ViewModel.HISTORY);
      statements.addAll(SqlResources.readStatements("freight/history_sink.sql"));
    }
    try (SqlClient client = cluster.createClient()) {
      dropObjects(client);
      for (String statement : statements) {
        client.executeSql(
            SqlResources.substituteParameters(
                addOptions(statement),
                Map.of(
                    "bootstrap_servers", cluster.getBootstrapServers(), "topic", topic.getName())));
      }
    }
    this.producer =
        new EventProducer(cluster.getBootstrapServers(), topic.getName(), options.partitionCount);
    this.monitor = new CheckpointMonitor(views, topic.getName(), options.partitionCount);
  }

  /** Adds the options of the command line to a statement that creates the source or a view. */
  private String addOptions(String statement) {
    if (statement.contains("CREATE SOURCE")) {
      StringBuilder prefix = new StringBuilder("WITH (");
      if (options.sourceParallelism != null) {
        prefix.append("parallelism = %d, ".formatted(options.sourceParallelism));
      }
      if (options.checkpointIntervalSeconds != null) {
        prefix.append(
            "checkpoint_interval = '%.3f seconds', ".formatted(options.checkpointIntervalSeconds));
      }
      return statement.replace("WITH (", prefix);
    }
    for (ViewModel view : ViewModel.VIEWS) {
      Map<String, String> values = new HashMap<>();
      options.viewOptions.forEach((name, value) ->
          values.put(name.replace(view.jobName() + ".", ""), SqlResources.quoteLiteral(value)));
      values.keySet().removeIf(name -> name.contains("."));
      String prefix = "CREATE MATERIALIZED VIEW " + view.jobName();
      if (!values.isEmpty() && statement.contains(prefix)) {
        return statement.replace(
            prefix,
            prefix + " WITH (" + Joiner.on(", ").withKeyValueSeparator(" = ").join(values) + ")");
      }
    }
    return statement;
  }

  private static void dropObjects(SqlClient client) throws SQLException {
    client.executeSql("DROP SINK IF EXISTS history_sink");
    client.executeSql("DROP TABLE IF EXISTS stream_history");
    for (ViewModel view : ViewModel.VIEWS) {
      client.executeSql("DROP MATERIALIZED VIEW IF EXISTS " + view.jobName());
    }
    client.executeSql("DROP SOURCE IF EXISTS shipment_stream");
  }

  /** Starts to write {@code durationSeconds} of event time and to observe the views. */
  public void startEvents(RunClock clock, long seed, double durationSeconds, boolean isThrottled) {
    EventSettings settings =
        options.createSettings(
            seed, remoteProducer == null ? Instant.now() : remoteProducer.startTime());
    long eventCount = options.countEvents(durationSeconds);
    ViewProbes probes = new ViewProbes(settings, clock, this::getVisibleEventCount);
    run =
        new Run(
            settings,
            eventCount,
            clock,
            Tasks.startTask(
                "producer",
                () ->
                    remoteProducer == null
                        ? producer.writeEvents(settings, eventCount, isThrottled, clock)
                        : remoteProducer.awaitProduction(settings, durationSeconds, clock)),
            Tasks.startTask(
                "checkpoint-monitor",
                () -> {
                  try (SqlClient client = cluster.createClient()) {
                    monitor.pollUntil(() -> isPollingFinished, client, clock);
                    return true;
                  }
                }),
            probes,
            Tasks.startTask("view-sampler", () -> sampleDigests(probes, clock)));
  }

  /**
   * Like {@link #startEvents}, but writes all events while the views are paused. Returns the time
   * at which they resume.
   */
  public double writeBacklog(RunClock clock, long seed, double durationSeconds)
      throws SQLException, InterruptedException {
    executeForEachView("PAUSE JOB %s");
    startEvents(clock, seed, durationSeconds, false);
    Tasks.awaitTask(requireNonNull(run).production());
    executeForEachView("RESUME JOB %s");
    return clock.getSeconds();
  }

  /**
   * Runs {@code template} with the name of each view in place of {@code %s}, in one transaction.
   */
  public void executeForEachView(String template) throws SQLException {
    try (SqlClient client = cluster.createClient()) {
      client.getConnection().setAutoCommit(false);
      for (ViewModel view : ViewModel.VIEWS) {
        client.executeSql(template.replace("%s", view.jobName()));
      }
      client.getConnection().commit();
    }
  }

  /** Requires that the events have started. */
  public ViewProbes getProbes() {
    return requireNonNull(run).probes();
  }

  /** Returns the number of samples. */
  private int sampleDigests(ViewProbes probes, RunClock clock) throws InterruptedException {
    int sampleCount = 0;
    try (SqlClient client = cluster.createClient()) {
      while (!isSamplingFinished) {
        double startSeconds = clock.getSeconds();
        probes.queryAllWindows(client, views.get(sampleCount++ % views.size()));
        clock.sleepUntil(startSeconds + options.sampleIntervalSeconds);
      }
    }
    return sampleCount;
  }

  /** Returns an analyst's query on the last minute of a view or of the history table. */
  public Query renderLiveQuery(double arrivalSeconds) {
    ViewModel view = views.get(liveQueries.size() % views.size());
    long epochSecond = requireNonNull(run).settings().startMillis() / 1000 + (long) arrivalSeconds;
    long firstWindowMillis = (epochSecond - LIVE_RANGE_SECONDS) * 1000 - view.sizeMillis();
    Query query =
        new Query(
            "live_" + view.jobName(),
            LIVE_QUERY_CLASS,
            ViewState.formatTopKeysQuery(view, firstWindowMillis, LIVE_KEY_LIMIT));
    liveQueries.put(query, new LiveQuery(view, firstWindowMillis));
    return query;
  }

  /** Makes {@link #verifyViews} also check the {@code executions} of {@code dashboards}. */
  public void addDashboardChecks(DashboardLoad dashboards, List<Execution> executions) {
    historyListener = dashboards::addEvent;
    executions.forEach(
        execution -> dashboards.convertExecution(execution).ifPresent(dashboardObservations::add));
  }

  public long getVisibleEventCount() {
    return monitor.getVisibleEventCount();
  }

  /** Waits until every view shows all events, or until the views have stalled. */
  public void awaitCompletion() throws InterruptedException {
    Run currentRun = requireNonNull(run);
    RunClock clock = currentRun.clock();
    Tasks.awaitTask(currentRun.production());
    long visibleCount = -1;
    double deadlineSeconds = Double.POSITIVE_INFINITY;
    while (visibleCount < currentRun.eventCount() && clock.getSeconds() < deadlineSeconds) {
      clock.sleepUntil(clock.getSeconds() + 0.1);
      if (getVisibleEventCount() > visibleCount) {
        visibleCount = getVisibleEventCount();
        deadlineSeconds = clock.getSeconds() + STALL_TIMEOUT_SECONDS;
      }
    }
    isSamplingFinished = true;
  }

  /**
   * Checks the observed and final states of every view, and summarizes freshness.
   *
   * @param executions the analysts' queries; those from {@link #renderLiveQuery} are checked
   * @param faultSeconds infinity if there was no fault
   */
  public StreamReport verifyViews(
      List<Execution> executions, double warmupSeconds, double faultSeconds)
      throws InterruptedException {
    Run currentRun = requireNonNull(run);
    Production production = Tasks.awaitTask(currentRun.production());
    Tasks.awaitTask(currentRun.digests());
    List<Observation> observations = new ArrayList<>(currentRun.probes().getObservations());
    observations.addAll(dashboardObservations);
    isPollingFinished = true;
    Tasks.awaitTask(currentRun.polling());
    executions.forEach(execution -> convertExecution(execution).ifPresent(observations::add));

    Progress.printStep("Replaying %,d events to check the views", production.getEventCount());
    List<ViewVerifier.Verdict> verdicts =
        Tasks.runInParallel(
            views.stream()
                .<Callable<ViewVerifier.Verdict>>map(
                    view -> () -> verifyView(view, production, observations))
                .toList());
    List<String> failures = new ArrayList<>(monitor.listFailures());
    verdicts.forEach(verdict -> failures.addAll(verdict.failures()));
    failures.addAll(currentRun.probes().listFailures());

    Freshness freshness = new Freshness();
    views.forEach(view -> freshness.addView(production, monitor.listCheckpoints(view)));
    return new StreamReport(
        production.getEventCount(),
        production.maxLagSeconds(),
        freshness.summarizeDelays(seconds -> seconds >= warmupSeconds),
        freshness.summarizeHealthyDelays(
            faultSeconds, faultSeconds + StreamReport.RECOVERY_INTERVAL_SECONDS),
        freshness.measureResumption(faultSeconds),
        views.stream()
            .mapToDouble(view -> findAllVisibleSeconds(view, production))
            .max()
            .orElseThrow(),
        verdicts.stream().mapToLong(ViewVerifier.Verdict::checkedStateCount).sum(),
        verdicts.stream().mapToLong(ViewVerifier.Verdict::uncheckedStateCount).sum(),
        verdicts.stream().mapToLong(ViewVerifier.Verdict::finalGroupCount).sum(),
        failures);
  }

  private double findAllVisibleSeconds(ViewModel view, Production production) {
    return monitor.listCheckpoints(view).stream()
        .filter(checkpoint -> checkpoint.getEventCount() >= production.getEventCount())
        .mapToDouble(Checkpoint::seenSeconds)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private Optional<Observation> convertExecution(Execution execution) {
    LiveQuery liveQuery = liveQueries.get(execution.query());
    QueryResult result = execution.result();
    if (liveQuery == null || result == null) {
      return Optional.empty();
    }
    OptionalLong eventCount =
        result.rows().isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(
                result.getLong(0, result.rows().getFirst().size() - 1)
                    / liveQuery.view().getWindowsPerEvent());
    return Optional.of(
        new Observation(
            liveQuery.view(),
            execution,
            eventCount,
            state -> state.computeTopKeys(liveQuery.firstWindowMillis(), LIVE_KEY_LIMIT)));
  }

  private ViewVerifier.Verdict verifyView(
      ViewModel view, Production production, List<Observation> observations) throws SQLException {
    ViewVerifier verifier =
        new ViewVerifier(view, production.settings(), monitor.listCheckpoints(view));
    if (view.equals(ViewModel.HISTORY)) {
      verifier.addEventListener(historyListener);
    }
    verifier.checkObservations(
        observations.stream().filter(observation -> observation.view().equals(view)).toList());
    try (SqlClient client = cluster.createClient()) {
      verifier.checkFinalContents(client, production.endOffsets());
    }
    return verifier.getVerdict();
  }

  /** Drops the views before their topic, unless the user keeps the cluster to inspect it. */
  @Override
  public void close() throws SQLException {
    isSamplingFinished = true;
    isPollingFinished = true;
    producer.close();
    if (!cluster.isKept()) {
      try (topic;
          SqlClient client = cluster.createClient()) {
        dropObjects(client);
      }
    }
  }
}
