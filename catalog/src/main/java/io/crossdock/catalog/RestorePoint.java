package io.crossdock.catalog;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A version of a table that can be queried and restored. It was current from {@code validFrom}
 * until a statement replaced it; the last two components are null if none has.
 */
public record RestorePoint(
    String metadataLocation,
    long snapshotId,
    Instant validFrom,
    @Nullable Instant validUntil,
    TableEdit.@Nullable Operation replacedBy) {

  public RestorePoint withEnd(Instant time, TableEdit.Operation operation) {
    return new RestorePoint(metadataLocation, snapshotId, validFrom, time, operation);
  }

  public boolean isValidAt(Instant time) {
    return !time.isBefore(validFrom) && (validUntil == null || time.isBefore(validUntil));
  }
}
