package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.rpc.RpcException;
import org.junit.jupiter.api.Test;

class PinRetentionTest {
  private final RpcException refusal =
      new RpcException(RpcException.Reason.CONNECTION_CLOSED, "Connection refused", true);
  private final RpcException unreachableRoute =
      new RpcException(RpcException.Reason.CONNECTION_CLOSED, "Network is unreachable");

  private final PinRetention retention = new PinRetention();

  @Test
  void retainsThePinsOfASilentMasterForALimitedTime() {
    for (int round = 0; round < PinRetention.MAX_FENCED_ROUNDS; round++) {
      retention.recordRound(true);
      retention.recordProbeResult(round % 20 == 0 ? refusal : unreachableRoute);
      assertThat(retention.retainsPins()).isTrue();
    }
    retention.recordRound(true);
    assertThat(retention.retainsPins()).isFalse();
    retention.recordRound(false);
    assertThat(retention.retainsPins()).isTrue();
  }

  @Test
  void releasesThePinsOfAnEndedProcessOnceItIsFenced() {
    for (int i = 0; i < PinRetention.MAX_REFUSALS; i++) {
      retention.recordProbeResult(refusal);
    }
    assertThat(retention.retainsPins()).isTrue();
    retention.recordRound(true);
    assertThat(retention.retainsPins()).isFalse();
  }
}
