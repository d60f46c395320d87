package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReplicaBudgetTest {
  @Test
  void allowsABoundedBurstAndThenTheRateOfItsCores() {
    AtomicLong nowNanos = new AtomicLong();
    ReplicaBudget budget = new ReplicaBudget(4, nowNanos::get);
    nowNanos.addAndGet(Duration.ofHours(1).toNanos());
    assertThat(budget.chargeBytes(256 << 20)).isZero();
    assertThat(budget.chargeBytes(32 << 20)).isEqualTo(Duration.ofSeconds(2).toNanos());

    nowNanos.addAndGet(Duration.ofSeconds(3).toNanos());
    assertThat(budget.chargeBytes(16 << 20)).isZero();
  }
}
