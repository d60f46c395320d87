package io.crossdock.worker.stream;

import io.crossdock.execution.join.SharedJoinBuilds;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.pipeline.TaskExecutor;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rewrites groups of small files of a table, in the table's sort order. */
final class CompactionTask implements CooperativeTask {
  private final WorkerContext worker;
  private final StreamCommand.CompactFiles command;
  private final TaskContext context;
  private final SharedJoinBuilds builds;
  private final List<WrittenFile> writtenFiles = new CopyOnWriteArrayList<>();
  private final SourceOperator rewrites;

  CompactionTask(LocalDeployment deployment, StreamCommand.CompactFiles command) {
    this.command = command;
    worker = deployment.getWorker();
    context =
        deployment.createContext(
            WorkloadClass.BATCH,
            deployment.getDeploy().outputs().getFirst().spec().plan().context());
    builds = new SharedJoinBuilds(context::createReservation);
    rewrites =
        SequentialSource.concatenate(
            command.fileGroups().stream()
                .<Supplier<SourceOperator>>map(files -> () -> createRewrite(files))
                .toList());
  }

  List<WrittenFile> getWrittenFiles() {
    return List.copyOf(writtenFiles);
  }

  @Override
  public @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
    return TaskExecutor.driveSource(rewrites, deadlineNanos);
  }

  @Override
  public boolean isFinished() {
    return rewrites.isFinished();
  }

  @Override
  public void close() {
    Resources.closeAll(rewrites, builds, context);
  }

  private SourceOperator createRewrite(List<FileSplit> files) {
    WriteTarget target = command.target();
    IdAllocator ids = new IdAllocator();
    PlanNode.TableScan scan =
        RowLineage.createScan(
            new ScanSource.IcebergTable("compaction", target.directory()), target.columns(), ids);
    List<PlanNode.Assignment> assignments =
        new ArrayList<>(
            PlanNode.Project.ofColumns(scan, scan.outputs().subList(0, target.columns().size()))
                .assignments());
    for (Expression value : RowLineage.createValues(scan)) {
      assignments.add(new PlanNode.Assignment(ids.createColumn("lineage", value.type()), value));
    }
    PlanNode rows = new PlanNode.Project(scan, assignments);
    List<SortKey> sortKeys =
        target.sortFields().stream()
            .map(field ->
                new SortKey(
                    scan.outputs().get(field.columnIndex()),
                    !field.descending(),
                    field.nullsFirst()))
            .toList();
    PlanNode write =
        new PlanNode.TableWrite(
            sortKeys.isEmpty() ? rows : new PlanNode.Sort(rows, sortKeys),
            target.withRowLineage(),
            rows.getOutputColumns());
    return SplitOperatorFactory.createSource(
        write,
        List.of(SplitOperatorFactory.BoundScan.ofFiles(scan, files)),
        worker,
        builds,
        context,
        result -> writtenFiles.addAll(result.files()));
  }
}
