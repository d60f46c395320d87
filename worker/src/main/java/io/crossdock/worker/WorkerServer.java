package io.crossdock.worker;

import com.google.common.base.Ticker;
import io.crossdock.connectors.cache.ShardStore;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.channel.ChannelManager;
import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.plan.SecretCipher;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterList;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.AdoptJob;
import io.crossdock.protocol.MasterMessage.CancelTask;
import io.crossdock.protocol.MasterMessage.FinishStage;
import io.crossdock.protocol.MasterMessage.ListTasks;
import io.crossdock.protocol.MasterMessage.ReleaseJob;
import io.crossdock.protocol.MasterMessage.ReleaseStage;
import io.crossdock.protocol.MasterMessage.RunningTasks;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.MasterMessage.WorkerDisplaced;
import io.crossdock.protocol.MasterMessage.WorkerList;
import io.crossdock.protocol.MasterMessage.WorkerListChange;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.derived.LiveParts;
import io.crossdock.protocol.stream.StagedFileClient;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.LocalFiles;
import io.crossdock.storage.PackingBlobStore;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.worker.context.Connectors;
import io.crossdock.worker.context.WorkerConfig;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.derived.CopyReaders;
import io.crossdock.worker.derived.DerivedDataService;
import io.crossdock.worker.derived.EntryStore;
import io.crossdock.worker.derived.LocalBuckets;
import io.crossdock.worker.staging.BatchHolder;
import io.crossdock.worker.stream.StreamWorker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker: its shared services, its registrations with the masters and its tasks. */
public final class WorkerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerServer.class);
  private static final Duration DISK_CACHE_ADAPTATION_INTERVAL = Duration.ofMillis(500);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;
  private static final long COLLECTION_INTERVAL_SECONDS = 10;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration HEAP_REPORT_TIMEOUT = Duration.ofSeconds(3);

  /** Time for the masters to learn of a drain, during which tasks may still arrive. */
  private static final Duration DRAIN_NOTICE_PERIOD = Duration.ofMillis(500);

  private final WorkerContext context;
  private final DataDirectory dataDirectory;
  private final ShardStore shardStore;
  private final ShardReporter shardReporter;
  private final DerivedDataService derivedData;
  private final LocalBuckets buckets;
  private final TaskManager tasks;
  private final StreamWorker streams;
  private final BatchHolder batchHolder;
  private final PeerDirectory peers;
  private final MasterLinks masterLinks;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("worker-timer").factory());
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final StallDetector stallDetector = new StallDetector(HEARTBEAT_INTERVAL_MILLIS);
  private final AtomicLong heartbeatCount = new AtomicLong();
  private final CompletableFuture<WorkerInfo> displacement = new CompletableFuture<>();
  private volatile boolean isDraining;

  private WorkerServer(WorkerConfig config, DataDirectory dataDirectory, Transport transport)
      throws IOException {
    this.dataDirectory = dataDirectory;
    MemoryPool memoryPool = new MemoryPool(config.memoryBytes());
    // An S3 request takes tens of milliseconds, so more of them must overlap to keep a core busy.
    IoScheduler ioScheduler =
        new IoScheduler(Math.max(2, config.coreCount()) * (config.s3() == null ? 4 : 16));
    PackingBlobStore blobStore = new PackingBlobStore(BlobStores.create(config.s3()));
    WorkerInfo info =
        new WorkerInfo(
            config.name(),
            dataDirectory.getIncarnation(),
            transport.getLocalAddress(),
            config.failureDomain(),
            config.coreCount(),
            config.memoryBytes());
    shardStore =
        new ShardStore(
            new ShardStore.Config(
                config.name(),
                dataDirectory.getCacheDirectory(),
                config.diskCacheBytes(),
                config.diskCacheBytes() + config.diskCacheGrowthBytes(),
                config.coreCount()),
            blobStore,
            ioScheduler,
            transport);
    EntryStore derivedEntries =
        new EntryStore(
            dataDirectory.getDerivedDirectory(),
            config.diskCacheBytes(),
            shardStore::getReclaimableBytes,
            Ticker.systemTicker());
    CopyReaders copyReaders = new CopyReaders(derivedEntries, transport);
    // The column cache registers its evictor first, so it yields to the segments of running jobs.
    Connectors connectors =
        new Connectors(
            blobStore,
            shardStore,
            copyReaders,
            ioScheduler,
            memoryPool,
            new SecretCipher(config.nodeSecret()),
            config.isColumnCacheEnabled());
    buckets =
        new LocalBuckets(
            shardStore,
            config.diskCacheBytes() + config.diskCacheGrowthBytes(),
            connectors::evictFiles);
    SegmentStore store =
        new SegmentStore(
            dataDirectory.getSegmentDirectory(),
            config.diskLimitBytes(),
            memoryPool,
            ioScheduler,
            blobStore,
            transport);
    context =
        new WorkerContext(
            config,
            transport,
            new CpuScheduler(config.coreCount(), config.batchShare()),
            memoryPool,
            ioScheduler,
            blobStore,
            store,
            new ChannelManager(transport),
            connectors,
            new JoinInputCache(memoryPool, Ticker.systemTicker()),
            buckets);

    derivedData = new DerivedDataService(context, copyReaders);
    tasks = new TaskManager(context);
    peers = new PeerDirectory(info, store, shardStore, blobStore);
    batchHolder =
        new BatchHolder(context, dataDirectory.getStagingDirectory(), peers::listReplicaPeers);
    streams = new StreamWorker(context, batchHolder);
    masterLinks =
        new MasterLinks(
            master -> new MasterLink(transport, master, info, timer, this::removeMaster));
    blobStore.getStaging().setHolders(new StagedFileClient(transport, peers::listLiveWorkers));
    transport.registerHandler(MasterList.class, (list, _) -> masterLinks.applyList(list));
    // The warm-up precedes the first list of peers, and must compile the same code.
    store.chooseCompression(config.masters());
    store.setOrphanListener(this::reportOrphanCopy);
    transport.registerHandler(MasterMessage.class, this::handleMessage);
    shardReporter =
        new ShardReporter(
            dataDirectory.loadStoreId(), shardStore, () -> buckets.reportBuckets(listMasters()));
    shardReporter.registerHandlers(context, peers);
    transport.registerHandler(LiveParts.class, (parts, _) -> buckets.applyLiveParts(parts));
    new DeletionReceiver(context, shardStore, derivedData, streams).registerHandlers();
    HeapGuard.addPool(memoryPool);
  }

  private void collectEndedEpochs() {
    List<Connection> masters = listMasters();
    if (!masters.isEmpty()) {
      batchHolder.collectEndedEpochs(
          masters.get(ThreadLocalRandom.current().nextInt(masters.size())));
    }
  }

  /**
   * Deletes the segments that an earlier process has left in the data directory, and returns the
   * usable bytes of its file system, including those of the disk cache. Fails if a worker uses the
   * directory.
   */
  public static long reclaimDiskSpace(Path dataDirectory) throws IOException {
    try (DataDirectory directory = DataDirectory.lock(dataDirectory)) {
      LocalFiles.deleteRecursively(directory.getSegmentDirectory());
      return Files.getFileStore(dataDirectory).getUsableSpace()
          + ShardStore.measureDirectory(directory.getCacheDirectory());
    }
  }

  /** Starts a worker, which keeps trying to register with each master in the background. */
  public static WorkerServer start(WorkerConfig config, Duration warmUpDuration)
      throws IOException {
    FeatureFlag.getDisabledFeatures()
        .forEach(feature -> LOG.warn("The feature {} is disabled", feature));
    DataDirectory dataDirectory = DataDirectory.lock(config.dataDirectory());
    NettyTransport transport = null;
    WorkerServer server;
    try {
      DataDirectory.clearDisplacement(config.dataDirectory());
      transport =
          NettyTransport.bind(
              new TransportConfig(
                  config.address(),
                  config.nodeSecret(),
                  Math.clamp(config.coreCount() / 2, 1, 8),
                  config.tlsContext()));
      server = new WorkerServer(config, dataDirectory, transport);
    } catch (IOException | RuntimeException e) {
      if (transport != null) {
        transport.close();
      }
      dataDirectory.close();
      throw e;
    }
    transport.startAccepting();
    server.warmUp(warmUpDuration);
    server.masterLinks.applyList(new MasterList(0, config.masters()));
    if (config.diskCacheGrowthBytes() > 0) {
      server.scheduleRepeatedly(server::adaptShardStore, DISK_CACHE_ADAPTATION_INTERVAL);
    }
    server.scheduleRepeatedly(server::sendHeartbeats, Duration.ofMillis(HEARTBEAT_INTERVAL_MILLIS));
    server.scheduleRepeatedly(
        server::collectEndedEpochs, Duration.ofSeconds(COLLECTION_INTERVAL_SECONDS));
    server.scheduleRepeatedly(
        server::collectEndedJobs, Duration.ofSeconds(COLLECTION_INTERVAL_SECONDS));
    LOG.info(
        "Worker {} listens on {} with {} cores and {} MB",
        config.name(),
        transport.getLocalAddress(),
        config.coreCount(),
        config.memoryBytes() >> 20);
    return server;
  }

  public WorkerContext getContext() {
    return context;
  }

  /** Returns the number of finished heartbeat rounds, including those without any master. */
  public long getHeartbeatCount() {
    return heartbeatCount.get();
  }

  /**
   * Completes with the process that took this worker's name, after this one has left all masters.
   */
  public CompletableFuture<WorkerInfo> getDisplacementFuture() {
    return displacement;
  }

  private void warmUp(Duration duration) {
    try {
      new WarmUp(context, Ticker.systemTicker())
          .runTasks(dataDirectory.getWarmUpDirectory(), duration);
    } catch (IOException | RuntimeException e) {
      LOG.warn("The warm-up failed, so the first tasks will be slower", e);
    }
  }

  /** Measures the free space on an I/O thread, so that a stalled disk delays no heartbeat. */
  private void adaptShardStore() {
    File directory = context.config().dataDirectory().toFile();
    context
        .ioScheduler()
        .run(IoClass.QUERY, () -> shardStore.adaptCapacity(directory.getUsableSpace()));
  }

  private void scheduleRepeatedly(Runnable action, Duration interval) {
    timer.scheduleWithFixedDelay(
        () -> {
          try {
            action.run();
          } catch (OutOfMemoryError e) {
            Thread.currentThread()
                .getUncaughtExceptionHandler()
                .uncaughtException(Thread.currentThread(), e);
          } catch (RuntimeException | Error e) {
            LOG.warn("A periodic action failed", e);
          }
        },
        interval.toMillis(),
        interval.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  private void handleMessage(MasterMessage message, MessageContext origin) {
    Connection master = origin.getConnection();
    switch (message) {
      case WorkerList list -> {
        masterLinks.markAccepted(master);
        peers.applyList(master, list);
      }
      case WorkerListChange change -> peers.applyChange(master, change);
      case WorkerDisplaced(WorkerInfo successor) -> leaveCluster(successor);
      case StartStage stage -> tasks.startStage(stage, master);
      case MasterMessage.AddCommits commits -> tasks.addCommits(commits);
      case StartTasks(List<TaskAssignment> assignments) -> tasks.startTasks(assignments, master);
      case MasterMessage.GrantShards(AttemptId attempt, ShardGrant grant) ->
          tasks.addGrant(attempt, grant);
      case MasterMessage.SetRemainingWork work ->
          context.cpuScheduler().setRemainingWork(work.jobId(), work.nanosPerCore());
      case MasterMessage.UpdateSplitCache update -> tasks.updateSplitCache(update, master);
      case MasterMessage.AttachSplits splits -> tasks.attachSplits(splits, master);
      case CancelTask(AttemptId attempt) -> tasks.cancelTask(attempt, master);
      case FinishStage(String jobId, long epoch, int stageId) ->
          tasks.finishStage(jobId, epoch, stageId);
      case ReleaseStage(String jobId, long epoch, int stageId) ->
          tasks.releaseStage(jobId, epoch, stageId);
      case ReleaseJob(String jobId, long epoch) -> tasks.releaseJob(jobId, epoch);
      case AdoptJob adoption -> origin.reply(tasks.adoptJob(adoption, master));
      case MasterMessage.Probe _ -> master.send(Lane.CONTROL, new WorkerMessage.ProbeReply());
      case MasterMessage.SuspectPeers suspects -> suspects.peers().forEach(shardStore::suspectPeer);
      case ListTasks _ -> origin.reply(new RunningTasks(tasks.listDrivers()));
    }
  }

  private void leaveCluster(WorkerInfo successor) {
    LOG.error(
        "Worker {} stops, because a later process with the same name runs at {}; give each worker its own --name",
        successor.name(),
        successor.address());
    masterLinks.close();
    try {
      dataDirectory.recordDisplacement();
    } catch (IOException failure) {
      LOG.warn("Cannot record the displacement in the data directory", failure);
    }
    displacement.complete(successor);
  }

  private void removeMaster(Connection master) {
    peers.removeMaster(master);
    tasks.removeMaster(master);
  }

  private List<Connection> listMasters() {
    return masterLinks.listAcceptedConnections();
  }

  /** This worker may have run no task of the job, and then does not know its master. */
  private void reportOrphanCopy(SegmentId segment, NodeAddress holder) {
    SegmentReplicated report =
        new SegmentReplicated(AttemptId.findProducer(segment).orElseThrow(), holder);
    listMasters().forEach(master -> master.send(Lane.CONTROL, report));
  }

  CompletableFuture<Void> collectEndedJobs() {
    return EndedJobCollector.collectEndedJobs(tasks, listMasters());
  }

  private synchronized void sendHeartbeats() {
    Map<WorkloadClass, Long> cpuNanos = new EnumMap<>(WorkloadClass.class);
    Map<WorkloadClass, Long> memoryBytes = new EnumMap<>(WorkloadClass.class);
    MemoryPool pool = context.memoryPool();
    for (WorkloadClass workloadClass : WorkloadClass.values()) {
      cpuNanos.put(workloadClass, context.cpuScheduler().getClassCpuNanos(workloadClass));
      memoryBytes.put(workloadClass, pool.getUsedBytes(MemoryClass.of(workloadClass)));
    }
    if (pool.hasWaiters()
        || pool.getUsedBytes() - pool.getUsedBytes(MemoryClass.CACHE)
            > pool.getCapacityBytes() / 2) {
      context.cpuScheduler().restoreBatchShare();
    }
    context.joinInputCache().evictIdleEntries();
    tasks.checkWaitingAttempts();
    Heartbeat heartbeat =
        new Heartbeat(
            pool.getUsedBytes(),
            pool.getUsedBytes(MemoryClass.CACHE),
            context.segmentStore().getDiskUsedBytes(),
            context.config().diskLimitBytes(),
            new ClassUsage(
                cpuNanos,
                context.cpuScheduler().getQuantumNanos(),
                memoryBytes,
                context.segmentStore().getDiskUsedBytesByClass(),
                context.segmentStore().getWrittenBytes(),
                Counter.readValues()),
            tasks.getTaskCount(),
            isDraining,
            stallDetector.checkAttempts(
                tasks.listStartedAttempts().stream().map(TaskAttempt::sampleProgress).toList()),
            tasks.listStartedAttempts().stream()
                .map(attempt ->
                    new MasterMessage.RunningTask(attempt.getId(), false, attempt.getProfile()))
                .toList(),
            System.currentTimeMillis());
    listMasters().forEach(master -> master.send(Lane.CONTROL, heartbeat));
    shardReporter.reportShards(listMasters());
    derivedData.reportEntries(listMasters(), tasks.getOldestJobAge());
    heartbeatCount.incrementAndGet();
  }

  /**
   * Tells the masters which attempts were running when the heap was exhausted, and waits for them.
   */
  public void reportHeapExhaustion() {
    // These reports use the same lane, so they precede the one that is acknowledged.
    streams.reportHeapExhaustion();
    WorkerMessage.HeapExhausted report = tasks.createHeapExhaustedReport();
    CompletableFuture.allOf(
            listMasters().stream()
                .map(master ->
                    master.request(
                        Lane.CONTROL,
                        report,
                        WorkerMessage.HeapExhausted.class,
                        HEAP_REPORT_TIMEOUT))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /**
   * Prepares a planned stop: asks the masters for no new tasks, waits for the running ones and for
   * streams and shards to move, and replicates their output. Returns after a minute at the latest;
   * what remains is recovered as after a crash.
   */
  public void drain() {
    LOG.info("Worker {} is draining", context.config().name());
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    isDraining = true;
    shardStore.startDrain();
    sendHeartbeats();
    try {
      do {
        Thread.sleep(DRAIN_NOTICE_PERIOD);
      } while ((tasks.getTaskCount() > 0
              || streams.hasTasks()
              || batchHolder.hasBatches()
              || !peers.tryHandOffShards())
          && deadlineNanos - System.nanoTime() > 0);
      context
          .segmentStore()
          .flushReplicas()
          .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("The drain did not replicate every segment", e);
    }
    CompletableFuture.allOf(
            listMasters().stream()
                .map(master ->
                    master.request(
                        Lane.CONTROL,
                        new WorkerMessage.DrainEnded(),
                        WorkerMessage.DrainEnded.class,
                        DRAIN_NOTICE_PERIOD))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
  }

  /** Stops at once. The masters see a lost worker. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    HeapGuard.removePool(context.memoryPool());
    masterLinks.close();
    context.transport().close();
    timer.shutdownNow();
    streams.close();
    derivedData.close();
    context.cpuScheduler().close();
    context.segmentStore().close();
    shardStore.close();
    context.ioScheduler().close();
    context.blobStore().close();
    dataDirectory.close();
  }
}
