package io.crossdock.master.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import org.junit.jupiter.api.Test;

final class CatalogMemoryTest {
  private static final long HEAP_FILLING_ROW_COUNT = Integer.MAX_VALUE;

  @Test
  void largeScanWaitsUntilAnotherStatementHasStarted() {
    assertThat(
            CatalogMemory.runStatement(() -> {
              CatalogMemory.reserveColumnRows(HEAP_FILLING_ROW_COUNT);
              // A second scan of one statement must not wait for the first.
              CatalogMemory.reserveColumnRows(HEAP_FILLING_ROW_COUNT);
              assertThat(isAdmitted(20)).isTrue();
              return isAdmitted(100_000);
            }))
        .isFalse();
    assertThat(isAdmitted(HEAP_FILLING_ROW_COUNT)).isTrue();
  }

  /** Runs a statement that is cancelled as soon as it waits. */
  private static boolean isAdmitted(long columnRowCount) {
    try {
      return CancellationCheck.runCancellable(
          () -> {
            throw new QueryException(SqlState.QUERY_CANCELED, "the statement is queued");
          },
          () ->
              CatalogMemory.runStatement(() -> {
                CatalogMemory.reserveRelationRows(5_000);
                CatalogMemory.reserveColumnRows(columnRowCount);
                return true;
              }));
    } catch (CancellationCheck.CancelledException _) {
      return false;
    }
  }
}
