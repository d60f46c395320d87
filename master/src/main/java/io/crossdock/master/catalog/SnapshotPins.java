package io.crossdock.master.catalog;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.storage.Defence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what this master's statements still read, so that none of its files is deleted.
 * Thread-safe.
 */
public final class SnapshotPins {
  /**
   * What some statements read.
   *
   * @param oldestIndex they read any table as of this log index or a later one
   * @param metadataLocations they also read these table versions, however old
   */
  public record PinnedFiles(long oldestIndex, List<String> metadataLocations) {
    /** Stands for the statements of a master whose status is unknown. */
    public static final PinnedFiles ALL = new PinnedFiles(0, List.of());
  }

  /** The table versions of a job, which stay pinned when its master fails. */
  public record DurablePin(List<String> metadataLocations) {}

  public static final Keyspace<DurablePin> DURABLE_PINS =
      new Keyspace<>("snapshot_pins", DurablePin.class);

  private final MetadataLog log;
  private final Set<Pin> pins = new HashSet<>();

  /** Protects the files of every snapshot that is obtained after the pin was acquired. */
  public final class Pin implements AutoCloseable {
    private final Set<String> metadataLocations = new HashSet<>();
    private long index = log.getLocalSnapshot().getIndex();

    private final @Nullable String roleName;

    private Pin(@Nullable String roleName) {
      this.roleName = roleName;
    }

    /**
     * Protects only the given table versions from now on, so that a long statement does not delay
     * the deletion of other files. They must be protected at the time of the call.
     */
    public void narrowTo(List<String> readLocations) {
      if (Defence.NARROW_PINS.isEnabled()) {
        synchronized (SnapshotPins.this) {
          metadataLocations.addAll(readLocations);
          index = Long.MAX_VALUE;
        }
      }
    }

    /** After {@link #narrowTo}, also protects every snapshot that is obtained from now on. */
    public void widen() {
      synchronized (SnapshotPins.this) {
        index = Math.min(index, log.getLocalSnapshot().getIndex());
      }
    }

    @Override
    public void close() {
      synchronized (SnapshotPins.this) {
        pins.remove(this);
      }
    }
  }

  public SnapshotPins(MetadataLog log) {
    this.log = log;
  }

  /** Call this before reading the snapshot to protect. */
  public Pin acquirePin() {
    return acquirePin(null);
  }

  /**
   * Like {@link #acquirePin()}. While {@code roleName} can use no relation, the pin protects only
   * the versions of {@link Pin#narrowTo}, so such a role cannot stop the deletion of files.
   */
  public synchronized Pin acquirePin(@Nullable String roleName) {
    Pin pin = new Pin(roleName);
    pins.add(pin);
    return pin;
  }

  /** Returns what the current and future statements of this master read. */
  public PinnedFiles getPinnedFiles() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    long oldestIndex = snapshot.getIndex();
    Map<String, Long> indexesByRole = new HashMap<>();
    List<String> locations;
    synchronized (this) {
      for (Pin pin : pins) {
        if (pin.roleName == null) {
          oldestIndex = Math.min(oldestIndex, pin.index);
        } else {
          indexesByRole.merge(pin.roleName, pin.index, Math::min);
        }
      }
      locations = pins.stream().flatMap(pin -> pin.metadataLocations.stream()).distinct().toList();
    }
    for (Map.Entry<String, Long> entry : indexesByRole.entrySet()) {
      if (entry.getValue() < oldestIndex
          && new AccessControl(snapshot, entry.getKey()).canUseWarehouse()) {
        oldestIndex = entry.getValue();
      }
    }
    return new PinnedFiles(oldestIndex, locations);
  }
}
