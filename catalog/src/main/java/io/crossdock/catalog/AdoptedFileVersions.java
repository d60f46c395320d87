package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapSizes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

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

  static final int FOOTER_CHECKSUM_ID = CONTENT_VERSION_ID + 1;
  private static final int MAX_CACHED_FILE_COUNT =
      HeapSizes.limitEntryCount(100_000, /* entryBytes= */ 310);

  /** Set by a registration that has compared every file with its partition. */
  static final String PARTITIONS_VERIFIED_PROPERTY = "crossdock.partitions-verified";

  private record ImportedFile(String location, long importVersion) {}

  private final BlobStore blobStore;

  /** The content versions whose footers need not be read again. */
  private final Cache<ImportedFile, Long> verifiedVersions =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  /** The root directories of the tables that have passed {@link #verifyPartitions}. */
  private final Set<String> verifiedTableDirectories = ConcurrentHashMap.newKeySet();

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
    Map<String, BlobInfo> blobs =
        !table.isForeign() && (mayHaveAddedFiles(table.getMetadata()) || isRegistered(table))
            ? verifyFiles(
                table,
                files.stream()
                    .filter(file -> !file.location().startsWith(table.getRootDirectory()))
                    .toList())
            : Map.of();
    return files.stream()
        .mapToLong(file -> {
          BlobInfo blob = blobs.get(file.location());
          return blob == null ? table.getCacheVersion(file) : blob.contentVersion();
        })
        .toArray();
  }

  /**
   * Precedes pruning. Throws XX001 if an earlier release registered a file that another program had
   * added to the wrong partition.
   */
  void verifyPartitions(IcebergTable table) {
    if ((mayHaveAddedFiles(table.getMetadata()) || hasForeignManifest(table))
        && !table.getMetadata().properties().containsKey(PARTITIONS_VERIFIED_PROPERTY)
        && !verifiedTableDirectories.contains(table.getRootDirectory())) {
      // A missing file fails only the scans that select it.
      new FooterComparison(table, blobStore)
          .checkPartitions(file ->
              !hasFingerprint(file)
                  && !file.location().startsWith(table.getRootDirectory())
                  && findInfo(file.location()).isPresent());
      verifiedTableDirectories.add(table.getRootDirectory());
    }
  }

  /** The registration of an earlier release has set no property. */
  private static boolean isRegistered(IcebergTable table) {
    return table.getMetadata().properties().containsKey(PARTITIONS_VERIFIED_PROPERTY)
        || hasForeignManifest(table);
  }

  private static boolean hasForeignManifest(IcebergTable table) {
    return table.getDataManifests().stream()
        .anyMatch(manifest -> !manifest.getFile().path().startsWith(table.getRootDirectory()));
  }

  /** A copy or a restore changes the store's version too, so the size and the footer decide. */
  private Map<String, BlobInfo> verifyFiles(IcebergTable table, List<DataFile> files) {
    Map<String, BlobInfo> listedBlobs =
        BulkLookup.listCoveringDirectories(
            blobStore, files.stream().map(DataFile::location).toList());
    Map<String, BlobInfo> uncomparedBlobs = new ConcurrentHashMap<>();
    Map<ImportedFile, Long> newVersions = new ConcurrentHashMap<>();
    List<BlobInfo> blobs =
        ConcurrentCalls.mapAll(
            files,
            file -> {
              BlobInfo blob =
                  Objects.requireNonNullElseGet(
                      listedBlobs.get(file.location()), () -> getInfo(file.location()));
              ImportedFile key = new ImportedFile(file.location(), table.getCacheVersion(file));
              if (!Objects.equals(verifiedVersions.getIfPresent(key), blob.contentVersion())) {
                if (blob.sizeBytes() != file.fileSizeInBytes() || !matchesFingerprint(file, blob)) {
                  throw createChangeFailure(file.location());
                } else if (!hasFingerprint(file)) {
                  uncomparedBlobs.put(file.location(), blob);
                }
                newVersions.put(key, blob.contentVersion());
              }
              return blob;
            });
    if (!uncomparedBlobs.isEmpty()) {
      Optional<String> changedLocation =
          new FooterComparison(table, blobStore).findChangedFile(uncomparedBlobs);
      if (changedLocation.isPresent()) {
        throw createChangeFailure(changedLocation.get());
      }
    }
    verifiedVersions.putAll(newVersions);
    return blobs.stream()
        .collect(Collectors.toMap(BlobInfo::location, blob -> blob, (first, _) -> first));
  }

  private BlobInfo getInfo(String location) {
    return findInfo(location)
        .orElseThrow(() ->
            ParquetFormatException.describeFailure(location, new NoSuchFileException(location)));
  }

  private Optional<BlobInfo> findInfo(String location) {
    try {
      return blobStore.findInfo(location);
    } catch (IOException failure) {
      throw ParquetFormatException.describeFailure(location, failure);
    }
  }

  private static QueryException createChangeFailure(String location) {
    return new QueryException(
        SqlState.IO_ERROR,
        "file %s has changed since it was added to the table; restore it, or TRUNCATE the table and add its files again"
            .formatted(location));
  }

  private boolean matchesFingerprint(DataFile file, BlobInfo info) {
    return !hasFingerprint(file)
        || Objects.equals(file.columnSizes().get(CONTENT_VERSION_ID), shortenVersion(info))
        || Objects.equals(
            file.columnSizes().get(FOOTER_CHECKSUM_ID),
            ParquetFooter.readFooter(blobStore, info).checksum());
  }
}
