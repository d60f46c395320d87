package io.crossdock.plan.table;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of all live rows of some data files, divided into buckets by the hash that a shuffle
 * on {@code keys} uses. Each bucket is one file on a worker. See journal/derived-data.md.
 *
 * @param id random, so that no other part has it
 * @param runColumn one of {@code columns} with few values, by which each partition is ordered first
 * @param directoryHashes the {@link FileId#hashPath} of each directory above one of {@code files}
 */
public record CopyPart(
    String id,
    long createdMillis,
    List<TableColumn> keys,
    List<TableColumn> columns,
    @Nullable TableColumn runColumn,
    int bucketCount,
    List<FileId> files,
    Set<Long> directoryHashes,
    long rowCount) {
  /** A bucket is stored as this many partitions, which a task can process one at a time. */
  public static final int PARTITIONS_PER_BUCKET = 64;

  /**
   * A partition has one run for each of the first values of its run column. Others share the last.
   */
  public static final int MAX_RUN_COUNT = 16;
}
