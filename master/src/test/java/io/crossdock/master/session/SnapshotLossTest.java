package io.crossdock.master.session;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.readRows;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.result.StatementResult;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tests fence the master and delete its files, as a leader does after a long silence. */
@Timeout(300)
class SnapshotLossTest {
  private static final String MASTER = "master-1";
  private static final String QUERY = "SELECT max(id % 100) FROM shipments";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private Session reader;
  private Session writer;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    reader = cluster.openSession(MASTER);
    writer = cluster.openSession(MASTER);
    runSql(writer, "DROP TABLE IF EXISTS shipments; DROP TABLE IF EXISTS successor");
    runSql(writer, "CREATE TABLE shipments AS SELECT * FROM generate_series(1, 10) t(id)");
    runSql(writer, "CREATE TABLE successor AS SELECT * FROM generate_series(1, 20) t(id)");
  }

  @AfterEach
  void closeSessions() {
    reader.close();
    writer.close();
  }

  @Test
  void queryRestartsOnANewSnapshot() throws IOException {
    CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-1");
    try (StatementResult result = reader.execute(reader.parse(QUERY).getFirst())) {
      replaceTable();
      fenceMaster();
      release.complete(true);
      assertThat(readRows(result)).containsExactly("20");
    }
  }

  @Test
  void queryFailsIfItsColumnsHaveChanged() throws IOException {
    runSql(writer, "ALTER TABLE successor ADD COLUMN weight integer");
    CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-1");
    try (StatementResult result =
        reader.execute(reader.parse("SELECT * FROM shipments").getFirst())) {
      replaceTable();
      fenceMaster();
      release.complete(true);
      assertThatThrownBy(result::readBatch).hasMessageContaining("snapshot expired");
    }
  }

  @Test
  void cursorKeepsItsSnapshot() throws IOException {
    CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-1");
    runSql(reader, "BEGIN; DECLARE ids CURSOR FOR " + QUERY);
    replaceTable();
    fenceMaster();
    release.complete(true);
    assertSqlState(reader, "FETCH ALL FROM ids", "40001");
  }

  @Test
  void repeatableReadTransactionGetsASerializationFailure() throws IOException {
    runSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM successor");
    replaceTable();
    fenceMaster();
    assertSqlState(reader, QUERY, "40001");
  }

  @Test
  void fileThatWasLostBeforeTheQueryIsReportedAsMissing() throws IOException {
    fenceMaster();
    deleteDataFiles();
    assertSqlState(reader, QUERY, "58P01");
  }

  private void replaceTable() throws IOException {
    deleteDataFiles();
    runSql(writer, "DROP TABLE shipments; ALTER TABLE successor RENAME TO shipments");
  }

  private static void deleteDataFiles() throws IOException {
    String tableDirectory =
        Relations.findRelation(cluster.getLog(MASTER).readSnapshot(), "public", "shipments")
            .orElseThrow()
            .directory();
    LocalFiles.deleteRecursively(Path.of(tableDirectory + "/data"));
  }

  private static void fenceMaster() {
    MetadataLog log = cluster.getLog(MASTER);
    long incarnation = MasterRegistration.listLive(log.readSnapshot()).getFirst().incarnation();
    log.update(transaction ->
        transaction.put(
            MasterRegistration.KEYSPACE,
            MASTER,
            new MasterRegistration(MASTER, incarnation, false)));
    waitUntil(() -> MasterRegistration.isCurrent(log.readSnapshot(), MASTER, incarnation + 1));
  }
}
