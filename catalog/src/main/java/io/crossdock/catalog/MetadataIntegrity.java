package io.crossdock.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.ManifestFile;

/**
 * Detects damaged metadata files. Iceberg's formats have no checksums, and Avro's reader takes the
 * end of a truncated file as the end of its records.
 *
 * <p>Crossdock's checksums are where other readers accept any value: in the sync marker of an Avro
 * file, and in the name of a JSON file.
 */
final class MetadataIntegrity {
  /** With eight hexadecimal digits, it has the 16 bytes of a sync marker. */
  private static final String CHECKSUM_PREFIX = ".crc32c_";

  /** Only the names of release 20858241 have the underscore. */
  private static final Pattern CHECKSUM_IN_NAME =
      Pattern.compile("\\.crc32c_?(\\p{XDigit}{8})\\.metadata\\.json$");

  private static final String AVRO_MAGIC = new String(DataFileConstants.MAGIC, ISO_8859_1);

  private MetadataIntegrity() {}

  /**
   * Returns the end of a JSON file's name. Trino accepts only letters and digits in its first part.
   */
  static String formatNameSuffix(byte[] bytes) {
    return ".crc32c" + formatChecksum(bytes) + ".metadata.json";
  }

  static String removeNameChecksum(String location) {
    return CHECKSUM_IN_NAME.matcher(location).replaceFirst(".metadata.json");
  }

  private static String formatChecksum(byte[] bytes) {
    return "%08x".formatted(Hashing.crc32c().hashBytes(bytes).asInt());
  }

  /** Returns an Avro file with the checksum of all its other bytes as its sync marker. */
  static byte[] addAvroChecksum(byte[] bytes) {
    String content = new String(bytes, ISO_8859_1);
    return content.replace(getLastMarker(content), computeMarker(content)).getBytes(ISO_8859_1);
  }

  private static String getLastMarker(String content) {
    return content.substring(content.length() - DataFileConstants.SYNC_SIZE);
  }

  private static String computeMarker(String content) {
    return CHECKSUM_PREFIX
        + formatChecksum(content.replace(getLastMarker(content), "").getBytes(ISO_8859_1));
  }

  /**
   * Throws XX001 if a file contradicts its checksum, or is an Avro file that ends within a block.
   */
  static void checkFile(String location, byte[] bytes) {
    Matcher name = CHECKSUM_IN_NAME.matcher(location);
    if (name.find() && !name.group(1).equals(formatChecksum(bytes))) {
      throw createCorruption(location, "its checksum is wrong");
    }
    String content = new String(bytes, ISO_8859_1);
    if (!content.startsWith(AVRO_MAGIC)) {
      return;
    }
    String marker = readHeaderMarker(location, bytes);
    if (!content.endsWith(marker)) {
      throw createCorruption(
          location, "it does not end with its sync marker, and may be truncated");
    }
    if (marker.startsWith(CHECKSUM_PREFIX) && !marker.equals(computeMarker(content))) {
      throw createCorruption(location, "its checksum is wrong");
    }
  }

  private static String readHeaderMarker(String location, byte[] bytes) {
    BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
    try {
      decoder.skipFixed(AVRO_MAGIC.length());
      for (long entryCount = decoder.skipMap(); entryCount > 0; entryCount = decoder.skipMap()) {
        for (long i = 0; i < entryCount; i++) {
          decoder.skipString();
          decoder.skipBytes();
        }
      }
      byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
      decoder.readFixed(marker);
      return new String(marker, ISO_8859_1);
    } catch (IOException | RuntimeException failure) {
      throw createCorruption(location, "its header is invalid: " + failure);
    }
  }

  /**
   * Throws XX001 unless {@code bytes} has the length or the entry count that the manifest list
   * records. Iceberg's rewrite_table_path has left stale lengths for complete manifests.
   */
  static void checkManifest(ManifestFile manifest, byte[] bytes) {
    if (bytes.length != manifest.length() && !hasRecordedEntryCount(manifest, bytes)) {
      throw createCorruption(
          manifest.path(),
          "it has %d bytes instead of %d, and lacks entries"
              .formatted(bytes.length, manifest.length()));
    }
  }

  private static boolean hasRecordedEntryCount(ManifestFile manifest, byte[] bytes) {
    if (manifest.addedFilesCount() == null
        || manifest.existingFilesCount() == null
        || manifest.deletedFilesCount() == null) {
      return false;
    }
    try (DataFileStream<?> blocks = AvroFiles.openRecords(bytes)) {
      long entryCount = 0;
      while (blocks.hasNext()) {
        entryCount += blocks.getBlockCount();
        blocks.nextBlock();
      }
      return entryCount
          == (long) manifest.addedFilesCount()
              + manifest.existingFilesCount()
              + manifest.deletedFilesCount();
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  static QueryException createCorruption(String location, String problem) {
    return new QueryException(
        SqlState.DATA_CORRUPTED, "table metadata %s is damaged: %s".formatted(location, problem));
  }
}
