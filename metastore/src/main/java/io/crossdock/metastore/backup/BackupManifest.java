package io.crossdock.metastore.backup;

import io.crossdock.catalog.TableFileKind;
import io.crossdock.metadata.ClusterId;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One backup: the metadata at one log index, and the warehouse files that it reaches. It is written
 * last, as {@code LOCATION/manifests/INDEX.backup}. All manifests of a location share {@code
 * LOCATION/files}.
 *
 * @param roots the spellings of the warehouse's location, each with a final slash
 */
record BackupManifest(
    int clusterVersion,
    ClusterId clusterId,
    List<String> roots,
    List<MetadataSnapshot.StoredKeyspace> keyspaces,
    List<CopiedFile> files) {
  private static final String DIRECTORY = "/manifests/";
  private static final Pattern MANIFEST_LOCATION =
      Pattern.compile(".*" + DIRECTORY + "\\d{18}\\.backup");

  /**
   * A file at {@code path} below the warehouse.
   *
   * @param checksum its CRC-32C
   */
  record CopiedFile(String path, TableFileKind kind, long sizeBytes, long checksum) {}

  <V> Map<String, V> decodeEntries(Keyspace<V> keyspace) {
    return keyspaces.stream()
        .filter(stored -> stored.name().equals(keyspace.name()))
        .flatMap(stored -> stored.entries().stream())
        .collect(
            Collectors.toMap(
                MetadataSnapshot.StoredEntry::key,
                entry -> keyspace.decoder().apply(entry.value())));
  }

  /** A comment can resemble a location. */
  static boolean hasLocations(MetadataSnapshot.StoredKeyspace keyspace) {
    return !keyspace.name().equals("comments");
  }

  static boolean isStoredPlan(String path) {
    return path.startsWith("_plans/");
  }

  /** Returns the path below the warehouse. A user's text must not name a file outside it. */
  static Optional<String> findPath(List<String> roots, String location) {
    return roots.stream()
        .filter(location::startsWith)
        .findFirst()
        .map(root -> location.substring(root.length()))
        .filter(path -> !("/" + path + "/").contains("/../"));
  }

  static String getFileDirectory(String manifestLocation) {
    return manifestLocation.substring(0, manifestLocation.lastIndexOf(DIRECTORY)) + "/files/";
  }

  /** Returns the directory with an empty file for the id of the cluster that uses the location. */
  static String getClaimDirectory(String backupLocation) {
    return resolveDirectory(backupLocation, "/_cluster_ids/");
  }

  /** Returns the directories to which a backup writes. */
  static List<String> listDirectories(String backupLocation) {
    String manifestDirectory = getManifestDirectory(backupLocation);
    return List.of(manifestDirectory, getFileDirectory(manifestDirectory));
  }

  static String buildLocation(String backupLocation, long logIndex) {
    return String.format(
        Locale.ROOT, "%s%018d.backup", getManifestDirectory(backupLocation), logIndex);
  }

  static String getFileName(String manifestLocation) {
    return manifestLocation.substring(manifestLocation.lastIndexOf('/') + 1);
  }

  static long parseLogIndex(String manifestLocation) {
    return Long.parseLong(getFileName(manifestLocation).replace(".backup", ""));
  }

  /** Returns {@code location} if it names a manifest, and otherwise the latest one below it. */
  static Optional<String> findLatest(BlobStore blobStore, String location) throws IOException {
    return MANIFEST_LOCATION.matcher(location).matches()
        ? Optional.of(location)
        : blobStore.list(getManifestDirectory(location)).stream()
            .map(BlobInfo::location)
            .filter(MANIFEST_LOCATION.asMatchPredicate())
            .max(Comparator.naturalOrder());
  }

  private static String getManifestDirectory(String backupLocation) {
    return resolveDirectory(backupLocation, DIRECTORY);
  }

  private static String resolveDirectory(String backupLocation, String directory) {
    return BlobStores.normalizeScheme(backupLocation).replaceFirst("/+$", "") + directory;
  }

  static BackupManifest readFrom(BlobStore blobStore, String location) throws IOException {
    byte[] compressed = blobStore.readAll(location);
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return RecordCodec.decode(input.readAllBytes(), BackupManifest.class);
    } catch (IOException e) {
      throw new IOException("%s is damaged: %s".formatted(location, e.getMessage()), e);
    }
  }

  void writeTo(BlobStore blobStore, String location) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    RecordCodec.encodeTo(this, new GZIPOutputStream(bytes));
    blobStore.writeAll(location, bytes.toByteArray());
  }
}
