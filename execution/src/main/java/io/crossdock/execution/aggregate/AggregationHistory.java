package io.crossdock.execution.aggregate;

import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * What the operator of one partition leaves to the driver's next operator of the same node, which
 * then need not grow its tables in steps. Not thread-safe.
 */
public final class AggregationHistory {
  /** Weak, because no reservation covers the table between two operators. */
  private WeakReference<@Nullable AggregationTable> emptyTable = new WeakReference<>(null);

  /** The ids of the last direct table. */
  int directIdCount;

  void offerTable(AggregationTable table) {
    emptyTable = new WeakReference<>(table);
  }

  @Nullable AggregationTable takeTable() {
    AggregationTable table = emptyTable.get();
    emptyTable.clear();
    return table;
  }
}
