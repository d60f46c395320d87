package io.crossdock.storage;

import java.util.Set;

/**
 * The files at or below {@code locations}, from which no cache may keep anything.
 *
 * @param isIncomplete true if any other file may have been deleted too
 */
public record DeletedFiles(Set<String> locations, boolean isIncomplete) {
  public boolean coversPath(String path) {
    return isIncomplete || BlobLocations.streamPrefixes(path).anyMatch(locations::contains);
  }
}
