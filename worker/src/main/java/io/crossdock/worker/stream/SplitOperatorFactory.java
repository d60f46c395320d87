package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.PlanCompiler;
import io.crossdock.execution.pipeline.TaskOperatorFactory;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.worker.context.Connectors;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs a plan that has no exchanges in one task, on a fixed list of splits for each scan. */
final class SplitOperatorFactory implements TaskOperatorFactory {
  /** A scan whose source and columns replace those of the plan's scan with the same id. */
  record BoundScan(PlanNode.TableScan scan, List<Split> splits) {
    /** Binds the leaf of {@code root}. */
    static BoundScan ofFiles(PlanNode root, List<FileSplit> files) {
      return new BoundScan(
          (PlanNode.TableScan) StreamPlan.findLeaf(root),
          files.stream().<Split>map(Split.File::new).toList());
    }
  }

  private final Connectors connectors;
  private final Map<Integer, BoundScan> scans;
  private final TaskContext context;
  private final Consumer<WriteResult> resultListener;

  private SplitOperatorFactory(
      Connectors connectors,
      List<BoundScan> scans,
      TaskContext context,
      Consumer<WriteResult> resultListener) {
    this.connectors = connectors;
    this.scans =
        scans.stream().collect(Collectors.toMap(bound -> bound.scan().scanId(), bound -> bound));
    this.context = context;
    this.resultListener = resultListener;
  }

  /** Returns the rows of {@code root}. {@code builds} holds the tables of its broadcast joins. */
  static SourceOperator createSource(
      PlanNode root,
      List<BoundScan> scans,
      WorkerContext worker,
      SharedJoinBuilds builds,
      TaskContext context,
      Consumer<WriteResult> resultListener) {
    return new PlanCompiler(
            new SplitOperatorFactory(worker.connectors(), scans, context, resultListener),
            builds,
            context)
        .createSource(root);
  }

  @Override
  public SourceOperator createScan(PlanNode.TableScan scan, List<RuntimeFilter> runtimeFilters) {
    BoundScan bound = requireNonNull(scans.get(scan.scanId()));
    return connectors.createScan(
        new PlanNode.TableScan(
            scan.scanId(),
            bound.scan().source(),
            bound.scan().columns(),
            scan.filter(),
            scan.outputs(),
            bound.scan().isReplicated()),
        MorselSource.ofSplits(bound.splits()),
        runtimeFilters,
        context);
  }

  @Override
  public Operator createTableWrite(PlanNode.TableWrite write) {
    return connectors.createTableWrite(write, context, resultListener);
  }

  @Override
  public SourceOperator createExchangeRead(PlanNode.ExchangeRead read) {
    throw new IllegalArgumentException("a local plan cannot read stage " + read.stageId());
  }

  @Override
  public Operator createSink(List<Column> columns) {
    throw new IllegalArgumentException("a local plan has no sink for columns " + columns);
  }
}
