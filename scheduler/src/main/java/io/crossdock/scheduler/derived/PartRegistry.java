package io.crossdock.scheduler.derived;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.protocol.derived.LiveParts;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.scheduler.stage.ProjectionInventory;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private static final Keyspace<ProjectionPart> KEYSPACE =
      new Keyspace<>("projection_parts", ProjectionPart.class);

  /** The rest of the workers' stores is for the tables' own files. */
  private static final double MAX_STORE_SHARE = 0.6;

  /** The table version in which a part was last found valid. */
  private record Check(String location, boolean isDeclared) {}

  private final MetadataLog log;
  private final DerivedCatalog catalog;
  private final ProjectionInventory inventory;
  private final PeriodicTask task = new PeriodicTask();
  private final Set<LiveWorker> workers = new HashSet<>();
  private final PartUsage usage = new PartUsage(System::currentTimeMillis);

  /** Only the task's thread uses it. */
  private final Map<String, Check> checksByPartId = new HashMap<>();

  private long keyspaceVersion = -1;
  private LiveParts liveParts = new LiveParts(0, Set.of());

  PartRegistry(MetadataLog log, DerivedCatalog catalog, ProjectionInventory inventory) {
    this.log = log;
    this.catalog = catalog;
    this.inventory = inventory;
  }

  /** Requires that the local log is current, because workers delete the parts that it lacks. */
  void start(Consumer<ProjectionPart> evictionListener) {
    log.addListener(this::publishParts);
    publishParts(log.getLocalSnapshot());
    task.start(
        "projection-check",
        CHECK_INTERVAL,
        () -> {
          removeObsoleteParts();
          evictParts(evictionListener);
        });
  }

  private synchronized void publishParts(MetadataSnapshot snapshot) {
    long version = snapshot.getVersion(KEYSPACE.name(), null);
    if (version > keyspaceVersion) {
      keyspaceVersion = version;
      Map<String, ProjectionPart> parts = snapshot.list(KEYSPACE);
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
  void addPart(ProjectionPart part) {
    log.update(transaction -> transaction.put(KEYSPACE, part.id(), part));
    publishParts(log.getLocalSnapshot());
  }

  /** Blocks. */
  void removeParts(List<String> partIds) {
    log.update(transaction -> partIds.forEach(id -> transaction.remove(KEYSPACE, id)));
    publishParts(log.getLocalSnapshot());
  }

  void recordUse(List<String> partIds, double savedBytes) {
    usage.recordUse(
        partIds.stream().map(inventory::findPart).filter(Objects::nonNull).toList(), savedBytes);
  }

  /** Returns what all projections may take of the workers' stores. */
  long getLimitBytes() {
    return (long) (MAX_STORE_SHARE * inventory.getLimitBytes());
  }

  /** The stores would evict single buckets, each of which costs a scan of its whole part. */
  private void evictParts(Consumer<ProjectionPart> listener) {
    if (!log.isLeader()) {
      return;
    }
    // A worker that registers between these calls must raise the limit, and not only the sizes.
    List<HeldPart> parts = inventory.listParts();
    long limitBytes = getLimitBytes();
    Predicate<HeldPart> isSuperseded = held -> ProjectionPolicy.isSuperseded(held.part(), parts);
    List<HeldPart> evicted = usage.selectEvictedParts(parts, limitBytes, isSuperseded);
    if (!evicted.isEmpty()) {
      removeParts(evicted.stream().map(held -> held.part().id()).toList());
      evicted.stream().filter(isSuperseded.negate()).map(HeldPart::part).forEach(listener);
      LOGGER.info(
          "Evicted {} projection parts to stay within {} bytes", evicted.size(), limitBytes);
    }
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
        rows.add(ProjectionRow.of(held, table.getQualifiedName(), usage));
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
    Map<String, ProjectionPart> parts = log.isLeader() ? snapshot.list(KEYSPACE) : Map.of();
    usage.retainParts(parts.keySet());
    checksByPartId.keySet().retainAll(parts.keySet());
    if (parts.isEmpty()) {
      return;
    }
    Map<String, Relation> relationsById = indexRelations(snapshot);
    List<String> obsoleteIds =
        parts.values().stream()
            .filter(part -> !isValid(part, relationsById.get(part.relationId())) || isUnused(part))
            .map(ProjectionPart::id)
            .toList();
    if (!obsoleteIds.isEmpty()) {
      removeParts(obsoleteIds);
    }
  }

  private boolean isValid(ProjectionPart part, @Nullable Relation table) {
    String location = table == null ? null : table.metadataLocation();
    if (table == null || location == null) {
      return false;
    }
    Check check = checksByPartId.get(part.id());
    if (check != null && check.location().equals(location)) {
      return true;
    }
    try {
      ScanSource source = new ScanSource.IcebergTable(table.getQualifiedName(), location);
      IcebergTable version = catalog.tables.loadTable(location);
      if (catalog.getSnapshotFiles(source, List.of()).hasFilesOf(part)
          && version.getColumns().containsAll(part.columns())) {
        checksByPartId.put(
            part.id(), new Check(location, version.getBucketKeys().equals(part.keys())));
        return true;
      }
    } catch (RuntimeException failure) {
      LOGGER.info("Cannot check the projection part {}: {}", part.id(), failure.toString());
      // An outage of the blob store must not discard the part. The next run checks it again.
      return true;
    }
    return false;
  }

  private boolean isUnused(ProjectionPart part) {
    long idleMillis = System.currentTimeMillis() - usage.getUsage(part.id()).lastMillis();
    Check check = checksByPartId.get(part.id());
    return (idleMillis > IDLE_TIMEOUT.toMillis() && check != null && !check.isDeclared())
        || (idleMillis > SUPERSEDED_TIMEOUT.toMillis()
            && ProjectionPolicy.isSuperseded(part, inventory.listParts()));
  }

  @Override
  public void close() {
    task.close();
  }
}
