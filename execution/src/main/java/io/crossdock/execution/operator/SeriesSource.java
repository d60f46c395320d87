package io.crossdock.execution.operator;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scan of {@code generate_series}: the values of its splits that pass the scan's filter. */
public final class SeriesSource implements SourceOperator {
  private final ScanSource.Series series;
  private final MorselSource morsels;
  private final int columnCount;
  private final FlatVector values;
  private long nextIndex;
  private long remainingCount;
  private boolean isFinished;

  private SeriesSource(PlanNode.TableScan scan, MorselSource morsels) {
    series = (ScanSource.Series) scan.source();
    this.morsels = morsels;
    columnCount = scan.columns().size();
    values =
        FlatVector.create(
            columnCount == 0 ? DataType.BIGINT : scan.columns().getFirst().column().type());
  }

  public static SourceOperator create(
      PlanNode.TableScan scan, MorselSource morsels, EvaluationContext context) {
    List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    return new Pipeline(
        new SeriesSource(scan, morsels),
        new FilterProjectOperator(columns, scan.filter(), scan.outputs(), context));
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (remainingCount == 0) {
      ScanMorsel morsel = morsels.pollMorsel(0, false);
      if (morsel == null) {
        isFinished = true;
        return null;
      }
      Split.Series split = (Split.Series) morsel.split();
      nextIndex = split.firstIndex() + morsel.getStart(split.count());
      remainingCount = morsel.getEnd(split.count()) - morsel.getStart(split.count());
    }
    int count = (int) Math.min(remainingCount, RowBatch.MAX_ROW_COUNT);
    long first = series.start() + nextIndex * series.step();
    long step = series.step();
    values.reset(count);
    for (int row = 0; row < count; row++) {
      if (values instanceof LongVector longs) {
        longs.getValues()[row] = first + row * step;
      } else {
        ((IntVector) values).getValues()[row] = (int) (first + row * step);
      }
    }
    nextIndex += count;
    remainingCount -= count;
    return count == 0 ? null : new RowBatch(Collections.nCopies(columnCount, values), count);
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }
}
