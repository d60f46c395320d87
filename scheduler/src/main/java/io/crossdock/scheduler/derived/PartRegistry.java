package io.crossdock.scheduler.derived;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.protocol.derived.LiveParts;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.scheduler.stage.CopyInventory;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the parts of projections in the log, and passes them to this master's inventory and
 * workers. The leader removes a part when a file or column of it leaves the table, which erases its
 * rows also on a worker that returns later. Thread-safe.
 */
final class PartRegistry implements Membership.Listener, AutoCloseable {
  /** Keeps the parts of a daily job. */
  static final Duration IDLE_TIMEOUT = Duration.ofHours(25);

  /** A job that was planned with a superseded part can read it for this long. */
  private static final Duration SUPERSEDED_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(PartRegistry.class);
  private static final Keyspace<CopyPart> KEYSPACE =
      new Keyspace<>("projection_parts", CopyPart.class);

  private record Usage(long count, long lastMillis) {}

  private final MetadataLog log;
  private final DerivedCatalog catalog;
  private final CopyInventory inventory;
  private final PeriodicTask task = new PeriodicTask();
  private final Set<LiveWorker> workers = new HashSet<>();
  private final Map<String, Usage> usagesByPartId = new ConcurrentHashMap<>();

  /** The table version in which each part was last found valid. Only the task's thread uses it. */
  private final Map<String, String> checkedLocationsByPartId = new HashMap<>();

  private long keyspaceVersion = -1;
  private LiveParts liveParts = new LiveParts(0, Set.of());

  PartRegistry(MetadataLog log, DerivedCatalog catalog, CopyInventory inventory) {
    this.log = log;
    this.catalog = catalog;
    this.inventory = inventory;
  }

  /** Requires that the local log is current, because workers delete the parts that it lacks. */
  void start() {
    log.addListener(this::publishParts);
    publishParts(log.getLocalSnapshot());
    task.start("projection-check", CHECK_INTERVAL, this::removeObsoleteParts);
  }

  private synchronized void publishParts(MetadataSnapshot snapshot) {
    long version = snapshot.getVersion(KEYSPACE.name(), null);
    if (version > keyspaceVersion) {
      keyspaceVersion = version;
      Map<String, CopyPart> parts = snapshot.list(KEYSPACE);
      inventory.setParts(parts);
      liveParts = new LiveParts(snapshot.getIndex(), Set.copyOf(parts.keySet()));
      workers.forEach(this::sendParts);
    }
  }

  private void sendParts(LiveWorker worker) {
    worker.connection().send(Lane.CONTROL, liveParts);
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    workers.add(worker);
    if (keyspaceVersion >= 0) {
      sendParts(worker);
    }
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
    workers.remove(worker);
  }

  /** Must precede the first bucket of {@code part}. Blocks. */
  void addPart(CopyPart part) {
    log.update(transaction -> transaction.put(KEYSPACE, part.id(), part));
    publishParts(log.getLocalSnapshot());
  }

  /** Blocks. */
  void removeParts(List<String> partIds) {
    log.update(transaction -> partIds.forEach(id -> transaction.remove(KEYSPACE, id)));
    publishParts(log.getLocalSnapshot());
  }

  void recordUse(List<String> partIds) {
    Usage use = new Usage(1, System.currentTimeMillis());
    partIds.forEach(id ->
        usagesByPartId.merge(
            id, use, (earlier, _) -> new Usage(earlier.count() + 1, use.lastMillis())));
  }

  private Usage getUsage(CopyPart part) {
    return usagesByPartId.computeIfAbsent(part.id(), _ -> new Usage(0, System.currentTimeMillis()));
  }

  /** Only the leader returns rows. */
  List<ProjectionRow> listRows() {
    if (!log.isLeader()) {
      return List.of();
    }
    Map<String, Relation> relationsById = indexRelations(log.getLocalSnapshot());
    List<ProjectionRow> rows = new ArrayList<>();
    for (HeldPart held : inventory.listParts()) {
      Relation table = relationsById.get(held.part().relationId());
      if (table != null) {
        rows.add(ProjectionRow.of(held, table.getQualifiedName(), getUsage(held.part()).count()));
      }
    }
    return rows;
  }

  private static Map<String, Relation> indexRelations(MetadataSnapshot snapshot) {
    Map<String, Relation> relationsById = new HashMap<>();
    snapshot
        .list(Relations.KEYSPACE)
        .values()
        .forEach(table -> relationsById.put(table.id(), table));
    return relationsById;
  }

  private void removeObsoleteParts() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Map<String, CopyPart> parts = log.isLeader() ? snapshot.list(KEYSPACE) : Map.of();
    usagesByPartId.keySet().retainAll(parts.keySet());
    checkedLocationsByPartId.keySet().retainAll(parts.keySet());
    if (parts.isEmpty()) {
      return;
    }
    Map<String, Relation> relationsById = indexRelations(snapshot);
    List<String> obsoleteIds =
        parts.values().stream()
            .filter(part -> !isValid(part, relationsById.get(part.relationId())) || isUnused(part))
            .map(CopyPart::id)
            .toList();
    if (!obsoleteIds.isEmpty()) {
      removeParts(obsoleteIds);
    }
  }

  private boolean isValid(CopyPart part, @Nullable Relation table) {
    String location = table == null ? null : table.metadataLocation();
    if (table == null || location == null) {
      return false;
    } else if (location.equals(checkedLocationsByPartId.get(part.id()))) {
      return true;
    }
    try {
      ScanSource source = new ScanSource.IcebergTable(table.getQualifiedName(), location);
      checkedLocationsByPartId.put(part.id(), location);
      if (catalog.getSnapshotFiles(source, List.of()).hasFilesOf(part)
          && catalog.tables.loadTable(location).getColumns().containsAll(part.columns())) {
        return true;
      }
    } catch (RuntimeException failure) {
      LOGGER.info("Cannot check the projection part {}: {}", part.id(), failure.toString());
      // An outage of the blob store must not discard the part. The next run checks it again.
      checkedLocationsByPartId.remove(part.id());
      return true;
    }
    checkedLocationsByPartId.remove(part.id());
    return false;
  }

  private boolean isUnused(CopyPart part) {
    long idleMillis = System.currentTimeMillis() - getUsage(part).lastMillis();
    return idleMillis > IDLE_TIMEOUT.toMillis()
        || (idleMillis > SUPERSEDED_TIMEOUT.toMillis()
            && ProjectionPolicy.isSuperseded(part, inventory.listParts()));
  }

  @Override
  public void close() {
    task.close();
  }
}
