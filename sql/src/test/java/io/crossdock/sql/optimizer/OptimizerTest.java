package io.crossdock.sql.optimizer;

import static io.crossdock.sql.optimizer.FreightSchema.explainQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OptimizerTest {
  @Test
  void copiesAConstantEqualityToBothJoinInputs() {
    assertThat(
            explainQuery(
                "SELECT consignee FROM shipment_events e JOIN route_plans p USING (shipment_id) WHERE e.shipment_id = 7"))
        .containsPattern("Scan shipment_events .* where \\(shipment_id = 7\\)")
        .containsPattern("Scan route_plans .* where \\(shipment_id = 7\\)");
  }

  @Test
  void turnsADateCastIntoARange() {
    assertThat(
            explainQuery(
                "SELECT event_id FROM shipment_events WHERE event_time::date = DATE '2026-03-01'"))
        .contains(
            "where ((event_time >= '2026-03-01 00:00:00') AND (event_time < '2026-03-02 00:00:00'))");
  }

  @Test
  void pushesTruncatedTimeRangeIntoRepeatedWithQuery() {
    assertThat(
            explainQuery(
                "WITH daily AS (SELECT date_trunc('day', event_time) AS event_day, country, count(*)"
                    + " FROM shipment_events JOIN hubs USING (hub_id) GROUP BY 1, 2)"
                    + " SELECT * FROM daily a JOIN daily b USING (country)"
                    + " WHERE a.event_day = '2026-03-01' AND b.event_day = '2026-03-08'"))
        .containsPattern("Scan shipment_events .* where .*event_time >= '2026-03-01 00:00:00'")
        .containsPattern("Scan shipment_events .* where .*event_time >= '2026-03-08 00:00:00'");
  }

  @Test
  void keepsACastWhoseConstantDoesNotFitTheColumn() {
    assertThat(explainQuery("SELECT event_id FROM shipment_events WHERE hub_id < 2.5"))
        .contains("hub_id::numeric");
  }

  @Test
  void makesAnOuterJoinInnerOnlyIfNullsAreRejected() {
    String join = "SELECT e.event_id FROM shipment_events e LEFT JOIN hubs h USING (hub_id) WHERE ";
    assertThat(explainQuery(join + "h.region = 'north'")).contains("HashJoin inner");
    assertThat(explainQuery(join + "coalesce(h.region, 'north') = 'north'"))
        .contains("HashJoin left")
        .doesNotContainPattern("Scan hubs .* where");
  }

  @Test
  void findsAJoinKeyThatEveryDisjunctRepeats() {
    assertThat(
            explainQuery(
                """
                SELECT count(*) FROM shipment_events e, hubs h
                WHERE (e.hub_id = h.hub_id AND h.region = 'north' AND e.carrier_id = 1) OR (e.hub_id = h.hub_id AND h.region = 'south' AND e.carrier_id = 2)
                """))
        .doesNotContain("NestedLoopJoin")
        .contains("where ((region = 'north') OR (region = 'south'))");
  }

  @Test
  void findsAComputedJoinKeyAfterOtherConjunctsOfEveryDisjunct() {
    String condition =
        "(h.region = 'north' AND e.hub_id = h.hub_id + 1) OR (e.carrier_id = 2 AND e.hub_id = h.hub_id + 1)";
    for (String clause :
        new String[] {
          ", hubs h WHERE %s",
          "LEFT JOIN hubs h ON %s",
          "WHERE EXISTS (SELECT 1 FROM hubs h WHERE %s)"
        }) {
      assertThat(
              explainQuery("SELECT count(*) FROM shipment_events e " + clause.formatted(condition)))
          .contains("HashJoin")
          .doesNotContain("NestedLoopJoin");
    }
  }

  @Test
  void broadcastsSmallInputsAndPartitionsLargeOnes() {
    assertThat(
            explainQuery(
                "SELECT h.name, p.consignee FROM hubs h, route_plans p, shipment_events e WHERE h.hub_id = e.hub_id AND p.shipment_id = e.shipment_id"))
        .contains("HashJoin inner broadcast on (hub_id = hub_id)")
        .contains("HashJoin inner on (shipment_id = shipment_id)")
        .doesNotContain("NestedLoopJoin");
  }

  @Test
  void reusesThePartitioningOfAnAggregationForAJoin() {
    assertThat(
            explainQuery(
                "SELECT total, consignee FROM (SELECT event_id, sum(charge) AS total FROM shipment_events GROUP BY 1) s JOIN route_plans ON event_id = shipment_id"))
        .startsWith("Stage 2\n");
  }

  @Test
  void runsAQueryOnSmallTablesAsOneStage() {
    assertThat(
            explainQuery(
                "SELECT region, count(*) FROM hubs JOIN carriers USING (country) GROUP BY 1 ORDER BY 2 LIMIT 3"))
        .startsWith("Stage 0\n")
        .contains("TopN 3");
  }

  @Test
  void broadcastsOnlyTheCountsOfALargeNotInSubquery() {
    assertThat(
            explainQuery(
                "SELECT event_id FROM shipment_events WHERE shipment_id NOT IN (SELECT shipment_id FROM route_plans)"))
        .contains("HashJoin mark on", "Aggregate final by []: count(), count(shipment_id)");
    assertThat(
            explainQuery(
                "SELECT event_id FROM shipment_events WHERE hub_id NOT IN (SELECT hub_id FROM hubs)"))
        .contains("HashJoin mark broadcast");
    assertThat(
            explainQuery(
                "SELECT event_id FROM shipment_events WHERE shipment_id IN (SELECT shipment_id FROM route_plans)"))
        .contains("HashJoin semi");
  }

  @Test
  void keepsAConstantFilterAboveAGlobalAggregation() {
    assertThat(explainQuery("SELECT count(*) FROM hubs HAVING false"))
        .containsPattern("(?s)Filter 'f'.*Aggregate");
  }

  @Test
  void filtersAScanByJoinKeysBeforeItIsAggregated() {
    String query =
        "SELECT name, total FROM (SELECT customer_id, sum(charge) AS total FROM shipment_events GROUP BY 1) e %s JOIN (SELECT * FROM customers WHERE name LIKE '%%77') c USING (customer_id)";
    assertThat(explainQuery(query.formatted("INNER")))
        .containsPattern("Aggregate partial .*\\s+HashJoin semi broadcast");
    assertThat(explainQuery(query.formatted("LEFT"))).doesNotContain("HashJoin semi");
  }

  @Test
  void groupsADistinctConstantSoThatEmptyInputCountsZero() {
    assertThat(explainQuery("SELECT count(DISTINCT 1) FROM hubs"))
        .contains("Aggregate single by [tag]");
  }

  @Test
  void marksStagesThatARerunCouldChange() {
    assertThat(explainQuery("SELECT event_id FROM shipment_events LIMIT 5"))
        .contains("(indeterminate)");
    assertThat(explainQuery("SELECT event_id FROM shipment_events WHERE random() < 0.5"))
        .contains("(indeterminate)");
    assertThat(explainQuery("SELECT event_id FROM shipment_events ORDER BY hub_id LIMIT 5"))
        .doesNotContain("(indeterminate)");
  }

  @Test
  void ordersATwentyWayJoinWithoutCrossProducts() {
    String tables =
        IntStream.range(0, 20).mapToObj(i -> "hubs h" + i).collect(Collectors.joining(", "));
    String conditions =
        IntStream.range(1, 20)
            .mapToObj(i -> "h%d.hub_id = h%d.hub_id + 1".formatted(i * 7 % 20, (i - 1) * 7 % 20))
            .collect(Collectors.joining(" AND "));
    assertThat(explainQuery("SELECT count(*) FROM " + tables + " WHERE " + conditions))
        .doesNotContain("NestedLoopJoin");
  }

  @Test
  void groupsByAClusteredKeyWithoutAShuffle() {
    assertThat(explainQuery("SELECT shipment_id, sum(charge) FROM shipment_events GROUP BY 1"))
        .startsWith("Stage 0 (16 key ranges of shipment_id)\n");
    assertThat(explainQuery("SELECT customer_id, sum(charge) FROM shipment_events GROUP BY 1"))
        .doesNotContain("key ranges");
  }

  @Test
  void joinsByKeyRangeOnlyIfBothSidesAreClustered() {
    String query = "SELECT count(*) FROM shipment_events JOIN %s p USING (shipment_id)";
    assertThat(explainQuery(query.formatted("shipment_events")))
        .contains("key ranges of shipment_id, shipment_id");
    assertThat(explainQuery(query.formatted("route_plans"))).doesNotContain("key ranges");
  }

  @Test
  void aggregatesBelowAJoinUnlessAnArgumentCouldFailForADroppedRow() {
    String query =
        "SELECT name, sum(%s) FROM shipment_events JOIN carriers USING (carrier_id) GROUP BY ROLLUP (name)";
    assertThat(explainQuery(query.formatted("charge")))
        .contains("Aggregate partial by [carrier_id]");
    assertThat(explainQuery(query.formatted("1 / delay_seconds")))
        .contains("Aggregate intermediate")
        .doesNotContain("Aggregate partial by [carrier_id]");
  }

  @Test
  void looksUpFewGroupsInALargeDimensionBeforeItAggregates() {
    String query =
        "SELECT sum(charge) FROM shipment_events JOIN customers USING (customer_id) GROUP BY %s";
    assertThat(explainQuery(query.formatted("segment, country")))
        .contains("Aggregate partial by [segment, country]");
    assertThat(explainQuery(query.formatted("name, country")))
        .contains("Aggregate partial by [customer_id]");
  }

  @Test
  void removesTheDuplicatesOfANotInSubquery() {
    String query =
        "SELECT name FROM customers WHERE customer_id NOT IN (SELECT %s FROM shipment_events)";
    assertThat(explainQuery(query.formatted("customer_id")))
        .contains("Aggregate partial by [customer_id]");
    assertThat(explainQuery(query.formatted("event_id"))).doesNotContain("by [event_id]");
  }

  @Test
  void computesARepeatedAggregationOnceUnlessItsFiltersDiffer() {
    String query =
        "WITH t AS (SELECT hub_id, sum(charge) AS total FROM shipment_events GROUP BY 1) SELECT hub_id FROM t WHERE total = (SELECT max(total) FROM t%s)";
    assertThat(explainQuery(query.formatted(""))).containsOnlyOnce("Scan shipment_events");
    assertThat(explainQuery(query.formatted(" WHERE hub_id = 1"))).contains("where (hub_id = 1)");
  }

  @Test
  void dropsRowsBeyondARankLimitBeforeTheShuffle() {
    String query =
        "SELECT * FROM (SELECT event_id, %s OVER (PARTITION BY %s ORDER BY charge) AS r FROM shipment_events) t WHERE r <= 3";
    String partialStep = "(?s)Read stage 0.*Filter .*Window.*Scan";
    assertThat(explainQuery(query.formatted("rank()", "carrier_id"))).containsPattern(partialStep);
    assertThat(explainQuery(query.formatted("count(*)", "carrier_id")))
        .doesNotContainPattern(partialStep);
    assertThat(explainQuery(query.formatted("rank()", "tracking_code")))
        .doesNotContainPattern(partialStep);
  }

  @Test
  void boundsTheGroupsOfOneTablesColumnsByItsRows() {
    assertThat(
            explainQuery(
                "SELECT hub_id, name, country, max(note) FROM shipment_events JOIN hubs USING (hub_id) GROUP BY 1, 2, 3"))
        .contains("Read stage 0 (all partitions)");
  }

  @Test
  void buildsOnASmallTableEvenIfFewerRowsAreExpectedFromALargeOne() {
    assertThat(
            explainQuery(
                "SELECT name FROM shipment_events JOIN hubs USING (hub_id) WHERE customer_id = 7"))
        .startsWith("Stage 0\n");
  }

  @Test
  void sortsAWriteByTheJoinKeyOnlyIfRowsRepeatAndTheStoreIsRemote() {
    String join =
        "SELECT e.shipment_id, event_id, event_time, consignee, promised_time, service_level, quoted_charge FROM shipment_events e JOIN route_plans p ON ";
    assertThat(FreightSchema.explainWrite("s3://lake/t", join + "e.shipment_id = p.shipment_id"))
        .containsPattern("HashJoin .*\\n +Sort by shipment_id");
    assertThat(FreightSchema.explainWrite("/lake/t", join + "e.shipment_id = p.shipment_id"))
        .doesNotContain("Sort");
    assertThat(FreightSchema.explainWrite("s3://lake/t", join + "e.event_id = p.shipment_id"))
        .doesNotContain("Sort");
  }
}
