package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.metastore.Garbage;
import io.crossdock.worker.WorkerServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker that is disconnected during an erasure applies it when it returns. */
@Timeout(300)
final class AbsentWorkerErasureTest {
  private static final String EMAIL = "Zq8#vK2@xW9!";
  private static final String MASTER = "master-1";

  @TempDir Path directory;
  private InProcessCluster cluster;
  private Session session;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession(MASTER);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The statement has the email in reverse, because the query history keeps its literals. */
  private void createOrders(int rowCount) {
    runSql(
        session,
        "CREATE TABLE orders WITH (compression = 'uncompressed') AS SELECT i * 7919 %% %1$d AS id, CASE i WHEN 42 THEN reverse('%2$s') ELSE 'c' || i END AS email FROM generate_series(1, %1$d) t(i)"
            .formatted(rowCount, new StringBuilder(EMAIL).reverse()));
  }

  @Test
  void deletesTheStateOfAViewThatHasMoved() throws IOException {
    createOrders(100);
    runSql(session, "CREATE MATERIALIZED VIEW emails WITH (parallelism = 1) AS TABLE orders");
    runSql(session, "REFRESH MATERIALIZED VIEW emails");

    eraseDuringAbsence(
        "segments",
        /* restartsMaster= */ false,
        "REFRESH MATERIALIZED VIEW emails",
        "CALL system.expire_snapshots('emails')");
    assertThat(runSql(session, "SELECT count(*) FROM emails")).containsExactly("99");
  }

  @Test
  void deletesProjectionOnlyIfItHasMissedAnErasure() throws IOException {
    createOrders(100_000);
    runSql(session, "SET size_estimate_factor = 100");
    waitUntil(() -> {
      runSql(
          session,
          "SELECT max(email) FROM (SELECT email, rank() OVER (PARTITION BY id ORDER BY email) AS r FROM orders) t WHERE r = 1");
      return !findFiles("cache").isEmpty();
    });

    List<Path> copies = findFiles("cache");
    restartMaster();
    waitUntil(() -> cluster.getMaster(MASTER).getLiveWorkerCount() == 2);
    runSql(session, "CREATE TABLE drafts AS SELECT 1 AS id; DELETE FROM drafts");
    runSql(session, "CALL system.expire_snapshots('drafts')");
    waitUntilFilesDeleted();
    assertThat(copies).allMatch(Files::exists);

    eraseDuringAbsence("cache", /* restartsMaster= */ true);
  }

  /** Disconnects a worker that has the email in {@code directoryName} for the erasure. */
  private void eraseDuringAbsence(String directoryName, boolean restartsMaster, String... steps)
      throws IOException {
    Path file = findFiles(directoryName).getFirst();
    WorkerServer worker = cluster.getWorker(directory.relativize(file).getName(0).toString());
    // The heartbeats need this lock, and their thread also reconnects.
    synchronized (worker) {
      waitUntil(() -> {
        worker
            .getContext()
            .transport()
            .getConnection(cluster.getMasterAddresses().get(MASTER))
            .close();
        return isTimerBlocked() && cluster.getMaster(MASTER).getLiveWorkerCount() == 1;
      });
      runSql(session, "DELETE FROM orders WHERE email NOT LIKE 'c%'");
      Stream.of(steps).forEach(sql -> runSql(session, sql));
      runSql(session, "CALL system.expire_snapshots('orders')");
      waitUntil(() -> findFiles("warehouse").isEmpty());
      waitUntilFilesDeleted();
      if (restartsMaster) {
        restartMaster();
      }
      assertThat(file).exists();
    }
    waitUntil(() -> findFiles(directoryName).isEmpty());
  }

  private static boolean isTimerBlocked() {
    return Thread.getAllStackTraces().entrySet().stream()
        .anyMatch(thread ->
            thread.getKey().getState() == Thread.State.BLOCKED
                && thread.getValue().length > 0
                && thread.getValue()[0].getMethodName().equals("sendHeartbeats"));
  }

  /** Only the directories remain, for their second deletion. */
  private void waitUntilFilesDeleted() {
    waitUntil(() ->
        cluster.getLog(MASTER).readSnapshot().list(Garbage.KEYSPACE).values().stream()
            .allMatch(garbage -> !garbage.directories().isEmpty()));
  }

  private void restartMaster() throws IOException {
    cluster.stopMaster(MASTER);
    cluster.startMaster(MASTER);
    waitUntil(cluster.getMaster(MASTER)::isReady);
    session = cluster.openSession(MASTER);
  }

  /** Returns the files with the email below any directory of that name. */
  private List<Path> findFiles(String directoryName) {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (path.toString().contains("/" + directoryName + "/")
            && Files.readString(path, ISO_8859_1).contains(EMAIL)) {
          files.add(path);
        }
      }
      return files;
    } catch (NoSuchFileException | UncheckedIOException _) {
      return findFiles(directoryName);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
