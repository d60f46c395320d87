package io.crossdock.faulttests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Faults of the disk caches of real workers. Without the column cache, every scan reads them. */
@Timeout(600)
class CacheRecoveryTest {
  private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");
  private static final String ROWS =
      "SELECT x, x::bigint * x % 1000003 AS y FROM generate_series(1, 3000000) g(x)";
  private static final String SUMMARY = "SELECT count(*), sum(x), sum(y), sum(x % 7 * y) FROM ";

  @AutoClose private TestCluster cluster;
  private List<String> expectedSummary = List.of();

  @BeforeEach
  void startCluster() throws Exception {
    Prerequisites.requireGarage();
    cluster =
        TestCluster.start(
            "cache", "--blob-store=garage", "--masters=1", "--workers=3", "--column-cache=false");
    waitForShardHolders(WORKERS.size());
    cluster.executeSql("CREATE TABLE numbers AS " + ROWS);
    expectedSummary = cluster.queryRows(SUMMARY + "(" + ROWS + ") r");
  }

  @Test
  void keepsAnswersWhenCachesAreRestartedCorruptedFrozenOrLost() throws Exception {
    checkSummary();
    checkSummary();

    for (String worker : WORKERS) {
      cluster.killNode(worker);
    }
    cluster.startNodes(WORKERS.toArray(String[]::new));
    checkSummary();
    waitForCounter("disk_cache_read_bytes");
    assertThat(readCounter("store_read_bytes")).isZero();

    for (String worker : WORKERS) {
      cluster.killNode(worker);
      discardWrittenPages(worker);
    }
    cluster.startNodes(WORKERS.toArray(String[]::new));
    checkSummary();
    waitForCounter("disk_cache_failure_count");

    // The frozen worker has the only copies of its pages.
    MoreFiles.deleteRecursively(getCacheDirectory("worker-2"));
    MoreFiles.deleteRecursively(getCacheDirectory("worker-3"));
    cluster.signalNode("worker-1", "STOP");
    checkSummary();
    cluster.signalNode("worker-1", "CONT");
    checkSummary();

    cluster.destroyNode("worker-2");
    checkSummary();
    cluster.startNodes("worker-2");
    checkSummary();
  }

  @Test
  void resizesWithoutReadingTheBlobStore() throws Exception {
    checkSummary();
    long tableBytes =
        Long.parseLong(
            cluster.queryRows("SELECT sum(size_bytes) FROM \"numbers$files\"").getFirst());
    cluster.getCommands().startCluster(List.of("--workers=5"));
    waitForShardHolders(5);
    checkSummary();

    cluster.signalNode("worker-1", "TERM");
    cluster.signalNode("worker-2", "TERM");
    TestCluster.waitUntil(
        "the drained workers are lost",
        () -> cluster.queryRows("SELECT name FROM system.nodes WHERE state = 'lost'").size() == 2);
    assertThat(
            cluster.queryRows(
                "SELECT shard FROM system.shards WHERE role <> 'filling' GROUP BY 1 HAVING count(stored_bytes) = 0"))
        .as("shards without a live replica")
        .isEmpty();
    long readBytes = readCounter("disk_cache_read_bytes");
    checkSummary();
    TestCluster.waitUntil(
        "the workers report the scan", () -> readCounter("disk_cache_read_bytes") > readBytes);
    assertThat(readCounter("disk_cache_fetched_bytes"))
        .as("bytes from the blob store, which supplies only what a silent peer has")
        .isLessThan(tableBytes / 15);
  }

  private void waitForShardHolders(int workerCount) throws Exception {
    String sql =
        "SELECT 1 FROM system.shards HAVING count(DISTINCT worker_name) = %d AND bool_and(role <> 'filling')"
            .formatted(workerCount);
    TestCluster.waitUntil(
        workerCount + " workers hold the shards", () -> !cluster.queryRows(sql).isEmpty());
  }

  @Test
  void evictsDeletedFilesOnRunningAndRestartedWorkers() throws Exception {
    checkSummary();
    assertThat(listCachedFiles(WORKERS)).isNotEmpty();
    cluster.killNode("worker-1");
    cluster.executeSql("DROP TABLE numbers");
    TestCluster.waitUntil(
        "the running workers have evicted the table",
        () -> listCachedFiles(List.of("worker-2", "worker-3")).isEmpty());
    cluster.startNodes("worker-1");
    TestCluster.waitUntil("every cache is empty", () -> listCachedFiles(WORKERS).isEmpty());
  }

  private List<Path> listCachedFiles(List<String> workers) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String worker : workers) {
      files.addAll(MoreFiles.listFiles(getCacheDirectory(worker)));
    }
    return files;
  }

  private void checkSummary() throws SQLException {
    assertThat(cluster.queryRows(SUMMARY + "numbers")).isEqualTo(expectedSummary);
  }

  /** Leaves what a power loss can leave: the header and the length of a file, but not its data. */
  private void discardWrittenPages(String worker) throws IOException {
    for (Path file : MoreFiles.listFiles(getCacheDirectory(worker))) {
      byte[] bytes = Files.readAllBytes(file);
      Arrays.fill(bytes, Math.min(4096, bytes.length), bytes.length, (byte) 0);
      Files.write(file, bytes);
    }
  }

  private Path getCacheDirectory(String worker) {
    return Path.of(cluster.getCommands().getNode(worker).dataDirectory(), "cache");
  }

  private void waitForCounter(String name) throws Exception {
    TestCluster.waitUntil(name + " is positive", () -> readCounter(name) > 0);
  }

  private long readCounter(String name) throws SQLException {
    String sql =
        "SELECT coalesce(sum(total), 0) FROM system.worker_counters WHERE name = '%s'"
            .formatted(name);
    return Long.parseLong(cluster.queryRows(sql).getFirst());
  }
}
