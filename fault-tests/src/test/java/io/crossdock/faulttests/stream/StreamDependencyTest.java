package io.crossdock.faulttests.stream;

import io.crossdock.testing.StreamFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class StreamDependencyTest {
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
