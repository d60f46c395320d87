package io.crossdock.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;

/** Reads and writes immutable metadata files through a cache of their bytes. Thread-safe. */
final class MetadataFiles {
  /** Each commit reads the files of the previous one, and 300 views write 10 MB in one round. */
  private static final long CACHE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 16 << 20, 256 << 20);

  private final BlobStore blobStore;

  /** Evicts in LRU order, because admission by frequency would reject the newest versions. */
  private final Cache<String, byte[]> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<String, byte[]>weigher((_, bytes) -> bytes.length)
          .build();

  private final ManifestCache manifestCache;
  private final Consumer<Map<String, byte[]>> writeListener;

  MetadataFiles(
      BlobStore blobStore,
      ManifestCache manifestCache,
      Consumer<Map<String, byte[]>> writeListener) {
    this.writeListener = writeListener;
    this.blobStore = blobStore;
    this.manifestCache = manifestCache;
  }

  ManifestCache getManifestCache() {
    return manifestCache;
  }

  byte[] readFile(String location) {
    byte[] bytes = cache.getIfPresent(location);
    if (bytes == null) {
      try {
        bytes = blobStore.readAll(location);
      } catch (IOException failure) {
        throw new QueryException(
            SqlState.IO_ERROR,
            "could not read table metadata %s: %s".formatted(location, failure),
            failure);
      }
      MetadataIntegrity.checkFile(location, bytes);
      cache.put(location, bytes);
    }
    return bytes;
  }

  byte[] readManifest(ManifestFile manifest) {
    byte[] bytes = readFile(manifest.path());
    try {
      MetadataIntegrity.checkManifest(manifest, bytes);
    } catch (QueryException failure) {
      // The next read must find a restored file.
      invalidateFile(manifest.path());
      throw failure;
    }
    return bytes;
  }

  /** Includes the temporary files of unfinished writes. */
  List<String> listFiles(String directory) {
    try {
      return Stream.concat(
              blobStore.listTemporaryFiles(directory).stream(),
              blobStore.list(directory).stream().map(BlobInfo::location))
          .toList();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not list %s: %s".formatted(directory, failure), failure);
    }
  }

  void cacheFile(String location, byte[] bytes) {
    cache.put(location, bytes);
  }

  void invalidateFile(String location) {
    cache.invalidate(location);
  }

  /** Makes all files durable, concurrently. */
  void writeFiles(Map<String, byte[]> files) {
    cache.putAll(files);
    writeListener.accept(files);
    var _ =
        ConcurrentCalls.mapAll(
            files.entrySet(),
            file -> {
              try {
                blobStore.writeAll(file.getKey(), file.getValue());
                return file.getKey();
              } catch (IOException failure) {
                throw new QueryException(
                    SqlState.IO_ERROR,
                    "could not write table metadata %s: %s".formatted(file.getKey(), failure),
                    failure);
              }
            });
  }
}
