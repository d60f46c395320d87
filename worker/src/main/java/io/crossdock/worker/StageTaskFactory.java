package io.crossdock.worker;

import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.FragmentFactory;
import io.crossdock.execution.pipeline.PlanCompiler;
import io.crossdock.execution.pipeline.TaskOperatorFactory;
import io.crossdock.execution.shuffle.RowPartitioner;
import io.crossdock.execution.shuffle.ShuffleWriteOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects the leaves and the root of a stage's plan to the inputs and the output of one driver.
 */
final class StageTaskFactory implements TaskOperatorFactory {
  private static final long MAX_SHUFFLE_BUFFER_BYTES = 32 << 20;

  private final SharedTaskState task;
  private final int driverIndex;
  private final AtomicLong inputRowCount;
  private final WorkerContext worker;
  private final StartStage stage;
  private final TaskAssignment assignment;
  private final TaskContext context;
  private final ExchangeInputs exchanges;

  /** The partitions or the key range that the driver currently processes. */
  private PartitionRange partitions;

  /**
   * If not null, the factory serves one run of an aggregation's fragment on these inputs, by scan
   * id.
   */
  private final @Nullable Map<Integer, MorselSource> fragmentMorsels;

  StageTaskFactory(SharedTaskState task, int driverIndex, AtomicLong inputRowCount) {
    this(task, driverIndex, inputRowCount, null);
  }

  private StageTaskFactory(
      SharedTaskState task,
      int driverIndex,
      AtomicLong inputRowCount,
      @Nullable Map<Integer, MorselSource> fragmentMorsels) {
    this.fragmentMorsels = fragmentMorsels;
    this.inputRowCount = inputRowCount;
    this.task = task;
    this.driverIndex = driverIndex;
    worker = task.worker;
    stage = task.message;
    assignment = task.assignment;
    context = task.context;
    exchanges = new ExchangeInputs(task);
    partitions = new PartitionRange(assignment.firstPartition(), assignment.endPartition());
  }

  @Override
  public SourceOperator openNode(PlanNode node, Supplier<SourceOperator> sourceFactory) {
    if (fragmentMorsels != null) {
      return sourceFactory.get();
    }
    SourceOperator source =
        task.morsels.isPartitionRoot(node)
            ? task.morsels.repeatForPartitions(
                driverIndex,
                next -> {
                  partitions = next;
                  return sourceFactory.get();
                })
            : sourceFactory.get();
    return node == task.stage.root && task.morsels.getDriverCount() > 1
        ? task.merger.mergeOutput(source)
        : source;
  }

  /**
   * Returns the rows that {@code scanFactory} produces from this driver's input of {@code scan}.
   */
  private SourceOperator scanMorsels(
      PlanNode.TableScan scan, Function<MorselSource, SourceOperator> scanFactory) {
    if (scan.isReplicated()) {
      return scanFactory.apply(
          MorselSource.ofSplits(stage.replicatedSplits().getOrDefault(scan.scanId(), List.of())));
    }
    if (fragmentMorsels != null) {
      return scanFactory.apply(
          fragmentMorsels.getOrDefault(scan.scanId(), MorselSource.ofSplits(List.of())));
    }
    SourceOperator shared = task.morsels.tryScanMorsels(scan.scanId(), driverIndex, scanFactory);
    if (shared != null) {
      return shared;
    }
    Map<Integer, List<Split>> splits =
        stage.stage().ranges() == null
            ? assignment.splits()
            : assignment.getRangeSplits(partitions.first());
    return scanFactory.apply(MorselSource.ofSplits(splits.getOrDefault(scan.scanId(), List.of())));
  }

  @Override
  public SourceOperator createScan(PlanNode.TableScan scan, List<RuntimeFilter> runtimeFilters) {
    RangePartitioning ranges = stage.stage().ranges();
    PlanNode.TableScan restricted =
        ranges == null || scan.isReplicated()
            ? scan
            : ranges.restrictScan(scan, partitions.first());
    return exchanges.removeProjectedRows(
        new CountingSource(
            scanMorsels(
                scan,
                morsels ->
                    worker.connectors().createScan(restricted, morsels, runtimeFilters, context)),
            inputRowCount));
  }

  @Override
  public @Nullable SourceOperator tryReuseAggregates(PlanNode.Aggregate node) {
    // The scans of these stages return only a part of each split.
    if (fragmentMorsels != null || stage.stage().ranges() != null) {
      return null;
    }
    FragmentFactory fragmentFactory =
        new FragmentFactory() {
          @Override
          public SourceOperator createSource(int scanId, MorselSource morsels) {
            return new PlanCompiler(
                    new StageTaskFactory(task, driverIndex, inputRowCount, Map.of(scanId, morsels)),
                    task.stage.joinBuilds,
                    context)
                .createSource(node);
          }

          @Override
          public boolean repeatsBuilds() {
            return task.stage.joinBuilds.hasOversizedBuild();
          }
        };
    return worker
        .connectors()
        .getParquetConnector()
        .tryReuseAggregates(
            node, stage.replicatedSplits(), this::scanMorsels, fragmentFactory, context);
  }

  @Override
  public @Nullable CachedJoinBuild findCachedBuild(PlanNode.Join join) {
    return new CachedBuilds(worker.joinInputCache(), stage, context).findBuild(join);
  }

  @Override
  public SourceOperator createExchangeRead(PlanNode.ExchangeRead read) {
    return new CountingSource(exchanges.openExchange(read, partitions), inputRowCount);
  }

  @Override
  public Operator createTableWrite(PlanNode.TableWrite write) {
    return worker
        .connectors()
        .createTableWrite(write, context, result -> task.addWriteResult(driverIndex, result));
  }

  @Override
  public Operator createSink(List<Column> columns) {
    return new ShuffleWriteOperator(
        task.openOutput(),
        ColumnLayout.getTypes(columns),
        createPartitioner(columns),
        context.getBufferBytes(MAX_SHUFFLE_BUFFER_BYTES),
        context.createReservation());
  }

  private RowPartitioner createPartitioner(List<Column> columns) {
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    int[] keyIndexes =
        stage.stage().partitionKeys().stream()
            .mapToInt(key -> columnIds.indexOf(key.id()))
            .toArray();
    return new RowPartitioner(
        keyIndexes,
        stage.stage().partitionCount(),
        stage.stage().keepsPages(),
        stage.stage().getSortRangeCount());
  }

  private record CountingSource(SourceOperator source, AtomicLong rowCount)
      implements SourceOperator {
    @Override
    public @Nullable RowBatch pollOutput() {
      RowBatch batch = source.pollOutput();
      if (batch != null) {
        rowCount.addAndGet(batch.rowCount());
      }
      return batch;
    }

    @Override
    public boolean isFinished() {
      return source.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return source.getBlockingFuture();
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
