package io.crossdock.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JoinRangeInferenceTest {
  private static final String RECENT_EVENTS =
      "WITH e AS (SELECT * FROM shipment_events WHERE event_time > TIMESTAMP '2026-03-22') ";
  private static final String RANGE_FILTER = "Scan route_plans .*>= 5600000.*<= 6510000";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT note, consignee FROM e JOIN route_plans USING (shipment_id)",
        "SELECT note, distance_km FROM e JOIN route_plans p USING (shipment_id) JOIN routes r ON r.route_id = p.route_id",
        "SELECT note, consignee FROM e LEFT JOIN route_plans USING (shipment_id)",
        "SELECT note, consignee FROM route_plans RIGHT JOIN e USING (shipment_id)",
        "SELECT note FROM e WHERE NOT EXISTS (SELECT FROM route_plans p WHERE p.shipment_id = e.shipment_id)",
        "SELECT note, n FROM e JOIN (SELECT shipment_id, count(*) AS n FROM route_plans GROUP BY 1) p USING (shipment_id)"
      })
  void restrictsTheOtherTableToTheKeysOfTheSelectedFiles(String query) {
    assertThat(FreightSchema.explainQuery(RECENT_EVENTS + query)).containsPattern(RANGE_FILTER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT note, consignee FROM e FULL JOIN route_plans USING (shipment_id)",
        "SELECT note, consignee FROM route_plans LEFT JOIN e USING (shipment_id)",
        "SELECT note FROM e WHERE shipment_id NOT IN (SELECT shipment_id FROM route_plans)",
        "SELECT note, consignee FROM e JOIN route_plans p ON e.shipment_id IS NOT DISTINCT FROM p.shipment_id",
        "SELECT note FROM e JOIN (SELECT * FROM route_plans ORDER BY consignee LIMIT 5000000) p USING (shipment_id)",
        "SELECT note, n FROM e JOIN (SELECT shipment_id, rank() OVER (PARTITION BY route_id ORDER BY consignee) AS n FROM route_plans) p USING (shipment_id)"
      })
  void keepsRowsOutsideTheRangeThatAffectTheResult(String query) {
    assertThat(FreightSchema.explainQuery(RECENT_EVENTS + query))
        .doesNotContainPattern(RANGE_FILTER);
  }
}
