package io.crossdock.master.catalog;

import io.crossdock.catalog.TableStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which garbage belongs to a table version that a statement reads. It compares the unique
 * names of files and table directories, because a location has several spellings. Not thread-safe.
 */
final class PinnedVersions {
  private final TableStore tableStore;
  private final Map<String, Set<String>> fileNamesByVersion = new HashMap<>();
  private Set<String> metadataLocations = Set.of();

  PinnedVersions(TableStore tableStore) {
    this.tableStore = tableStore;
  }

  void setVersions(Set<String> pinnedLocations) {
    metadataLocations = pinnedLocations;
    fileNamesByVersion.keySet().retainAll(pinnedLocations);
  }

  /** Reads a version's manifests at the first call for a file of its table. */
  boolean containsFile(String file) {
    return metadataLocations.stream()
        .filter(location -> isBelow(file, TableStore.getRootDirectory(location)))
        .anyMatch(location ->
            fileNamesByVersion
                .computeIfAbsent(location, this::listFileNames)
                .contains(getName(file)));
  }

  /** Returns true if {@code directory} holds the table of a pinned version. */
  boolean containsDirectory(String directory) {
    return metadataLocations.stream().anyMatch(location -> isBelow(location, directory));
  }

  static String getName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  private static boolean isBelow(String location, String directory) {
    return location.contains("/" + getName(directory) + "/");
  }

  private Set<String> listFileNames(String metadataLocation) {
    return tableStore.listReadFiles(metadataLocation).stream()
        .map(PinnedVersions::getName)
        .collect(Collectors.toSet());
  }
}
