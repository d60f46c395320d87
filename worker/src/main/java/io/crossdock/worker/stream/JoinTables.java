package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.join.JoinTable;
import io.crossdock.execution.join.JoinTableBuilder;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.worker.TaskContext;
import io.crossdock.worker.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hash tables of the tables that one output joins with its events. Not thread-safe. */
final class JoinTables implements AutoCloseable {
  private final WorkerContext worker;
  private final PlanNode plan;
  private final TaskContext context;
  private final Map<PlanNode.Join, JoinTableBuilder> builders = new HashMap<>();
  private @Nullable SharedJoinBuilds nestedBuilds;
  private @Nullable SourceOperator source;

  JoinTables(WorkerContext worker, PlanNode plan, TaskContext context) {
    this.worker = worker;
    this.plan = plan;
    this.context = context;
  }

  JoinTable getTable(PlanNode.Join join) {
    return requireNonNull(builders.get(join)).getTable();
  }

  /** Frees the current hash tables, and adds the steps that build them from {@code tables}. */
  void addBuildSteps(List<CheckpointInterval.JoinedTable> tables, StepQueue steps) {
    close();
    List<SplitOperatorFactory.BoundScan> scans =
        tables.stream()
            .map(table -> new SplitOperatorFactory.BoundScan(table.scan(), table.splits()))
            .toList();
    for (PlanNode step : StreamPlan.listSteps(plan)) {
      if (step instanceof PlanNode.Join join) {
        steps.addAction(() -> startBuild(join, scans, steps));
        steps.addAction(this::closeSource);
      }
    }
  }

  @Override
  public void close() {
    closeSource();
    Resources.closeAll(builders.values());
    builders.clear();
  }

  private void startBuild(
      PlanNode.Join join, List<SplitOperatorFactory.BoundScan> scans, StepQueue steps) {
    JoinTableBuilder builder =
        new JoinTableBuilder(
            join, new OperatorMemory(context), JoinTableBuilder.OverflowPolicy.WAIT);
    builders.put(join, builder);
    nestedBuilds = new SharedJoinBuilds(context::createReservation);
    source =
        SplitOperatorFactory.createSource(
            join.right(), scans, worker, nestedBuilds, context, _ -> {});
    SourceOperator loader = builder.createLoader(source);
    steps.addStep(
        Step.ofLoop(
            () -> loader.pollOutput() == null && loader.isFinished(), loader::getBlockingFuture));
  }

  private void closeSource() {
    Resources.closeAll(source, nestedBuilds);
    source = null;
    nestedBuilds = null;
  }
}
