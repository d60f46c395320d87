package io.crossdock.catalog;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of a table with which a client wrote a file. A request does not state it, because a
 * client repeats its commit on newer versions. So each version has its own directory for writers.
 *
 * @param directoryName that of the table, which a replacement changes
 * @param sequenceNumber the highest that a file of the version can have
 */
record LoadedVersion(String directoryName, String metadataFileName, long sequenceNumber) {
  private static final String OUTDATED_CACHE_DIRECTORY = "/outdated-cache";
  private static final Pattern STAGED_LOCATION =
      Pattern.compile("/\\p{XDigit}{64}/([^/]+)/([^/]+\\.metadata\\.json)/(\\d{1,18})/");

  static LoadedVersion of(IcebergTable table) {
    return new LoadedVersion(
        getLastSegment(table.getRootDirectory()),
        getLastSegment(table.getMetadataLocation()),
        table.getMetadata().lastSequenceNumber());
  }

  /** Returns nothing if the client has the table from a master of an earlier release. */
  static Optional<LoadedVersion> findVersion(String stagedLocation) {
    Matcher parts = STAGED_LOCATION.matcher(stagedLocation);
    return parts.find()
        ? Optional.of(
            new LoadedVersion(parts.group(1), parts.group(2), Long.parseLong(parts.group(3))))
        : Optional.empty();
  }

  private static String getLastSegment(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  /**
   * Returns the directory of this version within a role's {@link StagingDirectory}.
   *
   * @param hasOutdatedCache whether the client's query can read an earlier version. The directory
   *     records that, because the masters forget it in a restart
   */
  String resolveIn(String stagingLocation, boolean hasOutdatedCache) {
    return "%s/%s/%s/%d%s"
        .formatted(
            stagingLocation,
            directoryName,
            metadataFileName,
            sequenceNumber,
            hasOutdatedCache ? OUTDATED_CACHE_DIRECTORY : "");
  }

  static boolean hasOutdatedCache(String stagedLocation) {
    return stagedLocation.contains(OUTDATED_CACHE_DIRECTORY + "/");
  }

  boolean isVersionOf(IcebergTable table) {
    return directoryName.equals(of(table).directoryName);
  }

  boolean hasSameContentAs(IcebergTable table, TableStore store) {
    return equals(of(table))
        || (isVersionOf(table)
            && store.hasSameContent(getMetadataLocation(table), table.getMetadataLocation()));
  }

  /** Returns nothing if the version has been deleted, or is one of a stream's checkpoint pack. */
  Optional<IcebergTable> tryLoad(IcebergTable table, TableStore store) {
    return tryLoad(getMetadataLocation(table), store);
  }

  static Optional<IcebergTable> tryLoad(String location, TableStore store) {
    try {
      return store.getBlobStore().findInfo(location).map(_ -> store.loadTable(location));
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not read %s: %s".formatted(location, e), e);
    }
  }

  private String getMetadataLocation(IcebergTable table) {
    return table.getRootDirectory() + "/metadata/" + metadataFileName;
  }
}
