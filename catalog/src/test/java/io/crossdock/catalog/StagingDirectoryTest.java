package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingDirectoryTest {
  private static final LocalDate DAY = LocalDate.parse("2026-03-15");

  @TempDir Path warehouse;

  @Test
  void containsOnlyTheFilesOfItsRole() throws IOException {
    StagingDirectory staging = new StagingDirectory(warehouse.toString(), "writer");
    Path directory = Files.createDirectories(Path.of(staging.getLocation(DAY)));
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link.parquet"),
            Files.createFile(warehouse.resolve("other.parquet")));

    assertThat(staging.containsFile(directory + "/hub=1/a.parquet")).isTrue();
    assertThat(
            List.of(
                link.toString(),
                directory + "/../../../other.parquet",
                new StagingDirectory(warehouse.toString(), "reader").getLocation(DAY)
                    + "/a.parquet"))
        .noneMatch(staging::containsFile);
  }

  @Test
  void directoryExpiresAfterTheFollowingDay() throws IOException {
    try (BlobStore blobStore = BlobStores.create(null)) {
      assertThat(StagingDirectory.listExpiredDirectories(blobStore, warehouse.toString(), DAY))
          .isEmpty();
      blobStore.writeAll(
          new StagingDirectory(warehouse.toString(), "writer").getLocation(DAY) + "/a.parquet",
          new byte[1]);

      assertThat(
              StagingDirectory.listExpiredDirectories(
                  blobStore, warehouse.toString(), DAY.plusDays(1)))
          .isEmpty();
      assertThat(
              StagingDirectory.listExpiredDirectories(
                  blobStore, warehouse.toString(), DAY.plusDays(2)))
          .containsExactly(warehouse + "/staging/2026-03-15");
    }
  }
}
