package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.session.Session;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StalledTaskTest {
  @TempDir Path directory;

  @Test
  void retriesAHungTaskWhileOtherWorkOfItsWorkerWaitsForMemory() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1");
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(2)) {
      runSql(session, "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 100) AS g(n)");
      Path dataFile;
      try (Stream<Path> paths = Files.walk(directory.resolve("warehouse"))) {
        dataFile =
            paths.filter(path -> path.toString().endsWith(".parquet")).findAny().orElseThrow();
      }
      Path savedFile = Files.move(dataFile, directory.resolve("saved"));
      Path fifo = createHungFile(dataFile);
      WorkerContext worker = cluster.getWorker("worker-1").getContext();

      try (MemoryReservation holder = worker.memoryPool().createReservation(MemoryClass.BATCH);
          Session observer = cluster.openSession("master-1")) {
        runSql(session, "SET statement_timeout = '60s'");
        Future<List<String>> result =
            executor.submit(() -> runSql(session, "SELECT sum(n * n) FROM numbers"));
        waitUntil(() ->
            runSql(observer, "SELECT job_id FROM system.jobs").stream()
                .anyMatch(jobId ->
                    worker.ioScheduler().hasOverdueOperation(jobId, Duration.ofSeconds(1))));
        keepMemoryRequestsWaiting(worker, holder, executor);
        Files.move(savedFile, dataFile, StandardCopyOption.ATOMIC_MOVE);
        cluster.startWorker("worker-2");

        assertThat(result.get()).containsExactly("338350");
        assertThat(worker.memoryPool().hasWaiters()).isTrue();
      } finally {
        FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
      }
    }
  }

  /** The previous test shows that such an operation causes a retry on a busy worker. */
  @Test
  void attributesAHungReadOfATextFileToItsJob() throws Exception {
    Path file = Files.writeString(directory.resolve("numbers.csv"), "n\n1\n2\n");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        InProcessCluster cluster = new InProcessCluster(directory, 1, 0);
        Session session = cluster.openSession("master-1");
        Session observer = cluster.openSession("master-1")) {
      // The master samples the file, and the job then waits for a worker.
      Future<List<String>> result =
          executor.submit(
              () -> runSql(session, "SELECT sum(n) FROM read_csv('%s')".formatted(file)));
      String jobQuery = "SELECT job_id FROM system.jobs WHERE sql LIKE 'SELECT sum%'";
      waitUntil(() -> !runSql(observer, jobQuery).isEmpty());
      String jobId = runSql(observer, jobQuery).getFirst();
      Path savedFile = Files.move(file, directory.resolve("saved"));
      Path fifo = createHungFile(file);
      try {
        cluster.startWorker("worker-1");
        WorkerContext worker = cluster.getWorker("worker-1").getContext();
        waitUntil(() -> worker.ioScheduler().hasOverdueOperation(jobId, Duration.ofSeconds(1)));
        assertThat(result).isNotDone();
      } finally {
        Files.move(savedFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
      }
      waitUntil(result::isDone);
    }
  }

  /** The operations that occupy the I/O threads name no job, like those of the exchange store. */
  @Test
  @ExpectedFailure("statement timeout")
  void retriesATaskBehindHungIoWhileOtherWorkOfItsWorkerWaitsForMemory() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1");
        Session observer = cluster.openSession("master-1");
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(2)) {
      WorkerContext worker = cluster.getWorker("worker-1").getContext();
      CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-1");
      try (MemoryReservation holder = worker.memoryPool().createReservation(MemoryClass.BATCH)) {
        keepMemoryRequestsWaiting(worker, holder, executor);
        runSql(session, "SET workload_class = 'interactive'; SET statement_timeout = '10s'");
        Future<List<String>> result =
            executor.submit(() ->
                runSql(session, "CREATE TABLE numbers AS SELECT * FROM generate_series(1, 100)"));
        waitUntil(() -> result.isDone() || !runSql(observer, "TABLE system.tasks").isEmpty());
        cluster.startWorker("worker-2");

        assertThat(result.get()).containsExactly("SELECT 100");
      } finally {
        release.complete(true);
      }
    }
  }

  private static void keepMemoryRequestsWaiting(
      WorkerContext worker, MemoryReservation holder, ScheduledExecutorService executor) {
    holder.forceResize(128 << 20);
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              var _ =
                  worker.memoryPool().createReservation(MemoryClass.BATCH).resizeAsync(129 << 20);
            },
            0,
            1,
            TimeUnit.SECONDS);
  }

  /** Links {@code file} to the returned FIFO, whose opening blocks until it has a writer. */
  private Path createHungFile(Path file) throws IOException, InterruptedException {
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    Files.createLink(file, fifo);
    return fifo;
  }

  @Test
  void commitsAWriteOnceWhileOneWorkersIoIsHung() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2);
        Session session = cluster.openSession("master-1")) {
      runSql(session, "SET size_estimate_factor = 1000; SET workload_class = 'interactive'");
      runSql(session, "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 4000000) AS g(n)");
      CompletableFuture<Boolean> release = cluster.blockWorkerIo("worker-2");
      try {
        runSql(session, "CREATE TABLE doubled AS SELECT 2 * n AS n FROM numbers");
        assertThat(runSql(session, "SELECT count(*), sum(n) FROM doubled"))
            .containsExactly("4000000|16000004000000");
      } finally {
        release.complete(true);
      }
      assertThat(
              runSql(
                  session,
                  "SELECT retried_task_count > 0 FROM system.jobs WHERE sql LIKE 'CREATE TABLE%' ORDER BY submitted_at"))
          .containsExactly("f", "t");
    }
  }
}
