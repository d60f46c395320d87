package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Queries one random day of a small table and then of a large one, while a sink commits to each.
 * The files of a day are hard links of one Parquet file, so all nodes must share a file system.
 */
@Command(
    name = "many-files",
    description = "Compare pruned queries on tables of few and many files while sinks commit.")
final class ManyFilesScenario extends BenchmarkCommand {
  private static final int SMALL_FILE_COUNT = 1000;
  private static final int FILES_PER_DAY = 100;
  private static final int ROWS_PER_FILE = 10;
  private static final int DAYS_PER_IMPORT = 100;
  private static final int EVENTS_PER_SECOND = 10;
  private static final double MAX_THINK_SECONDS = 2;
  private static final double MAX_LATENCY_RATIO = 2;
  private static final double MAX_FRESHNESS_SECONDS = 30;
  private static final LocalDate FIRST_DAY = LocalDate.of(1980, 1, 1);

  @Option(names = "--files", paramLabel = "N", description = "Data files of the large table.")
  private int fileCount;

  @Option(names = "--columns", paramLabel = "N", description = "Columns of both tables.")
  private int columnCount;

  @Option(names = "--clients", paramLabel = "N", description = "Concurrent clients.")
  private int clientCount;

  @Option(
      names = "--measured-seconds",
      paramLabel = "S",
      description = "Duration of the warm-up and of each table's queries.")
  private double measuredSeconds;

  private final ScenarioReport report = new ScenarioReport();
  private final List<String> wrongResults = new CopyOnWriteArrayList<>();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    Path fileDirectory = Files.createDirectories(outputDirectory.resolve("files")).toAbsolutePath();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        ShipmentScans scans = new ShipmentScans(cluster, seed, "2 seconds");
        SqlClient client = cluster.createClient()) {
      createTable(client, "few_files", SMALL_FILE_COUNT, fileDirectory);

      int[] smallDays = IntStream.range(0, SMALL_FILE_COUNT / FILES_PER_DAY).toArray();
      measureQueries(cluster, "few_files", smallDays);
      double smallSeconds = measureTable(cluster, scans, "few_files", smallDays);
      createTable(client, "many_files", fileCount, fileDirectory);
      int dayCount = fileCount / FILES_PER_DAY;
      // With equally many days, the workers' caches hold the queried data of both tables.
      int[] largeDays = new SplittableRandom(seed).ints(smallDays.length, 0, dayCount).toArray();
      // Shows whether the whole cluster or machine has become slower since the first measurement.
      Future<Distribution> control =
          Tasks.startTask("control", () -> measureQueries(cluster, "few_files", smallDays));
      double largeSeconds = measureTable(cluster, scans, "many_files", largeDays);
      report.addDistribution("few_files, at the same time", Tasks.awaitTask(control));
      measureTable(cluster, scans, "many_files", IntStream.range(0, dayCount).toArray());
      report.checkAtMost(
          "Median latency, many files / few files", largeSeconds / smallSeconds, MAX_LATENCY_RATIO);
      RunClock clock = new RunClock();
      client.executeSql("TRUNCATE many_files");
      report.addFigure("TRUNCATE many_files (s)", clock.getSeconds());
      report
          .checks()
          .add(Check.of("Every result is exact", "compared with the generated rows", wrongResults));
    } finally {
      LocalCluster.deleteDirectory(fileDirectory);
    }
    return report;
  }

  private void createTable(SqlClient client, String name, int tableFileCount, Path fileDirectory)
      throws IOException, SQLException {
    Progress.printStep("Importing %,d files", tableFileCount);
    client.executeSql(
        "CREATE TABLE %s (ts TIMESTAMP, %s) WITH (partitioning = 'day(ts)')"
            .formatted(name, listColumns("c# BIGINT")));
    int dayCount = tableFileCount / FILES_PER_DAY;
    double importSeconds = 0;
    for (int firstDay = 0; firstDay < dayCount; firstDay += DAYS_PER_IMPORT) {
      Path directory = Files.createDirectories(fileDirectory.resolve(name + "-" + firstDay));
      writeFiles(directory, firstDay, Math.min(dayCount, firstDay + DAYS_PER_IMPORT));
      RunClock clock = new RunClock();
      client.executeSql(
          "CALL system.add_files('%s', '%s')"
              .formatted(name, directory.toString().replace("'", "''")));
      importSeconds += clock.getSeconds();
    }
    report.addFigure("add_files of %s (s)".formatted(name), importSeconds);
    client.executeSql(
        "CREATE SINK %1$s_sink INTO %1$s AS SELECT ts, %2$s FROM %3$s"
            .formatted(name, listColumns("weight AS c#"), ShipmentScans.SOURCE));
  }

  private void writeFiles(Path directory, int firstDay, int endDay)
      throws IOException, SQLException {
    try (Connection database = DuckDb.openDatabase(new Properties());
        Statement statement = database.createStatement()) {
      for (int day = firstDay; day < endDay; day++) {
        Path file = directory.resolve(day + "-0.parquet");
        String query =
            "SELECT TIMESTAMP '%s' AS ts, %s FROM range(%d, %d)"
                .formatted(
                    FIRST_DAY.plusDays(day),
                    listColumns("range * # AS c#"),
                    day,
                    day + ROWS_PER_FILE);
        statement.execute(DuckDb.formatCopy(query, file));
        for (int index = 1; index < FILES_PER_DAY; index++) {
          Files.createLink(directory.resolve(day + "-" + index + ".parquet"), file);
        }
      }
    }
  }

  /** Replaces {@code #} with the number of each column but the timestamp. */
  private String listColumns(String template) {
    return IntStream.range(1, columnCount)
        .mapToObj(index -> template.replace("#", Integer.toString(index)))
        .collect(Collectors.joining(", "));
  }

  /** Returns the median latency in seconds. */
  private double measureTable(TargetCluster cluster, ShipmentScans scans, String name, int[] days)
      throws SQLException, InterruptedException {
    // Also waits until a new sink has read the earlier events.
    scans.loadShipments(1);
    Future<Distribution> queries =
        Tasks.startTask("queries", () -> measureQueries(cluster, name, days));
    Distribution freshness =
        scans.updateShipments(
            new RunClock(), (long) (measuredSeconds * EVENTS_PER_SECOND), EVENTS_PER_SECOND);
    Distribution latencies = Tasks.awaitTask(queries);
    String label = "%s, %d days".formatted(name, days.length);
    report.addDistribution(label, latencies);
    report.checkAtMost(
        "Append to visible in %s, maximum (s)".formatted(label),
        freshness.max(),
        MAX_FRESHNESS_SECONDS);
    return latencies.p50();
  }

  private Distribution measureQueries(TargetCluster cluster, String name, int[] days)
      throws InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Callable<DoubleStream>> clients = new ArrayList<>();
    for (int i = 0; i < clientCount; i++) {
      SplittableRandom random = seeds.split();
      clients.add(() -> runClient(cluster, name, days, random));
    }
    return Distribution.of(Tasks.runInParallel(clients).stream().flatMapToDouble(times -> times));
  }

  private DoubleStream runClient(
      TargetCluster cluster, String name, int[] days, SplittableRandom random)
      throws SQLException, InterruptedException {
    DoubleStream.Builder latencies = DoubleStream.builder();
    try (SqlClient client = cluster.createClient()) {
      client.executeSql("SELECT 1");
      for (RunClock clock = new RunClock(); clock.getSeconds() < measuredSeconds; ) {
        clock.sleepUntil(clock.getSeconds() + random.nextDouble(MAX_THINK_SECONDS));
        int day = days[random.nextInt(days.length)];
        double startSeconds = clock.getSeconds();
        QueryResult result =
            client.executeSql(
                "SELECT count(*), min(c1) FROM %s WHERE ts >= '%s' AND ts < '%s'"
                    .formatted(name, FIRST_DAY.plusDays(day), FIRST_DAY.plusDays(day + 1L)));
        latencies.add(clock.getSeconds() - startSeconds);
        result
            .findDifference(QueryResult.of(List.of(List.of(FILES_PER_DAY * ROWS_PER_FILE, day))))
            .ifPresent(wrongResults::add);
      }
    }
    return latencies.build();
  }
}
