package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code approx_percentile} with a bounded state, for streams and windows: one {@link
 * ValueHistogram} per group. Other queries run {@code percentile_disc} instead.
 */
public final class PercentileSketch extends AbstractAccumulator {
  private final ScalarValue fraction;
  private final List<ValueHistogram> histograms = new ArrayList<>();
  private long retainedBytes;

  public PercentileSketch(Expression fractionArgument) {
    if (!(fractionArgument instanceof Expression.Literal literal)) {
      throw QueryException.createUnsupported(
          "approx_percentile with a fraction that is not a constant");
    }
    fraction = literal.value();
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments.subList(0, 1), rowCount);
    for (int row = 0; row < rows.getRowCount(); row++) {
      ValueHistogram histogram = startChange(rows.getGroupIds()[row]);
      histogram.addValue(rows.getColumn(0).getDouble(row));
      retainedBytes += histogram.getRetainedBytes();
    }
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    NonNullRows rows = stateRows.load(groupIds, states, rowCount);
    ArrayVector arrays = (ArrayVector) rows.getColumn(0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      ValueHistogram histogram = startChange(rows.getGroupIds()[row]);
      histogram.mergeState(
          (LongVector) arrays.getElements(), arrays.getStarts()[row], arrays.getLengths()[row]);
      retainedBytes += histogram.getRetainedBytes();
    }
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    ArrayVector arrays = (ArrayVector) states.getFirst();
    arrays.clear();
    LongVector words = (LongVector) arrays.getElements();
    for (int i = 0; i < count; i++) {
      int start = words.getSize();
      ValueHistogram histogram = startChange(groupIds[i]);
      histogram.writeState(words);
      retainedBytes += histogram.getRetainedBytes();
      arrays.appendView(start, words.getSize() - start);
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      ValueHistogram histogram = startChange(groupIds[i]);
      if (!histogram.isEmpty() && fraction instanceof ScalarValue.DoubleValue(double value)) {
        ((DoubleVector) results)
            .appendDouble(histogram.findPercentile(CollectingFunctions.checkFraction(value)));
      } else {
        results.appendNull();
      }
      retainedBytes += histogram.getRetainedBytes();
    }
  }

  /** Subtracts the size of the group's histogram, which the caller adds after its change. */
  private ValueHistogram startChange(int groupId) {
    ValueHistogram histogram = histograms.get(groupId);
    retainedBytes -= histogram.getRetainedBytes();
    return histogram;
  }

  @Override
  protected void growArrays(int groupCapacity) {}

  @Override
  protected void initializeGroups(int start, int end) {
    for (int groupId = start; groupId < end; groupId++) {
      histograms.add(new ValueHistogram());
      retainedBytes += histograms.getLast().getRetainedBytes();
    }
  }

  @Override
  public void clear() {
    super.clear();
    histograms.clear();
    retainedBytes = 0;
  }

  @Override
  public long getRetainedBytes() {
    return retainedBytes;
  }
}
