package io.crossdock.execution.sort;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import org.jspecify.annotations.Nullable;

/**
 * Returns the first rows of an order. It keeps only the rows that precede the worst of the best
 * rows so far; if those are too many or too large, it continues as a sort that can spill.
 */
public final class TopNOperator extends SortOperator {
  private static final int MAX_PRUNED_COUNT = 1 << 15;

  private final long count;
  private final @Nullable TopNBound scanBound;
  private final int[] selectedRows = new int[RowBatch.MAX_ROW_COUNT];
  private final BoundarySearch search = new BoundarySearch(order);
  private RowBuffer candidates;
  private RowBuffer spare;
  private boolean isPruning;
  // True once the first count candidates are sorted, so that the last of them is a bound.
  private boolean hasBound;

  public TopNOperator(PlanNode.TopN node, OperatorContext context) {
    this(node, null, context);
  }

  /** Narrows {@code scanBound} whenever it finds better rows. */
  public TopNOperator(PlanNode.TopN node, @Nullable TopNBound scanBound, OperatorContext context) {
    super(node.getOutputColumns(), node.keys(), true, node.count(), context);
    this.scanBound = scanBound;
    count = node.count();
    candidates = new RowBuffer(types);
    spare = new RowBuffer(types);
    isPruning = count > 0 && count <= MAX_PRUNED_COUNT;
  }

  /** Returns null if the operator of {@code node} finds no bound that a scan can use. */
  public static @Nullable TopNBound tryCreateBound(PlanNode.TopN node) {
    if (node.keys().isEmpty()
        || node.count() > MAX_PRUNED_COUNT
        || !FeatureFlag.TOP_N_PRUNING.isEnabled()) {
      return null;
    }
    DataType type = node.keys().getFirst().column().type();
    return type.isNested() || type.hasCustomStringOrder()
        ? null
        : new TopNBound(node.keys().getFirst());
  }

  @Override
  public void addInput(RowBatch batch) {
    if (!isPruning) {
      super.addInput(batch);
      return;
    }
    if (hasBound) {
      candidates.appendRows(batch, selectedRows, 0, selectRowsBeforeBound(batch));
    } else {
      candidates.appendBatch(batch);
    }
    if (candidates.getRowCount() >= 2 * count) {
      keepBestCandidates();
    }
    long byteCount = candidates.getRetainedBytes() + spare.getRetainedBytes();
    if (byteCount > 2 * MAX_RUN_BYTES || !memory.tryReserve(byteCount)) {
      stopPruning();
    }
  }

  @Override
  public void finishInput() {
    if (isPruning) {
      stopPruning();
    }
    super.finishInput();
  }

  private int selectRowsBeforeBound(RowBatch batch) {
    int[] boundaryCounts = search.countBoundaries(batch);
    int selectedCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (boundaryCounts[row] == 0) {
        selectedRows[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  private void keepBestCandidates() {
    RowBuffer all = candidates;
    candidates = spare;
    spare = all;
    candidates.clear();
    candidates.appendRows(all.getBatch(), sorter.sortRows(all.getBatch(), count), 0, (int) count);
    hasBound = true;
    search.setBoundaries(candidates.getBatch(), (int) count - 1, 1);
    if (scanBound != null) {
      scanBound.setLastValue(
          ScalarValue.readRow(
              candidates.getBatch().getColumn(order.terms()[0].columnIndex()), (int) count - 1));
    }
  }

  private void stopPruning() {
    isPruning = false;
    RowBatch rows = candidates.getBatch();
    candidates = new RowBuffer(types);
    spare = candidates;
    search.setBoundaries(candidates.getBatch(), 0, 0);
    super.addInput(rows);
  }
}
