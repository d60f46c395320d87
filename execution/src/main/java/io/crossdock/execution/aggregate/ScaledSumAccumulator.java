package io.crossdock.execution.aggregate;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScaledDecimals;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The exact sum of unconstrained NUMERIC values. The state is the sum, NULL for no rows. */
final class ScaledSumAccumulator extends AbstractAccumulator implements SumAccumulator {
  /** The size of a BigDecimal with a BigInteger of 128 bits. */
  private static final int TOTAL_BYTES = 112;

  private @Nullable BigDecimal[] totals = new BigDecimal[0];
  private int maxScale;

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    ColumnVector values = arguments.getFirst();
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNull(row)) {
        addValue(groupIds[row], Decimals.toBigDecimal(values, row));
      }
    }
  }

  void addValue(int groupId, BigDecimal value) {
    totals[groupId] = getTotal(groupId).add(value);
    maxScale = Math.max(maxScale, value.scale());
  }

  BigDecimal getTotal(int groupId) {
    return Objects.requireNonNullElse(totals[groupId], BigDecimal.ZERO);
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    addRows(groupIds, states, rowCount);
  }

  /** A state has no limit on its digits, so that no order of rows overflows. */
  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readTotals(groupIds, count, (BytesVector) states.getFirst(), ScaledDecimals::appendValue);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    readTotals(groupIds, count, (BytesVector) results, Decimals::appendBigDecimal);
  }

  private void readTotals(
      int[] groupIds, int count, BytesVector output, BiConsumer<BytesVector, BigDecimal> appender) {
    output.clear();
    for (int i = 0; i < count; i++) {
      BigDecimal total = totals[groupIds[i]];
      if (total == null) {
        output.appendNull();
      } else {
        appender.accept(output, total);
      }
    }
  }

  @Override
  public void appendAverage(int groupId, long rowCount, FlatVector results) {
    Decimals.appendBigDecimal(
        results, Quotients.divide(getTotal(groupId), BigDecimal.valueOf(rowCount)));
  }

  @Override
  public long getRetainedBytes() {
    return (long) totals.length * Long.BYTES
        + (long) getGroupCount() * (TOTAL_BYTES + maxScale / 2);
  }

  @Override
  void growArrays(int groupCapacity) {
    totals = Arrays.copyOf(totals, groupCapacity);
  }

  @Override
  void initializeGroups(int start, int end) {
    Arrays.fill(totals, start, end, null);
  }
}
