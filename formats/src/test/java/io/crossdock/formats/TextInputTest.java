package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.crossdock.storage.BlobChangedException;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextInputTest {
  @ParameterizedTest
  @ValueSource(strings = {"a.csv.gz", "A.CSV.GZ"})
  void decompressesGzipForSuffixInAnyLetterCase(String name, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve(name);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("id\n1\n".getBytes(UTF_8));
    }
    assertThat(readSample(file)).isEqualTo("id\n1\n");
  }

  @Test
  void refusesTruncatedFileWhoseVersionHasNotChangedYet(@TempDir Path directory)
      throws IOException {
    String location = Files.createFile(directory.resolve("truncated.csv")).toString();
    try (BlobStore blobStore = BlobStores.create(null)) {
      BlobInfo listedFile =
          new BlobInfo(location, 100, blobStore.findInfo(location).orElseThrow().contentVersion());
      assertThatIOException()
          .isThrownBy(() -> new TextInput(blobStore, listedFile, "input", "UTF-8").close())
          .isInstanceOf(BlobChangedException.class);
    }
  }

  @Test
  void damagedHeaderOfLaterGzipMemberIsAnError(@TempDir Path directory) throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    for (int i = 0; i < 2; i++) {
      try (OutputStream output = new GZIPOutputStream(members)) {
        output.write("1\n".getBytes(UTF_8));
      }
    }
    byte[] bytes = members.toByteArray();
    Path file = directory.resolve("a.gz");
    assertThat(readSample(Files.write(file, bytes))).isEqualTo("1\n1\n");
    byte[] truncated = Arrays.copyOf(bytes, bytes.length / 2 + 1);
    assertThatIOException().isThrownBy(() -> readSample(Files.write(file, truncated)));
    bytes[bytes.length / 2] ^= 1;
    assertThatIOException().isThrownBy(() -> readSample(Files.write(file, bytes)));
  }

  private static String readSample(Path file) throws IOException {
    try (BlobStore blobStore = BlobStores.create(null);
        TextInput input =
            new TextInput(
                blobStore, blobStore.findInfo(file.toString()).orElseThrow(), "input", "UTF-8")) {
      return input.getSample();
    }
  }
}
