package io.crossdock.faulttests.stream;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Starts the cluster directories that the scripts in {@code formats} wrote with the releases. */
final class ReleaseArchives {
  /** The stored metadata has absolute paths and fixed ports. This file has a byte for each port. */
  private static final Path LOCK_FILE = Path.of("/tmp/crossdock-format-1.lock");

  private ReleaseArchives() {}

  static void checkArchive(String version, ThrowingConsumer<StreamFixture> check) throws Throwable {
    Path directory = Path.of("/tmp/crossdock-format-" + version);
    String archiveOption = "--file=src/test/resources/formats/version-%s.tar.gz".formatted(version);
    try (FileChannel lockChannel =
        FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockChannel.lock(readBasePort(archiveOption), /* size= */ 1, /* shared= */ false);
      LocalCluster.deleteDirectory(directory);
      CommandResult.readOutput(
          List.of(
              "tar",
              "--extract",
              archiveOption,
              "--directory=" + Files.createDirectories(directory)));
      try (StreamFixture fixture = new StreamFixture(TestCluster.startIn(directory, List.of()))) {
        check.accept(fixture);
      }
    }
  }

  private static int readBasePort(String archiveOption) throws IOException {
    return new ObjectMapper()
        .readTree(
            CommandResult.readOutput(
                List.of("tar", "--extract", "--to-stdout", archiveOption, "cluster.json")))
        .get("base_port")
        .asInt();
  }
}
