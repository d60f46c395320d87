package io.crossdock.plan.table;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * Identifies the rows of a data file.
 *
 * @param versionHash covers the path, the content version, the deletion vector and the projection
 */
public record FileId(long pathHash, long versionHash) {
  /** Returns the same hash in every process. */
  public static long hashPath(String path) {
    return UUID.nameUUIDFromBytes(path.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }
}
