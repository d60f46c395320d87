package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.kafka.LogPosition;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.PartialAggregation;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a source task does for one output: it runs the operators before the aggregation, and passes
 * their rows to the keyed tasks or the table, and the events that fail to the error table. Not
 * thread-safe.
 */
final class EventPipeline implements AutoCloseable {
  private final DeployedJob job;
  private final OutputSpec spec;
  private final PlanNode plan;
  private final List<String> columnNames;
  private final TaskContext context;
  private final OffsetTracker offsets;
  private final JoinTables joinTables;
  private final IsolatingPipeline operators;
  private final @Nullable PartialAggregation sender;
  private final RowSelector retainedRowSelector;
  private final IntVector rowIndexes = new IntVector(DataType.INTEGER);
  private @Nullable IntervalFiles files;
  private long checkpointId;
  private long firstRetainedWindow;

  /** The files that one interval appends. */
  private record IntervalFiles(SinkAppender rows, ErrorAppender errors) {}

  EventPipeline(DeployedJob job, StreamCommand.OutputState output) {
    this.job = job;
    spec = output.spec();
    plan =
        hasRetention() ? StreamOperators.addOriginColumn(spec.plan().input()) : spec.plan().input();
    columnNames =
        spec.plan().getSourceScan().columns().stream()
            .map(column -> column.source().name())
            .toList();
    context = job.createContext(WorkloadClass.STREAM, spec.plan().context());
    offsets =
        new OffsetTracker(
            KafkaSettings.getTopic(getSource()),
            output.offsets(),
            partitionId -> SharedReader.isLocalPartition(job.getDeploy(), partitionId));
    joinTables = new JoinTables(job.getWorker(), plan, context);
    operators =
        new IsolatingPipeline(
            this::createOperators,
            StreamPlan.findLeaf(plan).getOutputTypes(),
            plan.getOutputTypes(),
            StreamOperators.canMultiplyRows(plan));
    retainedRowSelector = new RowSelector(plan.getOutputTypes());
    AggregationPlan aggregation = spec.plan().aggregation();
    long maxTableBytes =
        Math.clamp(job.getWorker().memoryPool().getCapacityBytes() / 64, 1L << 20, 32L << 20);
    sender =
        aggregation == null
            ? null
            : new PartialAggregation(
                aggregation,
                plan.getOutputColumns(),
                context,
                maxTableBytes,
                types -> job.openChannels(output, types));
  }

  String getOutputId() {
    return spec.outputId();
  }

  /** Returns the definition that decides which events are valid for this output. */
  SourceDefinition getSource() {
    return spec.plan().getSource();
  }

  /** Returns the source columns that the output reads. */
  List<String> getColumnNames() {
    return columnNames;
  }

  SourceOffsets getOffsets() {
    return offsets.getOffsets();
  }

  LogPosition getPosition(int partitionId) {
    return offsets.getPosition(partitionId);
  }

  OffsetTracker.ReadPosition getReadPosition() {
    return offsets.getReadPosition();
  }

  void startInterval(CheckpointInterval interval) {
    checkpointId = interval.checkpointId();
    firstRetainedWindow = spec.getFirstRetainedWindow(interval.nowMicros());
    files =
        new IntervalFiles(
            new SinkAppender(
                job.getWorker(),
                spec.table()
                    .withDirectory(spec.getSourceDirectory(spec.table().directory(), checkpointId)),
                context),
            new ErrorAppender(
                job,
                spec.errorTable()
                    .withDirectory(
                        spec.getSourceDirectory(spec.errorTable().directory(), checkpointId))));
    List<CheckpointInterval.JoinedTable> tables =
        interval.changedTables().stream()
            .filter(table -> table.outputId().equals(getOutputId()))
            .toList();
    // A join with constant rows has no table, and loads only in the first interval.
    if (!tables.isEmpty() || checkpointId == job.getDeploy().interval().checkpointId()) {
      joinTables.setNewTables(tables, checkpointId);
    }
  }

  JoinTables getJoinTables() {
    return joinTables;
  }

  /** Starts to load the new joined tables. The output takes no events until that ends. */
  void startLoad() {
    operators.close();
    joinTables.startLoad();
  }

  /**
   * Processes the events that are at or after this output's offset, and adds the steps that must
   * precede the next ones.
   */
  void addEvents(SharedReader.Events events, StepQueue steps) {
    IntervalFiles output = requireNonNull(files);
    int firstRecord = offsets.consumeChunk(events.chunk(), events.topicId());
    for (JsonDecoder.RecordError error : events.errors()) {
      if (error.recordIndex() >= firstRecord) {
        output.errors().addEventError(events.chunk(), error.recordIndex(), error.reason());
      }
    }
    int firstRow = 0;
    while (firstRow < events.rows().rowCount() && events.recordIndexes()[firstRow] < firstRecord) {
      firstRow++;
    }
    EventListener listener = new EventListener(events, output);
    operators.processBatch(selectColumns(events), firstRow, listener);
    listener.reportExpiredEvents();
    if (sender != null) {
      sender.addSendStep(steps);
    }
    output.rows().addFlushSteps(steps);
    output.errors().addWaitStep(steps);
  }

  /**
   * Adds the steps that send the barrier, and returns a future that completes when the interval's
   * files are durable.
   */
  CompletableFuture<StreamReport.OutputProgress> endInterval(StepQueue steps) {
    IntervalFiles output = requireNonNull(files);
    if (sender != null) {
      sender.addBarrierSteps(checkpointId, steps);
    }
    SourceOffsets endOffsets = getOffsets();
    CompletableFuture<List<WrittenFile>> rowFiles = output.rows().addFinishSteps(steps);
    steps.addAction(() -> files = null);
    return rowFiles.thenCombine(
        output.errors().finish(),
        (dataFiles, errorFiles) ->
            new StreamReport.OutputProgress(getOutputId(), endOffsets, dataFiles, errorFiles));
  }

  @Override
  public void close() {
    Resources.closeAll(
        operators,
        joinTables,
        sender,
        files == null ? null : files.rows(),
        files == null ? null : files.errors(),
        context);
  }

  private boolean hasRetention() {
    return spec.retentionMicros() > 0;
  }

  private List<Operator> createOperators() {
    List<Operator> created =
        new ArrayList<>(
            StreamOperators.createOperators(joinTables.getPlan(), joinTables::getTable, context));
    AggregationPlan aggregation = spec.plan().aggregation();
    created.add(
        aggregation == null
            ? new SinkRowCheck(spec.table())
            : new AggregationInputCheck(aggregation, plan.getOutputColumns()));
    return created;
  }

  private RowBatch selectColumns(SharedReader.Events events) {
    int rowCount = events.rows().rowCount();
    List<ColumnVector> columns = new ArrayList<>();
    columnNames.forEach(
        name -> columns.add(events.rows().getColumn(events.columnNames().indexOf(name))));
    if (hasRetention()) {
      rowIndexes.reset(rowCount);
      Arrays.setAll(rowIndexes.getValues(), row -> row);
      columns.add(rowIndexes);
    }
    return new RowBatch(columns, rowCount);
  }

  /** Routes the outcomes of the events of one chunk. */
  private final class EventListener implements IsolatingPipeline.Listener {
    private final SharedReader.Events events;
    private final IntervalFiles output;
    private final BitSet expiredEvents = new BitSet();
    private final BitSet retainedEvents = new BitSet();

    EventListener(SharedReader.Events events, IntervalFiles output) {
      this.events = events;
      this.output = output;
    }

    @Override
    public void onRows(RowBatch rows) {
      if (sender == null) {
        output.rows().appendBatch(rows);
      } else {
        sender.addRows(hasRetention() ? removeExpiredRows(rows, sender.computeSlices(rows)) : rows);
      }
    }

    @Override
    public void onError(int inputRow, String reason) {
      output.errors().addEventError(events.chunk(), events.recordIndexes()[inputRow], reason);
    }

    /** A join or UNNEST can give one event several rows, in different windows. */
    void reportExpiredEvents() {
      expiredEvents.andNot(retainedEvents);
      expiredEvents.stream()
          .forEach(inputRow ->
              onError(inputRow, "the event's windows are older than the view's retention"));
    }

    private RowBatch removeExpiredRows(RowBatch rows, long[] slices) {
      long firstSlice =
          requireNonNull(spec.plan().aggregation()).getLayout().getFirstSlice(firstRetainedWindow);
      int[] retainedRows = new int[rows.rowCount()];
      int count = 0;
      for (int row = 0; row < rows.rowCount(); row++) {
        int inputRow = rows.columns().getLast().getInt(row);
        if (slices[row] >= firstSlice) {
          retainedRows[count++] = row;
          retainedEvents.set(inputRow);
        } else {
          expiredEvents.set(inputRow);
        }
      }
      return count == rows.rowCount()
          ? rows
          : retainedRowSelector.selectRows(rows, retainedRows, count);
    }
  }
}
