package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PinRetentionTest {
  private final PinRetention retention = new PinRetention();

  @Test
  void retainsThePinsOfASilentMasterForALimitedTime() {
    for (int round = 0; round < PinRetention.MAX_FENCED_ROUNDS; round++) {
      retention.recordRound(true);
      retention.recordProbeResult(round % 20 == 0);
      assertThat(retention.retainsPins()).isTrue();
    }
    retention.recordRound(true);
    assertThat(retention.retainsPins()).isFalse();
    retention.recordRound(false);
    assertThat(retention.retainsPins()).isTrue();
  }

  @Test
  void releasesThePinsOfAnEndedProcessOnceItIsFenced() {
    for (int i = 0; i < PinRetention.MAX_IMMEDIATE_FAILURES; i++) {
      retention.recordProbeResult(true);
    }
    assertThat(retention.retainsPins()).isTrue();
    retention.recordRound(true);
    assertThat(retention.retainsPins()).isFalse();
  }
}
