package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A searched {@code CASE}. A condition or result sees only the rows that reach it. */
final class CaseEvaluator implements Evaluator {
  /** One {@code WHEN} clause. */
  record Branch(RowFilter condition, Evaluator result) {}

  private final List<Branch> branches;
  private final Evaluator defaultResult;
  private final BranchMerger merger;
  private int[] takenRows = new int[0];

  CaseEvaluator(List<Branch> branches, Evaluator defaultResult, DataType type) {
    this.branches = branches;
    this.defaultResult = defaultResult;
    merger = new BranchMerger(type);
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    takenRows = Selections.ensureLength(takenRows, count);
    merger.startBatch(rows, count);
    for (int i = 0; i < branches.size() && merger.getOpenCount() > 0; i++) {
      Branch branch = branches.get(i);
      int takenCount =
          branch
              .condition()
              .selectRows(batch, merger.getOpenRows(), merger.getOpenCount(), takenRows);
      if (takenCount == count) {
        return branch.result().evaluate(batch, rows, count);
      }
      if (takenCount > 0) {
        merger.takeRows(
            batch, takenRows, takenCount, branch.result().evaluate(batch, takenRows, takenCount));
      }
    }
    return merger.finishBatch(batch, defaultResult);
  }
}
