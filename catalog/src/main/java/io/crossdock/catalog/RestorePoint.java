package io.crossdock.catalog;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A version of a table that can be queried and restored. It was current from {@code validFrom}
 * until a statement replaced it; the last two components are null if none has.
 *
 * @param snapshotId the snapshot that wrote the rows, by which statements name the version
 * @param storedSnapshotId the snapshot that has the rows now; it differs from {@code snapshotId}
 *     after an edit has rewritten only manifests
 */
public record RestorePoint(
    String metadataLocation,
    long snapshotId,
    long storedSnapshotId,
    Instant validFrom,
    @Nullable Instant validUntil,
    TableEdit.@Nullable Operation replacedBy) {
  public RestorePoint withStart(Instant time) {
    return new RestorePoint(
        metadataLocation, snapshotId, storedSnapshotId, time, validUntil, replacedBy);
  }

  public RestorePoint withEnd(Instant time, TableEdit.Operation operation) {
    return new RestorePoint(
        metadataLocation, snapshotId, storedSnapshotId, validFrom, time, operation);
  }

  public boolean isValidAt(Instant time) {
    return !time.isBefore(validFrom) && endsAfter(time);
  }

  public boolean endsAfter(Instant time) {
    return validUntil == null || validUntil.isAfter(time);
  }
}
