package io.crossdock.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadTimesTest {
  @Test
  void addsUserAndSystemTimeAndRemovesTheThreadNumber() {
    assertThat(
            ThreadTimes.parseStatFile(
                "71 (GC (young) Thread#3) S 1 70 70 0 -1 4194368 9 0 0 0 250 50 7 7 20 0"))
        .isEqualTo(new ThreadTimes.ThreadTime(71, "GC (young) Thread", 3));
  }
}
