package io.crossdock.execution.stream;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.stream.TimeBound;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the rows that violate {@code bound} to the expired rows of {@code format}. */
public record BoundedFormat(ChannelFormat format, TimeBound bound) implements ChannelFormat {
  @Override
  public List<Operator> createChecks() {
    return format.createChecks();
  }

  @Override
  public boolean canExpire() {
    return true;
  }

  @Override
  public String getExpiryReason() {
    return bound.followsClock()
        ? "the event is older than the view's retention"
        : "the event is later than allowed_lateness"
            + (format.canExpire() ? ", or " + format.getExpiryReason() : "");
  }

  @Override
  public BitSet findExpiredRows(RowBatch rows, long nowMicros, long watermarkMicros) {
    BitSet expiredRows =
        format.canExpire()
            ? format.findExpiredRows(rows, nowMicros, watermarkMicros)
            : new BitSet();
    expiredRows.or(findRowsBefore(rows, bound.getFirstAcceptedMicros(nowMicros, watermarkMicros)));
    return expiredRows;
  }

  @Override
  public BitSet findLateRows(RowBatch rows, long watermarkMicros) {
    // A bound that follows the clock accepts every time at the lowest clock value.
    return findRowsBefore(rows, bound.getFirstAcceptedMicros(Long.MIN_VALUE, watermarkMicros));
  }

  private BitSet findRowsBefore(RowBatch rows, long firstMicros) {
    BitSet earlierRows = new BitSet();
    ColumnVector times = rows.getColumn(bound.timeIndex());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (times.getLong(row) < firstMicros) {
        earlierRows.set(row);
      }
    }
    return earlierRows;
  }

  @Override
  public @Nullable Combiner createCombiner(OperatorContext context, long maxTableBytes) {
    return format.createCombiner(context, maxTableBytes);
  }

  @Override
  public List<DataType> types() {
    return format.types();
  }

  @Override
  public List<Integer> keyIndexes() {
    return format.keyIndexes();
  }
}
