package io.crossdock.execution.expression;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code AND} or {@code OR} in three-valued logic. A term sees only the undecided rows. */
final class LogicalEvaluator implements Evaluator {
  private final List<FlatOperand> terms;
  private final boolean decisiveValue;
  private final BooleanVector result = new BooleanVector(DataType.BOOLEAN);
  private int[] openRows = new int[0];
  private int[] openPositions = new int[0];

  /** {@code decisiveValue} is false for {@code AND} and true for {@code OR}. */
  LogicalEvaluator(List<FlatOperand> terms, boolean decisiveValue) {
    this.terms = terms;
    this.decisiveValue = decisiveValue;
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    openRows = Selections.ensureLength(openRows, count);
    openPositions = Selections.ensureLength(openPositions, count);
    System.arraycopy(Selections.getRowsOrIdentity(rows, count), 0, openRows, 0, count);
    System.arraycopy(Selections.getRowsOrIdentity(null, count), 0, openPositions, 0, count);
    result.reset(count);
    boolean[] output = result.getValues();
    Arrays.fill(output, 0, count, !decisiveValue);
    int openCount = count;
    for (int t = 0; t < terms.size() && openCount > 0; t++) {
      FlatVector term =
          terms.get(t).evaluate(batch, openCount == count ? rows : openRows, openCount);
      boolean[] values = ((BooleanVector) term).getValues();
      boolean[] termNulls = term.getNulls();
      boolean[] nulls = termNulls != null ? result.getMutableNulls() : result.getNulls();
      int remainingCount = 0;
      for (int i = 0; i < openCount; i++) {
        int position = openPositions[i];
        boolean isNull = termNulls != null && termNulls[i];
        boolean isDecided = !isNull && values[i] == decisiveValue;
        output[position] = isDecided == decisiveValue;
        if (nulls != null) {
          nulls[position] = !isDecided && (isNull || nulls[position]);
        }
        openRows[remainingCount] = openRows[i];
        openPositions[remainingCount] = position;
        remainingCount += isDecided ? 0 : 1;
      }
      openCount = remainingCount;
    }
    return result;
  }
}
