package io.crossdock.master.catalog;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Snapshot pins for external readers, which never report the end of a scan. Leases that start close
 * together share a pin, so the request rate does not affect memory use. Thread-safe.
 */
final class ReaderLeases {
  private static final int PINS_PER_DURATION = 16;

  private record Lease(SnapshotPins.Pin pin, long startNanos) {}

  private final SnapshotPins pins;
  private final Ticker ticker;
  private final long durationNanos;
  private final long sharingNanos;
  private final Deque<Lease> leases = new ArrayDeque<>();

  ReaderLeases(SnapshotPins pins, Duration duration, Ticker ticker) {
    this.pins = pins;
    this.ticker = ticker;
    durationNanos = duration.toNanos();
    sharingNanos = durationNanos / PINS_PER_DURATION;
  }

  /**
   * Protects the files of every snapshot that is read after this call, for at least the duration.
   */
  synchronized void acquireLease() {
    long nowNanos = ticker.read();
    if (leases.isEmpty() || nowNanos - leases.getLast().startNanos() >= sharingNanos) {
      leases.add(new Lease(pins.acquirePin(), nowNanos));
    }
  }

  synchronized void releaseExpiredLeases() {
    while (!leases.isEmpty()
        && ticker.read() - leases.getFirst().startNanos() >= durationNanos + sharingNanos) {
      leases.remove().pin().close();
    }
  }
}
