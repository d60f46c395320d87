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
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scan of {@code generate_series}: the values of its splits that pass the scan's filter. */
public final class SeriesSource implements SourceOperator {
  private final ScanSource.Series series;
  private final Iterator<Split.Series> splits;
  private final int columnCount;
  private final FlatVector values;
  private long nextIndex;
  private long remainingCount;

  private SeriesSource(PlanNode.TableScan scan, List<Split> splits) {
    series = (ScanSource.Series) scan.source();
    this.splits = splits.stream().map(Split.Series.class::cast).iterator();
    columnCount = scan.columns().size();
    values =
        FlatVector.create(
            columnCount == 0 ? DataType.BIGINT : scan.columns().getFirst().column().type());
  }

  public static SourceOperator create(
      PlanNode.TableScan scan, List<Split> splits, EvaluationContext context) {
    List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    return new Pipeline(
        new SeriesSource(scan, splits),
        new FilterProjectOperator(columns, scan.filter(), scan.outputs(), context));
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (remainingCount == 0 && splits.hasNext()) {
      Split.Series split = splits.next();
      nextIndex = split.firstIndex();
      remainingCount = split.count();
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
    return remainingCount == 0 && !splits.hasNext();
  }
}
