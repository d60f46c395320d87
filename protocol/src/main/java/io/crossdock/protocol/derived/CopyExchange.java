package io.crossdock.protocol.derived;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import java.util.List;
import java.util.Set;

/**
 * Divides the rows of a stage with a {@link BucketedCopy} between its tasks and the stored buckets.
 * The tasks of no part output all their rows.
 *
 * @param stage the producer
 * @param hasShuffledRows false if no committed task has rows
 */
public record CopyExchange(Stage stage, List<PartTasks> parts, boolean hasShuffledRows) {
  /** With a part id, the segment name in the report of an attempt that cannot read its bucket. */
  public static final String MISSING_SEGMENT_PREFIX = "copy-part-";

  /**
   * The tasks that scan the files of a part. They output only {@code shuffledBuckets}, and the
   * consumer of any other bucket reads it from its worker's disk.
   */
  public record PartTasks(
      String partId, int firstTask, int endTask, Set<Integer> shuffledBuckets) {}

  public PlanNode.TableScan getScan() {
    return (PlanNode.TableScan) stage.root();
  }

  public BucketedCopy getCopy() {
    return requireNonNull(stage.copy());
  }
}
