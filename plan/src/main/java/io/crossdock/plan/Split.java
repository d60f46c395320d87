package io.crossdock.plan;

import io.crossdock.plan.table.FileSplit;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A fixed part of a scan's input. Reading it again gives the same rows. */
public sealed interface Split {
  /** A part of a Parquet file. */
  record File(FileSplit file) implements Split {}

  /**
   * The offsets of one Kafka partition from {@code startOffset} to before {@code endOffset}.
   *
   * @param topicId detects a topic that was created again; a stored plan can lack it
   * @param leaderEpoch that of the planning, if known. A record of a later epoch has replaced the
   *     planned one
   * @param expectedRowCount the rows that an earlier scan of the statement has decoded from the
   *     range. If it is not null, the scan does not extend the range, and fails with another count
   * @param schemaFingerprints of the registry's schemas that the source has read before, by id
   */
  record Kafka(
      @Nullable String topicId,
      int partitionId,
      long startOffset,
      long endOffset,
      @Nullable Integer leaderEpoch,
      @Nullable Long expectedRowCount,
      Map<Integer, Long> schemaFingerprints)
      implements Split {
    public Kafka {
      // A stored plan can lack this component.
      schemaFingerprints = Objects.requireNonNullElse(schemaFingerprints, Map.of());
    }

    public Kafka(
        @Nullable String topicId,
        int partitionId,
        long startOffset,
        long endOffset,
        @Nullable Integer leaderEpoch) {
      this(topicId, partitionId, startOffset, endOffset, leaderEpoch, null, Map.of());
    }

    /** Returns the range up to {@code newEndOffset}, from which a scan has decoded these rows. */
    public Kafka withExpectedRows(long newEndOffset, long rowCount) {
      // The records after the planned range can have any later leader epoch.
      Integer epoch = newEndOffset > endOffset ? null : leaderEpoch;
      return new Kafka(
          topicId, partitionId, startOffset, newEndOffset, epoch, rowCount, schemaFingerprints);
    }

    public Kafka withRange(long newStartOffset, long newEndOffset) {
      return new Kafka(
          topicId,
          partitionId,
          newStartOffset,
          newEndOffset,
          leaderEpoch,
          null,
          schemaFingerprints);
    }

    public Kafka withSchemaFingerprints(Map<Integer, Long> fingerprints) {
      return new Kafka(
          topicId,
          partitionId,
          startOffset,
          endOffset,
          leaderEpoch,
          expectedRowCount,
          fingerprints);
    }
  }

  /**
   * The rows of a PostgreSQL relation in the blocks from {@code startBlock} to before {@code
   * endBlock}, which is null for the last split.
   *
   * @param snapshotId valid while the statement's master keeps the exporting transaction open
   */
  record Postgres(
      String snapshotId, int index, long startBlock, @Nullable Long endBlock, long rowCount)
      implements Split {}

  /** {@code count} values of a series, from the value at {@code firstIndex}. */
  record Series(long firstIndex, long count) implements Split {}

  /** Selects the split's shard; see {@link io.crossdock.plan.scan.ShardSet}. */
  default long getPlacementHash() {
    return switch (this) {
      case File(FileSplit file) -> file.getPlacementHash();
      case Kafka kafka -> kafka.partitionId();
      case Postgres postgres -> postgres.index();
      case Series series -> series.firstIndex() / Math.max(1, series.count());
    };
  }

  default long estimateRowCount() {
    return switch (this) {
      case File(FileSplit file) -> file.rowCount();
      case Kafka kafka -> kafka.endOffset() - kafka.startOffset();
      case Postgres postgres -> postgres.rowCount();
      case Series series -> series.count();
    };
  }
}
