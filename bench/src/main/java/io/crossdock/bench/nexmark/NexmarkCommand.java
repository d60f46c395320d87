package io.crossdock.bench.nexmark;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.cluster.ThreadTimes;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventProducer;
import io.crossdock.bench.stream.EventSettings;
import io.crossdock.bench.stream.EventTopic;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lets one query at a time read a backlog, alternately on the cluster and on Flink. */
@Command(
    name = NexmarkCommand.NAME,
    description = "Measure streaming queries in events per CPU-second, beside Flink.")
public final class NexmarkCommand extends BenchmarkCommand {
  public static final String NAME = "nexmark";

  private static final String FREIGHT = "freight";
  private static final String FREIGHT_TOPIC = "shipment";
  private static final String CHAIN = "chain";
  private static final Pattern VIEW_PATTERN =
      Pattern.compile("CREATE MATERIALIZED VIEW (\\w+) AS (.*)");
  private static final int PARTITION_COUNT = 4;
  private static final int EVENTS_PER_FLUSH = 100_000;

  // The density of the event times sets the size of windows and sessions.
  private static final int EVENTS_PER_SECOND = 10_000;
  private static final int FREIGHT_EVENTS_PER_SECOND = 400_000;

  @Option(names = "--events", paramLabel = "N", description = "The size of the backlog.")
  private long eventCount;

  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Selects among q0 to q22, freight and chain (default: all).")
  private String queryPattern = ".*";

  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each query.")
  private int roundCount;

  @Option(
      names = "--flink",
      paramLabel = "DIRECTORY",
      description = "Also measure Flink, from this build of bench/flink.")
  private @Nullable Path flinkDirectory;

  @Option(
      names = "--flink-setting",
      paramLabel = "NAME=VALUE",
      description = "Overrides a setting of Flink; repeatable.")
  private Map<String, String> flinkSettings = new HashMap<>();

  @Option(
      names = "--verify",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether the last round checks the results (default: true).")
  private boolean verifiesResults = true;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    NexmarkReport report = new NexmarkReport(eventCount);
    clusterOptions.addJvmOption(ThreadTimes.FIXED_COMPILER_THREADS);
    flinkSettings.putIfAbsent("parallelism.default", Integer.toString(PARTITION_COUNT));
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient();
        Closer topics = Closer.create();
        FlinkPeer flink =
            flinkDirectory == null
                ? null
                : new FlinkPeer(
                    flinkDirectory,
                    outputDirectory,
                    cluster.getCpus().engineCpus(),
                    cluster.getBootstrapServers(),
                    flinkSettings)) {
      List<ProcessHandle> processes =
          cluster.getLocalCluster().listNodes().stream()
              .filter(node -> Set.of("master", "worker").contains(node.role()))
              .flatMap(node -> node.findProcess().stream())
              .toList();
      List<Workload> workloads =
          new ArrayList<>(prepareNexmark(cluster.getBootstrapServers(), topics));
      if (FREIGHT.matches(queryPattern)) {
        workloads.add(prepareFreight(cluster.getBootstrapServers(), topics));
      }
      for (int round = 1; round <= roundCount; round++) {
        for (Workload workload : workloads) {
          FlinkPeer peer = workload.flinkViews().isEmpty() ? null : flink;
          if (peer != null) {
            addMeasurement(
                report.flink(), "Flink", workload, peer.measureViews(workload.flinkViews()));
          }
          try (BacklogViews views = new BacklogViews(client, workload.views())) {
            views.createViews(workload.setupStatements());
            addMeasurement(
                report.crossdock(), "Crossdock", workload, views.measureViews(processes));
            if (verifiesResults && round == roundCount) {
              verifyViews(report.checks(), workload, views, peer);
            }
          }
        }
      }
      if (CHAIN.matches(queryPattern)) {
        report
            .freshness()
            .put(CHAIN, SinkFreshness.measureFreshness(client, cluster.getBootstrapServers()));
      }
    }
    return report;
  }

  /**
   * The views of one job, as queries by name. {@code flinkViews} is empty if Flink cannot run them.
   */
  private record Workload(
      String name,
      List<String> setupStatements,
      Map<String, String> views,
      Map<String, String> flinkViews) {}

  private List<Workload> prepareNexmark(String bootstrapServers, Closer topics)
      throws InterruptedException {
    Map<String, String> flinkQueries = Nexmark.loadQueries("nexmark/flink-queries.sql");
    List<Workload> workloads =
        Nexmark.loadQueries().entrySet().stream()
            .filter(query -> query.getKey().matches(queryPattern))
            .map(query ->
                new Workload(
                    query.getKey(),
                    Nexmark.listSetupStatements(bootstrapServers),
                    Map.ofEntries(query),
                    Maps.filterKeys(flinkQueries, query.getKey()::equals)))
            .toList();
    if (!workloads.isEmpty()) {
      for (String topic : Nexmark.COLUMNS_BY_SOURCE.keySet()) {
        createTopic(bootstrapServers, topic, topics);
      }
      sendEvents(bootstrapServers);
    }
    return workloads;
  }

  private Workload prepareFreight(String bootstrapServers, Closer topics)
      throws InterruptedException {
    createTopic(bootstrapServers, FREIGHT_TOPIC, topics);
    EventProducer.writeBacklog(
        bootstrapServers,
        FREIGHT_TOPIC,
        new EventSettings(
            seed,
            FREIGHT_EVENTS_PER_SECOND,
            Instant.parse("2026-03-15T10:01:00Z").toEpochMilli(),
            1,
            0,
            0,
            0,
            PARTITION_COUNT),
        eventCount);
    List<String> statements = SqlResources.readStatements("freight/streams.sql");
    Map<String, String> views =
        statements.stream()
            .flatMap(statement -> VIEW_PATTERN.matcher(statement).results())
            .collect(ImmutableMap.toImmutableMap(view -> view.group(1), view -> view.group(2)));
    String source =
        SqlResources.substituteParameters(
            statements.getFirst(),
            Map.of("bootstrap_servers", bootstrapServers, "topic", FREIGHT_TOPIC));
    return new Workload(FREIGHT, List.of(source), views, views);
  }

  private static void createTopic(String bootstrapServers, String name, Closer topics)
      throws InterruptedException {
    EventTopic topic = EventTopic.create(bootstrapServers, name, PARTITION_COUNT, Map.of());
    topics.<Closeable>register(topic::close);
  }

  private void sendEvents(String bootstrapServers) throws InterruptedException {
    Nexmark generator = new Nexmark(seed, EVENTS_PER_SECOND);
    Map<String, Object> properties =
        Map.of("bootstrap.servers", bootstrapServers, "batch.size", 512 << 10, "linger.ms", 100);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      for (long sentCount = 0; sentCount < eventCount; sentCount += EVENTS_PER_FLUSH) {
        List<? extends Future<?>> results =
            Stream.generate(generator::generateEvent)
                .limit(Math.min(EVENTS_PER_FLUSH, eventCount - sentCount))
                .map(event -> producer.send(new ProducerRecord<>(event.topic(), event.json())))
                .toList();
        producer.flush();
        for (Future<?> result : results) {
          Tasks.awaitTask(result);
        }
      }
    }
  }

  private static void addMeasurement(
      Map<String, List<Measurement>> rounds,
      String engineName,
      Workload workload,
      Measurement measurement) {
    Progress.printStep(
        "%s on %s: %.2f CPU-seconds in %.1f s",
        workload.name(), engineName, measurement.cpuSeconds(), measurement.elapsedSeconds());
    rounds.computeIfAbsent(workload.name(), _ -> new ArrayList<>()).add(measurement);
  }

  private static void verifyViews(
      List<Check> checks, Workload workload, BacklogViews views, @Nullable FlinkPeer flink)
      throws SQLException, IOException {
    for (String name : workload.views().keySet()) {
      checks.add(views.compareWithBatchQuery(name));
      if (flink != null) {
        long rowCount = flink.countRows(name);
        checks.add(
            Check.of(
                name + " has Flink's row count",
                rowCount + " rows",
                rowCount == views.countRows(name)));
      }
    }
  }
}
