package io.crossdock.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.table.WriteTarget.PartitionField;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.stage.ProjectionAdvisor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans with projections, buckets and network costs, on clusters of several sizes. */
final class ShuffleAvoidanceTest {
  private static final String JOIN =
      "SELECT service_level, count(*) FROM shipment_events e JOIN route_plans p USING (shipment_id) WHERE event_time > promised_time AND %s GROUP BY 1";
  private static final String AGGREGATION_AND_JOIN =
      "SELECT count(*) FROM (SELECT shipment_id, sum(charge) AS total FROM shipment_events GROUP BY 1) s JOIN route_plans USING (shipment_id) WHERE total > quoted_charge";

  /** Has the same coverage for every scan, and collects the demands as {@code table[keys]}. */
  private record FixedAdvisor(int bucketCount, double coveredShare, Set<String> demands)
      implements ProjectionAdvisor {
    FixedAdvisor(int bucketCount, double coveredShare) {
      this(bucketCount, coveredShare, new HashSet<>());
    }

    @Override
    public boolean isDeclaredKey(TableScan scan, List<Column> keys) {
      return false;
    }

    @Override
    public Coverage findCoverage(TableScan scan, List<Column> keys) {
      return new Coverage(new StageProjection(bucketCount, List.of(), null), 1, coveredShare, 0);
    }

    @Override
    public void recordDemand(
        TableScan scan,
        List<Column> keys,
        Coverage coverage,
        double shuffledBytes,
        double minCoverage) {
      demands.add(
          ((ScanSource.IcebergTable) scan.source()).name()
              + keys.stream().map(Column::name).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32, 200})
  void readsProjectionsOfBothInputsOfALargeJoin(int workerCount) {
    String cachedStage = " partitions by pages of shipment_id (bucketed copy)\n  Scan ";
    for (String query : List.of(JOIN.formatted("event_type = 'delivered'"), AGGREGATION_AND_JOIN)) {
      assertThat(explainOnCluster(query, workerCount))
          .startsWith("Stage 3")
          .contains(cachedStage + "shipment_events", cachedStage + "route_plans")
          .doesNotContain("Aggregate partial by [shipment_id]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "carrier_id = 7",
        "100 / delay_seconds > 0",
        "hub_id IN (SELECT hub_id FROM hubs WHERE country = 'DE')"
      })
  void keepsTheScanOfASelectiveOrFailingFilter(String filter) {
    assertThat(explainOnCluster(JOIN.formatted(filter), 32))
        .doesNotContain("(bucketed copy)\n  Scan shipment_events");
  }

  @Test
  void requestsNoProjectionByKeyWithManyRowsPerValue() {
    assertThat(
            explainOnCluster(
                "SELECT rank() OVER (PARTITION BY customer_id ORDER BY charge) FROM shipment_events",
                32))
        .contains("partitions by customer_id")
        .doesNotContain("(bucketed copy)");
  }

  @Test
  void requestsButDoesNotReadProjectionsThatCoverFewRows() {
    for (String query :
        List.of(
            JOIN.formatted("true"),
            JOIN.formatted("shipment_id < 30000000"),
            AGGREGATION_AND_JOIN)) {
      FixedAdvisor advisor = new FixedAdvisor(128, 0.1);
      assertThat(
              FreightSchema.explainQuery(
                  query, new FreightSchema(8, Map.of()), createSettings(32, 32), advisor))
          .doesNotContain("(bucketed copy)");
      assertThat(advisor.demands())
          .containsOnly("shipment_events[shipment_id]", "route_plans[shipment_id]");
    }
  }

  @Test
  void requestsNoProjectionThatFewExecutionsCouldNotRepay() {
    FixedAdvisor advisor = new FixedAdvisor(128, 0);
    FreightSchema.explainQuery(
        JOIN.formatted("shipment_id < 3000000"),
        new FreightSchema(8, Map.of()),
        createSettings(32, 32),
        advisor);
    assertThat(advisor.demands()).isEmpty();
  }

  @Test
  void aTopNAggregationNeedsNoProjection() {
    FixedAdvisor advisor = new FixedAdvisor(128, 0);
    assertThat(
            FreightSchema.explainQuery(
                "SELECT customer_id, route_id, count(*) FROM shipment_events GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
                new FreightSchema(8, Map.of()),
                createSettings(32, 32),
                advisor))
        .contains("hash_bucket");
    assertThat(advisor.demands()).isEmpty();
  }

  @Test
  void buildsADimensionOnEveryWorkerIfTheAlternativeCrossesTheNetwork() {
    String query =
        "SELECT segment, charge FROM shipment_events JOIN customers USING (customer_id) WHERE event_time < '2026-01-08'";
    FreightSchema schema = new FreightSchema(50, Map.of());
    assertThat(FreightSchema.explainQuery(query, schema, createSettings(200, 200), null))
        .contains("HashJoin inner broadcast");
    assertThat(FreightSchema.explainQuery(query, schema, createSettings(200, 1), null))
        .doesNotContain("broadcast");
  }

  @Test
  void scansAFilteredDimensionOnEveryWorkerIfItsRowsWouldCrossTheNetwork() {
    String query =
        "SELECT name, charge FROM shipment_events JOIN customers USING (customer_id) WHERE %s = 'retail'";
    FreightSchema schema = new FreightSchema(8, Map.of());
    assertThat(
            FreightSchema.explainQuery(
                query.formatted("segment"), schema, createSettings(32, 32), null))
        .contains("(all splits)");
    assertThat(
            FreightSchema.explainQuery(
                query.formatted("segment"), schema, createSettings(32, 1), null))
        .doesNotContain("(all splits)");
    assertThat(
            FreightSchema.explainQuery(
                query.formatted("name"), schema, createSettings(32, 32), null))
        .doesNotContain("(all splits)");
  }

  @Test
  void joinsAndAggregatesWithinCommonBuckets() {
    assertThat(
            explainOnBuckets(
                AGGREGATION_AND_JOIN,
                Map.of("shipment_events.shipment_id", 512, "route_plans.shipment_id", 128)))
        .startsWith("Stage 1\n")
        .contains(
            "(128 bucket ranges of shipment_id, shipment_id)", "Aggregate single by [shipment_id]");
    assertThat(
            explainOnBuckets(
                "SELECT tracking_code, hub_id, count(*) FROM shipment_events GROUP BY 1, 2",
                Map.of("shipment_events.tracking_code", 64)))
        .startsWith("Stage 0 (64 bucket ranges of tracking_code)\n");
  }

  @Test
  void shufflesIfTheCommonBucketsAreTooFewOrOfAnotherColumn() {
    for (Map<String, Integer> buckets :
        List.of(
            Map.of("shipment_events.shipment_id", 128),
            Map.of("shipment_events.shipment_id", 128, "route_plans.shipment_id", 127),
            Map.of("shipment_events.shipment_id", 16, "route_plans.shipment_id", 16),
            Map.of("shipment_events.shipment_id", 128, "route_plans.route_id", 128))) {
      assertThat(explainOnBuckets(JOIN.formatted("true"), buckets))
          .as("%s", buckets)
          .doesNotContain("bucket ranges");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DAY, 8, false",
    "MONTH, 1, false",
    "DAY, 1, true",
    "HOUR, 8, true",
    "BUCKET, 8, true"
  })
  void shufflesAWriteUnlessLargeRunsOfFilesHoldOnePartition(
      Transform transform, int historyFactor, boolean isShuffled) {
    String plan =
        FreightSchema.explainWrite(
            "/tables/copy",
            "SELECT event_time, note FROM shipment_events",
            historyFactor,
            List.of(new PartitionField(0, transform, transform == Transform.BUCKET ? 4 : 0)));
    assertThat(plan).startsWith(isShuffled ? "Stage 1" : "Stage 0");
  }

  @Test
  void shufflesStatesBeforeAJoinAddsWideColumns() {
    String plan =
        FreightSchema.explainQuery(
            "SELECT c.customer_id, name, sum(charge) FROM shipment_events JOIN customers c USING (customer_id) WHERE segment = 'food' GROUP BY 1, 2",
            new FreightSchema(100, Map.of()),
            createSettings(10, 10),
            null);
    assertThat(plan)
        .containsPattern("Aggregate final .*\\s+HashJoin inner on")
        .containsPattern("partitions by .*customer_id\\s+Aggregate partial by \\[customer_id]")
        .containsPattern("Scan customers \\[customer_id] .*\\(all splits\\)");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void shufflesFewRowsInsteadOfReadingKeyRangesFromOtherMachines(int hostCount, boolean hasRanges) {
    FixedAdvisor advisor = new FixedAdvisor(32, 0);
    String plan =
        FreightSchema.explainQuery(
            """
            SELECT hub_id, max(dwell_time) FROM (
              SELECT hub_id, event_time - lag(event_time) OVER (PARTITION BY shipment_id, hub_id ORDER BY event_id) AS dwell_time
              FROM shipment_events JOIN hubs USING (hub_id)
              WHERE country = 'DE' AND event_type IN ('arrived_hub', 'departed_hub')) AS dwells
            GROUP BY 1
            """,
            new FreightSchema(8, Map.of()),
            createSettings(2, hostCount),
            advisor);
    assertThat(plan.contains("key ranges of shipment_id")).as(plan).isEqualTo(hasRanges);
    assertThat(advisor.demands()).isEmpty();
  }

  /** Plans with 12.5 million events per worker. */
  private static String explainOnCluster(String query, int workerCount) {
    return FreightSchema.explainQuery(
        query,
        new FreightSchema(workerCount / 4, Map.of()),
        createSettings(workerCount, workerCount),
        new FixedAdvisor(4 * workerCount, 1));
  }

  private static String explainOnBuckets(String query, Map<String, Integer> bucketCountsByColumn) {
    return FreightSchema.explainQuery(
        query, new FreightSchema(8, bucketCountsByColumn), createSettings(32, 32), null);
  }

  private static OptimizerSettings createSettings(int workerCount, int hostCount) {
    return new OptimizerSettings(workerCount, 4 * workerCount, 8L << 30, hostCount, Set.of());
  }
}
