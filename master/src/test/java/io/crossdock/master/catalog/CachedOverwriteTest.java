package io.crossdock.master.catalog;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark's TRUNCATE and INSERT OVERWRITE ... VALUES while its catalog cache is outdated. */
@Timeout(120)
class CachedOverwriteTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static ExternalCatalog catalog;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("cluster"), 1, 1);
    catalog =
        cluster.getMaster("master-1").getSessionFactory().openExternalCatalog(Duration.ofHours(1));
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    catalog.close();
    cluster.close();
  }

  /** Returns a client that has scanned the table {@code hubs} before an INSERT into it. */
  private static IcebergClient createOutdatedClient() {
    runSql(session, "CREATE OR REPLACE TABLE hubs AS SELECT 1 AS id");
    IcebergClient client = new IcebergClient(catalog, session, "hubs");
    client.reportScan(client.current().currentSnapshot().snapshotId(), 1);
    runSql(session, "INSERT INTO hubs VALUES (2)");
    return client;
  }

  private static void overwriteTable(IcebergClient client, boolean hasResult) throws IOException {
    OverwriteFiles overwrite =
        client.getTable().newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
    if (hasResult) {
      overwrite.addFile(client.writeFile("SELECT 9 AS id"));
    } else {
      // Spark's TRUNCATE reports a scan, with which it checks that it can remove whole files.
      client.reportScan(client.current().currentSnapshot().snapshotId(), 1);
    }
    overwrite.commit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedOverwriteCommitsAfterAConflict(boolean hasResult) throws IOException {
    IcebergClient client = createOutdatedClient();
    assertThatThrownBy(() -> overwriteTable(client, hasResult))
        .isInstanceOf(CommitFailedException.class);
    assertThat(runSql(session, "TABLE hubs ORDER BY id")).containsExactly("1", "2");

    overwriteTable(client, hasResult);
    assertThat(runSql(session, "TABLE hubs")).isEqualTo(hasResult ? List.of("9") : List.of());
  }

  /** Its requests equal those of an overwrite that has read the table, which must fail. */
  @Test
  @ExpectedFailure("the overwritten rows have changed")
  void overwriteOfConstantsCommitsAtItsFirstAttempt() throws IOException {
    overwriteTable(createOutdatedClient(), true);
    assertThat(runSql(session, "TABLE hubs")).containsExactly("9");
  }
}
