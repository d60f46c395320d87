package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class FullWarehouseTest {
  /** A commit must hold no snapshot pin while it waits for the renewal of the claim. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DROP TABLE t; COMMIT",
        "EXECUTE JOB cleanup"
      })
  void dropDeletesFilesWhileNoGenerationCanBeStored(String sql, @TempDir Path directory)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
      runSql(session, "CREATE JOB cleanup SCHEDULE '0 0 29 2 *' AS DROP TABLE t");
      List<Path> obstacles = new ArrayList<>();
      for (int generation = 1; generation <= 500; generation++) {
        // A directory in its place makes the write of a generation file fail.
        Path path = directory.resolve("warehouse/_owner/" + generation + ".generation");
        if (path.toFile().mkdir()) {
          obstacles.add(path);
        }
      }
      Thread drop = Thread.startVirtualThread(() -> runSql(session, sql));
      for (int second = 0; second < 90 && cluster.countDataFiles() != 0; second++) {
        Thread.sleep(1000);
      }
      long fileCount = cluster.countDataFiles();
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      drop.join();
      assertThat(fileCount).as("data files of the dropped table").isZero();
    }
  }
}
