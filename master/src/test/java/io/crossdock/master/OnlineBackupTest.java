package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.backup.BackupWriter;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class OnlineBackupTest {
  private static final String TOTALS = "SELECT count(*), sum(id), sum(weight) FROM parcels";

  @TempDir Path directory;

  @Test
  void restoresEachBackupIntoAnotherDirectory() throws Exception {
    List<String> first;
    List<String> second;
    List<String> history;
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      for (String sql :
          List.of(
              "CREATE TABLE parcels (id int, day date, weight numeric(9, 2)) WITH (partitioning = 'day')",
              "INSERT INTO parcels SELECT i, DATE '2026-01-01' + (i % 3)::int, i FROM generate_series(1, 9000) t(i)",
              "DELETE FROM parcels WHERE id % 1000 = 1",
              "CREATE TABLE replaced AS SELECT 1 AS id",
              "CREATE OR REPLACE TABLE replaced AS SELECT 2 AS id",
              "CREATE TEMP TABLE drafts AS SELECT 1 AS id",
              "CREATE USER ana PASSWORD 'x'",
              "GRANT SELECT ON parcels TO ana",
              "CREATE SECRET token AS 'x'")) {
        runSql(session, sql);
      }
      first = runSql(session, TOTALS);
      writeBackup(session);
      assertThat(writeBackup(session)).contains("copied 0 of");
      flipBit(listFiles("backup", "\\.parquet").getFirst());
      assertThat(writeBackup(session)).contains("copied 1 of");
      runSql(session, "UPDATE parcels SET weight = 0 WHERE id = 7");
      second = runSql(session, TOTALS);
      history = readAllVersions(session);
      writeBackup(session);
      assertSqlState(
          session, "BACKUP TO '%s'".formatted(directory.resolve("original/warehouse/x")), "22023");
      assertSqlState(session, "BEGIN; " + formatBackup(), "25001");
    }
    Files.move(directory.resolve("original"), directory.resolve("lost"));

    try (InProcessCluster cluster =
        restoreCluster("restored-with-a-longer-name", directory.resolve("backup"), 3)) {
      try (Session session = cluster.openSession("master-2");
          Session ana = cluster.openSession("master-3", "ana")) {
        assertThat(runSql(ana, TOTALS)).isEqualTo(second);
        assertThat(readAllVersions(session)).hasSizeGreaterThan(3).isEqualTo(history);
        assertSqlState(session, formatBackup(), "55006");
        for (Path file : listFiles("restored-with-a-longer-name/warehouse", "\\.(json|puffin)")) {
          assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
              .doesNotContain("/original/");
        }
        runSql(session, "DELETE FROM parcels WHERE id = 2");
      }
      cluster.restartNodes();
      try (Session session = cluster.openSession("master-1")) {
        assertThat(runSql(session, "SELECT count(*) FROM parcels")).containsExactly("8990");
        runSql(session, "DROP TABLE parcels, replaced");
        waitUntil(() -> cluster.countDataFiles() == 0);
      }
    }
    try (InProcessCluster cluster =
            restoreCluster("earlier", listFiles("backup", "\\.backup").getFirst(), 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, TOTALS)).isEqualTo(first);
    }
  }

  @Test
  void refusesToOmitAddedFilesUnlessAnOptionAcceptsThat() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      Path file = directory.resolve("added.parquet");
      runSql(session, "COPY (SELECT 7 AS id) TO '%s' (FORMAT parquet)".formatted(file));
      runSql(session, "CREATE TABLE added (id int); CREATE TABLE own AS SELECT 1 AS id");
      runSql(session, "CALL system.add_files('added', '%s')".formatted(file));
      assertThatThrownBy(() -> writeBackup(session))
          .hasMessageContainingAll("[public.added]", "external_files");
      runSql(session, formatBackup() + " WITH (external_files = 'omit')");

      runSql(session, "CALL system.rewrite_data_files('added', true)");
      runSql(session, "CALL system.expire_snapshots('added')");
      writeBackup(session);
      Files.delete(file);
    }
    try (InProcessCluster cluster = restoreCluster("restored", directory.resolve("backup"), 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, "TABLE added")).containsExactly("7");
    }
  }

  @Test
  void restoresOneMomentOfConcurrentTransactionsAfterAFailedAttempt() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 3, 1);
        Session session = cluster.openSession("master-1");
        Session writer = cluster.openSession("master-2")) {
      for (String name : List.of("debits", "credits")) {
        runSql(
            session,
            "CREATE TABLE %s WITH (snapshot_retention = '0') AS SELECT 0 AS amount"
                .formatted(name));
      }
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 10; i++) {
              runSql(
                  writer,
                  "BEGIN; UPDATE debits SET amount = amount - 1; UPDATE credits SET amount = amount + 1; COMMIT");
            }
          });
      do {
        writeBackup(session);
      } while (!writes.isDone());
      writes.join();
    }
    Files.move(directory.resolve("original"), directory.resolve("lost"));
    List<Path> manifests = listFiles("backup", "\\.backup");
    Path manifest = manifests.get(manifests.size() / 2);

    flipBitInManifestLists();
    failRestore(manifest, "restored", ".avro is damaged");
    flipBitInManifestLists();
    try (InProcessCluster cluster = restoreCluster("restored", manifest, 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, "SELECT d.amount + c.amount FROM debits d, credits c"))
          .containsExactly("0");
      runSql(session, "DROP TABLE debits, credits");
      waitUntil(() -> cluster.countDataFiles() == 0);
    }
  }

  @Test
  void anotherMasterCompletesABackupAfterItsMasterStops() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 3, 1);
        Session survivor = cluster.openSession("master-2")) {
      Session session = cluster.openSession("master-1");
      runSql(
          session,
          "CREATE TABLE t WITH (partitioning = 'id') AS SELECT i AS id FROM generate_series(1, 300) s(i)");
      DurablePin pin =
          new DurablePin(runSql(session, "SELECT metadata_location FROM system.tables"));
      MetadataLog log = cluster.getLog("master-2");
      log.update(transaction -> transaction.put(DurablePin.KEYSPACE, "job", pin));
      CompletableFuture<String> backup =
          CompletableFuture.supplyAsync(() -> writeBackup(session), Thread::startVirtualThread);
      while (!backup.isDone() && !Files.exists(directory.resolve("backup/files"))) {
        Thread.sleep(1);
      }
      session.cancel();
      cluster.stopMaster("master-1");
      writeBackup(survivor);
      backup.exceptionally(Throwable::toString).join();
      waitUntil(() -> log.readSnapshot().list(DurablePin.KEYSPACE).size() == 1);
    }
    Files.move(directory.resolve("original"), directory.resolve("lost"));
    try (InProcessCluster cluster =
            restoreCluster("restored", listFiles("backup", "\\.backup").getFirst(), 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, "SELECT count(DISTINCT md5(id::text)) FROM t"))
          .containsExactly("300");
    }
  }

  @Test
  void keepsAnOldVersionThatAJobReleasesDuringTheBackup() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      MetadataLog log = cluster.getLog("master-1");
      runSql(session, "CREATE TABLE t WITH (snapshot_retention = '0') AS SELECT 1 AS id");
      DurablePin pin =
          new DurablePin(runSql(session, "SELECT metadata_location FROM system.tables"));
      log.update(transaction -> transaction.put(DurablePin.KEYSPACE, "job", pin));
      runSql(session, "INSERT OVERWRITE t SELECT 2");
      BlobStore files = BlobStores.create(null);
      InvocationHandler releasingHandler =
          (_, method, arguments) -> {
            if (log.getLocalSnapshot().get(DurablePin.KEYSPACE, "job").isPresent()) {
              log.update(transaction -> transaction.remove(DurablePin.KEYSPACE, "job"));
              // Three rounds of the garbage collector.
              Thread.sleep(3000);
            }
            return method.invoke(files, arguments);
          };
      BackupWriter.writeBackup(
          directory.resolve("backup").toString(),
          Map.of(),
          TestConfigs.buildConfig(
              "master-1",
              TestConfigs.allocateAddresses(List.of("master-1")),
              directory.resolve("original"),
              MasterConfig.StartupMode.JOIN),
          log,
          new SnapshotPins(log),
          Reflection.newProxy(BlobStore.class, releasingHandler),
          new TableStore(files),
          new Cancellation());
      assertThat(listFiles("backup", "\\.parquet")).hasSize(2);
      waitUntil(() -> cluster.countDataFiles() == 1);
    }
    try (InProcessCluster cluster = restoreCluster("restored", directory.resolve("backup"), 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(cluster.countDataFiles()).isEqualTo(2);
      cluster
          .getLog("master-1")
          .update(transaction -> transaction.remove(DurablePin.KEYSPACE, "job"));
      waitUntil(() -> cluster.countDataFiles() == 1);
      assertThat(runSql(session, "SELECT md5(id::text) = md5('2') FROM t")).containsExactly("t");
    }
  }

  @Test
  void refusesTheLocationOfAnAbandonedHistory() throws Exception {
    Path original = directory.resolve("original");
    try (InProcessCluster cluster = new InProcessCluster(original, 1, 1)) {
      try (Session session = cluster.openSession("master-1")) {
        runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
        writeBackup(session);
      }
      cluster.close();
      copyDirectory(original, directory.resolve("copy"));
      cluster.restartNodes();
      try (Session session = cluster.openSession("master-1")) {
        assertThat(writeBackup(session)).contains("copied 0 of");
      }
      long abandonedIndex = cluster.getLog("master-1").readSnapshot().getIndex();
      cluster.close();
      Files.move(original, directory.resolve("abandoned"));
      Files.move(directory.resolve("copy"), original);
      cluster.restartNodes();
      try (Session session = cluster.openSession("master-1")) {
        while (cluster.getLog("master-1").readSnapshot().getIndex() <= abandonedIndex) {
          assertSqlState(session, formatBackup(), "55006");
        }
        assertSqlState(session, formatBackup(), "55006");
        runSql(session, "BACKUP TO '%s'".formatted(directory.resolve("other")));
      }
    }
  }

  @Test
  void comparesTheFilesOfAManifestWithoutAHistory() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      Keyspace<ClusterVersion> versions = new Keyspace<>("cluster_version", ClusterVersion.class);
      cluster
          .getLog("master-1")
          .update(transaction -> transaction.put(versions, "version", new ClusterVersion(4)));
      runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
      writeBackup(session);
      assertThat(writeBackup(session)).contains("copied 0 of");
      flipBit(listFiles("original/warehouse", "\\.parquet").getFirst());

      assertSqlState(session, formatBackup(), "55006");
    }
  }

  @Test
  void repeatedRestoreTakesTheNamedManifestAndDeletesTheFilesOfTheOther() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE orders AS SELECT 1 AS id");
      writeBackup(session);
      runSql(session, "DROP TABLE orders; CREATE TABLE labels AS SELECT 2 AS id");
      writeBackup(session);
    }
    flipBitInManifestLists();
    failRestore(directory.resolve("backup"), "restored", ".avro is damaged");
    flipBitInManifestLists();
    Files.move(directory.resolve("backup"), directory.resolve("moved"));

    try (InProcessCluster cluster =
            restoreCluster("restored", listFiles("moved", "\\.backup").getFirst(), 1);
        Session session = cluster.openSession("master-1")) {
      assertThat(runSql(session, "TABLE orders")).containsExactly("1");
      assertThat(cluster.countDataFiles()).isOne();
    }
  }

  @Test
  void restoredJobsExportNothingUntilTheyAreResumed() throws Exception {
    Path export = directory.resolve("export.csv");
    String copy = "COPY (SELECT md5(id::text) FROM t) TO '%s' (FORMAT csv)".formatted(export);
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE t AS SELECT i AS id FROM generate_series(1, 9) s(i)");
      cluster.stopWorker("worker-1");
      runSql(session, "CREATE JOB unfinished AS " + copy);
      runSql(session, "CREATE JOB yearly SCHEDULE '0 0 29 2 *' AS " + copy);
      runSql(session, "CREATE JOB internal AS CREATE TABLE u AS TABLE t");
      runSql(session, "CREATE JOB successor AFTER internal AS " + copy);
      assertSqlState(
          session, "CREATE JOB backups SCHEDULE '0 0 * * *' AS " + formatBackup(), "0A000");
      writeBackup(session);
    }
    try (InProcessCluster cluster = restoreCluster("restored", directory.resolve("backup"), 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "WAIT FOR JOB internal");
      assertThat(
              runSql(
                  session,
                  "SELECT name FROM system.jobs WHERE state = 'queued' AND queue_reason = 'paused'"))
          .containsExactlyInAnyOrder("unfinished", "yearly", "successor");
      assertThat(export).doesNotExist();

      runSql(session, "RESUME JOB unfinished");
      runSql(session, "WAIT FOR JOB unfinished");
      assertThat(Files.readAllLines(export)).hasSize(9);
      Files.delete(export);
      runSql(session, "RESUME JOB successor");
      waitUntil(() -> Files.exists(export));
    }
  }

  @Test
  void omitsTemporaryTablesAndFailsWithoutAFileOfTheHistory() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TEMP TABLE drafts AS SELECT 1 AS id");
      writeBackup(session);
      assertThat(listFiles("backup", "\\.(parquet|json)")).isEmpty();
      runSql(session, "DROP TABLE drafts");
      waitUntil(() -> cluster.countDataFiles() == 0);

      runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
      List<Path> files =
          List.of(
              Path.of(runSql(session, "SELECT metadata_location FROM system.tables").getFirst()),
              Path.of(runSql(session, "SELECT file_path FROM \"t$files\"").getFirst()));
      runSql(session, "INSERT OVERWRITE t SELECT 2");
      runSql(session, "CREATE OR REPLACE TABLE t AS SELECT 3 AS id");
      for (Path file : files) {
        Path hidden = Files.move(file, directory.resolve("hidden"));
        assertSqlState(
            session, "BACKUP TO '%s'".formatted(directory.resolve(file.getFileName())), "58030");
        Files.move(hidden, file);
      }
      writeBackup(session);
    }
  }

  @Test
  void refusesALocationThatOverlapsTheWarehouseOrThatAnotherClusterIsWriting() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("files"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      assertSqlState(session, "BACKUP TO '%s'".formatted(directory), "22023");
      runSql(session, "BACKUP TO '%s'".formatted(directory.resolve("files")));

      Path claims = Files.createDirectories(directory.resolve("backup/_cluster_ids"));
      Files.createFile(claims.resolve(UUID.randomUUID().toString()));
      assertSqlState(session, formatBackup(), "55006");
    }
  }

  @Test
  void refusesAWarehouseAmongTheFilesOfTheBackup() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), 1, 1);
        Session session = cluster.openSession("master-1")) {
      writeBackup(session);
    }
    failRestore(directory.resolve("backup"), "backup/files", "the warehouse must be outside");
  }

  private void failRestore(Path backup, String directoryName, String expectedMessage)
      throws Exception {
    MasterConfig config =
        TestConfigs.buildConfig(
            "master-1",
            TestConfigs.allocateAddresses(List.of("master-1")),
            directory.resolve(directoryName),
            MasterConfig.StartupMode.CREATE_CLUSTER);
    try (MasterServer master =
        MasterServer.start(config, MasterOptions.DEFAULT.withRestoreLocation(backup.toString()))) {
      assertThat(master.getFailureFuture().get()).hasMessageContaining(expectedMessage);
      assertThat(master.isReady()).isFalse();
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private void flipBitInManifestLists() throws IOException {
    for (Path file : listFiles("backup", "snap-.*\\.avro")) {
      flipBit(file);
    }
  }

  private static List<String> readAllVersions(Session session) {
    return Stream.of("parcels", "replaced")
        .flatMap(table ->
            runSql(session, "SELECT snapshot_id FROM \"%s$snapshots\" ORDER BY 1".formatted(table))
                .stream()
                .flatMap(id ->
                    runSql(
                        session,
                        "SELECT count(*), sum(id) FROM %s FOR VERSION AS OF %s"
                            .formatted(table, id))
                        .stream()))
        .toList();
  }

  private String formatBackup() {
    return "BACKUP TO '%s'".formatted(directory.resolve("backup"));
  }

  private String writeBackup(Session session) {
    runSql(session, formatBackup());
    return session.drainNotices().getLast();
  }

  private InProcessCluster restoreCluster(String name, Path backup, int masterCount)
      throws IOException {
    return new InProcessCluster(
        directory.resolve(name),
        masterCount,
        1,
        MasterConfig.AdmissionLimits.DEFAULT,
        MasterOptions.DEFAULT.withRestoreLocation(backup.toString()));
  }

  private List<Path> listFiles(String subdirectory, String suffixPattern) throws IOException {
    return BlobStores.create(null).list(directory.resolve(subdirectory).toString()).stream()
        .map(BlobInfo::location)
        .filter(location -> location.matches(".*" + suffixPattern))
        .map(Path::of)
        .toList();
  }
}
