package io.crossdock.protocol.derived;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.TableColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of a stage with a {@link StageProjection} between its tasks and the stored
 * buckets. The tasks of no part output all their rows.
 *
 * @param stage the producer
 * @param hasShuffledRows false if no committed task has rows
 */
public record ProjectionExchange(Stage stage, List<PartTasks> parts, boolean hasShuffledRows) {
  /** Starts the segment name in the report of an attempt that cannot read a bucket. */
  private static final String MISSING_SEGMENT_PREFIX = "projection-bucket:";

  /** A bucket that an attempt could read from no replica. */
  public record MissingBucket(String partId, int bucket) {
    public String formatSegmentName() {
      return MISSING_SEGMENT_PREFIX + partId + ":" + bucket;
    }

    /** Returns null for the name of another segment. */
    public static @Nullable MissingBucket parseSegmentName(String name) {
      int separator = name.lastIndexOf(':');
      return name.startsWith(MISSING_SEGMENT_PREFIX)
          ? new MissingBucket(
              name.substring(MISSING_SEGMENT_PREFIX.length(), separator),
              Integer.parseInt(name.substring(separator + 1)))
          : null;
    }
  }

  /**
   * The tasks that scan the files of a part. They output only {@code shuffledBuckets}, and the
   * consumer of any other bucket reads it from a replica of its shard.
   */
  public record PartTasks(
      String partId,
      List<TableColumn> columns,
      @Nullable TableColumn runColumn,
      int firstTask,
      int endTask,
      ShardSet shuffledBuckets) {}

  public PlanNode.TableScan getScan() {
    return (PlanNode.TableScan) stage.root();
  }

  public StageProjection getProjection() {
    return requireNonNull(stage.copy());
  }
}
