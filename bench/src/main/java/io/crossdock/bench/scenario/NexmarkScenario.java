package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventTopic;
import io.crossdock.bench.stream.Nexmark;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lets one view at a time read a backlog, and compares it with its batch query. */
@Command(name = "nexmark", description = "Measure the Nexmark queries in events per CPU-second.")
final class NexmarkScenario extends BenchmarkCommand {
  private static final int PARTITION_COUNT = 4;
  private static final int EVENTS_PER_FLUSH = 100_000;

  /** The density of the event times, which sets the size of windows and sessions. */
  private static final int EVENTS_PER_SECOND = 10_000;

  @Option(names = "--events", paramLabel = "N", description = "The size of the backlog.")
  private long eventCount;

  @Option(names = "--queries", paramLabel = "REGEX", description = "The names of the queries.")
  private String queryPattern = ".*";

  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each query.")
  private int roundCount;

  private final ScenarioReport report = new ScenarioReport();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    Map<String, String> queries = Nexmark.loadQueries();
    queries.keySet().removeIf(name -> !name.matches(queryPattern));
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient()) {
      List<EventTopic> topics = new ArrayList<>();

      try {
        for (String topic : Nexmark.COLUMNS_BY_SOURCE.keySet()) {
          topics.add(
              EventTopic.create(cluster.getBootstrapServers(), topic, PARTITION_COUNT, Map.of()));
        }
        sendEvents(cluster.getBootstrapServers());
        client.executeSql("SET search_path = nexmark");

        for (int round = 1; round <= roundCount; round++) {
          for (Map.Entry<String, String> query : queries.entrySet()) {
            // The CPU time of a job includes that of the earlier views of its sources.
            client.executeSql("CREATE SCHEMA nexmark");
            for (String statement : Nexmark.listSetupStatements(cluster.getBootstrapServers())) {
              client.executeSql(statement);
            }
            measureView(client, query.getKey(), query.getValue(), round);
            for (String source : Nexmark.COLUMNS_BY_SOURCE.keySet()) {
              client.executeSql("DROP SOURCE " + source);
            }
            client.executeSql("DROP SCHEMA nexmark CASCADE");
          }
        }
      } finally {

        topics.forEach(EventTopic::close);
      }
    }
    return report;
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

  private void measureView(SqlClient client, String name, String query, int round)
      throws SQLException, InterruptedException {
    RunClock clock = new RunClock();
    client.executeSql("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
    String isCurrent =
        "SELECT coalesce(bool_and(coalesce(committed_offset = end_offset AND checkpoint_id IS NOT NULL, false)), false)::integer FROM system.source_offsets WHERE view_name = '%s'"
            .formatted(name);
    String job =
        "SELECT cpu_ms, (state = 'failed')::integer FROM system.jobs WHERE name = '%s'"
            .formatted(name);
    while (client.executeSql(isCurrent).getLong(0, 0) == 0) {
      if (client.executeSql(job).getLong(0, 1) != 0) {
        throw new SQLException("the view %s has failed".formatted(name));
      }
      Thread.sleep(200);
    }
    double rate = (double) eventCount * 1000 / (double) client.executeSql(job).getLong(0, 0);
    Progress.printStep("%s: %,.0f events per CPU-second, %.1f s", name, rate, clock.getSeconds());
    report.addFigure("%s, round %d (events per CPU-second)".formatted(name, round), rate);
    if (round == roundCount) {
      String digest =
          "SELECT count(*) || ' rows, ' || coalesce(sum(translate(left(md5(r::text), 12), 'abcdef', '123456')::bigint), 0) FROM (%s) r";
      List<String> actual =
          client.mapRows(digest.formatted("TABLE " + name), row -> row.getString(1));
      List<String> expected = client.mapRows(digest.formatted(query), row -> row.getString(1));
      report
          .checks()
          .add(
              Check.of(
                  name + " equals its batch query",
                  actual.getFirst(),
                  actual.equals(expected)
                      ? List.of()
                      : List.of("expected " + expected.getFirst())));
    }
    client.executeSql("DROP MATERIALIZED VIEW " + name);
  }
}
