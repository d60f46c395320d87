package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheFileTest {
  private final byte[] contents = new byte[400_000];
  @TempDir private Path directory;
  private Path path;

  @BeforeEach
  void writeFile() throws IOException {
    new Random(1).nextBytes(contents);
    path = Files.write(directory.resolve("data"), contents);
    assertThat(PageCacheFile.tryOpen(path)).as("before the probe").isNull();
    PageCacheFile.probeDirectory(path, 0);
    assumeTrue(PageCacheFile.isSupported(path), "the file system has no non-blocking reads");
  }

  @Test
  void readsARangeThatExceedsTheTransferBuffer() {
    byte[] bytes = new byte[300_007];
    try (PageCacheFile file = PageCacheFile.tryOpen(path)) {
      assertThat(file.tryRead(5, bytes, 7, 300_000)).isTrue();
    }
    assertThat(Arrays.copyOfRange(bytes, 7, bytes.length))
        .isEqualTo(Arrays.copyOfRange(contents, 5, 300_005));
  }

  @Test
  void declinesRangesOutsideTheFileAndMissingFiles() throws IOException {
    try (PageCacheFile file = PageCacheFile.tryOpen(path)) {
      assertThat(file.tryRead(contents.length - 1, new byte[2], 0, 2)).isFalse();
      assertThat(file.tryRead(-1, new byte[2], 0, 2)).isFalse();
    }
    Files.delete(path);
    assertThat(PageCacheFile.tryOpen(path)).isNull();
  }
}
