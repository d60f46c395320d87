package io.crossdock.streaming;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.sql.QualifiedName;
import io.crossdock.streaming.StreamService.Backlog;
import io.crossdock.streaming.StreamService.SourceProgress;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.streaming.placement.CheckpointPhases;
import io.crossdock.streaming.placement.JobHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The rows that stream jobs contribute to system tables. */
final class StreamSystemTables {
  private static final Duration END_OFFSET_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ERROR_COUNT_TIMEOUT = Duration.ofMillis(250);

  /** One row of {@code system.checkpoints}. */
  public record CheckpointRow(
      String jobId,
      long checkpointId,
      String state,
      @Nullable Instant completedAt,
      long durationMs,
      long alignmentMs,
      long maxBufferedBytes,
      long snapshotBytes,
      @Nullable String error,
      @Nullable Long triggerDelayMs,
      @Nullable Long sourceWaitMs,
      @Nullable Long sourceComputeMs,
      @Nullable Long sourceWriteMs,
      @Nullable Long keyedWaitMs,
      @Nullable Long keyedComputeMs,
      @Nullable Long keyedWriteMs,
      @Nullable Long acknowledgementMs,
      @Nullable Long metadataMs,
      @Nullable Long logMs,
      @Nullable Long eventCount,
      @Nullable Long fileCount,
      @Nullable Long cpuMs,
      @Nullable String slowestWorker) {
    static CheckpointRow fromCheckpoint(String jobId, JobHistory.Checkpoint checkpoint) {
      CheckpointSummary summary = checkpoint.summary();
      Optional<CheckpointPhases> phases = Optional.ofNullable(checkpoint.phases());
      Function<ToLongFunction<CheckpointPhases>, @Nullable Long> value =
          getter -> phases.map(getter::applyAsLong).orElse(null);
      boolean isCompleted = summary.error() == null;
      return new CheckpointRow(
          jobId,
          summary.checkpointId(),
          isCompleted ? "completed" : "aborted",
          isCompleted ? Instant.ofEpochMilli(summary.endMillis()) : null,
          summary.durationMs(),
          summary.alignmentMs(),
          summary.maxBufferedBytes(),
          summary.snapshotBytes(),
          summary.error(),
          value.apply(CheckpointPhases::triggerDelayMs),
          value.apply(times -> NANOSECONDS.toMillis(times.source().waitNanos())),
          value.apply(times -> NANOSECONDS.toMillis(times.source().computeNanos())),
          value.apply(times -> NANOSECONDS.toMillis(times.source().writeNanos())),
          value.apply(times -> NANOSECONDS.toMillis(times.keyed().waitNanos())),
          value.apply(times -> NANOSECONDS.toMillis(times.keyed().computeNanos())),
          value.apply(times -> NANOSECONDS.toMillis(times.keyed().writeNanos())),
          value.apply(CheckpointPhases::acknowledgementMs),
          value.apply(CheckpointPhases::metadataMs),
          value.apply(times ->
              Math.max(0, summary.durationMs() - times.acknowledgementMs() - times.metadataMs())),
          value.apply(CheckpointPhases::eventCount),
          value.apply(CheckpointPhases::fileCount),
          value.apply(CheckpointPhases::cpuMs),
          phases.map(CheckpointPhases::slowestWorker).orElse(null));
    }
  }

  /**
   * One row of {@code system.source_offsets}. The end offset and the lag are NULL while Kafka does
   * not answer, and if its log does not contain the committed offset.
   */
  public record SourceOffsetRow(
      String jobId,
      String viewName,
      String topic,
      int partitionId,
      long committedOffset,
      @Nullable Long endOffset,
      @Nullable Double lagSeconds,
      @Nullable Long checkpointId,
      @Nullable String schemaName) {}

  /** One row of {@code system.streams}. It comes from the log, so it needs no owning master. */
  public record StreamRow(
      String jobId,
      @Nullable String schemaName,
      String name,
      StreamOutput.Status state,
      String userName,
      @Nullable String error,
      long checkpointIntervalMs,
      @Nullable Integer unpublishedCheckpoints,
      @Nullable Long errorRowCount,
      @Nullable Double publicationLagSeconds,
      boolean hasSource) {}

  private final MetadataLog log;
  private final TableStore tableStore;
  private final TopicInspector topics;
  private final BacklogAges backlogAges = new BacklogAges();
  private final Supplier<Map<String, JobHistory>> ownedJobs;

  StreamSystemTables(
      MetadataLog log,
      TableStore tableStore,
      TopicInspector topics,
      Supplier<Map<String, JobHistory>> ownedJobs) {
    this.log = log;
    this.tableStore = tableStore;
    this.topics = topics;
    this.ownedJobs = ownedJobs;
  }

  List<SystemTable<?>> getTables() {
    return List.of(
        new SystemTable<>("checkpoints", CheckpointRow.class, true, this::listCheckpoints),
        new SystemTable<>("source_offsets", SourceOffsetRow.class, false, this::listOffsets),
        new SystemTable<>("streams", StreamRow.class, false, this::listStreams),
        new SystemTable<>("jobs", JobSummary.class, true, this::listJobs));
  }

  private List<CheckpointRow> listCheckpoints() {
    List<CheckpointRow> rows = new ArrayList<>();
    ownedJobs
        .get()
        .forEach((jobId, history) -> {
          // The log has the last completed checkpoint, also one of another master or one whose
          // commit had an unknown outcome.
          SortedMap<Long, JobHistory.Checkpoint> checkpoints = new TreeMap<>();
          history
              .getCheckpoints()
              .forEach(known -> checkpoints.put(known.summary().checkpointId(), known));
          log.getLocalSnapshot()
              .get(StreamCatalog.PROGRESS, jobId)
              .map(JobProgress::lastCheckpoint)
              .ifPresent(logged ->
                  checkpoints.merge(
                      logged.checkpointId(),
                      new JobHistory.Checkpoint(logged, null),
                      (known, other) -> known.summary().error() == null ? known : other));
          checkpoints
              .values()
              .forEach(checkpoint -> rows.add(CheckpointRow.fromCheckpoint(jobId, checkpoint)));
        });
    return rows;
  }

  /** Returns one row per view or sink. Those of one source have the same job id and task counts. */
  private List<JobSummary> listJobs() {
    MetadataSnapshot snapshot = log.readSnapshot();
    Map<String, JobHistory> histories = ownedJobs.get();
    List<JobSummary> rows = new ArrayList<>();
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      JobHistory history = histories.get(output.spec().jobId());
      if (history != null) {
        JobState state =
            switch (output.status()) {
              case RUNNING -> JobState.RUNNING;
              case PAUSED -> JobState.QUEUED;
              case FAILED -> JobState.FAILED;
            };
        rows.add(
            new JobSummary(
                output.spec().jobId(),
                StreamCatalog.getOutputName(snapshot, output).name(),
                JobKind.STREAM,
                state,
                output.ownerName(),
                output.sql(),
                output.isRunning() ? history.findError(output.getId()) : output.error(),
                state == JobState.QUEUED ? "paused" : null,
                Instant.ofEpochMilli(output.createdMillis()),
                0,
                System.currentTimeMillis() - output.createdMillis(),
                history.getCounters(output.getId())));
      }
    }
    return rows;
  }

  private List<StreamRow> listStreams() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Map<String, Long> errorCounts = countErrorRows(snapshot);
    List<StreamRow> rows = new ArrayList<>();
    Map<String, Duration> intervals = new HashMap<>();
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      QualifiedName name = StreamCatalog.getOutputName(snapshot, output);
      rows.add(
          new StreamRow(
              output.spec().jobId(),
              name.schema(),
              name.name(),
              output.status(),
              output.ownerName(),
              output.error(),
              getInterval(snapshot, output, intervals).toMillis(),
              output.spec().topic() == null
                  ? null
                  : Outbox.listBatches(snapshot, output.getId()).size(),
              errorCounts.get(output.getId()),
              measurePublicationLag(snapshot, output),
              !ViewCursor.findOffsets(snapshot, output).isEmpty()));
    }
    return rows;
  }

  /**
   * Returns the seconds since this master first saw the oldest unpublished checkpoint of a Kafka
   * sink as the oldest, or null for another output.
   */
  private @Nullable Double measurePublicationLag(MetadataSnapshot snapshot, StreamOutput output) {
    if (output.spec().topic() == null) {
      return null;
    }
    return Outbox.listBatches(snapshot, output.getId()).stream()
            .findFirst()
            .map(batch -> backlogAges.recordUnpublishedBatch(output.getId(), batch.checkpointId()))
            .orElse(Duration.ZERO)
            .toMillis()
        / 1000.0;
  }

  /** See {@link StreamService#measureMaxBacklog}. Also dates the sinks' unpublished checkpoints. */
  Backlog measureMaxBacklog() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    double lagSeconds = 0;
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      lagSeconds =
          Math.max(lagSeconds, requireNonNullElse(measurePublicationLag(snapshot, output), 0.0));
    }
    Map<QualifiedName, Long> backlogs = new HashMap<>();
    for (SourceOffsetRow row : listOffsets()) {
      lagSeconds = Math.max(lagSeconds, requireNonNullElse(row.lagSeconds(), 0.0));
      if (row.endOffset() != null) {
        backlogs.merge(
            new QualifiedName(row.schemaName(), row.viewName()),
            row.endOffset() - row.committedOffset(),
            Long::sum);
      }
    }
    return new Backlog(backlogs.values().stream().max(Long::compare).orElse(0L), lagSeconds);
  }

  /**
   * Returns the sizes of the error tables by output id, as far as the blob store answers in time.
   */
  private Map<String, Long> countErrorRows(MetadataSnapshot snapshot) {
    RelationIndex relations = new RelationIndex(snapshot);
    Map<String, Long> counts = new ConcurrentHashMap<>();
    Runnable reader =
        () ->
            snapshot
                .list(StreamCatalog.OUTPUTS)
                .forEach((outputId, output) ->
                    relations
                        .findById(output.errorTableId())
                        .map(Relation::metadataLocation)
                        .ifPresent(location ->
                            counts.put(outputId, tableStore.loadTable(location).countRows())));
    return CompletableFuture.runAsync(reader, Thread::startVirtualThread)
        .orTimeout(ERROR_COUNT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, _) -> counts)
        .join();
  }

  private static Duration getInterval(
      MetadataSnapshot snapshot, StreamOutput output, Map<String, Duration> intervalsByJob) {
    return intervalsByJob.computeIfAbsent(
        output.spec().jobId(), jobId -> StreamJobs.getCheckpointInterval(snapshot, jobId));
  }

  private List<SourceOffsetRow> listOffsets() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Map<String, SourceOffsets> endOffsets = readAllEndOffsets(snapshot, _ -> true);
    List<SourceOffsetRow> rows = new ArrayList<>();
    for (StreamOutput output : snapshot.list(StreamCatalog.OUTPUTS).values()) {
      ViewCursor.findOffsets(snapshot, output)
          .forEach((sourceId, committed) ->
              addOffsetRows(
                  snapshot,
                  output,
                  sourceId,
                  committed,
                  endOffsets.getOrDefault(sourceId, SourceOffsets.UNRESOLVED),
                  rows));
    }
    return rows;
  }

  /** See {@link StreamService#listSourceProgress}. */
  List<SourceProgress> listSourceProgress() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    List<SourceProgress> progress = new ArrayList<>();
    Map<String, Duration> intervals = new HashMap<>();
    readAllEndOffsets(snapshot, StreamOutput::isRunning)
        .forEach((sourceId, end) -> {
          Map<Integer, Long> endOffsets =
              Maps.transformValues(end.positions(), SourceOffsets.Position::nextOffset);
          for (SourceInput input : StreamCatalog.listReaders(snapshot, sourceId)) {
            if (endOffsets.isEmpty() || !input.findOutput(snapshot).isRunning()) {
              continue;
            }
            Map<Integer, Long> committedOffsets =
                Map.copyOf(
                    Maps.transformValues(
                        StreamCatalog.getOffsets(snapshot, input).positions(),
                        SourceOffsets.Position::nextOffset));
            endOffsets.forEach((partitionId, endOffset) -> {
              long committedOffset = committedOffsets.getOrDefault(partitionId, 0L);
              if (committedOffset < endOffset) {
                backlogAges.recordBacklog(input.outputId(), sourceId, partitionId, committedOffset);
              }
            });
            progress.add(
                new SourceProgress(
                    input.key(),
                    getInterval(snapshot, input.findOutput(snapshot), intervals),
                    committedOffsets,
                    endOffsets));
          }
        });
    return progress;
  }

  private void addOffsetRows(
      MetadataSnapshot snapshot,
      StreamOutput output,
      String sourceId,
      SourceOffsets committed,
      SourceOffsets endOffsets,
      List<SourceOffsetRow> rows) {

    String topic =
        KafkaSettings.getTopic(snapshot.get(StreamCatalog.SOURCES, sourceId).orElseThrow());
    QualifiedName name = StreamCatalog.getOutputName(snapshot, output);
    Long checkpointId =
        snapshot
            .get(OutputCounters.KEYSPACE, output.getId())
            .map(OutputCounters::lastCommitId)
            .orElse(null);

    boolean isSameTopic = committed.topicId() == null || committed.hasSameTopic(endOffsets);
    SortedMap<Integer, SourceOffsets.Position> positions = new TreeMap<>(committed.positions());
    endOffsets
        .positions()
        .keySet()
        .forEach(partitionId ->
            positions.putIfAbsent(
                partitionId, new SourceOffsets.Position(0, -1, output.createdMillis())));
    positions.forEach((partitionId, position) -> {
      SourceOffsets.Position end = isSameTopic ? endOffsets.positions().get(partitionId) : null;
      Long endOffset =
          end == null || end.nextOffset() < position.nextOffset() ? null : end.nextOffset();
      Double lagSeconds = null;
      if (endOffset != null) {
        lagSeconds =
            position.nextOffset() >= endOffset
                ? 0
                : Math.max(
                        backlogAges
                            .recordBacklog(
                                output.getId(), sourceId, partitionId, position.nextOffset())
                            .toMillis(),
                        System.currentTimeMillis() - position.timeMillis())
                    / 1000.0;
      }
      rows.add(
          new SourceOffsetRow(
              output.spec().jobId(),
              name.name(),
              topic,
              partitionId,
              position.nextOffset(),
              endOffset,
              lagSeconds,
              checkpointId,
              name.schema()));
    });
  }

  /** Returns the end offsets of each source with a selected output. */
  private Map<String, SourceOffsets> readAllEndOffsets(
      MetadataSnapshot snapshot, Predicate<StreamOutput> isSelected) {
    Map<String, SourceDefinition> sources = new HashMap<>(snapshot.list(StreamCatalog.SOURCES));
    sources
        .keySet()
        .removeIf(sourceId ->
            StreamCatalog.listReaders(snapshot, sourceId).stream()
                .map(input -> input.findOutput(snapshot))
                .noneMatch(isSelected));
    return topics.readEndOffsets(sources, END_OFFSET_TIMEOUT);
  }
}
