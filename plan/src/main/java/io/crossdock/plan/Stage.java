package io.crossdock.plan;

import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan fragment between exchanges. Its tasks divide the leaves that are not replicated, which are
 * of one of these kinds:
 *
 * <ul>
 *   <li>Scans: each split of each scan goes to one task. A task can have no splits of some scans.
 *   <li>Scans with {@code ranges}: each key range goes to one task, which reads it from all scans.
 *   <li>Exchange reads, whose stages have the same partition count: each partition goes to one
 *       task, which reads it from all of them.
 *   <li>One exchange read of a stage without partition keys: each producer goes to one task.
 *   <li>None: the stage has one task.
 * </ul>
 *
 * <p>A stage has at least one task, even if its input is empty.
 *
 * @param partitionKeys the output columns whose hash selects a row's partition; empty for one
 *     partition
 * @param isIndeterminate true if a rerun of a task can produce different rows
 * @param keepsPages true if the only partition key is an integer whose runs of consecutive values
 *     go to one partition. It is the same for all stages that one stage reads by partition
 * @param copy not null if workers may hold rows of the stage, which then has one consumer. Stored
 *     plans have this name
 */
public record Stage(
    int id,
    PlanNode root,
    List<Column> partitionKeys,
    int partitionCount,
    boolean isIndeterminate,
    @Nullable RangePartitioning ranges,
    boolean keepsPages,
    @Nullable StageProjection copy) {
  /**
   * The function that returns the index of a row's range of a sort order. Its arguments are the
   * range count, the directions, the boundaries and the keys. Only the optimizer calls it.
   */
  public static final String SORT_RANGE = "sort_range";

  public Stage(
      int id,
      PlanNode root,
      List<Column> partitionKeys,
      int partitionCount,
      boolean isIndeterminate) {
    this(id, root, partitionKeys, partitionCount, isIndeterminate, null, false, null);
  }

  /** Returns this stage as an ordinary shuffle, which neither reads nor builds a projection. */
  public Stage withoutProjection() {
    return new Stage(
        id, root, partitionKeys, partitionCount, isIndeterminate, ranges, keepsPages, null);
  }

  /**
   * Returns the range count if the partition key is a {@link #SORT_RANGE}, and otherwise 0. Such a
   * key is not hashed: ascending partitions have ascending ranges.
   */
  public int getSortRangeCount() {
    Expression.Call call = findSortRangeCall(root);
    return call != null
            && call.arguments().getFirst()
                instanceof Expression.Literal(_, ScalarValue.LongValue(long rangeCount))
        ? (int) rangeCount
        : 0;
  }

  /** Returns null unless {@code node} is a projection that ends with a {@link #SORT_RANGE}. */
  public static Expression.@Nullable Call findSortRangeCall(PlanNode node) {
    return node instanceof PlanNode.Project project
            && !project.assignments().isEmpty()
            && project.assignments().getLast().expression() instanceof Expression.Call call
            && call.name().equals(SORT_RANGE)
        ? call
        : null;
  }

  public List<PlanNode.TableScan> getScans() {
    return root.findNodes(PlanNode.TableScan.class);
  }

  public List<PlanNode.ExchangeRead> getExchangeReads() {
    return root.findNodes(PlanNode.ExchangeRead.class);
  }
}
