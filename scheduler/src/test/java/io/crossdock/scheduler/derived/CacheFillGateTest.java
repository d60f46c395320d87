package io.crossdock.scheduler.derived;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CacheFillGateTest {
  private final CacheFillGate gate = new CacheFillGate();
  private long nowMillis = 1_000_000;
  private long fetchedBytes;

  @Test
  void buildsWaitUntilTheCachesAreFilled() {
    assertThat(countDelayedSeconds(0)).isZero();
    assertThat(countDelayedSeconds(20)).isEqualTo(22);
    assertThat(countDelayedSeconds(0)).isZero();
  }

  @Test
  void buildsGetAFifthOfTheTimeIfTheCachesNeverFill() {
    assertThat(countDelayedSeconds(1000)).isEqualTo(60);
    gate.recordBuild(nowMillis, nowMillis + 30_000);
    nowMillis += 30_000;
    fetchedBytes += 3000L << 20;
    assertThat(countDelayedSeconds(1000)).isEqualTo(120);
  }

  private int countDelayedSeconds(int fillSeconds) {
    for (int second = 0; ; second++) {
      nowMillis += 1000;
      fetchedBytes += second < fillSeconds ? 100 << 20 : 0;
      if (gate.allowsBuild(nowMillis, fetchedBytes, 8)) {
        return second;
      }
    }
  }
}
