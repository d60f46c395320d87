package io.crossdock.scheduler.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.protocol.derived.BucketReport;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.WorkerRegistry;
import io.crossdock.scheduler.stage.QueryScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What one master knows of the workers' derived data and of the demand for it. Thread-safe. */
public final class DerivedCatalog implements AutoCloseable {
  private static final Duration BUILD_TIMEOUT = Duration.ofHours(1);

  /** Workers report their buckets with each heartbeat. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private static final int BYTES_PER_FILE = 400;

  /** An eighth of the heap, so that 3 GB hold a snapshot of a million files. */
  private static final long MAX_CACHED_FILE_COUNT =
      Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_FILE;

  final EntryInventory inventory = new EntryInventory();
  final BuildPolicy policy = new BuildPolicy(Ticker.systemTicker());
  final WorkerRegistry membership;
  final TableStore tables;
  final QueryScheduler scheduler;
  private final Supplier<List<Connection>> peers;
  private final MetadataLog log;
  private final PartRegistry registry;
  private final ProjectionBuilder builder;
  private final DeclaredProjections declaredProjections;
  private final GroupSummaries groupSummaries;
  private final Cache<ScanSource, SnapshotFiles> snapshots = createSnapshotCache();

  /** By table name, the index that was built last, while {@link #snapshots} has it. */
  private final Cache<String, FileIndex> lastIndexes =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** {@code peers} supplies the connections to the other masters. */
  public DerivedCatalog(
      MasterContext context,
      QueryScheduler scheduler,
      WorkerRegistry workers,
      Supplier<List<Connection>> peers) {
    membership = workers;
    tables = context.tableStore();
    this.scheduler = scheduler;
    this.peers = peers;
    log = context.log();
    registry = new PartRegistry(log, this, scheduler.getProjectionInventory());
    builder = new ProjectionBuilder(context, this, registry);
    declaredProjections = new DeclaredProjections(log, this);
    workers.addListener(registry);
    Transport transport = context.transport();
    groupSummaries = new GroupSummaries(transport, peers);
    transport.registerHandler(
        EntryReport.class,
        (report, origin) -> inventory.applyReport(origin.getConnection(), report));
    transport.registerHandler(
        BucketReport.class,
        (report, origin) ->
            workers
                .findWorker(origin.getConnection())
                .ifPresent(
                    worker -> scheduler.getProjectionInventory().applyReport(worker, report)));
    transport.registerHandler(
        ProjectionDemand.class,
        (demand, origin) -> builder.handleDemand(demand).thenAccept(origin::reply));
  }

  /** Requires that the local log is current. */
  public void start() {
    registry.start(builder::recordEviction);
    declaredProjections.start();
  }

  public GroupSummaries getGroupSummaries() {
    return groupSummaries;
  }

  /** Returns this master's rows of {@code system.projections}. */
  public List<ProjectionRow> listProjections() {
    return registry.listRows();
  }

  static <K> Cache<K, SnapshotFiles> createSnapshotCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MAX_CACHED_FILE_COUNT)
        .<K, SnapshotFiles>weigher((_, files) -> files.index.countFiles() + 1)
        .expireAfterAccess(Duration.ofMinutes(5))
        .build();
  }

  /** Lists the files again if one of {@code scannedSplits} has a new content version. Blocks. */
  SnapshotFiles getSnapshotFiles(ScanSource source, List<Split> scannedSplits) {
    SnapshotFiles files = snapshots.getIfPresent(source);
    if (files == null || scannedSplits.stream().anyMatch(files::isOutdatedBy)) {
      String name = source instanceof ScanSource.IcebergTable table ? table.name() : "";
      FileIndex index =
          Objects.requireNonNullElse(lastIndexes.getIfPresent(name), FileIndex.EMPTY)
              .createSuccessor(tables.planInput(PlanNode.TableScan.of(0, source, List.of())));
      lastIndexes.put(name, index);
      files = new SnapshotFiles(index);
      snapshots.put(source, files);
    }
    return files;
  }

  /** Returns the leader's reply. The others answer at once. Never blocks. */
  CompletableFuture<ProjectionDemand.Reply> publishDemand(ProjectionDemand demand) {
    if (log.isLeader()) {
      return builder.handleDemand(demand);
    }
    CompletableFuture<ProjectionDemand.Reply> leaderReply = new CompletableFuture<>();
    CompletableFuture.allOf(
            peers.get().stream()
                .map(peer ->
                    peer.request(Lane.QUERY, demand, ProjectionDemand.Reply.class, BUILD_TIMEOUT)
                        .thenAccept(response -> {
                          if (response.message().isFromLeader()) {
                            leaderReply.complete(response.message());
                          }
                        }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> leaderReply.complete(ProjectionBuilder.NO_BUILD));
    return leaderReply;
  }

  /** Returns false unless the workers soon report all buckets of these built parts. Blocks. */
  boolean waitForParts(List<String> partIds) {
    return scheduler.getProjectionInventory().waitForParts(partIds, REPORT_TIMEOUT);
  }

  @Override
  public void close() {
    declaredProjections.close();
    builder.close();
    registry.close();
  }
}
