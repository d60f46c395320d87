package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.kafka.AppliedVersions;
import io.crossdock.connectors.kafka.ConfirmedEnds;
import io.crossdock.connectors.kafka.LogPosition;
import io.crossdock.connectors.kafka.RecordChunk;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a source task does with the events of one source for one output. Not thread-safe. */
final class EventPipeline implements AutoCloseable {
  /** A stage that reads the source columns {@code columnNames}. */
  private record Scan(List<String> columnNames, StagePipeline pipeline) {
    RowBatch selectColumns(SharedReader.Events events) {
      return events
          .rows()
          .selectColumns(columnNames.stream().mapToInt(events.columnNames()::indexOf).toArray());
    }

    /** Processes the rows from {@code firstRow} on that are not among {@code failedRows}. */
    void addRemainingRows(
        SharedReader.Events events,
        int firstRow,
        BitSet failedRows,
        StagePipeline.ErrorHandler errorHandler) {
      RowBatch rows = selectColumns(events);
      if (failedRows.isEmpty()) {
        pipeline.addRows(rows, firstRow, errorHandler);
        return;
      }
      int[] remainingRows =
          IntStream.range(firstRow, rows.rowCount()).filter(row -> !failedRows.get(row)).toArray();
      RowSelector selector =
          new RowSelector(rows.columns().stream().map(ColumnVector::getType).toList());
      pipeline.addRows(
          selector.selectRows(rows, remainingRows, remainingRows.length),
          0,
          (row, reason) -> errorHandler.onError(remainingRows[row], reason));
    }
  }

  private final String outputId;
  private final String sourceId;
  private final SourceDefinition source;

  private final OffsetTracker offsets;
  private final WatermarkTracker watermarks;
  private final TombstoneTracker tombstones;
  private final PipelineGroup stages;

  /** Null if the output has no state, and its rows are not those of a view. */
  private final @Nullable AppliedVersions appliedVersions;

  private final List<Scan> scans = new ArrayList<>();

  // These give the output's current time, which does not depend on this worker's wall clock.
  private final Stopwatch intervalTimer = Stopwatch.createStarted();
  private long intervalStartMicros;

  EventPipeline(
      LocalDeployment deployment,
      Consumer<List<String>> activeOutputListener,
      StreamCommand.OutputState output,
      String sourceId) {
    this.sourceId = sourceId;

    OutputSpec spec = output.spec();
    outputId = spec.outputId();
    intervalStartMicros = deployment.getDeploy().interval().getNowMicros(outputId);
    source = spec.plan().listSources().get(spec.sourceIds().indexOf(sourceId));
    offsets =
        new OffsetTracker(
            KafkaSettings.getTopic(source),
            requireNonNull(output.offsets().get(sourceId)),
            partitionId -> deployment.isLocalPartition(sourceId, partitionId));
    watermarks =
        new WatermarkTracker(
            source.watermarkDelayMicros(),
            partitionId -> deployment.isLocalPartition(sourceId, partitionId),
            partitionId -> offsets.getPosition(partitionId).nextOffset(),
            Ticker.systemTicker());
    tombstones =
        new TombstoneTracker(
            KafkaSettings.getTopic(source),
            getOffsets().positions().keySet(),
            output.syncMillis(),
            output.tombstoneDeadlineMillis(),
            partitionId -> offsets.getPosition(partitionId).nextOffset());
    stages = new PipelineGroup(deployment, activeOutputListener);
    for (StreamStage stage : spec.plan().listStages(StageHead.SourceEvents.class)) {
      if (StreamPlan.getSource(stage).equals(source)) {
        PlanNode.TableScan scan = (PlanNode.TableScan) StreamPlan.findLeaf(stage.transform());
        scans.add(
            new Scan(
                scan.columns().stream().map(column -> column.source().name()).toList(),
                stages.addPipeline(
                    new JobGraph.Node(output, stage), deployment.getDeploy().workerIndex())));
      }
    }
    appliedVersions =
        output.isSink() && spec.plan().readsOnlyEvents()
            ? null
            : new AppliedVersions(
                source,
                getColumnNames(),
                requireNonNull(output.offsets().get(sourceId)).appliedVersions());
  }

  /** See {@link AppliedVersions#checkChunk}. */
  Optional<QueryException> checkSchemaVersions(RecordChunk chunk) {
    return appliedVersions == null ? Optional.empty() : appliedVersions.checkChunk(chunk);
  }

  String getOutputId() {
    return outputId;
  }

  String getSourceId() {
    return sourceId;
  }

  /** Returns the definition that decides which events are valid for this output. */
  SourceDefinition getSource() {
    return source;
  }

  /** Returns the source columns that the output reads. */
  List<String> getColumnNames() {
    return scans.stream().flatMap(scan -> scan.columnNames().stream()).toList();
  }

  SourceOffsets getOffsets() {
    return offsets
        .getOffsets()
        .withAppliedVersions(appliedVersions == null ? Map.of() : appliedVersions.getVersions());
  }

  LogPosition getPosition(int partitionId) {
    return offsets.getPosition(partitionId);
  }

  OffsetTracker.ReadPosition getReadPosition() {
    return offsets.getReadPosition();
  }

  /** Returns the progress at the barrier that precedes the interval {@code next}. */
  StreamReport.OutputProgress takeProgress(
      CheckpointInterval next,
      int partitionCount,
      ConfirmedEnds ends,
      @Nullable Long tombstoneRetentionMillis) {
    if (tombstoneRetentionMillis != null) {
      tombstones.advanceSyncTimes(ends, tombstoneRetentionMillis);
    }
    if (source.eventTimeColumn() == null) {
      return new StreamReport.OutputProgress(
          outputId,
          sourceId,
          getOffsets(),
          Long.MAX_VALUE,
          null,
          source.primaryKey().isEmpty() ? null : tombstones.getSyncMillis(),
          source.primaryKey().isEmpty() ? null : tombstones.getDeadlineMillis(),
          null);
    }
    watermarks.advanceIdlePartitions(partitionCount, next.getHighestEventMicros(outputId), ends);
    intervalStartMicros = next.getNowMicros(outputId);
    intervalTimer.reset().start();
    return new StreamReport.OutputProgress(
        outputId,
        sourceId,
        getOffsets(),
        watermarks.getWatermarkMicros(intervalStartMicros),
        Math.min(intervalStartMicros, watermarks.getHighestEventMicros()),
        null,
        null,
        partitionCount);
  }

  /** Returns the partitions whose confirmed ends {@link #takeProgress} needs. */
  Set<Integer> getMonitoredPartitionIds() {
    return source.primaryKey().isEmpty()
        ? watermarks.getIdleCandidateIds()
        : getOffsets().positions().keySet();
  }

  PipelineGroup getStages() {
    return stages;
  }

  /**
   * Processes the events that are at or after this output's offset, and adds the steps that must
   * precede the next ones.
   */
  void addEvents(SharedReader.Events events, StepQueue steps) {
    ErrorAppender errors = scans.getFirst().pipeline().getErrors();
    if (source.primaryKey().isEmpty()) {
      offsets.checkCompaction(events.chunk());
    } else {
      tombstones.checkChunk(
          events.chunk().getPartitionId(),
          events.chunk().getRecordCount() > 0,
          events.chunk().getCompactedRange());
    }
    int firstRecord = offsets.consumeChunk(events.chunk(), events.topicId());
    for (JsonDecoder.RecordError error : events.errors()) {
      if (error.recordIndex() >= firstRecord) {
        errors.addEventError(source, events.chunk(), error.recordIndex(), error.reason());
      }
    }
    int firstRow = 0;
    while (firstRow < events.rows().rowCount() && events.recordIndexes()[firstRow] < firstRecord) {
      firstRow++;
    }
    if (source.eventTimeColumn() != null) {
      long endOffset = events.chunk().getEndOffset();
      watermarks.addEvents(
          events.chunk().getPartitionId(),
          events.rows().getColumn(events.columnNames().indexOf(source.eventTimeColumn())),
          firstRow,
          endOffset < 0
              ? watermarks.hasBacklog(events.chunk().getPartitionId())
              : events.chunk().getNextPosition().nextOffset() < endOffset,
          intervalStartMicros + intervalTimer.elapsed(TimeUnit.MICROSECONDS));
    }
    BitSet failedRows = new BitSet();
    StagePipeline.ErrorHandler errorHandler =
        (row, reason) -> {
          if (!failedRows.get(row)) {
            failedRows.set(row);
            errors.addEventError(source, events.chunk(), events.recordIndexes()[row], reason);
          }
        };
    // An event that fails in one scan must have no effect in the others.
    if (scans.size() > 1) {
      for (Scan scan : scans) {
        scan.pipeline().findFailedRows(scan.selectColumns(events), firstRow, errorHandler);
      }
    }
    BitSet rejectedRows = (BitSet) failedRows.clone();
    for (Scan scan : scans) {
      scan.addRemainingRows(events, firstRow, rejectedRows, errorHandler);
    }
    stages.addFlushSteps(steps);
  }

  @Override
  public void close() {
    stages.close();
  }
}
