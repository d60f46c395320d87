package io.crossdock.execution.join;

import com.google.common.math.LongMath;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.Projection;
import io.crossdock.execution.sort.SortTerm;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates an operand of a {@link RangeCondition} to 64-bit keys that preserve its order. Unequal
 * strings or wide numbers can have equal keys.
 */
final class RangeKeyEncoder {
  private final Projection projection;
  private final SortTerm term;
  private final boolean isLowerOperand;
  private final boolean isStrict;

  /**
   * @param isLowerOperand true if a match requires this key to be at most the other operand's, and
   *     false if at least
   * @param isStrict true to exclude equal values where the keys can distinguish them
   */
  RangeKeyEncoder(
      ExpressionCompiler compiler,
      Expression operand,
      boolean isAscending,
      boolean isLowerOperand,
      boolean isStrict) {
    projection = new Projection(compiler, List.of(operand));
    term = new SortTerm(0, isAscending, !isLowerOperand, false);
    this.isLowerOperand = isLowerOperand;
    this.isStrict = isStrict;
  }

  /**
   * Writes one key per row from {@code keys[offset]}. NULL gets the key with the fewest matches.
   */
  void encodeRows(RowBatch batch, long[] keys, int offset) {
    int row = 0;
    try {
      while (row < batch.rowCount()) {
        RowBatch part = projection.evaluatePrefix(batch, null, row, batch.rowCount());
        ColumnVector values = part.getColumn(0);
        long step =
            !isStrict || !SortTerm.hasOneWord(values.getBase()) ? 0 : isLowerOperand ? 1 : -1;
        for (int i = 0; i < part.rowCount(); i++) {
          keys[offset + row++] = LongMath.saturatedAdd(term.computePrefix(values, i), step);
        }
      }
    } catch (QueryException _) {
      // Another conjunct may exclude the failing row. These keys match every row, so the join's
      // filter raises the error only for a pair that reaches the operand.
      Arrays.fill(
          keys,
          offset + row,
          offset + batch.rowCount(),
          isLowerOperand ? Long.MIN_VALUE : Long.MAX_VALUE);
    }
  }
}
