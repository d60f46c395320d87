package io.crossdock.vector.memory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeapBudgetTest {
  private static void cancelWait() {
    throw new CancellationException();
  }

  @Test
  void onlyLargeRequestsWaitForTheCapacity() {
    HeapBudget budget = new HeapBudget(100, 10, Duration.ofHours(1));
    try (HeapBudget.Reservation first = budget.reserveBytes(95, HeapBudgetTest::cancelWait)) {
      budget.reserveBytes(9, HeapBudgetTest::cancelWait).close();
      assertThatThrownBy(() -> budget.reserveBytes(10, HeapBudgetTest::cancelWait))
          .isInstanceOf(CancellationException.class);
      first.close();
      budget.reserveBytes(1000, HeapBudgetTest::cancelWait).close();
    }
  }

  @Test
  void reservationExpires() {
    HeapBudget budget = new HeapBudget(100, 10, Duration.ofMillis(10));
    try (HeapBudget.Reservation _ = budget.reserveBytes(100, HeapBudgetTest::cancelWait)) {
      budget.reserveBytes(100, () -> {}).close();
    }
  }
}
