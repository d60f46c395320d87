package io.crossdock.plan.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of a projection: some columns of all live rows of some data files, divided into buckets
 * by the hash that a shuffle on {@code keys} uses. Each bucket is one object on the replicas of a
 * shard. See journal/projections-on-shards.md.
 *
 * @param id random, so that no other part has it
 * @param runColumn one of {@code columns} with few values, by which each bucket is ordered first
 * @param bucketCount the shard count when the part was built, a power of two
 */
public record ProjectionPart(
    String id,
    long createdMillis,
    String relationId,
    List<TableColumn> keys,
    List<TableColumn> columns,
    @Nullable TableColumn runColumn,
    int bucketCount,
    List<FileId> files,
    long rowCount) {
  /** A bucket has one run for each of the first values of its run column. Others share the last. */
  public static final int MAX_RUN_COUNT = 16;

  /** The low bits are the bucket. The others spread the buckets once the shards are split. */
  public static long computePlacementHash(int bucket, int bucketCount) {
    return bucket + ((bucket * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) * bucketCount;
  }
}
