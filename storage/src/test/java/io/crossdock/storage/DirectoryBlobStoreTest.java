package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryBlobStoreTest {
  @TempDir Path directory;
  private final BlobStore store = BlobStores.create(null);

  @Test
  void objectIsVisibleOnlyAfterCommit() throws IOException {
    String location = directory + "/a/b/object";
    try (BlobWriter writer = store.createWriter(location)) {
      writer.write(new byte[] {1, 2, 3});
      assertThat(store.list(directory.toString())).isEmpty();
      writer.commit();
    }
    try (BlobWriter abandoned = store.createWriter(location)) {
      abandoned.write(9);
    }
    assertThat(store.readAll("file:" + location)).containsExactly(1, 2, 3);
    assertThat(directory.resolve("a/b").toFile().list()).containsExactly("object");
    assertThat(store.list(directory + "/a"))
        .extracting(BlobInfo::location)
        .containsExactly(location);
  }

  @Test
  void readsRangesAndRefusesShortRead() throws IOException {
    store.writeAll(directory + "/object", new byte[] {1, 2, 3, 4});
    try (BlobReader reader = store.openReader(directory + "/object")) {
      byte[] bytes = new byte[3];
      reader.readFully(2, bytes, 1, 2);
      assertThat(bytes).containsExactly(0, 3, 4);
      assertThatThrownBy(() -> reader.readFully(2, bytes, 0, 3)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void deletionIsIdempotentAndRemovesEmptyDirectory() throws IOException {
    String location = directory + "/a/object";
    store.writeAll(location, new byte[1]);
    store.delete(location);
    store.delete(location);
    assertThat(directory).isEmptyDirectory();
    assertThat(store.findInfo(location)).isEmpty();
    assertThatThrownBy(() -> store.readAll(location)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void refusesS3LocationWithoutConfiguration() {
    assertThatThrownBy(() -> store.readAll("s3://bucket/key"))
        .hasMessageContaining("no S3 endpoint");
  }

  @Test
  void refusesOtherUrlSchemes() {
    for (String location : List.of("gs://bucket/key", "dbfs:/key", "hdfs://host/key")) {
      assertThatThrownBy(() -> store.writeAll(location, new byte[1]))
          .hasMessageContaining("URL scheme");
    }
  }

  @Test
  void readerOfOneVersionRefusesReplacedFile() throws IOException {
    String location = directory + "/object";
    store.writeAll(location, new byte[] {1, 2});
    long version = store.findInfo(location).orElseThrow().contentVersion();
    byte[] bytes = new byte[2];
    try (BlobReader reader = store.openReader(location, version)) {
      reader.readFully(0, bytes, 0, 2);
      assertThat(bytes).containsExactly(1, 2);
    }
    store.writeAll(location, new byte[] {7, 8});
    try (BlobReader reader = store.openReader(location, version)) {
      assertThatThrownBy(() -> reader.readFully(0, bytes, 0, 2))
          .isInstanceOf(BlobChangedException.class);
    }
  }
}
