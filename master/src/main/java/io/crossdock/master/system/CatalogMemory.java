package io.crossdock.master.system;

import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.memory.HeapBudget;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Queues the statements that read many catalog rows, so that these fit the heap together. A
 * statement reserves at most once from each budget, relations before columns, so none waits for
 * itself. See journal/catalog-scans.md.
 */
public final class CatalogMemory {
  /** A row's values, their copies in the optimizer, and their encoding in the plan. */
  private static final long BYTES_PER_ROW = 640;

  /** A statement with fewer rows neither waits nor counts. */
  static final int MIN_QUEUED_ROW_COUNT = 500;

  private static final HeapBudget RELATION_BUDGET = createBudget();
  private static final HeapBudget COLUMN_BUDGET = createBudget();
  private static final ScopedValue<Map<HeapBudget, HeapBudget.Reservation>> RESERVATIONS =
      ScopedValue.newInstance();

  private CatalogMemory() {}

  private static HeapBudget createBudget() {
    return new HeapBudget(Runtime.getRuntime().maxMemory() / 8, 0, Duration.ofMinutes(1));
  }

  /** Plans and starts a statement, and then releases its reservations. */
  public static <T> T runStatement(Supplier<T> statement) {
    Map<HeapBudget, HeapBudget.Reservation> reservations = new HashMap<>();
    try {
      return ScopedValue.where(RESERVATIONS, reservations).call(statement::get);
    } finally {
      reservations.values().forEach(HeapBudget.Reservation::close);
    }
  }

  static void reserveRelationRows(long rowCount) {
    reserveRows(RELATION_BUDGET, rowCount);
  }

  static void reserveColumnRows(long rowCount) {
    reserveRows(COLUMN_BUDGET, rowCount);
  }

  private static void reserveRows(HeapBudget budget, long rowCount) {
    if (rowCount >= MIN_QUEUED_ROW_COUNT && RESERVATIONS.isBound()) {
      RESERVATIONS
          .get()
          .computeIfAbsent(
              budget,
              _ ->
                  budget.reserveBytes(
                      rowCount * BYTES_PER_ROW, CancellationCheck::throwIfCancelled));
    }
  }
}
