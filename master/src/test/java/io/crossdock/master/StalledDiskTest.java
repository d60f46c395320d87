package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StalledDiskTest {
  @Test
  void leaderWithStalledDiskIsReplacedAndRejoins(@TempDir Path directory) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 0)) {
      String leaderName;
      try (Session session = cluster.openSession("master-1")) {
        leaderName = runSql(session, "SELECT name FROM system.nodes WHERE is_leader").getFirst();
      }
      // A write to a FIFO blocks until it has a reader.
      Path fifo = directory.resolve("fifo");
      assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
      Path probeFile = directory.resolve(leaderName).resolve("disk-probe");
      Files.move(
          Files.createLink(directory.resolve("link"), fifo),
          probeFile,
          StandardCopyOption.ATOMIC_MOVE);

      try (Session session =
          cluster.openSession(leaderName.equals("master-1") ? "master-2" : "master-1")) {
        String stateQuery =
            "SELECT state FROM system.nodes WHERE name = '%s'".formatted(leaderName);
        waitUntil(() -> runSql(session, stateQuery).equals(List.of("lost")));
        assertThat(runSql(session, "CREATE TABLE routes (id int)")).containsExactly("CREATE TABLE");

        Files.delete(probeFile);
        assertThat(Files.readAllBytes(fifo)).hasSize(1);
        waitUntil(() -> runSql(session, stateQuery).equals(List.of("running")));
      }
    }
  }
}
