package io.crossdock.master.system;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ViewReferenceTest {
  private static final String REFERENCES =
      """
      SELECT rule.ev_class::regclass, input.refobjid::regclass FROM pg_rewrite rule JOIN pg_depend input ON input.objid = rule.oid
      WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_catalog.pg_class'::regclass AND deptype = 'n' ORDER BY 1, 2
      """;

  @Test
  void listsTheExistingInputsOfReadableViews(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session admin = cluster.openSession("master-1")) {
      runSql(admin, "CREATE TABLE parcels (id INTEGER)");
      runSql(admin, "CREATE VIEW heavy AS SELECT id FROM parcels a JOIN parcels b USING (id)");
      runSql(admin, "CREATE VIEW light AS SELECT id FROM parcels EXCEPT SELECT id FROM heavy");
      runSql(admin, "CREATE USER ana PASSWORD 'x'");
      runSql(admin, "GRANT SELECT ON heavy TO ana");

      assertThat(runSql(admin, REFERENCES))
          .containsExactly("heavy|parcels", "light|heavy", "light|parcels");
      assertThat(runSql(admin, "SELECT refobjid::regclass FROM pg_depend WHERE deptype = 'i'"))
          .containsExactlyInAnyOrder("heavy", "light");
      assertThat(runSql(admin, "SELECT count(pg_get_partkeydef(oid)) FROM pg_class"))
          .containsExactly("0");
      try (Session user = cluster.openSession("master-1", "ana")) {
        assertThat(runSql(user, REFERENCES)).containsExactly("heavy|parcels");
      }
      runSql(admin, "DROP TABLE parcels");
      assertThat(runSql(admin, REFERENCES)).containsExactly("light|heavy");
    }
  }
}
