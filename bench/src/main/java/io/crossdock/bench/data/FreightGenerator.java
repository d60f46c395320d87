package io.crossdock.bench.data;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;

/** Writes the freight tables as zstd Parquet with DuckDB. The rows depend only on the model. */
public final class FreightGenerator {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int SHIPMENTS_PER_PLAN_FILE = 2_000_000;

  private final FreightModel model;
  private final DuckDBConnection database;
  private final Path outputDirectory;

  private FreightGenerator(FreightModel model, DuckDBConnection database, Path outputDirectory) {
    this.model = model;
    this.database = database;
    this.outputDirectory = outputDirectory;
  }

  /** Returns the dataset below {@code dataRoot}, which is generated on first use. */
  public static Dataset openDataset(Path dataRoot, FreightModel model)
      throws IOException, SQLException, InterruptedException {
    return Dataset.openOrGenerate(
        dataRoot.resolve(formatDatasetName(model)),
        SqlResources.readStatements("freight/schema.sql"),
        outputDirectory -> writeShard(model, Shard.ALL, outputDirectory));
  }

  public static String formatDatasetName(FreightModel model) {
    return "freight-scale-" + model.scale() + "-seed-" + model.seed();
  }

  /** Writes a share of the dataset's files. */
  public static void writeShard(FreightModel model, Shard shard, Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    try (DuckDBConnection database = DuckDb.openDatabase(new Properties())) {
      new FreightGenerator(model, database, outputDirectory).writeTables(shard);
    }
  }

  private void writeTables(Shard shard) throws IOException, SQLException, InterruptedException {
    try (Statement statement = database.createStatement()) {
      statement.execute(SqlResources.readGeneratorMacros(model.seed()));
      statement.execute(renderSql("dimensions.sql", Map.of()));
    }
    List<Callable<Long>> writeTasks = new ArrayList<>();
    for (String table : List.of("hubs", "carriers", "customers", "routes")) {
      writeTasks.add(() -> writeFile("FROM " + table + " ORDER BY 1", table, "00000"));
    }
    // DuckDB scans range() on one thread, so the files are written concurrently.
    long shipmentCount =
        model.getShipmentsPerDay() * (FreightModel.DAY_COUNT + FreightModel.LEAD_DAY_COUNT);
    long planFileCount = Math.ceilDiv(shipmentCount, SHIPMENTS_PER_PLAN_FILE);

    for (int fileIndex = 0; fileIndex < planFileCount; fileIndex++) {
      String query =
          renderSql(
              "route_plans.sql",
              Map.of(
                  "first_shipment_id",
                  fileIndex + 1,
                  "end_shipment_id",
                  shipmentCount + 1,
                  "file_count",
                  planFileCount));
      String partName = "%05d".formatted(fileIndex);
      writeTasks.add(() -> writeFile(query, "route_plans", partName));
    }
    List<String> dayQueries =
        IntStream.range(0, FreightModel.DAY_COUNT).mapToObj(this::renderEventsQuery).toList();
    List<Long> eventCounts =
        Tasks.runInParallel(
            dayQueries.stream().<Callable<Long>>map(query -> () -> countRows(query)).toList());
    long previousEventCount = 0;
    for (int dayIndex = 0; dayIndex < dayQueries.size(); dayIndex++) {
      String query =
          "SELECT %d + row_number() OVER (ORDER BY event_time, shipment_id) AS event_id, * FROM (%s) ORDER BY event_id"
              .formatted(previousEventCount, dayQueries.get(dayIndex));
      String partName = FreightModel.FIRST_DAY.plusDays(dayIndex).toString();
      writeTasks.add(() -> writeFile(query, "shipment_events", partName));
      previousEventCount += eventCounts.get(dayIndex);
    }
    Tasks.runInParallel(shard.selectItems(writeTasks));
  }

  private String renderEventsQuery(int dayIndex) {
    return renderSql(
        "shipment_events.sql",
        Map.of(
            "first_shipment_id",
            dayIndex * model.getShipmentsPerDay() + 1,
            "end_shipment_id",
            (dayIndex + FreightModel.LEAD_DAY_COUNT + 1) * model.getShipmentsPerDay() + 1,
            "day_start_ms",
            dayIndex * DAY_MILLIS,
            "day_end_ms",
            (dayIndex + 1) * DAY_MILLIS));
  }

  private String renderSql(String fileName, Map<String, ?> fileParameters) {
    Map<String, Object> parameters = new HashMap<>(fileParameters);
    parameters.put("seed", model.seed());
    parameters.put("shipments_per_day", model.getShipmentsPerDay());
    parameters.put("first_day", FreightModel.FIRST_DAY);
    parameters.put("day_ms", DAY_MILLIS);
    parameters.put("lead_ms", FreightModel.LEAD_DAY_COUNT * DAY_MILLIS);
    parameters.put("key_stride", FreightModel.KEY_STRIDE);
    parameters.put("tracking_multiplier", FreightModel.TRACKING_MULTIPLIER);
    parameters.put("tracking_mask", FreightModel.TRACKING_MASK);
    parameters.put("hub_count", FreightModel.HUB_COUNT);
    parameters.put("route_count", FreightModel.ROUTE_COUNT);
    parameters.put("carrier_count", FreightModel.CARRIER_COUNT);
    parameters.put("customer_count", FreightModel.CUSTOMER_COUNT);
    parameters.put("region_count", FreightModel.REGIONS.size());
    parameters.put("regions", formatList(FreightModel.REGIONS));
    parameters.put("countries", formatList(FreightModel.COUNTRIES));
    parameters.put("segments", formatList(FreightModel.SEGMENTS));
    parameters.put("transport_modes", formatList(FreightModel.TRANSPORT_MODES));
    parameters.put("service_levels", formatList(FreightModel.SERVICE_LEVELS));
    parameters.put("note_causes", formatList(FreightModel.NOTE_CAUSES));
    return SqlResources.substituteParameters(
        SqlResources.readText("freight/generator/" + fileName), parameters);
  }

  private static String formatList(List<String> elements) {
    return elements.stream().map(SqlResources::quoteLiteral).toList().toString();
  }

  private long countRows(String query) throws SQLException {
    try (SqlClient client = new SqlClient(database::duplicate)) {
      return client.executeSql("SELECT count(*) FROM (" + query + ")").getLong(0, 0);
    }
  }

  private long writeFile(String query, String table, String partName)
      throws IOException, SQLException {
    Path path =
        Files.createDirectories(outputDirectory.resolve(table))
            .resolve("part-" + partName + ".parquet");
    try (Connection connection = database.duplicate();
        Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(DuckDb.formatCopy(query, path));
    }
  }
}
