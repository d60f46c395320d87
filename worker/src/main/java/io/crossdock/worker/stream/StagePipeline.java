package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.state.KeyedOperators;
import io.crossdock.execution.stream.ChannelFormat;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.KeyedSender;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a stage. It runs the stateless operators, and passes their rows to keyed stages,
 * or to the table and the views that read it. Rows that fail go to the error table. Not
 * thread-safe.
 */
final class StagePipeline implements AutoCloseable {
  private static final String OMITTED_ROW_PAYLOAD = "a row of a looked-up table";

  /** Records a row of the input that has failed. */
  interface ErrorHandler {
    void onError(int inputRow, String reason);
  }

  private record Receiver(ChannelFormat format, KeyedSender sender) {}

  /** The files that one interval appends. */
  private record IntervalFiles(SinkAppender rows, ErrorAppender errors) {}

  private final LocalDeployment deployment;
  private final OutputSpec spec;
  private final PlanNode plan;
  private final List<Column> inputColumns;
  private final int[] outputIndexes;
  private final boolean isWeighted;
  private final boolean appendsRows;
  private final boolean canExpire;
  private final boolean hasOriginColumn;
  private final boolean readsCheckpointId;
  private final LookupErrors lookupErrors;
  private final TaskContext context;
  private final JoinTables joinTables;
  private final IsolatingPipeline operators;
  private final List<Receiver> receivers = new ArrayList<>();
  private final List<Consumer<RowBatch>> viewReaders = new ArrayList<>();
  private final RowSelector retainedRowSelector;
  private final IntVector rowIndexes = new IntVector(DataType.INTEGER);
  private @Nullable IntervalFiles files;
  private CheckpointInterval interval;

  StagePipeline(LocalDeployment deployment, JobGraph.Node node, int instanceIndex) {
    this.deployment = deployment;
    spec = node.getSpec();
    interval = deployment.getDeploy().interval();
    StreamStage stage = node.stage();
    inputColumns = StreamPlan.findLeaf(stage.transform()).getOutputColumns();
    outputIndexes = IntStream.range(0, stage.transform().getOutputColumns().size()).toArray();
    isWeighted = stage.hasWeightedHead();
    readsCheckpointId = stage.readsCheckpointId();
    lookupErrors = new LookupErrors(spec.plan(), stage);
    appendsRows = spec.plan().isFinal(stage) && !spec.maintainsTable(stage);
    context = deployment.createContext(WorkloadClass.STREAM, spec.plan().context());
    for (JobGraph.Edge edge : deployment.getGraph().getEdges(node)) {
      if (edge.target().stage().head() instanceof StageHead.Keyed) {
        receivers.add(openReceiver(edge, instanceIndex));
      }
    }
    canExpire = receivers.stream().anyMatch(receiver -> receiver.format().canExpire());
    // A Kafka sink publishes appended rows in their order, also those of a view that it reads.
    boolean restoresOrder =
        appendsRows && stage.weight() == null && !StreamOperators.keepsRowOrder(stage.transform());
    hasOriginColumn = canExpire || restoresOrder;
    plan = hasOriginColumn ? StreamOperators.addOriginColumn(stage.transform()) : stage.transform();
    joinTables = new JoinTables(deployment.getWorker(), plan, context, instanceIndex == 0);
    operators =
        new IsolatingPipeline(
            this::createOperators,
            StreamPlan.findLeaf(plan).getOutputTypes(),
            plan.getOutputTypes(),
            StreamOperators.canMultiplyRows(plan),
            restoresOrder);
    retainedRowSelector = new RowSelector(stage.transform().getOutputTypes());
  }

  String getOutputId() {
    return spec.outputId();
  }

  /** {@code reader} gets each batch of the result, which is valid only during the call. */
  void addViewReader(Consumer<RowBatch> reader) {
    viewReaders.add(reader);
  }

  JoinTables getJoinTables() {
    return joinTables;
  }

  ErrorAppender getErrors() {
    return requireNonNull(files).errors();
  }

  void startInterval(CheckpointInterval next) {
    interval = next;
    if (readsCheckpointId) {
      operators.close();
    }
    files =
        new IntervalFiles(
            new SinkAppender(deployment.getWorker(), getIntervalTarget(spec.table()), context),
            new ErrorAppender(
                deployment.getWorker(), spec, getIntervalTarget(spec.errorTable()), context));
    List<CheckpointInterval.JoinedTable> tables =
        next.changedTables().stream()
            .filter(table -> table.outputId().equals(getOutputId()))
            .toList();
    // A join with constant rows has no table, and loads only in the first interval.
    if (!tables.isEmpty()
        || next.checkpointId() == deployment.getDeploy().interval().checkpointId()) {
      joinTables.setNewTables(tables, next.checkpointId());
    }
  }

  /** Starts to load the new joined tables. The pipeline takes no rows until that ends. */
  void startLoad() {
    operators.close();
    joinTables.startLoad();
  }

  /**
   * Processes rows that are not events. The retraction of a row that has failed fails too, and
   * retracts the error.
   */
  void addChanges(RowBatch rows) {
    BitSet repeatedFailures = new BitSet();
    addRows(
        rows,
        0,
        (row, reason) -> {
          long weight = isWeighted ? rows.columns().getLast().getLong(row) : 1;
          getErrors().addRowError(describeRow(rows, row), reason, weight);
          repeatedFailures.set(row, weight > 1 || weight < -1);
        });
    repeatedFailures.stream().forEach(row -> checkFailsWithAnyWeight(rows, row));
  }

  /**
   * Throws 54000 if a row fails only in its product with its weight. Its group would lack it, and a
   * retraction in smaller parts would still be subtracted.
   */
  private void checkFailsWithAnyWeight(RowBatch rows, int row) {
    long weight = rows.columns().getLast().getLong(row);
    if (!failsWithWeight(rows, row, 1) && failsWithWeight(rows, row, weight)) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a sum is out of range for the %d copies of one row"
              .formatted(weight < 0 ? -weight : weight));
    }
  }

  private boolean failsWithWeight(RowBatch rows, int row, long weight) {
    List<DataType> types = inputColumns.stream().map(Column::type).toList();
    List<ColumnVector> columns =
        new ArrayList<>(new RowSelector(types).selectRange(rows, row, 1).columns());
    columns.set(
        columns.size() - 1,
        ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(weight), 1));
    RowBatch input = new RowBatch(columns, 1);
    return operators.failsForRow(hasOriginColumn ? addRowIndexes(input) : input);
  }

  /** Processes the rows from {@code firstRow} on. {@link #addFlushSteps} must follow. */
  void addRows(RowBatch rows, int firstRow, ErrorHandler errorHandler) {
    routeRows(rows, firstRow, new RowRouter(errorHandler, /* isDryRun= */ false));
  }

  /** Reports the rows that would fail or be late in {@link #addRows}, and has no other effect. */
  void findFailedRows(RowBatch rows, int firstRow, ErrorHandler errorHandler) {
    routeRows(rows, firstRow, new RowRouter(errorHandler, /* isDryRun= */ true));
  }

  private void routeRows(RowBatch rows, int firstRow, RowRouter router) {
    operators.processBatch(hasOriginColumn ? addRowIndexes(rows) : rows, firstRow, router);
    router.reportExpiredRows();
  }

  /** Adds the steps that wait until the channels and files can take more rows. */
  void addFlushSteps(StepQueue steps) {
    receivers.forEach(receiver -> receiver.sender().addSendStep(steps));
    requireNonNull(files).rows().addFlushSteps(steps);
    getErrors().addWaitStep(steps);
  }

  /**
   * Adds the steps that send the barrier, and returns a future that completes when the interval's
   * files are durable.
   */
  CompletableFuture<StreamReport.AppendedFiles> endInterval(StepQueue steps) {
    IntervalFiles output = requireNonNull(files);
    for (String message : joinTables.takeNewOmissions()) {
      output.errors().addRowError(OMITTED_ROW_PAYLOAD, LookupErrors.removeValues(message), 1);
    }
    receivers.forEach(
        receiver -> receiver.sender().addBarrierSteps(interval.checkpointId(), steps));
    CompletableFuture<List<WrittenFile>> rowFiles = output.rows().addFinishSteps(steps);
    steps.addAction(() -> files = null);
    return rowFiles.thenCombine(
        output.errors().addFinishSteps(steps),
        (dataFiles, errorFiles) ->
            new StreamReport.AppendedFiles(
                getOutputId(), dataFiles, errorFiles.added(), errorFiles.retracted()));
  }

  @Override
  public void close() {
    Resources.closeAll(
        operators,
        joinTables,
        () -> Resources.closeAll(receivers.stream().map(Receiver::sender).toList()),
        files == null ? null : files.rows(),
        files == null ? null : files.errors(),
        context);
  }

  private Receiver openReceiver(JobGraph.Edge edge, int instanceIndex) {
    ChannelFormat format =
        KeyedOperators.createChannelFormat(spec, edge.target().stage(), edge.inputIndex());
    long maxTableBytes =
        Math.clamp(
            deployment.getWorker().memoryPool().getCapacityBytes() / 64, 1L << 20, 32L << 20);
    List<OutputChannel> channels =
        deployment.openChannels(edge.target(), edge.firstIndex() + instanceIndex, format.types());
    return new Receiver(format, new KeyedSender(format, channels, context, maxTableBytes));
  }

  private WriteTarget getIntervalTarget(WriteTarget table) {
    return table.withDirectory(
        deployment.resolveDirectory(
            getOutputId(),
            interval.checkpointId(),
            spec.getSourceDirectory(table.directory(), interval.checkpointId())));
  }

  private List<Operator> createOperators() {
    List<Operator> created =
        new ArrayList<>(
            StreamOperators.createOperators(
                joinTables.getPlan(), joinTables::getTable, interval.checkpointId(), context));
    receivers.forEach(receiver -> created.addAll(receiver.format().createChecks()));
    if (appendsRows) {
      TopicTarget topic = spec.topic();
      created.add(topic == null ? new SinkRowCheck(spec.table()) : new MessageSizeCheck(topic));
    }
    return created;
  }

  private RowBatch addRowIndexes(RowBatch rows) {
    rowIndexes.reset(rows.rowCount());
    Arrays.setAll(rowIndexes.getValues(), row -> row);
    List<ColumnVector> columns = new ArrayList<>(rows.columns());
    columns.add(rowIndexes);
    return new RowBatch(columns, rows.rowCount());
  }

  private String describeRow(RowBatch rows, int row) {
    List<Column> columns = inputColumns.subList(0, inputColumns.size() - (isWeighted ? 1 : 0));
    return lookupErrors.redactPayload(StreamOperators.describeRow(columns, rows.columns(), row));
  }

  /** Routes the outcomes of the rows of one input batch. */
  private final class RowRouter implements IsolatingPipeline.Listener {
    private final ErrorHandler errorHandler;
    private final boolean isDryRun;
    private final BitSet expiredInputs = new BitSet();
    private final BitSet retainedInputs = new BitSet();
    private final BitSet lateInputs = new BitSet();

    RowRouter(ErrorHandler errorHandler, boolean isDryRun) {
      this.isDryRun = isDryRun;
      this.errorHandler = errorHandler;
    }

    @Override
    public void onWholeOutput(RowBatch rows) {
      for (Receiver receiver : receivers) {
        receiver.format().findLateRows(rows, interval.getWatermarkMicros(getOutputId())).stream()
            .forEach(row -> lateInputs.set(rows.columns().getLast().getInt(row)));
      }
    }

    @Override
    public void onRows(RowBatch batch) {
      RowBatch rows = hasOriginColumn ? batch.selectColumns(outputIndexes) : batch;
      for (Receiver receiver : receivers) {
        RowBatch retainedRows =
            canExpire
                ? removeExpiredRows(receiver.format(), rows, batch.columns().getLast())
                : rows;
        if (!isDryRun) {
          receiver.sender().addRows(retainedRows);
        }
      }
      if (isDryRun) {
        return;
      }
      if (appendsRows) {
        requireNonNull(files).rows().appendBatch(rows);
      }
      viewReaders.forEach(reader -> reader.accept(rows));
    }

    @Override
    public void onError(int inputRow, String reason) {
      errorHandler.onError(inputRow, lookupErrors.redactTransformReason(reason));
    }

    /** One event can have rows in several windows, of which retention has deleted only some. */
    void reportExpiredRows() {
      expiredInputs.andNot(retainedInputs);
      if (isDryRun) {
        // The retention can keep the event's window in another scan.
        expiredInputs.and(lateInputs);
      }
      expiredInputs.stream()
          .forEach(inputRow ->
              errorHandler.onError(inputRow, receivers.getFirst().format().getExpiryReason()));
    }

    private RowBatch removeExpiredRows(
        ChannelFormat format, RowBatch rows, ColumnVector inputRows) {
      BitSet expiredRows =
          format.canExpire()
              ? format.findExpiredRows(
                  rows,
                  interval.getNowMicros(getOutputId()),
                  interval.getWatermarkMicros(getOutputId()))
              : new BitSet();
      int[] retainedRows = new int[rows.rowCount()];
      int count = 0;
      for (int row = 0; row < rows.rowCount(); row++) {
        if (expiredRows.get(row) || lateInputs.get(inputRows.getInt(row))) {
          expiredInputs.set(inputRows.getInt(row));
        } else {
          retainedRows[count++] = row;
          retainedInputs.set(inputRows.getInt(row));
        }
      }
      return count == rows.rowCount()
          ? rows
          : retainedRowSelector.selectRows(rows, retainedRows, count);
    }
  }
}
