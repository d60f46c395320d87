package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.worker.WorkerServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs two worker processes with one name. */
@Timeout(120)
class DuplicateWorkerTest {
  @TempDir Path directory;

  @Test
  void earlierWorkerLeavesMastersThatTheLaterOneDoesNotReach() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 1);
        WorkerServer later =
            cluster.createWorker("worker-1", List.of("master-1"), directory.resolve("later"))) {
      String laterAddress = later.getContext().transport().getLocalAddress().toString();
      waitUntil(() -> listAddresses(cluster, "master-2").isEmpty());
      waitUntil(() -> listAddresses(cluster, "master-3").isEmpty());
      assertThat(listAddresses(cluster, "master-1")).containsExactly(laterAddress);
      assertThat(cluster.getWorker("worker-1").getDisplacementFuture().join().address())
          .hasToString(laterAddress);
      assertThat(later.getDisplacementFuture()).isNotDone();
    }
  }

  @Test
  void displacedWorkerDoesNotDisplaceItsSuccessorAfterARestart() throws IOException {
    List<String> masterNames = List.of("master-1");
    Path earlierDirectory = directory.resolve("earlier");
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 0)) {
      WorkerServer later;
      try (WorkerServer earlier = cluster.createWorker("worker-1", masterNames, earlierDirectory)) {
        waitUntil(() -> !listAddresses(cluster, "master-1").isEmpty());
        later = cluster.createWorker("worker-1", masterNames, directory.resolve("later"));
        earlier.getDisplacementFuture().join();
      }
      try (later) {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
          // The command locks the directory for this before the worker does.
          WorkerServer.reclaimDiskSpace(earlierDirectory);
          try (WorkerServer restarted =
              cluster.createWorker("worker-1", masterNames, earlierDirectory)) {
            CompletableFuture.anyOf(
                    restarted.getDisplacementFuture(), later.getDisplacementFuture())
                .join();
            assertThat(later.getDisplacementFuture()).isNotDone();
          }
        }
      }
      try (WorkerServer restarted =
          cluster.createWorker("worker-1", masterNames, earlierDirectory)) {
        List<String> expectedAddresses =
            List.of(restarted.getContext().transport().getLocalAddress().toString());
        waitUntil(() -> listAddresses(cluster, "master-1").equals(expectedAddresses));
      }
    }
  }

  @Test
  @ExpectedFailure("a worker is displaced")
  void oneWorkerLeavesIfBothReachNoCommonMaster() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 2, 0);
        WorkerServer first =
            cluster.createWorker("worker-1", List.of("master-1"), directory.resolve("first"));
        WorkerServer second =
            cluster.createWorker("worker-1", List.of("master-2"), directory.resolve("second"))) {
      waitUntil(() -> !listAddresses(cluster, "master-1").isEmpty());
      waitUntil(() -> !listAddresses(cluster, "master-2").isEmpty());
      assertThat(
              CompletableFuture.anyOf(
                  first.getDisplacementFuture(), second.getDisplacementFuture()))
          .as("a worker is displaced")
          .succeedsWithin(Duration.ofSeconds(3));
    }
  }

  @Test
  @ExpectedFailure("the displacement of the successor")
  void displacedWorkerDoesNotDisplaceItsSuccessorAfterARestartWithAnEmptyDirectory()
      throws IOException {
    List<String> masterNames = List.of("master-1");
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        WorkerServer later =
            cluster.createWorker("worker-1", masterNames, directory.resolve("later"))) {
      cluster.getWorker("worker-1").getDisplacementFuture().join();
      cluster.stopWorker("worker-1");
      try (WorkerServer restarted =
          cluster.createWorker("worker-1", masterNames, directory.resolve("empty"))) {
        CompletableFuture.anyOf(restarted.getDisplacementFuture(), later.getDisplacementFuture())
            .join();
        assertThat(later.getDisplacementFuture())
            .as("the displacement of the successor")
            .isNotDone();
      }
    }
  }

  @Test
  void allMastersChooseTheSameOfTwoEqualIncarnations() throws IOException {
    List<String> masterNames = List.of("master-1", "master-2", "master-3");
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 0);
        WorkerServer first =
            cluster.createWorker("worker-1", masterNames, createDataDirectory("first"));
        WorkerServer second =
            cluster.createWorker("worker-1", masterNames, createDataDirectory("second"))) {
      waitUntil(
          () -> first.getDisplacementFuture().isDone() || second.getDisplacementFuture().isDone());
      WorkerServer successor = first.getDisplacementFuture().isDone() ? second : first;
      List<String> expectedAddresses =
          List.of(successor.getContext().transport().getLocalAddress().toString());
      for (String masterName : masterNames) {
        waitUntil(() -> listAddresses(cluster, masterName).equals(expectedAddresses));
      }
      assertThat(successor.getDisplacementFuture()).isNotDone();
    }
  }

  /**
   * Records an incarnation beyond the clock, so that the next one is the same in every directory.
   */
  private Path createDataDirectory(String name) throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve(name));
    Files.write(
        dataDirectory.resolve("incarnation"),
        ByteBuffer.allocate(Long.BYTES).putLong(1L << 42).array());
    return dataDirectory;
  }

  private static List<String> listAddresses(InProcessCluster cluster, String masterName) {
    try (Session session = cluster.openSession(masterName)) {
      return runSql(
          session,
          "SELECT address FROM system.nodes WHERE name = 'worker-1' AND state = 'running'");
    }
  }
}
