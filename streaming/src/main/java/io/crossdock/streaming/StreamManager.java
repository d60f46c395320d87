package io.crossdock.streaming;

import com.google.common.base.Ticker;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.lease.JobOwnership;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.metastore.warehouse.WarehouseOwnership;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadProgress;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.storage.FilePack;
import io.crossdock.streaming.StreamService.Backlog;
import io.crossdock.streaming.StreamService.SourceProgress;
import io.crossdock.streaming.checkpoint.CheckpointCoordinator;
import io.crossdock.streaming.checkpoint.CheckpointCoordinator.Event;
import io.crossdock.streaming.checkpoint.IcebergStreamTables;
import io.crossdock.streaming.checkpoint.RestartThrottle;
import io.crossdock.streaming.checkpoint.StreamTables;
import io.crossdock.streaming.offset.AdminClients;
import io.crossdock.streaming.offset.GroupOffsetPublisher;
import io.crossdock.streaming.offset.SchemaRecorder;
import io.crossdock.streaming.offset.StartupOffsets;
import io.crossdock.streaming.offset.TopicIdRecorder;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.streaming.placement.ClusterClock;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a {@link CheckpointCoordinator}, on its own virtual thread, for each stream lease of this
 * master.
 */
public final class StreamManager implements StreamService {
  private static final Duration GROUP_OFFSET_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TOPIC_ID_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PARTITION_COUNT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOCK_INTERVAL = Duration.ofSeconds(1);
  private static final long SPLIT_OFFSET_COUNT = 1_000_000;

  /** Together, the attempts of a statement outlast the replacement of a silent broker. */
  private static final int KAFKA_ATTEMPT_COUNT = 3;

  private static final Duration CLIENT_EVICTION_INTERVAL = Duration.ofSeconds(2);

  private final MasterContext context;
  private final ClusterStaging staging;
  private final StreamTables tables;
  private final AdminClients adminClients;
  private final TopicInspector topics;
  private final TopicInspector periodicInspector;
  private final StreamSystemTables systemTables;
  private final GroupOffsetPublisher publisher;
  private final SchemaRecorder schemaRecorder;
  private final RestartThrottle restartThrottle;

  private final Map<JobEpoch, BlockingQueue<Event>> eventQueues = new ConcurrentHashMap<>();
  private final Map<String, JobHistory> histories = new ConcurrentHashMap<>();
  private final Map<NodeAddress, LiveWorker> workers = new ConcurrentHashMap<>();
  private final Set<NodeAddress> drainingWorkers = ConcurrentHashMap.newKeySet();
  private final Executor executor =
      command -> Thread.ofVirtual().name("stream-table-commit").start(command);
  private final long originNanos = System.nanoTime();
  private final PeriodicTask groupOffsetTask = new PeriodicTask();
  private final PeriodicTask clientEvictionTask = new PeriodicTask();
  private final PeriodicTask topicIdTask = new PeriodicTask();
  private final PeriodicTask clockTask = new PeriodicTask();
  private final ClusterClock clock = new ClusterClock();
  private final AtomicLong outputsVersion = new AtomicLong();
  private volatile boolean closed;

  private StreamManager(MasterContext context) {
    this.context = context;
    SecretCipher cipher = new SecretCipher(context.config().nodeSecret());
    adminClients = new AdminClients(cipher);
    topics = new TopicInspector(adminClients, KAFKA_ATTEMPT_COUNT);
    periodicInspector = new TopicInspector(adminClients, 1);
    staging = new ClusterStaging(context, workers, periodicInspector);
    systemTables =
        new StreamSystemTables(
            context.log(), context.tableStore(), periodicInspector, this::getOwnedJobs);
    schemaRecorder = new SchemaRecorder(context.log(), periodicInspector, cipher);
    publisher = new GroupOffsetPublisher(periodicInspector);
    restartThrottle = new RestartThrottle(context.log(), Ticker.systemTicker());
    tables =
        new IcebergStreamTables(
            context.tableStore(),
            context.pins(),
            new IcebergStreamTables.Warehouse(
                context.blobStore(),
                WarehouseOwnership.getMarkerLocation(context.config()),
                context.config().resolveInWarehouse(FilePack.DIRECTORY_NAME),
                new StoredErrors(context.blobStore(), context.config())));
  }

  public static StreamService start(MasterContext context) {
    StreamManager manager = new StreamManager(context);
    context
        .transport()
        .registerHandler(
            UploadProgress.class,
            (progress, _) ->
                manager.postEvent(
                    progress.job(), new CheckpointCoordinator.UploadProgressed(progress)));
    // The clock must also see the steps that precede the first job.
    manager.clockTask.start(
        "stream-clock", CLOCK_INTERVAL, manager.new ClusterEnvironment()::getConfirmedMillis);
    context
        .transport()
        .registerHandler(
            StreamReport.class,
            (report, _) ->
                manager.postEvent(
                    report.deployment().job(), new CheckpointCoordinator.ReportReceived(report)));
    context.log().addListener(manager::handleLogChange);
    context.membership().addListener(manager.new WorkerListener());
    context.ownership().addListener(JobKind.STREAM, manager.new LeaseListener());
    manager.clientEvictionTask.start(
        "kafka-client-eviction",
        CLIENT_EVICTION_INTERVAL,
        () ->
            manager.adminClients.retainClients(
                context.log().getLocalSnapshot().list(StreamCatalog.SOURCES).values()));
    manager.groupOffsetTask.start(
        "group-offsets",
        GROUP_OFFSET_INTERVAL,
        () ->
            manager.publisher.publishOffsets(
                context.log().getLocalSnapshot(), manager.getOwnedJobs().keySet()));
    TopicIdRecorder recorder = new TopicIdRecorder(context.log(), manager.topics);
    manager.topicIdTask.start(
        "topic-ids",
        TOPIC_ID_INTERVAL,
        () -> recorder.recordTopicIds(manager.getOwnedJobs().keySet()));
    return manager;
  }

  @Override
  public TopicInspector getTopicInspector() {
    return topics;
  }

  @Override
  public RestartThrottle getRestartThrottle() {
    return restartThrottle;
  }

  @Override
  public SchemaRecorder getSchemaRecorder() {
    return schemaRecorder;
  }

  @Override
  public SourceDefinition getSourceDefinition(MetadataView view, Relation source) {
    return view.get(StreamCatalog.SOURCES, source.id())
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_TABLE, "source \"%s\" was dropped".formatted(source.name())));
  }

  @Override
  public List<Split> planSourceSplits(SourceDefinition source) {
    List<Split> splits = new ArrayList<>();
    List<Split.Kafka> ranges = StartupOffsets.readQueryRanges(source, topics);
    Map<Integer, Long> fingerprints =
        ranges.isEmpty()
            ? Map.of()
            : schemaRecorder.getFingerprints(source, ranges.getFirst().topicId());
    List<Split.Kafka> partitions =
        ranges.stream().map(range -> range.withSchemaFingerprints(fingerprints)).toList();
    if (!source.primaryKey().isEmpty()) {
      // The scan of a compacted range continues to the end of its partition.
      return partitions.stream()
          .filter(partition -> partition.startOffset() < partition.endOffset())
          .map(Split.class::cast)
          .toList();
    }
    for (Split.Kafka partition : partitions) {
      for (long offset = partition.startOffset();
          offset < partition.endOffset();
          offset += SPLIT_OFFSET_COUNT) {
        splits.add(
            partition.withRange(
                offset, Math.min(partition.endOffset(), offset + SPLIT_OFFSET_COUNT)));
      }
    }
    return splits;
  }

  @Override
  public List<SourceProgress> listSourceProgress() {
    return systemTables.listSourceProgress();
  }

  @Override
  public Backlog measureMaxBacklog() {
    return systemTables.measureMaxBacklog();
  }

  @Override
  public List<SystemTable<?>> getSystemTables() {
    return systemTables.getTables();
  }

  @Override
  public void close() {
    closed = true;
    eventQueues.values().forEach(queue -> queue.add(new CheckpointCoordinator.LeaseLost()));
    groupOffsetTask.close();
    topicIdTask.close();
    clockTask.close();
    clientEvictionTask.close();
    adminClients.close();
  }

  private Map<String, JobHistory> getOwnedJobs() {
    Map<String, JobHistory> owned = new TreeMap<>();
    context
        .log()
        .getLocalSnapshot()
        .list(JobLease.KEYSPACE)
        .forEach((jobId, lease) -> {
          if (lease.kind() == JobKind.STREAM && isLocal(lease)) {
            owned.put(jobId, histories.getOrDefault(jobId, new JobHistory()));
          }
        });
    return owned;
  }

  private boolean isLocal(JobLease lease) {
    return lease.masterName().equals(context.config().name());
  }

  private void handleLogChange(MetadataSnapshot snapshot) {
    long version =
        Math.max(
            snapshot.getVersion(StreamCatalog.OUTPUTS.name(), null),
            snapshot.getVersion(UploadGuard.HOLDS.name(), null));
    if (outputsVersion.getAndSet(version) != version) {
      eventQueues.values().forEach(queue -> queue.add(new CheckpointCoordinator.OutputsChanged()));
    }
  }

  private void postEvent(JobEpoch job, Event event) {
    BlockingQueue<Event> queue = eventQueues.get(job);
    if (queue != null) {
      queue.add(event);
    }
  }

  private void runCoordinator(JobLease lease, BlockingQueue<Event> events, JobHistory history) {
    ClusterEnvironment environment = new ClusterEnvironment();
    CheckpointCoordinator coordinator =
        new CheckpointCoordinator(
            lease, environment, context.log(), tables, executor, history, staging);
    try {
      while (coordinator.getState() != CheckpointCoordinator.State.STOPPED) {
        Event event =
            events.poll(
                Math.max(0, coordinator.getDeadlineMillis() - environment.getMonotonicMillis()),
                TimeUnit.MILLISECONDS);
        coordinator.handleEvent(event == null ? new CheckpointCoordinator.TimerFired() : event);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class ClusterEnvironment implements CheckpointCoordinator.Environment {
    @Override
    public long getMonotonicMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    @Override
    public long getEpochMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public OptionalLong getConfirmedMillis() {
      return clock.getConfirmedMillis(
          getEpochMillis(), getMonotonicMillis(), context.membership().listWorkerClocks());
    }

    @Override
    public OptionalLong getLatestMillis() {
      return clock.getLatestMillis(
          getEpochMillis(), getMonotonicMillis(), context.membership().listWorkerClocks());
    }

    @Override
    public OptionalInt readPartitionCount(SourceDefinition source) {
      return periodicInspector.tryReadPartitionCount(source, PARTITION_COUNT_TIMEOUT);
    }

    @Override
    public List<NodeAddress> getLiveWorkers() {
      return List.copyOf(workers.keySet());
    }

    @Override
    public boolean isDraining(NodeAddress worker) {
      return drainingWorkers.contains(worker);
    }

    @Override
    public void sendCommand(NodeAddress address, StreamCommand command) {
      LiveWorker worker = workers.get(address);
      if (worker != null) {
        worker.connection().send(Lane.CONTROL, command);
      }
    }
  }

  private final class WorkerListener implements Membership.Listener {
    @Override
    public void onWorkerJoined(LiveWorker worker) {
      drainingWorkers.remove(worker.address());
      histories.values().forEach(history -> history.getBrokenLinks().removeLinks(worker.address()));
      workers.put(worker.address(), worker);
    }

    @Override
    public void onWorkerDraining(LiveWorker worker) {
      drainingWorkers.add(worker.address());
      eventQueues
          .values()
          .forEach(queue -> queue.add(new CheckpointCoordinator.WorkerDraining(worker.address())));
    }

    @Override
    public void onWorkerLost(LiveWorker worker) {
      if (workers.remove(worker.address(), worker)) {
        drainingWorkers.remove(worker.address());
      }
      eventQueues
          .values()
          .forEach(queue -> queue.add(new CheckpointCoordinator.WorkerLost(worker.address())));
    }
  }

  private final class LeaseListener implements JobOwnership.Listener {
    @Override
    public void onLeaseAcquired(JobLease lease) {
      if (!closed) {
        JobEpoch job = new JobEpoch(lease.jobId(), lease.epoch());
        BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        eventQueues.put(job, events);
        JobHistory history = histories.computeIfAbsent(lease.jobId(), _ -> new JobHistory());
        // The coordinator encodes the plans, which can be as deep as a session permits.
        MasterThreads.startThread("stream-" + job, () -> runCoordinator(lease, events, history));
      }
    }

    @Override
    public void onLeaseLost(JobLease lease) {
      BlockingQueue<Event> events = eventQueues.remove(new JobEpoch(lease.jobId(), lease.epoch()));
      if (events != null) {
        events.add(new CheckpointCoordinator.LeaseLost());
      }
      if (context
          .log()
          .getLocalSnapshot()
          .get(JobLease.KEYSPACE, lease.jobId())
          .filter(StreamManager.this::isLocal)
          .isEmpty()) {
        histories.remove(lease.jobId());
      }
    }
  }
}
