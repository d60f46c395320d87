package io.crossdock.plan.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a keyed stage computes from its inputs and its state. No list of columns includes a weight.
 */
public sealed interface KeyedFunction {
  /**
   * Keeps one state for each group.
   *
   * @param subtracts whether all calls are exact sums over weighted rows, so that a group whose
   *     sums are 0 is absent
   */
  record Aggregation(AggregationPlan plan, boolean subtracts) implements KeyedFunction {}

  /** Keeps weighted rows in the files of a view. */
  record Materialization(List<Column> columns) implements KeyedFunction {}

  /**
   * Turns the changes of a view that {@linkplain StreamPlan#retractsOnlyAtFalls retracts only at
   * falls} into appended rows, by omitting each retraction and the return of its row. Since cluster
   * version 5.
   */
  record RetractionFilter(List<Column> columns) implements KeyedFunction {}

  /** The rows of its input that a {@link Recomputation} keeps. */
  enum StoredRows {
    ALL,
    /** Those of the result, whose leading columns are the input's. No other can return to it. */
    RESULT,
    /** Like {@link #RESULT}, but a key that has a result ignores further input. */
    FIRST_RESULT
  }

  /**
   * Runs a batch plan again on each changed key.
   *
   * @param plan operators with one input, over a leaf that has the input's columns, or the leading
   *     keys and some other columns of a weighted input. Its result for several keys is the union
   *     of those for each
   * @param locality null if a change needs all rows of its key
   */
  record Recomputation(PlanNode plan, StoredRows storedRows, @Nullable Locality locality)
      implements KeyedFunction {}

  /** The part of a key's rows, in the order of {@link #order}, that a change needs. */
  sealed interface Locality {
    SortKey order();
  }

  /**
   * The result depends only on the first rows.
   *
   * @param selection returns those rows, possibly with further columns
   * @param maxCopyCount the most copies of a row that the result can have
   */
  record FirstRows(PlanNode selection, SortKey order, long maxCopyCount) implements Locality {}

  /**
   * A row covers the times from {@code start} to {@code gapMicros} after its ascending {@code
   * order}. Rows that no chain of overlaps connects have separate results. With {@link
   * StoredRows#RESULT}, the stored rows of a key do not overlap; otherwise {@code start} is the
   * order.
   */
  record Sessions(Column start, SortKey order, long gapMicros) implements Locality {}

  /** Joins two inputs, whose columns are those of the inputs of {@code node}. */
  record Join(PlanNode.Join node) implements KeyedFunction {}

  /**
   * Keeps the rows for which {@code time operator threshold} is true. The time is never NULL.
   *
   * @param threshold a timestamp that grows with {@link #CLOCK}, and reads no other column. If it
   *     is null, the threshold is the first time that the input accepts, so the rows before it are
   *     final
   * @param followsFalls whether the passed rows return if the threshold falls, as local time does
   *     in autumn; since cluster version 5. Otherwise it keeps its highest value
   */
  record TimeFilter(
      List<Column> columns,
      Column time,
      ComparisonOperator operator,
      @Nullable Expression threshold,
      boolean followsFalls)
      implements KeyedFunction {
    /** The time of the checkpoint. Its id is outside every plan's ids. */
    public static final Column CLOCK =
        new Column(Integer.MAX_VALUE - 3, "now", DataType.TIMESTAMPTZ);

    /**
     * Returns true if rows enter the result when the threshold passes them, and false if they leave
     * it.
     */
    public boolean keepsPastRows() {
      return operator.matchesOrder(-1);
    }
  }
}
