package io.crossdock.scheduler.derived;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.base.Ticker;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.scheduler.membership.DeletionBroadcaster;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SmallHeapTest {
  /** Records the scans and deletions of 200,000 files. */
  static final class FileRecorder {
    private FileRecorder() {}

    static void main() {
      TableColumn key = TableColumn.of("code", DataType.TEXT);
      BuildPolicy policy = new BuildPolicy(Ticker.systemTicker());
      DeletionBroadcaster broadcaster = new DeletionBroadcaster(Ticker.systemTicker());
      Cache<Integer, SnapshotFiles> snapshots = DerivedCatalog.createSnapshotCache();
      for (int version = 0; version < 2000; version++) {
        String prefix = "s3://warehouse/" + "d".repeat(100) + version + "/";
        List<FileSplit> files =
            IntStream.range(0, 100)
                .mapToObj(index -> FileSplit.ofFile(prefix + index + ".parquet", 1, 1, null))
                .toList();
        snapshots.put(
            version, new SnapshotFiles(files.stream().<Split>map(Split.File::new).toList()));
        var _ =
            policy.recordScan(
                files.stream().map(file -> EntrySpec.ofIndex(file, key)).toList(), 1, _ -> false);
        broadcaster.onFilesDeleted(files.stream().map(FileSplit::path).toList());
      }
      assertThat(snapshots.asMap()).isNotEmpty();
    }
  }

  @Test
  void recordsOfFilesFitInASmallHeap() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx28m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                FileRecorder.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
