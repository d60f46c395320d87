package io.crossdock.frontend.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SessionDrainTest {
  private final SessionDrain drain = new SessionDrain();

  @Test
  void endsAnOpenTransactionOnlyAfterTheTimeout() {
    drain.beginRead(true);

    assertThat(drain.requestEnd(false)).isFalse();
    assertThat(drain.requestEnd(true)).isTrue();
    assertThat(drain.requestEnd(true)).as("a second error").isFalse();
    assertThat(drain.endRead()).as("a COMMIT that arrives after the error").isFalse();
  }

  @Test
  void leavesTheErrorToTheThreadOfARunningStatement() {
    drain.beginRead(false);
    assertThat(drain.endRead()).isTrue();

    assertThat(drain.requestEnd(false)).isFalse();
    assertThatThrownBy(() -> drain.beginRead(false)).hasMessageContaining("shutting down");
  }

  @Test
  void reportsNoInterruptionOnlyUntilTheEndIsForced() {
    SessionDrain sessionDrain = new SessionDrain();
    sessionDrain.requestEnd(false);
    assertThat(sessionDrain.createShutdownError())
        .hasMessageEndingWith("No statement was interrupted");
    sessionDrain.requestEnd(true);
    assertThat(sessionDrain.createShutdownError()).hasMessageEndingWith("connect to another");
  }
}
