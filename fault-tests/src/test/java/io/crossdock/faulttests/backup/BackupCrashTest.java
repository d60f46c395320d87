package io.crossdock.faulttests.backup;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Streams;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.faulttests.stream.BlockedFiles;
import io.crossdock.testing.TestCluster;
import io.crossdock.testing.TestPorts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills the master of a backup, and then that of its restore, while one file's copy is blocked. */
@Timeout(600)
class BackupCrashTest {
  private static final int DATA_FILE_COUNT = 4;

  @TempDir Path directory;

  @Test
  void repeatsABackupAndARestoreAfterACrash() throws Exception {
    Path backupDirectory = directory.resolve("backup");
    writeBackupWithCrash(backupDirectory);

    Path clusterDirectory =
        Files.createTempDirectory(Path.of("target", "clusters"), "restore-crash-").toAbsolutePath();
    Path warehouse = clusterDirectory.resolve("blobs");
    LocalCluster commands = new LocalCluster(clusterDirectory);
    List<String> options =
        List.of(
            "--base-port=" + TestPorts.takeBasePort(),
            "--masters=1",
            "--workers=1",
            "--brokers=0",
            "--restore-from=" + backupDirectory);
    try (BlockedFiles _ = blockDataFile(backupDirectory)) {
      CompletableFuture<Throwable> start = startCall(() -> commands.startCluster(options));
      waitForUnblockedCopies(warehouse);
      LocalCluster.killNode(commands.getNode("master-1"));
      assertThat(start.get()).hasMessageContaining("master-1");
    }
    assertThat(listTemporaryFiles(warehouse)).isNotEmpty();
    try (TestCluster restored = TestCluster.startIn(clusterDirectory, options)) {
      assertThat(restored.queryRows("SELECT count(DISTINCT md5(id::text)) FROM parcels"))
          .containsExactly("1000");
      assertThat(listTemporaryFiles(warehouse)).isEmpty();
    }
  }

  private void writeBackupWithCrash(Path backupDirectory) throws Exception {
    String backupSql = "BACKUP TO '%s'".formatted(backupDirectory);
    try (TestCluster cluster = TestCluster.start("backup-crash", "--workers=1")) {
      Path warehouse = cluster.getCommands().getDirectory().resolve("blobs");
      cluster.executeSql(
          "CREATE TABLE parcels WITH (partitioning = 'hub') AS SELECT i AS id, i %% %d AS hub FROM generate_series(1, 1000) t(i)"
              .formatted(DATA_FILE_COUNT));
      try (BlockedFiles _ = blockDataFile(warehouse)) {
        CompletableFuture<Throwable> backup = startCall(() -> cluster.executeSql(backupSql));
        waitForUnblockedCopies(backupDirectory);
        cluster.killNode("master-1");
        assertThat(backup.get()).isInstanceOf(SQLException.class);
      }
      assertThat(backupDirectory.resolve("manifests")).doesNotExist();
      cluster.executeSql(backupSql, "DROP TABLE parcels");
      TestCluster.waitUntil(
          "the interrupted backup retains no file", () -> listDataFiles(warehouse).isEmpty());
    }
  }

  private BlockedFiles blockDataFile(Path root) throws Exception {
    BlockedFiles files = new BlockedFiles(Files.createTempDirectory(directory, "blocked"));
    files.blockFile(listDataFiles(root).getFirst().toPath());
    return files;
  }

  private static void waitForUnblockedCopies(Path root) throws Exception {
    TestCluster.waitUntil(
        root + " has all data files but one",
        () ->
            listDataFiles(root).size() == DATA_FILE_COUNT - 1
                && !listTemporaryFiles(root).isEmpty());
  }

  private static CompletableFuture<Throwable> startCall(ThrowingCallable call) {
    return CompletableFuture.supplyAsync(() -> catchThrowable(call), Thread::startVirtualThread);
  }

  private static List<File> listDataFiles(Path root) {
    return listFiles(root, ".parquet");
  }

  private static List<File> listTemporaryFiles(Path root) {
    return listFiles(root, ".uncommitted");
  }

  private static List<File> listFiles(Path root, String suffix) {
    return Streams.stream(fileTraverser().breadthFirst(root.toFile()))
        .filter(file -> file.getPath().contains("/data/") && file.getName().endsWith(suffix))
        .toList();
  }
}
