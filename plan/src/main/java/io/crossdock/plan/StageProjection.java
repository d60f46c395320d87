package io.crossdock.plan;

import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.ProjectionPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the consumer of a stage take rows from the stored buckets of a projection. The stage is one
 * scan, and shuffles the other rows, so the plan is right if no worker has any part.
 *
 * @param bucketCount the stage's partition count
 * @param partIds of disjoint {@link ProjectionPart}s, whose files are all in the scanned snapshot
 * @param build not null if the consumer stores the rows instead of returning them
 */
public record StageProjection(int bucketCount, List<String> partIds, @Nullable Build build) {
  /**
   * The buckets of {@code part} to store.
   *
   * @param maxBucketRowCount a bucket with more rows has a hot key, and fails the build
   */
  public record Build(ProjectionPart part, ShardSet buckets, long maxBucketRowCount) {}
}
