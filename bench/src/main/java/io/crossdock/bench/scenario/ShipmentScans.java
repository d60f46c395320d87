package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.EventTopic;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A source whose events update uniformly random shipments, and the oracle of its views. An event
 * has an array of shipments, so that few events create a large state.
 */
final class ShipmentScans implements AutoCloseable {
  /** The select list of a view by shipment, for {@link #checkTotals}. */
  static final String TOTALS =
      "shipment_id, count(*) AS scan_count, sum(weight) AS total_weight, avg(weight::DOUBLE PRECISION) AS mean_weight, max(ts) AS last_scan";

  static final String SOURCE = "shipment_scans";
  static final String UNNEST = "unnest(shipment_ids) AS s(shipment_id)";
  static final int SLIDE_SECONDS = 600;
  static final int SLIDES_PER_WINDOW = 6;

  private static final int PARTITION_COUNT = 6;
  private static final int SHIPMENTS_PER_LOAD_EVENT = 100;
  private static final double POLL_INTERVAL_SECONDS = 0.25;
  private static final Instant START_TIME = Instant.parse("2026-03-01T08:00:00Z");

  private final SqlClient client;
  private final EventTopic topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SplittableRandom random;
  private final Map<Integer, BitSet> shipmentsBySlide = new TreeMap<>();
  private short[] scanCounts = new short[0];
  private long eventCount;
  private long totalWeight;

  ShipmentScans(TargetCluster cluster, int seed, String checkpointInterval)
      throws SQLException, InterruptedException {
    String servers = cluster.getBootstrapServers();
    client = cluster.createClient();
    random = new SplittableRandom(seed);
    topic =
        EventTopic.create(
            servers, "crossdock-scans-" + System.currentTimeMillis(), PARTITION_COUNT, Map.of());
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                servers,
                "compression.type",
                "lz4",
                "batch.size",
                256 << 10,
                "linger.ms",
                20,
                "enable.metrics.push",
                false),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    client.executeSql(
        """
        CREATE SOURCE %s (ts TIMESTAMP, shipment_ids BIGINT[], weight BIGINT, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s', checkpoint_interval = '%s')\
        """
            .formatted(SOURCE, servers, topic.getName(), checkpointInterval));
  }

  /** Scans each new shipment below {@code shipmentCount} once, and waits until that is visible. */
  void loadShipments(int shipmentCount) throws SQLException, InterruptedException {
    Progress.printStep("Loading %,d shipments", shipmentCount);
    int first = scanCounts.length;
    scanCounts = Arrays.copyOf(scanCounts, shipmentCount);
    for (; first < shipmentCount; first += SHIPMENTS_PER_LOAD_EVENT) {
      int end = Math.min(shipmentCount, first + SHIPMENTS_PER_LOAD_EVENT);
      sendEvent(random.nextInt(SLIDE_SECONDS), IntStream.range(first, end).toArray());
    }
    while (countVisibleEvents() < eventCount) {
      new RunClock().sleepUntil(POLL_INTERVAL_SECONDS);
    }
  }

  /**
   * Sends {@code updateCount} events of one shipment each, from time 0 of {@code clock}, and waits
   * until they are visible. Returns the age of the oldest invisible event at each poll.
   */
  Distribution updateShipments(RunClock clock, long updateCount, double eventsPerSecond)
      throws SQLException, InterruptedException {
    Progress.printStep("Sending %,d updates", updateCount);
    long firstEvent = eventCount;
    Future<Long> sender =
        Tasks.startTask(
            "updates",
            () -> {
              for (long update = 0; update < updateCount; update++) {
                double seconds = (double) update / eventsPerSecond;
                clock.sleepUntil(seconds);
                sendEvent(SLIDE_SECONDS + (int) seconds, random.nextInt(scanCounts.length));
              }
              return updateCount;
            });
    DoubleStream.Builder ages = DoubleStream.builder();
    for (long visibleCount = 0;
        visibleCount < updateCount && sender.state() != Future.State.FAILED; ) {
      clock.sleepUntil(clock.getSeconds() + POLL_INTERVAL_SECONDS);
      double oldestSeconds = (double) visibleCount / eventsPerSecond;
      visibleCount = countVisibleEvents() - firstEvent;
      ages.add(clock.getSeconds() - oldestSeconds);
    }
    Tasks.awaitTask(sender);
    return Distribution.of(ages.build());
  }

  /** Checks a view that has one row of {@link #TOTALS} per shipment. */
  Check checkTotals(String viewName) throws SQLException {
    long weightedIdSum = 0;
    long squareSum = 0;
    for (int id = 0; id < scanCounts.length; id++) {
      weightedIdSum += (long) id * scanCounts[id];
      squareSum += (long) scanCounts[id] * scanCounts[id];
    }
    return compareRows(
        viewName,
        "SELECT count(*), sum(shipment_id * scan_count)::BIGINT, sum(scan_count * scan_count)::BIGINT, sum(total_weight)::BIGINT FROM "
            + viewName,
        List.of(List.of((long) scanCounts.length, weightedIdSum, squareSum, totalWeight)));
  }

  /** Checks a view that has the {@code shipment_count} of each hopping window. */
  Check checkDistinctCounts(String viewName) throws SQLException {
    Map<Integer, BitSet> shipmentsByWindow = new TreeMap<>();
    shipmentsBySlide.forEach((slide, shipments) -> {
      for (int window = slide - SLIDES_PER_WINDOW + 1; window <= slide; window++) {
        shipmentsByWindow.computeIfAbsent(window, _ -> new BitSet()).or(shipments);
      }
    });
    return compareRows(
        viewName,
        "SELECT shipment_count FROM %s ORDER BY window_start".formatted(viewName),
        shipmentsByWindow.values().stream()
            .map(shipments -> List.of((long) shipments.cardinality()))
            .toList());
  }

  @Override
  public void close() throws SQLException {
    try (client;
        topic) {
      producer.close(Duration.ZERO);
      client.executeSql("DROP SOURCE %s CASCADE".formatted(SOURCE));
    }
  }

  private Check compareRows(String viewName, String sql, List<List<Long>> expectedRows)
      throws SQLException {
    return Check.of(
        viewName + " is exact",
        "%,d events".formatted(eventCount),
        client.executeSql(sql).findDifference(QueryResult.of(expectedRows)).stream().toList());
  }

  private void sendEvent(int eventSeconds, int... shipmentIds) {
    int weight = random.nextInt(10_000);
    BitSet slideShipments =
        shipmentsBySlide.computeIfAbsent(eventSeconds / SLIDE_SECONDS, _ -> new BitSet());
    for (int id : shipmentIds) {
      scanCounts[id]++;
      totalWeight += weight;
      slideShipments.set(id);
    }
    String event =
        "{\"ts\":\"%s\",\"shipment_ids\":%s,\"weight\":%d}"
            .formatted(START_TIME.plusSeconds(eventSeconds), Arrays.toString(shipmentIds), weight);
    int partition = (int) (eventCount++ % PARTITION_COUNT);
    producer.send(
        new ProducerRecord<>(
            topic.getName(), partition, null, event.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the index of the first event that a view lacks. */
  private long countVisibleEvents() throws SQLException {
    List<String> errors =
        client.mapRows(
            "SELECT error FROM system.jobs WHERE kind = 'stream' AND state = 'failed'",
            row -> row.getString(1));
    if (!errors.isEmpty()) {
      throw new BenchmarkException("a view has failed: " + errors);
    }
    return client
        .executeSql(
            "SELECT coalesce(min(committed_offset * %d + partition_id), 0) FROM system.source_offsets WHERE topic = '%s'"
                .formatted(PARTITION_COUNT, topic.getName()))
        .getLong(0, 0);
  }
}
