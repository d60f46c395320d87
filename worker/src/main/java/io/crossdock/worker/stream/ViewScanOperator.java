package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.state.KeyedOperator;
import io.crossdock.execution.state.StateSnapshot;
import io.crossdock.execution.state.ViewSink;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.context.TaskContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the changes of a table in each step, or in its first step the changes of a view that its
 * reader has missed. It has no input and no state.
 */
final class ViewScanOperator implements KeyedOperator {
  private final SharedJoinBuilds builds;
  private final LocalDeployment deployment;
  private final JobGraph.Node node;
  private final ViewSink sink;
  private final TaskContext context;
  private SourceOperator rows;

  ViewScanOperator(
      LocalDeployment deployment, JobGraph.Node node, ViewSink sink, TaskContext context) {
    this.sink = sink;
    this.deployment = deployment;
    this.node = node;
    this.context = context;
    builds = new SharedJoinBuilds(context::createReservation);
    rows =
        openScans(
            Stream.concat(
                node.output().viewScans().stream(),
                selectTableScans(deployment.getDeploy().interval())));
  }

  /** Requires that the previous step has finished. */
  void startInterval(CheckpointInterval interval) {
    rows.close();
    rows = openScans(selectTableScans(interval));
  }

  private Stream<ViewScan> selectTableScans(CheckpointInterval interval) {
    StreamCommand.Deploy deploy = deployment.getDeploy();
    return interval.tableChanges().getOrDefault(node.getSpec().outputId(), List.of()).stream()
        .map(scan -> scan.selectShare(deploy.workerIndex(), deploy.workers().size()));
  }

  private SourceOperator openScans(Stream<ViewScan> scans) {
    return SequentialSource.concatenate(
        scans
            .filter(part -> part.stageId() == node.stage().id() && !part.files().isEmpty())
            .<Supplier<SourceOperator>>flatMap(part ->
                part.selectedRows().isEmpty()
                    ? Stream.of(() -> openFiles(part.plan(), part.files()))
                    : part.files().stream().map(file -> () -> openSelectedRows(part, file)))
            .toList());
  }

  private SourceOperator openFiles(PlanNode plan, List<FileSplit> files) {
    return SplitOperatorFactory.createSource(
        plan,
        List.of(SplitOperatorFactory.BoundScan.ofFiles(plan, files)),
        deployment.getWorker(),
        builds,
        context,
        _ -> {});
  }

  private SourceOperator openSelectedRows(ViewScan scan, FileSplit file) {
    return new PositionFilter(
        openFiles(scan.plan(), List.of(file)),
        scan.plan().getOutputTypes(),
        sink.readDeletionVector(requireNonNull(scan.selectedRows().get(file.path()))));
  }

  @Override
  public boolean needsInput() {
    return rows.isFinished();
  }

  @Override
  public void addInput(int inputIndex, RowBatch changes) {
    throw new IllegalStateException("the scan of a view has no input " + inputIndex);
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    return rows.pollOutput();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return rows.getBlockingFuture();
  }

  @Override
  public CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros) {
    return CompletableFuture.completedFuture(new StateSnapshot(List.of(), List.of(), 0));
  }

  @Override
  public void startMerges() {}

  @Override
  public void startSpill() {}

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public void close() {
    Resources.closeAll(rows, builds);
  }
}
