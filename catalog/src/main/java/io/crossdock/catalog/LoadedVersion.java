package io.crossdock.catalog;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of a table with which a client wrote a file. A request does not state it, because a
 * client repeats its commit on newer versions. So each version has its own directory for writers.
 *
 * @param directoryName that of the table, which a replacement changes
 */
record LoadedVersion(String directoryName, String metadataFileName) {
  private static final Pattern STAGED_LOCATION =
      Pattern.compile("/\\p{XDigit}{64}/([^/]+)/([^/]+\\.metadata\\.json)/");

  static LoadedVersion of(IcebergTable table) {
    return new LoadedVersion(
        getLastSegment(table.getRootDirectory()), getLastSegment(table.getMetadataLocation()));
  }

  /** Returns nothing if the client has the table from a master of an earlier release. */
  static Optional<LoadedVersion> findVersion(String stagedLocation) {
    Matcher parts = STAGED_LOCATION.matcher(stagedLocation);
    return parts.find()
        ? Optional.of(new LoadedVersion(parts.group(1), parts.group(2)))
        : Optional.empty();
  }

  private static String getLastSegment(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  /** Returns the directory of this version within a role's {@link StagingDirectory}. */
  String resolveIn(String stagingLocation) {
    return "%s/%s/%s".formatted(stagingLocation, directoryName, metadataFileName);
  }

  boolean isVersionOf(IcebergTable table) {
    return directoryName.equals(of(table).directoryName);
  }

  boolean hasSameContentAs(IcebergTable table, TableStore store) {
    return equals(of(table))
        || (isVersionOf(table)
            && store.hasSameContent(
                table.getRootDirectory() + "/metadata/" + metadataFileName,
                table.getMetadataLocation()));
  }
}
