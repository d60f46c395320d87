package io.crossdock.faulttests.stream;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Starts the cluster directories that the scripts in {@code formats} wrote with the releases. */
final class ReleaseArchives {
  /** The stored metadata has absolute paths, and all archives have the same fixed ports. */
  private static final Path LOCK_FILE = Path.of("/tmp/crossdock-format-1.lock");

  private ReleaseArchives() {}

  static void checkArchive(String version, ThrowingConsumer<StreamFixture> check) throws Throwable {
    Path directory = Path.of("/tmp/crossdock-format-" + version);
    try (FileChannel lockChannel =
        FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockChannel.lock();
      LocalCluster.deleteDirectory(directory);
      CommandResult.readOutput(
          List.of(
              "tar",
              "--extract",
              "--file=src/test/resources/formats/version-%s.tar.gz".formatted(version),
              "--directory=" + Files.createDirectories(directory)));
      try (StreamFixture fixture = new StreamFixture(TestCluster.startIn(directory, List.of()))) {
        check.accept(fixture);
      }
    }
  }
}
