package io.crossdock.execution.stream;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sender does to the rows of one input of a keyed stage, in the order of the methods. */
public interface ChannelFormat {

  /**
   * Returns operators that pass their input on, but fail for a row that the function cannot take.
   */
  default List<Operator> createChecks() {
    return List.of();
  }

  /** Returns true if {@link #findExpiredRows} applies. */
  default boolean canExpire() {
    return false;
  }

  /** Returns the rows that are too old for the state. They go to the error table instead. */
  default BitSet findExpiredRows(RowBatch rows, long nowMicros, long watermarkMicros) {
    return new BitSet();
  }

  /**
   * Returns those of the expired rows that would change a final result. That result stays visible,
   * so no other row of the same event may have an effect either.
   */
  default BitSet findLateRows(RowBatch rows, long watermarkMicros) {
    return new BitSet();
  }

  default String getExpiryReason() {
    return "the event's windows are older than the view's retention";
  }

  default @Nullable Combiner createCombiner(OperatorContext context, long maxTableBytes) {
    return null;
  }

  /** Returns the column types in the channels, after the combiner. */
  List<DataType> types();

  /** Returns the indexes in {@link #types} of the columns whose hash selects the key group. */
  List<Integer> keyIndexes();
}
