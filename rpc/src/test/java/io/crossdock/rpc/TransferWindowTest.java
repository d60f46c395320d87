package io.crossdock.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.rpc.TransferWindow.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final long QUARTER_WINDOW_BYTES = WindowEstimator.MIN_WINDOW_BYTES / 4;

  private long nowNanos;
  private int nextPort;
  private final TransferWindow window = new TransferWindow(() -> nowNanos);
  private final List<Lane> admittedLanes = new ArrayList<>();

  private Transfer addTransfer(Lane lane, int peerPort) {
    Transfer transfer =
        new Transfer(
            lane,
            new NodeAddress("peer", peerPort),
            QUARTER_WINDOW_BYTES,
            () -> admittedLanes.add(lane));
    window.addTransfer(transfer);
    return transfer;
  }

  /** Each transfer has another peer. */
  private List<Transfer> addTransfers(Lane lane, int count) {
    List<Transfer> transfers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      transfers.add(addTransfer(lane, ++nextPort));
    }
    return transfers;
  }

  private long countAdmitted(Lane lane) {
    return admittedLanes.stream().filter(lane::equals).count();
  }

  @Test
  void earlierLanesDoNotWaitForLaterOnes() {
    for (Lane lane : List.of(Lane.BULK, Lane.BATCH, Lane.QUERY, Lane.SHORT_QUERY)) {
      addTransfers(lane, 10);
    }
    assertThat(countAdmitted(Lane.BULK)).isEqualTo(1);
    assertThat(countAdmitted(Lane.BATCH)).isEqualTo(2);
    assertThat(countAdmitted(Lane.QUERY)).isEqualTo(4);
    assertThat(countAdmitted(Lane.SHORT_QUERY)).isEqualTo(4);
  }

  @Test
  void batchAndBulkKeepMinimumSharesBesideQueries() {
    List<Transfer> queries = addTransfers(Lane.QUERY, 10);
    admittedLanes.clear();
    List<Transfer> batch = addTransfers(Lane.BATCH, 10);
    addTransfers(Lane.BULK, 10);
    window.removeTransfer(queries.getFirst(), true);
    window.removeTransfer(batch.getFirst(), true);
    assertThat(admittedLanes).containsExactly(Lane.BATCH, Lane.QUERY, Lane.BATCH);

    nowNanos += TransferWindow.MAX_BULK_PAUSE_NANOS;
    window.admitTransfers();
    assertThat(countAdmitted(Lane.BULK)).isEqualTo(1);
  }

  @Test
  void receiverGrantsOneBatchTransferWhileQueryPagesArrive() {
    window.recordQueryActivity();
    addTransfers(Lane.BULK, 10);
    addTransfers(Lane.BATCH, 10);
    assertThat(admittedLanes).containsExactly(Lane.BATCH);

    nowNanos += TransferWindow.QUERY_GAP_NANOS;
    window.admitTransfers();
    assertThat(admittedLanes).containsExactly(Lane.BATCH, Lane.BATCH);
  }

  @Test
  void bulkTransfersRunWithoutPausesUnderSustainedQueryLoad() {
    nowNanos += TransferWindow.SUSTAINED_LOAD_NANOS;
    window.recordQueryActivity();
    List<Transfer> transfers = addTransfers(Lane.BULK, 10);
    assertThat(admittedLanes).hasSize(1);
    transfers.forEach(transfer -> window.removeTransfer(transfer, true));
    assertThat(admittedLanes).hasSize(10);
  }

  @Test
  void frozenPeersHoldTheWindowOnlyUntilTheirTransfersAreOverdue() {
    for (int index = 0; index < 20; index++) {
      addTransfer(Lane.QUERY, 1_000 + index / 10);
    }
    addTransfers(Lane.QUERY, 3);
    assertThat(admittedLanes).hasSize(4);

    nowNanos += TransferWindow.OVERDUE_NANOS;
    window.admitTransfers();
    assertThat(admittedLanes).hasSize(7);
  }

  @Test
  void cancelledTransfersFreeTheirBytesAndNeverStart() {
    List<Transfer> transfers = addTransfers(Lane.QUERY, 6);
    transfers.reversed().forEach(transfer -> window.removeTransfer(transfer, false));
    assertThat(admittedLanes).hasSize(4);
    addTransfers(Lane.QUERY, 6);
    assertThat(admittedLanes).hasSize(8);
  }

  @Test
  void windowFollowsTheBandwidthDelayProduct() {
    WindowEstimator estimator = new WindowEstimator();
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(10);
    estimator.recordDelay(delayNanos, true);
    for (long productBytes : new long[] {12_000_000, 5_000_000}) {
      for (int roundTrip = 0; roundTrip < 200; roundTrip++) {
        nowNanos += delayNanos;
        estimator.recordDelay(2 * delayNanos, false);
        estimator.recordDelivery(
            Math.min(productBytes, estimator.getWindowBytes()), nowNanos, true);
      }
      assertThat(estimator.getWindowBytes()).isBetween(2 * productBytes - 1, 2 * productBytes);
    }
  }
}
