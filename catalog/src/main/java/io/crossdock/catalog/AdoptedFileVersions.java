package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Finds the content versions with which workers read and cache a table's files. Another program can
 * overwrite an adopted file, so its version is the blob store's, which readers verify. Thread-safe.
 */
final class AdoptedFileVersions {
  /**
   * A manifest entry has no field for a writer's own values, so these two are the sizes of columns
   * that no table has. Readers ignore them as they do those of dropped columns.
   */
  private static final int CONTENT_VERSION_ID = 1_000_000_000;

  private static final int FOOTER_CHECKSUM_ID = CONTENT_VERSION_ID + 1;
  private static final int MAX_CACHED_FILE_COUNT = 100_000;
  private static final Duration CACHE_TIMEOUT = Duration.ofMinutes(10);

  private record ImportedFile(String location, long importVersion) {}

  private final BlobStore blobStore;

  /** With an outdated version, a worker returns the imported rows from its cache, or fails. */
  private final Cache<ImportedFile, Long> verifiedVersions =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_FILE_COUNT)
          .expireAfterWrite(CACHE_TIMEOUT)
          .build();

  AdoptedFileVersions(BlobStore blobStore) {
    this.blobStore = blobStore;
  }

  /** The add_files procedures of Crossdock and of Spark both store a name mapping. */
  static boolean mayHaveAddedFiles(TableMetadata metadata) {
    return metadata.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING);
  }

  /** Returns the {@code column_sizes} that identify the content of an added file. */
  static Map<Integer, Long> createFingerprint(BlobInfo file, ParquetFooter footer) {
    return Map.of(CONTENT_VERSION_ID, shortenVersion(file), FOOTER_CHECKSUM_ID, footer.checksum());
  }

  /** Other programs sum the sizes of a column, so the value is positive and has 32 bits. */
  private static long shortenVersion(BlobInfo file) {
    return Integer.toUnsignedLong(Long.hashCode(file.contentVersion()));
  }

  /** Returns a copy of {@code file} without any metrics except its fingerprint. */
  static DataFile copyWithFingerprint(DataFile file) {
    return hasFingerprint(file)
        ? file.copyWithStats(Set.of(CONTENT_VERSION_ID, FOOTER_CHECKSUM_ID))
        : file.copyWithoutStats();
  }

  static boolean hasFingerprint(ContentFile<?> file) {
    return file.columnSizes() != null && file.columnSizes().containsKey(FOOTER_CHECKSUM_ID);
  }

  /**
   * Returns the version of each of {@code files}. Throws 58030 if one has changed since its import.
   */
  long[] findVersions(IcebergTable table, List<DataFile> files) {
    long[] versions = new long[files.size()];
    List<Integer> unknownIndexes = new ArrayList<>();
    for (int i = 0; i < versions.length; i++) {
      Long version = findKnownVersion(table, files.get(i));
      if (version == null) {
        unknownIndexes.add(i);
      } else {
        versions[i] = version;
      }
    }
    List<Long> verified =
        ConcurrentCalls.mapAll(unknownIndexes, index -> verifyFile(table, files.get(index)));
    for (int i = 0; i < verified.size(); i++) {
      versions[unknownIndexes.get(i)] = verified.get(i);
    }
    return versions;
  }

  void invalidateVersions() {
    verifiedVersions.invalidateAll();
  }

  private @Nullable Long findKnownVersion(IcebergTable table, DataFile file) {
    // Iceberg's writers never reuse the name of a file.
    if (file.location().startsWith(table.getRootDirectory())
        || !mayHaveAddedFiles(table.getMetadata())) {
      return table.getCacheVersion(file);
    }
    return BlobStores.isRemote(file.location())
        ? verifiedVersions.getIfPresent(
            new ImportedFile(file.location(), table.getCacheVersion(file)))
        : null;
  }

  /** A copy or a restore changes the store's version too, so the size and the footer decide. */
  private long verifyFile(IcebergTable table, DataFile file) {
    String location = file.location();
    BlobInfo info;
    try {
      info = blobStore.findInfo(location).orElseThrow(() -> new NoSuchFileException(location));
    } catch (IOException failure) {
      throw ParquetFormatException.describeFailure(location, failure);
    }
    ImportedFile key = new ImportedFile(location, table.getCacheVersion(file));
    if (!Objects.equals(verifiedVersions.getIfPresent(key), info.contentVersion())) {
      if (info.sizeBytes() != file.fileSizeInBytes() || !matchesFingerprint(file, info)) {
        throw new QueryException(
            SqlState.IO_ERROR,
            "file %s has changed since it was added to the table; restore it, or TRUNCATE the table and add its files again"
                .formatted(location));
      }
      verifiedVersions.put(key, info.contentVersion());
    }
    return info.contentVersion();
  }

  private boolean matchesFingerprint(DataFile file, BlobInfo info) {
    return !hasFingerprint(file)
        || Objects.equals(file.columnSizes().get(CONTENT_VERSION_ID), shortenVersion(info))
        || Objects.equals(
            file.columnSizes().get(FOOTER_CHECKSUM_ID),
            ParquetFooter.readFooter(blobStore, info).checksum());
  }
}
