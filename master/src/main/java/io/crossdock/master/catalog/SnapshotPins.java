package io.crossdock.master.catalog;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataTransaction;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tracks the oldest metadata snapshot that this master's statements still read, so that no file of
 * that snapshot is deleted. Thread-safe.
 */
public final class SnapshotPins {
  /** A pin that outlives its master. */
  public record DurablePin(long index) {}

  public static final Keyspace<DurablePin> DURABLE_PINS =
      new Keyspace<>("snapshot_pins", DurablePin.class);

  private final MetadataLog log;
  private final TreeMap<Long, Integer> pinCounts = new TreeMap<>();

  /** Protects the files of every snapshot that is obtained after the pin was acquired. */
  public final class Pin implements AutoCloseable {
    private final long index;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Pin(long index) {
      this.index = index;
    }

    /** Keeps the same files until {@code key} is removed from {@link #DURABLE_PINS}. */
    public void makeDurable(MetadataTransaction transaction, String key) {
      transaction.put(DURABLE_PINS, key, new DurablePin(index));
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        releaseIndex(index);
      }
    }
  }

  public SnapshotPins(MetadataLog log) {
    this.log = log;
  }

  /** Call this before reading the snapshot to protect. */
  public synchronized Pin acquirePin() {
    long index = log.getLocalSnapshot().getIndex();
    pinCounts.merge(index, 1, Integer::sum);
    return new Pin(index);
  }

  /** Returns a log index that no current or future statement of this master reads before. */
  public synchronized long getOldestIndex() {
    return pinCounts.isEmpty() ? log.getLocalSnapshot().getIndex() : pinCounts.firstKey();
  }

  private synchronized void releaseIndex(long index) {
    pinCounts.computeIfPresent(index, (_, count) -> count == 1 ? null : count - 1);
  }
}
