package io.crossdock.plan;

import io.crossdock.plan.table.CopyPart;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the consumer of a stage take rows from the buckets on its own worker. The stage is one scan,
 * and shuffles the other rows, so the plan is right if no worker has any part.
 *
 * @param bucketCount divides the stage's partition count
 * @param partIds of disjoint {@link CopyPart}s, whose files are all in the scanned snapshot
 * @param build not null if the consumer stores the rows instead of returning them
 */
public record BucketedCopy(int bucketCount, List<String> partIds, @Nullable Build build) {
  /** The buckets of {@code part} to store, and the workers that should hold them. */
  public record Build(CopyPart part, Map<Integer, String> workerNamesByBucket) {}
}
