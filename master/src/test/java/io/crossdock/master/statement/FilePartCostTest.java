package io.crossdock.master.statement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.formats.DelimitedReader;
import io.crossdock.formats.FilePart;
import io.crossdock.formats.TextInput;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bytes that the reader of one part of a CSV file needs. */
class FilePartCostTest {
  private final AtomicLong readBytes = new AtomicLong();

  private BlobReader countBytes(BlobReader reader) {
    return Reflection.newProxy(
        BlobReader.class,
        (_, method, arguments) -> {
          switch (method.getName()) {
            case "readFully" -> readBytes.addAndGet((int) arguments[3]);
            case "readStream" -> readBytes.addAndGet((int) arguments[1]);
            default -> {}
          }
          return method.invoke(reader, arguments);
        });
  }

  @Test
  @ExpectedFailure("the bytes read for the last part")
  void lastPartDoesNotReadTheWholeFileIfEachQuoteCanOpenOrClose(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.csv"),
            "1,\",%s,\"\n".formatted("x".repeat(1000)).repeat(24_000));
    long size = Files.size(file);
    try (BlobStore store = BlobStores.create(null)) {
      BlobStore countingStore =
          Reflection.newProxy(
              BlobStore.class,
              (_, method, arguments) -> {
                Object result = method.invoke(store, arguments);
                return result instanceof BlobReader reader ? countBytes(reader) : result;
              });
      try (TextInput input =
          new TextInput(
              countingStore, store.findInfo(file.toString()).orElseThrow(), "input", "UTF-8")) {
        var _ =
            new DelimitedReader(
                    input,
                    new FilePart(size - 10_000, size),
                    TextFormat.parseOptions(Map.of(), TextFormat.Kind.CSV, true),
                    List.of(
                        TableColumn.of("id", DataType.INTEGER),
                        TableColumn.of("note", DataType.TEXT)),
                    ZoneOffset.UTC)
                .readBatch();
      }
    }
    assertThat(readBytes.get()).as("the bytes read for the last part").isLessThan(size);
  }
}
