package io.crossdock.frontend.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SessionDrainTest {
  private long nowNanos;
  private final SessionDrain drain = new SessionDrain(() -> nowNanos);

  @Test
  void endsAnOpenTransactionOnlyAfterTheTimeout() {
    drain.beginRead(true);

    assertThat(drain.requestEnd(false)).isFalse();
    assertThat(drain.requestEnd(true)).isTrue();
    assertThat(drain.requestEnd(true)).as("a second error").isFalse();
    assertThat(drain.endRead()).as("a COMMIT that arrives after the error").isFalse();
  }

  @Test
  void answersTheNextMessageWithTheErrorInsteadOfAppendingItToAResult() {
    drain.beginRead(false);
    assertThat(drain.endRead()).isTrue();

    assertThat(drain.requestEnd(false)).isFalse();
    drain.beginRead(false);
    assertThat(drain.requestEnd(false)).isFalse();
    assertThatThrownBy(drain::endRead).hasMessageContaining("shutting down");
  }

  @Test
  void endsASessionThatStaysIdle() {
    drain.beginRead(false);
    nowNanos += SessionDrain.MIN_IDLE_TIME.toNanos();

    assertThat(drain.requestEnd(false)).isTrue();
  }

  @Test
  void reportsNoInterruptionOnlyUntilTheEndIsForced() {
    SessionDrain sessionDrain = new SessionDrain(() -> nowNanos);
    sessionDrain.requestEnd(false);
    assertThat(sessionDrain.createShutdownError())
        .hasMessageEndingWith("No statement was interrupted");
    sessionDrain.requestEnd(true);
    assertThat(sessionDrain.createShutdownError()).hasMessageEndingWith("connect to another");
  }
}
