package io.crossdock.metastore.garbage;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.storage.FeatureFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    public static final PinnedFiles NONE = new PinnedFiles(Long.MAX_VALUE, List.of());
  }

  /**
   * What remains protected by a pin whose role had no privilege for a time: the table versions that
   * {@code snapshot} retains, and those at {@code metadataLocations}.
   */
  public record PartialProtection(MetadataSnapshot snapshot, Set<String> metadataLocations) {}

  private final MetadataLog log;
  private final Set<Pin> pins = new HashSet<>();

  /** Protects the files of every snapshot that is obtained after the pin was acquired. */
  public final class Pin implements AutoCloseable {
    private final Set<String> metadataLocations = new HashSet<>();
    private long index = log.getLocalSnapshot().getIndex();

    private final MetadataSnapshot snapshot = log.getLocalSnapshot();
    private final @Nullable Role role;
    private final boolean isRepeatableRead;

    /** Set once {@code role} is known to have had a privilege during the life of this pin. */
    private boolean hadPrivilege;

    /** The last snapshot in which {@code role} was found to have no privilege. */
    private @Nullable MetadataSnapshot unprivilegedSnapshot;

    private @Nullable PartialProtection partialProtection;

    private Pin(@Nullable Role role, boolean isRepeatableRead) {
      this.role = role;
      this.isRepeatableRead = isRepeatableRead;
    }

    /** Returns the first snapshot that this pin protects. */
    public MetadataSnapshot getSnapshot() {
      return snapshot;
    }

    /** A revocation releases nothing, because the privilege can be granted again. */
    private synchronized boolean protectsAllTables(MetadataSnapshot latest) {
      if (!hadPrivilege && !latest.equals(unprivilegedSnapshot)) {
        hadPrivilege =
            role == null
                || new AccessControl(snapshot, role.name()).canUseWarehouse()
                || new AccessControl(latest, role.name()).canUseWarehouse();
        unprivilegedSnapshot = hadPrivilege ? null : latest;
      }
      return hadPrivilege;
    }

    /**
     * Returns nothing if this pin has released no file. If its role has a privilege in {@code
     * statementSnapshot}, it releases no further one.
     */
    public synchronized Optional<PartialProtection> findPartialProtection(
        MetadataSnapshot statementSnapshot) {
      protectsAllTables(statementSnapshot);
      return Optional.ofNullable(partialProtection);
    }

    private synchronized PinnedFiles updateProtection(long pinnedIndex, MetadataSnapshot latest) {
      if (protectsAllTables(latest)) {
        // The deletions that have already started still depend on the listed versions.
        return new PinnedFiles(
            pinnedIndex,
            partialProtection == null
                ? List.of()
                : List.copyOf(partialProtection.metadataLocations()));
      } else if (!isRepeatableRead) {
        return PinnedFiles.NONE;
      }
      if (partialProtection == null
          || partialProtection.snapshot().getIndex() < latest.getIndex()) {
        Set<String> locations = new HashSet<>(listGrantableVersions(latest));
        if (partialProtection != null) {
          locations.retainAll(partialProtection.metadataLocations());
        }
        partialProtection = new PartialProtection(latest, locations);
      }
      return new PinnedFiles(latest.getIndex(), List.copyOf(partialProtection.metadataLocations()));
    }

    /** Returns the versions in this pin's snapshot that a later grant can make readable. */
    private List<String> listGrantableVersions(MetadataSnapshot latest) {
      Map<String, Relation> currentRelations = latest.list(Relations.KEYSPACE);
      Set<String> currentIds =
          currentRelations.values().stream().map(Relation::id).collect(Collectors.toSet());
      return snapshot.list(Relations.KEYSPACE).entrySet().stream()
          .filter(entry ->
              currentRelations.containsKey(entry.getKey())
                  || currentIds.contains(entry.getValue().id()))
          .flatMap(entry -> Stream.ofNullable(entry.getValue().metadataLocation()))
          .toList();
    }

    /**
     * Protects only the given table versions from now on, so that a long statement does not delay
     * the deletion of other files. They must be protected at the time of the call.
     */
    public void narrowTo(List<String> readLocations) {
      if (FeatureFlag.NARROW_PINS.isEnabled()) {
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
    return acquirePin(null, false);
  }

  /**
   * Like {@link #acquirePin()}, for a session of {@code role}. If the role is dropped, or has had
   * no privilege since this call, the pin protects only the versions of {@link Pin#narrowTo}, so
   * that it cannot stop all deletion of files. In the second case, {@code isRepeatableRead} adds
   * the versions of {@link Pin#getSnapshot}, except for those of dropped tables.
   */
  public synchronized Pin acquirePin(@Nullable Role role, boolean isRepeatableRead) {
    Pin pin = new Pin(role, isRepeatableRead);
    pins.add(pin);
    return pin;
  }

  /** Returns what the current and future statements of this master read. */
  public PinnedFiles getPinnedFiles() {
    MetadataSnapshot latest;
    Map<Pin, Long> indexesByPin = new HashMap<>();
    Set<String> locations = new HashSet<>();
    synchronized (this) {
      latest = log.getLocalSnapshot();
      for (Pin pin : pins) {
        indexesByPin.put(pin, pin.index);
        locations.addAll(pin.metadataLocations);
      }
    }
    long oldestIndex = latest.getIndex();
    for (Map.Entry<Pin, Long> entry : indexesByPin.entrySet()) {
      Pin pin = entry.getKey();
      // An older pin can close first, and a version that was once omitted counts as released.
      long coveredIndex = pin.isRepeatableRead ? latest.getIndex() : oldestIndex;
      if (entry.getValue() >= coveredIndex || (pin.role != null && pin.role.isDropped(latest))) {
        continue;
      }
      PinnedFiles files = pin.updateProtection(entry.getValue(), latest);
      oldestIndex = Math.min(oldestIndex, files.oldestIndex());
      locations.addAll(files.metadataLocations());
    }
    return new PinnedFiles(oldestIndex, List.copyOf(locations));
  }
}
