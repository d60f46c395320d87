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
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark's overwrites and replacements while its catalog cache can be outdated. */
@Timeout(120)
class CachedOverwriteTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static ExternalCatalog catalog;
  private static ExternalCatalog secondCatalog;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("cluster"), 2, 1);
    catalog =
        cluster.getMaster("master-1").getSessionFactory().openExternalCatalog(Duration.ofHours(1));
    secondCatalog =
        cluster.getMaster("master-2").getSessionFactory().openExternalCatalog(Duration.ofHours(1));
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    session.close();
    catalog.close();
    secondCatalog.close();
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

  private static Transaction stageReplacement(IcebergClient client) throws IOException {
    Transaction replacement = client.startReplacement(client.current().schema());
    replacement
        .newAppend()
        .set("spark.app.id", "local-1")
        .appendFile(client.writeFile("SELECT 9 AS id"))
        .commit();
    return replacement;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementFailsWhileItsQueryReadsACachedVersion(boolean usesBothMasters)
      throws IOException {
    IcebergClient client = createOutdatedClient();
    long cachedId = client.current().currentSnapshot().snapshotId();
    if (usesBothMasters) {
      client.setCatalogs(catalog, secondCatalog);
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      client.loadForReplacement(true);
      client.reportScan(cachedId, 1);
      assertThatThrownBy(stageReplacement(client)::commitTransaction)
          .hasMessageContaining("REFRESH TABLE");
    }

    client.loadForReplacement(true);
    stageReplacement(client).commitTransaction();
    assertThat(runSql(session, "TABLE hubs")).containsExactly("9");
  }

  @Test
  void queryOfAMetadataTableDoesNotRefreshTheCache() throws IOException {
    IcebergClient client = createOutdatedClient();
    long cachedId = client.current().currentSnapshot().snapshotId();
    client.loadMetadataTable();
    client.loadForReplacement(true);
    client.reportScan(cachedId, 1);

    assertThatThrownBy(stageReplacement(client)::commitTransaction)
        .hasMessageContaining("REFRESH TABLE");
  }

  /** A MERGE that fails Spark's own validation refreshes the cached table, and sends no commit. */
  @Test
  void replacementFailsIfTheCacheIsOutdatedAgainAfterARefresh() throws IOException {
    IcebergClient client = createOutdatedClient();
    long cachedId = client.refresh().currentSnapshot().snapshotId();
    runSql(session, "INSERT INTO hubs VALUES (3)");
    client.loadForReplacement(true);
    client.reportScan(cachedId, 2);

    assertThatThrownBy(stageReplacement(client)::commitTransaction)
        .hasMessageContaining("REFRESH TABLE");
  }

  /** Iceberg's library reports no scan of a version without a snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementFailsWhileTheCacheHasAVersionWithoutASnapshot(boolean isRefreshed)
      throws IOException {
    runSql(session, "DROP TABLE IF EXISTS hubs; CREATE TABLE hubs (id int)");
    IcebergClient client = new IcebergClient(catalog, session, "hubs");
    runSql(session, "INSERT INTO hubs VALUES (2)");
    client.loadForReplacement(true);
    assertThatThrownBy(stageReplacement(client)::commitTransaction)
        .hasMessageContaining("REFRESH TABLE");
    assertThat(runSql(session, "TABLE hubs")).containsExactly("2");

    if (isRefreshed) {
      client.reloadTable();
    }
    client.loadForReplacement(isRefreshed);
    stageReplacement(client).commitTransaction();
    assertThat(runSql(session, "TABLE hubs")).containsExactly("9");
  }

  @Test
  void replacementWithAnOutdatedCacheFailsIfTheMastersHaveLostItsReports() throws IOException {
    IcebergClient client = createOutdatedClient();
    client.loadForReplacement(true);
    Transaction replacement = stageReplacement(client);
    client.startSession();

    assertThatThrownBy(replacement::commitTransaction).hasMessageContaining("REFRESH TABLE");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void statementCanReadThePreviousSnapshotByItsId(boolean isReplacement, boolean isOwnWrite)
      throws IOException {
    IcebergClient client = createOutdatedClient();
    long olderId = client.current().currentSnapshot().snapshotId();
    if (isOwnWrite) {
      client.getTable().newAppend().appendFile(client.writeFile("SELECT 3 AS id")).commit();
    } else {
      client.reloadTable();
    }
    client.reportScan(olderId, 1);

    if (isReplacement) {
      client.loadForReplacement(true);
      client.reportScan(olderId, 1);
      stageReplacement(client).commitTransaction();
    } else {
      overwriteTable(client, true);
    }
    assertThat(runSql(session, "TABLE hubs")).containsExactly("9");
  }

  /** Its requests equal those of an overwrite that has read the table, which must fail. */
  @Test
  @ExpectedFailure("the overwritten rows have changed")
  void overwriteOfConstantsCommitsAtItsFirstAttempt() throws IOException {
    overwriteTable(createOutdatedClient(), true);
    assertThat(runSql(session, "TABLE hubs")).containsExactly("9");
  }
}
