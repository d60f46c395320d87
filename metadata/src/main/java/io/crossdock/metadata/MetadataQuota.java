package io.crossdock.metadata;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * Checks one transaction against the limit on the metadata, which every master holds in its heap.
 * Only definitions are refused, so that writes, checkpoints, runs and DROP continue at the limit.
 */
final class MetadataQuota {
  /** A value is held encoded and decoded, and is copied when a snapshot is loaded. */
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** More than a commit adds to a table's entry, or a run's outcome to a job's. */
  private static final int MAX_STATE_GROWTH_BYTES = 16 << 10;

  private final MetadataSnapshot snapshot;
  private long growthBytes;
  private boolean addsDefinition;

  MetadataQuota(MetadataSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void addWrite(MetadataCommand.Write write, boolean isCatalogObject) {
    int oldBytes = snapshot.getValueBytes(write.keyspace(), write.key());
    int newBytes = write.value() == null ? 0 : write.value().length;
    growthBytes += newBytes - oldBytes;
    addsDefinition |=
        isCatalogObject && (oldBytes == 0 || newBytes - oldBytes > MAX_STATE_GROWTH_BYTES);
  }

  void checkLimit() {
    if (addsDefinition
        && growthBytes > 0
        && snapshot.countValueBytes() + growthBytes > MAX_TOTAL_BYTES) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the definitions of jobs, views and other objects would exceed %d bytes, a sixteenth of the master's heap; drop some, or give the masters more memory"
              .formatted(MAX_TOTAL_BYTES));
    }
  }
}
