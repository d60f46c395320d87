package io.crossdock.catalog;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Tracks the files outside a table's directory whose rows the table has. When a rewrite replaces
 * such a file, its rows live on in other files, so a table property keeps its fingerprint until the
 * table is truncated or overwritten.
 */
final class ImportedFiles {
  static final String REPLACED_PROPERTY = "crossdock.replaced-imports.v1";

  /** The sequence numbers and snapshot ids of the newest imports, as "number=id,number=id". */
  private static final String RECENT_PROPERTY = "crossdock.recent-imports.v1";

  private static final int MAX_RECENT_COUNT = 32;

  private final Set<String> currentLocations = new HashSet<>();
  private final Set<String> replacedFingerprints;

  ImportedFiles(IcebergTable table) {
    replacedFingerprints = readFingerprints(table);
    table
        .streamDataFiles()
        .map(DataFile::location)
        .filter(location -> !location.startsWith(table.getRootDirectory()))
        .forEach(location -> currentLocations.add(FileLocations.canonicalizeLocation(location)));
  }

  /** Records an import, and returns false if the table already has the file's rows. */
  boolean addFile(String location, long sizeBytes) {
    return currentLocations.add(FileLocations.canonicalizeLocation(location))
        && !replacedFingerprints.contains(computeFingerprint(location, sizeBytes));
  }

  /** Returns the properties to set for {@code change}. */
  static Map<String, String> recordReplacements(IcebergTable base, TableChange change) {
    if (change.replacesAllFiles()) {
      return readFingerprints(base).isEmpty() ? Map.of() : Map.of(REPLACED_PROPERTY, "");
    }
    Set<String> removedPaths = new HashSet<>(change.removedFilePaths());
    removedPaths.removeIf(path -> path.startsWith(base.getRootDirectory()));
    if (removedPaths.isEmpty()) {
      return Map.of();
    }
    Set<String> fingerprints = readFingerprints(base);
    base.describeFiles(removedPaths)
        .forEach(file -> fingerprints.add(computeFingerprint(file.path(), file.sizeBytes())));
    return Map.of(REPLACED_PROPERTY, String.join(",", fingerprints));
  }

  /**
   * Returns the properties to set after the import that wrote the current snapshot of {@code
   * metadata}. Only a committed import can be omitted, because no other has its sequence number.
   */
  static Map<String, String> recordImport(TableMetadata metadata, boolean isBaseCommitted) {
    NavigableMap<Long, String> imports = readRecentImports(metadata);
    while (isBaseCommitted && imports.size() >= MAX_RECENT_COUNT) {
      imports.pollFirstEntry();
    }
    Snapshot snapshot = metadata.currentSnapshot();
    imports.put(snapshot.sequenceNumber(), Long.toString(snapshot.snapshotId()));
    return Map.of(RECENT_PROPERTY, Joiner.on(',').withKeyValueSeparator('=').join(imports));
  }

  /** Returns the random snapshot ids of the newest imports, by sequence number. */
  static NavigableMap<Long, String> readRecentImports(TableMetadata metadata) {
    NavigableMap<Long, String> imports = new TreeMap<>();
    Splitter.on(',')
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(metadata.property(RECENT_PROPERTY, ""))
        .forEach((sequenceNumber, id) -> imports.put(Long.valueOf(sequenceNumber), id));
    return imports;
  }

  private static Set<String> readFingerprints(IcebergTable table) {
    String property = table.getMetadata().properties().getOrDefault(REPLACED_PROPERTY, "");
    return new TreeSet<>(Splitter.on(',').omitEmptyStrings().splitToList(property));
  }

  /** Includes the size, because the path of a replaced file can be reused for other rows. */
  private static String computeFingerprint(String location, long sizeBytes) {
    return Hashing.farmHashFingerprint64()
        .hashUnencodedChars(FileLocations.canonicalizeLocation(location) + "@" + sizeBytes)
        .toString();
  }
}
