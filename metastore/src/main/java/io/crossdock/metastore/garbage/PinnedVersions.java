package io.crossdock.metastore.garbage;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.crossdock.catalog.TableStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The table versions that statements read. It compares the unique names of files and table
 * directories, because a location has several spellings. Only {@link Version} is thread-safe.
 */
final class PinnedVersions {
  /** A version's files are listed once it has been pinned for one round per this many files. */
  static final int LISTED_FILES_PER_ROUND = 10_000;

  /** One pinned version. */
  final class Version {
    private final String metadataLocation;
    private final AtomicInteger roundCount = new AtomicInteger();
    private final Supplier<Long> fileCount = Suppliers.memoize(this::countFiles);
    private final Supplier<long[]> sortedNameHashes = Suppliers.memoize(this::hashFileNames);
    private volatile boolean isPinned = true;

    private Version(String metadataLocation) {
      this.metadataLocation = metadataLocation;
    }

    boolean isPinned() {
      return isPinned;
    }

    /**
     * Most statements end long before the files of a large table could be listed, so until then
     * this is true of every file of the table.
     */
    boolean mayContainFile(String file) {
      return isBelow(file, TableStore.getRootDirectory(metadataLocation))
          && (fileCount.get() > (long) roundCount.get() * LISTED_FILES_PER_ROUND
              || Arrays.binarySearch(sortedNameHashes.get(), hashName(file)) >= 0);
    }

    boolean isInDirectory(String directory) {
      return isBelow(metadataLocation, directory);
    }

    private long countFiles() {
      return tableStore.loadTable(metadataLocation).countDataFiles();
    }

    private long[] hashFileNames() {
      return tableStore
          .loadTable(metadataLocation)
          .streamReadFiles()
          .mapToLong(PinnedVersions::hashName)
          .sorted()
          .toArray();
    }
  }

  private final TableStore tableStore;
  private final Map<String, Version> versions = new HashMap<>();

  PinnedVersions(TableStore tableStore) {
    this.tableStore = tableStore;
  }

  /** Returns the versions at {@code pinnedLocations}, and marks all others as released. */
  List<Version> startRound(Set<String> pinnedLocations) {
    versions.forEach((location, version) -> version.isPinned = pinnedLocations.contains(location));
    versions.keySet().retainAll(pinnedLocations);
    pinnedLocations.forEach(
        location -> versions.computeIfAbsent(location, Version::new).roundCount.incrementAndGet());
    return List.copyOf(versions.values());
  }

  static String getName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  private static long hashName(String location) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(getName(location)).asLong();
  }

  private static boolean isBelow(String location, String directory) {
    return location.contains("/" + getName(directory) + "/");
  }
}
