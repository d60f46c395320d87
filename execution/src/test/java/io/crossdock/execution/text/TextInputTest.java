package io.crossdock.execution.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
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
    try (BlobStore blobStore = BlobStores.create(null);
        TextInput input = new TextInput(blobStore, file.toString(), 0, name, "UTF-8")) {
      assertThat(input.getSample()).isEqualTo("id\n1\n");
    }
  }
}
