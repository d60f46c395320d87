package io.crossdock.metastore.garbage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what this master's statements still read, so that none of its files is deleted.
 * Thread-safe.
 */
public final class SnapshotPins {
  /** After this time, a role's pin protects only the tables that the role can use. */
  static final Duration ALL_TABLES_TIMEOUT = Duration.ofSeconds(10);

  /** For this time, the snapshot of a role without any privilege stays readable after a grant. */
  static final Duration FIRST_GRANT_TIMEOUT = Duration.ofSeconds(30);

  /**
   * What some statements read.
   *
   * @param oldestIndex they read any table as of this log index or a later one
   * @param metadataLocations they also read these table versions, however old
   * @param indexesByTable by {@link TablePins#getKey}, the earlier indexes as of which they read
   *     single tables. Empty before cluster version 5
   */
  public record PinnedFiles(
      long oldestIndex, List<String> metadataLocations, Map<String, Long> indexesByTable) {
    public PinnedFiles {
      indexesByTable = requireNonNullElse(indexesByTable, Map.of());
    }

    public PinnedFiles(long oldestIndex, List<String> metadataLocations) {
      this(oldestIndex, metadataLocations, Map.of());
    }

    /** Stands for the statements of a master whose status is unknown. */
    public static final PinnedFiles ALL = new PinnedFiles(0, List.of());

    public static final PinnedFiles NONE = new PinnedFiles(Long.MAX_VALUE, List.of());
  }

  /**
   * What remains of a table that a pin has not protected for a time: the versions that {@code
   * snapshot} retains, and those at {@code metadataLocations}.
   */
  public record PartialProtection(MetadataSnapshot snapshot, Set<String> metadataLocations) {}

  private final MetadataLog log;
  private final Ticker ticker;
  private final Set<Pin> pins = new HashSet<>();

  /** Protects the files of every snapshot that is obtained after the pin was acquired. */
  public final class Pin implements AutoCloseable {
    private final Set<String> metadataLocations = new HashSet<>();
    private final Queue<Runnable> closeActions = new ConcurrentLinkedQueue<>();
    private long index = log.getLocalSnapshot().getIndex();

    private final MetadataSnapshot snapshot = log.getLocalSnapshot();
    private final @Nullable Role role;
    private final boolean isRepeatableRead;

    private final long startNanos = ticker.read();

    /** Whether {@code role} had a privilege in {@code snapshot}; null until that is needed. */
    private @Nullable Boolean hadPrivilege;

    /** Set once {@code role} is known to have been a superuser during the life of this pin. */
    private boolean protectsAllTables;

    /**
     * The tables that {@code role} could use at some time, each with what remained of it then. A
     * revocation releases nothing, because the privilege can be granted again.
     */
    private final Map<String, Optional<PartialProtection>> protectionsByTable = new HashMap<>();

    private @Nullable MetadataSnapshot inspectedSnapshot;
    private long inspectedAccessVersion = -1;

    /** What remains of the other tables; null until this pin has released a file. */
    private @Nullable PartialProtection partialProtection;

    private Pin(@Nullable Role role, boolean isRepeatableRead) {
      this.role = role;
      this.isRepeatableRead = isRepeatableRead;
    }

    /** Returns the first snapshot that this pin protects. */
    public MetadataSnapshot getSnapshot() {
      return snapshot;
    }

    /** Protects the tables that {@code roleName} can use in {@code metadata} from now on. */
    private void addUsableTables(String roleName, MetadataSnapshot metadata) {
      if (protectsAllTables || metadata.equals(inspectedSnapshot)) {
        return;
      }
      inspectedSnapshot = metadata;

      protectsAllTables =
          metadata.get(Role.KEYSPACE, roleName).filter(Role::isSuperuser).isPresent();
      if (!protectsAllTables) {
        UsableTables.listKeys(metadata, roleName)
            .forEach(
                key -> protectionsByTable.putIfAbsent(key, Optional.ofNullable(partialProtection)));
      }
    }

    /**
     * Returns nothing if this pin has released no file of the table at {@code metadataLocation}. If
     * its role can use that in {@code statementSnapshot}, it releases no further one.
     */
    public synchronized Optional<PartialProtection> findPartialProtection(
        MetadataSnapshot statementSnapshot, String metadataLocation) {
      if (role == null || partialProtection == null) {
        return Optional.empty();
      }
      addUsableTables(role.name(), statementSnapshot);
      return protectionsByTable.getOrDefault(
          TablePins.getKey(metadataLocation), Optional.of(partialProtection));
    }

    private synchronized PinnedFiles updateProtection(long pinnedIndex, MetadataSnapshot latest) {
      Duration age = Duration.ofNanos(ticker.read() - startNanos);
      if (role == null || (age.compareTo(ALL_TABLES_TIMEOUT) < 0 && hadPrivilege(role))) {
        return new PinnedFiles(pinnedIndex, List.of());
      }
      if (inspectedSnapshot == null) {
        addUsableTables(role.name(), snapshot);
      }
      // The later tables are not part of a fixed snapshot, and each checkpoint changes the
      // relations.
      long accessVersion =
          Math.max(
              latest.getVersion(Grants.KEYSPACE.name(), null),
              latest.getVersion(Role.KEYSPACE.name(), null));
      if (!isRepeatableRead || accessVersion != inspectedAccessVersion) {
        inspectedAccessVersion = accessVersion;
        addUsableTables(role.name(), latest);
      }
      if (protectsAllTables) {
        // The deletions that have already started still depend on the listed versions.
        return new PinnedFiles(
            pinnedIndex,
            partialProtection == null
                ? List.of()
                : List.copyOf(partialProtection.metadataLocations()));
      }
      if (partialProtection == null
          || partialProtection.snapshot().getIndex() <= latest.getIndex()) {
        Set<String> locations = new HashSet<>();
        if (isRepeatableRead && age.compareTo(FIRST_GRANT_TIMEOUT) < 0 && !hadPrivilege(role)) {
          locations.addAll(listGrantableVersions(latest));
        }
        if (partialProtection != null) {
          locations.retainAll(partialProtection.metadataLocations());
        }
        partialProtection = new PartialProtection(latest, locations);
      }
      return new PinnedFiles(
          latest.getIndex(),
          List.copyOf(partialProtection.metadataLocations()),
          Maps.toMap(protectionsByTable.keySet(), _ -> pinnedIndex));
    }

    private boolean hadPrivilege(Role pinRole) {
      if (hadPrivilege == null) {
        hadPrivilege = new AccessControl(snapshot, pinRole.name()).canUseWarehouse();
      }
      return hadPrivilege;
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
      synchronized (SnapshotPins.this) {
        metadataLocations.addAll(readLocations);
        index = Long.MAX_VALUE;
      }
    }

    /** After {@link #narrowTo}, also protects every snapshot that is obtained from now on. */
    public void widen() {
      synchronized (SnapshotPins.this) {
        index = Math.min(index, log.getLocalSnapshot().getIndex());
      }
    }

    /** Runs {@code action}, which must not block, when this pin is closed. */
    public void addCloseAction(Runnable action) {
      closeActions.add(action);
    }

    @Override
    public void close() {
      synchronized (SnapshotPins.this) {
        pins.remove(this);
      }
      for (Runnable action = closeActions.poll(); action != null; action = closeActions.poll()) {
        action.run();
      }
    }
  }

  public SnapshotPins(MetadataLog log) {
    this(log, Ticker.systemTicker());
  }

  SnapshotPins(MetadataLog log, Ticker ticker) {
    this.log = log;
    this.ticker = ticker;
  }

  /** Call this before reading the snapshot to protect. */
  public Pin acquirePin() {
    return acquirePin(null, false);
  }

  /**
   * Like {@link #acquirePin()}, for a session of {@code role}. So that a role cannot stop the
   * deletion of other files, the pin soon protects only the tables that it can use, and the
   * versions of {@link Pin#narrowTo}. For a role without any privilege, that applies at once, and
   * {@code isRepeatableRead} adds the versions of {@link Pin#getSnapshot} for a time, except for
   * those of dropped tables.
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
    Map<String, Long> indexesByTable = new HashMap<>();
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
      files.indexesByTable().forEach((key, index) -> indexesByTable.merge(key, index, Math::min));
    }
    return new PinnedFiles(oldestIndex, List.copyOf(locations), indexesByTable);
  }
}
