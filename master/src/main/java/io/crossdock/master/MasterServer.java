package io.crossdock.master;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.catalog.TableStore;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.master.catalog.CommitClock;
import io.crossdock.master.catalog.SnapshotExpirer;
import io.crossdock.master.catalog.TableCompactor;
import io.crossdock.master.catalog.TableMetadataBroadcast;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.master.history.InterruptedJobs;
import io.crossdock.master.history.LoadSampler;
import io.crossdock.master.job.DurableJobManager;
import io.crossdock.master.migration.CatalogUpgrade;
import io.crossdock.master.migration.UuidFileUpgrade;
import io.crossdock.master.session.MasterSessionFactory;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.master.statement.ddl.CatalogDefinitions;
import io.crossdock.master.statement.query.ScheduleClock;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.system.ClusterTables;
import io.crossdock.master.system.NodeVersions;
import io.crossdock.master.system.SessionDirectory;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metadata.raft.RaftMetadataLog;
import io.crossdock.metastore.backup.BackupRestorer;
import io.crossdock.metastore.catalog.DefaultGrant;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.metastore.garbage.GarbageCollector;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.lease.LeaseManager;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.metastore.warehouse.WarehouseOwnership;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.FindLiveJobs;
import io.crossdock.protocol.placement.ShardReport;
import io.crossdock.protocol.stream.StagedFileClient;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.admission.AdmissionController;
import io.crossdock.scheduler.admission.DemandQueue;
import io.crossdock.scheduler.derived.DerivedCatalog;
import io.crossdock.scheduler.derived.ProjectionRow;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.scheduler.membership.DeletionBroadcaster;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.MasterChanges;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.scheduler.membership.WorkerClockQuorum;
import io.crossdock.scheduler.membership.WorkerRegistry;
import io.crossdock.scheduler.membership.WorkerVerifier;
import io.crossdock.scheduler.placement.PlacementManager;
import io.crossdock.scheduler.placement.ShardTable;
import io.crossdock.scheduler.stage.QueryScheduler;
import io.crossdock.scheduler.stage.RecentQueries;
import io.crossdock.scheduler.stage.StageSummary;
import io.crossdock.scheduler.stage.StageWorkerRow;
import io.crossdock.scheduler.stage.WorkerWarmer;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.PackingBlobStore;
import io.crossdock.streaming.OverloadController;
import io.crossdock.streaming.StreamManager;
import io.crossdock.streaming.StreamService;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One master process: builds its parts, and routes the workers' messages to them. */
public final class MasterServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterServer.class);
  private static final Duration ELECTION_WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration CLAIM_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(500);
  private static final int EVENT_LOOP_COUNT = 4;
  private static final int SNAPSHOT_INTERVAL = 1_000;

  private final MasterConfig config;
  private final NettyTransport transport;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final RaftMetadataLog log;
  private final WorkerRegistry workers = new WorkerRegistry();
  private final QueryScheduler scheduler = new QueryScheduler();
  private final WorkerWarmer workerWarmer;
  private final SessionFactory sessionFactory;
  private final CompletableFuture<Boolean> initialization = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile int httpPort;

  /** Plans sample queries in the background, so that the first real ones run compiled code. */
  public static void startPlannerWarmUp() {
    Thread.ofPlatform()
        .daemon()
        .name("planner-warm-up")
        .start(() -> SqlPlanner.warmUp(RecordCodec::encode));
  }

  public static MasterServer start(MasterConfig config) throws IOException {
    return start(config, MasterOptions.DEFAULT);
  }

  /** Starts a master, which joins the others in the background. */
  public static MasterServer start(MasterConfig config, MasterOptions options) throws IOException {
    NettyTransport transport =
        NettyTransport.bind(
            new TransportConfig(
                config.getLocalAddress(),
                config.nodeSecret(),
                EVENT_LOOP_COUNT,
                config.tlsContext()));
    try {
      return new MasterServer(config, options, transport);
    } catch (IOException | RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  private MasterServer(MasterConfig config, MasterOptions options, NettyTransport transport)
      throws IOException {
    this.config = config;
    this.transport = transport;

    PackingBlobStore blobStore = new PackingBlobStore(BlobStores.create(config.s3()));
    log = new RaftMetadataLog(config, transport, blobStore, SNAPSHOT_INTERVAL);
    failure.thenRun(log.getReplicas()::disableWitness);
    MasterChanges masterChanges = new MasterChanges(config, log, log.getReplicas());
    masterChanges.startAnnouncements(workers);
    SnapshotPins pins = new SnapshotPins(log);
    AdmissionController admission =
        new AdmissionController(
            config.admissionLimits(), () -> !workers.getLiveWorkers().isEmpty());
    DemandQueue demandQueue = new DemandQueue(System::nanoTime);
    MasterGroup masters =
        new MasterGroup(
            config,
            transport,
            log,
            pins,
            admission::getLoads,
            demandQueue::listDemands,
            () ->
                new MasterGroup.MonitoringStatus(
                    httpPort, getLiveWorkerCount(), workers.getLostWorkers()));
    log.setCommitGuard(new UploadGuard(log)::admitCommit);
    blobStore
        .getStaging()
        .setHolders(
            new StagedFileClient(
                transport,
                () -> workers.getLiveWorkers().stream().map(LiveWorker::address).toList()));
    admission.setMetadata(log::getLocalSnapshot);
    masters.setLocalGroupLoads(admission::getGroupLoads);
    LeaseManager leases = new LeaseManager(log, config.name(), masters::getIncarnation);
    WorkerClockQuorum clockQuorum =
        new WorkerClockQuorum(log, Ticker.systemTicker(), workers::listReportedClocks);
    workers.setClockSelector(clockQuorum::listClocks);
    ScheduleClock confirmedClock =
        new ScheduleClock(InstantSource.system(), Ticker.systemTicker(), workers::listWorkerClocks);
    CommitClock commitClock =
        new CommitClock(
            InstantSource.system(),
            Ticker.systemTicker(),
            () -> clockQuorum.selectEstimates(workers.estimateWorkerClocks()),
            period -> period.startLogging(log));
    TableStore tableStore =
        TableMetadataBroadcast.createTableStore(
            blobStore,
            transport,
            masters::getPeerConnections,
            confirmedClock::getConfirmedTime,
            commitClock::getOffset);
    WarehouseOwnership warehouse = new WarehouseOwnership(config, log, blobStore, System::nanoTime);
    MasterContext context =
        new MasterContext(
            config,
            transport,
            blobStore,
            tableStore,
            log,
            pins,
            workers,
            leases,
            warehouse.getLease());
    GarbageCollector collector =
        new GarbageCollector(
            log,
            blobStore,
            config.warehouseLocation(),
            context.tableStore(),
            masters::getPinnedFiles);
    DeletionBroadcaster deletions = new DeletionBroadcaster(Ticker.systemTicker());
    workers.addListener(deletions);
    collector.setDeletionListener(deletions);

    PlacementManager placement =
        new PlacementManager(log, Ticker.systemTicker(), scheduler::setPlacementMap);
    workers.addListener(placement);
    transport.registerHandler(
        ShardReport.class,
        (report, origin) ->
            workers
                .findWorker(origin.getConnection())
                .ifPresent(worker -> placement.handleReport(worker, report)));

    SnapshotExpirer expirer = new SnapshotExpirer(context);
    RecentQueries recentQueries = new RecentQueries();
    workerWarmer = new WorkerWarmer(scheduler, recentQueries, context.ownership()::generateJobId);
    workers.addListener(workerWarmer);
    workers.addListener(admission);
    StreamService streams = StreamManager.start(context);
    SystemCatalog systemCatalog = new SystemCatalog(transport, masters::getPeerConnections);
    IoScheduler ioScheduler = new IoScheduler(2);
    SegmentClient segments = new SegmentClient(transport, blobStore, ioScheduler);
    workers.addListener(
        new Membership.Listener() {
          @Override
          public void onWorkerJoined(LiveWorker worker) {
            segments.markAvailable(worker.address());
          }

          @Override
          public void onWorkerLost(LiveWorker worker) {
            segments.markUnavailable(worker.address());
          }
        });
    DerivedCatalog derivedCatalog =
        new DerivedCatalog(context, scheduler, workers, masters::getPeerConnections);
    ClusterHistory history =
        new ClusterHistory(
            context,
            masters::getPeerConnections,
            options.queryHistoryRetention(),
            options.auditLogRetention());
    history.listSystemTables().forEach(systemCatalog::addTable);
    systemCatalog.addTable(
        new SystemTable<>(
            "catalogs",
            CatalogDefinitions.CatalogRow.class,
            false,
            () -> CatalogDefinitions.listRows(log.getLocalSnapshot())));
    StatementServices services =
        new StatementServices(
            context,
            masters,
            masterChanges,
            history,
            new JobRegistry(admission, demandQueue, scheduler, recentQueries, transport),
            systemCatalog,
            new SessionDirectory(transport, masters, log, systemCatalog),
            streams,
            segments,
            derivedCatalog,
            confirmedClock);
    InterruptedJobs interruptedJobs = new InterruptedJobs(context, masters, services.jobs());
    TableCompactor compactor = new TableCompactor(services);
    LoadSampler loadSampler = new LoadSampler(config.name(), workers);
    systemCatalog.addTable(
        new SystemTable<>(
            "load_samples", LoadSampler.LoadSample.class, true, loadSampler::listSamples));
    services
        .jobs()
        .setFinishListener(job -> {
          history.recordJob(job);
          loadSampler.recordJob(job);
        });
    DurableJobManager durableJobs = new DurableJobManager(services, scheduler, admission);
    sessionFactory =
        new MasterSessionFactory(services, this::waitForLeader, options.ldapDirectory());

    systemCatalog.addTable(ShardTable.createTable(placement::getMap, workers));
    new NodeVersions(context, masters).addTo(systemCatalog);
    new ClusterTables(config, log, masters, workers).addTo(systemCatalog);
    systemCatalog.addTable(
        new SystemTable<>(
            "jobs",
            JobSummary.class,
            true,
            () -> services.jobs().listJobs().stream().map(history::redactJob).toList()));
    systemCatalog.addTable(
        new SystemTable<>("jobs", JobSummary.class, false, durableJobs::listJobs));
    systemCatalog.addTable(
        new SystemTable<>(
            "job_runs", DurableJobManager.RunRow.class, false, durableJobs::listRuns));
    systemCatalog.addTable(
        new SystemTable<>(
            "projections", ProjectionRow.class, true, derivedCatalog::listProjections));
    systemCatalog.addTable(
        new SystemTable<>("stages", StageSummary.class, true, scheduler::listStages));
    systemCatalog.addTable(
        new SystemTable<>(
            "finished_stages", StageSummary.class, true, scheduler.getStageHistory()::listStages));
    systemCatalog.addTable(
        new SystemTable<>(
            "stage_workers",
            StageWorkerRow.class,
            true,
            scheduler.getStageHistory()::listWorkerRows));
    systemCatalog.addTable(
        new SystemTable<>(
            "resource_groups",
            ResourceGroup.GroupRow.class,
            false,
            () -> ResourceGroup.listRows(log.getLocalSnapshot())));
    systemCatalog.addTable(
        new SystemTable<>(
            "default_privileges",
            DefaultGrant.class,
            false,
            () -> List.copyOf(log.getLocalSnapshot().list(DefaultGrant.KEYSPACE).values())));
    streams.getSystemTables().forEach(systemCatalog::addTable);

    OverloadController overload =
        new OverloadController(masters, workers, streams, admission, demandQueue, scheduler);
    UuidFileUpgrade uuidUpgrade = new UuidFileUpgrade(services);
    PeriodicTask warehouseClaim = new PeriodicTask();
    PeriodicTask loadSampling = new PeriodicTask();
    PeriodicTask supervisor = new PeriodicTask();
    PeriodicTask initializer = new PeriodicTask();
    PeriodicTask schedulerTimer = new PeriodicTask();
    resources.addAll(
        List.of(
            warehouseClaim,
            // Jobs stop before the services that they use.
            durableJobs,
            streams,
            interruptedJobs,
            history,
            loadSampling,
            warehouse,
            supervisor,
            initializer,
            schedulerTimer,
            uuidUpgrade,
            derivedCatalog,
            overload,
            expirer,
            clockQuorum,
            placement,
            compactor,
            collector,
            leases,
            workers,
            masters,
            log,
            transport,
            ioScheduler,
            blobStore));
    transport.registerHandler(WorkerMessage.class, this::handleWorkerMessage);
    transport.startAccepting();
    workers.start();
    warehouseClaim.start(
        "warehouse-claim",
        CLAIM_RETRY_DELAY,
        () -> {
          if (tryClaimWarehouse(warehouse, masters)
              && tryRestore(options.restoreLocation(), blobStore)) {
            new CatalogUpgrade(services).upgradeCatalog();
            warehouseClaim.close();
            log.getReplicas().enableWitness();
            warehouse.startRenewal(failure::complete);
            masters.start();
            leases.start();
            leases.startTransfers(
                () -> getLiveWorkerCount() == 0 ? masters.listPeersWithWorkers() : List.of());
            collector.start(warehouse.getLease());
            clockQuorum.start();
            placement.start();
            derivedCatalog.start();
            expirer.start();
            history.start();
            interruptedJobs.start();
            loadSampling.start(
                "load-sampler",
                LoadSampler.INTERVAL,
                () -> loadSampler.addSample(streams.measureMaxBacklog()));
            compactor.start();
            durableJobs.start();
            overload.start();
          }
        });
    schedulerTimer.start(
        "scheduler-timer",
        QueryScheduler.TICK_INTERVAL,
        () -> {
          scheduler.handleTick();
          scheduler.getStageHistory().summarizeEndedJobs();
        });
    supervisor.start(
        "master-supervisor",
        SUPERVISION_INTERVAL,
        () -> {
          log.findFailure().ifPresent(failure::complete);
          // A worker can register between the check of a finalization and its commit.
          workers
              .getLiveWorkers()
              .forEach(worker -> checkWorkerVersion(worker.name(), worker.connection()));
        });
    initializer.start(
        "catalog-initializer",
        SUPERVISION_INTERVAL,
        () -> {
          if (masters.getFirstRegistration().isDone()) {
            initializeCatalog();
            initializer.close();
            uuidUpgrade.start();
          }
        });
    masters.getFirstRegistration().thenRun(initializer::requestRun);
  }

  private boolean tryClaimWarehouse(WarehouseOwnership warehouse, MasterGroup masters) {
    try {
      warehouse.claimWarehouse(masters::hasRegisteredPeer);
      return true;
    } catch (WarehouseOwnership.ForeignWarehouseException e) {
      failure.complete(e);
    } catch (IOException e) {
      LOGGER.warn("Waiting for the warehouse {}: {}", config.warehouseLocation(), e.toString());
    }
    return false;
  }

  private boolean tryRestore(@Nullable String location, BlobStore blobStore) {
    try {
      return !failure.isDone() && new BackupRestorer(config, log, blobStore).tryRestore(location);
    } catch (IOException e) {
      failure.complete(new IOException("the restore from %s failed: %s".formatted(location, e), e));
      return false;
    }
  }

  /** Creates the admin role and the default schema, once in a cluster's lifetime. */
  private void initializeCatalog() {
    log.update(transaction -> {
      if (transaction.list(Role.KEYSPACE).isEmpty()) {
        checkState(!BackupRestorer.hasStarted(transaction), "another master is restoring a backup");
        ClusterVersion.raiseVersion(transaction);
        transaction.put(
            Role.KEYSPACE,
            config.adminUser(),
            new Role(
                UUID.randomUUID().toString(),
                config.adminUser(),
                true,
                true,
                ScramVerifier.fromPassword(config.adminPassword()),
                List.of()));
        transaction.put(
            Relations.SCHEMAS,
            Relations.DEFAULT_SCHEMA,
            new Relations.Schema(Relations.DEFAULT_SCHEMA, config.adminUser()));
      }
    });
    LOGGER.info("Master {} is ready", config.name());
    initialization.complete(true);
  }

  private void handleWorkerMessage(WorkerMessage message, MessageContext context) {
    switch (message) {
      case WorkerMessage.Register register -> registerWorker(register, context.getConnection());
      case WorkerMessage.Heartbeat heartbeat -> {
        workers.handleHeartbeat(heartbeat, context.getConnection());
        forwardToScheduler(heartbeat, context);
      }
      case WorkerMessage.HeapExhausted report -> {
        forwardToScheduler(report, context);
        context.reply(report);
      }
      case WorkerMessage.DrainEnded report -> {
        workers.handleDrainEnded(context.getConnection());
        context.reply(report);
      }
      case FindLiveJobs request ->
          Thread.startVirtualThread(() -> replyWithLiveJobs(request, context));
      default -> forwardToScheduler(message, context);
    }
  }

  private void registerWorker(WorkerMessage.Register register, Connection connection) {
    if (!checkWorkerVersion(register.worker().name(), connection)) {
      return;
    }
    Runnable registration = () -> workers.handleRegister(register, connection);
    if (config.tlsContext() == null) {
      registration.run();
    } else {
      WorkerVerifier.verifyWorker(transport, register.worker(), connection, registration);
    }
  }

  /** Closes {@code connection} and returns false if the worker lacks the cluster's version. */
  private boolean checkWorkerVersion(String workerName, Connection connection) {
    int version = ClusterVersion.getVersion(log.getLocalSnapshot());
    if (connection.getWireVersion() >= version) {
      return true;
    }
    LOGGER.warn(
        "Refusing worker {}: it supports at most version {}, but the cluster has version {}",
        workerName,
        connection.getWireVersion(),
        version);
    connection.close();
    return false;
  }

  private void forwardToScheduler(WorkerMessage message, MessageContext context) {
    workers
        .findWorker(context.getConnection())
        .ifPresent(worker -> workerWarmer.handleReport(worker, message));
  }

  private void replyWithLiveJobs(FindLiveJobs request, MessageContext context) {
    try {
      MetadataSnapshot snapshot = log.readSnapshot();
      context.reply(
          new WorkerMessage.LiveJobs(
              request.jobIds().stream()
                  .filter(jobId ->
                      scheduler.hasJob(jobId)
                          || snapshot.get(JobLease.KEYSPACE, jobId).isPresent()
                          || snapshot.get(WriteIntent.KEYSPACE, jobId).isPresent())
                  .toList()));
    } catch (QueryException e) {
      context.replyFailure(e);
    }
  }

  public SessionFactory getSessionFactory() {
    return sessionFactory;
  }

  @VisibleForTesting
  MetadataLog getLog() {
    return log;
  }

  /** Returns whether this master has joined the others, can write its log and knows a leader. */
  public boolean isReady() {
    return initialization.isDone()
        && log.findFailure().isEmpty()
        && !log.isDiskStalled()
        && log.findLeaderName().isPresent();
  }

  /**
   * Like {@link #isReady}, but waits for an election in progress. Clients reconnect just after the
   * leader has failed, when no master knows a leader.
   */
  public boolean waitForLeader() {
    long deadlineNanos = System.nanoTime() + ELECTION_WAIT_TIMEOUT.toNanos();
    while (!isReady()) {
      if (!initialization.isDone() || System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(ELECTION_POLL_INTERVAL);
    }
    return true;
  }

  /** Blocks until this master has joined the others for the first time. */
  public void waitUntilReady() {
    initialization.join();
  }

  /** Returns the number of workers that this master can schedule on. */
  public int getLiveWorkerCount() {
    return workers.getLiveWorkers().size();
  }

  /** Returns the incarnations of the workers that this master can schedule on. */
  public List<Long> listWorkerIncarnations() {
    return workers.getLiveWorkers().stream().map(LiveWorker::incarnation).toList();
  }

  /** Publishes the web server's port in {@code system.nodes}. */
  public void setHttpPort(int port) {
    httpPort = port;
  }

  /** Completes with the cause if the master cannot continue, and the process should exit. */
  public CompletableFuture<Throwable> getFailureFuture() {
    return failure;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.remove().close();
      } catch (Exception e) {
        LOGGER.warn("A part of master {} failed to close", config.name(), e);
      }
    }
  }
}
