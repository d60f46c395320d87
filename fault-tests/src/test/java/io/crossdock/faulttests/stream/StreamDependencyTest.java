package io.crossdock.faulttests.stream;

import io.crossdock.testing.StreamFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class StreamDependencyTest {
  @Test
  void sinkFollowsTheLayoutOfItsTable() throws Exception {
    try (StreamFixture fixture = new StreamFixture("sink-layout")) {
      fixture.createTopic("scans", 1);
      fixture.executeSql(fixture.formatCreateSource("scans", "scans", "hub_id INTEGER"));
      fixture.executeSql(
          "CREATE TABLE history (hub_id INTEGER)",
          "CREATE SINK ingest INTO history AS SELECT hub_id FROM scans");
      String partitions = "SELECT partition, row_count FROM \"history$partitions\" ORDER BY 1";
      fixture.sendEvents("scans", 0, "{\"hub_id\": 1}");
      fixture.waitForRows(partitions, "|1");

      fixture.executeSql("ALTER TABLE history SET (partitioning = 'hub_id')");
      fixture.sendEvents("scans", 0, "{\"hub_id\": 1}", "{\"hub_id\": 2}");
      fixture.executeSql(
          "CALL system.rewrite_data_files('history')", "ALTER TABLE history ADD COLUMN note TEXT");

      fixture.waitForRows(partitions, "hub_id=1|2", "hub_id=2|1");
      fixture.assertRefused("ALTER TABLE history SET (partitioning = 'note')", "2BP01");
    }
  }

  @Test
  void listsTheDirectInputsOfAMaterializedViewInPgDepend() throws Exception {
    try (StreamFixture fixture = new StreamFixture("pg-depend")) {
      fixture.createSource("scans", 1, "hub_id INTEGER");
      fixture.executeSql(
          "CREATE TABLE hubs (hub_id INTEGER)",
          "CREATE VIEW open_hubs AS SELECT * FROM hubs",
          "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM scans JOIN open_hubs USING (hub_id)");

      fixture.assertRows(
          "SELECT ev_class::regclass, refobjid::regclass FROM pg_rewrite JOIN pg_depend ON objid = oid WHERE deptype = 'n' ORDER BY 1, 2",
          "open_hubs|hubs",
          "totals|open_hubs",
          "totals|scans");
    }
  }
}
