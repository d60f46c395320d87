package io.crossdock.rpc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes in flight in one direction of a node's network interface, over all connections,
 * and admits transfers in lane order. The backlog therefore stays here, where it has priorities,
 * and not in the FIFO queues of the kernel and the network. Thread-safe.
 *
 * <ul>
 *   <li>A query's transfer counts only the bytes of its own and earlier lanes.
 *   <li>Batch transfers fill half of the window at most, and run one at a time beside a query.
 *   <li>Bulk transfers use an otherwise idle interface, and else start at a minimum rate.
 *   <li>Both get more once the load is sustained, because waiting for its end would starve them.
 *   <li>One peer gets half of the window at most, and an overdue transfer counts only against its
 *       peer, so that a slow or frozen peer does not stop the others.
 * </ul>
 */
final class TransferWindow {
  /** The interval at which the owner calls {@link #admitTransfers}. */
  static final long TICK_MILLIS = 50;

  static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  static final long MAX_BULK_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  static final long SUSTAINED_LOAD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Longer than the gaps between the pages of a running query. */
  static final long QUERY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** One message, from {@link #addTransfer} until {@link #removeTransfer}. */
  static final class Transfer {
    private final Lane lane;
    private final NodeAddress peer;
    private final long sizeBytes;
    private final Runnable admissionListener;
    private boolean isAdmitted;
    private long admissionNanos;

    /** {@code admissionListener} runs on any thread, and must not block. */
    Transfer(Lane lane, NodeAddress peer, long sizeBytes, Runnable admissionListener) {
      this.lane = lane;
      this.peer = peer;
      this.sizeBytes = sizeBytes;
      this.admissionListener = admissionListener;
    }
  }

  private static final class LaneBytes {
    private final long[] byteCounts = new long[Lane.values().length];

    void addBytes(Lane lane, long byteCount) {
      byteCounts[lane.ordinal()] += byteCount;
    }

    long getBytes(Lane lane) {
      return byteCounts[lane.ordinal()];
    }

    long sumBytesThrough(Lane lastLane) {
      long sum = 0;
      for (int index = 0; index <= lastLane.ordinal(); index++) {
        sum += byteCounts[index];
      }
      return sum;
    }
  }

  private final LongSupplier nanoClock;
  private final WindowEstimator estimator = new WindowEstimator();
  private final List<SequencedSet<Transfer>> queues =
      Arrays.stream(Lane.values()).<SequencedSet<Transfer>>map(_ -> new LinkedHashSet<>()).toList();

  /** The admitted transfers that are not overdue, oldest first. */
  private final SequencedSet<Transfer> inFlight = new LinkedHashSet<>();

  private final LaneBytes inFlightBytes = new LaneBytes();
  private final Map<NodeAddress, LaneBytes> admittedBytesByPeer = new HashMap<>();
  private long admissionCountSinceIdle;
  private long lastBulkAdmissionNanos;
  private long lastIdleNanos;
  private volatile long lastQueryNanos;

  TransferWindow(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastBulkAdmissionNanos = nanoClock.getAsLong();
    lastIdleNanos = lastBulkAdmissionNanos;
    lastQueryNanos = lastBulkAdmissionNanos - QUERY_GAP_NANOS;
  }

  /** Records work of a query that does not pass this window. */
  void recordQueryActivity() {
    lastQueryNanos = nanoClock.getAsLong();
  }

  void addTransfer(Transfer transfer) {
    synchronized (this) {
      queues.get(transfer.lane.ordinal()).add(transfer);
    }
    admitTransfers();
  }

  /** Removes a transfer that has arrived, or one whose connection has closed. */
  void removeTransfer(Transfer transfer, boolean isDelivered) {
    synchronized (this) {
      if (!transfer.isAdmitted) {
        queues.get(transfer.lane.ordinal()).remove(transfer);
        return;
      }
      transfer.isAdmitted = false;
      removeFromFlight(transfer);
      addPeerBytes(transfer, -transfer.sizeBytes);
      if (isDelivered) {
        long nowNanos = nanoClock.getAsLong();
        estimator.recordDelay(nowNanos - transfer.admissionNanos, admissionCountSinceIdle == 1);
        estimator.recordDelivery(
            transfer.sizeBytes, nowNanos, !queues.stream().allMatch(SequencedSet::isEmpty));
      }
    }
    admitTransfers();
  }

  /** Starts the waiting transfers for which there is room. */
  void admitTransfers() {
    selectTransfers().forEach(transfer -> transfer.admissionListener.run());
  }

  private synchronized List<Transfer> selectTransfers() {
    long nowNanos = nanoClock.getAsLong();
    while (!inFlight.isEmpty() && nowNanos - inFlight.getFirst().admissionNanos >= OVERDUE_NANOS) {
      removeFromFlight(inFlight.getFirst());
    }
    if (isIdleBeforeBulk(nowNanos)) {
      lastIdleNanos = nowNanos;
    }
    long windowBytes = estimator.getWindowBytes();
    List<Transfer> selected = new ArrayList<>();
    for (SequencedSet<Transfer> queue : queues) {
      for (Iterator<Transfer> waiting = queue.iterator(); waiting.hasNext(); ) {
        Transfer transfer = waiting.next();
        if (!hasRoom(transfer.lane, windowBytes, nowNanos)) {
          break;
        }
        LaneBytes peerBytes = admittedBytesByPeer.get(transfer.peer);
        if (peerBytes == null || peerBytes.getBytes(transfer.lane) < windowBytes / 2) {
          waiting.remove();
          markAdmitted(transfer, nowNanos);
          selected.add(transfer);
        }
      }
    }
    return selected;
  }

  private boolean isQueryActive(long nowNanos) {
    return inFlightBytes.sumBytesThrough(Lane.QUERY) > 0
        || nowNanos - lastQueryNanos < QUERY_GAP_NANOS;
  }

  private boolean isIdleBeforeBulk(long nowNanos) {
    return !isQueryActive(nowNanos) && inFlightBytes.getBytes(Lane.BATCH) == 0;
  }

  private boolean hasRoom(Lane lane, long windowBytes, long nowNanos) {
    long laneBytes = inFlightBytes.getBytes(lane);
    boolean isLoadSustained = nowNanos - lastIdleNanos >= SUSTAINED_LOAD_NANOS;
    return switch (lane) {
      case CONTROL, STREAM, SHORT_QUERY, QUERY ->
          laneBytes == 0 || inFlightBytes.sumBytesThrough(lane) < windowBytes;
      case BATCH ->
          isQueryActive(nowNanos)
              ? laneBytes == 0 || (isLoadSustained && laneBytes < windowBytes / 4)
              : laneBytes < windowBytes / 2;
      case BULK ->
          isIdleBeforeBulk(nowNanos)
              ? laneBytes < windowBytes / 4
              : laneBytes == 0
                  && (isLoadSustained || nowNanos - lastBulkAdmissionNanos >= MAX_BULK_PAUSE_NANOS);
    };
  }

  private void markAdmitted(Transfer transfer, long nowNanos) {
    admissionCountSinceIdle = admittedBytesByPeer.isEmpty() ? 1 : admissionCountSinceIdle + 1;
    transfer.isAdmitted = true;
    transfer.admissionNanos = nowNanos;
    inFlight.add(transfer);
    inFlightBytes.addBytes(transfer.lane, transfer.sizeBytes);
    addPeerBytes(transfer, transfer.sizeBytes);
    if (transfer.lane == Lane.BULK) {
      lastBulkAdmissionNanos = nowNanos;
    }
  }

  private void removeFromFlight(Transfer transfer) {
    if (inFlight.remove(transfer)) {
      inFlightBytes.addBytes(transfer.lane, -transfer.sizeBytes);
    }
  }

  private void addPeerBytes(Transfer transfer, long byteCount) {
    LaneBytes peerBytes = admittedBytesByPeer.computeIfAbsent(transfer.peer, _ -> new LaneBytes());
    peerBytes.addBytes(transfer.lane, byteCount);
    if (peerBytes.sumBytesThrough(Lane.BULK) == 0) {
      admittedBytesByPeer.remove(transfer.peer);
    }
  }
}
