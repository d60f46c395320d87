package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.storage.BlobCache.Blob;
import io.crossdock.storage.BlobCache.Source;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BlobCacheTest {
  private final byte[] contents = new byte[5 * BlobCache.PAGE_BYTES + 12_345];
  private final Blob blob = new Blob("s3://bucket/a", contents.length, 1);

  @TempDir Path directory;
  @AutoClose private FakeS3Server server;
  @AutoClose private BlobStore store;
  @AutoClose private final IoScheduler ioScheduler = new IoScheduler(2);

  @BeforeEach
  void writeObject() throws IOException {
    new Random(1).nextBytes(contents);
    server = new FakeS3Server();
    store =
        BlobStores.create(
            new S3Config(List.of(server.getEndpoint()), "us-east-1", "key", "secret"));
    store.writeAll(blob.location(), contents);
  }

  private BlobCache createCache(int pageCount) throws IOException {
    return BlobCache.create(
        directory.resolve("cache"), (long) pageCount * BlobCache.PAGE_BYTES, store, ioScheduler);
  }

  private Source readAndVerify(BlobCache cache, int position, int length) throws IOException {
    Source source = cache.requestRange(blob, position, length);
    byte[] bytes = new byte[length];
    try (BlobReader reader = cache.openReader(blob, source)) {
      reader.readFully(position, bytes, 0, length);
    }
    assertThat(Arrays.mismatch(bytes, 0, length, contents, position, position + length))
        .isEqualTo(-1);
    return source;
  }

  @Test
  void admitsRangeAtSecondRequestAndThenNeedsNoBlobStore() throws IOException {
    BlobCache cache = createCache(100);
    assertThat(readAndVerify(cache, 1_000_000, 100_000)).isEqualTo(Source.BLOB_STORE);
    assertThat(readAndVerify(cache, 1_000_000, 100_000)).isEqualTo(Source.FETCH);
    store.delete(blob.location());
    assertThat(readAndVerify(cache, 7, 2_000_000)).isEqualTo(Source.DISK);
    assertThat(cache.requestRange(new Blob(blob.location(), blob.sizeBytes(), 2), 1_000_000, 1))
        .isEqualTo(Source.BLOB_STORE);
  }

  @Test
  void servesConcurrentReadsWhileItEvicts() throws Exception {
    BlobCache cache = createCache(3);
    List<Callable<Source>> reads =
        IntStream.range(0, 300)
            .<Callable<Source>>mapToObj(seed ->
                () -> {
                  Random random = new Random(seed);
                  int position = random.nextInt(8) * 700_001;
                  return readAndVerify(
                      cache, position, random.nextInt(1, contents.length - position + 1));
                })
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (Future<Source> result : threads.invokeAll(reads)) {
        result.get();
      }
    }
  }

  @Test
  void readsFromBlobStoreIfPageIsCorruptOrCannotBeWritten() throws IOException {
    BlobCache cache = createCache(100);
    readAndVerify(cache, 0, contents.length);
    readAndVerify(cache, 0, contents.length);
    try (Stream<Path> files = Files.list(directory.resolve("cache"))) {
      for (Path file : files.toList()) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertThat(readAndVerify(cache, 0, contents.length)).isEqualTo(Source.DISK);

    LocalFiles.deleteRecursively(directory.resolve("cache"));
    Files.createFile(directory.resolve("cache"));
    assertThat(readAndVerify(cache, 0, contents.length)).isEqualTo(Source.FETCH);
  }

  @Test
  void reportsShortAndMissingObjects() throws IOException {
    try (BlobReader reader = createCache(100).openReader(blob, Source.FETCH)) {
      assertThatThrownBy(() -> reader.readFully(contents.length - 1, new byte[2], 0, 2))
          .isInstanceOf(EOFException.class);
      store.delete(blob.location());
      assertThatThrownBy(() -> reader.readFully(0, new byte[2], 0, 2))
          .isInstanceOf(NoSuchFileException.class);
    }
  }
}
